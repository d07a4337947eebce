"""Where each chunk lies in a sealed body, at about a byte a chunk.

The table is packed in sections of one sheet's chunks. A node holds those of its own shard, and the
kernel reads any other from the shard's file when a read needs it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.kernel import _native
from cubelake.model.arrays import Buffer, Ints, ramps

SECTION_CHUNKS = 1024


class HeldChunks(NamedTuple):
    """As ChunkTable in c/sheets/chunk_table.h."""

    starts: Ints
    offsets: NDArray[np.uint32]
    sheets: Ints
    sections: bytes
    file_offset: int

    @property
    def memory(self) -> int:
        return self.starts.nbytes + self.offsets.nbytes + self.sheets.nbytes + len(self.sections)


class ChunkTable(NamedTuple):
    starts: Ints  # of each section's first chunk, and then the end of the last band
    offsets: NDArray[np.uint32]  # of each section in `packed`, and then its end
    packed: Buffer

    def lengths(self, sheets: NDArray[np.void]) -> NDArray[np.uint32]:
        """Of all the chunks."""
        lengths = np.empty(pieces_in(sheets).sum(), np.uint32)
        _native.unpack_lengths(sheets, self.packed, self.offsets, lengths)
        return lengths

    def whole(self, sheets: NDArray[np.void]) -> HeldChunks:
        return self.part(sheets, 0, int(self.starts[-1]) + 1, -1)

    def part(self, sheets: NDArray[np.void], start: int, stop: int, file_offset: int) -> HeldChunks:
        """Holds the sections with a chunk in these bytes. `packed` lies at `file_offset`."""
        counts = _sections_in(sheets)
        firsts, sheet = counts.cumsum() - counts, np.arange(len(sheets)).repeat(counts)
        is_last = np.diff(sheet, append=len(sheets)) > 0
        ends = np.where(is_last, self.starts[-1], self.starts[1:])
        first_held, stop_held = (
            firsts + np.bincount(sheet[are_before], minlength=len(sheets))
            for are_before in (ends <= start, self.starts[:-1] < stop * (start < stop))
        )
        stop_held = np.maximum(first_held, stop_held)
        edges = self.offsets[np.array([first_held, stop_held])].astype(np.int64)
        sizes, packed = edges[1] - edges[0], memoryview(self.packed)
        held = b"".join(packed[first:last] for first, last in edges.T.tolist())
        table = np.column_stack([firsts, first_held, stop_held, sizes.cumsum() - sizes])
        return HeldChunks(self.starts, self.offsets, table, held, file_offset)


def pack_chunks(
    sheets: NDArray[np.void], seed: int, starts: Ints, lengths: NDArray[np.uint32], end: int
) -> ChunkTable:
    """From each chunk's start and length, and the end of the last band."""
    counts = _sections_in(sheets)
    firsts = sheets["first_chunk"].repeat(counts) + SECTION_CHUNKS * ramps(counts)
    offsets, lengths = np.zeros(len(firsts) + 1, np.uint32), lengths.astype(np.uint32, copy=False)
    if not len(starts) == len(lengths) == pieces_in(sheets).sum():
        raise ValueError("the chunks are not those of the sheets")
    packed = _native.pack_sections(sheets, seed, starts, lengths, offsets[1:])
    return ChunkTable(np.append(starts[firsts], end), offsets, packed)


def pieces_in(sheets: NDArray[np.void] | np.void) -> Ints:
    return np.asarray(-(-sheets["slots"] // sheets["piece_cells"]))


def _sections_in(sheets: NDArray[np.void]) -> Ints:
    return -(-pieces_in(sheets) // SECTION_CHUNKS)
