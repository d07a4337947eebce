"""The cells that interpolation reads, and how much of each goes into each place asked for."""

import re
from typing import NamedTuple

import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.arrays import batches, to_ranges
from cubelake.geometry.features import Feature, Points
from cubelake.geometry.grids.base import FoundCells, Grid
from cubelake.geometry.grids.cache import Coordinates
from cubelake.geometry.limits import A_TARGET, MAX_TARGETS, check_limit
from cubelake.geometry.patches import cells_at
from cubelake.geometry.selection import (
    Selection,
    cells_under,
    grids,
    nothing_inside,
    select,
    strays_of,
)
from cubelake.geometry.sphere import fold
from cubelake.geometry.targets import Interpolation, count_about, target_grid
from cubelake.model.arrays import Floats, Ints, distinct
from cubelake.model.field import GridSpec, Variable
from cubelake.model.meaning import meaning_of, turns_at_poles
from cubelake.model.measures import check_interpolable
from cubelake.protocol.answer import Blend, Cells

_BATCH = 1 << 18
_ALONG_AN_AXIS = re.compile(r"(^|_)([xy]|grid_(east|north)ward)_(?!coordinate)")
_UNTURNED_GRID = re.compile(r"ll-|[fnoh]\d|reduced-ll|regular-ll|mercator")


class Stencil(NamedTuple):
    """Cells by their index. `nearest` is -1 for a place that is off a regional grid."""

    nearest: Ints
    corners: Ints  # [place, corner]; no corner at all for the nearest cell
    weights: Floats


def check_suits(variable: Variable, how: Interpolation) -> None:
    if how.method == "linear":
        check_interpolable(variable)
    if how.grid and (meaning_of(variable).along_grid or _is_named_along_grid(variable)):
        raise BadRequest(
            f"{variable.short_name} is a component along its own grid's axes, and on another "
            "`grid` it would pass for east or north; ask for it at points, or on its own grid"
        )


def _is_named_along_grid(variable: Variable) -> bool:
    """CF's `x_wind` is eastward only where the grid's rows are parallels."""
    is_turned = not _UNTURNED_GRID.match(variable.key["gridspec"])
    return is_turned and bool(_ALONG_AN_AXIS.search(variable.standard_name))


def stencil_of(grid: Grid, places: FoundCells, method: str) -> Stencil:
    parts = []
    for some in batches(len(places.index), _BATCH):
        latitude, longitude = places.latitude[some], places.longitude[some]
        nearest = cells_at(grid, latitude, longitude)
        corners, weights = np.zeros((len(nearest), 0), np.int64), np.zeros((len(nearest), 0))
        if method == "linear":
            corners, weights = grid.around(latitude, longitude)
            weights[nearest < 0] = 0
            corners = np.where(weights > 0, corners, nearest[:, None])  # so that none is read idly
        parts.append((nearest, corners, weights))
    return Stencil(*map(np.concatenate, zip(*parts, strict=True)))


def caps_of(grid: Grid, places: FoundCells, plain: Stencil) -> tuple[Ints, Stencil]:
    """Which places lie between a grid's last row and its pole, and a stencil for them.

    A pole has one value, which is the mean of four cells around it. `plain` keeps to the last
    row, and that is right for a wind, whose components at a pole do depend on the longitude.
    """
    shares, quarters = grid.towards_poles(places.latitude)
    which = np.flatnonzero((shares > 0) & (plain.nearest >= 0))
    share, quarters = shares[which, None], quarters[which]
    nearest, corners, weights = plain.nearest[which], plain.corners[which], plain.weights[which]
    nearest = np.where(share[:, 0] == 1, quarters[:, 0], nearest)
    if corners.shape[1]:
        corners = np.hstack([corners, quarters])
        weights = np.hstack([weights * (1 - share), share.repeat(4, axis=1) / 4])
    return which, Stencil(nearest, corners, weights)


def with_caps(plain: Stencil, which: Ints, caps: Stencil) -> Stencil:
    """One stencil, in which those places have the caps'."""
    if not len(which):
        return plain
    more = [(0, 0), (0, caps.corners.shape[1] - plain.corners.shape[1])]
    corners = np.pad(plain.corners, more, "edge")
    whole = Stencil(plain.nearest.copy(), corners, np.pad(plain.weights, more))
    for own, replacement in zip(whole, caps, strict=True):
        own[which] = replacement
    return whole


def blend_for(variable: Variable, blend: Blend) -> Blend:
    """The weights that suit the variable, of those that a site sent for its grid."""
    if blend.caps is None or turns_at_poles(variable):
        return blend
    if (caps := blend.caps).places is not blend.places:  # Once for all the series of a grid.
        which = np.frombuffer(caps.places.order or b"", "<i8")
        stencil = with_caps(_unpacked(blend), which, _unpacked(caps))
        blend.caps = _packed(blend.method, blend.places, stencil)
    return blend.caps


def select_to_interpolate(
    spec: GridSpec,
    feature: Feature,
    coordinates: Coordinates | None,
    how: Interpolation,
    partial: bool = False,
) -> tuple[Selection, Cells]:
    """As `select`, with the cells as they travel."""
    grid, strays = grids.get(spec, coordinates), None
    places, target = places_of(feature, how)
    plain = stencil_of(grid, places, how.method)
    if isinstance(feature, Points) and (outside := plain.nearest < 0).any():
        strays = strays_of(grid, spec.name, feature, outside, partial)
    which, caps = caps_of(grid, places, plain)
    read = [own.ravel() for stencil in (plain, caps) for own in stencil[:2]]
    index = distinct(np.concatenate(read))
    if not len(index := index[index >= 0]):
        raise nothing_inside(grid, spec.name, feature)
    numbers, latitude, longitude = (column.tobytes() for column in places)
    asked = Cells(len(places.index), numbers, latitude, longitude, grid=target)
    blend = _packed(how.method, asked, _in_columns(plain, index))
    del places, plain, read  # At the limit they take 400 MB.
    selection = Selection(*_located(grid, index), to_ranges(index), None, grid, strays)
    cells = selection.cells()
    cells.blend = blend
    if len(which):
        polar = Cells(len(which), b"", b"", b"", which.tobytes())
        blend.caps = _packed(how.method, polar, _in_columns(caps, index))
    return selection, cells


def _located(grid: Grid, index: Ints) -> FoundCells:
    found = FoundCells(index, np.empty(len(index)), np.empty(len(index)))
    for some in batches(len(index), _BATCH):
        _, found.latitude[some], found.longitude[some] = grid.at(index[some])
    return found


def _in_columns(stencil: Stencil, index: Ints) -> Stencil:
    nearest = np.where(stencil.nearest < 0, -1, index.searchsorted(stencil.nearest))
    return Stencil(nearest, index.searchsorted(stencil.corners), stencil.weights)


def _packed(method: str, places: Cells, stencil: Stencil) -> Blend:
    nearest, corners = (own.astype("<i4").tobytes() for own in stencil[:2])
    return Blend(method, places, nearest, corners, stencil.weights.tobytes())


def _unpacked(blend: Blend) -> Stencil:
    nearest = np.frombuffer(blend.nearest, "<i4")
    corners = np.frombuffer(blend.corners, "<i4").reshape(len(nearest), -1)
    return Stencil(nearest, corners, np.frombuffer(blend.weights).reshape(corners.shape))


def places_of(feature: Feature, how: Interpolation) -> tuple[FoundCells, GridSpec | None]:
    if how.grid is None:
        assert isinstance(feature, Points)
        latitude, longitude = feature.coordinates.T.copy()
        return FoundCells(np.full(len(latitude), -1), latitude, fold(longitude)), None
    target = target_grid(how.grid, feature)
    if isinstance(feature, Points):
        chosen = select(target, feature)
        places = FoundCells(chosen.index, chosen.latitude, chosen.longitude)
        return places.take(chosen.order if chosen.order is not None else slice(None)), None
    count = count_about(target, feature)
    check_limit(count, MAX_TARGETS, f"points of the grid {how.grid}", A_TARGET)
    places = cells_under(grids.get(target), feature)
    if not len(places.index):
        raise nothing_inside(grids.get(target), how.grid, feature)
    return places, target
