"""The cells that a feature takes from a grid."""

from dataclasses import dataclass

import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.areas import Area, Corridor, Discs, Outline
from cubelake.geometry.arrays import to_ranges
from cubelake.geometry.features import (
    LAT,
    LON,
    ON_MAP,
    Circles,
    Feature,
    Points,
    Polygons,
    Trajectory,
)
from cubelake.geometry.grids.base import FoundCells, Grid
from cubelake.geometry.grids.cache import Coordinates, GridCache
from cubelake.geometry.grids.unstructured import UnstructuredGrid
from cubelake.geometry.sphere import fold, separation
from cubelake.geometry.trajectory import sample_path
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.model.field import GridSpec
from cubelake.protocol.answer import Cells

grids = GridCache()
MOST_OUTLINED = 1_000_000  # cells of an unstructured grid whose neighbours are sent along
_MOST_NAMED = 10  # points in a refusal


class OffGrid(BadRequest):
    """The feature takes no cell of one grid, or has points beyond it. It may fit another."""


@dataclass(frozen=True, slots=True, eq=False)
class Selection:
    """Distinct cells in storage order."""

    index: Ints
    latitude: Floats
    longitude: Floats  # in [0, 360)
    ranges: Ints  # `index` as rows of [start, stop)
    order: Ints | None  # for each point asked, its place in `index`; None for an area
    grid: Grid
    strays: Cells | None = None  # the points that are off the grid, which follow `index`

    def weights(self) -> Floats:
        """The cells' areas in m². They depend on the grid and the cell, never the feature."""
        return self.grid.weights(FoundCells(self.index, self.latitude, self.longitude))

    def cells(self) -> Cells:
        return Cells(
            len(self.index),
            self.index.tobytes(),
            self.latitude.tobytes(),
            self.longitude.tobytes(),
            None if self.order is None else self.order.tobytes(),
            strays=self.strays,
        )

    def described(self, spec: GridSpec) -> Cells:
        """With what a client needs to tell an area's rows, corners and cell areas."""
        cells = self.cells()
        if self.order is None:
            cells.grid = spec
            if isinstance(self.grid, UnstructuredGrid):
                cells.areas = self.weights().tobytes() if self.grid.has_areas else None
                if cells.count <= MOST_OUTLINED:
                    cells.rim = np.stack(self.grid.rim(self.index)[1:]).tobytes()
        return cells


def select(
    grid: GridSpec, feature: Feature, coordinates: Coordinates | None = None, partial: bool = False
) -> Selection:
    """The cells of `grid` that `feature` takes. Thread-safe.

    A grid that `needs_coordinates` takes them as (latitude, longitude), with cell areas as an
    optional third array. Its search tree is kept while the same array objects are passed.
    With `partial`, some points may be off the grid.
    """
    placed = grids.get(grid, coordinates)
    if isinstance(feature, Points):
        return _at_points(
            placed, grid.name, feature.on(grid.name) if feature.moved else feature, partial
        )
    cells = cells_under(placed, feature)
    if not len(cells.index):
        raise nothing_inside(placed, grid.name, feature)
    return Selection(*cells, to_ranges(cells.index), None, placed)


def _at_points(grid: Grid, name: str, feature: Points, partial: bool) -> Selection:
    cells, outside = grid.nearest(*feature.coordinates.T)
    if outside is None or not outside.any():
        cells, order = _distinct(cells)
        return Selection(*cells, to_ranges(cells.index), order, grid)
    strays = strays_of(grid, name, feature, outside, partial)
    order = np.empty(len(outside), np.int64)
    cells, order[~outside] = _distinct(cells.take(~outside))
    order[outside] = len(cells.index) + np.arange(strays.count)
    return Selection(*cells, to_ranges(cells.index), order, grid, strays)


def cells_under(grid: Grid, feature: Polygons | Circles | Trajectory) -> FoundCells:
    if is_line(feature):
        assert isinstance(feature, Trajectory)
        passed, outside = grid.nearest(*sample_path(feature, grid.spacing).T)
        return _distinct(passed if outside is None else passed.take(~outside))[0]
    cells = grid.inside(area_of(feature))
    return cells.take(cells.index.argsort())


def is_line(feature: Feature) -> bool:
    return isinstance(feature, Trajectory) and feature.inflation is None


def _distinct(cells: FoundCells) -> tuple[FoundCells, Ints]:
    if len(cells.index) == 1:
        return cells, np.zeros(1, dtype=np.int64)
    _, first, order = np.unique(cells.index, return_index=True, return_inverse=True)
    return cells.take(first), order


def area_of(feature: Polygons | Circles | Trajectory) -> Area:
    if isinstance(feature, Circles):
        return Discs(feature.coordinates, feature.radius)
    if isinstance(feature, Polygons):
        lengths = np.frombuffer(feature.ring_lengths, np.int32).astype(np.int64)
        parts = np.frombuffer(feature.ring_parts, np.int32).astype(np.int64)
        return Outline(feature.coordinates, lengths, parts)
    starts, ends = feature.segments()
    half = np.array(feature.inflation)[ON_MAP]
    return Corridor(starts[:, ON_MAP], ends[:, ON_MAP], half, feature.inflate == "round")


def strays_of(grid: Grid, name: str, feature: Points, outside: Flags, partial: bool) -> Cells:
    """The points that are `outside`, as they travel. Raises OffGrid if they cannot be left out."""
    numbers, points = np.flatnonzero(outside), feature.coordinates
    latitude, longitude = points[numbers].T
    if partial and not outside.all():
        columns = np.full(len(numbers), -1), latitude, fold(longitude), numbers
        index, north, east, order = (column.tobytes() for column in columns)
        return Cells(len(numbers), index, north, east, order)
    first, *others = (_called(feature, number) for number in numbers[:_MOST_NAMED].tolist())
    further = ", ".join(others + ["..."] * (len(numbers) > _MOST_NAMED))
    cell = grid.nearest(latitude[:1], longitude[:1])[0]
    raise OffGrid(
        f"point {first} ({_place(latitude[0], longitude[0])}) is outside the regional grid {name}"
        + (f", as are {len(numbers) - 1:,} more ({further})" if others else "")
        + f"; the nearest cell is at {_place(cell.latitude[0], cell.longitude[0])}"
        + ("" if outside.all() else "; a partial answer has the other points, and lists these")
        + _swap_hint(grid, points)
    )


def _called(feature: Points, number: int) -> str:
    labels = feature.ids or feature.names
    return repr(labels[number]) if labels and labels[number] else str(number + 1)


def nothing_inside(grid: Grid, name: str, feature: Feature) -> OffGrid:
    vertices = feature.coordinates[:, ON_MAP]
    vertices = vertices[:: max(len(vertices) // 1024, 1)]
    # The vertex closest to a cell, for a shape of many parts has nothing at its middle.
    cells, outside = grid.nearest(*vertices.T)
    best = separation(vertices[:, LAT], vertices[:, LON], cells.latitude, cells.longitude).argmin()
    off_grid = outside is not None and outside.all()
    remedy = ", which a point feature would take"
    if feature.kind == "polygon":
        remedy += ". For a mean over parts of cells, give `reduce` weights=fraction"
    return OffGrid(
        f"the {feature.kind} holds no cell centre of grid {name}; the nearest is cell "
        f"{cells.index[best]} at {_place(cells.latitude[best], cells.longitude[best])}"
        + (_swap_hint(grid, vertices) if off_grid else remedy)
    )


def _swap_hint(grid: Grid, points: Floats) -> str:
    if np.abs(points[:, LON]).max() > 90:
        return ""
    _, outside = grid.nearest(points[:, LON], points[:, LAT])
    fits = outside is None or not outside.any()
    return "; are latitude and longitude swapped? That would be on the grid" if fits else ""


def _place(latitude: float, longitude: float) -> str:
    return f"latitude {round(latitude, 6):.10g}, longitude {round(longitude, 6):.10g}"
