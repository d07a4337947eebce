"""Answers a request's one call to a node, for all its disks. See journal/one-call-a-machine.md.

Quick disks are read together on one thread. Any other is read on one of its own, where it waits
for its turns. A disk that is late holds up no other: its part goes on as an ordinary Read.
"""

import asyncio
import math
from collections.abc import Callable

from cubelake.node.calls import Leftover, Read, ReadDisks, Tiles
from cubelake.node.reads.cutting import Cut, Cutter, DiskSlices, extend
from cubelake.node.reads.serving import SLOW_CALL, DiskReads
from cubelake.runtime import runtime
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.spent import Spent, spending
from cubelake.scheduling.tasks import abandon, note_seen, until_all_end
from cubelake.scheduling.threads import Threads
from cubelake.transport import Reply
from cubelake.transport.tracing import traced

USERS = 4  # that can each have all their threads at once
MOST_THREADS = 512  # with those that a hung disk keeps


class MachineReads:
    def __init__(self, threads: int) -> None:
        """One analyst has so many threads for small answers, and as many for large."""
        self.disks: dict[str, DiskReads] = {}  # those that are served, by addressee
        self._turns = {bulk: FairQueue(USERS * threads, each=threads) for bulk in (False, True)}
        self._threads, self._cutter = Threads(MOST_THREADS, "read"), Cutter(in_turns=False)
        self.handle = traced(self._read, lambda call: call.read.request, SLOW_CALL)

    async def _read(self, call: ReadDisks, body: memoryview) -> Reply[Tiles]:
        spending.set(spent := Spent())
        began, read = runtime().monotonic(), call.read
        disks = [self.disks.get(name) for name, _ in call.parts]
        together: dict[int, DiskReads] = {}
        apart: dict[int, asyncio.Future[Cut]] = {}
        for at, (disk, (_, slices)) in enumerate(zip(disks, call.parts, strict=True)):
            if disk and disk.may_cut(read, slices):
                if disk.is_quick():
                    together[at] = disk
                else:
                    apart[at] = disk.cut_alone(read, slices, call.hold)
        try:
            reply, left = await self._cut_together(call, together)
            if apart:
                await until_all_end(apart.values(), began + call.hold - runtime().monotonic())
        except BaseException:
            abandon(apart.values())
            raise
        if disks != [self.disks.get(name) for name, _ in call.parts]:  # What was found is void.
            abandon(apart.values())
            reply, left, apart = Reply(Tiles([]), []), {}, {}
        for at, (disk, (_, slices)) in enumerate(zip(disks, call.parts, strict=True)):
            slices, ticket = left.get(at, slices), 0
            if disk and (cutting := apart.get(at)):
                if cutting.done() and not cutting.exception():
                    own, (slices,), _ = cutting.result()
                    extend(reply, own)
                else:
                    ticket = disk.keep(cutting)
            if slices:
                reply.value.left.append(Leftover(at, slices, ticket))
            if disk:
                disk.count_read(is_bundled=at > 0)
        reply.value.spent, spent.inside = spent, runtime().monotonic() - began
        return reply

    async def _cut_together(
        self, call: ReadDisks, disks: dict[int, DiskReads]
    ) -> tuple[Reply[Tiles], dict[int, bytes]]:
        """With what is left of each part that was tried."""
        if not disks:
            return Reply(Tiles([]), []), {}
        async with self._turns[call.read.bulk].turn(call.read.analyst):
            parts = {
                at: DiskSlices(disk.disk, disk.queue, call.parts[at].slices)
                for at, disk in disks.items()
                if not disk.stuck or disk.stuck.done()
            }
            if not parts:
                return Reply(Tiles([]), []), {}
            cutting = await self._until_cut_or_stuck(call.read, [*parts.values()], call.hold)
        if cutting.done():
            reply, left, _ = cutting.result()
            return reply, dict(zip(parts, left, strict=True))
        for at in parts:  # Nothing tells which of them it waits for.
            disks[at].stuck = cutting
        return Reply(Tiles([]), []), {}

    async def _until_cut_or_stuck(
        self, read: Read, parts: list[DiskSlices], hold: float
    ) -> asyncio.Future[Cut]:
        """A thread that only lacks a processor is waited for, since a second would lack it too."""
        probes: list[Callable[[], float]] = []

        def cut() -> Cut:
            probes.append(runtime().thread_progress())
            return self._cutter.cut(read, parts)

        cutting, seen = self._threads.run(cut), math.nan
        cutting.add_done_callback(note_seen)
        while True:
            await until_all_end([cutting], hold)
            if cutting.done() or (probes and seen == (seen := probes[0]())):
                return cutting
