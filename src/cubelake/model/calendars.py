"""The calendars of CF, and all arithmetic on dates.

A variable's times count seconds in its own calendar, so daily output is evenly spaced in each.
Every calendar counts in a stretch of the integers that no other uses. A time, a day or a month
therefore shows its calendar, as a cftime object does, and those of two calendars are never equal.
The Gregorian stretch has 1970 at 0, and so its times are NumPy's.

cftime says which dates a calendar has. It works on one date at a time, so arrays are converted
with a table of the months of four years, after which every calendar but the Gregorian repeats.
"""

from collections.abc import Callable
from datetime import date
from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np

from cubelake.host.extras import naming_extras
from cubelake.model.arrays import Flags, Ints

CALENDAR_KEY = "calendar"  # A variable that lacks this key is Gregorian.
DAY = 86400
# Days, and also months, from one calendar's 1970 to the next one's. It is stored in every time.
_STRETCH = 120_000_000
_CYCLE = 48  # months
_DAYS_AT_ONCE = 128
_ORDINAL_OF_1970 = date(1970, 1, 1).toordinal()
# `standard` is Julian until 4 October 1582, and goes on with 15 October as Gregorian.
_REFORM_MONTH, _REFORM_DAY, _SKIPPED_DAYS = (1582 - 1970) * 12 + 9, -141427, 10
_JULIAN_LAG = 13  # days, in 1970


class Calendar(NamedTuple):
    """Calendars sort as their times do."""

    origin: int  # the number of its day 1970-01-01, and of its month 1970-01
    name: str  # as cftime spells it

    def __str__(self) -> str:
        return self.name

    def day(self, year: int, month: int, day: int) -> int:
        """Returns the number of a date. Raises ValueError if this calendar has no such day."""
        if self == GREGORIAN:
            return date(year, month, day).toordinal() - _ORDINAL_OF_1970
        date(year, month, 1)  # Years and months have the same range in all.
        return self.origin + _days_since_1970(self.name, year, month, day)

    def nearest_days(self, year: int, month: int, day: int) -> tuple[int, int]:
        """Returns the first day that is not before a date, and the last that is not after it.

        They are the same, unless this calendar lacks the date. Then they make an empty range.
        """
        for earlier in range(day, 1, -1):
            try:
                found = self.day(year, month, earlier)
            except ValueError:
                continue
            return found + (earlier < day), found
        return (first := self.day(year, month, 1)) + (day > 1), first

    def holds(self, times: Ints) -> Flags:
        """Whether each time is one of this calendar."""
        return np.abs(times // DAY - self.origin) < _STRETCH // 2

    def januaries(self, years: Ints) -> Ints:
        """Returns the number of each year's first month."""
        return (years - 1970) * 12 + self.origin

    @property
    def days(self) -> tuple[int, int]:
        """The first day of year 1, and the last of 9999. They stand for open ends."""
        return _all_days(self)

    @property
    def seconds(self) -> tuple[int, int]:
        """The first and the last second of those days."""
        first, last = _all_days(self)
        return first * DAY, (last + 1) * DAY - 1


CALENDARS = GREGORIAN, NOLEAP, ALL_LEAP, DAYS_360, JULIAN, STANDARD = tuple(
    Calendar(place * _STRETCH, name)
    for place, name in enumerate(
        ("proleptic_gregorian", "noleap", "all_leap", "360_day", "julian", "standard")
    )
)
BY_NAME = {calendar.name: calendar for calendar in CALENDARS}
BY_NAME |= {"365_day": NOLEAP, "366_day": ALL_LEAP, "gregorian": STANDARD}
NEVER = len(CALENDARS) * _STRETCH  # a day after those of every calendar


def calendar_of_day(day: int) -> Calendar:
    """It is also the calendar of the month with that number."""
    place = (int(day) + _STRETCH // 2) // _STRETCH
    return CALENDARS[place] if 0 < place < len(CALENDARS) else GREGORIAN


def calendar_at(seconds: int) -> Calendar:
    return calendar_of_day(seconds // DAY)


def calendars_among(times: Ints) -> list[Calendar]:
    return [calendar for calendar in CALENDARS if calendar.holds(times).any()]


def months_of(days: Ints) -> Ints:
    """Returns the number of each day's month. That of a January is a multiple of 12."""
    return _by_calendar(_months_of, days)


def first_days(months: Ints) -> Ints:
    return _by_calendar(_first_days, months)


def years_of(months: Ints) -> Ints:
    return ((months + _STRETCH // 2) % _STRETCH - _STRETCH // 2) // 12 + 1970


def dates_of(days: Ints) -> tuple[Ints, Ints, Ints]:
    """Returns each day's year, month and day of the month."""
    months = months_of(days)
    in_month = days - first_days(months) + 1
    is_reformed = (months == STANDARD.origin + _REFORM_MONTH) & (in_month > 4)
    return years_of(months), months % 12 + 1, in_month + _SKIPPED_DAYS * is_reformed


@lru_cache(maxsize=1024)
def date_of(day: int) -> tuple[int, int, int]:
    if GREGORIAN.days[0] <= day <= GREGORIAN.days[1]:  # This is far quicker than an array of one.
        when = date.fromordinal(day + _ORDINAL_OF_1970)
        return when.year, when.month, when.day
    block, place = divmod(day, _DAYS_AT_ONCE)
    return _dates_in(block)[place]


@lru_cache(maxsize=64)
def _dates_in(block: int) -> list[tuple[int, int, int]]:
    """Days are mostly asked for in order, and many cost little more than one."""
    years, months, days = dates_of(np.arange(_DAYS_AT_ONCE) + block * _DAYS_AT_ONCE)
    return list(zip(years.tolist(), months.tolist(), days.tolist(), strict=True))


def add_months(times: Ints, months: int | Ints) -> Ints:
    """The same day and hour, so many months later. The 31st becomes a shorter month's last."""
    days, time = np.divmod(times, DAY)
    own = months_of(days)
    same_day = first_days(own + months) + days - first_days(own)
    return np.minimum(same_day, first_days(own + months + 1) - 1) * DAY + time


def month_starts(times: Ints, later: int | Ints = 0) -> Ints:
    """Returns the start of each time's month, or of the one so many months `later`."""
    return first_days(months_of(times // DAY) + later) * DAY


def shift_to_gregorian(first: int) -> int:
    """Returns what makes this time and later ones Gregorian, or 0 if nothing can or must.

    From 15 October 1582, `standard` has the Gregorian dates.
    """
    return -STANDARD.origin * DAY if first >= (STANDARD.origin + _REFORM_DAY) * DAY else 0


def begin_months(*times: Ints) -> bool:
    return all((first_days(months_of(own // DAY)) * DAY == own).all() for own in times)


def as_gregorian_months(starts: Ints) -> Ints:
    """Returns the start of the Gregorian month of the same name, for each month's start."""
    months = months_of(starts // DAY)
    return first_days(GREGORIAN.januaries(years_of(months)) + months % 12) * DAY


def _by_calendar(convert: Callable[[Calendar, Ints], Ints], numbers: Ints) -> Ints:
    """`convert` takes and returns numbers that count from 1970."""
    if not numbers.size or (last := calendar_of_day(numbers.max())) == GREGORIAN:
        return convert(GREGORIAN, numbers)
    own = numbers >= last.origin - _STRETCH // 2
    converted = np.empty_like(numbers)
    converted[own] = convert(last, numbers[own] - last.origin) + last.origin
    converted[~own] = _by_calendar(convert, numbers[~own])
    return converted


def _months_of(calendar: Calendar, days: Ints) -> Ints:
    if calendar == GREGORIAN:
        return days.view("M8[D]").astype("M8[M]").view(np.int64)
    if calendar == STANDARD:
        julian = _months_of(JULIAN, days - _JULIAN_LAG)
        return np.where(days < _REFORM_DAY, julian, _months_of(GREGORIAN, days))
    starts = _cycle(calendar)
    cycles, within = np.divmod(days, starts[-1])
    return cycles * _CYCLE + starts.searchsorted(within, "right") - 1


def _first_days(calendar: Calendar, months: Ints) -> Ints:
    if calendar == GREGORIAN:
        return months.view("M8[M]").astype("M8[D]").view(np.int64)
    if calendar == STANDARD:
        julian = _first_days(JULIAN, months) + _JULIAN_LAG
        return np.where(months <= _REFORM_MONTH, julian, _first_days(GREGORIAN, months))
    starts = _cycle(calendar)
    cycles, within = np.divmod(months, _CYCLE)
    return cycles * starts[-1] + starts[within]


@cache
def _cycle(calendar: Calendar) -> Ints:
    """The first day of each month from January 1970 to January 1974."""
    months = (divmod(month, 12) for month in range(_CYCLE + 1))
    return np.array([_days_since_1970(calendar.name, 1970 + y, m + 1, 1) for y, m in months])


@cache
def _all_days(calendar: Calendar) -> tuple[int, int]:
    return calendar.day(1, 1, 1), calendar.nearest_days(9999, 12, 31)[1]


@naming_extras()
def _days_since_1970(name: str, year: int, month: int, day: int) -> int:
    import cftime  # Gregorian runs do not need it.

    try:
        when = cftime.datetime(year, month, day, calendar=name)
    except ValueError:
        raise ValueError(f"the calendar {name} has no {year:04}-{month:02}-{day:02}") from None
    return int(when.toordinal() - cftime.datetime(1970, 1, 1, calendar=name).toordinal())
