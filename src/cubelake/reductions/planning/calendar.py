"""Days, months, seasons and years, in seconds since 1970."""

import numpy as np

from cubelake.model.arrays import Floats, Ints
from cubelake.model.moments import DAY, time_key

_MONTHS = {"month": 1, "season": 3, "year": 12}


def start_of(seconds: Ints, unit: str, later: int = 0) -> Ints:
    """The start of the period that holds each time, or of the one so many periods `later`."""
    if unit == "day" or not len(seconds):
        return (seconds // DAY + later) * DAY
    length, (first, last) = _MONTHS[unit], months_of(np.array([seconds.min(), seconds.max()]))
    first -= (first + (unit == "season")) % length  # Winter is from December.
    months = np.arange(first, last + 1 + later * length, length)
    starts = months.view("M8[M]").astype("M8[s]").view(np.int64)  # Calendars are slow.
    return starts[starts.searchsorted(seconds, "right") + (later - 1)]


def months_of(seconds: Ints) -> Ints:
    """Since January 1970."""
    return seconds.astype("M8[s]").astype("M8[M]").view(np.int64)


def years_of(seconds: Ints) -> Floats:
    """Since 1970, with the share of the last one that has passed."""
    start, stop = start_of(seconds, "year"), start_of(seconds, "year", 1)
    return (seconds - start) / (stop - start) + months_of(start) // 12


def date_text(seconds: int) -> str:
    return time_key(("date",), int(seconds), 0)["date"]
