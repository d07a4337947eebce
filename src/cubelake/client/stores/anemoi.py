"""Writes a view as a data set for training with Anemoi: a chunk for each date, and statistics."""

import math
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cubelake.client.resources.threads import THREADS
from cubelake.client.results.memory import Budget
from cubelake.client.stores.export import BLOCK_VALUES, BLOCKS_AT_ONCE, ROUNDING, Export
from cubelake.client.stores.layout import CODEC, ZarrArray, ZarrLayout, time_and_place, whole_array
from cubelake.errors import BadRequest

CUBE_STEPS = 32
LEVELS, MEMBERS = "levelist", ("number", "realization")
DATA, DIMENSIONS = "data", ("time", "variable", "ensemble", "cell")
# Of the values that are not NaN: their count, mean, squared deviations, least and most.
Moments = tuple[float, float, float, float, float]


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
    spans = [range(len(dates))[at : at + steps] for at in range(0, len(dates), steps)]
    export.begin(view)
    statistics = _Statistics(export, data)
    jobs = [partial(_write_dates, export, data, columns, statistics, span) for span in spans]
    export.run(jobs, at_once=2)

    labels = {"dates": xr.Variable("time", dates)}
    for name in "latitude", "longitude":
        own = view[name].variable.set_dims({one: view.sizes[one] for one in places})
        labels[f"{name}s"] = xr.Variable("cell", own.transpose(*places).values.ravel())
    labels["longitudes"] %= 360
    for name, own in statistics.pooled(frequency).items():
        labels[name] = xr.Variable("variable", own)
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


def _write_dates(
    export: Export, data: ZarrArray, columns: list[Column], statistics: "_Statistics", dates: range
) -> None:
    if all(export.has(DATA, (date, 0, 0, 0)) for date in dates):
        return
    size = math.prod(data.chunks)
    room = Budget(None).matrix(len(dates), -(-size // 2)).view(np.float32)  # A large one is a file.
    block = [row[:size].reshape(data.chunks) for row in room]

    def read(at: int) -> None:
        layers = columns[at].values[dates.start : dates.stop].values
        for date, values in zip(block, layers, strict=True):
            date[0, at] = values.reshape(data.chunks[2:])

    def write(date: int, values: NDArray, before: NDArray | None) -> None:
        export.write(DATA, (date, 0, 0, 0), data.packed(values))
        statistics.study(date, values, before)

    with ThreadPoolExecutor(THREADS, "cubelake-export") as threads:
        list(threads.map(read, range(len(columns))))
        list(threads.map(write, dates, block, [None, *block]))


class _Statistics:
    """Of the values as they were written, and of their changes from one date to the next."""

    def __init__(self, export: Export, data: ZarrArray) -> None:
        self._export, self._data = export, data
        self._values: dict[int, list[Moments]] = {}  # by date, and then by variable
        self._changes: dict[int, list[Moments]] = {}

    def study(self, date: int, values: NDArray, before: NDArray | None) -> None:
        rows = values.reshape(self._data.chunks[1], -1)
        scratch = np.empty(rows.shape[1])
        self._values[date] = [_moments(row, scratch) for row in rows]
        if before is not None:
            self._changes[date] = [
                _moments(np.subtract(row, earlier, scratch, dtype=np.float64), scratch)
                for row, earlier in zip(rows, before.reshape(rows.shape), strict=True)
            ]

    def pooled(self, frequency: str) -> dict[str, NDArray]:
        """It reads back what an earlier try wrote, and the dates at each block's edges."""

        def read(date: int) -> NDArray:
            content = CODEC.decode(self._export.file(DATA, (date, 0, 0, 0)).read_bytes())
            return np.frombuffer(content, self._data.dtype)

        def complete(date: int) -> None:
            if date not in (self._changes if date else self._values):
                self.study(date, read(date), read(date - 1) if date else None)

        dates = range(self._data.counts[0])
        with ThreadPoolExecutor(BLOCKS_AT_ONCE, "cubelake-export") as threads:
            list(threads.map(complete, dates))
        changes = _pooled([self._changes[date] for date in dates[1:]]) if dates[1:] else {}
        named = {f"statistics_tendencies_{frequency}_{name}": own for name, own in changes.items()}
        return _pooled([self._values[date] for date in dates]) | named


def _moments(values: NDArray, scratch: NDArray) -> Moments:
    if np.isnan(least := values.min()):
        values = values[~np.isnan(values)]
        return _moments(values, scratch) if len(values) else (0, 0, 0, np.nan, np.nan)
    most, deviations = values.max(), scratch[: len(values)]
    deviations[:] = values
    deviations -= (mean := deviations.mean())
    return len(values), mean, np.einsum("i,i", deviations, deviations), least, most


def _pooled(moments: list[list[Moments]]) -> dict[str, NDArray]:
    """Each variable's statistics, from its moments at each date."""
    counts, means, squares, least, most = np.array(moments, np.float64).transpose(2, 0, 1)
    count = np.where(counts.any(axis=0), counts.sum(axis=0), np.nan)
    mean = (counts * means).sum(axis=0) / count
    deviation = np.sqrt((squares + counts * (means - mean) ** 2).sum(axis=0) / count)
    extremes = {"minimum": np.fmin.reduce(least), "maximum": np.fmax.reduce(most)}
    return {"mean": mean, "stdev": deviation} | extremes
