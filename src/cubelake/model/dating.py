"""When a variable's fields hold: their valid times and periods, from their keys."""

import re
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from cubelake.model.arrays import Ints
from cubelake.model.calendars import CALENDAR_KEY, Calendar, add_months, month_starts
from cubelake.model.field import ACROSS_RUNS, CELL_METHODS, FROM_START, Variable, calendar_of_key
from cubelake.model.moments import DAY, Moments

# GRIB's steps in months and years, as ecCodes counts them in the key `step`.
STEP_MONTH, STEP_YEAR = 30 * DAY, 365 * DAY
# MARS files these means under the first day of their month, whatever their messages' steps say.
MONTHLY_STREAMS = frozenset({"moda", "mnth", "edmo", "edmm", "wamd", "wamo", "ewmo", "ewmm"})

MIDDLE, END = "middle", "end"  # as values of `timeoffset`

_DATED_BY_START = ("avgfc", "avgua", "avgia")  # GRIB1's means of N fields, as in ecCodes
_CLIMATOLOGY_YEAR = 1972  # the first since 1970 with a 29 February
_LAST_FCMONTH = 2**16  # as in GRIB; `--set` takes any number
_SECONDS = {"h": 3600, "m": 60, "s": 1, "mo": STEP_MONTH, "y": STEP_YEAR}
_MONTHS = {"mo": 1, "y": 12}
DATING_KEYS = ("timespan", "startoffset", "endoffset", "stream", "class", CALENDAR_KEY)
RUN_KEYS = ("hdate", "fcmonth", "climdate")  # these only move a series in time
_KEYS = DATING_KEYS + RUN_KEYS


@dataclass(frozen=True, slots=True)
class Dating:
    """Variables with equal datings have equal times at equal moments. All are in seconds."""

    run_day: int | None = None  # the day on which the run began, where `date` is another
    start_offset: int = 0  # from the keys' date and time to the run's real start
    length: int | None = None  # of each period, as the key `step` counts it
    months: int = 0  # the length of each period, where it follows the calendar
    from_start: bool = False  # each period begins where its run does
    step_ends: bool = True  # the step is the period's end; else its start
    end_offset: int = 0  # from the end that the steps give to the one that the message states
    calendar_month: int | None = None  # the period is the key's month (0), or its `fcmonth`
    dated_by_start: bool = False  # the keys name the period's start, and so does the valid time

    @property
    def has_period(self) -> bool:
        return self.from_start or self.length is not None or self.calendar_month is not None

    @property
    def is_plain(self) -> bool:
        """Whether the valid time is base + lead."""
        if self.run_day is not None or self.start_offset:
            return False
        moved = self.end_offset or self.months or self.calendar_month or not self.step_ends
        return self.dated_by_start or not moved

    def run_starts(self, moments: Moments) -> Ints:
        """The reference times. A hindcast's is on its `hdate`."""
        base = moments.base if self.run_day is None else self.run_day + moments.base % DAY
        return base + self.start_offset if self.start_offset else base

    def valid_times(self, moments: Moments) -> Ints:
        if not (self.dated_by_start or self.is_plain) and (period := self.periods(moments)):
            return period[1]
        return self.run_starts(moments) + moments.lead

    def periods(self, moments: Moments) -> tuple[Ints, Ints] | None:
        """The start and end of each total, mean or extreme. None for instants."""
        if not self.has_period:
            return None
        run, lead = self.run_starts(moments), moments.lead
        if self.calendar_month is not None:
            # The first `fcmonth` is the first whole month: the second before the run is in 0.
            first = month_starts(run - bool(self.calendar_month), self.calendar_month)
            return first, add_months(first, 1)
        if self.length is None:
            start, end = np.minimum(run, run + lead), np.maximum(run, run + lead)
        elif self.months:
            start = _after(run, lead - self.step_ends * self.length, self.length)
            end = add_months(start, self.months)
        else:
            start = run + lead - self.step_ends * self.length
            end = start + self.length
        if not self.end_offset:
            return start, end
        # Some centres give the period's end as its start. Its length is then the sounder part.
        stated = end + self.end_offset
        return np.where(stated > start, start, start + self.end_offset), stated


def dating_of(variable: Variable) -> Dating:
    return _dating(variable.axes, variable.step_type, *map(variable.key.get, _KEYS))


@lru_cache(maxsize=4096)
def _dating(axes: tuple[str, ...], step_type: str, *values: str | None) -> Dating:
    step_type = step_type.partition(CELL_METHODS)[0]
    key = {name: value or "" for name, value in zip(_KEYS, values, strict=True)}
    day = _day(key["hdate"] or f"{_CLIMATOLOGY_YEAR}{key['climdate']}01"[:8], calendar_of_key(key))
    offset, has_step = _seconds(key["startoffset"]) or 0, "step" in axes
    if not has_step and 0 < (fcmonth := _count(key["fcmonth"])) <= _LAST_FCMONTH:
        return Dating(day, offset, calendar_month=fcmonth)
    if key["stream"] in MONTHLY_STREAMS:
        return Dating(day, calendar_month=0, dated_by_start=True)
    span = key["timespan"] or ("1mo" if "month" in axes else "")
    step_ends = has_step and ACROSS_RUNS not in step_type
    if step_ends and step_type == "accum":
        span = _span_of_total(span, key["class"], key["stream"])
    if not span:
        return Dating(day, offset)
    return Dating(
        day,
        offset,
        length=_seconds(span),
        months=_amount(span, _MONTHS) or 0,
        from_start=span == FROM_START,
        step_ends=step_ends or span == FROM_START,
        end_offset=_seconds(key["endoffset"]) or 0,
        dated_by_start=not has_step or step_type.startswith(_DATED_BY_START),
    )


def length_of(timespan: str) -> tuple[int | None, int]:
    """In seconds, and in months if it follows the calendar."""
    return _seconds(timespan), _amount(timespan, _MONTHS) or 0


def stamps_in(starts: Ints, ends: Ints, timeoffset: str) -> Ints:
    """The times that a CF file gave these periods."""
    if timeoffset == MIDDLE:
        return (starts + ends) // 2
    return ends if timeoffset == END else starts + (_seconds(timeoffset) or 0)


def _span_of_total(span: str, mars_class: str, stream: str) -> str:
    """What ECMWF documents of totals whose messages state no period, or a wrong one."""
    if mars_class == "l5":  # ERA5-Land
        return FROM_START
    if mars_class == "ea":  # ERA5
        return span or ("3h" if stream == "enda" else "1h")
    return span or FROM_START


def _after(run: Ints, step: Ints, length: int) -> Ints:
    """The start of a calendar period, whose step may be counted in months or years as well."""
    in_years = (step % STEP_YEAR == 0) & ((length % STEP_YEAR == 0) | (step % STEP_MONTH != 0))
    count = np.where(in_years, 12 * (step // STEP_YEAR), step // STEP_MONTH)
    return np.where(in_years | (step % STEP_MONTH == 0), add_months(run, count), run + step)


def _amount(text: str, units: dict[str, int]) -> int | None:
    match = re.fullmatch(r"(-?[0-9]{1,9})([a-z]+)", text)
    return int(match[1]) * units[match[2]] if match and match[2] in units else None


def _seconds(text: str) -> int | None:
    return _amount(text, _SECONDS)


def _count(text: str) -> int:
    return int(text) if re.fullmatch(r"[0-9]{1,9}", text) else 0


def _day(text: str, calendar: Calendar) -> int | None:
    match = re.fullmatch(r"([0-9]{4})-?([0-9]{2})-?([0-9]{2})", text)
    try:
        return calendar.day(*map(int, match.groups())) * DAY if match else None
    except ValueError:
        return None
