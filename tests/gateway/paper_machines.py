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

from cubelake.catalog.state.volume_rows import Stripe, Volume
from cubelake.errors import Overloaded
from cubelake.gateway.coordinator.admission import Admission
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.model.slices import VOLUME, table_of
from cubelake.node.calls import Holders, Read, Tiles
from cubelake.runtime import runtime
from cubelake.sealed.head import WHOLE_GRID
from cubelake.transport import Reply
from tests.gateway.placement.paper_site import PaperSite

DISKS, STEPS, FIELD_COST = 4, 1000, 2e-5  # of a machine; of a stripe; as a gateway estimates it
READ, LEND = 4e-3, 1.5e-3  # seconds of a machine, for one stripe


class Machine:
    def __init__(self):
        self.free, self.worked = 0.0, 0.0
        self.slowness = 1.0
        self.stopped, self.period = 0.0, 1.0  # It stands still for the start of each period.

    def work(self, seconds):
        """Returns when that will be done."""
        start = max(self.free, runtime().monotonic())
        start += max(0.0, self.stopped - start % self.period)
        self.free, self.worked = start + seconds * self.slowness, self.worked + seconds
        return self.free


class Site:
    def __init__(self, machines, data, gateways):
        self._rng, self._data = random.Random(0), data
        self.machines = [Machine() for _ in range(machines)]
        self.capacity = 1 / READ  # Each request reads as many stripes as there are machines.
        self._stripes = [
            [(first + at) % machines * DISKS + self._rng.randrange(DISKS) for at in range(machines)]
            for first in range(machines)
        ]
        self._presences = [SimpleNamespace(overdue=None) for _ in range(gateways)]
        self._gateways = [self._gateway(own) for own in self._presences]

    async def offer(self, rate, seconds):
        """Returns the waits of the answered requests, and the counts of the refused."""
        waits, refused, end = [], Counter(), runtime().monotonic() + seconds
        async with asyncio.TaskGroup() as asking:
            asking.create_task(self._tell_siblings(end))
            while runtime().monotonic() < end:
                asking.create_task(self._ask(waits, refused))
                await asyncio.sleep(self._rng.expovariate(rate))
        return waits, refused

    def _gateway(self, presence):
        paper, data = PaperSite(len(self.machines) * DISKS), self._data
        stripe = Stripe(data, 0, (), tuple(WHOLE_GRID * n // data for n in range(1, data)), 1)
        for number, disks in enumerate(self._stripes, 1):
            names = tuple(f"n{disk}" for disk in disks)
            paper.state.put_volume(number, Volume(names, 1, None, fields=STEPS, stripe=stripe))
        for disk, node in enumerate(paper.nodes.by_disk.values()):
            node.section = msgspec.structs.replace(node.section, name=f"m{disk // DISKS}")
            node.machine = node.section.name
            node.reads = SimpleNamespace(begin=partial(self._begin, disk))
        others = [
            SimpleNamespace(up=True, presence=p) for p in self._presences if p is not presence
        ]
        metrics = SimpleNamespace(fan_out=SimpleNamespace(observe=lambda _: None))
        locator, gateways = Locator(paper, paper.nodes, None), SimpleNamespace(siblings=others)
        reader = FieldReader(paper, paper.nodes, gateways, locator, metrics)
        return Admission(reader.gate), reader

    async def _tell_siblings(self, end):
        while runtime().monotonic() < end:
            for presence, (_, reader) in zip(self._presences, self._gateways, strict=True):
                presence.overdue = reader.overdue()
            await asyncio.sleep(0.5)

    async def _ask(self, waits, refused):
        began, cell = runtime().monotonic(), self._rng.randrange(1000)
        (admission, reader), name = self._rng.choice(self._gateways), str(self._rng.random())
        cells = np.array([cell, cell + 1]).tobytes()
        call = Read("values", b"", cells, grid_cells=1000, analyst=name)
        slices = np.array([(n + 1, 0, 0, STEPS, 1, n * STEPS) for n in range(len(self._stripes))])
        try:
            async with admission.opening(name):
                if reader.turns_away(name, bulk=False):
                    raise Overloaded("the nodes are too busy", retry_after=1.0)
                with reader.ration.serving(name):
                    (await reader.read(call, slices, FIELD_COST, bulk=False)).insist()
        except Overloaded as refusal:
            refused[str(refusal)] += 1
        else:
            waits.append(runtime().monotonic() - began)

    def _begin(self, disk, call, bundling):
        loop, own = asyncio.get_running_loop(), self.machines[disk // DISKS]
        reply, numbers = loop.create_future(), table_of(call.slices)[:, VOLUME].tolist()
        shard, gathered = memoryview(call.ranges).cast("q")[0] * self._data // 1000, loop.time()
        for holders in msgspec.msgpack.decode(call.holders, type=list[Holders]):
            if (disks := self._stripes[holders.stripes[0] - 1])[shard] != disk:
                others = [at for at, one in enumerate(disks) if at != shard and one != disk]
                others.sort(key=lambda at: (at in holders.slow, self._rng.random()))
                helpers = [disks[at] // DISKS for at in others if holders.sources[at]]
                ends = (self.machines[one].work(LEND) for one in helpers[: self._data - 1])
                gathered = max(own.work(LEND), gathered, *ends)

        def answer():
            if not reply.done():
                reply.set_result(Reply(Tiles([]), []))

        loop.call_at(gathered, lambda: loop.call_at(own.work(READ * len(numbers)), answer))
        return reply
