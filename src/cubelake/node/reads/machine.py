"""Answers a request's one call to a node, for all its disks. See journal/one-call-a-machine.md.

Quick disks are read together on one thread, which on a track is the one that received the call. Any
other is read on one of its own, where it waits for its turns.
A disk that is late holds up no other: its part goes on as an ordinary Read.
A node that stands in for another gathers once for all its quick disks, and its helpers read their
ranges in the same way as values.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from itertools import repeat
from typing import Any, TypeVar

from msgspec.structs import replace

from cubelake.host.process import request_id
from cubelake.node.calls import Leftover, Part, ReadDisks, ReadRanges, Tiles
from cubelake.node.reads.counting import CpuCounter
from cubelake.node.reads.cutting import Cut, Cutter, extend, has_many_copies
from cubelake.node.reads.ranges import copy_ranges
from cubelake.node.reads.serving import SLOW_CALL, DiskReads
from cubelake.node.reads.standing_in import stand_in
from cubelake.node.shards.gathering import Wanted
from cubelake.node.shards.reading import WantedLayer, step
from cubelake.runtime import runtime
from cubelake.scheduling.shared_queue import SharedQueue, SharedTurn
from cubelake.scheduling.spent import Spent, spending
from cubelake.scheduling.tasks import abandon, note_seen, until_all_end
from cubelake.scheduling.threads import Threads
from cubelake.transport import Reply
from cubelake.transport.admission import Prompt
from cubelake.transport.server import Handlers
from cubelake.transport.tracing import log_call, traced
from cubelake.transport.track_server import Track, Watch, current_track

T = TypeVar("T")
Done = tuple[Reply[Tiles], dict[int, bytes]]  # with what is left of each part that was tried
Begun = Reply[Tiles] | Callable[[], Awaitable[Any]]  # or what the event loop is to do
USERS = 4  # that can each have all their threads at once
MOST_THREADS = 512  # with those that a hung disk keeps


class MachineReads:
    def __init__(self, threads: int) -> None:
        """One analyst has so many threads for small answers, and as many for large."""
        self.disks: dict[str, DiskReads] = {}  # those that are served, by addressee
        # A rebuild needs many turns, on many machines. It would wait out the queue for each.
        self._cuts, self._rebuilds = (
            {bulk: SharedQueue(USERS * threads, each=threads) for bulk in (False, True)}
            for _ in range(2)
        )
        self._threads, self._cutter = Threads(MOST_THREADS, "read"), Cutter(in_turns=False)
        self.handle = traced(self._read, lambda call: call.read.request, SLOW_CALL)

    def handlers(self) -> Handlers:
        return {ReadDisks: Prompt(self._begin), ReadRanges: self.read_ranges}

    def _begin(self, call: ReadDisks) -> Begun:
        track = current_track.get()
        reply = (
            self._read_here(call, track) if track and call.parts and not call.read.holders else None
        )
        return reply or partial(self.handle, call, memoryview(b""))

    def _read_here(self, call: ReadDisks, track: Track) -> Begun | None:
        """None unless all the disks are quick."""

        def instead(stuck: Watch) -> Reply[Tiles]:
            turn.end()
            spending.set(Spent())
            for disk in disks:  # Nothing tells which of them it waits for.
                disk.stuck = stuck
            return _completed(disks, Reply(Tiles([]), []), list(slices), began)

        spending.set(Spent())
        began, read = runtime().monotonic(), call.read
        names, slices = zip(*call.parts, strict=True)
        disks: list[DiskReads] = list(filter(None, map(self.disks.get, names)))
        if len(disks) < len(names) or not all(map(DiskReads.is_quick, disks)):
            return None
        if not (read.screened or all(map(DiskReads.may_cut, disks, repeat(read), slices))):
            return None
        with (turn := SharedTurn(self._cuts[read.bulk], read.analyst)) as has_waited:
            if has_waited and (track.is_abandoned() or any(map(DiskReads.is_stuck, disks))):
                return None
            track.watch(call.hold, instead)
            request_id.set(read.request)
            reply, left, _ = self._cutter.cut(read, disks, slices)
        if disks != list(map(self.disks.get, names)):  # What was found is void.
            reply, left = Reply(Tiles([]), []), list(slices)
        elif any(left) and any(map(has_many_copies, disks, left)):
            rest = replace(call, parts=list(map(Part, names, left)))
            return partial(self._read_rest, rest, reply)
        if (seconds := _completed(disks, reply, left, began).value.spent.inside) >= SLOW_CALL:
            log_call({"call": "ReadDisks", "outcome": "ok"}, seconds)
        return reply

    async def _read_rest(self, call: ReadDisks, first: Reply[Tiles]) -> Reply[Tiles]:
        extend(reply := await self.handle(call, memoryview(b"")), first)
        return reply

    async def _read(self, call: ReadDisks, body: memoryview) -> Reply[Tiles]:
        spending.set(Spent())
        began, read, disks = runtime().monotonic(), call.read, self._disks_of(call)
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
            for at, rest in left.items():
                if rest and has_many_copies(together[at], rest):
                    apart[at] = together[at].cut_alone(read, rest, call.hold)
            if apart:
                await until_all_end(apart.values(), began + call.hold - runtime().monotonic())
        except BaseException:
            abandon(apart.values())
            raise
        if disks != self._disks_of(call):  # What was found is void.
            abandon(apart.values())
            reply, left, apart = Reply(Tiles([]), []), {}, {}
        tickets = {}
        for at, cutting in apart.items():
            if cutting.done() and not cutting.exception():
                own, (left[at],), _ = cutting.result()
                extend(reply, own)
            elif disk := disks[at]:
                tickets[at] = disk.keep(cutting)
        _completed(disks, reply, [left.get(at, n) for at, (_, n) in enumerate(call.parts)], began)
        reply.value.left = [n._replace(ticket=tickets.get(n.part, 0)) for n in reply.value.left]
        return reply

    def _disks_of(self, call: ReadDisks) -> list[DiskReads | None]:
        return [self.disks.get(name) for name, _ in call.parts]

    async def _cut_together(self, call: ReadDisks, disks: dict[int, DiskReads]) -> Done:
        def cut(free: dict[int, DiskReads]) -> Done:
            slices = [call.parts[at].slices for at in free]
            reply, left, _ = self._cutter.cut(call.read, [*free.values()], slices)
            return reply, dict(zip(free, left, strict=True))

        terms = disks, self._cuts[call.read.bulk], call.read.analyst, call.hold
        done = await self._together(cut, *terms)
        reply, left = done or (Reply(Tiles([]), []), {})
        rest = {at: disks[at] for at, own in left.items() if own and call.read.holders}
        if rest and (done := await self._stand_in(call, rest, left)):
            extend(done[0], reply)
            return done[0], left | done[1]
        return reply, left

    async def _stand_in(
        self, call: ReadDisks, disks: dict[int, DiskReads], left: dict[int, bytes]
    ) -> Done | None:
        """One of the disks gathers for all, within its own share of the node's memory."""
        gatherer = runtime().random.choice([*disks.values()]).gatherer(call.read)
        parts = [(disk.disk, left[at]) for at, disk in disks.items()]
        steps = CpuCounter(parts[0][0].counters).count_steps(stand_in(call.read, parts, gatherer))
        terms = disks, self._rebuilds[call.read.bulk], call.read.analyst, call.hold
        got: object = None

        def go_on(_: object) -> Wanted | WantedLayer | tuple[Reply[Tiles], list[bytes]]:
            return step(steps, got)

        with contextlib.closing(gatherer):
            while done := await self._together(go_on, *terms):
                assert not isinstance(done, WantedLayer)
                if not isinstance(done, Wanted):
                    return done[0], dict(zip(disks, done[1], strict=True))
                got = await gatherer.get(done)
        return None

    async def read_ranges(self, call: ReadRanges, body: object = None) -> Reply[list[int]]:
        disks = [self.disks.get(part.disk) for part in call.parts]
        quick = {at: disk for at, disk in enumerate(disks) if disk and disk.is_quick()}

        def copy(free: dict[int, DiskReads]) -> Reply[list[int]] | None:
            return copy_ranges(call.parts, {at: one.disk for at, one in free.items()})

        done = await self._together(copy, quick, self._rebuilds[call.bulk], call.analyst, call.hold)
        if done and disks == [self.disks.get(part.disk) for part in call.parts]:
            return done
        return Reply(list(range(len(disks))), [b""])

    async def _together(
        self,
        work: Callable[[dict[int, DiskReads]], T],
        disks: dict[int, DiskReads],
        queue: SharedQueue,
        analyst: str,
        hold: float,
    ) -> T | None:
        """Runs it on one thread for those of the disks that are not stuck, or gives up.

        A thread that only lacks a processor is waited for, since a second would lack it too.
        """
        if not disks:
            return None
        probes: list[Callable[[], float]] = []

        def run() -> T:
            probes.append(runtime().thread_progress())
            return work(disks)

        async with SharedTurn(queue, analyst):
            if not (disks := {at: d for at, d in disks.items() if not d.is_stuck()}):
                return None
            running, seen = self._threads.run(run), math.nan
            running.add_done_callback(note_seen)
            while True:
                await until_all_end([running], hold)
                if running.done():
                    return running.result()
                if probes and seen == (seen := probes[0]()):
                    break
        for disk in disks.values():  # Nothing tells which of them it waits for.
            disk.stuck = running
        return None


def _completed(
    disks: Sequence[DiskReads | None], reply: Reply[Tiles], left: list[bytes], began: float
) -> Reply[Tiles]:
    if any(left):
        reply.value.left = [Leftover(at, own, 0) for at, own in enumerate(left) if own]
    for at, own in enumerate(disks):
        if own:
            own.disk.counters["reads"] += 1
            own.disk.counters["bundled_reads"] += at > 0
    reply.value.spent = spent = spending.get()
    spent.inside = runtime().monotonic() - began
    return reply
