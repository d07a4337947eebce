"""Divides a grid into tiles of cells that are neighbours on the ground.

Any division is correct, and readers find it in the head. A good one makes cubes small, and lets a
basin lie in few chunks. So the grid's header is only glanced at, and anything unusual is a line.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from cubelake.kernel.layers import TILE_CELLS, TILES_IN_LINE, TILES_NESTED, TILES_OF_ROWS, Words
from cubelake.model.arrays import Ints
from cubelake.sealed.head import Head

HEALPIX = 150
UNKNOWN = 0xFFFF_FFFF
COLUMNS_FIRST = 0x20
# GRIB2's templates for grids in rows, and where each has its scanning mode.
SCANNING_AT = {0: 71, 1: 71, 10: 59, 20: 64, 30: 64, 31: 64, 40: 71, 41: 71, 140: 63}
# Of a grid in rows. A basin takes a disk read for each belt, so tiles are tall. Those of 8 by 4
# cells take 2.5% less disk, and 1.8 times the reads: see journal/read-cpu.md.
TILE_WIDTH = 4
NO_TABLE: Words = np.zeros(0, np.uint32)


class Tiles(NamedTuple):
    order: int
    total: int
    table: Words = NO_TABLE  # as cubes/tiling.h describes it

    def belts(self, cells: int) -> tuple[Ints, Ints]:
        """The first cell and the first tile of each belt, and then the end of the last."""
        if self.order != TILES_OF_ROWS:
            tiles = np.arange(self.total + 1)
            return np.minimum(tiles * TILE_CELLS, cells), tiles
        width, rows = self.table[:2].tolist()
        starts = np.append(self.table[2 : 2 + rows : TILE_CELLS // width], cells)
        return starts.astype(np.int64), self.table[3 + rows :].astype(np.int64)


class TileTables:
    """Those of a head, end to end. Sheets of one grid share theirs."""

    def __init__(self) -> None:
        self._starts: dict[bytes, int] = {}

    def add(self, tiles: Tiles) -> int:
        """Returns where its table starts."""
        end = sum(map(len, self._starts)) // NO_TABLE.itemsize
        return self._starts.setdefault(tiles.table.tobytes(), end)

    def joined(self) -> Words:
        return np.frombuffer(b"".join(self._starts), np.uint32)


def stored_tiles(head: Head, sheet: np.void) -> Tiles:
    order, total = int(sheet["tile_order"]), int(sheet["slots"]) // TILE_CELLS
    if order != TILES_OF_ROWS:
        return Tiles(order, total)
    table = head.tile_tables[sheet["tile_table"] :]
    width, rows = table[:2].tolist()
    belts = -(-rows // (TILE_CELLS // width))
    return Tiles(order, total, table[: 4 + rows + belts])


def in_line(cells: int, order: int = TILES_IN_LINE) -> Tiles:
    return Tiles(order, -(-cells // TILE_CELLS))


def of_rows(lengths: Ints) -> Tiles:
    lengths, width, height = lengths[lengths > 0], TILE_WIDTH, TILE_CELLS // TILE_WIDTH
    longest = np.maximum.reduceat(lengths, np.arange(0, len(lengths), height))
    tiles = (-(-longest // width)).cumsum()
    table = np.concatenate([[width, len(lengths), 0], lengths.cumsum(), [0], tiles])
    return Tiles(TILES_OF_ROWS, int(tiles[-1]), table.astype(np.uint32))


@lru_cache(maxsize=64)
def tiles_of(edition: int, grid: bytes, cells: int) -> Tiles:
    """`grid` is a message's grid section."""
    if edition == 2 and _number(grid, 12, 2) == HEALPIX:
        if _number(grid, 40, 1):
            return in_line(cells, TILES_NESTED)
        lengths = _ring_lengths(cells)
    else:
        lengths = _grib2_rows(grid, cells) if edition == 2 else _grib1_rows(grid, cells)
    if lengths.sum() != cells or len(lengths) < 2:
        return in_line(cells)
    tiles = of_rows(lengths)
    is_wasteful = tiles.total * TILE_CELLS > 2 * cells + 4 * TILE_CELLS
    return in_line(cells) if is_wasteful else tiles


def _ring_lengths(cells: int) -> Ints:
    nside = round((cells / 12) ** 0.5)
    rings = np.arange(1, 4 * nside)
    return 4 * np.minimum(np.minimum(rings, rings[::-1]), nside)


def _grib2_rows(grid: bytes, cells: int) -> Ints:
    if (scanning_at := SCANNING_AT.get(_number(grid, 12, 2))) is None:
        return np.zeros(0, np.int64)
    columns, rows, entry = _number(grid, 30, 4), _number(grid, 34, 4), _number(grid, 10, 1)
    if entry:
        return _listed(grid, len(grid) - entry * rows, rows, entry)
    return _regular(columns, rows, _number(grid, scanning_at, 1), cells)


def _grib1_rows(grid: bytes, cells: int) -> Ints:
    columns, rows = _number(grid, 6, 2), _number(grid, 8, 2)
    if columns == UNKNOWN >> 16:  # The list follows any vertical coordinates.
        return _listed(grid, _number(grid, 4, 1) - 1 + 4 * _number(grid, 3, 1), rows, 2)
    return _regular(columns, rows, _number(grid, 27, 1), cells)


def _regular(columns: int, rows: int, scanning: int, cells: int) -> Ints:
    count, length = (columns, rows) if scanning & COLUMNS_FIRST else (rows, columns)
    return np.full(count if count * length == cells else 0, length, np.int64)


def _listed(grid: bytes, start: int, rows: int, entry: int) -> Ints:
    if entry not in (1, 2, 4) or not 0 <= start <= len(grid) - entry * rows:
        return np.zeros(0, np.int64)
    return np.frombuffer(grid, f">u{entry}", rows, start).astype(np.int64)


def _number(section: bytes, start: int, octets: int) -> int:
    return int.from_bytes(section[start : start + octets], "big")
