"""Sheets of the sealed form, as the kernel writes and reads them for `cubelake.sealed`."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from cubelake.host import buffers
from cubelake.kernel import _native
from cubelake.kernel.chunk_table import HeldChunks
from cubelake.kernel.extraction import StoredFields
from cubelake.kernel.tiles import SERIES, room_for_floats
from cubelake.model.arrays import Buffer, Ints

SLACK = 64  # bytes that the kernel may write past what it fills
MOST_ROWS = 1024
SUM_TERMS = 4
FEWEST_PIECE_CELLS, MOST_PIECE_CELLS = 32, 8192
OPAQUE, SIMPLE, CCSDS, FLOATS, DOUBLES = range(5)  # kinds
ABSENT, WAITING, ONLY_WHOLE = 1, 2, 3  # fates
FATE, FIRST_FIELD, PART_WIDTH = 6, 7, 8  # A part has two columns beyond those of a slice.

Records = NDArray[np.void]


def _int64s(names: str) -> np.dtype[np.void]:
    return np.dtype([(name, "<i8") for name in names.split()])


_OF_ANY_SHEET = "cells piece_cells band_pieces rows run_rows first_row first_chunk planes"
FIRST_SHEET = _int64s(_OF_ANY_SHEET)  # as a head without cubes stores it
SHEET = _int64s(_OF_ANY_SHEET + " tile_order tile_table slots")
STRETCH = _int64s("column position count sheet row")
CURSOR = _int64s("rank bits greatest block_bit last_value zero_blocks")
DESTINATION = _int64s("bitmap data limit bits encoder")
_SCALING = [("reference", "<f8"), ("binary_scale", "<i2"), ("decimal_scale", "<i2")]
_CCSDS = [("ccsds_flags", "u1"), ("ccsds_block_size", "<u2"), ("ccsds_interval", "<u2")]
_KIND = [("kind", "u1"), ("bits", "u1")]
ROW = np.dtype([*_SCALING, ("greatest", "<u4"), *_KIND, ("has_bitmap", "u1"), *_CCSDS])
INDEX_HEADER = np.dtype(
    [
        *[("version", "u1"), *_KIND, *_CCSDS, ("cells", "<u4"), ("count", "<u4"), *_SCALING],
        *[("spacing", "<u4"), ("data_offset", "<i8"), ("data_length", "<i8")],
        *[("bitmap_offset", "<i8"), ("message_length", "<i8"), ("message_checksum", "<u4")],
    ]
)


def read_headers(fields: StoredFields) -> tuple[Records, NDArray[np.uint8]]:
    """Each field's index header, and its status."""
    count = len(fields.fds)
    headers, status = np.zeros(count, INDEX_HEADER), np.empty(count, np.uint8)
    _native.read_headers(*fields, status, headers)
    return headers, status


class Slab(NamedTuple):
    """Consecutive pieces of a sheet."""

    sheet: np.void
    seed: int
    first_piece: int
    pieces: int

    def arguments(self) -> tuple[bytes, int, int, int, NDArray[np.uint32]]:
        runs = -(-self.sheet["rows"] // self.sheet["run_rows"])
        run_ends = np.empty((self.pieces, runs), np.uint32)
        return self.sheet.tobytes(), self.seed, self.first_piece, self.pieces, run_ends


class Chunks(NamedTuple):
    data: memoryview
    run_ends: NDArray[np.uint32]  # [piece, run], from the start of each chunk


def new_workspace() -> object:
    """Memory for `write_fields`, one call at a time."""
    return _native.new_workspace()


def write_fields(
    slab: Slab,
    fields: StoredFields,
    headers: Records,
    cursors: Records,
    sums: NDArray[np.uint32],
    workspace: object,
) -> Chunks | NDArray[np.uint8]:
    """Moves the cursors on, and fills `sums` unless it is empty. Statuses if any is damaged."""
    status, own = np.empty(len(headers), np.uint8), slab.arguments()
    data = _native.write_fields(
        *fields, status, headers, cursors, sums, workspace, *own, buffers.take_pages
    )
    return status if data is None else Chunks(data[:-SLACK], own[-1])


def write_plane(slab: Slab, integers: NDArray[np.uint32]) -> Chunks:
    """`integers` is [row, cell of the slab]."""
    own, integers = slab.arguments(), np.ascontiguousarray(integers, np.uint32)
    data = _native.write_plane(integers, integers.shape[1], *own, buffers.take_pages)
    return Chunks(data[:-SLACK], own[-1])


def open_volume(
    fd: int,
    seed: int,
    span: tuple[int, int, int, int, int, int],
    tables: tuple[Records, Records, Records, NDArray[np.uint32]],
    chunks: HeldChunks,
) -> object:
    """`span` is the body's part in the file (start, stop, offset), any shard's length, and the
    offset and length of the file's apron. The result keeps `tables` and `chunks`.
    """
    return _native.open_volume(fd, seed, span, *tables, chunks)


class OpenBody(Protocol):
    handle: object  # from open_volume


class Outcome(NamedTuple):
    tile: memoryview | None
    spans: bytes  # the rows that were served, in the tile's order
    others: Ints  # parts: slices, each with its FATE and FIRST_FIELD
    wanted: Ints  # volume, start, length, and whether those bytes were found damaged
    read_bytes: int


def _outcome(
    tile: memoryview | None, spans: bytes, others: bytes, wanted: bytes, read_bytes: int
) -> Outcome:
    return Outcome(tile, spans, _table(others, PART_WIDTH), _table(wanted, 4), read_bytes)


def _table(packed: bytes, width: int) -> Ints:
    return np.ndarray((len(packed) // (8 * width), width), np.int64, packed)


def locate(volumes: Mapping[int, OpenBody], slices: Ints, plane: int = 0) -> Ints:
    """The parts of the slices. Nothing is read."""
    return _outcome(*_native.locate(volumes, _packed(slices), plane)).others


class Cutting(NamedTuple):
    plane: int = 0  # of block sums, in place of the values
    floats: bool = False  # Not packed, which is quicker if they stay here.
    skipped_shards: int = 0  # a bit for each whose strips are left empty
    words: bool = False  # The cells are the words of doubles: see `doubles_of`.


def cut_tile(
    volumes: Mapping[int, OpenBody], slices: Ints, patches: Ints, ranges: Ints, how: Cutting
) -> Outcome:
    """`patches` are ascending rows of volume, start, length and the address of those bytes."""
    own = _packed(slices), patches, _packed(ranges)
    take = room_for_floats if how.floats else buffers.take
    return _outcome(*_native.sealed_tile(volumes, *own, how, take))


class Cut(NamedTuple):
    tile: Buffer
    spans: bytes  # as in an Outcome
    # For each, the slices that it has left, in no order. Then the fields that it has served, the
    # bytes that were read, and the reads that reached the disk.
    disks: list[tuple[bytes, int, int, int]]
    disk_seconds: float  # unless it took turns
    is_cold: bool  # The page cache lacked some bytes.
    has_filled: bool  # It has been given some of those.


def cut_disks(
    disks: tuple[tuple[Mapping[int, OpenBody], bytes], ...],
    ranges: bytes,
    skipped_shards: int,
    *,
    spares_cache: bool,
    in_turns: bool,
    newest_tiles: int = 0,
) -> Cut:
    """One tile from each disk's volumes and slices. The disks are all given their reads at once.

    It leaves whatever is absent, damaged, or in part in another shard. With `spares_cache`, not
    even a second read of a chunk fills the page cache. The tile is as from `compact_tile`.
    """
    how = skipped_shards, spares_cache, in_turns, newest_tiles >= SERIES
    return Cut._make(_native.cut_disks(disks, ranges, *how, buffers.take))


def sum_regions(
    volumes: Mapping[int, OpenBody],
    slices: Ints,
    patches: Ints,
    segments: Records,
    regions: int,
    plane: int,
) -> Outcome:
    """In place of a tile: float64 [SUM_TERMS, region, row], with room for further rows."""
    own = _packed(slices), patches, np.ascontiguousarray(segments)
    return _outcome(*_native.sealed_sums(volumes, *own, regions, plane, buffers.take))


def restore(
    volumes: Mapping[int, OpenBody],
    slices: Ints,
    patches: Ints,
    destinations: Records,
    cells: tuple[int, int],
    plain: bool = False,
) -> Outcome:
    """Writes the messages' own bits for these cells, to each row's destination.

    The cells are whole pieces of a sheet of records, and whole bytes of a bitmap. With `plain`
    they are any cells of cubes, and the integers are packed simply, whatever the messages' coding.
    """
    own = _packed(slices), patches, destinations
    return _outcome(*_native.restore(volumes, *own, *cells, plain))


def recode_plain(row: np.void, plain: Buffer, count: int, to: Records, *, last: bool) -> bool:
    """Adds so many integers to one destination, in that row's coding. False if they do not fit."""
    if len(plain) < count * int(row["bits"]) // 8 + SLACK:
        raise ValueError("there are too few integers")
    return _native.recode_plain(row.tobytes(), plain, count, last, to)


def belt_of(volume: OpenBody, sheet: int, tile: int) -> tuple[int, int]:
    """The range of cells of the belt that has this tile, which must be of that sheet of cubes."""
    return _native.belt_of(volume.handle, sheet, tile)


def _packed(table: Ints) -> Ints:
    return np.ascontiguousarray(table, np.int64)


def address_of(buffer: Buffer) -> int:
    return np.frombuffer(buffer, np.uint8).ctypes.data


def read_ranges(
    fds: int | Ints, ranges: Ints, out: memoryview | None = None, ahead: int = 0
) -> memoryview:
    """Rows of offset and length, end to end. A cold disk is given them all at once.

    With `ahead`, whole blocks of so many bytes go into the page cache.
    """
    ranges = _packed(ranges).reshape(-1, 2)
    if ranges.min(initial=0) < 0 or ranges.max(initial=0) >> 44:
        raise ValueError("an offset or a length is out of range")
    table, size = np.empty((len(ranges), 3), np.int64), int(ranges[:, 1].sum())
    table[:, 0], table[:, 1:] = fds, ranges
    out = buffers.take(size) if out is None else out
    if out.nbytes != size:
        raise ValueError("the ranges do not fit their buffer")
    if not _native.read_ranges(table, out, ahead):
        raise OSError("the file is cut short or cannot be read")
    return out


def read_shards(shards: Sequence[OpenBody], ranges: bytes, out: memoryview) -> bool:
    """Whether `out` could be filled. What the page cache lacks is read past it, out of turn.

    `ranges` are rows of stripe, offset and length, each in its own shard.
    """
    return _native.read_shards(tuple([shard.handle for shard in shards]), ranges, out)


def direct_counts() -> dict[str, int]:
    """This process's reads of chunks that went past the page cache, by a node's names for them."""
    return dict(zip(("direct_reads", "direct_bytes"), _native.count_direct_reads(), strict=True))
