"""Answers a request's one call to a node, for all its disks. See journal/one-call-a-machine.md.

Quick disks are read together as one job of the node's crew, whose threads also receive and reply.
Any other is read on one of its own, where it waits for its turns.
A disk that is late holds up no other: its part goes on as an ordinary Read.
A node that stands in for another gathers once for all its quick disks, and its helpers read their
ranges in the same way as values.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from itertools import repeat
from typing import Any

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
from cubelake.scheduling.crew import Crew, Job
from cubelake.scheduling.spent import Spent, spending
from cubelake.scheduling.tasks import abandon, until_all_end
from cubelake.transport import Reply
from cubelake.transport.admission import Prompt
from cubelake.transport.server import Handlers
from cubelake.transport.tracing import log_call, traced

Done = tuple[Reply[Tiles], dict[int, bytes]]  # with what is left of each part that was tried
Begun = Reply[Tiles] | Callable[[], Awaitable[Any]]  # or what the event loop is to do
USERS = 4  # that can each have all their threads at once
# Of a job, in the fair queue. A rebuild needs many, on many machines, so none waits out the queue.
CUT_COSTS, REBUILD_COSTS = (1.0, 4.0), (0.1, 1.0)  # for a small answer, and for a large one


class MachineReads:
    def __init__(self, threads: int) -> None:
        """One analyst has so many threads."""
        self.disks: dict[str, DiskReads] = {}  # those that are served, by addressee
        self.crew, self._cutter = Crew(USERS * threads, each=threads), Cutter(in_turns=False)
        self.handle = traced(self._read, lambda call: call.read.request, SLOW_CALL)

    def handlers(self) -> Handlers:
        return {ReadDisks: Prompt(self._begin), ReadRanges: Prompt(self.read_ranges)}

    def _begin(self, call: ReadDisks) -> Begun:
        """One job does it all, if all the disks are quick."""
        began, read, disks = runtime().monotonic(), call.read, [*filter(None, self._disks_of(call))]
        slices = [part.slices for part in call.parts]
        is_plain = len(disks) == len(slices) > 0 and all(map(DiskReads.is_quick, disks))
        if read.holders or not (
            is_plain and (read.screened or all(map(DiskReads.may_cut, disks, repeat(read), slices)))
        ):
            return partial(self.handle, call, memoryview(b""))

        def cut() -> Begun:
            if any(map(DiskReads.is_stuck, disks)):
                return partial(self.handle, call, memoryview(b""))
            reply, left, _ = self._cutter.cut(read, disks, slices)
            if disks != self._disks_of(call):  # What was found is void.
                reply, left = Reply(Tiles([]), []), slices
            elif any(left) and any(map(has_many_copies, disks, left)):
                parts = [Part(part.disk, own) for part, own in zip(call.parts, left, strict=True)]
                return partial(self._read_rest, replace(call, parts=parts), reply)
            if (seconds := _completed(disks, reply, left, began).value.spent.inside) >= SLOW_CALL:
                log_call({"call": "ReadDisks", "outcome": "ok"}, seconds)
            return reply

        def instead(stuck: Job) -> Reply[Tiles]:
            _blame(disks, stuck)
            spending.set(Spent())
            return _completed(disks, Reply(Tiles([]), []), slices, began)

        spending.set(Spent())
        request_id.set(read.request)
        return Job(self.crew, cut, instead, read.analyst, CUT_COSTS[read.bulk], call.hold)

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

        terms = call.read.analyst, CUT_COSTS[call.read.bulk], call.hold
        done = await self._together(cut, disks, *terms)() if disks else None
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
        terms = disks, call.read.analyst, REBUILD_COSTS[call.read.bulk], call.hold
        got: object = None

        def go_on(_: object) -> Wanted | WantedLayer | tuple[Reply[Tiles], list[bytes]]:
            return step(steps, got)

        with contextlib.closing(gatherer):
            while done := await self._together(go_on, *terms)():
                assert not isinstance(done, WantedLayer)
                if not isinstance(done, Wanted):
                    return done[0], dict(zip(disks, done[1], strict=True))
                got = await gatherer.get(done)
        return None

    def read_ranges(self, call: ReadRanges) -> Job:
        disks = [self.disks.get(part.disk) for part in call.parts]
        quick = {at: disk for at, disk in enumerate(disks) if disk and disk.is_quick()}
        nothing = Reply(list(range(len(disks))), [b""])

        def copy(free: dict[int, DiskReads]) -> Reply[list[int]]:
            done = copy_ranges(call.parts, {at: one.disk for at, one in free.items()})
            is_valid = disks == [self.disks.get(part.disk) for part in call.parts]
            return done if done and is_valid else nothing

        terms = call.analyst, REBUILD_COSTS[call.bulk], call.hold
        return self._together(copy, quick, *terms, otherwise=nothing)

    def _together(
        self,
        work: Callable[[dict[int, DiskReads]], object],
        disks: dict[int, DiskReads],
        analyst: str,
        cost: float,
        hold: float,
        otherwise: object = None,
    ) -> Job:
        """For those of the disks that are not stuck when its turn comes."""
        free: dict[int, DiskReads] = {}

        def run() -> object:
            free.update({at: disk for at, disk in disks.items() if not disk.is_stuck()})
            return work(free) if free else otherwise

        def instead(stuck: Job) -> object:
            _blame(free.values(), stuck)
            return otherwise

        return Job(self.crew, run, instead, analyst, cost, hold)


def _blame(disks: Iterable[DiskReads], stuck: Job) -> None:
    for disk in disks:  # Nothing tells which of them it waits for.
        disk.stuck = stuck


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
