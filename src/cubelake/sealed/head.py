"""A sealed volume's head: the tables that say where everything lies in its body."""

import sys
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.kernel.sheets import FIRST_SHEET, ROW, SHEET, STRETCH, Records
from cubelake.model.arrays import Buffer, Ints, ramps
from cubelake.sealed.errors import BadHead

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

__all__ = ["zstd"]

MAGIC = b"sealed\0"  # followed by the version: 2 if any sheet is of cubes, or else 1
WHOLE_GRID = 1 << 30  # places on a grid are shares of this
LANDMARK_GAP = 16
NOTE = np.dtype([("first_field", "<i8"), ("length", "<i8"), ("checksum", "<u8")])
_WORD = np.dtype("<u4")
_TABLES = {
    b"\x01": (STRETCH, FIRST_SHEET, ROW, _WORD, NOTE, NOTE),
    b"\x02": (STRETCH, SHEET, ROW, _WORD, NOTE, NOTE, NOTE, _WORD),
}


class Head(NamedTuple):
    seed: int  # of the checksums, so that no other volume's bytes pass for its own
    stretches: Records
    sheets: Records
    rows: Records
    chunk_lengths: NDArray[np.uint32]
    digest_notes: Records
    frame_notes: Records
    # One for each layer of each sheet of cubes, in order. `first_field` is the layer's first row.
    length_notes: Records = np.zeros(0, NOTE)
    tile_tables: NDArray[np.uint32] = np.zeros(0, _WORD)  # of grids in rows

    def encode(self) -> bytes:
        """Each table is stored a byte of its rows at a time, which compresses far better."""
        version, tables = b"\x02", list(self[1:])
        if not self.sheets["tile_order"].any():
            first_sheets = self.sheets[list(FIRST_SHEET.names or ())].astype(FIRST_SHEET)
            version, tables = b"\x01", [self.stretches, first_sheets, *self[3:7]]
        packed = zstd.compress(msgspec.msgpack.encode([self.seed, list(map(transposed, tables))]))
        return MAGIC + version + xxhash.xxh3_64_digest(packed) + packed

    @classmethod
    def decode(cls, stored: Buffer) -> "Head":
        stored = memoryview(stored)
        if stored[:7] != MAGIC or not (rows := _TABLES.get(bytes(stored[7:8]))):
            raise BadHead("it is not the head of a sealed volume of a known version")
        if stored[8:16] != xxhash.xxh3_64_digest(stored[16:]):
            raise BadHead("the head of a sealed volume fails its checksum")
        seed, planes = msgspec.msgpack.decode(zstd.decompress(stored[16:]))
        stretches, sheets, *others = (table_in(*own) for own in zip(planes, rows, strict=True))
        return cls(seed, stretches, _with_slots(sheets), *others)


def transposed(table: NDArray[Any]) -> bytes:
    """The first byte of every row, then the second, and so on."""
    return table.view(np.uint8).reshape(-1, table.itemsize).T.tobytes()


def table_in(planes: Buffer, row: np.dtype[Any]) -> NDArray[Any]:
    """Undoes `transposed`."""
    return np.frombuffer(planes, np.uint8).reshape(row.itemsize, -1).T.flatten().view(row)


def _with_slots(stored: Records) -> Records:
    if stored.dtype == SHEET:
        return stored
    sheets = np.zeros(len(stored), SHEET)
    sheets[list(FIRST_SHEET.names or ())], sheets["slots"] = stored, stored["cells"]
    return sheets


def pieces_in(sheets: Records | np.void) -> Ints:
    return np.asarray(-(-sheets["slots"] // sheets["piece_cells"]))


def runs_in(sheets: Records | np.void) -> Ints:
    return np.asarray(-(-sheets["rows"] // sheets["run_rows"]))


class Body(NamedTuple):
    """Where things lie. A band is some pieces of a sheet: their chunks, then a table of runs."""

    chunk_starts: Ints
    chunk_places: Ints  # of each one's first cell on its grid
    table_starts: Ints  # of each band, sheet by sheet
    table_lengths: Ints
    note_starts: (
        Ints  # those of digests, of frames and of cubes' lengths, and then the body's length
    )

    def cuts(self, shard_length: int, shards: int) -> list[int]:
        """The places on the grid at which each data shard but the first starts."""
        order = self.chunk_starts.argsort()
        places = np.append(self.chunk_places[order], WHOLE_GRID)
        after = self.chunk_starts[order].searchsorted(shard_length * np.arange(1, shards))
        return np.maximum.accumulate(places[after]).tolist()


def lay_out(head: Head) -> Body:
    """Bands are in the order of their places on the grid, whichever sheets they are of."""
    pieces = pieces_in(head.sheets)
    piece, sheet = ramps(pieces), np.arange(len(pieces)).repeat(pieces)
    places = piece * head.sheets["piece_cells"][sheet] * WHOLE_GRID // head.sheets["slots"][sheet]
    firsts = np.flatnonzero(piece % head.sheets["band_pieces"][sheet] == 0)
    counts = np.diff(firsts, append=len(piece))
    before = np.concatenate([[0], head.chunk_lengths.cumsum(dtype=np.int64)])
    chunk_bytes = before[firsts + counts] - before[firsts]
    table_bytes = 4 * counts * (runs_in(head.sheets)[sheet[firsts]] - 1)
    order, sizes = places[firsts].argsort(kind="stable"), chunk_bytes + table_bytes
    starts = np.empty_like(sizes)
    starts[order] = sizes[order].cumsum() - sizes[order]
    tables = head.digest_notes, head.frame_notes, head.length_notes
    notes = np.concatenate([[sizes.sum()], *(table["length"] for table in tables)])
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
