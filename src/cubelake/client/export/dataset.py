"""A Result as a CF-labelled xarray Dataset, and as Zarr."""

import functools
import math
import re
import warnings
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cubelake.client.export import cf
from cubelake.client.export.calendars import decoded, encoded
from cubelake.client.export.cube import Cube, KeyAxis, in_one_calendar
from cubelake.client.export.labels import (
    Tally,
    cell_methods,
    credits,
    key_label,
    partial_mark,
    period_bounds,
    provenance,
    shared_keys,
)
from cubelake.client.export.places import Coordinates, Places, places_of
from cubelake.client.progress import Progress
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.memory import Budget
from cubelake.client.results.ordering import natural
from cubelake.client.results.series import Series
from cubelake.client.results.times import are_gregorian
from cubelake.errors import TooLarge
from cubelake.geometry import is_points
from cubelake.model.arrays import Floats, distinct

WHILE_SAVING = 128 << 20  # bytes of values that may be rearranged in memory
SPARSEST, MOST_PADDING = 100, 1 << 26  # a cube that is both this sparse and this large is refused
CHUNK_VALUES = 1 << 19
PERIOD_FACTS = {"steps": "steps in the period", "whole": "whether no step or member is lacking"}
NOT_A_TIME = np.datetime64("NaT", "s")
A_TIME = {"units_metadata": "leap_seconds: none"}
# NetCDF refuses these characters, or Zarr takes them for a path or a file of its own.
_UNFIT_IN_NAMES = re.compile(r"[/\\\x00-\x1f\x7f]|^[^\w\x80-\U0010ffff]|\s$|(?<=^zarr)\.(?=json$)")

Filler = Callable[[Cube, list[KeyAxis], list[Series]], Any]  # gives values, with time first


def to_dataset(result: Extraction) -> xr.Dataset:
    return decoded(_laid_out(result, Budget(result.memory_limit), Tally(result, None)))


def _laid_out(result: Extraction, budget: Budget, tally: Tally) -> xr.Dataset:
    if not result.series():
        return xr.Dataset(attrs=_about_the_file(result))
    cube = cube_of(result)
    places = places_of(result, cube.cells)
    fill = functools.partial(_values, places=places, budget=budget, tally=tally)
    return labelled(result, cube, places, fill)


def cube_of(result: Extraction, for_a_view: bool = False) -> Cube:
    series = in_one_calendar(result.series())
    at_points = result.feature is not None and is_points(result.feature)
    shared = at_points or bool(series[0].region or series[0].interpolation)
    if series[0].region and series[0].region.is_zonal:
        shared = all(np.array_equal(each.latitude, series[0].latitude) for each in series)
    return Cube(series, by_valid_time=result.by_valid_time, shared=shared, keeps_time=for_a_view)


def labelled(result: Extraction, cube: Cube, places: Places, fill: Filler) -> xr.Dataset:
    """Its times are yet to be `decoded` or `encoded`."""
    coordinates = _time_coordinates(cube) | places.coordinates
    taken = {*coordinates, *places.sizes, "grid", "bounds", "corner"}
    coordinates = _key_coordinates(cube, taken) | coordinates
    variables: Coordinates = {}
    plain = {own[0].name for own in cube.variables if "threshold" not in own[0].key}
    for own in cube.variables:
        name = _UNFIT_IN_NAMES.sub("_", own[0].name)
        name += "_probability" * ("threshold" in own[0].key and own[0].name in plain)
        while name in (*variables, *coordinates, *taken):
            name = f"{name}_{own[0].key['param']}"
        axes = cube.axes_of(own)
        keys = [key_label(axis.name, taken) for axis in axes]
        dimensions = (*keys, *cube.time.dimensions)
        labels = _attributes(own) | places.attributes
        for part, fact in _facts(cube, axes, own, places, name):
            further, values, about = fact
            coordinates[f"{name}_{part}"] = _time_first(
                cube, (*dimensions, *further), values, about
            )
        if (bounds := _bounds(cube, axes, own)) is not None:
            along = dimensions[len(dimensions) + 1 - bounds.ndim :]
            coordinates[f"{name}_bounds"] = _time_first(cube, (*along, "bounds"), bounds, {})
            labels["time_bounds"] = f"{name}_bounds"
        across = (*cube.time.dimensions, *keys, *places.sizes)
        variables[name] = (across, fill(cube, axes, own), labels)
    if any(isinstance(own[0], tuple) and "grid" in own[0] for own in coordinates.values()):
        coordinates["grid"] = (
            "grid",
            np.array(list(cube.cells.grids), object),
            {"long_name": "grid"},
        )
    dataset = _with_shared_bounds(xr.Dataset(variables, coordinates, _about_the_file(result)))
    is_one_area = result.series()[0].region and places.sizes.get("cell") == 1
    return dataset.squeeze("cell") if is_one_area else dataset


def _time_first(
    cube: Cube, dimensions: tuple[str, ...], values: NDArray, about: dict[str, str]
) -> tuple[Any, ...]:
    moved = xr.Variable(dimensions, values).transpose(*cube.time.dimensions, ...)
    return moved.dims, moved.values, about


def _facts(
    cube: Cube, axes: list[KeyAxis], variable: list[Series], places: Places, name: str
) -> Iterator[tuple[str, tuple[tuple[str, ...], NDArray, dict[str, str]]]]:
    """What is known of each field or value, with the dimensions that follow time."""
    by_grid, across = ("grid",) * cube.is_by_grid(variable), tuple(places.sizes)
    # It tells a field that is not in the answer from one whose cells are missing.
    present = _by_field(cube, axes, variable, [np.ones(1, bool)] * len(variable), bool(by_grid))
    if not present.all():
        yield (
            "present",
            (by_grid, present, {"long_name": f"whether the answer holds this field of {name}"}),
        )
    if variable[0].whole is not None:
        by_grid *= not cube.cells.shared
        for part, meaning in PERIOD_FACTS.items():
            facts = [getattr(each, part) for each in variable]
            placed = _by_field(cube, axes, variable, facts, bool(by_grid))
            yield part, (by_grid, placed, {"long_name": meaning})
    shares = [each.share for each in variable]
    if "region" in across or any(own is not None and (own < 1).any() for own in shares):
        about = {"long_name": f"share of the area that had values of {name}", "units": "1"}
        found = _by_value(cube, axes, variable, shares)
        if places.spots is not None:
            found, listed = np.zeros((*found.shape[:-1], places.size)), found
            found[..., places.spots] = listed
        yield "share", (across, found.reshape(*found.shape[:-1], *places.sizes.values()), about)
    if variable[0].on_path is not None:
        about = {"long_name": "whether the path sweeps the cell at this level and step"}
        swept = _by_value(cube, axes, variable, [each.on_path for each in variable])
        yield "on_path", (across, swept, about)


def write_zarr(result: Extraction, path: Path, progress: Progress | None) -> None:
    from zarr.storage import LocalStore

    dataset = encoded(for_saving(result, progress))
    for variable in dataset.data_vars.values():
        variable.encoding["chunks"] = chunk_shape(variable.shape, CHUNK_VALUES)
    with warnings.catch_warnings():  # about parts of format 3 that are still settling
        warnings.filterwarnings("ignore", message=".*(Zarr V3|Zarr format 3).*")
        dataset.to_zarr(LocalStore(path))  # A path with `::` would pass for a chain of URLs.


def chunk_shape(shape: Sequence[int], room: int) -> tuple[int, ...]:
    """Whole along the last dimensions, as far as `room` values allow."""
    chunks: list[int] = []
    for size in reversed(shape):
        chunks.append(max(1, min(size, room)))
        room //= chunks[-1]
    return tuple(reversed(chunks))


def for_saving(result: Extraction, progress: Progress | None) -> xr.Dataset:
    """Its times are yet to be `encoded`."""
    limit = WHILE_SAVING if result.memory_limit is None else min(WHILE_SAVING, result.memory_limit)
    return _laid_out(result, Budget(limit), Tally(result, progress))


def _values(
    cube: Cube,
    axes: list[KeyAxis],
    variable: list[Series],
    places: Places,
    budget: Budget,
    tally: Tally,
) -> Floats:
    outer = [len(axis.labels) for axis in axes]
    rows = math.prod(outer) * cube.time.size
    held = sum(len(each) * len(each.latitude) for each in variable)
    if rows * places.size > MOST_PADDING + SPARSEST * held:
        raise TooLarge(
            f"as a cube, the {held:,} values of {variable[0].name} would take "
            f"{rows * places.size:,} places; ask for fewer kinds of field, or use a table"
        )
    dense = budget.matrix(rows, places.size)
    if held < dense.size or places.spots is not None:
        dense.fill(np.nan)
    flat = np.moveaxis(dense.reshape(cube.time.size, *outer, places.size), 0, -2)
    for each in variable:
        plane, positions = flat[slot(axes, each)], cube.time.positions(each)
        for some, block in tally.blocks(each):
            if places.spots is None:
                plane[positions[some], cube.cells.columns(each)] = block
            else:
                plane[positions[some, None], places.spots] = block
    return dense.reshape(*cube.time.shape, *outer, *places.sizes.values())


def slot(axes: list[KeyAxis], series: Series) -> tuple[int, ...]:
    return tuple(axis.position(series) for axis in axes)


def _by_field(
    cube: Cube, axes: list[KeyAxis], variable: list[Series], facts: list[NDArray], by_grid: bool
) -> NDArray:
    """Lays out a fact about each field of each series. The last axis may be the grid."""
    outer, grids = [len(axis.labels) for axis in axes], [len(cube.cells.grids)] * by_grid
    placed = np.zeros((*outer, cube.time.size, math.prod(grids)), facts[0].dtype)
    for each, own in zip(variable, facts, strict=True):
        grid = cube.cells.grid_of(each) if by_grid else 0
        placed[slot(axes, each)][cube.time.positions(each), grid] = own
    return placed.reshape(*outer, *cube.time.shape, *grids)


def _by_value(cube: Cube, axes: list[KeyAxis], variable: list[Series], facts: list[Any]) -> NDArray:
    """Lays out a fact about each value of each series."""
    outer = [len(axis.labels) for axis in axes]
    placed = np.zeros((*outer, cube.time.size, cube.cells.size), facts[0].dtype)
    for each, own in zip(variable, facts, strict=True):
        placed[slot(axes, each)][cube.time.positions(each), cube.cells.columns(each)] = own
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
        full[slot(axes, each)][cube.time.positions(each)] = own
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
        if not bounds:
            continue
        valid, periods = dataset["time"].variable, dataset[bounds].variable
        is_along_time = periods.dims == ("time", "bounds")
        if is_along_time or not are_gregorian(valid.values.view(np.int64).ravel()):
            # Neither CF's bounds nor cftime's can be missing: an absent field has an empty period.
            dataset[bounds].values = periods.fillna(valid).transpose(*periods.dims).values
        if is_along_time:
            labels = {"long_name": f"valid time of {name}", "bounds": bounds} | A_TIME
            dataset.coords[f"{name}_time"] = ("time", valid.values, labels)
    return dataset


def _about_the_file(result: Extraction) -> dict[str, str]:
    series = result.series()
    names = dict.fromkeys(each.variable.long_name or each.name for each in series)
    title = ", ".join(names) or "No fields"
    about = {"Conventions": cf.CONVENTIONS, "title": title, "history": "Extracted by cubelake"}
    return about | shared_keys(series) | partial_mark(result) | provenance(result) | credits(result)


def _attributes(variable: list[Series]) -> dict[str, str]:
    """Those that hold for all its series. A forecast's first total may be coded as an instant."""
    kinds = {(s.meaning, s.variable.standard_name, s.key.get("steptype")): s for s in variable}
    periods = [each for each in kinds.values() if each.meaning.statistic != "instant"]
    are_alike = periods and all("steptype" not in each.key for each in kinds.values())
    first, *others = map(_labels_of, periods if are_alike else kinds.values())
    same = {name: text for name, text in first.items() if all(o.get(name) == text for o in others)}
    return shared_keys(variable) | {"long_name": first["long_name"]} | same


def _labels_of(series: Series) -> dict[str, str]:
    about = series.variable
    labels = {
        "long_name": about.long_name or series.name,
        **cf.quantity_attributes(about.units, about.standard_name, series.measure.is_difference),
        "cell_methods": cell_methods(series),
        "interpolation": series.interpolation or "",
    }
    if about.cell_methods is not None:  # Its writer has spelled these for CF.
        units = about.units.replace("**", "")
        labels |= {"standard_name": about.standard_name, "units": units, "GRIB_units": ""}
    return {name: text for name, text in labels.items() if text}


def _key_coordinates(cube: Cube, taken: set[str]) -> Coordinates:
    coordinates: Coordinates = {}
    for axis in cube.key_axes:
        for name, labels in {axis.name: list(axis.labels), **axis.followers}.items():
            values, about = _typed(labels), {"long_name": name}
            if name == axis.name == "levelist" and values.dtype != object:
                about = cf.level_attributes({_kind_of_level(s) for s in cube.having(name)})
            elif name in ("number", "realization") and values.dtype != object:
                about |= {"standard_name": "realization", "units": "1"}
            coordinates[key_label(name, taken)] = (key_label(axis.name, taken), values, about)
    return coordinates


def _kind_of_level(series: Series) -> str:
    return series.key.get("levelkind") or series.key.get("levtype", "")


def _typed(labels: list[str]) -> NDArray:
    """Numbers where that loses nothing: levels and members, but not `expver` 0001."""
    if all(natural(label)[0] == 0 and f"{float(label):.15g}" == label for label in labels):
        return np.array(labels, np.float64 if any("." in label for label in labels) else np.int64)
    return np.array(labels, object)


def _time_coordinates(cube: Cube) -> Coordinates:
    time = cube.time
    along_time = ("time",) if "time" in time.dimensions else time.dimensions
    coordinates: Coordinates = {
        "time": (along_time, time.valid, {"standard_name": "time"} | A_TIME)
    }
    if time.forecast:
        for name, seconds, dtype, standard_name, more in (
            ("reference_time", time.starts, "datetime64[s]", "forecast_reference_time", A_TIME),
            ("step", time.steps, "timedelta64[s]", "forecast_period", {}),
        ):
            along = name if name in time.dimensions else time.dimensions
            values = seconds.astype(dtype)
            placed = (along, values) if len(distinct(values.ravel())) > 1 else ((), values[0])
            coordinates[name] = (*placed, {"standard_name": standard_name} | more)
    return coordinates
