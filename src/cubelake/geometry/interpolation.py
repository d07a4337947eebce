"""The cells that interpolation reads, and how much of each goes into each place asked for."""

from typing import NamedTuple

import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.arrays import batches, to_ranges
from cubelake.geometry.features import Feature, Points
from cubelake.geometry.grids.base import FoundCells, Grid
from cubelake.geometry.grids.cache import Coordinates
from cubelake.geometry.limits import MAX_TARGETS, check_limit
from cubelake.geometry.selection import (
    Selection,
    cells_under,
    grids,
    nothing_inside,
    select,
    stations_on,
)
from cubelake.geometry.sphere import fold
from cubelake.geometry.targets import Interpolation, count_about, target_grid
from cubelake.model.arrays import Floats, Ints, distinct
from cubelake.model.field import GridSpec, Variable
from cubelake.model.meaning import meaning_of
from cubelake.protocol.answer import Blend, Cells

_BATCH = 1 << 18


class Stencil(NamedTuple):
    """Cells by their index. `nearest` is -1 for a place that is off a regional grid."""

    nearest: Ints
    corners: Ints  # [place, corner]; no corner at all for the nearest cell
    weights: Floats


def check_regriddable(variable: Variable) -> None:
    if meaning_of(variable).along_grid:
        raise BadRequest(
            f"{variable.short_name} is a component along its own grid's axes, and on another "
            "`grid` it would pass for east or north; ask for it at points, or on its own grid"
        )


def stencil_of(grid: Grid, places: FoundCells, method: str) -> Stencil:
    parts = []
    for some in batches(len(places.index), _BATCH):
        latitude, longitude = places.latitude[some], places.longitude[some]
        cells, outside = grid.nearest(latitude, longitude)
        nearest = cells.index if outside is None else np.where(outside, -1, cells.index)
        corners, weights = np.zeros((len(nearest), 0), np.int64), np.zeros((len(nearest), 0))
        if method == "linear":
            corners, weights = grid.around(latitude, longitude)
            weights[nearest < 0] = 0
            corners = np.where(weights > 0, corners, nearest[:, None])  # so that none is read idly
        parts.append((nearest, corners, weights))
    return Stencil(*map(np.concatenate, zip(*parts, strict=True)))


def select_to_interpolate(
    spec: GridSpec, feature: Feature, coordinates: Coordinates | None, how: Interpolation
) -> tuple[Selection, Cells]:
    """As `select`, with the cells as they travel."""
    grid = grids.get(spec, coordinates)
    places, target = _places(grid, spec.name, feature, how)
    nearest, corners, weights = stencil_of(grid, places, how.method)
    index = distinct(np.concatenate([nearest, corners.ravel()]))
    if not len(index := index[index >= 0]):
        raise nothing_inside(grid, spec.name, feature)
    selection = Selection(*grid.at(index), to_ranges(index), None, grid)
    cells = selection.cells()
    numbers, latitude, longitude = (column.tobytes() for column in places)
    cells.blend = Blend(
        how.method,
        Cells(len(places.index), numbers, latitude, longitude, grid=target),
        np.where(nearest < 0, -1, index.searchsorted(nearest)).astype("<i4").tobytes(),
        index.searchsorted(corners).astype("<i4").tobytes(),
        weights.tobytes(),
    )
    return selection, cells


def _places(
    grid: Grid, name: str, feature: Feature, how: Interpolation
) -> tuple[FoundCells, GridSpec | None]:
    if how.grid is None:
        assert isinstance(feature, Points)
        stations_on(grid, name, feature)  # refuses one that is off the grid
        latitude, longitude = feature.coordinates.T.copy()
        return FoundCells(np.full(len(latitude), -1), latitude, fold(longitude)), None
    target = target_grid(how.grid, feature)
    if isinstance(feature, Points):
        chosen = select(target, feature)
        places = FoundCells(chosen.index, chosen.latitude, chosen.longitude)
        return places.take(chosen.order if chosen.order is not None else slice(None)), None
    check_limit(count_about(target, feature), MAX_TARGETS, f"points of the grid {how.grid}")
    places = cells_under(grids.get(target), feature)
    if not len(places.index):
        raise nothing_inside(grids.get(target), how.grid, feature)
    return places, target
