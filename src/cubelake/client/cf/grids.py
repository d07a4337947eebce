"""Where a variable's cells lie. What fits no template is a list of cells, with a grid file."""

import re
from collections.abc import Callable
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cubelake.client.cf import areas, templates
from cubelake.client.cf.opening import Source
from cubelake.client.cf.templates import GridKeys
from cubelake.client.inputs.gridfiles import read_grid_file
from cubelake.client.inputs.units import check_square_metres, factor_of
from cubelake.errors import BadRequest
from cubelake.geometry.grids.healpix import healpix_grid
from cubelake.geometry.grids.unstructured import checked_columns
from cubelake.geometry.sphere import EARTH_RADIUS, degrees_apart, to_vectors
from cubelake.model.arrays import Flags, Floats
from cubelake.model.field import GridSpec

_NAMES = {"latitude": ("lat", "nav_lat", "clat"), "longitude": ("lon", "nav_lon", "clon")}
_WAYS = {"latitude": ("north", "n", "south", "s"), "longitude": ("east", "e", "west", "w")}
_WAY = re.compile(r"(?:deg(?:rees?+)?+|°)[_ ]*(\w+)")
_PLANE_AXES = {"Y": ("grid_latitude", "projection_y_coordinate", "rlat")}
_PLANE_AXES |= {"X": ("grid_longitude", "projection_x_coordinate", "rlon")}
_ROTATED = "rotated_latitude_longitude"
_UNWRITTEN = 1e19  # and above, as fill values are
_NO_FALSE_ORIGIN = 1e8  # metres. The zones of Gauss and Krüger reach 6e7.
_MAPPING_HOLDS = 0.01  # degrees within which a grid mapping must give the file's own coordinates


class Grid(NamedTuple):
    dimensions: tuple[str, ...]  # in the order in which its cells are stored
    keys: GridKeys
    columns: tuple[Floats, ...] = ()  # of its grid file: latitudes, longitudes and perhaps areas
    placed: Flags | None = None  # which of the file's cells it has, if some have no coordinates


class Grids:
    """Those of one source. Variables with the same coordinates share the work."""

    def __init__(
        self, source: Source, grid_file: Path | None, *, is_grid_file: bool = False
    ) -> None:
        self._source, self._grid_file = source, grid_file
        self._keeps_own_areas = not (grid_file or is_grid_file)
        self._known: dict[object, Grid | None] = {}
        self.misfits: list[str] = []  # why the grid file is not that of some variables
        self.has_used_file = False

    def of(self, name: str) -> Grid | None:
        """None if nothing places the variable's cells."""
        source = self._source
        places = _coordinate(source, name, "latitude"), _coordinate(source, name, "longitude")
        about = (source.text(name, own) for own in ("grid_mapping", "cell_measures"))
        if (alike := (places, *about, source.variables[name].dims)) not in self._known:
            self._known[alike] = self._find(name, *places)
        return self._known[alike]

    def _find(self, name: str, north: str | None, east: str | None) -> Grid | None:
        source = self._source
        mapped = _by_mapping(source, name, is_alone=not (north and east))
        if north and east:
            _refuse_doubtful_axes(source, name, north, east)
            grid: Grid | None = _by_coordinates(source, north, east, mapped)
        else:
            grid = mapped or self._by_grid_file(name)
        if not grid or grid.keys:
            return grid and grid._replace(columns=())
        if own := self._own_areas(name, north, grid):
            return _placed_cells(grid, *grid.columns[:2], *own, by_areas=True)
        columns = *grid.columns[:2], *(_stated_areas(source, name, grid) or grid.columns[2:])
        return _placed_cells(grid, *columns)

    def _own_areas(self, name: str, north: str | None, grid: Grid) -> list[Floats]:
        """Those that come with the data. Models that share coordinates may mask other cells."""
        source = self._source
        data = [own for own in source.variables if source.text(own, "standard_name") != "cell_area"]
        measured = (own for own in [name, *data] if source.text(own, "cell_measures"))
        alike = (own for own in measured if _coordinate(source, own, "latitude") == north)
        found = filter(None, (_stated_areas(source, own, grid) for own in alike))
        return next(found, []) if self._keeps_own_areas and name in data else []

    def _by_grid_file(self, name: str) -> Grid | None:
        """The cells are along the variable's last dimension, or its last two."""
        variable, causes = self._source.variables[name], []
        uuid = str(self._source.attributes.get("uuidOfHGrid", "")).replace("-", "").lower()
        for count in range(1, min(variable.ndim, 2) + 1) if self._grid_file else ():
            spec = GridSpec(name, "", int(np.prod(variable.shape[-count:])), {"uuid": uuid})
            try:
                columns = read_grid_file(Path(self._grid_file or ""), spec)
                self.has_used_file = True
                return Grid(tuple(map(str, variable.dims[-count:])), {}, tuple(columns))
            except BadRequest as error:
                causes.append(str(error))
        self.misfits += dict.fromkeys(causes)
        return None


def _placed_cells(grid: Grid, *columns: NDArray, by_areas: bool = False) -> Grid:
    """An ocean model may give no coordinates for land. Those cells are left out."""
    placed = np.isfinite(columns[0] + columns[1])
    if placed.all() or not placed.any():
        return listed(grid.dimensions, *columns, by_areas=by_areas)
    kept = (column.ravel()[placed] for column in columns)
    return listed(grid.dimensions, *kept, by_areas=by_areas)._replace(placed=placed)


def named_apart(grid: Grid, label: str | None) -> Grid:
    """So that the same coordinates can have another grid file."""
    if not (label and (uuid := grid.keys.get("uuidOfHGrid"))):
        return grid
    uuid = sha256(f"{uuid} {label}".encode()).hexdigest()[:32]
    return grid._replace(keys=grid.keys | {"uuidOfHGrid": uuid})


def listed(dimensions: tuple[str, ...], *columns: NDArray, by_areas: bool = False) -> Grid:
    """Equal coordinates give one name, whatever file they came in. `by_areas`, those count too."""
    checked = checked_columns(columns[0].size, columns)
    named_by = [checked[0], checked[1] % 360, *(checked[2:] if by_areas else ())]
    places = np.array(named_by, np.float32) + np.float32(0)
    keys: GridKeys = {"gridType": "unstructured_grid", "numberOfDataPoints": len(checked[0])}
    keys |= {"uuidOfHGrid": sha256(places.tobytes()).hexdigest()[:32]}
    return Grid(dimensions, keys, tuple(checked))


def _coordinate(source: Source, name: str, kind: str) -> str | None:
    """One that the variable names, or else the only one that fits it, as in a UGRID mesh."""

    def is_it(own: str) -> bool:
        if standard_name := source.text(own, "standard_name"):
            return standard_name == kind
        is_named_so = _way(source, own) in _WAYS[kind] or own.lower() in (kind, *_NAMES[kind])
        return is_named_so and own not in ("rlat", "rlon")

    dimensions = source.variables[name].dims
    others = (one for one, own in source.variables.items() if own.ndim and one != name)
    found = list(filter(is_it, source.coordinates_of(name))) or [
        own for own in others if source.lies_along(own, dimensions) and is_it(own)
    ]
    if len(found) > 1:  # A curvilinear grid's axes may have nominal degrees.
        found = [own for own in found if source.variables[own].ndim > 1]
    return found[0] if len(found) == 1 else None


def _way(source: Source, name: str) -> str:
    found = _WAY.fullmatch(source.text(name, "units").lower())
    return found[1] if found else ""


def _refuse_doubtful_axes(source: Source, name: str, north: str, east: str) -> None:
    """A mapping may have outlived a regridding, or the axes may lack their standard names."""
    mapping = source.text(name, "grid_mapping").partition(":")[0]
    is_turned = (
        mapping in source.variables and source.text(mapping, "grid_mapping_name") == _ROTATED
    )
    are_axes = source.variables[north].dims != source.variables[east].dims
    if is_turned and are_axes and (north == "rlat" or not source.text(north, "standard_name")):
        raise BadRequest(
            f"{name} names a rotated pole, but {north} and {east} pass for true degrees: give them"
            " the standard names grid_latitude and grid_longitude, or drop its `grid_mapping`"
        )


def _by_coordinates(source: Source, north: str, east: str, mapped: Grid | None) -> Grid:
    latitude, longitude = (_degrees(source, own, source.take(own)) for own in (north, east))
    latitude, longitude = _timeless(source, north, latitude), _timeless(source, east, longitude)
    sizes = {**latitude.sizes, **longitude.sizes}
    dimensions, is_rectangle = tuple(map(str, sizes)), latitude.ndim == longitude.ndim < len(sizes)
    found = ((own, source.bounds_of(own)) for own in (north, east))
    bounds = [_degrees(source, own, ends).values for own, ends in found if ends is not None]
    if is_rectangle and all(np.isfinite(own).all() for own in (latitude, longitude)):
        keys = templates.rectangle(latitude.values, longitude.values)
        if keys and all(map(_touch, bounds)):
            return Grid(dimensions, keys)
    columns = [
        own.set_dims(sizes).values.astype(np.float64).ravel() for own in (latitude, longitude)
    ]
    shape = [*sizes.values()]
    if mapped and mapped.dimensions == dimensions and mapped.columns:
        holds = (degrees_apart(*mapped.columns[:2], *columns) < _MAPPING_HOLDS).all()
        if holds and mapped.keys:
            return mapped
        if holds:
            columns += mapped.columns[2:]
        elif np.isfinite(spaced := areas.of_spacing(columns, shape)).all():
            columns.append(spaced)
    if len(dimensions) == 1 and (keys := templates.healpix_at(*columns[:2])):
        return Grid(dimensions, keys)
    if len(bounds) == 2 and is_rectangle:
        axes = [latitude.values, longitude.values]
        columns[2:] = [areas.of_rectangle(f"{north} and {east}", axes, bounds)]
    elif len(bounds) == 2 and bounds[0].shape == bounds[1].shape and bounds[0].shape[-1] > 2:
        columns[2:] = [areas.of_corners(f"{north} and {east}", columns[:2], bounds, shape)]
    return Grid(dimensions, {}, tuple(columns))


def _timeless(source: Source, name: str, degrees: xr.Variable) -> xr.Variable:
    """WRF repeats the coordinates of its rows and columns at every time."""
    if degrees.ndim != 3 or str(degrees.dims[0]).lower() != "time":
        return degrees
    if not degrees.broadcast_equals(degrees[0]):
        raise BadRequest(f"{name} changes with time: ingest each place of a moving grid by itself")
    return degrees[0]


def _degrees(source: Source, name: str, variable: xr.Variable) -> xr.Variable:
    is_radians = source.text(name, "units").lower().startswith("rad")
    values = (
        variable.where(abs(variable) < _UNWRITTEN).values
        if variable.dtype.kind == "f"
        else variable.values
    )
    if _way(source, name) in ("south", "s", "west", "w"):
        values = 0.0 - values
    return xr.Variable(variable.dims, np.degrees(values, dtype=float) if is_radians else values)


def _touch(bounds: NDArray) -> bool:
    """Whether each cell along an axis borders on the next, unlike those of a thinned grid."""
    apart = (bounds[1:, :, None] - bounds[:-1, None] + 180) % 360 - 180
    return bool((np.abs(apart).min(axis=(1, 2)) < _MAPPING_HOLDS).all())


def _stated_areas(source: Source, name: str, grid: Grid) -> list[Floats]:
    """Those that the variable is, or that its `cell_measures` name in the same file."""
    measure = (source.text(name, "cell_measures").partition("area:")[2].split() or [""])[0]
    own = name if source.text(name, "standard_name") == "cell_area" else measure
    if own not in source.variables or set(source.variables[own].dims) != set(grid.dimensions):
        return []
    stated = source.take(own).transpose(*grid.dimensions).values.astype(np.float64)
    if not source.text(own, "units"):
        check_square_metres(own, grid.columns[0], grid.columns[1], stated)
    stated = np.nan_to_num(stated) * factor_of(source.text(own, "units"), "area", own)
    areas.check_against_spacing(own, stated, [*grid.columns[:2]])
    return [stated]


def _by_mapping(source: Source, name: str, *, is_alone: bool) -> Grid | None:
    """A rotated grid has its keys and its cells, so that those can be compared with the file's."""
    import pyproj

    mapping = source.text(name, "grid_mapping").partition(":")[0]
    if mapping not in source.variables:
        return None
    about, variable = source.take(mapping).attrs, source.variables[name]
    if about.get("grid_mapping_name") == "healpix" and variable.ndim:
        return _healpix(source, name, about, is_alone=is_alone)
    y, x = (_plane_axis(source, name, axis) for axis in _PLANE_AXES)
    if not (x and y) or about.get("grid_mapping_name") == "latitude_longitude":
        return None
    system = pyproj.CRS.from_cf(about)
    # A projection's own angles may be grads, or count from another meridian than Greenwich's.
    target = "EPSG:4326" if system.is_projected else system.source_crs or system
    to_degrees = pyproj.Transformer.from_crs(system, target, always_xy=True)
    rows, columns = (source.take(own).values for own in (y, x))
    keys = about.get("grid_mapping_name") == _ROTATED and templates.rotated(rows, columns, about)
    units, scale = source.text(x, "units"), 1.0
    if system.is_projected and units:
        scale = factor_of(units, "length", x) / system.axis_info[0].unit_conversion_factor
    if system.is_projected and is_alone and about.keys().isdisjoint(("crs_wkt", "spatial_ref")):
        _check_lengths(x, units, about)
    axes = rows.astype(np.float64) * scale, columns.astype(np.float64) * scale
    dimensions = tuple(str(source.variables[own].dims[0]) for own in (y, x))
    return Grid(dimensions, keys or {}, _cells_on_plane(to_degrees.transform, *axes))


def _check_lengths(x: str, units: str, mapping: dict) -> None:
    """CF has a false origin in the units of x, but pyproj and many files have it in metres."""
    if not units:
        raise BadRequest(f"{x} has no units, so nothing places the cells")
    origin = max(np.abs(mapping.get(f"false_{way}", 0)).max() for way in ("easting", "northing"))
    metres = factor_of(units, "length", x)
    if metres != 1 and 0 < origin * metres < _NO_FALSE_ORIGIN:
        raise BadRequest(
            f"false_easting and false_northing may be in metres or in {units}, as {x} is: give"
            " them all in metres, or add latitudes and longitudes"
        )


def _healpix(source: Source, name: str, about: dict, *, is_alone: bool) -> Grid | None:
    """Some cells of a level, or all in another order, are a list."""
    cells, size = list(source.variables[name].sizes.items())[-1]
    along = [own for own in source.coordinates_of(name) if source.variables[own].dims == (cells,)]
    named = [own for own in along if "healpix_index" in (own, source.text(own, "standard_name"))]
    numbers = next((source.take(own).values for own in [*named, cells] if own in along), None)
    level = about.get("refinement_level", about.get("healpix_level"))
    nside = int(about.get("healpix_nside", 0) if level is None else 2 ** int(level))
    whole = 12 * nside**2 or size
    keys = templates.healpix(whole, str(about.get("indexing_scheme", about.get("healpix_order"))))
    if keys and whole == size and (numbers is None or np.array_equal(numbers, np.arange(size))):
        return Grid((str(cells),), keys)
    are_whole = numbers is not None and numbers.dtype.kind in "iuf" and not (numbers % 1).any()
    if (
        keys
        and nside
        and numbers is not None
        and are_whole
        and 0 <= numbers.min() <= numbers.max() < whole
    ):
        found = healpix_grid(nside, str(keys["orderingConvention"])).at(numbers.astype(np.int64))
        each = np.full(size, 4 * np.pi * EARTH_RADIUS**2 / whole)
        return Grid((str(cells),), {}, (found.latitude, found.longitude, each))
    if keys and is_alone:
        raise BadRequest(
            f"the {size:,} cells of {name} do not fit its HEALPix mapping: correct its"
            " `refinement_level` or `healpix_nside`, or number them from 0 in a `healpix_index`"
        )
    return None


def _plane_axis(source: Source, name: str, axis: str) -> str | None:
    for own in source.coordinates_of(name):
        is_it = (source.text(own, "standard_name") or own) in _PLANE_AXES[axis]
        if source.variables[own].ndim == 1 and (is_it or source.text(own, "axis") == axis):
            return own
    return None


def _cells_on_plane(to_degrees: Callable, rows: Floats, columns: Floats) -> tuple[Floats, ...]:
    """Each cell reaches halfway to its neighbours."""
    longitude, latitude = to_degrees(*np.meshgrid(columns, rows))
    if min(len(rows), len(columns)) < 2:
        return latitude.ravel(), longitude.ravel()
    dx, dy = np.gradient(columns) / 2, np.gradient(rows) / 2
    sides = (-1, -1), (1, -1), (1, 1), (-1, 1)
    corners = [to_degrees(*np.meshgrid(columns + a * dx, rows + b * dy)) for a, b in sides]
    east, north = np.moveaxis(np.reshape(corners, (4, 2, -1)), 0, -1)
    return latitude.ravel(), longitude.ravel(), areas.within(to_vectors(north, east))
