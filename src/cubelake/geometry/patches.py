"""The cells of an answer, among which a client finds the cell of a place as a site would."""

from typing import NamedTuple

import numpy as np

from cubelake.geometry.grids.base import FoundCells, Grid
from cubelake.geometry.grids.cache import needs_coordinates
from cubelake.geometry.grids.unstructured import UnstructuredGrid
from cubelake.geometry.selection import grids
from cubelake.geometry.sphere import to_vectors
from cubelake.model.arrays import Floats, Ints
from cubelake.model.field import GridSpec

SAME_PLACE = 1e-7  # degrees, or about a centimetre


class Patch(NamedTuple):
    """Some cells of one grid."""

    cells: FoundCells
    spec: GridSpec
    rim: bytes | None = None  # as in Cells: the centres around those of an unstructured grid

    @property
    def grid(self) -> Grid:
        if not needs_coordinates(self.spec):
            return grids.get(self.spec)
        rim = np.frombuffer(self.rim or b"").reshape(2, -1)
        centres = np.concatenate([self.cells[1:], rim], axis=1)
        return UnstructuredGrid(centres.shape[1], *centres)

    def columns_at(self, latitude: Floats, longitude: Floats) -> Ints:
        """Where each point's own cell is among these. It is -1 if that cell is not one of them."""
        index = cells_at(self.grid, latitude, longitude)
        if needs_coordinates(self.spec):
            return np.where(index < len(self.cells.index), index, -1)
        return positions_in(self.cells.index, index)


def cells_at(grid: Grid, latitude: Floats, longitude: Floats) -> Ints:
    """The index of each point's cell, or -1 for a point that is off the grid."""
    cells, outside = grid.nearest(latitude, longitude)
    return cells.index if outside is None else np.where(outside, -1, cells.index)


def positions_in(listed: Ints, wanted: Ints) -> Ints:
    """Where each wanted number is in the list, or -1."""
    if not len(listed):
        return np.full(len(wanted), -1)
    order = listed.argsort(kind="stable")
    found = order[listed.searchsorted(wanted, sorter=order).clip(max=len(order) - 1)]
    return np.where(listed[found] == wanted, found, -1)


def nearest_within(
    centres: tuple[Floats, Floats], latitude: Floats, longitude: Floats, degrees: float
) -> Ints:
    """The nearest of the centres to each point, or -1 if it is more degrees of arc away."""
    from scipy.spatial import KDTree

    known = np.flatnonzero(np.isfinite(centres[0]))
    tree = KDTree(to_vectors(centres[0][known], centres[1][known]))
    chord = 2 * np.sin(np.radians(min(degrees + SAME_PLACE, 180)) / 2)
    found = tree.query(to_vectors(latitude, longitude), distance_upper_bound=chord)[1]
    return np.append(known, -1)[found]
