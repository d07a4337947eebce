"""The areas that the cells of two grids have in common, in closed form.

Cells are rectangles of latitude and longitude, or HEALPix's diamonds with their true, curved
edges. HEALPix's projection keeps areas, and in it both those edges and meridians are straight
from one ring to the next.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from cubelake.geometry.arrays import owners
from cubelake.geometry.grids.rows import Row, RowGrid
from cubelake.model.arrays import Floats, Ints, aranges

SLIVER = 1e-9  # degrees. Two edges that are closer differ only by rounding.


class Overlaps(NamedTuple):
    """Of one row's cells with those of another grid."""

    cells: Ints
    others: Ints
    areas: Floats  # m²


def with_rectangles(
    grid: RowGrid, nside: int, rectangles: RowGrid, rows: range
) -> Iterator[Overlaps]:
    """For these rows of `grid`, whose `nside` is 0 unless it is HEALPix."""
    souths, norths = row_bounds(rectangles)
    bounds = row_bounds(grid)
    for number in rows:
        row, south, north = grid.row(number), bounds[0][number], bounds[1][number]
        crossing = norths.searchsorted(south + SLIVER), souths.searchsorted(north - SLIVER)
        for other in range(*crossing):
            strip = max(south, souths[other]), min(north, norths[other])
            cells = _Diamonds(row, nside, strip) if nside else _Boxes(row, (south, north), strip)
            own, theirs, shares = _cut_by_meridians(cells, rectangles.row(other))
            index = grid.index_in_row(number, own), rectangles.index_in_row(other, theirs)
            yield Overlaps(*index, shares * row.area)


def with_parents(grid: RowGrid, coarse: RowGrid, nside: int, rows: range) -> Iterator[Overlaps]:
    """Between two HEALPix grids. The `nside` of `coarse` divides the other's."""
    for number in rows:
        row = grid.row(number)
        ring = _ring_at(row.latitude, nside)
        quadrant = row.longitudes // 90
        x = (quadrant + 0.5) * nside + _across(row.longitudes, quadrant, ring, nside)
        # Along the two diagonals, the diamonds are unit squares.
        half = (ring - nside) / 2
        rising, falling = np.floor(x + half), np.floor(x - half)
        rings = (rising - falling).astype(np.int64) + nside
        quadrant, inside = np.divmod((rising + falling + 1) / 2 % (4 * nside), nside)
        width = np.minimum(np.minimum(rings, 4 * nside - rings), nside)
        columns = (quadrant * width + inside - (nside - width) / 2).astype(np.int64)
        parents = coarse.cells(4 * nside - 1 - rings, columns).index
        cells = grid.index_in_row(number, np.arange(row.count))
        yield Overlaps(cells, parents, np.full(row.count, row.area))


def row_bounds(grid: RowGrid) -> tuple[Floats, Floats]:
    """How far south and north the cells of each row reach."""
    rows = np.arange(len(grid.latitudes))
    corners = grid.corners(grid.cells(rows, np.zeros_like(rows)))[0]
    return corners.min(axis=1), corners.max(axis=1)


class _Boxes:
    """The parts of a row's rectangles that lie in a strip of latitude."""

    def __init__(self, row: Row, bounds: tuple[float, float], strip: tuple[float, float]) -> None:
        self.west, self.east = row.longitudes - row.step / 2, row.longitudes + row.step / 2
        whole, part = np.diff(np.sin(np.radians([bounds, strip])))[:, 0]
        self.share, self._step = float(part / whole), row.step

    def share_east_of(self, which: Ints, meridian: Floats) -> Floats:
        return self.share * (self.east[which] - meridian) / self._step


class _Diamonds:
    """The same for a ring of HEALPix, whose cells reach to the rings on both sides."""

    def __init__(self, row: Row, nside: int, strip: tuple[float, float]) -> None:
        self._nside, self._quadrant = nside, row.longitudes // 90
        ring = round(_ring_at(row.latitude, nside))
        self._centre = _across(row.longitudes, self._quadrant, ring, nside)
        bottom, top = (_ring_at(latitude, nside) for latitude in strip)
        self._levels = np.array([top, min(max(ring, top), bottom), bottom])
        self._widths = 1 - np.abs(self._levels - ring)
        self.share = float(np.diff(self._levels) @ (self._widths[1:] + self._widths[:-1]) / 2)
        self.west, self.east = row.longitudes - row.step / 2, row.longitudes + row.step / 2

    def share_east_of(self, which: Ints, meridian: Floats) -> Floats:
        quadrant = self._quadrant[which]
        line = np.array([_across(meridian, quadrant, at, self._nside) for at in self._levels])
        ahead, half = self._centre[which] - line, self._widths[:, None] / 2
        widths = _mean_above_zero(ahead + half) - _mean_above_zero(ahead - half)
        return (np.diff(self._levels)[:, None] * widths).sum(axis=0)


def _cut_by_meridians(cells: _Boxes | _Diamonds, other: Row) -> tuple[Ints, Ints, Floats]:
    """Pairs of a cell's column and one of the other row's, and the cell's share in that one."""
    lap, origin = int(np.ceil(360 / other.step - 1e-3)), other.west - other.step / 2

    def column_at(longitude: Floats) -> Ints:
        turns = np.floor((longitude - origin) / 360)
        inside = np.floor((longitude - origin - 360 * turns) / other.step)
        return (turns * lap + inside.clip(0, lap - 1)).astype(np.int64)

    first = column_at(cells.west + SLIVER)
    counts = column_at(cells.east - SLIVER) - first + 1
    own, (turns, theirs) = owners(counts), np.divmod(aranges(first, counts), lap)
    cut = np.flatnonzero(own[1:] == own[:-1]) + 1
    east = cells.share_east_of(own[cut], origin + 360 * turns[cut] + theirs[cut] * other.step)
    shares = np.full(len(own), cells.share)
    shares[cut] = east
    shares[cut - 1] -= east
    kept = (theirs < other.count) & (shares > 1e-12)
    return own[kept], theirs[kept], shares[kept]


def _ring_at(latitude: float, nside: int) -> float:
    """From 0 at the north pole, and whole at each ring's centres."""
    polar = np.sqrt(6) * np.sin(np.radians(90 - abs(latitude)) / 2)
    if polar >= 1:
        return nside * (2 - 1.5 * np.sin(np.radians(latitude)))
    return nside * (polar if latitude > 0 else 4 - polar)


def _across(longitude: Floats, quadrant: Floats, ring: float, nside: int) -> Floats:
    """In the projection, cells' widths east of the middle of a quarter of the globe."""
    return (longitude / 90 - quadrant - 0.5) * min(ring, 4 * nside - ring, nside)


def _mean_above_zero(ends: Floats) -> Floats:
    """Of max(x, 0), as x goes evenly from each row of `ends` to the next."""
    low, high = np.minimum(ends[1:], ends[:-1]), np.maximum(ends[1:], ends[:-1])
    crossing = np.maximum(high, 0) ** 2 / (2 * np.maximum(high - low, 1e-100))
    return np.where(low >= 0, (low + high) / 2, crossing)
