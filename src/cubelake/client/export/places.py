"""The horizontal axes of a Dataset: points, regions, a list of cells, or rows and columns."""

import math
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cubelake.client.export.cube import CellAxis
from cubelake.client.export.labels import place_labels
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.series import Series
from cubelake.geometry import is_points, needs_coordinates
from cubelake.geometry.arrays import batches
from cubelake.geometry.grids.base import FoundCells, Grid, Rectangle
from cubelake.geometry.outlines import voronoi_corners
from cubelake.geometry.patches import Patch, positions_in
from cubelake.geometry.selection import area_of, grids, is_line
from cubelake.geometry.sphere import fold, running_on, tidy
from cubelake.model.arrays import Floats, Ints

Coordinates = dict[str, tuple[Any, ...]]
HORIZONTAL = ("point", "cell", "region", "latitude", "longitude", "rlat", "rlon", "y", "x")
NORTH = {"standard_name": "latitude", "units": "degrees_north"}
EAST = {"standard_name": "longitude", "units": "degrees_east"}
INDEX = {"long_name": "the cell's place in the whole field"}
DISTANCE = {"long_name": "distance from the point to its cell", "units": "km"}
AREA = {"standard_name": "cell_area", "long_name": "area of the cell", "units": "m2"}
_BATCH = 1 << 18


@dataclass
class Places:
    sizes: dict[str, int]
    coordinates: Coordinates
    attributes: dict[str, str] = field(default_factory=dict)  # of every variable on them
    spots: Ints | None = None  # of the answer's cells in the flattened axes, unless in order

    @property
    def size(self) -> int:
        return math.prod(self.sizes.values())


def places_of(result: Extraction, cells: CellAxis) -> Places:
    first = next(iter(cells.grids.values()))
    if first.region and first.region.is_zonal and len(cells.parts) > 1:
        rows: Coordinates = {"latitude": ("cell", cells.joined("latitude"), NORTH)}
        return Places({"cell": cells.size}, rows | _grid_of_each(cells))
    if first.region and first.region.is_zonal:
        latitude = "latitude", first.latitude, NORTH | {"axis": "Y"}
        return Places({"latitude": cells.size}, {"latitude": latitude})
    if first.region:
        return _regions(first, cells)
    if result.feature is not None and is_points(result.feature):
        return _points(result, cells)
    west = west_of(result)
    if len(cells.parts) == 1 and getattr(result.feature, "kind", "") == "boundingbox":
        grid = _described(first)
        if grid and (rectangle := grid.rectangle()):
            return _box(grid, rectangle, first.index, west)
    return _listed(cells, west)


def west_of(result: Extraction) -> float:
    feature: Any = result.feature
    return 0.0 if feature is None or is_line(feature) else float(area_of(feature).bounds().west)


def _regions(first: Series, cells: CellAxis) -> Places:
    """An area without `by` is the one `cell`, which the Dataset then drops."""
    names = first.region and first.region.names
    across = "region" if names else "cell"
    coordinates: Coordinates = {
        "latitude": (across, first.latitude, NORTH),
        "longitude": (across, first.longitude, EAST),
    }
    if names:
        coordinates["region"] = ("region", np.array(names, object), {"long_name": "region"})
    return Places({across: cells.size}, coordinates)


def _points(result: Extraction, cells: CellAxis) -> Places:
    every = list(cells.grids.values())
    first = every[0]
    coordinates: Coordinates = {}
    if len(every) == 1 or first.interpolation:
        latitude, longitude = first.latitude, first.longitude
        if not first.interpolation:
            coordinates["cell_index"] = ("point", first.index, INDEX)
    else:  # Each grid has its own cell for a point.
        assert result.feature is not None
        latitude, longitude = result.feature.coordinates.T
        longitude = fold(longitude)
        for name, about in (
            ("latitude", {"long_name": "latitude of the cell", "units": "degree"}),
            ("longitude", {"long_name": "longitude of the cell", "units": "degree"}),
            ("index", INDEX),
        ):
            own = np.array([getattr(each, name) for each in every])
            coordinates[f"cell_{name}"] = (("grid", "point"), own, about)
    coordinates |= {"latitude": ("point", latitude, NORTH), "longitude": ("point", longitude, EAST)}
    if result.takes_valid_cells:
        apart = np.array([result.distance_km(each) for each in every])
        along = (("grid", "point"), apart) if len(every) > 1 else ("point", apart[0])
        coordinates["distance_km"] = (*along, DISTANCE)
    for name, labels in place_labels(result).items():
        coordinates[name] = ("point", np.array(labels, object), {"long_name": name})
    return Places({"point": cells.size}, coordinates)


def _grid_of_each(cells: CellAxis) -> Coordinates:
    names = np.array(list(cells.grids), object).repeat(cells.counts)
    return {"gridspec": ("cell", names, {"long_name": "cell's grid"})}


def _listed(cells: CellAxis, west: float) -> Places:
    longitude = running_on(cells.joined("longitude"), west)
    places = Places(
        {"cell": cells.size},
        {
            "latitude": ("cell", cells.joined("latitude"), NORTH),
            "longitude": ("cell", longitude, EAST),
            "cell_index": ("cell", cells.joined("index"), INDEX),
        },
    )
    if len(cells.parts) > 1:
        places.coordinates |= _grid_of_each(cells)
    corners: list[Any] = list(map(_corners, cells.parts))
    if all(own is not None for own in corners):
        most = max(own.shape[2] for own in corners)
        padded = [
            np.pad(own, [(0, 0), (0, 0), (0, most - own.shape[2])], "edge") for own in corners
        ]
        _add_corners(places, np.concatenate(padded, axis=1))
    areas: list[Any] = list(map(_areas, cells.parts))
    if all(own is not None for own in areas):
        _add_areas(places, np.concatenate(areas))
    return places


def _box(grid: Grid, whole: Rectangle, index: Ints, west: float) -> Places:
    """The rows and columns that hold the cells. On a turned or projected grid there are more."""
    row, column = grid.locate(index)
    column = column % len(whole.x)  # A meridian that is stored twice is given once.
    kept = (whole.rows >= row.min()) & (whole.rows <= row.max())
    if whole.mapping:
        columns = np.arange(column.min(), column.max() + 1)
        x = whole.x[columns]
    else:
        columns = np.unique(column)
        x = running_on(fold(whole.x[columns]), west)
        columns, x = columns[x.argsort()], np.sort(x)
    rows = whole.rows[kept]
    places = axes_of(Rectangle(rows, whole.y[kept], x, whole.mapping))
    across, shape = tuple(places.sizes), (len(rows), len(columns))
    spots = positions_in(rows, row) * len(columns) + positions_in(columns, column)
    places.spots = None if np.array_equal(spots, np.arange(places.size)) else spots
    found = grid.cells(rows.repeat(len(columns)), np.tile(columns, len(rows)))
    places.coordinates["cell_index"] = (across, found.index.reshape(shape), INDEX)
    _add_areas(places, grid.areas(found).reshape(shape))
    if not whole.mapping:
        north, _ = grid.corners(grid.cells(rows, np.zeros_like(rows)))
        edges = north[:, [0, 2] if rows[0] <= rows[-1] else [2, 0]]
        _, east = grid.corners(first := found.take(slice(1)))
        _add_bounds(places, "latitude", "bounds", edges)
        _add_bounds(places, "longitude", "bounds", x[:, None] + (east[:, :2] - first.longitude))
        return places
    places.coordinates["latitude"] = (across, found.latitude.reshape(shape), NORTH)
    longitude = running_on(found.longitude, west)
    places.coordinates["longitude"] = (across, longitude.reshape(shape), EAST)
    _add_corners(places, _corners_on(grid, found).reshape(2, *shape, -1))
    if len(index) < places.size:
        inside = np.isin(np.arange(places.size), spots).reshape(shape)
        places.coordinates["in_box"] = (
            across,
            inside,
            {"long_name": "whether the cell was asked for"},
        )
    return places


def axes_of(rectangle: Rectangle) -> Places:
    _, y, x, mapping = rectangle
    if not mapping:
        axes = {"latitude": (y, NORTH), "longitude": (x, EAST)}
    elif mapping.get("grid_mapping_name") == "rotated_latitude_longitude":
        axes = {
            "rlat": (y, {"standard_name": "grid_latitude", "units": "degrees"}),
            "rlon": (x, {"standard_name": "grid_longitude", "units": "degrees"}),
        }
    else:
        axes = {
            "y": (y, {"standard_name": "projection_y_coordinate", "units": "m"}),
            "x": (x, {"standard_name": "projection_x_coordinate", "units": "m"}),
        }
    places = Places({name: len(own) for name, (own, _) in axes.items()}, {})
    for (name, (values, about)), axis in zip(axes.items(), "YX", strict=True):
        places.coordinates[name] = (name, values, about | {"axis": axis})
    if mapping:
        places.coordinates["crs"] = ((), np.int32(0), mapping)
        places.attributes["grid_mapping"] = "crs"
    return places


def patch_of(series: Series) -> Patch | None:
    """None for points and regions, which are not an area's cells."""
    if series.region or not (series.cells and series.cells.grid):
        return None
    cells = FoundCells(series.index, series.latitude, series.longitude)
    return Patch(cells, series.cells.grid, series.cells.rim)


def _described(series: Series) -> Grid | None:
    spec = series.cells and series.cells.grid
    return None if not spec or needs_coordinates(spec) else grids.get(spec)


def _corners(series: Series) -> NDArray | None:
    """[latitude or longitude, cell, corner]"""
    found = FoundCells(series.index, series.latitude, series.longitude)
    if grid := _described(series):
        return _corners_on(grid, found)
    if series.cells is None or series.cells.rim is None:
        return None
    centres = np.concatenate([found[1:], np.frombuffer(series.cells.rim).reshape(2, -1)], axis=1)
    try:
        return np.array(voronoi_corners(centres[0], centres[1], len(found.index)))
    except ValueError:
        return None


def _corners_on(grid: Grid, cells: FoundCells) -> NDArray:
    parts = [grid.corners(cells.take(some)) for some in batches(len(cells.index), _BATCH)]
    return np.concatenate(parts, axis=1)


def _areas(series: Series) -> Floats | None:
    if grid := _described(series):
        return grid.areas(FoundCells(series.index, series.latitude, series.longitude))
    return np.frombuffer(series.cells.areas) if series.cells and series.cells.areas else None


def _add_corners(places: Places, corners: NDArray) -> None:
    centre = places.coordinates["longitude"][1][..., None]
    _add_bounds(places, "latitude", "corner", corners[0])
    _add_bounds(places, "longitude", "corner", centre + (corners[1] - centre + 180) % 360 - 180)


def _add_bounds(places: Places, name: str, last: str, bounds: Floats) -> None:
    across, values, about = places.coordinates[name]
    places.coordinates[name] = (across, values, about | {"bounds": f"{name}_bounds"})
    across = (across,) if isinstance(across, str) else across
    places.coordinates[f"{name}_bounds"] = ((*across, last), tidy(bounds))


def _add_areas(places: Places, areas: Floats) -> None:
    places.coordinates["cell_area"] = (tuple(places.sizes), areas, AREA)
    places.attributes["cell_measures"] = "area: cell_area"
