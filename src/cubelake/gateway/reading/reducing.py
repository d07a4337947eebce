"""This site's side of a reduction: has nodes reduce portions of it, and merges what they return."""

import asyncio
import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise, takewhile

import msgspec
import numpy as np

from cubelake.config import Settings, SiteConfig
from cubelake.errors import Unavailable
from cubelake.gateway.reading.batches import Batch, Batches, GridRead, check_work
from cubelake.gateway.reading.calls import OpenResult, ReductionInputs
from cubelake.gateway.reading.fetching.fanout import Fetched
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.reading.fetching.valueless import read_round_valueless
from cubelake.gateway.reading.maps import Blends, Boxes, RegionBands, ground_of
from cubelake.gateway.reading.masks import unpack_ranges
from cubelake.gateway.reading.planning.plan import Plan
from cubelake.kernel.layers import LAYER_ROWS
from cubelake.model.arrays import Buffer, Ints, distinct
from cubelake.model.field import Variable
from cubelake.model.ranges import as_ranges, count_cells, ranges_between
from cubelake.model.reduction import POOLED
from cubelake.model.slices import expand, picked, rows_of
from cubelake.node.calls import Read
from cubelake.protocol.answer import Partials, frame_head
from cubelake.protocol.job import PartialHead
from cubelake.reductions import wire
from cubelake.reductions.aggregator import seconds_a_value
from cubelake.reductions.cascade import (
    SHEET_STEPS,
    Cascade,
    Columns,
    Partial,
    Program,
    side_by_side,
)
from cubelake.reductions.planning.flows import Flow
from cubelake.reductions.planning.kept import is_among, plan_from, planning_size
from cubelake.reductions.planning.portions import Portion, flows_of, run_of, work_of
from cubelake.scheduling.compute_pool import Workshop
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import all_of, note_seen
from cubelake.scheduling.threads import Threads

PORTION_SECONDS = 0.1  # of work, after which other analysts get their turn
SHORTEST_PORTION = 0.005
PORTIONS_AT_ONCE = 6  # of one batch, at a site with few threads
MOST_PORTIONS_AT_ONCE = 12  # at any other. See journal/indices.md.
# Of a portion, however few its steps. Their cubes then take 32 MB, and mostly lie in one shard.
MOST_SEALED_CELLS = 1 << 19
MOST_SEGMENTS = 40_000  # of regions, in one call. The event loop encodes their 0.5 MB.
MOST_BOX_SEGMENTS = 250_000  # More, since narrow bands would read too many cubes twice.
MOST_BLENDED_CELLS = 1 << 16  # of a band. A layer of their values takes 16 MB.
MANY_REGIONS = 64  # With fewer, the sums that wait for other cells are little beside the values.
MOST_REGION_STEPS = 1 << 20  # in one stretch of a portion. Each has a few unfinished sums.
MOST_INPUTS = 1 << 18  # of one call. Each takes about 50 bytes, here and at its node.
MOST_UNSETTLED = 1 << 20  # numbers
_decode_heads = msgspec.msgpack.Decoder(list[PartialHead]).decode


@dataclass(frozen=True, slots=True)
class _Flow:
    grid: str
    program: Program
    ranges: Ints  # of the cells that are read
    columns: int
    variable: Variable  # one of its series', which are all interpolated alike
    reads: GridRead
    bands: RegionBands | None = None

    @property
    def widest(self) -> int:
        """The columns that one call may take, by the segments that it would carry."""
        segments = len(self.program.ground.segments) if self.program.ground else 0
        return max(1, self.columns * MOST_SEGMENTS // max(segments, MOST_SEGMENTS))

    def band(self, places: Boxes | Blends, start: int, stop: int) -> "_Flow":
        """For these of the places, whose columns it counts from 0."""
        ranges, ground, blender = places.band(start, stop, self.variable)
        cells = count_cells(ranges)

        def scaled(way: GridRead) -> GridRead:
            summed = way.by_blocks and scaled(way.by_blocks)
            seconds = way.seconds * cells / self.columns
            return msgspec.structs.replace(way, seconds=seconds, by_blocks=summed)

        if (means := self.program.means) and self.bands:
            means = side_by_side([means], self.bands.order.argsort())
        means = means and means.narrowed(start, stop).moved(-start)
        program = replace(self.program, ground=ground, means=means, blender=blender)
        return _Flow(self.grid, program, ranges, cells, self.variable, scaled(self.reads))

    def most_columns(self, way: GridRead) -> int:
        """Of one call, by its segments and its cubes."""
        cells = MOST_SEALED_CELLS * self.reads.values // max(1, way.values)
        return min(self.widest, cells) if self.reads.sealed > 0.5 else self.widest

    def fits_one_call(self, way: GridRead, rows: int) -> bool:
        """Whether it has many regions, and a call can take all their cells for enough steps."""
        regions = len(self.program.ground.areas) if self.program.ground else 0
        seconds = way.seconds * min(rows, SHEET_STEPS // 4)
        is_narrow = self.columns <= self.most_columns(way) and seconds <= PORTION_SECONDS
        return regions >= MANY_REGIONS and is_narrow and bool(self.program.steps)

    @property
    def pools_regions(self) -> bool:
        """Whether it joins such as all Januaries of its areas. Those have no cubes in common."""
        first, *later = (step.stage for step in self.program.steps)
        return first.over == "area" and any(stage.period in POOLED for stage in later[:1])

    def run(self, rows: Ints) -> int:
        """The inputs that one call should take."""
        if self.reads.sealed <= 0.5:
            return 1
        steps = 2 * SHEET_STEPS + 8 * sum(own.stage.window for own in self.program.steps)
        return max(steps, run_of(rows)) if len(rows) > steps else len(rows)

    def a_value(self, way: GridRead) -> float:
        """The seconds for one column of one input, which further windows may take too."""
        first = self.program.steps[0].stage if self.program.steps else None
        again = (first.window - 1) * seconds_a_value(first) if first and first.window else 0
        return way.seconds / self.columns + again

    def seconds(self, way: GridRead, part: Portion) -> float:
        return self.a_value(way) * len(part.rows) * (part.columns[1] - part.columns[0])


@dataclass(frozen=True, slots=True)
class _Work:
    flows: dict[int, _Flow]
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
        flows, first = flows_of(plan, of_means=of_means), dict[int, _Flow]()
        for portion in (one for batch in batches for one in batch if one.flow not in first):
            first[portion.flow] = self._flow(flows[portion.flow], portion, inputs, of_means)
        return _Work(first, batches)

    def _flow(self, flow: Flow, first: Portion, inputs: ReductionInputs, of_means: bool) -> _Flow:
        read, means = self._reads[flow.grid], (inputs.means or {}).get(first.flow, b"")
        program = replace(flow.program, means=wire.unpack_means(means))
        ranges, variable = as_ranges(read.call.ranges), flow.inputs[0].variable
        own = _Flow(flow.grid, program, ranges, read.values, variable, read)
        if read.places or not (regions := read.regions) or (of_means and not flow.over_area):
            return own
        mask = unpack_ranges(inputs.masks[flow.grid]) if flow.grid in inputs.masks else None
        ground = ground_of(regions.segments, regions.areas, mask)[1]
        own = replace(own, program=replace(program, ground=ground))
        sends_cells = flow.holdings[self._site_name].unfinished[0] or not flow.over_area
        is_zonal = any(step.stage.zonal for step in program.steps)  # Rows share their cubes.
        takes_cells = flow.baseline and not flow.baseline.over_area  # Its means are of all cells.
        if len(regions.areas) < MANY_REGIONS or sends_cells or takes_cells or is_zonal:
            return own
        way = read.by_blocks or read
        steps = min(len(first.rows), SHEET_STEPS) if read.sealed > 0.5 else 1
        cells = min(own.most_columns(way), PORTION_SECONDS / own.a_value(way) / steps)
        if cells >= own.columns:
            return own
        cells *= (regions.segments["stop"] - regions.segments["start"]).sum() / own.columns
        return replace(own, bands=RegionBands.of(regions, mask, cells, MOST_SEGMENTS))

    async def _reduce(
        self, flow: _Flow, portion: Portion, at_once: asyncio.Semaphore, batch: Batch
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
            await all_of([send_band(places, own) for own in _bands(flow.reads, *portion.columns)])
        elif bands := flow.bands:
            parts = await all_of([reduce_band(bands.boxes, *own) for own in pairwise(bands.edges)])
            await send(await self._threads.run(_as_regions, parts, bands.order))
        else:
            merger = await self._merged(flow, portion, at_once, batch)
            await send(await self._threads.run(merger.drain))

    async def _merged(
        self, flow: _Flow, portion: Portion, at_once: asyncio.Semaphore, batch: Batch
    ) -> "_Merger":
        merger, read = _Merger(self._threads, flow.program), flow.reads
        # Even a short request is spread over a node's threads.
        most = flow.seconds(read.expected, portion) / self._settings.threads * 1.01
        most = min(max(most, SHORTEST_PORTION), PORTION_SECONDS)

        def cut(part: Portion, way: GridRead) -> Iterator[Portion]:
            is_narrow = flow.fits_one_call(way, len(part.rows))
            if read.places or (is_narrow and flow.pools_regions):  # A call has all their cells.
                rows = int(PORTION_SECONDS / way.seconds)
                return _by_layers(part, self._plan.slices[flow.grid], rows, read.sealed > 0)
            part = part._replace(band=min(part.band, flow.most_columns(way)))
            pace = flow.a_value(way), most, flow.run(part.rows)
            if is_narrow:
                pace = flow.a_value(way), PORTION_SECONDS, 1
            return (own for one in _stretches(part, flow.program) for own in _smaller(one, *pace))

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

    def _read_of(self, flow: _Flow, part: Portion, *, by_blocks: bool) -> tuple[Read, Ints]:
        job = wire.job_for(flow.program, part.rows, part.inputs, part.columns)
        job.by_blocks = by_blocks
        ranges = ranges_between(flow.ranges, *part.columns).tobytes()
        call = msgspec.structs.replace(self._reads[flow.grid].call, ranges=ranges, reduce=job)
        return call, picked(self._plan.slices[flow.grid], distinct(part.rows))


def _stretches(portion: Portion, program: Program) -> Iterator[Portion]:
    """Every region's sums for a step wait until all its cells are in, so few steps go at a time.

    What a stage before the area joins stays together.
    """
    most = max(1, MOST_REGION_STEPS // len(program.ground.areas)) if program.ground else math.inf
    if len(portion.inputs) <= most:
        yield portion
        return
    edges, groups = np.arange(len(portion.inputs)), portion.inputs
    for step in takewhile(lambda step: step.stage.over != "area", program.steps):
        groups, opens = step.groups_among(groups)
        edges = edges[opens]
    for first, end in pairwise([*edges[:: int(most)].tolist(), len(portion.inputs)]):
        yield portion._replace(inputs=portion.inputs[first:end], rows=portion.rows[first:end])


def _smaller(portion: Portion, a_value: float, most: float, run: int) -> Iterator[Portion]:
    """Each is about `most` seconds of work, and has `run` inputs or more if it can.

    Sealed fields are cut by cells, since they are read in runs of steps. Others are cut by rows,
    since some packings can only be decoded whole.
    """
    (start, stop), count = portion.columns, len(portion.rows)
    values = most / a_value
    band = max(1, min(portion.band, int(values / min(count, run, MOST_INPUTS))))
    edges = np.linspace(start, stop, math.ceil((stop - start) / band) + 1).astype(int).tolist()
    parts = math.ceil(count / min(max(1, values // (edges[1] - edges[0])), MOST_INPUTS))
    for columns in pairwise(edges):
        for first, end in pairwise(np.linspace(0, count, parts + 1).astype(int).tolist()):
            inputs, rows = portion.inputs[first:end], portion.rows[first:end]
            yield portion._replace(inputs=inputs, rows=rows, columns=columns)


def _bands(read: GridRead, start: int, stop: int) -> Iterator[Columns]:
    """Of a map's places, each of which one call can take."""
    assert read.places
    shares = [read.expected.values / (MOST_SEALED_CELLS if read.regions else MOST_BLENDED_CELLS)]
    if read.regions:
        shares.append(len(read.regions.segments) / MOST_BOX_SEGMENTS)
    count = min(stop - start, math.ceil(max(shares) * (stop - start) / len(read.places)))
    return pairwise(np.linspace(start, stop, count + 1).astype(int).tolist())


def _by_layers(portion: Portion, slices: Ints, most: int, sealed: bool) -> Iterator[Portion]:
    """Of about so many rows each. Sealed rows that share their cubes stay together."""
    rows = distinct(portion.rows)
    fields = expand(picked(slices, rows))
    layer = fields.volume, fields.column, fields.position // (LAYER_ROWS if sealed else 1)
    _, which, counts = np.unique(layer, axis=1, return_inverse=True, return_counts=True)
    parts = ((counts.cumsum() - counts) // max(1, most))[which.ravel()]
    parts = parts[rows.searchsorted(portion.rows)]
    for number in distinct(parts):
        own = parts == number
        yield portion._replace(inputs=portion.inputs[own], rows=portion.rows[own])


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
    """The bands differ only if one lacks a field, and the entry gateway then starts anew."""
    inputs = [[(own.level, own.firsts.tobytes(), own.counts.tobytes()) for own in b] for b in bands]
    if any(own != inputs[0] for own in inputs):
        return []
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
