"""The share of each cell that a polygon covers, for the cells that its outline crosses.

The outline is drawn on the grid's lattice, and cut at every row and column. A piece covers what
lies to its right in its own cell, and the whole height that it climbs in every cell further
along. Rising and falling pieces have opposite signs, so the sum is the area inside.
"""

from typing import Any, NamedTuple

import numpy as np
import shapely

from cubelake.geometry.areas import Box
from cubelake.geometry.arrays import owners
from cubelake.geometry.features import Polygons
from cubelake.geometry.grids.base import FoundCells, Grid
from cubelake.geometry.grids.lattice import Lattice
from cubelake.geometry.limits import MAX_CROSSINGS, check_limit
from cubelake.geometry.regions.sampling import scatter
from cubelake.geometry.regions.shapes import each_region, integers, part_regions
from cubelake.geometry.selection import area_of
from cubelake.model.arrays import Floats, Ints, aranges

NOISE = 1e-9  # A share this close to 0 or 1 is left to the cell's centre.
LONGEST_LEG = 0.05  # degrees. A leg is straight in degrees, and nearly so on the lattice
POINTS_A_CELL, MOST_POINTS_ACROSS = 12, 1500  # across one, and across a region
_POLYGON = shapely.GeometryType.POLYGON


class Crossed(NamedTuple):
    """Sorted by region, then by cell."""

    regions: Ints
    cells: FoundCells
    shares: Floats


def crossed_cells(grid: Grid, lattice: Lattice, feature: Polygons) -> Crossed:
    pieces, regions, sheets = _on_sheets(_valid_shapes(feature), lattice.sheets())
    leg = min(LONGEST_LEG, grid.spacing)
    check_limit(int(shapely.length(pieces).sum() / leg), 4 * MAX_CROSSINGS, "steps of outline")
    rings, piece = shapely.get_rings(shapely.orient_polygons(pieces), return_index=True)
    points, ring = shapely.get_coordinates(shapely.segmentize(rings, leg), return_index=True)
    u, v = lattice.place(points[:, 1], points[:, 0], sheets[piece[ring]])
    at = np.flatnonzero(ring[1:] == ring[:-1])
    leg_of, row, v, u = _cut(np.stack([v[at], v[at + 1]]), np.stack([u[at], u[at + 1]]))
    part_of, column, u, v = _cut(np.stack([lattice.along(end, row) for end in u]), v)
    piece, row = piece[ring[at]][leg_of][part_of], row[part_of]
    piece, row, column, shares = _shares(piece, row, column, u, v)
    latitude, longitude = lattice.centres(row, column, sheets[piece])
    kept = np.isfinite(latitude) & (shares > NOISE)
    if not kept.any():
        return Crossed(piece[:0], FoundCells(piece[:0], shares[:0], shares[:0]), shares[:0])
    cells, _ = grid.nearest(latitude[kept], longitude[kept])
    regions = regions[piece[kept]]
    _, first, same = np.unique(regions * grid.size + cells.index, True, True)
    shares = np.bincount(same, shares[kept]).astype(np.float64)
    return Crossed(regions[first], cells.take(first), np.where(shares > 1 - NOISE, 1.0, shares))


def nearly_crossed_cells(grid: Grid, feature: Polygons) -> Crossed:
    """Where cells have no known outlines, each is the ground that is nearest to its centre.

    Its share is counted from points scattered over the region, to a few hundredths.
    """
    found = []
    outlines = shapely.segmentize(shapely.boundary(_valid_shapes(feature)), grid.spacing / 4)
    for number, shape in each_region(feature):
        east, north = shapely.get_coordinates(outlines[number]).T
        edge = grid.nearest(north, east)[0]
        edge = edge.take(np.unique(edge.index, return_index=True)[1])
        width = np.ptp(shape.coordinates, axis=0).max() / grid.spacing
        across = int(np.clip(POINTS_A_CELL * width, 32, MOST_POINTS_ACROSS))
        latitude, longitude, areas = scatter(area_of(shape), across)
        cells, outside = grid.nearest(latitude, longitude)
        at = edge.index.searchsorted(cells.index) % max(len(edge.index), 1)
        met = np.isin(cells.index, edge.index) & (True if outside is None else ~outside)
        inside = np.bincount(at[met], areas[met], len(edge.index))
        edge = edge.take(inside > 0)
        shares = np.minimum(inside[inside > 0] / grid.areas(edge), 1)
        found.append(Crossed(np.full(len(shares), number), edge, shares))
    regions, several, parts = zip(*found, strict=True)
    return Crossed(np.concatenate(regions), FoundCells.joined([*several]), np.concatenate(parts))


def _valid_shapes(feature: Polygons) -> Any:
    """One for each region, with the same inside as the even-odd rule gives its parts."""
    lengths, parts = integers(feature.ring_lengths), integers(feature.ring_parts)
    ends = lengths.cumsum()  # Each ring is closed here, whether or not it was.
    closed = np.insert(
        feature.coordinates[:, ::-1], ends, feature.coordinates[ends - lengths, ::-1], 0
    )
    shapes = shapely.polygons(
        shapely.linearrings(closed, indices=owners(lengths + 1)), indices=parts
    )
    invalid = ~shapely.is_valid(shapes)
    shapes[invalid] = shapely.make_valid(shapes[invalid])
    return _united(shapes, part_regions(feature))


def _united(shapes: Any, groups: Ints) -> Any:
    """One for each group from 0 on. None of them may be empty."""
    order = groups.argsort(kind="stable")
    starts = np.flatnonzero(np.diff(groups[order], prepend=-1, append=-1))
    united = shapes[order[starts[:-1]]]
    for group in np.flatnonzero(np.diff(starts) > 1):
        united[group] = shapely.union_all(shapes[order[starts[group] : starts[group + 1]]])
    return united


def _on_sheets(shapes: Any, sheets: list[Box]) -> tuple[Any, Ints, Ints]:
    """Single polygons that each lie on one sheet, with their regions and their sheets."""
    bounds, found = shapely.bounds(shapes), []
    for number, (south, north, west, east) in enumerate(sheets):
        laps, owning = [], []
        for turn in 360 * np.arange(-4, 5):
            near = np.flatnonzero((bounds[:, 0] + turn < east) & (bounds[:, 2] + turn > west))
            moved = shapely.transform(shapes[near], lambda points, by=turn: points + [by, 0])  # noqa: RUF005
            low, high = bounds[near, :2] + [turn, 0], bounds[near, 2:] + [turn, 0]
            beyond = ((low < [west, south]) | (high > [east, north])).any(axis=1)
            moved[beyond] = shapely.intersection(
                moved[beyond], shapely.box(west, south, east, north)
            )
            laps.append(moved)
            owning.append(near)
        present, groups = np.unique(np.concatenate(owning), return_inverse=True)
        if len(present):
            found.append((_united(np.concatenate(laps), groups), present, 0 * present + number))
    if not found:
        return shapes[:0], *np.zeros((2, 0), np.int64)
    pieces, regions, numbers = map(np.concatenate, zip(*found, strict=True))
    for _ in range(2):  # A collection may hold multipolygons, and lines.
        pieces, owner = shapely.get_parts(pieces, return_index=True)
        regions, numbers = regions[owner], numbers[owner]
    kept = (shapely.get_type_id(pieces) == _POLYGON) & ~shapely.is_empty(pieces)
    return pieces[kept], regions[kept], numbers[kept]


def _cut(across: Floats, other: Floats) -> tuple[Ints, Ints, Floats, Floats]:
    """Cuts legs, given as [end, leg] on two axes, wherever `across` is a whole number.

    Returns each part's leg, its floor of `across`, and its ends on both axes.
    """
    first = np.floor(across.min(axis=0)).astype(np.int64)
    counts = np.floor(across.max(axis=0)).astype(np.int64) - first + 1
    check_limit(int(counts.sum()), 8 * MAX_CROSSINGS, "crossings of cells")
    leg, floor = owners(counts), aranges(first, counts)
    whole, other = across[:, leg], other[:, leg]
    part, rise = whole.clip(floor, floor + 1), whole[1] - whole[0]
    done = np.divide(part - whole[0], rise, np.zeros_like(part) + [[0], [1]], where=rise != 0)  # noqa: RUF005
    return leg, floor, part, other[0] + done * (other[1] - other[0])


def _shares(
    piece: Ints, row: Ints, column: Ints, u: Floats, v: Floats
) -> tuple[Ints, Ints, Ints, Floats]:
    order = np.lexsort((column, row, piece))
    keys, climb = np.stack([piece, row, column])[:, order], (v[1] - v[0])[order]
    own = climb * (column + 1 - u.mean(axis=0))[order]
    changes = np.diff(keys, prepend=keys[:, :1] - 1) != 0
    first = np.flatnonzero(changes.any(axis=0))
    before = (climb.cumsum() - climb)[first]
    row_start = np.maximum.accumulate(np.arange(len(first)) * changes[:2, first].any(axis=0))
    shares = np.add.reduceat(own, first) + before - before[row_start] if len(first) else own
    return keys[0, first], keys[1, first], keys[2, first], np.abs(shares)
