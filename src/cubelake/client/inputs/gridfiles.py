"""Reads the cell centres of an unstructured grid from ICON, ORCA or CF NetCDF, or from CSV."""

from collections.abc import Mapping
from itertools import islice, product
from pathlib import Path
from typing import Any

import numpy as np

from cubelake.client.inputs.netcdf3 import refuse_cut_file
from cubelake.client.inputs.units import Dimension, check_square_metres, factor_of
from cubelake.client.resources.netcdf_lock import NETCDF_LOCK
from cubelake.errors import BadRequest
from cubelake.geometry.grids.unstructured import checked_columns
from cubelake.geometry.sphere import to_vectors
from cubelake.model.arrays import Flags, Floats
from cubelake.model.field import GridSpec

# Latitude, longitude, and the variables whose product is the area. The first that fits is used.
Layout = tuple[str, str, tuple[str, ...]]
_ICON: list[Layout] = [
    ("clat", "clon", ("cell_area",)),
    ("vlat", "vlon", ("dual_area",)),
    ("elat", "elon", ()),
]
_PLAIN: list[Layout] = [
    (north, east, (area,))
    for north, east in (("lat", "lon"), ("latitude", "longitude"), ("nav_lat", "nav_lon"))
    for area in ("cell_area", "area", "areacello")
]
_NO_COORDINATES = "it has no clat and clon, gphit and glamt, or latitude and longitude"
_SAME = 1e-6  # of the Earth's radius, which is what float32 degrees tell apart
_FOLD_ROWS = 4  # The last row of V and F points repeats the fourth last.
_HEAD_LINES = 100
_ORCA_POINTS = {2: "u", 3: "v", 5: "f"}  # by numberOfGridInReference; others lie on T points


def read_grid_file(path: Path, grid: GridSpec) -> list[Floats]:
    """Degrees of latitude and longitude in storage order, and areas in m² if the file has them."""
    try:
        if path.suffix.lower() == ".csv":
            return checked_columns(grid.size, _pick(_read_csv(path), grid))
        return checked_columns(grid.size, _read_netcdf(path, grid))
    except (OSError, ValueError, BadRequest) as error:
        cause = error.strerror if isinstance(error, OSError) and error.strerror else error
        raise BadRequest(f"{path} cannot be the grid file of {grid.name}: {cause}") from error


def _read_csv(path: Path) -> dict[str, Any]:
    """By a library, and not as stations are read, since a grid has millions of rows."""
    import pandas as pd

    with path.open(encoding="utf-8-sig") as file:
        head = list(islice(file, _HEAD_LINES))
    for (at, line), separator in product(enumerate(head), ",;\t"):
        titles = {cell.strip().strip('"').lower() for cell in line.split(separator)}
        if any({*layout[:2]} <= titles for layout in _ICON + _PLAIN):
            decimal = "," if separator != "," and "," in "".join(head[at + 1 :]) else "."
            exactly = {"float_precision": "round_trip", "low_memory": False}
            table = pd.read_csv(path, sep=separator, skiprows=at, decimal=decimal, **exactly)
            if not table.index.equals(pd.RangeIndex(len(table))):  # pandas took them for labels
                raise BadRequest("its rows have more columns than its header")
            table = table.dropna(how="all")
            return {name.strip().lower(): table[name].to_numpy() for name in table.columns}
    raise BadRequest(_NO_COORDINATES)


def _read_netcdf(path: Path, grid: GridSpec) -> list[Floats]:
    import netCDF4

    from cubelake.client.inputs.links import refuse_hdf5_links

    refuse_hdf5_links(path)
    with NETCDF_LOCK, netCDF4.Dataset(path) as file:
        refuse_cut_file(path)
        stated = str(getattr(file, "uuidOfHGrid", "")).replace("-", "").lower()
        wanted = grid.parameters.get("uuid", "")
        if stated and wanted.strip("0") and stated != wanted:
            raise BadRequest(f"its uuidOfHGrid is {stated}, and the fields' is {wanted}")
        return _pick({name.lower(): values for name, values in file.variables.items()}, grid)


def _pick(variables: Mapping[str, Any], grid: GridSpec) -> list[Floats]:
    at = _ORCA_POINTS.get(grid.parameters.get("position", 0), "t")
    layouts = [*_ICON, (f"gphi{at}", f"glam{at}", (f"e1{at}", f"e2{at}")), *_PLAIN]
    present = [layout for layout in layouts if {*layout[:2]} <= variables.keys()]
    if not present:
        raise BadRequest(_NO_COORDINATES)

    def has_areas(layout: Layout) -> bool:
        return bool(layout[2]) and {*layout[2]} <= variables.keys()

    best = max(present, key=lambda own: (variables[own[0]].size == grid.size, has_areas(own)))
    columns = [_numbers(variables, name, "angle") for name in best[:2]]
    if has_areas(best):
        each: Dimension = "area" if len(best[2]) == 1 else "length"
        columns.append(np.prod([_numbers(variables, name, each) for name in best[2]], axis=0))
        if each == "area" and not getattr(variables[best[2][0]], "units", ""):
            check_square_metres(best[2][0], *checked_columns(grid.size, columns))
        if best[0].startswith("gphi") and len(shape := variables[best[0]].shape) > 1:
            columns[2][_nemo_halo(columns[0], columns[1], shape[-1])] = 0
    return columns


def _nemo_halo(latitude: Floats, longitude: Floats, width: int) -> Flags:
    """NEMO repeats the cells along its northern fold, and before 4.2 a column on each side."""
    places = to_vectors(latitude, longitude).reshape(-1, width, 3)
    halo = np.zeros(places.shape[:2], bool)
    if width > 3 and (np.abs(places[:, [0, -1]] - places[:, [-2, 1]]) < _SAME).all(2).mean() > 0.5:
        halo[:, [0, -1]] = True
    top = np.flatnonzero(~halo.ravel())[-_FOLD_ROWS * (~halo[-1]).sum() :]
    _, firsts = np.unique(places.reshape(-1, 3)[top].round(6), return_index=True, axis=0)
    halo.ravel()[np.delete(top, firsts)] = True
    return halo.ravel()


def _numbers(variables: Mapping[str, Any], name: str, dimension: Dimension) -> Floats:
    """In degrees, metres or square metres."""
    factor = factor_of(str(getattr(variables[name], "units", "")), dimension, name)
    return np.ma.filled(variables[name][:].astype(np.float64), np.nan).ravel() * factor
