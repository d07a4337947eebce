"""A rectangle of cells on a map projection."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import pyproj

from cubelake.geometry.areas import Box
from cubelake.geometry.arrays import batches
from cubelake.geometry.grids.base import FoundCells, Lattice, Rectangle
from cubelake.geometry.grids.scanning import NORTHWARD, WESTWARD, Scan
from cubelake.geometry.grids.scattered import ScatteredGrid
from cubelake.geometry.grids.weights import between
from cubelake.geometry.sphere import fold, separation, tidy
from cubelake.model.arrays import Flags, Floats, Ints

_METRES_PER_DEGREE = 111_195
_CORNERS = np.array([[0, 0, 1, 1], [0, 1, 0, 1]])
_EDGE = 0.5 + 1e-6  # cells beyond the outermost centres that are still on the grid


class ProjectedGrid(ScatteredGrid, Lattice):
    def __init__(self, parameters: Mapping[str, Any]) -> None:
        self._columns, self._rows = parameters["ni"], parameters["nj"]
        self._dx, self._dy = parameters["dx"], parameters["dy"]
        if min(self._dx, self._dy) <= 0:
            raise ValueError("its cells have no size")
        super().__init__(self._columns * self._rows, min(self._dx, self._dy) / _METRES_PER_DEGREE)
        try:
            self._map = pyproj.Proj(parameters["projection"])
        except pyproj.exceptions.ProjError as error:
            raise ValueError(str(error)) from error
        mode = parameters["scan"]
        self._storage = Scan(mode, np.full(self._rows, self._columns))
        x, y = parameters.get("origin") or self._map(*parameters["first"][::-1])
        if not np.isfinite(x + y):
            raise ValueError("its first point is off its projection")
        self._left = x - (self._columns - 1) * self._dx if mode & WESTWARD else x
        self._bottom = y if mode & NORTHWARD else y - (self._rows - 1) * self._dy

    def cells(self, row: Ints, column: Ints) -> FoundCells:
        latitude, longitude = self._on_earth(row, column)
        return FoundCells(self._storage(row, column), tidy(latitude), fold(longitude))

    def _on_earth(self, row: Ints | Floats, column: Ints | Floats) -> tuple[Floats, Floats]:
        x, y = self._left + column * self._dx, self._bottom + row * self._dy
        # A hemisphere's corners can lie off the earth. As NaN, they are in no area.
        places = np.array(self._map(x, y, inverse=True)).reshape(2, *x.shape)
        longitude, latitude = np.where(np.isfinite(places), places, np.nan)
        return latitude, longitude

    def locate(self, index: Ints) -> tuple[Ints, Ints]:
        return self._storage.locate(index)

    def corners(self, cells: FoundCells) -> tuple[Floats, Floats]:
        row, column = (own[:, None] for own in self.locate(cells.index))
        return self._on_earth(
            row + np.array([-0.5, -0.5, 0.5, 0.5]), column + np.array([-0.5, 0.5, 0.5, -0.5])
        )

    def rectangle(self) -> Rectangle:
        rows, x = self._storage.stored_rows(), self._left + np.arange(self._columns) * self._dx
        return Rectangle(rows, self._bottom + rows * self._dy, x, self._map.crs.to_cf())

    def around(self, latitude: Floats, longitude: Floats) -> tuple[Ints, Floats]:
        u, v = self._on_map(latitude, longitude)
        row, across = between(np.arange(float(self._rows)), v)
        column, along = between(np.arange(float(self._columns)), u)
        index = self._storage(row[:, _CORNERS[0]], column[:, _CORNERS[1]])
        return index, across[:, _CORNERS[0]] * along[:, _CORNERS[1]]

    def everything(self) -> FoundCells:
        ordinals = np.arange(self.size)
        parts = batches(self.size, 1 << 18)
        return FoundCells.joined([self.cells(*divmod(ordinals[p], self._columns)) for p in parts])

    def nearest(self, latitude: Floats, longitude: Floats) -> tuple[FoundCells, Flags | None]:
        column, row = self._on_map(latitude, longitude)
        outside = (np.minimum(column, row) < -_EDGE) | (column > self._columns - 1 + _EDGE)
        outside |= row > self._rows - 1 + _EDGE
        # The map keeps shapes closely enough that the nearest is one of the four around a point.
        rows = (np.floor(row)[:, None] + _CORNERS[0]).clip(0, self._rows - 1)
        columns = (np.floor(column)[:, None] + _CORNERS[1]).clip(0, self._columns - 1)
        around = self.cells(rows.astype(np.int64).ravel(), columns.astype(np.int64).ravel())
        apart = separation(latitude.repeat(4), longitude.repeat(4), *around[1:])
        apart[np.isnan(apart)] = np.inf
        return around.take(np.arange(0, len(apart), 4) + apart.reshape(-1, 4).argmin(1)), outside

    def areas(self, cells: FoundCells) -> Floats:
        factors = self._map.get_factors(cells.longitude.tolist(), cells.latitude.tolist())
        return self._dx * self._dy / np.array(factors.areal_scale)

    def lattice(self) -> Lattice:
        return self

    def sheets(self) -> list[Box]:
        return [self.bounds()]

    def place(self, latitude: Floats, longitude: Floats, sheet: Ints) -> tuple[Floats, Floats]:
        column, row = self._on_map(latitude, longitude)
        return (column + 0.5).clip(-1, self._columns + 1), (row + 0.5).clip(-1, self._rows + 1)

    def centres(self, row: Ints, column: Ints, sheet: Ints) -> tuple[Floats, Floats]:
        there = (np.minimum(row, column) >= 0) & (row < self._rows) & (column < self._columns)
        cells = self.cells(row * there, column * there)
        return np.where(there, cells.latitude, np.nan), cells.longitude

    def _on_map(self, latitude: Floats, longitude: Floats) -> tuple[Floats, Floats]:
        """In columns and rows from the first centre."""
        # As lists, since pyproj mistakes an array of one element for a scalar.
        x, y = self._map(((longitude + 180) % 360 - 180).tolist(), latitude.tolist())
        column = np.nan_to_num((np.array(x) - self._left) / self._dx, nan=-1)
        return column, np.nan_to_num((np.array(y) - self._bottom) / self._dy, nan=-1)
