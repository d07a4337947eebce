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
from cubelake.geometry.features import Polygons, X, Y
from cubelake.geometry.grids.base import FoundCells, Grid, Lattice
from cubelake.geometry.limits import A_CROSSING, MAX_CROSSINGS, check_limit
from cubelake.geometry.regions.shapes import each_region, integers, part_regions, scatter
from cubelake.geometry.selection import area_of
from cubelake.model.arrays import Floats, Ints, changes, lengths_from, ramps
from cubelake.scheduling.effort import charge_at_worst

NOISE = 1e-9  # A share this close to 0 or 1 is left to the cell's centre.
LONGEST_LEG = 0.05  # degrees. A leg is straight in degrees, and nearly so on the lattice
STEPS_AT_ONCE = 50_000  # of outline, which take 25 MB to work on
POINTS_A_CELL, MOST_POINTS_ACROSS = 12, 1500  # across one, and across a region
_POLYGON = shapely.GeometryType.POLYGON


class Crossed(NamedTuple):
    """Sorted by region, then by cell."""

    regions: Ints
    cells: FoundCells
    shares: Floats


class _Legs(NamedTuple):
    """Their ends on one axis."""

    start: Floats
    stop: Floats


def crossed_cells(grid: Grid, lattice: Lattice, feature: Polygons) -> Crossed:
    pieces, regions, sheets = _on_sheets(_valid_shapes(feature), lattice.sheets())
    leg = min(LONGEST_LEG, grid.spacing)
    steps = shapely.length(pieces) / leg
    _check_steps(steps)
    edges = np.flatnonzero(np.diff(steps.cumsum() // STEPS_AT_ONCE)) + 1
    parts = zip(*(np.split(own, edges) for own in (pieces, regions, sheets)), strict=True)
    found = [_crossed_by_pieces(grid, lattice, leg, *part) for part in parts]
    regions, cells, shares = _together(found)
    _, first, same = np.unique(regions * grid.size + cells.index, True, True)
    shares = np.bincount(same, shares).astype(np.float64)
    return Crossed(regions[first], cells.take(first), np.where(shares > 1 - NOISE, 1.0, shares))


def _crossed_by_pieces(
    grid: Grid, lattice: Lattice, leg: float, pieces: Any, regions: Ints, sheets: Ints
) -> Crossed:
    """In no order, and with a cell once for each piece that crosses it."""
    rings, piece = shapely.get_rings(shapely.orient_polygons(pieces), return_index=True)
    points, ring = shapely.get_coordinates(shapely.segmentize(rings, leg), return_index=True)
    u, v = lattice.place(points[:, Y], points[:, X], sheets[piece[ring]])
    at = np.flatnonzero(ring[1:] == ring[:-1])
    leg_of, row, down, along = _cut(_Legs(v[at], v[at + 1]), _Legs(u[at], u[at + 1]))
    part_of, column, along, down = _cut(_Legs(*(lattice.along(end, row) for end in along)), down)
    piece, row = piece[ring[at]][leg_of][part_of], row[part_of]
    piece, row, column, shares = _shares(piece, row, column, along, down)
    latitude, longitude = lattice.centres(row, column, sheets[piece])
    kept = np.isfinite(latitude) & (shares > NOISE)
    if not kept.any():
        return Crossed(piece[:0], FoundCells(piece[:0], shares[:0], shares[:0]), shares[:0])
    cells, _ = grid.nearest(latitude[kept], longitude[kept])
    return Crossed(regions[piece[kept]], cells, shares[kept])


def nearly_crossed_cells(grid: Grid, feature: Polygons) -> Crossed:
    """Where cells have no known outlines, each is the ground that is nearest to its centre.

    Its share is counted from points scattered over the region, to a few hundredths.
    """
    found = []
    outlines, leg = shapely.boundary(_valid_shapes(feature)), grid.spacing / 4
    _check_steps(shapely.length(outlines) / leg)
    outlines = shapely.segmentize(outlines, leg)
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
    return _together(found)


def try_redrawing(feature: Polygons) -> None:
    """Does the one part of the work whose memory cannot be told beforehand. It needs no grid."""
    _valid_shapes(feature)


def _check_steps(steps: Floats) -> None:
    check_limit(int(steps.sum()), 4 * MAX_CROSSINGS, "steps of outline", A_CROSSING)


def _together(found: list[Crossed]) -> Crossed:
    regions, several, parts = zip(*found, strict=True)
    return Crossed(np.concatenate(regions), FoundCells.joined([*several]), np.concatenate(parts))


def _valid_shapes(feature: Polygons) -> Any:
    """One for each region, with the same inside as the even-odd rule gives its parts."""
    lengths, parts = integers(feature.ring_lengths), integers(feature.ring_parts)
    ends = lengths.cumsum()  # Each ring is closed here, whether or not it was.
    vertices = np.insert(np.arange(ends[-1]), ends, ends - lengths)
    closed = feature.coordinates.take(vertices, axis=0)[:, ::-1]
    shapes = shapely.polygons(
        shapely.linearrings(closed, indices=owners(lengths + 1)), indices=parts
    )
    invalid = ~shapely.is_valid(shapes)
    _charge_redrawing(shapes[invalid])
    shapes[invalid] = shapely.make_valid(shapes[invalid])
    return _united(shapes, part_regions(feature))


def _united(shapes: Any, groups: Ints) -> Any:
    """One for each group from 0 on. None of them may be empty."""
    order = groups.argsort(kind="stable")
    starts = np.flatnonzero(np.diff(groups[order], prepend=-1, append=-1))
    united = shapes[order[starts[:-1]]]
    for group in np.flatnonzero(np.diff(starts) > 1):
        _charge_redrawing(parts := shapes[order[starts[group] : starts[group + 1]]])
        united[group] = shapely.union_all(parts)
    return united


def _charge_redrawing(shapes: Any) -> None:
    """Every edge may cross every other, though few do. So only a child's cap can bound it."""
    if len(shapes):
        crossings = int(shapely.get_num_coordinates(shapes).sum()) ** 2
        charge_at_worst(A_CROSSING * crossings)


def _on_sheets(shapes: Any, sheets: list[Box]) -> tuple[Any, Ints, Ints]:
    """Single polygons that each lie on one sheet, with their regions and their sheets."""
    south_wests, north_easts = np.hsplit(shapely.bounds(shapes), 2)
    (wests, _), (easts, _), found = south_wests.T, north_easts.T, []
    for number, (south, north, west, east) in enumerate(sheets):
        laps, owning = [], []
        for turn in 360 * np.arange(-4, 5):
            near = np.flatnonzero((wests + turn < east) & (easts + turn > west))
            if not len(near):
                continue
            moved = shapes[near]
            if turn:
                moved = shapely.transform(moved, lambda points, by=turn: points + [by, 0])  # noqa: RUF005
            low, high = south_wests[near] + [turn, 0], north_easts[near] + [turn, 0]
            beyond = ((low < [west, south]) | (high > [east, north])).any(axis=1)
            moved[beyond] = shapely.intersection(
                moved[beyond], shapely.box(west, south, east, north)
            )
            laps.append(moved)
            owning.append(near)
        if laps:
            present, groups = np.unique(np.concatenate(owning), return_inverse=True)
            found.append((_united(np.concatenate(laps), groups), present, 0 * present + number))
    if not found:
        return shapes[:0], *np.zeros((2, 0), np.int64)
    pieces, regions, numbers = map(np.concatenate, zip(*found, strict=True))
    while (shapely.get_type_id(pieces) > _POLYGON).any():  # collections of any kind
        pieces, owner = shapely.get_parts(pieces, return_index=True)
        regions, numbers = regions[owner], numbers[owner]
    kept = (shapely.get_type_id(pieces) == _POLYGON) & ~shapely.is_empty(pieces)
    return pieces[kept], regions[kept], numbers[kept]


def _cut(across: _Legs, other: _Legs) -> tuple[Ints, Ints, _Legs, _Legs]:
    """Cuts legs, given on two axes, wherever `across` is a whole number.

    Returns each part's leg, its floor of `across`, and its ends on both axes.
    """
    first = np.floor(np.minimum(*across)).astype(np.int64)
    counts = np.floor(np.maximum(*across)).astype(np.int64) - first + 1
    check_limit(int(counts.sum()), 8 * MAX_CROSSINGS, "crossings of cells", 1)
    leg = owners(counts)
    floor, cut = first[leg], np.flatnonzero(counts[leg] > 1)
    floor[cut] += ramps(counts[counts > 1])
    across, other = (_Legs(own.start[leg], own.stop[leg]) for own in (across, other))
    start, rise = across.start[cut], across.stop[cut] - across.start[cut]
    other_start, run = other.start[cut], other.stop[cut] - other.start[cut]
    for end, other_end in zip(across, other, strict=True):
        end[cut] = clipped = end[cut].clip(floor[cut], floor[cut] + 1)
        other_end[cut] = other_start + (clipped - start) / rise * run
    return leg, floor, across, other


def _shares(
    piece: Ints, row: Ints, column: Ints, u: _Legs, v: _Legs
) -> tuple[Ints, Ints, Ints, Floats]:
    climb = v.stop - v.start
    own = climb * (column + 1 - (u.start + u.stop) / 2)
    keys, (climb, own) = _by_cell([piece, row, column], [climb, own])  # Far less is left to sort.
    order = np.lexsort(keys[::-1])
    keys, (climb, own) = _by_cell([key[order] for key in keys], [climb[order], own[order]])
    before, row_starts = climb.cumsum() - climb, changes(*keys[:2])
    before -= before[row_starts].repeat(lengths_from(row_starts, len(before)))
    return keys[0], keys[1], keys[2], np.abs(own + before)


def _by_cell(keys: list[Ints], amounts: list[Floats]) -> tuple[list[Ints], list[Floats]]:
    """Adds up the neighbours that have the same keys."""
    first = changes(*keys)
    return [key[first] for key in keys], [np.add.reduceat(own, first) for own in amounts]
