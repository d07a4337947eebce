"""A Read that reduces: its fields are read a part at a time, and only the results are kept."""

from collections.abc import Iterator
from itertools import pairwise

import msgspec
import numpy as np

from cubelake import kernel
from cubelake.kernel.segments import RUN_STEPS
from cubelake.model.arrays import Floats, Ints, aranges
from cubelake.model.pieces import COUNT, POSITION, ROW, expand, picked, rows_of, table_of
from cubelake.model.regions import ranges_between
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.disk import Disk
from cubelake.node.reading import Reading
from cubelake.reductions import wire
from cubelake.reductions.aggregator import VALUES
from cubelake.reductions.cascade import Cascade, Columns
from cubelake.transport import Reply

CHUNK_VALUES = 1 << 20  # decoded at once


class Reducing:
    """Runs on a thread, as Reading does."""

    def __init__(self, disk: Disk, call: Read) -> None:
        assert call.reduce
        self._disk, self._call, self._job = disk, call, call.reduce
        self._rows, self._inputs = wire.rows_and_inputs(call.reduce)
        self._ranges = table_of(call.ranges, 2)
        self._answer = Tiles([])

    def run(self) -> Reply[Tiles]:
        pieces = table_of(self._call.pieces)
        pieces = pieces[pieces[:, ROW].argsort()]
        rows = aranges(pieces[:, ROW], pieces[:, COUNT])
        cascade = wire.cascade_for(self._job)
        # Another copy will serve all of a field that is damaged, so none of it may count here.
        while len(lacking := self._feed(cascade, pieces, rows)):
            self._answer.lacking += picked(pieces, lacking).tobytes()
            rows, cascade = np.setdiff1d(rows, lacking), wire.cascade_for(self._job)
        heads, buffers = wire.encode(cascade.drain())
        self._answer.tiles.append(Tile(msgspec.msgpack.encode(heads), sum(map(len, buffers))))
        return Reply(self._answer, buffers)

    def _feed(self, cascade: Cascade, pieces: Ints, rows: Ints) -> Ints:
        """Returns the rows that could not be read in full."""
        cells, lacking = int(np.diff(self._ranges).sum()), [rows[:0]]
        # The series copy is read in runs of steps, so a chunk is cut by cells before rows.
        band = min(cells, CHUNK_VALUES // min(len(rows) or 1, RUN_STEPS))
        buffer = np.empty(min(CHUNK_VALUES, len(rows) * band))
        for chunk in _chunks(pieces, rows, CHUNK_VALUES // band):
            for start, stop in pairwise([*range(0, cells, band), cells]):
                ranges = ranges_between(self._ranges, start, stop).tobytes()
                call = msgspec.structs.replace(self._call, pieces=chunk.tobytes(), ranges=ranges)
                reply = Reading(self._disk, call).run()
                self._answer.read_bytes += reply.value.read_bytes
                if reply.value.lacking:
                    lacking.append(expand(table_of(reply.value.lacking))[3])
                columns = self._job.first_column + start, self._job.first_column + stop
                for tile, body in zip(reply.value.tiles, reply.buffers, strict=True):
                    own = rows_of(tile.spans)
                    values = buffer[: len(own) * (stop - start)].reshape(len(own), -1)
                    kernel.decode_tile(body, values, [0, len(own)])
                    self._fold(cascade, own, columns, values)
            cascade.settle()
        return np.unique(np.concatenate(lacking))

    def _fold(self, cascade: Cascade, rows: Ints, columns: Columns, values: Floats) -> None:
        first = self._rows.searchsorted(rows)
        uses = self._rows.searchsorted(rows, "right") - first
        if (uses > 1).any():  # A running total is in two differences.
            values, first = values.repeat(uses, axis=0), aranges(first, uses)
        cascade.feed(self._inputs[first], columns, {VALUES: values[None, :, None]})


def _chunks(pieces: Ints, rows: Ints, most: int) -> Iterator[Ints]:
    """The pieces of at most so many rows at a time, cut where the series copy's runs are."""
    if len(rows) <= most:
        yield from [picked(pieces, rows)] if len(rows) else []
        return
    fields = expand(picked(pieces, rows))
    run = fields[POSITION] // RUN_STEPS
    edges = np.flatnonzero(np.diff(run) | np.diff(fields[:2]).any(axis=0)) + 1
    edges, start = np.concatenate([[0], edges, [len(rows)]]), 0
    while start < len(rows):
        stop = edges[edges.searchsorted(start + most, "right") - 1]
        stop = stop if stop > start else start + most
        yield picked(pieces, rows[start:stop])
        start = stop
