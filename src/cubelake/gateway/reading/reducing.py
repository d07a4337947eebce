"""This site's side of a reduction: has nodes reduce portions of it, and merges what they return."""

import asyncio
import math
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise

import msgspec
import numpy as np

from cubelake.config import Settings, SiteConfig
from cubelake.errors import Unavailable
from cubelake.gateway.reading.batches import Batch, Batches, GridRead, check_work
from cubelake.gateway.reading.calls import OpenResult, ReductionInputs
from cubelake.gateway.reading.fetching.fanout import Fetched
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.reading.fetching.valueless import read_round_valueless
from cubelake.gateway.reading.maps import Blends, Boxes, ground_of
from cubelake.gateway.reading.masks import unpack_ranges
from cubelake.gateway.reading.planning.plan import Plan
from cubelake.gateway.reading.site_flow import SiteFlow, bands_of_map
from cubelake.model.arrays import Buffer, Ints, distinct
from cubelake.model.ranges import as_ranges, ranges_between
from cubelake.model.slices import picked, rows_of
from cubelake.node.calls import Read
from cubelake.protocol.answer import Partials, frame_head
from cubelake.protocol.job import PartialHead
from cubelake.reductions import wire
from cubelake.reductions.cascade import (
    Cascade,
    Columns,
    Partial,
    Program,
    side_by_side,
)
from cubelake.reductions.planning.flows import Flow
from cubelake.reductions.planning.kept import is_among, plan_from, planning_size
from cubelake.reductions.planning.portions import Portion, flows_of, work_of
from cubelake.scheduling.compute_pool import Workshop
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import all_of, note_seen
from cubelake.scheduling.threads import Threads

PORTIONS_AT_ONCE = 6  # of one batch, at a site with few threads
MOST_PORTIONS_AT_ONCE = 12  # at any other. See journal/indices.md.
MOST_UNSETTLED = 1 << 20  # numbers
_decode_heads = msgspec.msgpack.Decoder(list[PartialHead]).decode


@dataclass(frozen=True, slots=True)
class _Work:
    flows: dict[int, SiteFlow]
    batches: list[list[Portion]]


def reducing_turns(section: SiteConfig, threads: int) -> FairQueue:
    """Apart from those of plain reads, which must not wait behind statistics."""
    disks = len(section.disks())
    each = max(PORTIONS_AT_ONCE, min(disks * threads, MOST_PORTIONS_AT_ONCE), disks)
    return FairQueue(each + each // 2, each)


class Reducer:
    """Of one snapshot."""

    def __init__(
        self,
        site_name: str,
        reader: FieldReader,
        settings: Settings,
        threads: Workshop,
        plan: Plan,
        call: OpenResult,
        batches: Batches,
        turns: FairQueue,
    ) -> None:
        self._site_name, self._reader, self._settings = site_name, reader, settings
        self._threads = threads
        self._plan, self._call, self._reads = plan, call, batches.reads
        self._turns = turns
        self._at_once = int(min(turns.each, MOST_PORTIONS_AT_ONCE))
        self._unsummed = 0  # values that were read since their fields have no block sums
        self._planned: tuple[ReductionInputs, asyncio.Future[_Work]] | None = None

    async def read(self, inputs: ReductionInputs, number: int) -> Batch:
        if self._planned is None or self._planned[0] != inputs:
            assert self._call.request.reduce
            size = planning_size(self._call.request.reduce, [self._plan.site_result])
            planning = self._threads.run_here(size, math.inf, self._work, inputs)
            self._planned = inputs, asyncio.ensure_future(planning)
            self._planned[1].add_done_callback(note_seen)  # Its readers may all leave first.
        work, batch = await asyncio.shield(self._planned[1]), Batch()
        portions = work.batches[number] if number < len(work.batches) else []
        at_once = asyncio.Semaphore(self._at_once)
        await all_of([self._reduce(work.flows[p.flow], p, at_once, batch) for p in portions])
        return batch

    def _work(self, inputs: ReductionInputs) -> _Work:
        if not is_among(self._plan.site_result, inputs.basis):
            raise Unavailable("the reduction was planned for other fields")
        plan, site_result = plan_from(inputs.basis), self._plan.site_result
        of_means = bool(plan.bands) and inputs.means is None
        batches = work_of(plan, site_result, inputs.band, of_means=of_means).batches
        flows, first = flows_of(plan, of_means=of_means), dict[int, SiteFlow]()
        for portion in (one for batch in batches for one in batch if one.flow not in first):
            first[portion.flow] = self._flow(flows[portion.flow], portion, inputs, of_means)
        return _Work(first, batches)

    def _flow(
        self, flow: Flow, first: Portion, inputs: ReductionInputs, of_means: bool
    ) -> SiteFlow:
        read, means = self._reads[flow.grid], (inputs.means or {}).get(first.flow, b"")
        program = replace(flow.program, means=wire.unpack_means(means))
        ranges, variable = as_ranges(read.call.ranges), flow.inputs[0].variable
        own = SiteFlow(flow.grid, program, ranges, read.values, variable, read)
        if read.places or not (regions := read.regions) or (of_means and not flow.over_area):
            return own
        mask = unpack_ranges(inputs.masks[flow.grid]) if flow.grid in inputs.masks else None
        ground = ground_of(regions.segments, regions.areas, mask)[1]
        own = replace(own, program=replace(program, ground=ground))
        sends_cells = flow.holdings[self._site_name].unfinished[0] or not flow.over_area
        takes_cells = flow.baseline and not flow.baseline.over_area  # Its means are of all cells.
        if sends_cells or takes_cells or first.columns != (0, own.columns):
            return own
        return own.in_bands_of(regions, mask, len(first.rows))

    async def _reduce(
        self, flow: SiteFlow, portion: Portion, at_once: asyncio.Semaphore, batch: Batch
    ) -> None:
        bands_at_once = asyncio.Semaphore(self._at_once)

        async def reduce_band(places: Boxes | Blends, start: int, stop: int) -> list[Partial]:
            async with bands_at_once:
                own = await self._threads.run(flow.band, places, start, stop)
                cells = portion._replace(columns=(0, own.columns))
                merger = await self._merged(own, cells, at_once, batch)
                return await self._threads.run(merger.drain, start)

        async def send(partials: list[Partial], columns: Columns = portion.columns) -> None:
            part = portion._replace(columns=columns)
            batch.frames += await self._threads.run(_frames, flow.program, part, partials)

        async def send_band(places: Boxes | Blends, columns: Columns) -> None:
            await send(await reduce_band(places, *columns), columns)

        if places := flow.reads.places:
            await all_of(
                [send_band(places, own) for own in bands_of_map(flow.reads, *portion.columns)]
            )
        elif bands := flow.bands:
            parts = await all_of([reduce_band(bands.boxes, *own) for own in pairwise(bands.edges)])
            if not batch.gaps:  # The bands would then differ, and the entry gateway starts anew.
                await send(await self._threads.run(_as_regions, parts, bands.order))
        else:
            merger = await self._merged(flow, portion, at_once, batch)
            await send(await self._threads.run(merger.drain))

    async def _merged(
        self, flow: SiteFlow, portion: Portion, at_once: asyncio.Semaphore, batch: Batch
    ) -> "_Merger":
        merger, read = _Merger(self._threads, flow.program), flow.reads
        # Even a short request is spread over a node's threads.
        most = flow.seconds(read.expected, portion) / self._settings.threads * 1.01
        cut = partial(flow.cut, slices=self._plan.slices[flow.grid], most=most)

        async def reduce_portion(part: Portion, way: GridRead) -> Portion | None:
            seconds = flow.seconds(way, part)
            async with at_once:
                async with self._turns.turn(self._call.analyst, seconds):
                    make = partial(self._read_of, flow, part, by_blocks=way is read.by_blocks)
                    is_slow = flow.widest < flow.columns
                    call, slices = await self._threads.run(make) if is_slow else make()
                    fanout = self._reader.fanout(call, seconds / len(part.rows), bulk=True)
                    fetched = await read_round_valueless(
                        fanout.read, slices, is_partial=self._call.is_partial
                    )
                batch.note(fetched, flow.grid, self._call, self._site_name)
                await merger.add(fetched)
            return self._without_sums(part, fetched)

        # None of these calls itself: such a cycle would keep the snapshot until a full collection.
        async def reduce_all(part: Portion, way: GridRead) -> None:
            if left := await reduce_portion(part, way):
                unread = await all_of([reduce_portion(own, read) for own in cut(left, read)])
                assert not any(unread)

        best = read.by_blocks or read
        await all_of([reduce_all(own, best) for own in cut(portion, best)])
        return merger

    def _without_sums(self, part: Portion, fetched: Fetched) -> Portion | None:
        """The fields that nodes handed back, to be read cell by cell."""
        spans = b"".join(tile.spans for reply in fetched.replies for tile in reply.value.tiles[1:])
        if not spans:
            return None
        left = np.isin(part.rows, rows_of(spans))
        self._unsummed += int(left.sum()) * (part.columns[1] - part.columns[0])
        check_work(self._unsummed, self._settings)
        return part._replace(inputs=part.inputs[left], rows=part.rows[left])

    def _read_of(self, flow: SiteFlow, part: Portion, *, by_blocks: bool) -> tuple[Read, Ints]:
        job = wire.job_for(flow.program, part.rows, part.inputs, part.columns)
        job.by_blocks = by_blocks
        ranges = ranges_between(flow.ranges, *part.columns).tobytes()
        call = msgspec.structs.replace(self._reads[flow.grid].call, ranges=ranges, reduce=job)
        return call, picked(self._plan.slices[flow.grid], distinct(part.rows))


class _Merger:
    """Takes the nodes' replies for one portion, on one thread at a time."""

    def __init__(self, threads: Threads, program: Program) -> None:
        self._threads, self._cascade = threads, Cascade(program)
        self._merging = asyncio.Lock()

    async def add(self, fetched: Fetched) -> None:
        async with self._merging:
            for reply in fetched.replies:
                for result in wire.decode(_decode_heads(reply.value.tiles[0].spans), reply.body):
                    self._cascade.add(result)
            if self._cascade.unsettled > MOST_UNSETTLED:
                await self._threads.run(self._cascade.settle)

    def drain(self, first_column: int = 0) -> list[Partial]:
        return [own.moved(first_column) for own in self._cascade.drain()]


def _as_regions(bands: list[list[Partial]], order: Ints) -> list[Partial]:
    inputs = [[(own.level, own.firsts.tobytes(), own.counts.tobytes()) for own in b] for b in bands]
    assert all(own == inputs[0] for own in inputs)
    return [side_by_side(list(alike), order) for alike in zip(*bands, strict=True)]


def _frames(program: Program, portion: Portion, partials: list[Partial]) -> list[Buffer]:
    """With what the client needs for the steps that are left."""
    heads, body = wire.encode(partials)
    frame = Partials(portion.flow, heads, len(portion.rows) * (portion.columns[0] == 0))
    steps = program.steps
    done = steps[: min((head.level for head in heads), default=len(steps))]
    if (ground := program.ground) and all(step.stage.over != "area" for step in done):
        frame.ground = wire.pack_ground(ground, (0, ground.columns))
    if any(step.stage.baseline for step in steps[len(done) :]):
        frame.means = wire.means_for(program, portion.inputs, portion.columns)
    return [frame_head(frame, sum(map(len, body))), *body]
