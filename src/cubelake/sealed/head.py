"""A sealed volume's head: the tables that say where everything lies in its body."""

import sys
from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.kernel.chunk_table import ChunkTable, pack_chunks, pieces_in
from cubelake.kernel.sheets import FIRST_SHEET, ROW, SHEET, STRETCH, Records
from cubelake.model.arrays import Buffer, Ints, ramps
from cubelake.sealed.errors import BadHead

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

__all__ = ["pieces_in", "zstd"]

MAGIC = b"sealed\0"  # followed by the version: 2 if any sheet is of cubes, or else 1
WHOLE_GRID = 1 << 30  # places on a grid are shares of this
NOTE = np.dtype([("first_field", "<i8"), ("length", "<i8"), ("checksum", "<u8")])
_WORD = np.dtype("<u4")
_FIRST_TABLES = STRETCH, FIRST_SHEET, ROW, _WORD, NOTE, NOTE
_TABLES = STRETCH, SHEET, ROW, NOTE, NOTE, NOTE, _WORD, np.dtype("<i8"), _WORD
_NO_WORDS = np.zeros(0, _WORD)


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
    tile_tables: NDArray[np.uint32] = _NO_WORDS  # of grids in rows

    def encode(self) -> bytes:
        if self.sheets["tile_order"].any():
            chunks = _chunk_table(self)
            tables = _compressed(self.seed, [*self[1:4], *self[5:], chunks.starts, chunks.offsets])
            version, rest = b"\x02", len(tables).to_bytes(4, "little") + tables + chunks.packed
        else:
            first_sheets = self.sheets[list(FIRST_SHEET.names or ())].astype(FIRST_SHEET)
            tables = _compressed(self.seed, [self.stretches, first_sheets, *self[3:7]])
            version, rest = b"\x01", tables
        return MAGIC + version + xxhash.xxh3_64_digest(rest) + rest

    @classmethod
    def decode(cls, stored: Buffer) -> "Head":
        head, chunks, _ = open_head(stored)
        return head._replace(chunk_lengths=chunks.lengths(head.sheets))


class OpenHead(NamedTuple):
    head: Head  # without its chunks' lengths, which take 6 MB for a deep stripe
    chunks: ChunkTable
    ends_in_chunks: bool  # whether the stored head ends in `chunks.packed`


def open_head(stored: Buffer) -> OpenHead:
    stored = memoryview(stored)
    version, rest = bytes(stored[7:8]), stored[16:]
    if stored[:7] != MAGIC or version not in (b"\x01", b"\x02"):
        raise BadHead("it is not the head of a sealed volume of a known version")
    if stored[8:16] != xxhash.xxh3_64_digest(rest):
        raise BadHead("the head of a sealed volume fails its checksum")
    if version == b"\x01":
        seed, (stretches, sheets, *others) = _expanded(rest, _FIRST_TABLES)
        head = Head(seed, stretches, _with_slots(sheets), *others)
        return OpenHead(head._replace(chunk_lengths=_NO_WORDS), _chunk_table(head), False)
    end = 4 + int.from_bytes(rest[:4], "little")
    seed, (stretches, sheets, rows, *others, starts, offsets) = _expanded(rest[4:end], _TABLES)
    head = Head(seed, stretches, sheets, rows, _NO_WORDS, *others)
    return OpenHead(head, ChunkTable(starts, offsets, rest[end:]), True)


def _chunk_table(head: Head) -> ChunkTable:
    body = lay_out(head)
    end = int(body.note_starts[0])
    return pack_chunks(head.sheets, head.seed, body.chunk_starts, head.chunk_lengths, end)


def _compressed(seed: int, tables: Sequence[NDArray[Any]]) -> bytes:
    """Each table is stored a byte of its rows at a time, which compresses far better."""
    return zstd.compress(msgspec.msgpack.encode([seed, list(map(transposed, tables))]))


def _expanded(packed: Buffer, rows: Sequence[np.dtype[Any]]) -> tuple[int, list[NDArray[Any]]]:
    seed, planes = msgspec.msgpack.decode(zstd.decompress(packed))
    return seed, [table_in(*own) for own in zip(planes, rows, strict=True)]


def transposed(table: NDArray[Any]) -> bytes:
    """The first byte of every row, then the second, and so on."""
    return table.view(np.uint8).reshape(-1, table.itemsize).T.tobytes()


def table_in(planes: Buffer, row: np.dtype[Any]) -> NDArray[Any]:
    """Undoes `transposed`."""
    return np.frombuffer(planes, np.uint8).reshape(row.itemsize, -1).T.flatten().view(row)


def _with_slots(stored: Records) -> Records:
    sheets = np.zeros(len(stored), SHEET)
    sheets[list(FIRST_SHEET.names or ())], sheets["slots"] = stored, stored["cells"]
    return sheets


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
    chunk_starts = before[:-1] + (starts - before[firsts]).repeat(counts)
    return Body(
        chunk_starts, places, starts + chunk_bytes, table_bytes, note_starts(head, sizes.sum())
    )


def note_starts(head: Head, first: int) -> Ints:
    """As in Body, from where the first note starts."""
    tables = head.digest_notes, head.frame_notes, head.length_notes
    return np.concatenate([[first], *(table["length"] for table in tables)]).cumsum()
