"""Weights of linear interpolation, from SciPy. It is loaded when first needed."""

import numpy as np

from cubelake.model.arrays import Floats, Ints

_ON_A_KNOT = 1e-9  # of a step


def between(knots: Floats, at: Floats) -> tuple[Ints, Floats]:
    """The two knots around each place, and their weights. Beyond an end, that knot has it all."""
    from scipy.interpolate import BSpline

    if len(knots) == 1 or not len(at):
        return np.zeros((len(at), 2), np.int64), np.full((len(at), 2), [1.0, 0.0])
    ends = np.concatenate([knots[:1], knots, knots[-1:]]).astype(np.float64)
    basis = BSpline.design_matrix(at.clip(ends[0], ends[-1]), ends, 1)
    return basis.indices.reshape(-1, 2).astype(np.int64), _snapped(basis.data.reshape(-1, 2))


def in_triangles(cells: Floats, places: Floats) -> tuple[Ints, Floats]:
    """The Delaunay triangle of cells around each place, and its corners' weights, which are NaN
    where there is none. All are unit vectors, and the cells are near the places.
    """
    from scipy.spatial import Delaunay, QhullError

    middle = places.mean(axis=0) / np.linalg.norm(places.mean(axis=0))
    plane = np.linalg.svd(middle[None])[2][1:].T
    # The stereographic projection keeps circles, so its triangles are those of the sphere.
    flat_cells, flat = (
        own @ plane / (1 + 1e-12 + own @ middle)[:, None] for own in (cells, places)
    )
    try:
        mesh = Delaunay(flat_cells)
    except QhullError:  # fewer than three cells, or all in a line
        return np.zeros((len(places), 3), np.int64), np.full((len(places), 3), np.nan)
    triangle = mesh.find_simplex(flat)
    corners = mesh.simplices[triangle].astype(np.int64)
    # In space, so that they do not depend on the middle.
    weights = np.linalg.solve(cells[corners].swapaxes(1, 2), places[:, :, None])[:, :, 0]
    weights[triangle < 0] = np.nan
    return corners, _snapped(weights / weights.sum(axis=1, keepdims=True))


def _snapped(weights: Floats) -> Floats:
    """So that a place on a cell's centre gets that cell's very value."""
    return np.where(weights < _ON_A_KNOT, 0.0, np.where(weights > 1 - _ON_A_KNOT, 1.0, weights))
