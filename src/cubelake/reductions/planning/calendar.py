"""Days, months, seasons and years, in the seconds of any calendar."""

from typing import NamedTuple

import numpy as np

from cubelake.model import calendars
from cubelake.model.arrays import Floats, Ints
from cubelake.model.moments import DAY, time_key
from cubelake.model.reduction import Stage


class Unit(NamedTuple):
    """A kind of calendar period."""

    months: int  # its length; 0 for a day
    first_month: int = 1  # one in which such a period begins


DAYS, MONTHS, SEASONS, YEARS = Unit(0), Unit(1), Unit(3, 12), Unit(12)


def unit_of(stage: Stage) -> Unit | None:
    """The calendar period that a stage first sorts its rows into."""
    units = {"day": DAYS, "month": MONTHS, "season": SEASONS, "year": Unit(12, stage.year_starts)}
    return units.get(str(stage.period).removeprefix("calendar_"))


def start_of(seconds: Ints, unit: Unit, later: int = 0) -> Ints:
    """The start of the period that holds each time, or of the one so many periods `later`."""
    if unit == DAYS or not len(seconds):
        return (seconds // DAY + later) * DAY
    first, last = months_of(np.array([seconds.min(), seconds.max()]))
    first -= (first + 1 - unit.first_month) % unit.months
    starts = month_starts(np.arange(first, last + 1 + later * unit.months, unit.months))
    return starts[starts.searchsorted(seconds, "right") + (later - 1)]  # Calendars are slow.


def month_starts(months: Ints) -> Ints:
    return calendars.first_days(months) * DAY


def months_of(seconds: Ints) -> Ints:
    return calendars.months_of(seconds // DAY)


def years_of(seconds: Ints) -> Floats:
    """Since 1970, with the share of the last one that has passed."""
    start, stop = start_of(seconds, YEARS), start_of(seconds, YEARS, 1)
    return (seconds - start) / (stop - start) + (calendars.years_of(months_of(start)) - 1970)


def date_text(seconds: int) -> str:
    return time_key(("date",), int(seconds), 0)["date"]
