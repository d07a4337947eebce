"""Cells' areas from their corners, as far as their centres bear those out."""

import logging

import numpy as np
from numpy.typing import NDArray

from cubelake.errors import BadRequest
from cubelake.geometry.sphere import EARTH_RADIUS, to_vectors
from cubelake.model.arrays import Flags, Floats

log = logging.getLogger(__name__)
_NEAR = 8  # centres, within a few times whose distance from a corner its own centre must lie
_FEW_TIMES = 4
_CROSSED = 1.2  # A cell grows by more than this if crossed edges are uncrossed.
_LEAST_SHARE, _MOST_SHARE = 1e-5, 10  # of its spacing, in a cell's area. Grids may be thinned.
_REMEDY = "correct them, or drop the attribute `bounds` and give the areas by `--grid FILE`"


def of_corners(name: str, centres: list[Floats], ends: list[NDArray], shape: list[int]) -> Floats:
    """Both lists have latitudes and longitudes. `shape` is that of the grid."""
    corners = to_vectors(*(own.reshape(len(centres[0]), -1).astype(float) for own in ends))
    areas, misplaced = within(corners), _misplaced(to_vectors(*centres), corners)
    if corners.shape[1] > 3:
        uncrossed = within(_in_turn(corners))
        areas = np.where(uncrossed > _CROSSED * areas, uncrossed, areas)
    if not misplaced.any():
        return areas
    misplaced |= misplaced.mean() > 0.5  # Then the others are near by chance.
    fault = f"the bounds of {name} put corners of {misplaced.sum():,} cells far from those cells"
    if not np.isfinite(spaced := of_spacing(centres, shape))[misplaced].all():
        raise BadRequest(f"{fault}: {_REMEDY}")
    log.warning("%s, which take their areas from the spacing of their centres", fault)
    return np.where(misplaced, spaced, areas)


def of_rectangle(name: str, centres: list[NDArray], ends: list[NDArray]) -> Floats:
    """Of cells between parallels and meridians."""
    for middle, own in zip(centres, ends, strict=True):
        apart = np.unwrap(own, period=360) - middle[:, None]
        apart -= 360 * np.rint(apart.mean(axis=1, keepdims=True) / 360)
        if (np.abs(apart).min(axis=1) > np.ptp(apart, axis=1) + 1e-3).any():
            raise BadRequest(f"the cells of {name} lie far outside their own bounds: {_REMEDY}")
    heights = np.ptp(np.sin(np.radians(ends[0], dtype=np.float64)), axis=1)
    widths = np.radians(np.ptp(np.unwrap(ends[1], period=360), axis=1), dtype=np.float64)
    return np.outer(heights, widths) * EARTH_RADIUS**2


def of_spacing(centres: list[Floats], shape: list[int]) -> Floats:
    """Each cell reaches halfway to its neighbours. NaN unless they lie in rows and columns."""
    if len(shape) != 2 or min(shape) < 2:
        return np.full(len(centres[0]), np.nan)
    sides = np.gradient(to_vectors(*centres).reshape(*shape, 3), axis=(0, 1))
    return np.ravel(np.linalg.norm(np.cross(*sides), axis=-1) * EARTH_RADIUS**2)


def check_against_spacing(name: str, stated: Floats, centres: list[Floats]) -> None:
    spaced = of_spacing(centres, [*stated.shape])
    known = (stated.ravel() > 0) & (spaced > 0)
    ratio = np.median(stated.ravel()[known] / spaced[known]) if known.any() else 1
    if not _LEAST_SHARE < ratio < _MOST_SHARE:
        raise BadRequest(
            f"{name} gives the cells {ratio:.2g} times the area that their spacing does: correct"
            " its `units`, or drop it"
        )


def within(corners: Floats) -> Floats:
    """Of [cell, corner, axis] polygons of great circles, as fans of triangles. Some may be NaN."""
    areas = np.zeros(len(corners))
    first, second, *others = corners.swapaxes(0, 1)
    for third in others:
        volume = np.vecdot(first, np.cross(second - first, third - first))
        cosines = np.vecdot(first, second) + np.vecdot(second, third) + np.vecdot(third, first)
        areas, second = areas + np.nan_to_num(2 * np.arctan2(volume, 1 + cosines)), third
    return np.abs(areas) * EARTH_RADIUS**2


def _in_turn(corners: Floats) -> Floats:
    """Sorted by their direction from their mean, and the missing ones last."""
    middle = np.nanmean(corners, axis=1, keepdims=True)
    rays = corners - middle
    turns = np.arctan2(np.vecdot(np.cross(rays[:, :1], rays), middle), np.vecdot(rays[:, :1], rays))
    return np.take_along_axis(corners, turns.argsort(axis=1)[..., None], axis=1)


def _misplaced(centres: Floats, corners: Floats) -> Flags:
    """Flags the cells that have a corner among other cells, or far from all."""
    from scipy.spatial import KDTree

    lengths = np.nan_to_num(np.linalg.norm(rays := corners - centres[:, None], axis=-1))
    lopsided = np.linalg.norm(np.nanmean(rays, axis=1), axis=-1) > lengths.max(axis=1) / 8
    if lopsided.any():
        tree = KDTree(centres[np.isfinite(centres[:, 0])], balanced_tree=False)
        widest = tree.query(tree.data[:: 1 + tree.n // 10_000], [_NEAR])[0].max()
        near = tree.query(np.nan_to_num(corners[lopsided]), [_NEAR], distance_upper_bound=widest)[0]
        allowed = _FEW_TIMES * np.minimum(near[..., 0], widest)
        lopsided[lopsided] = (lengths[lopsided] > allowed).any(axis=1)
    return np.asarray(lopsided)
