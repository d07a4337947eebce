"""The segments of cells that each region takes, found at a cost that follows its outline."""

import math
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from cubelake.geometry.arrays import merge, owners
from cubelake.geometry.features import Polygons
from cubelake.geometry.grids.base import FoundCells, Grid
from cubelake.geometry.grids.cache import Coordinates
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.limits import MAX_PLACED_CELLS, check_limit
from cubelake.geometry.regions.shapes import (
    Shape,
    each_region,
    part_regions,
    region_count,
    shares_on_grid,
)
from cubelake.geometry.selection import area_of, cells_under, grids, is_line, nothing_inside
from cubelake.model.arrays import Floats, Ints, aranges
from cubelake.model.field import GridSpec
from cubelake.model.ranges import Segments, segments_of
from cubelake.model.reduction import Stage


@dataclass(frozen=True, slots=True)
class Regions:
    segments: Segments  # none has the weight 0
    areas: Floats  # the sum of each region's weights
    shares: Floats  # of each region that lies on the grid; 0 if it has no cell


@dataclass(frozen=True, slots=True)
class ListedCells:
    """Sorted by region, then by cell."""

    regions: Ints
    cells: FoundCells
    weights: Floats


def select_regions(
    spec: GridSpec, feature: Shape, coordinates: Coordinates | None, stage: Stage
) -> Regions:
    """Raises OffGrid if no region has a cell."""
    grid = grids.get(spec, coordinates)
    if isinstance(grid, RowGrid) and not is_line(feature):
        segments = grid.segments_inside(area_of(feature), part_regions(feature))
    else:
        listed = _by_centre(grid, feature, weighed=weighs_cells(stage))
        segments = segments_of(
            listed.regions, listed.cells.index, listed.cells.index + 1, listed.weights
        )
    if stage.fractions:
        crossed = _crossed(grid, feature)
        index = crossed.cells.index
        edge = segments_of(crossed.regions, index, index + 1, crossed.weights)
        segments = np.concatenate([_without(segments, edge, grid.size), edge])
    segments = segments.compress(segments["weight"] > 0)
    if not len(segments):
        raise nothing_inside(grid, spec.name, feature)
    order = (segments["region"] * grid.size + segments["start"]).argsort(kind="stable")
    segments = _joined(segments.take(order))
    areas = areas_of(segments, region_count(feature))
    shares = shares_on_grid(grid, feature, fractions=stage.fractions)
    return Regions(segments, areas, shares * (areas > 0))


def areas_of(segments: Segments, regions: int) -> Floats:
    bounds = segments["region"].searchsorted(np.arange(regions + 1)).tolist()
    # A weight has 24 bits, so these products are exact.
    terms = ((segments["stop"] - segments["start"]) * segments["weight"]).data
    return np.array([math.fsum(terms[start:stop]) for start, stop in pairwise(bounds)])


def list_regions(
    spec: GridSpec, feature: Shape, coordinates: Coordinates | None, stage: Stage
) -> ListedCells:
    """The same cells one by one, with any of weight 0 that an extraction of the area gives."""
    grid = grids.get(spec, coordinates)
    listed = _by_centre(grid, feature, weighed=weighs_cells(stage))
    if not stage.fractions:
        return listed
    crossed = _crossed(grid, feature)
    regions = np.concatenate([crossed.regions, listed.regions])
    cells = FoundCells.joined([crossed.cells, listed.cells])
    _, first = np.unique(regions * grid.size + cells.index, return_index=True)
    weights = np.concatenate([crossed.weights, listed.weights])
    return ListedCells(regions[first], cells.take(first), weights[first])


def weighs_cells(stage: Stage) -> bool:
    """Extremes need no areas, which a grid file may lack."""
    return "mean" in stage.statistics or "sum" in stage.statistics


def only_within(segments: Segments, ranges: Ints) -> Segments:
    """The parts of the segments that are in these ascending, disjoint rows of [start, stop)."""
    segment, starts, stops = _overlaps(segments["start"], segments["stop"], *ranges.T)
    return segments_of(segments["region"][segment], starts, stops, segments["weight"][segment])


def in_columns(segments: Segments) -> tuple[Ints, Segments]:
    """The rows of [start, stop) that hold all their cells, and the segments by places in those."""
    starts, stops = merge(segments["start"].copy(), segments["stop"].copy())
    skipped = starts - (np.cumsum(stops - starts) - (stops - starts))
    skipped = skipped[starts.searchsorted(segments["start"], "right") - 1]
    placed = segments_of(
        segments["region"],
        segments["start"] - skipped,
        segments["stop"] - skipped,
        segments["weight"],
    )
    return np.stack([starts, stops], axis=1), placed


def _by_centre(grid: Grid, feature: Shape, *, weighed: bool) -> ListedCells:
    several, count = list[FoundCells](), 0
    for _, shape in each_region(feature):  # They may overlap.
        several.append(cells_under(grid, shape))
        count += len(several[-1].index)
        check_limit(count, MAX_PLACED_CELLS, "or more cells in all its regions")
    cells = FoundCells.joined(several)
    known = weighed and len(cells.index)
    weights = grid.weights(cells) if known else np.ones(len(cells.index))
    return ListedCells(owners(np.array([len(own.index) for own in several])), cells, weights)


def _crossed(grid: Grid, feature: Shape) -> ListedCells:
    from cubelake.geometry.regions import fractions  # shapely is slow to import

    assert isinstance(feature, Polygons)
    if lattice := grid.lattice():
        regions, cells, shares = fractions.crossed_cells(grid, lattice, feature)
    else:
        regions, cells, shares = fractions.nearly_crossed_cells(grid, feature)
    return ListedCells(regions, cells, grid.weights(cells, shares) if len(shares) else shares)


def _without(segments: Segments, cells: Segments, size: int) -> Segments:
    """`cells` are sorted segments of one cell each."""
    holes, before = cells["region"] * size + cells["start"], segments["region"] * size
    between = np.append(0, holes + 1), np.append(holes, np.iinfo(np.int64).max)
    segment, starts, stops = _overlaps(
        before + segments["start"], before + segments["stop"], *between
    )
    return segments_of(
        segments["region"][segment],
        starts - before[segment],
        stops - before[segment],
        segments["weight"][segment],
    )


def _overlaps(starts: Ints, stops: Ints, firsts: Ints, ends: Ints) -> tuple[Ints, Ints, Ints]:
    """Of each segment with ascending, disjoint others: which it is, its start and its stop."""
    first = ends.searchsorted(starts, "right")
    counts = (firsts.searchsorted(stops) - first).clip(0)
    segment, other = owners(counts), aranges(first, counts)
    starts, stops = (
        np.maximum(starts[segment], firsts[other]),
        np.minimum(stops[segment], ends[other]),
    )
    kept = starts < stops
    return segment[kept], starts[kept], stops[kept]


def _joined(segments: Segments) -> Segments:
    goes_on = segments["start"][1:] == segments["stop"][:-1]
    for name in ("region", "weight"):
        goes_on &= segments[name][1:] == segments[name][:-1]
    joined = segments.compress(np.append(True, ~goes_on))
    joined["stop"] = segments["stop"][np.append(~goes_on, True)]
    return joined
