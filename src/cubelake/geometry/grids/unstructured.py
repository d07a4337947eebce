"""A grid that is only a list of cells, from a grid file."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.grids.base import FoundCells
from cubelake.geometry.grids.scattered import ScatteredGrid
from cubelake.geometry.grids.weights import in_triangles
from cubelake.geometry.sphere import EARTH_RADIUS, fold, to_vectors
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.model.caching import cached_property

# A point is off the grid when its nearest cell is further from it than from that cell's
# sixth neighbour. Six is the first ring of a hexagonal mesh, and more than that of the others.
_NEIGHBOURS = 6
_AROUND = 16  # nearest cells, among which are a point's triangle, and a cell's neighbours
_MOST_EARTHS = 1.1  # that all cells may cover. The parts of some grids overlap.
_SAME = 5e-5  # degrees, which is what float32 tells apart
_MOST_REPEATS = 4  # More cells with one centre lie at a pole, or have a fill value for it.


class UnstructuredGrid(ScatteredGrid):
    def __init__(self, size: int, *columns: Any) -> None:
        from scipy.spatial import KDTree

        latitude, longitude, *area = checked_columns(size, columns)
        self._cells = FoundCells(np.arange(size), latitude.clip(-90, 90), fold(longitude))
        self._area = area[0] if area else None
        self._tree = KDTree(to_vectors(*self._cells[1:]), balanced_tree=False)
        sample = np.arange(0, size, max(size // 256, 1))
        super().__init__(size, float(np.degrees(np.median(self._reach(sample)))) / 2)

    def _reach(self, index: Any) -> Floats:
        rank = min(_NEIGHBOURS + 1, max(self._tree.n, 2))
        return np.minimum(self._tree.query(self._tree.data[index], k=[rank])[0][:, 0], 2)

    @cached_property
    def spans_the_globe(self) -> bool:
        """It has cells all round, not only in the Arctic, and beyond 60° towards both poles."""
        _, latitude, longitude = self._cells
        is_round = len(np.unique(longitude[np.abs(latitude) < 45] // 30 % 12)) == 12
        return bool(is_round and latitude.min() < -60 and latitude.max() > 60)

    def everything(self) -> FoundCells:
        return self._cells

    def nearest(self, latitude: Floats, longitude: Floats) -> tuple[FoundCells, Flags | None]:
        chord, index = self._tree.query(to_vectors(latitude, longitude))
        return self._cells.take(index), chord > self._reach(index)

    def around(self, latitude: Floats, longitude: Floats) -> tuple[Ints, Floats]:
        """A point in no triangle, as along the grid's edge, takes its nearest cell."""
        places = to_vectors(latitude, longitude)
        near = self._near(places)
        index, weights = near[:, :1].repeat(3, 1), np.full((len(near), 3), [1.0, 0, 0])
        axis = np.abs(places).argmax(axis=1)
        face = 2 * axis + (places[np.arange(len(axis)), axis] > 0)  # of a cube
        for some in (np.flatnonzero(face == own) for own in np.unique(face)):
            cells = np.unique(near[some])
            corners, own = in_triangles(self._tree.data[cells], places[some])
            local = (cells[corners][:, :, None] == near[some][:, None]).any(axis=2).all(axis=1)
            good = local & np.isfinite(own).all(axis=1)
            index[some[good]], weights[some[good]] = cells[corners[good]], own[good]
        return index, weights

    def rim(self, index: Ints) -> FoundCells:
        """The other cells that border on these."""
        return self._cells.take(np.setdiff1d(self._near(self._tree.data[index]), index))

    def _near(self, places: Floats) -> Ints:
        return self._tree.query(places, list(range(1, min(_AROUND, self.size) + 1)))[1]

    def locate(self, index: Ints) -> tuple[Ints, Ints]:
        return np.zeros_like(index), index

    def cells(self, row: Ints, column: Ints) -> FoundCells:
        return self._cells.take(column)

    @property
    def has_areas(self) -> bool:
        return self._area is not None

    def areas(self, cells: FoundCells) -> Floats:
        return self._area_once[cells.index]

    @cached_property
    def _area_once(self) -> Floats:
        if self._area is None:
            raise BadRequest("the grid file has no cell areas, which an area mean or sum needs")
        once = np.where(repeated_cells(*self._cells[1:], self._area), 0.0, self._area)
        if (earths := once.sum() / (4 * np.pi * EARTH_RADIUS**2)) > _MOST_EARTHS:
            raise BadRequest(
                f"the areas in the grid file add up to {earths:.3g} Earths: ingest a file again"
                " with the true areas, by `--grid FILE --replace-grid`"
            )
        return once


def checked_columns(size: int, columns: Sequence[Any]) -> list[Floats]:
    """Latitudes, longitudes and perhaps areas."""
    names = "latitudes", "longitudes", "cell areas"
    checked = [_column(values, size, what) for values, what in zip(columns, names, strict=False)]
    if np.abs(checked[0]).max() > 90 + 1e-4:  # files hold float32 radians
        raise BadRequest("the grid file has latitudes outside -90 to 90; are two columns swapped?")
    if any(area.min() < 0 for area in checked[2:]):
        raise BadRequest("the grid file has negative cell areas")
    return checked


def _column(values: Any, size: int, what: str) -> Floats:
    column = np.asarray(values, dtype=np.float64).ravel()
    if len(column) != size:
        raise BadRequest(f"the grid file has {len(column):,} {what}, but the field {size:,} cells")
    if not np.isfinite(column).all():
        raise BadRequest(f"the grid file's {what} hold NaN or infinity")
    return column


def repeated_cells(latitude: Floats, longitude: Floats, area: Floats) -> Flags:
    """Finds the cells that a list of cells has twice, as NEMO's grids do at their sides and fold.

    Flags all but one of the cells that have the same centre and area.
    """
    north, east = latitude.round(5), (longitude + _SAME) % 360
    order = np.lexsort((east, north))
    order = order[(area[order] > 0) & (np.abs(north[order]) < 90 - _SAME)]
    is_new = (np.diff(north[order], prepend=np.inf) != 0) | (
        np.diff(east[order], prepend=0) > _SAME
    )
    place = is_new.cumsum()
    count = np.bincount(place)[place]
    shared = (count > 1) & (count <= _MOST_REPEATS)
    cells, place = order[shared], place[shared]
    cells = cells[np.lexsort((cells, place))]
    cells = cells[np.lexsort((_in_side_columns(cells, place, len(area)), place))]
    kept, repeated = cells[place.searchsorted(place)], np.zeros(len(area), bool)
    repeated[cells] = (cells != kept) & np.isclose(area[cells], area[kept], rtol=0.01)
    return repeated


def _in_side_columns(cells: np.ndarray, place: np.ndarray, size: int) -> Flags:
    """Models may leave those blank. Each repeats the cell that is a row less two cells away."""
    distances, counts = np.unique(np.diff(cells)[np.diff(place) == 0], return_counts=True)
    width = distances[counts.argmax()] + 2 if len(counts) else size
    return np.isin(cells % width, (0, width - 1)) & (2 * counts.max(initial=0) * width > size)
