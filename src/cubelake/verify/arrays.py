"""One NetCDF file's or Zarr store's way through the lake, judged by xarray and netCDF4 alone."""

import warnings
from collections import Counter
from hashlib import sha256
from pathlib import Path

import netCDF4
import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cubelake.client import Lake
from cubelake.client.results.series import Series
from cubelake.verify.cuts import arc
from cubelake.verify.reference import Centres
from cubelake.verify.report import Mismatch, Report

SAME_PLACE = 2e-4  # degrees
MOST_POINTS = 5


def check_arrays(lake: Lake, path: Path, marks: dict[str, str], report: Report) -> None:
    """For a file that was saved with these keys. Each variable must fit in memory."""
    keys = {key["param"]: key for key in lake.keys(marks)}
    with warnings.catch_warnings(action="ignore"):
        dataset = xr.load_dataset(path, engine="zarr" if path.is_dir() else "netcdf4")
    for param, key in keys.items():
        request = dict.fromkeys(key, "all") | marks | {"param": param}
        whole = lake.extract(request | {"area": "global"}, partial=True).series()
        variable = _masked(dataset[whole[0].name], path)
        _compare_fields(whole, variable, _horizontal(variable, whole[0], report), report)
        _compare_cuts(lake, request, whole, report)
        report.grids.add(key["gridspec"])


def _masked(variable: xr.DataArray, path: Path) -> xr.DataArray:
    if path.is_dir():
        return variable.astype(np.float64)
    with netCDF4.Dataset(path) as file:
        return variable.astype(np.float64).where(~np.ma.getmaskarray(file[str(variable.name)][:]))


def _horizontal(variable: xr.DataArray, series: Series, report: Report) -> list[str]:
    """Returns the dimensions of the cells, and compares their places if the file lists them."""
    north, east = (
        _coordinate(variable, *own) for own in (("latitude", "north"), ("longitude", "east"))
    )
    if north is None or east is None:
        report.notes.add("places not compared: the file lists none")
        count = 1 if variable.shape[-1] == len(series.index) else 2
        return list(map(str, variable.dims[-count:]))
    north, east = xr.broadcast(north, east)
    theirs = Centres(*(own.values.ravel()[series.index].astype(float) for own in (north, east)))
    if not (apart := arc(theirs, Centres(series.latitude, series.longitude)).max()) <= SAME_PLACE:
        raise Mismatch(f"coordinates are up to {apart:.3g}° from the file's")
    return list(map(str, north.dims))


def _coordinate(variable: xr.DataArray, name: str, way: str) -> xr.DataArray | None:
    for own in variable.coords.values():
        units = str(own.attrs.get("units"))
        if own.attrs.get("standard_name") == name or units.endswith(way):
            return np.degrees(own.astype(float)) if units.startswith("rad") else own
    return None


def _compare_fields(
    whole: list[Series], variable: xr.DataArray, cells: list[str], report: Report
) -> None:
    """Both must have the same fields at the same times, whatever keys their levels have got."""
    variable = variable.transpose(..., *cells)
    slabs = variable.isel(dict.fromkeys(cells, 0))
    dated = [own for own in slabs.coords.values() if hasattr(own, "dt") and own.dtype.kind != "m"]
    dated.sort(key=lambda own: (own.attrs.get("standard_name") != "time", -own.ndim))
    times = _texts(dated[0].broadcast_like(slabs)) if dated else [""] * slabs.size
    rows = variable.values.reshape(slabs.size, -1)
    if rows.shape[1] != len(whole[0].index):
        raise Mismatch(f"a box around the world lacks cells of {variable.name}")
    theirs, ours = (
        Counter(zip(times, map(_digest, rows), strict=True)),
        Counter[tuple[str, bytes]](),
    )
    for series in whole:
        own = _texts(xr.DataArray(series.times)) if dated else [""] * len(series)
        ours.update(zip(own, map(_digest, series.values[:, series.index.argsort()]), strict=True))
    if wrong := (theirs - ours) + (ours - theirs):
        raise Mismatch(
            f"{variable.name} differs from xarray's at {min(wrong)[0] or 'its one field'}"
        )
    report.fields += slabs.size
    report.times += slabs.size * bool(dated)
    report.cuts += slabs.size
    report.values += rows.size


def _compare_cuts(lake: Lake, request: dict[str, str], whole: list[Series], report: Report) -> None:
    """Points and a box must give parts of the whole fields."""
    first = whole[0]
    some = np.linspace(0, len(first.index) - 1, MOST_POINTS).astype(int)
    points = np.stack([first.latitude[some], first.longitude[some]], axis=1)
    box = [[max(float(np.median(first.latitude)) - SAME_PLACE, -90), 0], [90, 360]]
    column = first.index.argsort()
    for kind, places in ("timeseries", points), ("boundingbox", box):
        cut = lake.extract(request, partial=True, feature={"type": kind, "points": places})
        for part, series in zip(cut.series(), whole, strict=True):
            if _digest(part.values) != _digest(series.values[:, column[part.index]]):
                raise Mismatch(f"a {kind} of {series.name} differs from its whole fields")
            report.cuts += len(part)
            report.values += part.values.size


def _texts(times: xr.DataArray) -> list[str]:
    return [str(own).replace(" ", "T")[:19] for own in times.dt.round("s").values.ravel()]


def _digest(values: NDArray) -> bytes:
    return sha256(np.where(np.isnan(values), np.nan, values).tobytes()).digest()
