"""Real gateways' admission, routing and hedging, before machines that are one queue each.

A call that is cancelled costs as much as any other. A rebuild costs a call at each helper too.
"""

import asyncio
import random
from collections import Counter
from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np

from cubelake.catalog.state.rows import Stripe, Volume
from cubelake.errors import Overloaded
from cubelake.gateway.coordinator.admission import Admission, waited
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.host.process import request_id
from cubelake.model.slices import VOLUME, table_of
from cubelake.node.calls import Holders, Leftover, ListWaits, Read, ReadDisks, Tiles
from cubelake.node.shards.awaiting import Awaiting
from cubelake.runtime import runtime
from cubelake.scheduling.admission import Ticket
from cubelake.scheduling.spent import Spent
from cubelake.sealed.head import WHOLE_GRID
from cubelake.transport import Reply
from tests.gateway.placement.paper_site import PaperSite

DISKS, STEPS, FIELD_COST = 4, 1000, 4e-6  # of a machine; of a stripe; as a gateway estimates it
READ, LEND, TELL = 4e-3, 1.5e-3, 1e-4  # seconds of a machine: for one stripe, and for ListWaits


class Machine:
    def __init__(self):
        self.free, self.worked = 0.0, 0.0
        self.slowness = 1.0
        self.stopped, self.period = 0.0, 1.0  # It stands still for the start of each period.
        self.awaiting = Awaiting()

    async def work(self, seconds):
        start = max(self.free, now := runtime().monotonic())
        start += max(0.0, self.stopped - start % self.period)
        self.free, self.worked = start + seconds * self.slowness, self.worked + seconds
        await asyncio.sleep(self.free - now)


class Site:
    def __init__(self, machines, data, gateways):
        self._rng, self._data = random.Random(0), data
        self.machines = [Machine() for _ in range(machines)]
        self.capacity = 1 / READ  # Each request reads as many stripes as there are machines.
        self.disk_delays = Counter()  # seconds that each of a disk's reads takes
        self._late_until = []  # by ticket, from 1
        self.stripes = [
            [(first + at) % machines * DISKS + self._rng.randrange(DISKS) for at in range(machines)]
            for first in range(machines)
        ]
        self._gateways = [self._gateway(gateways) for _ in range(gateways)]

    async def offer(self, rate, seconds, **terms):
        """Returns the waits of the answered requests, and the counts of the refused."""
        waits, refused, end = [], Counter(), runtime().monotonic() + seconds

        async def ask():
            began = runtime().monotonic()
            try:
                await self.ask(str(self._rng.random()), **terms)
            except Overloaded as refusal:
                refused[str(refusal)] += 1
            else:
                waits.append(runtime().monotonic() - began)

        async with asyncio.TaskGroup() as asking:
            while runtime().monotonic() < end:
                asking.create_task(ask())
                await asyncio.sleep(self._rng.expovariate(rate))
        return waits, refused

    async def ask(self, name, *, analyst=None, stripes=None, cell=None, is_large=False):
        cell = self._rng.randrange(1000) if cell is None else cell
        admission, reader = self._rng.choice(self._gateways)
        cells = np.array([cell, cell + 1]).tobytes()
        call = Read("values", b"", cells, grid_cells=1000, analyst=analyst or name)
        numbers = enumerate(stripes or range(len(self.stripes)))
        slices = np.array([(n + 1, 0, 0, STEPS, 1, at * STEPS) for at, n in numbers])
        request_id.set(name)
        async with admission.opening(call.analyst) as opening:
            if is_large:
                admission.admit_large(opening)
            reader.admit(Ticket.of(name, waited(), is_large=is_large), [(call, slices, FIELD_COST)])
            (await reader.read(call, slices, FIELD_COST, bulk=False)).insist()

    def kill(self, machine):
        for _, reader in self._gateways:
            for node in reader._nodes.named(f"m{machine}"):
                node.up = False

    def _gateway(self, gateways):
        paper, data = PaperSite(len(self.machines) * DISKS), self._data
        stripe = Stripe(data, 0, (), tuple(WHOLE_GRID * n // data for n in range(1, data)), 1)
        for number, disks in enumerate(self.stripes, 1):
            names = tuple(f"n{disk}" for disk in disks)
            paper.state.put_volume(number, Volume(names, 1, None, fields=STEPS, stripe=stripe))
        for disk, node in enumerate(paper.nodes.by_disk.values()):
            node.section = msgspec.structs.replace(node.section, name=f"m{disk // DISKS}")
            node.machine = node.section.name
            node.reads = SimpleNamespace(begin=partial(self._begin, disk))
            node.reads.peer = node.reads
        paper.nodes.kept.clear()
        paper.nodes.waits.share_among(gateways)
        metrics = SimpleNamespace(fan_out=SimpleNamespace(observe=lambda _: None))
        locator = Locator(paper, paper.nodes, None)
        return Admission(), FieldReader(paper, paper.nodes, locator, metrics)

    def _begin(self, disk, call, bundling=None):
        serve = {ListWaits: self._tell, Read: self._read, ReadDisks: self._read_disks}[type(call)]
        return asyncio.ensure_future(serve(disk, call))

    async def _read_disks(self, first, call):
        stripes = sum(len(table_of(slices)) for _, slices in call.parts)
        disks = [int(disk[1:]) for disk, _ in call.parts]
        spent = await self._gather(disks, call.read) if call.read.holders else Spent()
        await self.machines[first // DISKS].work(READ * stripes)
        delays = [self.disk_delays[disk] for disk in disks]
        ends, left = [runtime().monotonic() + delay for delay in delays], []
        if any(delays):
            await asyncio.sleep(min(max(delays), call.hold))
        for at, (_, slices) in enumerate(call.parts):
            if delays[at] > call.hold:
                self._late_until.append(ends[at])
                left.append(Leftover(at, slices, len(self._late_until)))
        return Reply(Tiles([], spent=spent, left=left), [])

    async def _tell(self, disk, call):
        await (machine := self.machines[disk // DISKS]).work(TELL)
        return Reply(await machine.awaiting.tell(call, b""))

    async def _read(self, disk, call):
        if call.resumes:
            await asyncio.sleep(self._late_until[call.resumes - 1] - runtime().monotonic())
            return Reply(Tiles([]), [])
        spent = await self._gather([disk], call)
        await self._work(disk, READ * len(table_of(call.slices)[:, VOLUME]))
        return Reply(Tiles([], spent=spent), [])

    async def _gather(self, own, call):
        """The first of these disks gathers for all."""
        shard, helpers = memoryview(call.ranges).cast("q")[0] * self._data // 1000, []
        for holders in msgspec.msgpack.decode(call.holders, type=list[Holders]):
            if (disks := self.stripes[holders.stripes[0] - 1])[shard] not in own:
                (here,) = [at for at, disk in enumerate(disks) if disk in own]
                helpers += [disks[at] for at in self._helpers(holders, shard, here)]
        began = runtime().monotonic()
        await asyncio.gather(*(self._lend(own[0], helper) for helper in helpers))
        return Spent(helpers=runtime().monotonic() - began)

    def _helpers(self, holders, shard, own):
        others = [at for at, one in enumerate(holders.sources) if one and at != shard]
        if len(others) < self._data:
            return [shard]
        busy = [*holders.busy, *holders.slow]
        rank = {at: place for place, at in enumerate(busy, 1)} | {own: -1}
        return sorted(others, key=lambda at: rank.get(at, 0) + self._rng.random())[: self._data]

    async def _lend(self, disk, helper):
        awaiting = self.machines[disk // DISKS].awaiting
        with awaiting.call(f"n{disk}", [f"n{helper}"], LEND, bulk=False):
            await self._work(helper, LEND)

    async def _work(self, disk, seconds):
        await self.machines[disk // DISKS].work(seconds)
        if delay := self.disk_delays[disk]:
            await asyncio.sleep(delay)
