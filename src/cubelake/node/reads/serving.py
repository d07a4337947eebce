"""Answers one disk's Read calls, which may need other nodes' shards, and cuts its own parts."""

import asyncio
import logging
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.model.slices import COUNT, table_of
from cubelake.node.calls import Read, Tiles
from cubelake.node.reads.counting import CpuCounter
from cubelake.node.reads.cutting import Cut, Cutter, extend
from cubelake.node.reads.reading import Reading
from cubelake.node.reads.reducing import Reducing
from cubelake.node.reads.screening import Screen
from cubelake.node.shards.aprons import Aprons
from cubelake.node.shards.gathering import Gatherer, Peers
from cubelake.node.shards.reading import Collect, drive
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.sharing import DiskContext
from cubelake.runtime import runtime
from cubelake.scheduling.crew import Job
from cubelake.scheduling.disk_queue import SLOW_READ
from cubelake.scheduling.spent import Spent, spending
from cubelake.scheduling.tasks import abandon
from cubelake.scheduling.threads import Threads
from cubelake.transport import Reply
from cubelake.transport.bundles import is_bundled
from cubelake.transport.tracing import traced

log = logging.getLogger(__name__)
SLOW_CALL = 0.25  # seconds, from which a read is logged
KEPT_FOR = 2.0  # seconds for which a late cut waits for the Read that takes it over


class Pools(NamedTuple):
    small: Threads
    bulk: Threads
    reducing: Threads


class DiskReads:
    def __init__(
        self,
        disk: Disk,
        context: DiskContext,
        peers: Peers,
        pools: Pools,
        collect: Collect,
        aprons: Aprons,
    ) -> None:
        self.disk, self.queue = disk, context.queue
        # A read that it shared with other disks, unless it has since shown that it is not to blame.
        self.stuck: Job | None = None
        self._context, self._peers, self._pools, self._collect = context, peers, pools, collect
        self._cutter, self._screen = Cutter(in_turns=True), Screen(disk)
        self._cpu, self._aprons = CpuCounter(disk.counters), aprons
        self._late: dict[int, asyncio.Future[Cut]] = {}  # by ticket
        self.handle = context.around(traced(self._read, attrgetter("request"), SLOW_CALL))

    def may_cut(self, call: Read, slices: bytes) -> bool:
        return call.screened or not self._screen.is_needed(replace(call, slices=slices))

    def is_stuck(self) -> bool:
        if (stuck := self.stuck) and stuck.is_over:
            self.stuck = stuck = None
        return stuck is not None

    def is_quick(self) -> bool:
        """Whether it may be read with others, and out of turn."""
        if self.queue.is_paced or (self.stuck and self.is_stuck()):
            return False
        return self.queue.seconds_a_read < 2 * SLOW_READ

    def cut_alone(self, call: Read, slices: bytes, due_in: float) -> asyncio.Future[Cut]:
        async def cut() -> Cut:
            self._context.enter(call)
            began = runtime().monotonic()
            done = await self._pool_for(call).run(self._cutter.cut, call, [self], [slices])
            if done.was_cold and runtime().monotonic() < began + due_in:
                self.stuck = None
            return done

        return asyncio.create_task(cut())

    def gatherer(self, call: Read) -> Gatherer:
        """The present task then counts as this disk's."""
        self._context.enter(call)
        return Gatherer(self._peers, call.holders, bulk=call.bulk)

    def keep(self, late: asyncio.Future[Cut]) -> int:
        """Returns a ticket for it, so that the gateway's next call loses no place in the queue."""

        def drop() -> None:
            abandon(filter(None, [self._late.pop(ticket, None)]))

        self._late[ticket := runtime().random.getrandbits(62) + 1] = late
        asyncio.get_running_loop().call_later(KEPT_FOR, drop)
        return ticket

    def has_kept(self, ticket: int) -> bool:
        return ticket in self._late

    async def _read(self, call: Read, body: memoryview) -> Reply[Tiles]:
        spending.set(spent := Spent())
        began, cut = runtime().monotonic(), None
        if late := self._late.pop(call.resumes, None):
            cut, (rest,), _ = await late
            call = replace(call, slices=rest)
        reply = await self._screen_and_read(call) if call.slices else Reply(Tiles([]), [])
        if cut:
            extend(reply, cut)
        else:
            self.disk.counters["reads"] += 1
            self.disk.counters["bundled_reads"] += is_bundled.get()
        reply.value.spent, spent.inside = spent, runtime().monotonic() - began
        return reply

    async def _screen_and_read(self, call: Read) -> Reply[Tiles]:
        if not self._screen.is_needed(call):
            return await self._read_screened(call)
        gatherer = Gatherer(self._peers, call.holders, bulk=call.is_bulk)
        passed, unread = await drive(self._screen.steps(call), self._pool_for(call), gatherer)
        rest = replace(call, slices=passed)
        reply = await self._read_screened(rest) if passed else Reply(Tiles([]), [])
        if unread:
            reply.value.lacking += unread
            reply.value.unsure |= gatherer.unreached
        return reply

    async def _read_screened(self, call: Read) -> Reply[Tiles]:
        gatherer = Gatherer(self._peers, call.holders, bulk=call.is_bulk)
        steps = (Reducing if call.reduce else Reading)(self.disk, call).steps()
        pool = self._pools.reducing if call.reduce else self._pool_for(call)
        note = self._aprons.note if call.want == "values" else None
        reply = await drive(self._cpu.count_steps(steps), pool, gatherer, self._collect, note)
        reply.value.unsure, reply.value.short = gatherer.unreached, sorted(gatherer.short)
        if lacking := reply.value.lacking:
            fields = int(table_of(lacking)[:, COUNT].sum())
            if reply.value.unsure:
                log.warning("%d fields of a read need nodes that did not answer in time", fields)
            else:
                log.warning("%d fields of a read are absent or damaged here", fields)
        return reply

    def _pool_for(self, call: Read) -> Threads:
        return self._pools.bulk if call.bulk else self._pools.small
