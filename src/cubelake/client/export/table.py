"""A Result as a long table, a row for each value. `csv` and `arrow` write it."""

from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.client.export.labels import (
    ABSENT,
    Tally,
    cell_methods,
    credits,
    is_forecast,
    key_label,
    partial_mark,
    period_bounds,
    place_labels,
    provenance,
    shared_keys,
    varying_keys,
)
from cubelake.client.progress import Progress
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.series import Series
from cubelake.client.results.times import are_gregorian
from cubelake.model.calendars import CALENDAR_KEY

# The kind `cftime` has the lake's own numbers as datetime64, and not all of them are Gregorian.
Kind = Literal["text", "time", "cftime", "float", "count", "flag"]


class Block(NamedTuple):
    """Some times of one series. Its rows go by time, and then by place."""

    same: dict[str, str]
    by_time: dict[str, NDArray]
    by_place: dict[str, NDArray]
    by_value: dict[str, NDArray]  # [time, place]
    kept: NDArray[np.bool_] | None  # the rows that a trajectory sweeps


class RowTable:
    def __init__(self, result: Extraction, always: tuple[str, ...] = ()) -> None:
        """The keys `always` and `calendar` have columns even if they do not vary."""
        self._result = result
        series = result.series()
        self._names = {name: np.array(own, object) for name, own in place_labels(result).items()}
        varying, same = (
            varying_keys(series),
            [name for name in (*always, CALENDAR_KEY) if name in shared_keys(series)],
        )
        own = _time_columns(series)
        own |= dict.fromkeys(self._names, "text")
        own |= _value_columns(result)
        self._keys = {
            key: key_label(key, {"variable", "partial", "missing", *own})
            for key in ["param", *varying, *same]
        }
        first = ["variable", *(self._keys[key] for key in ["param", *varying])]
        self.columns: dict[str, Kind] = dict.fromkeys(first, "text")
        self.columns |= own
        self.columns |= dict.fromkeys(same, "text")
        self.attributes = (
            shared_keys(series) | partial_mark(result) | provenance(result) | credits(result)
        )

    def blocks(self, progress: Progress | None = None) -> Iterator[Block]:
        tally = Tally(self._result, progress)
        for series in self._result.series():
            same = {name: series.key.get(key, ABSENT) for key, name in self._keys.items()}
            same |= {"variable": series.name, "units": series.variable.units}
            same |= {"cell_methods": cell_methods(series)} if series.reduced else {}
            same |= {"interpolation": series.interpolation} if series.interpolation else {}
            by_time = {name: own for name, own in _by_time(series).items() if name in self.columns}
            by_place = self._names | {"latitude": series.latitude, "longitude": series.longitude}
            if "distance_km" in self.columns:
                by_place["distance_km"] = self._result.distance_km(series)
            for rows, values in tally.blocks(series):
                by_value = {"value": values}
                if "share" in self.columns and series.share is not None:
                    by_value["share"] = series.share[rows]
                kept = None if series.on_path is None else series.on_path[rows].ravel()
                times = {name: own[rows] for name, own in by_time.items()}
                yield Block(same, times, by_place, by_value, kept)


def _time_columns(series: list[Series]) -> dict[str, Kind]:
    time: Kind = "time" if all(are_gregorian(each.forecast.base) for each in series) else "cftime"
    columns: dict[str, Kind] = {"time": time}
    if is_forecast(series):
        columns |= {"reference_time": time, "step_hours": "float"}
    if any(period_bounds(each) is not None for each in series):
        columns |= {"period_start": time, "period_end": time}
    if any(each.whole is not None for each in series):
        columns |= {"steps": "count", "whole": "flag"}
    if any(each.reduced for each in series):
        columns["cell_methods"] = "text"
    return columns


def _value_columns(result: Extraction) -> dict[str, Kind]:
    series = result.series()
    has_shares = any(each.share is not None and (each.share < 1).any() for each in series)
    columns: dict[str, Kind] = {"share": "float"} if result.regions or has_shares else {}
    columns |= {"latitude": "float", "longitude": "float"}
    if result.takes_valid_cells:
        columns["distance_km"] = "float"
    columns |= {"value": "float", "units": "text"}
    if any(each.interpolation for each in series):
        columns["interpolation"] = "text"
    return columns


def _by_time(series: Series) -> dict[str, np.ndarray]:
    bounds = period_bounds(series)
    if bounds is None:
        bounds = np.full((len(series), 2), np.datetime64("NaT", "s"))
    starts, ends = bounds.T
    facts = {"steps": series.steps, "whole": series.whole}
    return {name: own for name, own in facts.items() if own is not None} | {
        "time": series.seconds.astype("datetime64[s]"),
        "reference_time": series.forecast.base.astype("datetime64[s]"),
        "step_hours": series.forecast.lead / 3600,
        "period_start": starts,
        "period_end": ends,
    }
