"""A Read that reduces: its fields are read a part at a time, and only the results are kept."""

from collections.abc import Iterator
from itertools import pairwise

import msgspec
import numpy as np

from cubelake import kernel
from cubelake.kernel.layers import LAYER_ROWS
from cubelake.model.arrays import Floats, Ints, aranges
from cubelake.model.ranges import as_ranges, count_cells, in_cells, ranges_between
from cubelake.model.slices import COUNT, ROW, VOLUME, expand, picked, rows_of, spans_of, table_of
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.reads.reading import Reading
from cubelake.node.reads.rounding import packing_steps
from cubelake.node.shards.reading import Steps
from cubelake.node.shards.store import ShardStore
from cubelake.node.shards.summing import Summer
from cubelake.node.storage.disk import Disk
from cubelake.reductions import wire
from cubelake.reductions.aggregator import SLACK, VALUES, States
from cubelake.reductions.blocks import split_segments
from cubelake.reductions.cascade import RUN_STEPS, SHEET_STEPS, Cascade, Partial
from cubelake.transport import Reply

CHUNK_VALUES = 1 << 20  # decoded at once
FEW_STEPS, FINE_SEGMENT = 4, 16  # cells. See journal/hard-traffic.md.
SUMMED_VALUES = 1 << 24  # at once. They are never held, but their bytes may be


class Reducing:
    """Its steps run on threads, as Reading's do."""

    def __init__(self, disk: Disk, call: Read) -> None:
        assert call.reduce
        self._disk, self._call, self._job = disk, call, call.reduce
        self._rows, self._inputs = wire.rows_and_inputs(call.reduce)
        self._ranges = as_ranges(call.ranges)
        self._answer = Tiles([])
        self._unsummed = self._rows[:0]
        self._slack: tuple[Ints, Floats] | None = None  # rows, and the steps of their packings
        self._each_once = bool((self._rows[1:] > self._rows[:-1]).all())

    def steps(self) -> Steps[Reply[Tiles]]:
        slices = table_of(self._call.slices)
        slices = slices[slices[:, ROW].argsort()]
        rows = aranges(slices[:, ROW], slices[:, COUNT])
        cascade = wire.cascade_for(self._job)
        if any(step.stage.rising for step in self._job.steps):
            steps = yield from packing_steps(self._disk, self._call, slices)
            self._slack = rows, steps
            if (unread := np.isnan(steps)).any():
                self._answer.lacking += picked(slices, rows[unread]).tobytes()
                rows = rows[~unread]
        # Another copy will serve all of a field that is damaged, so none of it may count here.
        while len(lacking := (yield from self._feed(cascade, slices, rows))):
            self._answer.lacking += picked(slices, lacking).tobytes()
            rows, cascade = np.setdiff1d(rows, lacking), wire.cascade_for(self._job)
        heads, body = wire.encode(cascade.drain())
        self._answer.tiles.append(Tile(msgspec.msgpack.encode(heads), sum(map(len, body))))
        if len(self._unsummed):
            self._answer.tiles.append(Tile(spans_of(self._unsummed), 0))
        return Reply(self._answer, body)

    def _feed(self, cascade: Cascade, slices: Ints, rows: Ints) -> Steps[Ints]:
        """Returns the rows that could not be read in full."""
        lacking = rows[:0]
        if self._call.holders and cascade.begins_with_area_sums and self._suits_sums(cascade):
            rows, lacking = yield from self._feed_sums(cascade, slices, rows)
        if self._job.by_blocks:
            self._unsummed = rows
        elif len(rows):
            lacking = np.append(lacking, (yield from self._feed_values(cascade, slices, rows)))
        return np.unique(lacking)

    def _suits_sums(self, cascade: Cascade) -> bool:
        """The kernel pays for each segment as if for a cube's 32 steps, and a map has a million."""
        assert cascade.ground
        is_fine = len(cascade.ground.segments) * FINE_SEGMENT > count_cells(self._ranges)
        return self._job.by_blocks or len(self._rows) > FEW_STEPS or not is_fine

    def _feed_sums(self, cascade: Cascade, slices: Ints, rows: Ints) -> Steps[tuple[Ints, Ints]]:
        """Of sealed fields. Returns the rows that must be read another way, and the damaged."""
        assert cascade.ground
        regions, cells = len(cascade.ground.areas), count_cells(self._ranges)
        segments = in_cells(cascade.ground.segments, self._ranges, self._job.first_column)
        split = split_segments(segments) if self._job.by_blocks else None
        most = max(RUN_STEPS, SUMMED_VALUES // max(1, split.values if split else cells))
        most = min(most, max(1, CHUNK_VALUES // (regions * (8 if split else 1))))
        left, damaged, store = np.ones(len(rows), bool), [rows[:0]], ShardStore(self._disk)
        for chunk in _chunks(slices, rows, most):
            if not (shards := store.open_all(set(chunk[:, VOLUME].tolist()))):
                continue
            summer = Summer(shards, regions)
            own, states = yield from (
                summer.by_blocks(chunk, split) if split else summer.by_cells(chunk, segments)
            )
            self._answer.read_bytes += summer.served.read_bytes
            self._disk.counters["read_bytes"] += summer.served.read_bytes
            self._disk.counters["sealed_fields"] += len(own)
            self._disk.counters["summed_fields"] += len(own) if split else 0
            if len(summer.served.damaged):
                damaged.append(expand(summer.served.damaged).row)
                left[rows.searchsorted(damaged[-1])] = False
            if len(own):
                left[_places(rows, own)] = False
                inputs, which = self._inputs_of(own)
                states = {name: terms[:, which] for name, terms in states.items()}
                states |= self._slack_of(own[which])
                cascade.add(Partial(0, (0, regions), inputs, np.full(len(inputs), cells), states))
            if cascade.unsettled > CHUNK_VALUES // 8:
                cascade.settle()
        return rows[left], np.concatenate(damaged)

    def _feed_values(self, cascade: Cascade, slices: Ints, rows: Ints) -> Steps[Ints]:
        ranges, first = self._ranges, self._job.first_column
        cells, lacking = count_cells(ranges), [rows[:0]]
        most = max(1, CHUNK_VALUES // len(cascade.ground.areas)) if cascade.ground else len(rows)
        # Sealed fields are read in runs of steps, so they are cut by cells before rows. Others
        # are not, since some packings can only be decoded whole.
        steps, room = (SHEET_STEPS, 2 * CHUNK_VALUES) if self._call.holders else (1, CHUNK_VALUES)
        band = min(cells, max(1, room // max(1, min(len(rows), most, steps))))
        band = cells if self._job.blend else band  # A place needs all its corners.
        for chunk in _chunks(slices, rows, min(most, max(1, room // band))):
            for start, stop in pairwise([*range(0, cells, band), cells]):
                part = ranges_between(ranges, start, stop).tobytes()
                call = msgspec.structs.replace(self._call, slices=chunk.tobytes(), ranges=part)
                reply = yield from Reading(self._disk, call).steps()
                self._answer.read_bytes += reply.value.read_bytes
                if reply.value.lacking:
                    lacking.append(expand(table_of(reply.value.lacking)).row)
                for tile, body in zip(reply.value.tiles, reply.buffers, strict=True):
                    inputs, which = self._inputs_of(own := rows_of(tile.spans))
                    states = {VALUES: kernel.values_of(body)[None, :, None]} | self._slack_of(own)
                    if isinstance(which, slice):
                        cascade.feed(inputs, (first + start, first + stop), states)
                    else:
                        cascade.feed_shared(inputs, which, (first + start, first + stop), states)
            if cascade.unsettled > CHUNK_VALUES // 8:
                cascade.settle()
        return np.concatenate(lacking)

    def _slack_of(self, rows: Ints) -> States:
        if not self._slack:
            return {}
        every, steps = self._slack
        return {SLACK: steps[every.searchsorted(rows)].reshape(1, -1, 1, 1)}

    def _inputs_of(self, rows: Ints) -> tuple[Ints, Ints | slice]:
        """And which of the rows each is. One may be in two differences, or in several windows."""
        if self._each_once:
            return self._inputs[_places(self._rows, rows)], slice(None)
        first = self._rows.searchsorted(rows)
        uses = self._rows.searchsorted(rows, "right") - first
        inputs = self._inputs[aranges(first, uses)]
        order = inputs.argsort()  # The cascade would copy the values again to put them in order.
        return inputs[order], np.arange(len(rows)).repeat(uses)[order]


def _places(among: Ints, rows: Ints) -> Ints | slice:
    """`among` ascend, and hold all of `rows`."""
    first = int(among.searchsorted(rows[0]))
    together = slice(first, first + len(rows))
    return together if np.array_equal(among[together], rows) else among.searchsorted(rows)


def _chunks(slices: Ints, rows: Ints, most: int) -> Iterator[Ints]:
    """The slices of at most so many rows at a time, cut between sheets, runs or layers."""
    if len(rows) <= most:
        yield from [picked(slices, rows)] if len(rows) else []
        return
    fields = expand(picked(slices, rows))
    run = fields.position // next((n for n in (SHEET_STEPS, RUN_STEPS) if n <= most), LAYER_ROWS)
    edges = np.flatnonzero(np.diff(run) | np.diff(fields.volume) | np.diff(fields.column)) + 1
    edges, start = np.concatenate([[0], edges, [len(rows)]]), 0
    while start < len(rows):
        stop = edges[edges.searchsorted(start + most, "right") - 1]
        stop = stop if stop > start else start + most
        yield picked(slices, rows[start:stop])
        start = stop
