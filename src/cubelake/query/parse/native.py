"""Python values in a request, as JSON values that mean the same."""

import os
from collections.abc import Iterable, Mapping
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from typing import Any

import numpy as np

from cubelake.errors import BadRequest
from cubelake.query.limits import MAX_VALUES, check_limit

_DEEPEST = 32


def plain_value(raw: Any, depth: int = 0) -> Any:
    """`raw` made only of what JSON can carry."""
    if depth > _DEEPEST:
        raise BadRequest(f"the request is nested more than {_DEEPEST} deep")
    if raw is None or type(raw) in (str, int, float, bool):
        return raw
    if isinstance(raw, Mapping):
        return {str(key): plain_value(value, depth + 1) for key, value in raw.items()}
    if hasattr(raw, "__geo_interface__"):
        return plain_value(raw.__geo_interface__, depth + 1)
    if hasattr(raw, "__array__") and not isinstance(raw, np.generic):
        array = np.asarray(raw)
        if array.dtype.kind in "iub" or array.dtype == np.float64:
            return array.tolist()
        raw = list(array) if array.ndim else array[()]
    if isinstance(raw, slice | Iterable) and not isinstance(raw, str | bytes):
        return [plain_value(item, depth + 1) for item in _items(raw)]
    return _scalar(raw)


def _items(raw: slice | Iterable[Any]) -> Iterable[Any]:
    if isinstance(raw, slice):
        return [raw.start, "to", raw.stop, *([] if raw.step is None else ["by", raw.step])]
    if isinstance(raw, range):
        check_limit(max(0, (raw.stop - raw.start) // raw.step), MAX_VALUES, "values in one range()")
    return raw


def plain_times(raw: Any) -> Any:
    """For `valid`, where a date is a whole day, and so a time at midnight must stay a time."""
    if isinstance(raw, slice):
        ends = [".." if end is None else plain_times(end) for end in (raw.start, raw.stop)]
        return slice(ends[0], ends[1], raw.step)
    if isinstance(raw, np.datetime64) and raw.dtype < "M8[D]":
        raise BadRequest(f"valid={raw} is no day or time: give its first and last day")
    has_a_time = isinstance(raw, np.datetime64) and raw.dtype > "M8[D]"
    if has_a_time or isinstance(raw, datetime) or _is_cftime(raw):
        text = _scalar(raw)
        return text if "T" in text else text + "T00:00:00"
    if isinstance(raw, list | tuple) or (hasattr(raw, "__array__") and np.ndim(raw)):
        flat = raw if isinstance(raw, list | tuple) else np.asarray(raw)
        return [item if isinstance(item, list | tuple) else plain_times(item) for item in flat]
    return raw


def _is_cftime(raw: Any) -> bool:
    return type(raw).__module__.startswith("cftime")


def _scalar(raw: Any) -> Any:
    if _is_cftime(raw):
        return raw.isoformat().removesuffix("T00:00:00")
    if isinstance(raw, np.datetime64):
        return str(raw.astype("M8[s]")).removesuffix("T00:00:00")
    if isinstance(raw, np.timedelta64):
        raw = raw.astype("m8[us]").item()
    if isinstance(raw, datetime):
        when = raw.astimezone(UTC).replace(tzinfo=None) if raw.tzinfo else raw
        return when.isoformat().removesuffix("T00:00:00")
    if isinstance(raw, date | time):
        return raw.isoformat()
    if isinstance(raw, timedelta):
        return f"{raw.total_seconds():f}".removesuffix(".000000") + "s"
    if isinstance(raw, np.floating | float | Decimal):
        return float(str(raw))  # through text, so that a float32 0.1 stays 0.1
    if isinstance(raw, np.generic):
        return raw.item()
    if raw is None or isinstance(raw, int):
        return raw
    if isinstance(raw, str):
        return raw[:]
    if isinstance(raw, os.PathLike):
        return os.fspath(raw)
    raise BadRequest(f"a request cannot hold a value of type {type(raw).__name__}")
