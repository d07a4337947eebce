"""Which fields share a sheet, and how finely each sheet is cut. Readers take any such choice."""

from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from cubelake.kernel import blocks
from cubelake.kernel.layers import (
    LAYER_ROWS,
    NO_TILES,
    TILE_CELLS,
    TILES_IN_LINE,
    TILES_NESTED,
    Words,
)
from cubelake.kernel.sheets import (
    CCSDS,
    DOUBLES,
    FEWEST_PIECE_CELLS,
    MOST_PIECE_CELLS,
    MOST_ROWS,
    OPAQUE,
    SHEET,
    STRETCH,
    Records,
)
from cubelake.model.arrays import Flags, Ints
from cubelake.sealed.head import pieces_in
from cubelake.sealed.write.tiles import Tiles, TileTables, in_line

SHARED_ROWS = 256  # of a sheet of short columns, all of which a read of one passes over
RECORD_COST = 3.7  # bytes that a record has beside the message's bits
RECORD_SHARE = 0.09  # of the message, that those may take
SUMMED_RECORD_SHARE = 0.04  # where block sums take the rest
MASK_SAVING = 0.02  # Masks are mostly far shorter than the bitmap, which pays for so much more.
CHUNK_BYTES = 2048  # at least, since every shard's head lists each chunk
RUN_BYTES = 1024  # at least, since each has a checksum
BANDS, FEWEST_BANDS = 256, 16
# One field of a sheet that is too large to read through takes a disk read for each piece.
LARGE_SHEET_BYTES = 1 << 29
MOST_PIECES = 1 << 17
PLANE_PIECE = 64  # blocks
SUMS, MISSING, HIGHS, LOWS, LARGE_MISSING = PLANES = range(1, 6)


# Sheets of cubes:
FEWEST_CUBE_ROWS = 8  # With fewer, a cube's own bytes and its decoding are shared too thinly.
OWN_SHEET_ROWS = 16  # A column this long shares no layer, so that a merge can keep it apart.
FEW_COLUMNS = 8  # as a lane of large fields has. Each then stands alone if it can be cubes at all.
LARGEST_CHUNK_BYTES = 32 << 10  # or up to twice that: what a hard disk reads in a 30th of a seek
CUBE_RUN_BYTES = 512  # at least
MOST_PIECE_TILES = 256
MOST_CHUNKS = 1 << 16  # of a sheet, until its chunks are the largest


class SheetPlan(NamedTuple):
    order: Ints  # of the given fields, as rows of the volume
    stretches: Records
    sheets: Records
    tiles: dict[int, Tiles]  # of the sheets of cubes that are not planes
    tile_tables: Words


class Cubing(NamedTuple):
    """Which of the given fields may be stored as cubes, and the tiles of any one's grid."""

    allowed: Flags
    tiles_of: Callable[[int], Tiles]


def plan(addresses: Ints, headers: Records, cubing: Cubing, scale: int = 1) -> SheetPlan:
    """Sheets are cut as they would be if every field had `scale` times its cells."""
    cells = np.where(headers["kind"] == OPAQUE, 0, headers["cells"]).astype(np.int64)
    column, position = addresses.T
    # Only fields of one kind share a sheet.
    kinds = 4 * cells + 2 * (headers["kind"] == DOUBLES) + (cubing.allowed & (cells > 0))
    order = np.lexsort([position, column, kinds])
    kinds, headers, column, position = kinds[order], headers[order], column[order], position[order]
    shapes, tiles, tables = list[tuple[int, ...]](), dict[int, Tiles](), TileTables()
    for start, stop in pairwise([*_sheet_starts(kinds, column), len(order)]):
        own_cells, may_be_cubes = int(kinds[start]) // 4, kinds[start] % 2
        if may_be_cubes and stop - start >= FEWEST_CUBE_ROWS:
            own = tiles[len(shapes)] = cubing.tiles_of(int(order[start]))
            size = int(headers["data_length"][start:stop].sum())
            shapes += cube_shapes(own_cells, own, tables.add(own), range(start, stop), size, scale)
        else:
            shapes += _shapes(own_cells, headers[start:stop], start, scale)
    sheets = np.array(shapes, SHEET)
    sheets["first_chunk"] = pieces_in(sheets).cumsum() - pieces_in(sheets)
    stretches = stretches_of(sheets, column, position, np.arange(len(order)))
    return SheetPlan(order, stretches, sheets, tiles, tables.joined())


def stretches_of(sheets: Records, column: Ints, position: Ints, rows: Ints) -> Records:
    """The table that finds fields with these addresses at these ascending rows."""
    first_rows = sheets["first_row"]
    breaks = (np.diff(column, prepend=-1) != 0) | (np.diff(position, prepend=-2) != 1)
    breaks |= (np.diff(rows, prepend=-1) != 1) | np.isin(rows, first_rows)
    starts = np.flatnonzero(breaks)
    sheet = first_rows.searchsorted(first_rows[first_rows.searchsorted(rows[starts], "right") - 1])
    counts = np.diff(starts, append=len(rows))
    table = [column[starts], position[starts], counts, sheet, rows[starts] - first_rows[sheet]]
    return np.sort(np.column_stack(table).view(STRETCH).ravel(), order=["column", "position"])


def _sheet_starts(kinds: Ints, column: Ints) -> Iterator[int]:
    edges = np.flatnonzero(np.diff(kinds, prepend=-1) | np.diff(column, prepend=-1)).tolist()
    room, own_rows = 0, FEWEST_CUBE_ROWS if len(edges) <= FEW_COLUMNS else OWN_SHEET_ROWS
    for start, stop in pairwise([*edges, len(kinds)]):
        count = stop - start
        stands_alone = kinds[start] % 2 and count >= own_rows
        if count > room or stands_alone or kinds[start] != kinds[start - 1]:
            parts = -(-count // MOST_ROWS)
            yield from (start + count * part // parts for part in range(parts))
            room = 0 if stands_alone else SHARED_ROWS
        room -= count


def cube_shapes(
    cells: int, tiles: Tiles, table_at: int, rows: range, size: int, scale: int
) -> Iterator[tuple[int, ...]]:
    """A sheet of cubes that takes about `size` bytes, and then those of its block sums.

    Small sheets get small chunks, since a request for many series reads one of each.
    """
    layers = -(-len(rows) // LAYER_ROWS)
    chunk_bytes = min(max(size * scale / MOST_CHUNKS, CHUNK_BYTES), LARGEST_CHUNK_BYTES)

    def shape(cells: int, own: Tiles, tile_bytes: float, planes: int) -> tuple[int, ...]:
        least = max(chunk_bytes, CUBE_RUN_BYTES * layers) / max(tile_bytes, 4 * layers)
        piece, slots = (
            TILE_CELLS * min(_power_of_two(least), MOST_PIECE_TILES),
            TILE_CELLS * own.total,
        )
        band = _band_pieces(slots, piece, scale)
        return (
            cells,
            piece,
            band,
            len(rows),
            LAYER_ROWS,
            rows.start,
            0,
            planes,
            own.order,
            table_at,
            slots,
        )

    summed = cells >= blocks.FEWEST_CELLS
    yield shape(cells, tiles, size / tiles.total, len(PLANES) * summed)
    for plane in PLANES if summed else ():
        count, is_missing = _plane_cells(cells, plane), plane in (MISSING, LARGE_MISSING)
        own = in_line(count, TILES_NESTED if tiles.order == TILES_NESTED else TILES_IN_LINE)
        yield shape(count, own, 0 if is_missing else 2 * TILE_CELLS * len(rows), 0)


def piece_cells(cells: int, rows: int, value_bytes: float, scale: int, *, cubes: bool) -> int:
    """About the cells of a piece, for a reader that does not have the sheet's head."""
    if not cubes:
        return min(_power_of_two(max(cells * scale / MOST_PIECES, blocks.SMALL)), MOST_PIECE_CELLS)
    size = int(cells * rows * value_bytes)
    return next(cube_shapes(cells, in_line(cells), 0, range(rows), size, scale))[1]


def _plane_cells(cells: int, plane: int) -> int:
    return -(-cells // (blocks.SMALL if plane <= MISSING else blocks.LARGE))


def _shapes(cells: int, headers: Records, first_row: int, scale: int) -> Iterator[tuple[int, ...]]:
    """A sheet, and then those of its block sums."""
    rows = len(headers)

    def shape(cells: int, piece: int, record_bytes: float, planes: int) -> tuple[int, ...]:
        run_rows = min(_power_of_two(run_bytes / record_bytes), MOST_ROWS)
        band = _band_pieces(cells, piece, scale)
        return cells, piece, band, rows, run_rows, first_row, 0, planes, NO_TILES, 0, cells

    coded = headers[headers["bits"] > 0]
    data_bytes = int(coded["data_length"].sum())
    cell_bytes = max(data_bytes, 1) / (rows * max(cells, 1))
    is_large = data_bytes * scale > LARGE_SHEET_BYTES
    run_bytes = RUN_BYTES // 2 if is_large else RUN_BYTES  # One field is read by whole runs.
    summed, cut_for_sums = cells >= blocks.FEWEST_CELLS, cells * scale >= blocks.FEWEST_CELLS
    fewest = [
        _record_bytes(coded, cut_for_sums) / cell_bytes,
        CHUNK_BYTES / (rows * cell_bytes),
        cells * scale / MOST_PIECES if is_large else 0,
        blocks.SMALL if cut_for_sums else FEWEST_PIECE_CELLS,
    ]
    piece = min(_power_of_two(max(fewest)), MOST_PIECE_CELLS)
    yield shape(cells, piece, piece * cell_bytes + 1, len(PLANES) * summed)
    for plane in PLANES if summed else ():
        count, is_missing = _plane_cells(cells, plane), plane in (MISSING, LARGE_MISSING)
        yield shape(count, PLANE_PIECE, 4 if is_missing else 2 * PLANE_PIECE, 0)


def _band_pieces(cells: int, piece: int, scale: int) -> int:
    """A scaled sheet still needs several bands, or its shards would not be regions of the grid."""
    usual, scaled = (-(-count // (piece * BANDS)) for count in (cells, cells * scale))
    return max(1, usual, min(scaled, cells // (piece * FEWEST_BANDS)))


def _record_bytes(coded: Records, summed: bool) -> float:
    """The least that the average record should have of its message."""
    ccsds = coded[coded["kind"] == CCSDS]
    share = SUMMED_RECORD_SHARE if summed else RECORD_SHARE
    # With a bitmap or an odd size, a piece's first block is also the last of the piece before.
    size = ccsds["ccsds_block_size"].astype(np.int64)
    repeats = (ccsds["bitmap_offset"] > 0) | (FEWEST_PIECE_CELLS % size > 0)
    repeated = (RECORD_COST + size * ccsds["data_length"] / ccsds["count"].clip(1))[repeats].sum()
    cost = RECORD_COST * len(ccsds) + (len(coded) - len(ccsds))
    return float(cost / share + repeated / (share + MASK_SAVING)) / max(len(coded), 1)


def _power_of_two(least: float) -> int:
    return 1 << max(int(np.ceil(least)) - 1, 0).bit_length()
