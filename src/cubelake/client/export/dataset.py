"""A Result as a CF-labelled xarray Dataset, and as Zarr."""

import math
import warnings
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cubelake.client.export import cf
from cubelake.client.export.cube import Cube, KeyAxis
from cubelake.client.export.labels import Tally, cell_methods, partial_mark, provenance, shared_keys
from cubelake.client.export.periods import period_bounds
from cubelake.client.progress import Progress
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.memory import Budget
from cubelake.client.results.series import Series, natural
from cubelake.errors import TooLarge
from cubelake.geometry import is_points
from cubelake.model.arrays import Floats

WHILE_SAVING = 128 << 20  # bytes of values that may be rearranged in memory
SPARSEST, MOST_PADDING = 100, 1 << 26  # a cube that is both this sparse and this large is refused
CHUNK_VALUES = 1 << 19
PERIOD_FACTS = {"steps": "steps in the period", "whole": "whether no step or member is lacking"}
NOT_A_TIME = np.datetime64("NaT", "s")
# The same units everywhere, as CF asks of bounds.
TIME_ENCODING = {"units": "seconds since 1970-01-01", "dtype": "int64"}
A_TIME = {"units_metadata": "leap_seconds: none"}

Coordinates = dict[str, tuple[Any, ...]]


def to_dataset(
    result: Extraction, budget: Budget | None = None, tally: Tally | None = None
) -> xr.Dataset:
    series = result.series()
    attributes = _about_the_file(series) | shared_keys(series) | partial_mark(result)
    attributes |= provenance(result)
    if not series:
        return xr.Dataset(attrs=attributes)
    cube = Cube(series, by_valid_time=result.by_valid_time)
    across = "point" if result.feature is not None and is_points(result.feature) else "cell"
    if regions := series[0].region and series[0].region.names:
        across = "region"
    coordinates = _key_coordinates(cube) | _time_coordinates(cube)
    coordinates |= _cell_coordinates(cube, across, result.stations)
    budget, tally = budget or Budget(result.memory_limit), tally or Tally(result, None)
    variables: Coordinates = {}
    for own in cube.variables:
        name = own[0].name.replace("/", "_")
        if name in variables or name in coordinates or name in (across, "grid", "bounds"):
            name = f"{name}_{own[0].key['param']}"
        axes = cube.axes_of(own)
        dimensions = (*(axis.name for axis in axes), *cube.time.dimensions)
        labels = _attributes(own)
        if (present := _presence(cube, axes, own)) is not None:
            by_grid = ("grid",) * (present.ndim - len(dimensions))
            meaning = {"long_name": f"whether the answer holds this field of {name}"}
            coordinates[f"{name}_present"] = ((*dimensions, *by_grid), present, meaning)
        if own[0].whole is not None:
            for part, meaning_of in PERIOD_FACTS.items():
                facts = _by_field(cube, axes, own, [getattr(each, part) for each in own])
                by_grid = ("grid",) * (facts.ndim - len(dimensions))
                coordinates[f"{name}_{part}"] = (
                    (*dimensions, *by_grid),
                    facts,
                    {"long_name": meaning_of},
                )
        if regions or any(each.share is not None and (each.share < 1).any() for each in own):
            meaning = {"long_name": f"share of the area that had values of {name}", "units": "1"}
            shares = _by_value(cube, axes, own, [each.share for each in own])
            coordinates[f"{name}_share"] = ((*dimensions, across), shares, meaning)
        if own[0].on_path is not None:
            meaning = {"long_name": "whether the path sweeps the cell at this level and step"}
            swept = _by_value(cube, axes, own, [each.on_path for each in own])
            coordinates[f"{name}_on_path"] = ((*dimensions, across), swept, meaning)
        if (bounds := _bounds(cube, axes, own)) is not None:
            along = dimensions[len(dimensions) + 1 - bounds.ndim :]
            coordinates[f"{name}_bounds"] = ((*along, "bounds"), bounds)
            labels["time_bounds"] = f"{name}_bounds"
        variables[name] = ((*dimensions, across), _values(cube, axes, own, budget, tally), labels)
    dataset = _with_shared_bounds(xr.Dataset(variables, coordinates, attributes))
    if series[0].region is None:
        return dataset
    dataset = dataset.drop_vars("cell_index")
    if regions:
        names = np.array(regions * len(cube.cells.grids), object)
        return dataset.assign_coords(region=("region", names, {"long_name": "region"}))
    return dataset.squeeze(across) if cube.cells.size == 1 else dataset


def write_zarr(result: Extraction, path: Path, progress: Progress | None) -> None:
    dataset = for_saving(result, progress)
    for variable in dataset.data_vars.values():
        variable.encoding["chunks"] = chunk_shape(variable.shape, CHUNK_VALUES)
    with warnings.catch_warnings():  # about parts of format 3 that are still settling
        warnings.filterwarnings("ignore", message=".*(Zarr V3|Zarr format 3).*")
        dataset.to_zarr(path)


def chunk_shape(shape: Sequence[int], room: int) -> tuple[int, ...]:
    """Whole along the last dimensions, as far as `room` values allow."""
    chunks: list[int] = []
    for size in reversed(shape):
        chunks.append(max(1, min(size, room)))
        room //= chunks[-1]
    return tuple(reversed(chunks))


def for_saving(result: Extraction, progress: Progress | None) -> xr.Dataset:
    limit = WHILE_SAVING if result.memory_limit is None else min(WHILE_SAVING, result.memory_limit)
    dataset = to_dataset(result, Budget(limit), Tally(result, progress))
    for variable in dataset.variables.values():
        if variable.dtype.kind == "M":
            variable.encoding |= TIME_ENCODING
            if np.isnat(variable.values).any():
                variable.encoding["_FillValue"] = np.iinfo(np.int64).min
    return dataset


def _values(
    cube: Cube, axes: list[KeyAxis], variable: list[Series], budget: Budget, tally: Tally
) -> Floats:
    outer = [len(axis.labels) for axis in axes]
    rows = math.prod(outer) * cube.time.size
    held = sum(len(each) * len(each.latitude) for each in variable)
    if rows * cube.cells.size > MOST_PADDING + SPARSEST * held:
        raise TooLarge(
            f"as a cube, the {held:,} values of {variable[0].name} would take "
            f"{rows * cube.cells.size:,} places; ask for fewer kinds of field, or use a table"
        )
    dense = budget.matrix(rows, cube.cells.size)
    if held < dense.size:
        dense.fill(np.nan)
    flat = dense.reshape(*outer, cube.time.size, cube.cells.size)
    for each in variable:
        plane, positions = flat[_slot(axes, each)], cube.time.positions(each)
        for some, block in tally.blocks(each):
            plane[positions[some], cube.cells.columns(each)] = block
    return dense.reshape(*outer, *cube.time.shape, cube.cells.size)


def _slot(axes: list[KeyAxis], series: Series) -> tuple[int, ...]:
    return tuple(axis.position(series) for axis in axes)


def _presence(cube: Cube, axes: list[KeyAxis], variable: list[Series]) -> NDArray[np.bool_] | None:
    """Tells a field that is not in the answer from one whose cells are missing. None if all are."""
    present = _by_field(cube, axes, variable, [np.ones(1, bool)] * len(variable))
    return None if present.all() else present


def _by_field(
    cube: Cube, axes: list[KeyAxis], variable: list[Series], facts: list[NDArray]
) -> NDArray:
    """Lays out a fact about each field of each series. The last axis is the grid, if several."""
    outer, grids = [len(axis.labels) for axis in axes], len(cube.cells.grids)
    placed = np.zeros((*outer, cube.time.size, grids), facts[0].dtype)
    for each, own in zip(variable, facts, strict=True):
        placed[_slot(axes, each)][cube.time.positions(each), cube.cells.grid_of(each)] = own
    return placed.reshape(*outer, *cube.time.shape, *([grids] if grids > 1 else []))


def _by_value(cube: Cube, axes: list[KeyAxis], variable: list[Series], facts: list[Any]) -> NDArray:
    """Lays out a fact about each value of each series."""
    outer = [len(axis.labels) for axis in axes]
    placed = np.zeros((*outer, cube.time.size, cube.cells.size), facts[0].dtype)
    for each, own in zip(variable, facts, strict=True):
        placed[_slot(axes, each)][cube.time.positions(each), cube.cells.columns(each)] = own
    return placed.reshape(*outer, *cube.time.shape, cube.cells.size)


def _bounds(cube: Cube, axes: list[KeyAxis], variable: list[Series]) -> NDArray | None:
    """By time alone, unless the periods differ along the variable's other axes."""
    periods = [(each, own) for each in variable if (own := period_bounds(each)) is not None]
    if not periods:
        return None
    outer = [len(axis.labels) for axis in axes]
    full = np.full((*outer, cube.time.size, 2), NOT_A_TIME)
    shared = np.full((cube.time.size, 2), NOT_A_TIME)
    for each, own in periods:
        full[_slot(axes, each)][cube.time.positions(each)] = own
        shared[cube.time.positions(each)] = own
    if ((full == shared) | np.isnat(full)).all():
        return shared.reshape(*cube.time.shape, 2)
    return full.reshape(*outer, *cube.time.shape, 2)


def _with_shared_bounds(dataset: xr.Dataset) -> xr.Dataset:
    """CF gives a time axis one set of bounds, which fits when all variables have the same."""
    names = [variable.attrs.get("time_bounds") for variable in dataset.data_vars.values()]
    if None in names:
        return _with_own_times(dataset)
    bounds = dataset[names[0]].variable
    by_time_alone = bounds.ndim == dataset["time"].ndim + 1
    if not by_time_alone or not all(bounds.equals(dataset[name].variable) for name in names):
        return _with_own_times(dataset)
    dataset = dataset.drop_vars(names).assign_coords(time_bounds=bounds)
    dataset["time"].attrs["bounds"] = "time_bounds"
    for variable in dataset.data_vars.values():
        variable.attrs["time_bounds"] = "time_bounds"
    return dataset


def _with_own_times(dataset: xr.Dataset) -> xr.Dataset:
    """In CF only a coordinate has bounds, so each variable with its own gets one."""
    for name, variable in list(dataset.data_vars.items()):
        bounds = variable.attrs.get("time_bounds")
        if bounds and dataset[bounds].dims == ("time", "bounds"):
            valid, periods = dataset["time"].values, dataset[bounds].values
            # Bounds cannot be missing, so a field that is absent has an empty period.
            dataset[bounds].values = np.where(np.isnat(periods), valid[:, None], periods)
            labels = {"long_name": f"valid time of {name}", "bounds": bounds} | A_TIME
            dataset.coords[f"{name}_time"] = ("time", valid, labels)
    return dataset


def _about_the_file(series: list[Series]) -> dict[str, str]:
    names = dict.fromkeys(each.variable.long_name or each.name for each in series)
    title = ", ".join(names) or "No fields"
    return {"Conventions": cf.CONVENTIONS, "title": title, "history": "Extracted by cubelake"}


def _attributes(variable: list[Series]) -> dict[str, str]:
    about = variable[0].variable
    labels = {
        "long_name": about.long_name or variable[0].name,
        **cf.quantity_attributes(about.units, about.standard_name),
        "cell_methods": cell_methods(variable[0]),
    }
    return shared_keys(variable) | {name: text for name, text in labels.items() if text}


def _key_coordinates(cube: Cube) -> Coordinates:
    coordinates: Coordinates = {}
    for axis in cube.key_axes:
        for name, labels in {axis.name: list(axis.labels), **axis.followers}.items():
            values, about = _typed(labels), {"long_name": name}
            if name == axis.name == "levelist" and values.dtype != object:
                about = cf.level_attributes({s.key.get("levtype", "") for s in cube.having(name)})
            elif name in ("number", "realization") and values.dtype != object:
                about |= {"standard_name": "realization", "units": "1"}
            coordinates[name] = (axis.name, values, about)
    return coordinates


def _typed(labels: list[str]) -> NDArray:
    """Numbers where that loses nothing: levels and members, but not `expver` 0001."""
    if all(natural(label)[0] == 0 and f"{float(label):.15g}" == label for label in labels):
        return np.array(labels, np.float64 if any("." in label for label in labels) else np.int64)
    return np.array(labels, object)


def _time_coordinates(cube: Cube) -> Coordinates:
    time = cube.time
    coordinates: Coordinates = {
        "time": (time.dimensions, time.valid, {"standard_name": "time"} | A_TIME)
    }
    if time.forecast:
        for name, seconds, dtype, standard_name, more in (
            ("reference_time", time.starts, "datetime64[s]", "forecast_reference_time", A_TIME),
            ("step", time.steps, "timedelta64[s]", "forecast_period", {}),
        ):
            along = name if name in time.dimensions else "time"
            values = seconds.astype(dtype)
            placed = (along, values) if len(np.unique(values)) > 1 else ((), values[0])
            coordinates[name] = (*placed, {"standard_name": standard_name} | more)
    return coordinates


def _cell_coordinates(cube: Cube, across: str, stations: list[str] | None) -> Coordinates:
    cells = cube.cells
    coordinates: Coordinates = {
        name: (across, cells.joined(name), {"standard_name": name, "units": units})
        for name, units in (("latitude", "degrees_north"), ("longitude", "degrees_east"))
    }
    place = {"long_name": "the cell's place in the whole field"}
    coordinates["cell_index"] = (across, cells.joined("index"), place)
    if stations:
        coordinates["station"] = (
            across,
            np.array(stations * len(cells.grids), object),
            {"long_name": "station"},
        )
    if len(cells.grids) > 1:
        grids = np.array(list(cells.grids), object)
        coordinates["grid"] = ("grid", grids, {"long_name": "grid"})
        coordinates["gridspec"] = (across, grids.repeat(cells.counts), {"long_name": "cell's grid"})
    return coordinates
