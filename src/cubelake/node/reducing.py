"""A Read that reduces: its fields are read a few at a time, and only the results are kept."""

from collections.abc import Iterator

import msgspec
import numpy as np

from cubelake import kernel
from cubelake.model.arrays import Floats, Ints
from cubelake.model.pieces import COUNT, ROW, cut, rows_of, spans_of, table_of
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.disk import Disk
from cubelake.node.reading import Reading
from cubelake.reductions.area import over_area
from cubelake.reductions.partials import Folder, joined
from cubelake.transport import Reply

CHUNK_VALUES = 1 << 20  # decoded at once


class Reducing:
    """Runs on a thread, as Reading does."""

    def __init__(self, disk: Disk, call: Read) -> None:
        assert call.reduce
        self._disk, self._call, self._reduction = disk, call, call.reduce
        self._cuts = np.frombuffer(call.cuts, "<i8")
        self._answer = Tiles([])

    def run(self) -> Reply[Tiles]:
        reduction, folder = self._reduction, Folder(self._reduction.time)
        weights = np.frombuffer(self._call.weights)
        spans, results = [], []
        for rows, values in self._decoded():
            if reduction.area:
                values = over_area(values, reduction.area, weights)
            if reduction.time:
                starts = self._run_starts(rows, np.ones_like(rows))
                spans.append(np.stack([rows[starts], np.diff(starts, append=len(rows))], axis=1))
                results.append(folder.fold(values, starts))
            else:
                spans.append(table_of(spans_of(rows), 2))
                results.append(values)
        if not results:
            return Reply(self._answer)
        places = np.concatenate(spans)
        if reduction.time:
            starts = self._run_starts(*places.T)
            body = folder.merge(joined(results), starts).tobytes()
            places = np.stack([places[starts, 0], np.add.reduceat(places[:, 1], starts)], axis=1)
        else:
            body = kernel.float_tile(np.concatenate(results))
        self._answer.tiles.append(Tile(places.tobytes(), len(body)))
        return Reply(self._answer, [body])

    def _run_starts(self, firsts: Ints, counts: Ints) -> Ints:
        """Which of these spans do not continue the run of the one before."""
        runs = self._cuts.searchsorted(firsts, "right")
        follows = (firsts[1:] == (firsts + counts)[:-1]) & (runs[1:] == runs[:-1])
        return np.flatnonzero(np.append(True, ~follows))

    def _decoded(self) -> Iterator[tuple[Ints, Floats]]:
        """Rows, and their values in a buffer that is reused."""
        cells = int(np.diff(table_of(self._call.ranges, 2)).sum())
        most = max(1, CHUNK_VALUES // cells)
        buffer = np.empty((most, cells))
        for pieces in _chunks(table_of(self._call.pieces), most):
            call = msgspec.structs.replace(self._call, pieces=pieces.tobytes())
            reply = Reading(self._disk, call).run()
            self._answer.lacking += reply.value.lacking
            self._answer.read_bytes += reply.value.read_bytes
            for tile, body in zip(reply.value.tiles, reply.buffers, strict=True):
                rows = rows_of(tile.spans)
                kernel.decode_tile(body, buffer, [0, len(rows)])
                yield rows, buffer[: len(rows)]


def _chunks(pieces: Ints, most: int) -> Iterator[Ints]:
    """The pieces, `most` fields at a time."""
    firsts = np.cumsum(pieces[:, COUNT]) - pieces[:, COUNT]
    packed = pieces.copy()
    packed[:, ROW] = firsts  # `cut` needs rows with no gaps
    total = int(pieces[:, COUNT].sum())
    for start in range(0, total, most):
        chunk = cut(packed, start, min(start + most, total))
        owners = firsts.searchsorted(chunk[:, ROW], "right") - 1
        chunk[:, ROW] += pieces[owners, ROW] - firsts[owners]
        yield chunk
