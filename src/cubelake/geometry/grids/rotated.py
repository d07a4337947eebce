"""A table of rows on a sphere whose pole has been moved."""

import numpy as np

from cubelake.geometry.grids.base import Found
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.grids.scattered import ScatteredGrid
from cubelake.geometry.sphere import fold, tidy, to_degrees, to_vectors
from cubelake.model.arrays import Flags, Floats


class RotatedGrid(ScatteredGrid):
    def __init__(self, rows: RowGrid, south_pole: list[float], rotation: float) -> None:
        super().__init__(rows.size, rows.spacing)
        self._rows = rows
        # Like ecCodes, take the angle of rotation from the geographic longitude.
        tilt, turn = np.radians([90 + south_pole[0], south_pole[1] - rotation])
        tilting = [[np.cos(tilt), 0, -np.sin(tilt)], [0, 1, 0], [np.sin(tilt), 0, np.cos(tilt)]]
        turning = [[np.cos(turn), -np.sin(turn), 0], [np.sin(turn), np.cos(turn), 0], [0, 0, 1]]
        self._to_geographic = np.array(turning) @ np.array(tilting)

    def _geographic(self, cells: Found) -> Found:
        latitude, longitude = _turned(self._to_geographic, cells.latitude, cells.longitude)
        return Found(cells.index, tidy(latitude), fold(longitude))

    def everything(self) -> Found:
        return self._geographic(self._rows.everything())

    def nearest(self, latitude: Floats, longitude: Floats) -> tuple[Found, Flags | None]:
        cells, outside = self._rows.nearest(*_turned(self._to_geographic.T, latitude, longitude))
        return self._geographic(cells), outside

    def areas(self, cells: Found) -> Floats:
        return self._rows.areas_at(_turned(self._to_geographic.T, *cells[1:])[0])


def _turned(matrix: Floats, latitude: Floats, longitude: Floats) -> tuple[Floats, Floats]:
    # Unlike a matrix product, einsum gives a cell the same bits in a batch of any size.
    return to_degrees(np.einsum("ij,nj->ni", matrix, to_vectors(latitude, longitude)))
