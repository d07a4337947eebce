"""This site's side of a reduction: has nodes reduce portions of it, and merges what they return."""

import asyncio
import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise, takewhile

import msgspec
import numpy as np

from cubelake import kernel
from cubelake.config import Settings, SiteConfig
from cubelake.errors import Unavailable
from cubelake.gateway.reading.batches import Batch, Batches, GridRead, check_work
from cubelake.gateway.reading.calls import OpenResult, ReductionInputs
from cubelake.gateway.reading.fetching.fanout import Fetched
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.reading.fetching.spanning import tiles_of
from cubelake.gateway.reading.fetching.valueless import read_round_valueless
from cubelake.gateway.reading.masks import unpack_ranges
from cubelake.gateway.reading.planning.plan import Plan
from cubelake.geometry.blending import Blender
from cubelake.geometry.regions.selection import in_columns, only_within
from cubelake.kernel.layers import LAYER_ROWS
from cubelake.model.arrays import Buffer, Ints, changes, distinct
from cubelake.model.field import Variable
from cubelake.model.ranges import as_ranges, count_cells, ranges_between
from cubelake.model.slices import expand, picked, rows_of
from cubelake.node.calls import Read
from cubelake.protocol.answer import Partials, frame_head
from cubelake.protocol.job import PartialHead
from cubelake.reductions import wire
from cubelake.reductions.aggregator import VALUES, seconds_a_value
from cubelake.reductions.cascade import DEEP_RUN_STEPS, RUN_STEPS, Cascade, Columns, Ground, Program
from cubelake.reductions.planning.kept import is_among, plan_from, planning_size
from cubelake.reductions.planning.portions import Portion, work_of
from cubelake.scheduling.compute_pool import Workshop
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import all_of, note_seen
from cubelake.scheduling.threads import Threads

PORTION_SECONDS = 0.1  # of work, after which other analysts get their turn
SHORTEST_PORTION = 0.005
PORTIONS_AT_ONCE = 6  # of one batch of a map, or of a site with few threads
MOST_PORTIONS_AT_ONCE = 12  # of any other batch. See journal/indices.md.
# Of a portion, however few its steps. Their cubes then take 32 MB, and mostly lie in one shard.
MOST_SEALED_CELLS = 1 << 19
MOST_SEGMENTS = 40_000  # of regions, in one call. They take 1 MB, which the event loop encodes.
MOST_BOX_SEGMENTS = 250_000  # More, since narrow bands would read too many cubes twice.
MOST_BLENDED_CELLS = 1 << 17  # of a band. A layer of their values takes 32 MB.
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
    blender: Blender | None = None

    @property
    def widest(self) -> int:
        """The columns that one call may take, by the segments that it would carry."""
        segments = len(self.program.ground.segments) if self.program.ground else 0
        return max(1, self.columns * MOST_SEGMENTS // max(segments, MOST_SEGMENTS))

    def band(self, start: int, stop: int) -> "_Flow":
        """For these places of a map, whose columns it counts from 0."""
        assert self.reads.places
        ranges, ground, blender = self.reads.places.band(start, stop, self.variable)
        cells = count_cells(ranges)

        def scaled(way: GridRead) -> GridRead:
            summed = way.by_blocks and scaled(way.by_blocks)
            seconds = way.seconds * cells / self.columns
            return msgspec.structs.replace(way, seconds=seconds, by_blocks=summed)

        program = replace(self.program, ground=ground)
        return _Flow(self.grid, program, ranges, cells, self.variable, scaled(self.reads), blender)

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
        is_map = any(read.places for read in self._reads.values())
        self._at_once = PORTIONS_AT_ONCE if is_map else int(min(turns.each, MOST_PORTIONS_AT_ONCE))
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
        plan, flows = plan_from(inputs.basis), {}
        for number, flow in enumerate(plan.distributed):
            if read := self._reads.get(flow.grid):
                ranges, program = as_ranges(read.call.ranges), flow.program
                if read.regions and not read.places:
                    segments = read.regions.segments
                    if flow.grid in inputs.masks:
                        kept = only_within(segments, unpack_ranges(inputs.masks[flow.grid]))
                        # All sites read the same columns, whatever the mask leaves of them.
                        segments = in_columns(np.concatenate([kept, segments]))[1][: len(kept)]
                    else:
                        segments = in_columns(segments)[1]
                    program = replace(
                        program, ground=Ground(read.values, read.regions.areas, segments)
                    )
                variable = flow.inputs[0].variable
                flows[number] = _Flow(flow.grid, program, ranges, read.values, variable, read)
        return _Work(flows, work_of(plan, self._plan.site_result).batches)

    async def _reduce(
        self, flow: _Flow, portion: Portion, at_once: asyncio.Semaphore, batch: Batch
    ) -> None:
        if not flow.reads.places:
            merger = await self._merged(flow, portion, at_once, batch)
            batch.frames += await self._threads.run(merger.frames, portion)
            return
        bands_at_once = asyncio.Semaphore(PORTIONS_AT_ONCE)

        async def reduce_band(columns: Columns) -> None:
            async with bands_at_once:
                own = await self._threads.run(flow.band, *columns)
                cells = portion._replace(columns=(0, own.columns))
                merger = await self._merged(own, cells, at_once, batch)
                places = portion._replace(columns=columns)
                batch.frames += await self._threads.run(merger.frames, places, columns[0])

        await all_of([reduce_band(columns) for columns in _bands(flow.reads, *portion.columns)])

    async def _merged(
        self, flow: _Flow, portion: Portion, at_once: asyncio.Semaphore, batch: Batch
    ) -> "_Merger":
        merger, read = _Merger(self._threads, flow.program), flow.reads
        # Even a short request is spread over a node's threads.
        most = flow.seconds(read.expected, portion) / self._settings.threads * 1.01
        most = min(max(most, SHORTEST_PORTION), PORTION_SECONDS)

        def cut(part: Portion, way: GridRead) -> Iterator[Portion]:
            if read.places:  # A place needs all its cells in one call.
                rows = int(PORTION_SECONDS / way.seconds)
                return _by_layers(part, self._plan.slices[flow.grid], rows, read.sealed > 0)
            part = part._replace(band=min(part.band, flow.widest))
            if read.sealed > 0.5:
                widest = MOST_SEALED_CELLS * read.values // max(1, way.values)
                part = part._replace(band=min(part.band, widest))
            steps = RUN_STEPS if flow.program.ground else DEEP_RUN_STEPS
            run = 2 * steps + 8 * sum(own.stage.window for own in flow.program.steps)
            pace = flow.a_value(way), most, run if read.sealed > 0.5 else 1
            return (own for one in _stretches(part, flow.program) for own in _smaller(one, *pace))

        async def reduce_portion(part: Portion, way: GridRead) -> Portion | None:
            seconds = flow.seconds(way, part)
            async with at_once:
                part = part.widened()
                async with self._turns.turn(self._call.analyst, seconds):
                    make = partial(self._read_of, flow, part, by_blocks=way is read.by_blocks)
                    is_slow = flow.widest < flow.columns
                    call, slices = await self._threads.run(make) if is_slow else make()
                    fanout = self._reader.fanout(call, seconds / len(part.rows), bulk=True)
                    fetched = await read_round_valueless(
                        fanout.read, slices, is_partial=self._call.is_partial
                    )
                batch.note(fetched, flow.grid, self._call, self._site_name)
                if flow.blender:
                    await merger.blend(fetched, part, flow.blender)
                    return None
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
        job = None
        if not flow.blender:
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
        opens = changes(groups := step.groups_of(groups))
        edges, groups = edges[opens], groups[opens]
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
        self._threads = threads
        self._program, self._cascade = program, Cascade(program)
        self._merging = asyncio.Lock()

    async def add(self, fetched: Fetched) -> None:
        async with self._merging:
            for reply in fetched.replies:
                for result in wire.decode(_decode_heads(reply.value.tiles[0].spans), reply.body):
                    self._cascade.add(result)
            if self._cascade.unsettled > MOST_UNSETTLED:
                await self._threads.run(self._cascade.settle)

    async def blend(self, fetched: Fetched, part: Portion, blender: Blender) -> None:
        async with self._merging:
            await self._threads.run(self._blend, fetched, part, blender)

    def _blend(self, fetched: Fetched, part: Portion, blender: Blender) -> None:
        for body, spans in (own for reply in fetched.replies for own in tiles_of(reply)):
            rows, values = rows_of(spans), blender(kernel.values_of(body))
            uses, order = np.isin(part.rows, rows), rows.argsort()
            values = values[order[rows[order].searchsorted(part.rows[uses])]]
            states = {VALUES: values[None, :, None]}
            self._cascade.feed(part.inputs[uses], (0, values.shape[1]), states)
        if self._cascade.unsettled > MOST_UNSETTLED:
            self._cascade.settle()

    def frames(self, portion: Portion, first_column: int = 0) -> list[Buffer]:
        heads, body = wire.encode(self._cascade.drain())
        for head in heads:
            head.columns = head.columns[0] + first_column, head.columns[1] + first_column
        frame = Partials(portion.flow, heads, len(portion.rows) * (portion.columns[0] == 0))
        steps, ground = self._program.steps, self._program.ground
        done = steps[: min((head.level for head in heads), default=len(steps))]
        if ground and all(step.stage.over != "area" for step in done):
            frame.ground = wire.pack_ground(ground, (0, ground.columns))
        return [frame_head(frame, sum(map(len, body))), *body]
