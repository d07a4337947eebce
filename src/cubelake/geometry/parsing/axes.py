"""Polytope's `axes`, `time_axis` and `range`, and the MARS keys that they imply."""

import datetime
from collections.abc import Mapping
from typing import Any

import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.parsing.coordinates import LAT_LON, is_list, read_number, shown

TIME_AXES = ("step", "date", "month", "year", "hdate", "time")
_MAX_LEVEL_OR_STEP = 10_000_000
_SPELLINGS = {
    "lat": "latitude",
    "lon": "longitude",
    "long": "longitude",
    "level": "levelist",
    "levellist": "levelist",
}


def read_axes(given: Any, allowed: tuple[str, ...], what: str = "axes") -> tuple[str, ...]:
    """The axes named, in order. Latitude and longitude come first unless they are named."""
    words = [] if given is None else given if is_list(given) else [given]
    names = [_SPELLINGS.get(str(word).lower(), str(word).lower()) for word in words]
    for name in names:
        if name not in LAT_LON + allowed:
            choices = ", ".join(LAT_LON + allowed)
            raise BadRequest(f"`{what}` cannot hold {shown(name)} here; choose from {choices}")
    if len(set(names)) < len(names):
        raise BadRequest(f"`{what}` names an axis twice")
    spatial = sum(name in LAT_LON for name in names)
    if spatial == 1:
        raise BadRequest(f"`{what}` must name both latitude and longitude, or neither")
    return tuple(names) if spatial else (*LAT_LON, *names)


def read_range(given: Any) -> str:
    """A `range` as a MARS value."""
    if not isinstance(given, Mapping) or not {"start", "end"} <= given.keys():
        raise BadRequest(f"`range` needs `start` and `end`, not {shown(given)}")
    if unknown := given.keys() - {"start", "end", "interval"}:
        raise BadRequest(f"`range` takes start, end and interval, not {shown(unknown.pop())}")
    text = f"{_bound(given['start'])}/to/{_bound(given['end'])}"
    return text if given.get("interval") is None else f"{text}/by/{_bound(given['interval'])}"


def span_text(axis: str, low: float, high: float, margin: float) -> str:
    """The MARS value for levels or steps from `low` to `high`, widened by `margin`."""
    if low < 0 or high + margin > _MAX_LEVEL_OR_STEP:
        raise BadRequest(f"a feature's {axis} must be within 0 to {_MAX_LEVEL_OR_STEP:,}")
    first, last = map(_step if axis == "step" else _bound, (max(low - margin, 0), high + margin))
    return first if first == last else f"{first}/to/{last}"


def _step(hours: float) -> str:
    minutes = round(hours * 60)
    return f"{minutes}m" if minutes % 60 else str(minutes // 60)


def _bound(value: Any) -> str:
    if isinstance(value, str):
        return value
    if isinstance(value, datetime.date):
        return value.isoformat()
    return np.format_float_positional(read_number(value, "a range's bound"), 9, trim="-")
