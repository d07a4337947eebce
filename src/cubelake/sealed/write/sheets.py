"""Writing one sheet, and its block sums, to the scratch space in bounded memory."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.kernel import DAMAGED, StoredFields, blocks, sheets
from cubelake.kernel.sheets import CURSOR, Chunks, Records, Slab
from cubelake.model.arrays import Ints
from cubelake.sealed.errors import Unsealable
from cubelake.sealed.head import pieces_in, runs_in
from cubelake.sealed.write.planning import PLANE_PIECE
from cubelake.sealed.write.scratch import Scratch

SLAB_BYTES = 24 << 20  # of the messages, rearranged at a time
SLAB_SHARE = 320  # or one in so many of their bytes, so that a large field is read in large parts
SLAB_VALUES = 1 << 26


class SheetWriter:
    """Keeps where each chunk and each band's table went."""

    def __init__(self, scratch: Scratch, sheet: np.void, seed: int) -> None:
        self._scratch, self.sheet, self._seed = scratch, sheet, seed
        self.pieces, self._done = int(pieces_in(sheet)), 0
        self.chunk_offsets = np.zeros(self.pieces, np.int64)
        self.chunk_lengths = np.zeros(self.pieces, np.uint32)
        self.table_offsets: list[int] = []
        self.cube_lengths: list[NDArray[np.uint16]] = []  # of each layer, in a sheet of cubes
        self._run_starts = np.zeros((0, int(runs_in(sheet)) - 1), np.uint32)  # of an open band

    def next_slab(self, pieces: int) -> Slab:
        return Slab(self.sheet, self._seed, self._done, min(pieces, self.pieces - self._done))

    def add(self, chunks: Chunks) -> None:
        lengths = chunks.run_ends[:, -1].astype(np.int64)
        own = slice(self._done, self._done + len(lengths))
        start = self._scratch.append(chunks.data)
        self.chunk_offsets[own] = start + lengths.cumsum() - lengths
        self.chunk_lengths[own], self._done = lengths, own.stop
        starts = np.concatenate([self._run_starts, chunks.run_ends[:, :-1]])
        band = int(self.sheet["band_pieces"])
        whole = len(starts) if self._done == self.pieces else len(starts) // band * band
        tables = [starts[first : first + band].T.tobytes() for first in range(0, whole, band)]
        offset = self._scratch.append(b"".join(tables))
        self.table_offsets += [offset + at * len(tables[0]) for at in range(len(tables))]
        self._run_starts = starts[whole:]

    def add_integers(self, integers: NDArray[np.uint32]) -> None:
        self.add(sheets.write_plane(self.next_slab(-(-integers.shape[1] // PLANE_PIECE)), integers))


class Written(NamedTuple):
    cell_edges: list[int]  # of the slabs
    bit_edges: Ints  # [edge, row], in each message's data. A sheet of cubes has only the last.
    greatest: Ints


def slab_width(sheet: np.void, headers: Records) -> int:
    """About how many cells of every row are rearranged at a time."""
    cells = int(sheet["cells"])
    width = max(cells * SLAB_BYTES // int(headers["message_length"].sum()), cells // SLAB_SHARE)
    return min(width, SLAB_VALUES // len(headers))


def large_planes(sums: Ints, missing: Ints) -> tuple[Ints, ...]:
    """A large block's sum may need more than 32 bits, so it takes two planes."""
    return *np.divmod(sums, 1 << blocks.LOW_BITS), missing


def write_sheet(
    writers: Sequence[SheetWriter], fields: StoredFields, headers: Records, scratch: Scratch
) -> Written:
    """`writers` are those of a sheet and of its planes."""
    own, planes = writers[0], writers[1:]
    cells, piece, rows = (int(own.sheet[name]) for name in ("cells", "piece_cells", "rows"))
    grain = max(piece, blocks.LARGE) if planes else piece
    width = max(grain, slab_width(own.sheet, headers) // grain * grain)
    edges, cursors = [*range(0, cells, width), cells], np.zeros(rows, CURSOR)
    bit_edges = np.zeros((len(edges), rows), np.int64)
    large = np.zeros((3 * bool(planes), rows, -(-cells // blocks.LARGE)), np.uint32)
    for at, start in enumerate(edges[:-1]):
        scratch.go_on()
        count = -(-(edges[at + 1] - start) // blocks.SMALL)
        small = np.empty((2 * bool(planes), rows, count), np.uint32)
        slab = own.next_slab(width // piece)
        made = sheets.write_fields(slab, fields, headers, cursors, small, scratch.workspace)
        if not isinstance(made, Chunks):
            raise Unsealable(own.sheet["first_row"] + np.flatnonzero(made == DAMAGED))
        own.add(made)
        bit_edges[at + 1] = cursors["bits"]
        for writer, integers in zip(planes, small, strict=False):
            writer.add_integers(integers)
        if planes:
            firsts = np.arange(0, count, blocks.LARGE // blocks.SMALL)
            sums, missing = np.add.reduceat(small, firsts, axis=2, dtype=np.int64)
            place = large[:, :, start // blocks.LARGE :][:, :, : len(firsts)]
            place[:] = large_planes(sums, missing)
    for writer, integers in zip(planes[2:], large, strict=True):
        writer.add_integers(integers)
    return Written(edges, bit_edges, cursors["greatest"])
