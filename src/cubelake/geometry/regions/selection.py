"""The runs of cells that each region takes, found at a cost that follows its outline."""

import math
from dataclasses import dataclass

import numpy as np

from cubelake.geometry.arrays import merge, owners
from cubelake.geometry.features import Polygons
from cubelake.geometry.grids.base import Found, Grid
from cubelake.geometry.grids.cache import Coordinates
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.regions.sampling import shares_on_grid
from cubelake.geometry.regions.shapes import Shape, each_region, part_regions, region_count
from cubelake.geometry.selection import area_of, cells_under, grids, is_line, nothing_inside
from cubelake.model.arrays import Floats, Ints, aranges
from cubelake.model.field import GridSpec
from cubelake.model.reduction import Stage
from cubelake.model.regions import Runs, runs_of


@dataclass(frozen=True, slots=True)
class Regions:
    runs: Runs  # none has the weight 0
    areas: Floats  # the sum of each region's weights
    shares: Floats  # of each region that lies on the grid; 0 if it has no cell


@dataclass(frozen=True, slots=True)
class Listing:
    """Sorted by region, then by cell."""

    regions: Ints
    cells: Found
    weights: Floats


def select_regions(
    spec: GridSpec, feature: Shape, coordinates: Coordinates | None, stage: Stage
) -> Regions:
    """Raises OffGrid if no region has a cell."""
    grid = grids.get(spec, coordinates)
    if isinstance(grid, RowGrid) and not is_line(feature):
        runs = grid.runs_inside(area_of(feature), part_regions(feature))
    else:
        listed = _by_centre(grid, feature, weighed=weighs_cells(stage))
        runs = runs_of(listed.regions, listed.cells.index, listed.cells.index + 1, listed.weights)
    if stage.fractions:
        crossed = _crossed(grid, feature)
        index = crossed.cells.index
        edge = runs_of(crossed.regions, index, index + 1, crossed.weights)
        runs = np.concatenate([_without(runs, edge, grid.size), edge])
    runs = runs[runs["weight"] > 0]
    if not len(runs):
        raise nothing_inside(grid, spec.name, feature)
    runs = _joined(runs[(runs["region"] * grid.size + runs["start"]).argsort(kind="stable")])
    bounds = runs["region"].searchsorted(np.arange(1, region_count(feature)))
    # A weight has 24 bits, so these products are exact.
    terms = np.split((runs["stop"] - runs["start"]) * runs["weight"], bounds)
    areas = np.array([math.fsum(own.tolist()) for own in terms])
    return Regions(runs, areas, shares_on_grid(grid, feature) * (areas > 0))


def list_regions(
    spec: GridSpec, feature: Shape, coordinates: Coordinates | None, stage: Stage
) -> Listing:
    """The same cells one by one, with any of weight 0 that an extraction of the area gives."""
    grid = grids.get(spec, coordinates)
    listed = _by_centre(grid, feature, weighed=weighs_cells(stage))
    if not stage.fractions:
        return listed
    crossed = _crossed(grid, feature)
    regions = np.concatenate([crossed.regions, listed.regions])
    cells = Found.joined([crossed.cells, listed.cells])
    _, first = np.unique(regions * grid.size + cells.index, return_index=True)
    weights = np.concatenate([crossed.weights, listed.weights])
    return Listing(regions[first], cells.take(first), weights[first])


def weighs_cells(stage: Stage) -> bool:
    """Extremes need no areas, which a grid file may lack."""
    return "mean" in stage.statistics or "sum" in stage.statistics


def only_within(runs: Runs, ranges: Ints) -> Runs:
    """The parts of the runs that are in these ascending, disjoint rows of [start, stop)."""
    run, starts, stops = _overlaps(runs["start"], runs["stop"], *ranges.T)
    return runs_of(runs["region"][run], starts, stops, runs["weight"][run])


def in_columns(runs: Runs) -> tuple[Ints, Runs]:
    """The rows of [start, stop) that hold all their cells, and the runs by places in those."""
    starts, stops = merge(runs["start"].copy(), runs["stop"].copy())
    skipped = starts - (np.cumsum(stops - starts) - (stops - starts))
    skipped = skipped[starts.searchsorted(runs["start"], "right") - 1]
    placed = runs_of(
        runs["region"], runs["start"] - skipped, runs["stop"] - skipped, runs["weight"]
    )
    return np.stack([starts, stops], axis=1), placed


def _by_centre(grid: Grid, feature: Shape, *, weighed: bool) -> Listing:
    several = [cells_under(grid, shape) for _, shape in each_region(feature)]
    cells = Found.joined(several)
    known = weighed and len(cells.index)
    weights = grid.weights(cells) if known else np.ones(len(cells.index))
    return Listing(owners(np.array([len(own.index) for own in several])), cells, weights)


def _crossed(grid: Grid, feature: Shape) -> Listing:
    from cubelake.geometry.regions import fractions  # shapely is slow to import

    assert isinstance(feature, Polygons)
    if lattice := grid.lattice():
        regions, cells, shares = fractions.crossed_cells(grid, lattice, feature)
    else:
        regions, cells, shares = fractions.nearly_crossed_cells(grid, feature)
    return Listing(regions, cells, grid.weights(cells, shares) if len(shares) else shares)


def _without(runs: Runs, cells: Runs, size: int) -> Runs:
    """`cells` are sorted runs of one cell each."""
    holes, before = cells["region"] * size + cells["start"], runs["region"] * size
    between = np.append(0, holes + 1), np.append(holes, np.iinfo(np.int64).max)
    run, starts, stops = _overlaps(before + runs["start"], before + runs["stop"], *between)
    return runs_of(
        runs["region"][run], starts - before[run], stops - before[run], runs["weight"][run]
    )


def _overlaps(starts: Ints, stops: Ints, firsts: Ints, ends: Ints) -> tuple[Ints, Ints, Ints]:
    """Of each run with ascending, disjoint others: which run it is, its start and its stop."""
    first = ends.searchsorted(starts, "right")
    counts = (firsts.searchsorted(stops) - first).clip(0)
    run, other = owners(counts), aranges(first, counts)
    starts, stops = np.maximum(starts[run], firsts[other]), np.minimum(stops[run], ends[other])
    kept = starts < stops
    return run[kept], starts[kept], stops[kept]


def _joined(runs: Runs) -> Runs:
    goes_on = runs["start"][1:] == runs["stop"][:-1]
    for name in ("region", "weight"):
        goes_on &= runs[name][1:] == runs[name][:-1]
    joined = runs[np.append(True, ~goes_on)]
    joined["stop"] = runs["stop"][np.append(~goes_on, True)]
    return joined
