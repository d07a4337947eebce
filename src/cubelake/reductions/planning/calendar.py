"""Hours, days, months, seasons and years, in the seconds of any calendar."""

from typing import NamedTuple

import numpy as np

from cubelake.model import calendars
from cubelake.model.arrays import Floats, Ints, distinct
from cubelake.model.moments import DAY, time_key
from cubelake.model.reduction import Stage
from cubelake.query.limits import MAX_MOMENTS, check_limit
from cubelake.reductions.base_period import days_into_year


class Unit(NamedTuple):
    """A kind of calendar period."""

    months: int  # its length; 0 if that is in seconds
    first_month: int = 1  # one in which such a period begins
    seconds: int = DAY
    origin: int = 0  # a time at which one of so many seconds begins

    @property
    def divides_a_day(self) -> bool:
        return not (self.months or DAY % self.seconds)


DAYS, MONTHS, SEASONS, YEARS = Unit(0), Unit(1), Unit(3, 12), Unit(12)
HOURS = Unit(0, seconds=3600)


def unit_of(stage: Stage) -> Unit | None:
    """The calendar period that a stage first sorts its rows into."""
    if stage.length:
        return Unit(0, seconds=stage.length, origin=(stage.origin or 0) * DAY)
    units = {"day": DAYS, "month": MONTHS, "season": SEASONS, "year": Unit(12, stage.year_starts)}
    units |= {"day_of_year": DAYS, "hour_of_day": HOURS}
    return units.get(str(stage.period).removeprefix("calendar_"))


def kinds_of(seconds: Ints, unit: Unit | None) -> Ints:
    """Equal for times in the same hour of the day, or the same day, month or season of the year."""
    if unit in (HOURS, DAYS):
        return seconds % DAY // 3600 if unit == HOURS else days_into_year(seconds // DAY)
    return months_of(start_of(seconds, unit)) % 12 if unit else np.zeros_like(seconds)


def starts_between(start: int, stop: int, unit: Unit) -> Ints:
    """Of all the periods that begin in [start, stop)."""
    step = 28 * DAY if unit.months else unit.seconds
    check_limit((stop - start) // step, MAX_MOMENTS, "periods between its first and last time")
    times = np.append(np.arange(start, stop, step), stop - 1)
    starts = distinct(start_of(times, unit))
    return starts[starts >= start]


def start_of(seconds: Ints, unit: Unit, later: int = 0) -> Ints:
    """The start of the period that holds each time, or of the one so many periods `later`."""
    if not (unit.months and len(seconds)):
        return ((seconds - unit.origin) // unit.seconds + later) * unit.seconds + unit.origin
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
