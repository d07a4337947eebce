"""A Dataset as a NetCDF file that xarray, CDO, NCO and R all read whole.

CDO knows one time, one vertical and one horizontal axis. A variable with more is hidden from it,
and stored again as a variable for each model, member and so on.
"""

import math
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import netCDF4
import numpy as np
import xarray as xr

from cubelake.client.export.calendars import encoded
from cubelake.client.export.dataset import A_TIME, chunk_shape, for_saving
from cubelake.client.export.places import HORIZONTAL
from cubelake.client.progress import Progress
from cubelake.client.resources.netcdf_lock import NETCDF_LOCK
from cubelake.client.results.extraction import Extraction
from cubelake.model.arrays import Floats, Ints
from cubelake.model.moments import duration_text, iso_time

BLOCK_VALUES = 1 << 21
CHUNK_VALUES = 1 << 16
RUNS_AND_STEPS = ("reference_time", "step")
VALID = "valid_time"  # CDO's time axis, where the Dataset's has two dimensions
HIDDEN = {"cdi": "ignore"}  # CDI is the library that CDO reads with
_PLACE = ("latitude", "longitude")
_FOR_CF = (*_PLACE, "station", "id", "time", *RUNS_AND_STEPS)

Index = tuple[int | slice, ...]


class _Stored(NamedTuple):
    """A variable of the file, which holds all or a part of one of the Dataset's."""

    name: str
    dimensions: tuple[str, ...]
    attributes: dict[str, str]
    pieces: list[tuple[slice, Index]]  # along its first dimension, and in the Dataset's variable


def write_netcdf(result: Extraction, path: Path, progress: Progress | None) -> None:
    dataset = for_saving(result, progress)
    times = RUNS_AND_STEPS if "step" in dataset.dims else ("time",)
    dataset = dataset.transpose(*times, ..., missing_dims="ignore")
    if times == RUNS_AND_STEPS:
        dataset = _with_valid_times(dataset)
    with NETCDF_LOCK, netCDF4.Dataset(path, "w") as file:
        _write_coordinates(dataset, file)
        for name, size in dataset.sizes.items():
            if name not in file.dimensions:
                file.createDimension(str(name), size)
        for name in map(str, dataset.data_vars):
            whole, parts = dataset[name], list(_parts(dataset, name))
            labels = whole.attrs | {"coordinates": _coordinates_of(whole, name)}
            labels |= HIDDEN if parts else {}
            entire = _Stored(name, tuple(map(str, whole.dims)), labels, [(slice(None), ())])
            for stored in entire, *parts:
                shape = [dataset.sizes[axis] for axis in stored.dimensions]
                _write_values(file, stored, shape, whole.values)


def _with_valid_times(dataset: xr.Dataset) -> xr.Dataset:
    valid, position = np.unique(dataset["time"].values, return_inverse=True)
    labels = {"standard_name": "time", "axis": "T"} | A_TIME
    added = {VALID: xr.Variable(VALID, valid, labels)}
    if "time_bounds" in dataset:
        each = dataset["time_bounds"].values
        shared = np.empty((len(valid), 2), each.dtype)
        shared[position] = each
        if (shared[position] == each).all():
            added[VALID].attrs["bounds"] = f"{VALID}_bounds"
            added[f"{VALID}_bounds"] = xr.Variable((VALID, "bounds"), shared)
    return dataset.assign_coords(added)


def _further_axes(dataset: xr.Dataset, whole: xr.DataArray) -> list[str]:
    """Returns the axes that CDO cannot read, which are all but time, level and place."""
    plain = {"time", *RUNS_AND_STEPS, *HORIZONTAL}
    plain |= {str(axis) for axis in whole.dims if whole[axis].attrs.get("axis") == "Z"}
    further = [str(axis) for axis in whole.dims if axis not in plain]
    if VALID in dataset.dims and dataset.sizes[VALID] < dataset["time"].size:  # The runs overlap.
        further.append(min(RUNS_AND_STEPS, key=dataset.sizes.__getitem__))
    return further


def _part_name(name: str, keys: dict[str, str], taken: set[str]) -> str:
    words = [axis + text if text[:1].isdigit() else text for axis, text in keys.items()]
    own = re.sub(r"[^A-Za-z0-9]", "_", "_".join([name, *(words or ["by_time"])]))[:200]
    while own in taken:
        own += "_"
    return own


def _parts(dataset: xr.Dataset, name: str) -> Iterator[_Stored]:
    """None, if CDO can read the variable as it is."""
    whole = dataset[name]
    further, by_valid_time = _further_axes(dataset, whole), VALID in dataset.dims
    if not further and not by_valid_time:
        return
    taken = set(map(str, dataset.variables))
    for places in _places_with_fields(whole, further):
        chosen = dict(zip(further, places, strict=True))
        part = whole.isel(
            {k: slice(at, at + 1) if k in RUNS_AND_STEPS else at for k, at in chosen.items()}
        )
        keys = {axis: _label(dataset[axis].values[at]) for axis, at in chosen.items()}
        taken.add(own := _part_name(name, keys, taken))
        located = [each for each in _PLACE if each in part.coords and each not in part.dims]
        labels = whole.attrs | keys | {"part_of": name, "coordinates": " ".join(located)}
        there: Index = tuple(chosen.get(str(axis), slice(None)) for axis in whole.dims)
        dimensions, pieces = tuple(map(str, part.dims)), [(slice(None), there)]
        if by_valid_time:
            labels["cell_methods"] = labels.get("cell_methods", "").replace("time:", f"{VALID}:")
            dimensions, pieces = (VALID, *dimensions[2:]), list(_by_valid_time(dataset, there))
        yield _Stored(own, dimensions, labels, pieces)


def _places_with_fields(whole: xr.DataArray, axes: list[str]) -> list[list[int]]:
    """Of all combinations along these axes, nearly all may be empty."""
    mark = f"{whole.name}_present"
    present = whole[mark].variable if mark in whole.coords else xr.Variable((), True)
    present = present.any([axis for axis in present.dims if axis not in axes])
    places: list[list[int]] = np.argwhere(
        present.set_dims({axis: whole.sizes[axis] for axis in axes}).values
    ).tolist()
    return places


def _by_valid_time(dataset: xr.Dataset, there: Index) -> Iterator[tuple[slice, Index]]:
    """Of the runs and steps that `there` takes, a line at a time along whichever are more."""
    places = dataset[VALID].values.searchsorted(dataset["time"].values)
    runs, steps = (
        np.atleast_1d(np.arange(size)[taken]).tolist()
        for size, taken in zip(places.shape, there, strict=False)
    )
    if len(runs) <= len(steps):
        for run in runs:
            for here, some in _evenly_spaced(places[run, steps]):
                yield here, (run, _shifted(some, steps[0]), *there[2:])
    else:
        for step in steps:
            for here, some in _evenly_spaced(places[runs, step]):
                yield here, (_shifted(some, runs[0]), step, *there[2:])


def _evenly_spaced(places: Ints) -> Iterator[tuple[slice, slice]]:
    """Ascending places as slices, each with the slice of the list that it stands for."""
    steps = np.diff(places)
    bends = np.append(np.flatnonzero(np.diff(steps)) + 1, len(places) - 1)
    start = 0
    while start < len(places):
        last = int(bends[min(int(bends.searchsorted(start, "right")), len(bends) - 1)])
        step = int(steps[start]) if last > start else 1
        yield slice(int(places[start]), int(places[last]) + 1, step), slice(start, last + 1)
        start = last + 1


def _shifted(some: slice, by: int) -> slice:
    return slice(some.start + by, some.stop + by)


def _coordinates_of(whole: xr.DataArray, name: str) -> str:
    wanted = (*_FOR_CF, f"{name}_time")
    return " ".join(each for each in wanted if each in whole.coords and each not in whole.dims)


def _label(value: object) -> str:
    if isinstance(value, np.timedelta64):
        return duration_text(int(value / np.timedelta64(1, "s")))
    return iso_time(int(value.astype(np.int64))) if isinstance(value, np.datetime64) else str(value)


def _write_coordinates(dataset: xr.Dataset, file: netCDF4.Dataset) -> None:
    frame = dataset.drop_vars(list(dataset.data_vars)).copy()
    time = VALID if VALID in frame.dims else "time"
    for_cdo = [*_PLACE, time]
    for_cdo += ["crs", "cell_area", *(f"{name}_bounds" for name in for_cdo)]
    bounds = {v.attrs.get("bounds") for v in frame.variables.values() if v.ndim == 1}
    for name, variable in frame.variables.items():
        variable.encoding |= _encoding(variable, time)
        if variable.ndim > 1 and name not in _PLACE:
            variable.attrs.pop("bounds", None)  # CF would take them for a polygon's corners
        if name in ("cell_index", "cell_area", "in_box") and "crs" in frame.variables:
            variable.attrs["coordinates"] = " ".join(_PLACE)
        if "bounds" in variable.dims and name not in bounds:
            variable.attrs |= {"long_name": "start and end of each field's period"} | A_TIME
        if name not in for_cdo and "axis" not in variable.attrs:
            variable.attrs |= HIDDEN
    # Of several time axes, CDO takes the one that can grow.
    unlimited = [time] if time in frame.dims else []
    store = xr.backends.NetCDF4DataStore(file, mode="w", lock=NETCDF_LOCK)
    encoded(frame).dump_to_store(store, unlimited_dims=unlimited)


def _encoding(coordinate: xr.Variable, time: str) -> dict[str, object]:
    if coordinate.dtype.kind == "O":
        return {"dtype": "S1"}  # compliance-checker fails on a string coordinate
    encoding: dict[str, object] = {"_FillValue": None} if coordinate.dtype.kind == "f" else {}
    return encoding | ({"chunksizes": _chunks(coordinate.shape)} if time in coordinate.dims else {})


def _chunks(shape: Sequence[int]) -> tuple[int, ...]:
    """Along a dimension that can grow, the library's own choice is a chunk for each time."""
    return chunk_shape(shape, CHUNK_VALUES)


def _write_values(file: netCDF4.Dataset, stored: _Stored, shape: list[int], whole: Floats) -> None:
    chunks = _chunks(shape)
    variable = file.createVariable(
        stored.name, "f8", stored.dimensions, fill_value=np.nan, chunksizes=chunks
    )
    variable.set_auto_maskandscale(False)
    variable.set_var_chunk_cache(8 * CHUNK_VALUES)  # Each variable keeps its own until the end.
    variable.setncatts({key: text for key, text in stored.attributes.items() if text})
    stride = chunks[0] * max(1, BLOCK_VALUES // (math.prod(shape[1:]) * chunks[0]))
    for here, there in stored.pieces:
        places, values = range(shape[0])[here], whole[there]
        for start in range(0, len(places), stride):
            some = places[start : start + stride]
            variable[some[0] : some[-1] + 1 : some.step] = values[start : start + stride]
