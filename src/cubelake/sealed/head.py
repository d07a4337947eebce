"""A sealed volume's head: the tables that say where everything lies in its body."""

import sys
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.kernel.sheets import ROW, SHEET, STRETCH, Records
from cubelake.model.arrays import Buffer, Ints, ramps
from cubelake.sealed.errors import BadHead

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

__all__ = ["zstd"]

MAGIC = b"sealed\0\x01"  # the last byte is the version
WHOLE_GRID = 1 << 30  # places on a grid are shares of this
LANDMARK_GAP = 16
NOTE = np.dtype([("first_field", "<i8"), ("length", "<i8"), ("checksum", "<u8")])
_TABLES = (STRETCH, SHEET, ROW, np.dtype("<u4"), NOTE, NOTE)


class Head(NamedTuple):
    seed: int  # of the checksums, so that no other volume's bytes pass for its own
    stretches: Records
    sheets: Records
    rows: Records
    chunk_lengths: NDArray[np.uint32]
    digest_notes: Records
    frame_notes: Records

    def encode(self) -> bytes:
        """Each table is stored a byte of its rows at a time, which compresses far better."""
        planes = [t.view(np.uint8).reshape(-1, t.itemsize).T.tobytes() for t in self[1:]]
        packed = zstd.compress(msgspec.msgpack.encode([self.seed, planes]))
        return MAGIC + xxhash.xxh3_64_digest(packed) + packed

    @classmethod
    def decode(cls, stored: Buffer) -> "Head":
        stored = memoryview(stored)
        if stored[:8] != MAGIC:
            raise BadHead("it is not the head of a sealed volume of a known version")
        if stored[8:16] != xxhash.xxh3_64_digest(stored[16:]):
            raise BadHead("the head of a sealed volume fails its checksum")
        seed, planes = msgspec.msgpack.decode(zstd.decompress(stored[16:]))
        tables = [
            np.frombuffer(own, np.uint8).reshape(row.itemsize, -1).T.flatten().view(row)
            for own, row in zip(planes, _TABLES, strict=True)
        ]
        return cls(seed, *tables)


def pieces_in(sheets: Records | np.void) -> Ints:
    return np.asarray(-(-sheets["cells"] // sheets["piece_cells"]))


def runs_in(sheets: Records | np.void) -> Ints:
    return np.asarray(-(-sheets["rows"] // sheets["run_rows"]))


class Body(NamedTuple):
    """Where things lie. A band is some pieces of a sheet: their chunks, then a table of runs."""

    chunk_starts: Ints
    chunk_places: Ints  # of each one's first cell on its grid
    table_starts: Ints  # of each band, sheet by sheet
    table_lengths: Ints
    note_starts: Ints  # those of digests, those of frames, and then the body's length


def lay_out(head: Head) -> Body:
    """Bands are in the order of their places on the grid, whichever sheets they are of."""
    pieces = pieces_in(head.sheets)
    piece, sheet = ramps(pieces), np.arange(len(pieces)).repeat(pieces)
    places = piece * head.sheets["piece_cells"][sheet] * WHOLE_GRID // head.sheets["cells"][sheet]
    firsts = np.flatnonzero(piece % head.sheets["band_pieces"][sheet] == 0)
    counts = np.diff(firsts, append=len(piece))
    before = np.concatenate([[0], head.chunk_lengths.cumsum(dtype=np.int64)])
    chunk_bytes = before[firsts + counts] - before[firsts]
    table_bytes = 4 * counts * (runs_in(head.sheets)[sheet[firsts]] - 1)
    order, sizes = places[firsts].argsort(kind="stable"), chunk_bytes + table_bytes
    starts = np.empty_like(sizes)
    starts[order] = sizes[order].cumsum() - sizes[order]
    notes = np.concatenate([[sizes.sum()], head.digest_notes["length"], head.frame_notes["length"]])
    chunk_starts = before[:-1] + (starts - before[firsts]).repeat(counts)
    return Body(chunk_starts, places, starts + chunk_bytes, table_bytes, notes.cumsum())


def landmarks(head: Head, body: Body) -> Ints:
    """For the kernel: where every 16th chunk of each band starts, after each sheet's place here.

    All the chunks' starts would triple the memory that an open head takes.
    """
    pieces = pieces_in(head.sheets)
    in_band = ramps(pieces) % head.sheets["band_pieces"].repeat(pieces)
    marked = np.flatnonzero(in_band % LANDMARK_GAP == 0)
    firsts = len(pieces) + marked.searchsorted(head.sheets["first_chunk"])
    return np.concatenate([firsts, body.chunk_starts[marked]])
