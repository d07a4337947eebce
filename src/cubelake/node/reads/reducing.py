"""A Read that reduces: its fields are read a part at a time, and only the results are kept."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise

import msgspec
import numpy as np

from cubelake import kernel
from cubelake.host import buffers
from cubelake.model.arrays import Ints, aranges
from cubelake.model.ranges import as_ranges, count_cells, ranges_between
from cubelake.model.regions import in_cells
from cubelake.model.slices import (
    COUNT,
    ROW,
    VOLUME,
    expand,
    picked,
    rows_of,
    spans_of,
    table_of,
)
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.reads.reading import Reading
from cubelake.node.shards.reading import Steps, run_alone
from cubelake.node.shards.store import ShardStore
from cubelake.node.shards.summing import sealed_sums
from cubelake.node.storage.disk import Disk
from cubelake.reductions import wire
from cubelake.reductions.aggregator import VALUES, States
from cubelake.reductions.area import within
from cubelake.reductions.blocks import Split, fold_blocks, split_segments
from cubelake.reductions.cascade import RUN_STEPS, Cascade, Partial
from cubelake.transport import Reply

CHUNK_VALUES = 1 << 20  # decoded at once


class Reducing:
    """Its steps run on threads, as Reading's do."""

    def __init__(self, disk: Disk, call: Read) -> None:
        assert call.reduce
        self._disk, self._call, self._job = disk, call, call.reduce
        self._rows, self._inputs = wire.rows_and_inputs(call.reduce)
        self._ranges = as_ranges(call.ranges)
        self._answer = Tiles([])
        self._unsummed = self._rows[:0]

    def run(self) -> Reply[Tiles]:
        return run_alone(self.steps())

    def steps(self) -> Steps[Reply[Tiles]]:
        slices = table_of(self._call.slices)
        slices = slices[slices[:, ROW].argsort()]
        rows = aranges(slices[:, ROW], slices[:, COUNT])
        feed = self._feed_blocks if self._job.by_blocks else self._feed_cells
        cascade = wire.cascade_for(self._job)
        # Another copy will serve all of a field that is damaged, so none of it may count here.
        while len(lacking := (yield from feed(cascade, slices, rows))):
            self._answer.lacking += picked(slices, lacking).tobytes()
            rows, cascade = np.setdiff1d(rows, lacking), wire.cascade_for(self._job)
        heads, body = wire.encode(cascade.drain())
        self._answer.tiles.append(Tile(msgspec.msgpack.encode(heads), sum(map(len, body))))
        if len(self._unsummed):
            self._answer.tiles.append(Tile(spans_of(self._unsummed), 0))
        return Reply(self._answer, body)

    def _feed_cells(self, cascade: Cascade, slices: Ints, rows: Ints) -> Steps[Ints]:
        """Returns the rows that could not be read in full."""
        return self._feed(cascade, slices, rows, self._ranges, self._job.first_column)

    def _feed_blocks(self, cascade: Cascade, slices: Ints, rows: Ints) -> Steps[Ints]:
        assert cascade.ground
        ground, first, cells = cascade.ground, self._job.first_column, count_cells(self._ranges)
        split = split_segments(
            in_cells(within(ground.segments, first, first + cells), self._ranges, first)
        )
        cascade.ground, regions = replace(ground, segments=split.edges), len(ground.areas)
        if not len(split.inner):
            return (yield from self._feed_edges(cascade, split, slices, rows, {}))
        served, lacking = [rows[:0]], [rows[:0]]
        widest = max(split.small.size + split.large.size + len(split.inner), regions)
        most, store = max(1, CHUNK_VALUES // widest), ShardStore(self._disk)
        for chunk in _chunks(slices, rows, most):
            shards = store.open_all(set(chunk[:, VOLUME].tolist()))
            if not (shards and self._call.holders):
                continue
            summed = yield from sealed_sums(shards, chunk, split)
            self._disk.counters["summed_fields"] += len(summed.rows)
            self._answer.read_bytes += summed.read_bytes
            if len(own := summed.rows):
                states = fold_blocks(split.inner, regions, summed)
                lacking.append((yield from self._feed_edges(cascade, split, slices, own, states)))
                served.append(own)
        self._unsummed = np.setdiff1d(rows, np.concatenate(served))
        return np.unique(np.concatenate(lacking))

    def _feed_edges(
        self, cascade: Cascade, split: Split, slices: Ints, rows: Ints, inside: States
    ) -> Steps[Ints]:
        """`inside` stands for all the cells that are not on an edge."""
        assert cascade.ground
        inputs, which = self._inputs_of(rows)
        regions, edge_cells = len(cascade.ground.areas), count_cells(split.edge_ranges)
        if len(rows) and (others := count_cells(self._ranges) - edge_cells):
            nothing = dict.fromkeys(["weighted", "weight"], np.zeros((1, len(rows), 1, regions)))
            states = {name: own[:, which] for name, own in (inside or nothing).items()}
            cascade.add(Partial(0, (0, regions), inputs, np.full(len(inputs), others), states))
        if not edge_cells:
            return rows[:0]
        return (yield from self._feed(cascade, slices, rows, split.edge_ranges, 0))

    def _feed(
        self, cascade: Cascade, slices: Ints, rows: Ints, ranges: Ints, first: int
    ) -> Steps[Ints]:
        cells, lacking = count_cells(ranges), [rows[:0]]
        most = max(1, CHUNK_VALUES // len(cascade.ground.areas)) if cascade.ground else len(rows)
        # Sealed fields are read in runs of steps, so they are cut by cells before rows. Others
        # are not, since some packings can only be decoded whole.
        steps = min(len(rows), most, RUN_STEPS if self._call.holders else 1)
        band = min(cells, CHUNK_VALUES // max(steps, 1))
        buffer = np.frombuffer(buffers.take(8 * min(CHUNK_VALUES, len(rows) * band)))
        for chunk in _chunks(slices, rows, min(most, CHUNK_VALUES // band)):
            for start, stop in pairwise([*range(0, cells, band), cells]):
                part = ranges_between(ranges, start, stop).tobytes()
                call = msgspec.structs.replace(self._call, slices=chunk.tobytes(), ranges=part)
                reply = yield from Reading(self._disk, call).steps()
                self._answer.read_bytes += reply.value.read_bytes
                if reply.value.lacking:
                    lacking.append(expand(table_of(reply.value.lacking)).row)
                for tile, body in zip(reply.value.tiles, reply.buffers, strict=True):
                    own = rows_of(tile.spans)
                    values = buffer[: len(own) * (stop - start)].reshape(len(own), -1)
                    kernel.decode_tile(body, values, [0, len(own)])
                    inputs, which = self._inputs_of(own)
                    states = {VALUES: values[which][None, :, None]}
                    cascade.feed(inputs, (first + start, first + stop), states)
            if cascade.unsettled > CHUNK_VALUES // 8:
                cascade.settle()
        return np.unique(np.concatenate(lacking))

    def _inputs_of(self, rows: Ints) -> tuple[Ints, Ints | slice]:
        """And which of the rows each is. A running total is an input of two differences."""
        first = self._rows.searchsorted(rows)
        uses = self._rows.searchsorted(rows, "right") - first
        if (uses == 1).all():
            return self._inputs[first], slice(None)
        return self._inputs[aranges(first, uses)], np.arange(len(rows)).repeat(uses)


def _chunks(slices: Ints, rows: Ints, most: int) -> Iterator[Ints]:
    """The slices of at most so many rows at a time, cut between runs of steps."""
    if len(rows) <= most:
        yield from [picked(slices, rows)] if len(rows) else []
        return
    fields = expand(picked(slices, rows))
    run = fields.position // RUN_STEPS
    edges = np.flatnonzero(np.diff(run) | np.diff(fields.volume) | np.diff(fields.column)) + 1
    edges, start = np.concatenate([[0], edges, [len(rows)]]), 0
    while start < len(rows):
        stop = edges[edges.searchsorted(start + most, "right") - 1]
        stop = stop if stop > start else start + most
        yield picked(slices, rows[start:stop])
        start = stop
