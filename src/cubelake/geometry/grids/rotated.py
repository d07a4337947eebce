"""A table of rows on a sphere whose pole has been moved."""

import numpy as np

from cubelake.geometry.areas import Box
from cubelake.geometry.grids.base import FoundCells, Lattice, Rectangle
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.grids.scattered import ScatteredGrid
from cubelake.geometry.sphere import EARTH_RADIUS, fold, tidy, to_degrees, to_vectors
from cubelake.model.arrays import Flags, Floats, Ints


class RotatedGrid(ScatteredGrid, Lattice):
    def __init__(self, rows: RowGrid, south_pole: list[float], rotation: float) -> None:
        super().__init__(rows.size, rows.spacing)
        self._rows, self.is_global = rows, rows.is_global
        # Like ecCodes, take the angle of rotation from the geographic longitude.
        tilt, turn = np.radians([90 + south_pole[0], south_pole[1] - rotation])
        tilting = [[np.cos(tilt), 0, -np.sin(tilt)], [0, 1, 0], [np.sin(tilt), 0, np.cos(tilt)]]
        turning = [[np.cos(turn), -np.sin(turn), 0], [np.sin(turn), np.cos(turn), 0], [0, 0, 1]]
        self._pole = -south_pole[0], (south_pole[1] - rotation) % 360 - 180
        self._to_geographic = np.array(turning) @ np.array(tilting)

    def _geographic(self, cells: FoundCells) -> FoundCells:
        latitude, longitude = _turned(self._to_geographic, cells.latitude, cells.longitude)
        return FoundCells(cells.index, tidy(latitude), fold(longitude))

    def everything(self) -> FoundCells:
        return self._geographic(self._rows.everything())

    def nearest(self, latitude: Floats, longitude: Floats) -> tuple[FoundCells, Flags | None]:
        cells, outside = self._rows.nearest(*_turned(self._to_geographic.T, latitude, longitude))
        return self._geographic(cells), outside

    def areas(self, cells: FoundCells) -> Floats:
        return self._rows.areas(
            FoundCells(cells.index, *_turned(self._to_geographic.T, *cells[1:]))
        )

    def around(self, latitude: Floats, longitude: Floats) -> tuple[Ints, Floats]:
        return self._rows.around(*_turned(self._to_geographic.T, latitude, longitude))

    def locate(self, index: Ints) -> tuple[Ints, Ints]:
        return self._rows.locate(index)

    def cells(self, row: Ints, column: Ints) -> FoundCells:
        return self._geographic(self._rows.cells(row, column))

    def corners(self, cells: FoundCells) -> tuple[Floats, Floats]:
        y, x = self._rows.corners(self._rows.at(cells.index))
        latitude, longitude = _turned(self._to_geographic, y.ravel(), x.ravel())
        return latitude.reshape(y.shape), longitude.reshape(y.shape)

    def rectangle(self) -> Rectangle | None:
        if (own := self._rows.rectangle()) is None:
            return None
        mapping = {
            "grid_mapping_name": "rotated_latitude_longitude",
            "grid_north_pole_latitude": self._pole[0],
            "grid_north_pole_longitude": self._pole[1],
            "earth_radius": EARTH_RADIUS,  # Without it, GDAL does not place the grid.
        }
        return own._replace(x=tidy(own.x - 360 * (own.x[0] >= 180)), mapping=mapping)

    def lattice(self) -> Lattice | None:
        """None if a shape could cross the turned grid's own seam."""
        box = self.bounds()
        return self if box.east - box.west < 360 and not self.is_global else None

    def sheets(self) -> list[Box]:
        return [self.bounds()]

    def place(self, latitude: Floats, longitude: Floats, sheet: Ints) -> tuple[Floats, Floats]:
        flat = self._rows.lattice()
        latitude, longitude = _turned(self._to_geographic.T, latitude, longitude)
        west = flat.sheets()[0].west
        return flat.place(latitude, west + (longitude - west) % 360, sheet)

    def along(self, u: Floats, row: Ints) -> Floats:
        return self._rows.lattice().along(u, row)

    def centres(self, row: Ints, column: Ints, sheet: Ints) -> tuple[Floats, Floats]:
        return _turned(self._to_geographic, *self._rows.lattice().centres(row, column, sheet))


def _turned(matrix: Floats, latitude: Floats, longitude: Floats) -> tuple[Floats, Floats]:
    # Unlike a matrix product, einsum gives a cell the same bits in a batch of any size.
    return to_degrees(np.einsum("ij,nj->ni", matrix, to_vectors(latitude, longitude)))
