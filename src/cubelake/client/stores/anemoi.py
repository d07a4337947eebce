"""Writes a view as a data set for training with Anemoi: a chunk for each date, and statistics."""

import math
from collections.abc import Iterator
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cubelake.client.results.memory import Budget
from cubelake.client.stores.export import BLOCK_VALUES, ROUNDING, Export
from cubelake.client.stores.layout import CODEC, ZarrArray, ZarrLayout, time_and_place, whole_array
from cubelake.errors import BadRequest

CUBE_STEPS = 32
LEVELS, MEMBERS = "levelist", ("number", "realization")
DATA, DIMENSIONS = "data", ("time", "variable", "ensemble", "cell")


class Column(NamedTuple):
    """One parameter on one level."""

    name: str
    values: xr.Variable  # by time, perhaps member, and place
    keys: dict[str, Any]


def write_anemoi(export: Export, view: xr.Dataset) -> None:
    frequency, places = _frequency_of(view), time_and_place(view)[1]
    columns = list(_columns(view, places))
    dates, cells = view["time"].values.astype("M8[s]"), math.prod(view.sizes[one] for one in places)
    members = {own.values.size // (len(dates) * cells) for own in columns}
    if len(members) > 1:
        raise BadRequest("for Anemoi every variable needs the same members: select fewer")
    shape = len(dates), len(columns), members.pop(), cells
    unread = xr.Variable(DIMENSIONS, np.broadcast_to(np.float32(0), shape))
    data = ZarrArray(unread, (1, *shape[1:]))
    steps = CUBE_STEPS * max(1, BLOCK_VALUES // (CUBE_STEPS * math.prod(shape[2:])))
    steps = min(steps, CUBE_STEPS * max(1, 4 * BLOCK_VALUES // (CUBE_STEPS * math.prod(shape[1:]))))
    spans = (range(len(dates))[at : at + steps] for at in range(0, len(dates), steps))
    export.begin(view)
    export.run([partial(_write_dates, export, data, columns, span) for span in spans], at_once=2)

    labels = {"dates": xr.Variable("time", dates)}
    for name in "latitude", "longitude":
        own = view[name].variable.set_dims({one: view.sizes[one] for one in places})
        labels[f"{name}s"] = xr.Variable("cell", own.transpose(*places).values.ravel())
    labels["longitudes"] %= 360
    values, tendencies = _statistics(export, data)
    labels |= {name: xr.Variable("variable", own) for name, own in values.arrays().items()}
    for name, own in tendencies.arrays().items() if len(dates) > 1 else ():
        labels[f"statistics_tendencies_{frequency}_{name}"] = xr.Variable("variable", own)
    arrays = {name: whole_array(own) for name, own in labels.items()}
    for name, array in arrays.items():
        for place in array.places():
            export.write(name, place, array.read(place))
    attributes = {
        "variables": [own.name for own in columns],
        "variables_metadata": {own.name: {"mars": own.keys} for own in columns},
        "frequency": frequency,
        "resolution": view.attrs.get("gridspec", "unknown"),
        "field_shape": [view.sizes[one] for one in places],
        "start_date": str(dates[0]),
        "end_date": str(dates[-1]),
        "missing_dates": [],
        "ensemble_dimension": 2,
        "flatten_grid": True,
        "rounding": ROUNDING,
    }
    export.finish(ZarrLayout({DATA: data} | arrays, view.attrs | attributes))


def _frequency_of(view: xr.Dataset) -> str:
    times = view["time"]
    if times.dtype.kind != "M":
        raise BadRequest("Anemoi knows only the Gregorian calendar: use the layout `cf`")
    if times.dims != ("time",):
        raise BadRequest("Anemoi needs one axis of time: select one `step`, or add valid=../..")
    gaps = np.unique(np.diff(times.values.astype("M8[s]")).astype(np.int64)).tolist() or [86400]
    if len(gaps) > 1 or gaps[0] % 60:
        raise BadRequest("Anemoi needs evenly spaced times: select such dates, or use `cf`")
    seconds = gaps[0]
    unit, length = next(
        one for one in (("d", 86400), ("h", 3600), ("m", 60)) if not seconds % one[1]
    )
    return f"{seconds // length}{unit}"


def _columns(view: xr.Dataset, places: list[str]) -> Iterator[Column]:
    for name, own in view.data_vars.items():
        if others := [one for one in own.dims if one not in ("time", LEVELS, *MEMBERS, *places)]:
            raise BadRequest(f"Anemoi has no axis for `{others[0]}`: select one value of it")
        keys = {"param": name, "levtype": own.attrs.get("levtype", "sfc")}
        levels = own[LEVELS].values.tolist() if LEVELS in own.dims else [own.attrs.get(LEVELS)]
        for at, level in enumerate(levels):
            layer = own.isel({LEVELS: at}, missing_dims="ignore")
            present = layer.coords.get(f"{name}_present", xr.Variable((), True)).values
            label = f"{name}_{level}" if level is not None else str(name)
            if present.all():
                number = {LEVELS: int(str(level)) if str(level).isdigit() else level}
                yield Column(label, layer.variable, keys | (number if level is not None else {}))
            elif present.any():
                raise BadRequest(f"{label} lacks some dates or members: select those that all have")


def _write_dates(export: Export, data: ZarrArray, columns: list[Column], dates: range) -> None:
    if all(export.has(DATA, (date, 0, 0, 0)) for date in dates):
        return
    size = math.prod(data.chunks)
    room = Budget(None).matrix(len(dates), -(-size // 2)).view(np.float32)  # A large one is a file.
    block = [row[:size].reshape(data.chunks) for row in room]
    for at, column in enumerate(columns):
        for date, values in zip(block, column.values[dates.start : dates.stop].values, strict=True):
            date[0, at] = values.reshape(data.chunks[2:])
    for date, values in zip(dates, block, strict=True):
        export.write(DATA, (date, 0, 0, 0), data.packed(values))


class _Moments:
    """Of each variable's values that are not NaN. Dates are joined as in Chan's algorithm."""

    def __init__(self, variables: int) -> None:
        self._count, self._mean, self._squares = np.zeros((3, variables))
        self._least, self._most = np.full((2, variables), np.nan)

    def add(self, rows: NDArray) -> None:
        count = rows.shape[1] - np.isnan(rows).sum(axis=1)
        mean = np.nansum(rows, axis=1) / count.clip(1)
        total, shift = (self._count + count).clip(1), mean - self._mean
        self._squares += np.nansum((rows - mean[:, None]) ** 2, axis=1)
        self._squares += shift**2 * self._count * count / total
        self._mean += shift * count / total
        self._count += count
        self._least = np.fmin(self._least, np.fmin.reduce(rows, axis=1))
        self._most = np.fmax(self._most, np.fmax.reduce(rows, axis=1))

    def arrays(self) -> dict[str, NDArray]:
        count = np.where(self._count > 0, self._count, np.nan)
        mean, deviation = self._mean + 0 * count, np.sqrt(self._squares / count)
        return {"mean": mean, "stdev": deviation, "minimum": self._least, "maximum": self._most}


def _statistics(export: Export, data: ZarrArray) -> tuple[_Moments, _Moments]:
    """Of the values as they were written, and of their changes from one date to the next."""
    variables = data.chunks[1]
    values, tendencies, before = _Moments(variables), _Moments(variables), None
    for place in data.places():
        content = CODEC.decode(export.file(DATA, place).read_bytes())
        rows = np.frombuffer(content, data.dtype).reshape(variables, -1).astype(np.float64)
        values.add(rows)
        if before is not None:
            tendencies.add(rows - before)
        before = rows
    return values, tendencies
