"""A field's moment as ecCodes tells it: which time axes it has, and the period that it covers."""

from typing import NamedTuple

import numpy as np

from cubelake.grib.codes import Handle
from cubelake.grib.naming.steps import (
    PARTS,
    Steps,
    UnknownTime,
    read_steps,
    stated_steps,
    time_ranges,
)
from cubelake.model.calendars import DAYS_360, GREGORIAN, Calendar, calendar_at
from cubelake.model.dating import MONTHLY_STREAMS, STEP_YEAR, dating_of
from cubelake.model.field import FROM_START, UNDATED_AXES, UNDATED_KEY, Variable
from cubelake.model.moments import DAY, TIME_AXES, Moments
from cubelake.query.parse.spelling import timespan_text

_FURTHEST_END = 7 * DAY  # beyond a period's own length
_NDFD = 8  # The US National Weather Service's steps name either end of a period.


class TimeKeys(NamedTuple):
    axes: tuple[str, ...]
    base: int
    lead: int
    keys: dict[str, str]  # what belongs to the variable: `timespan`, `climdate` and `startoffset`
    across_runs: bool  # the period starts at the step, where others end
    stated_end: int | None  # of the period
    is_contradicted: bool = False  # The steps give another end, and either may be the true one.


def _timestamp(when: tuple[int, ...], calendar: Calendar) -> int:
    year, month, day, hour, minute, second, *_ = *when, 0, 0, 0
    try:
        days = calendar.day(year, month, day)
    except ValueError as error:
        raise UnknownTime(
            f"the date {year:04}-{month:02}-{day:02} is impossible: {error}"
        ) from None
    if (hour, minute, second) > (24, 0, 0) or minute > 59 or second > 59:
        raise UnknownTime(f"the time {hour:02}:{minute:02}:{second:02} is impossible")
    return days * DAY + hour * 3600 + minute * 60 + second


def base_of(axes: tuple[str, ...], when: tuple[int, ...], calendar: Calendar) -> int:
    """The part of (year, month, day, hour, minute, second) that `axes` spell, in seconds."""
    if "date" in axes:
        day = when[:3]
    else:
        day = (when[0], when[1] if "month" in axes else 1, 1) if "year" in axes else (1970, 1, 1)
    return _timestamp((*day, *(when[3:] if "time" in axes else ())), calendar)


def valid_timestamp(when: tuple[int, ...], calendar: Calendar) -> int | None:
    try:
        return _timestamp(when, calendar)
    except UnknownTime:
        return None


def is_stale(stated_end: int, reference: int, start: int) -> bool:
    """Tools that change a message's date or step leave the end of its period as it was."""
    return start >= 0 and stated_end <= reference


def read_timing(
    handle: Handle, product: memoryview, mars: dict[str, str], calendar: Calendar
) -> TimeKeys:
    own = tuple(handle.integer(name) or 0 for name in PARTS)
    try:
        return _dated(handle, read_steps(handle, product), mars, own, calendar)
    except UnknownTime:
        if calendar != GREGORIAN:  # Its writer has said which dates there are.
            raise
        return _undated(handle, product, own)


def _undated(handle: Handle, product: memoryview, own: tuple[int, ...]) -> TimeKeys:
    """Its key spells what the message states. Its base only puts it in order among the steps."""
    year, month, *_ = own
    stated = "{:04}{:02}{:02}-{:02}{:02}{:02}".format(*own)
    keys = {UNDATED_KEY: f"{stated}-{stated_steps(handle, product)}"}
    next_month = year + month // 12, month % 12 + 1, 1
    days = valid_timestamp(own[:3], GREGORIAN), valid_timestamp(next_month, GREGORIAN), 0
    base = next(day for day in days if day is not None)
    return TimeKeys(UNDATED_AXES, base, 0, keys, False, None)


def _dated(
    handle: Handle, steps: Steps, mars: dict[str, str], own: tuple[int, ...], calendar: Calendar
) -> TimeKeys:
    """`own` is the message's reference time, which MARS may file under another."""
    yearless, keys = _is_yearless(handle), {}
    axes = _time_axes(mars, steps, yearless=yearless)
    has_step = "step" in axes
    base = base_of(axes, _filed_time(handle, mars, own), calendar)
    lead = steps.end if has_step else 0
    if yearless:
        keys["climdate"] = "".join(f"{part:02}" for part in own[1:3] if 0 < part < 255)
    by_month = mars.get("stream") in MONTHLY_STREAMS or ("fcmonth" in mars and not has_step)
    if by_month and handle.integer("edition") == 1 and _starts_at_its_step(steps):
        steps = Steps(steps.start, steps.end)  # The keys give the month.
    if steps.length is not None:
        keys["timespan"] = _timespan(steps, steps.length, has_step, calendar)
    timing = TimeKeys(axes, base, lead, keys, has_step and _starts_at_its_step(steps), None)
    if yearless or by_month or (reference := valid_timestamp(own, calendar)) is None:
        return timing
    if set(axes) == {"date", "time", "step"} and "hdate" not in mars:
        keys |= _start_offset(handle, steps, reference, timing)
    end = _stated_end(handle, steps, reference)
    is_contradicted = end is not None and _contradicts_steps(handle, steps, end - reference)
    return timing._replace(keys=keys, stated_end=end, is_contradicted=is_contradicted)


def _time_axes(mars: dict[str, str], steps: Steps, *, yearless: bool) -> tuple[str, ...]:
    """Returns the time keys that name the field, in their usual order."""
    axes = {axis for axis in TIME_AXES if axis in mars}
    if not axes & {"date", "year"}:
        axes |= {"date", "time"}
    if "date" in axes:
        axes -= {"year", "month"}
    if yearless:
        axes -= {"date", "year", "month"}
    elif axes == {"date", "time"} and steps.start and "fcmonth" not in mars:
        axes.add("step")  # MARS expects no step here, so nothing else would tell two apart.
    return tuple(axis for axis in TIME_AXES if axis in axes)


def _starts_at_its_step(steps: Steps) -> bool:
    return bool(steps.length) and steps.start == steps.end


def _start_offset(handle: Handle, steps: Steps, reference: int, timing: TimeKeys) -> dict[str, str]:
    """Returns the key `startoffset`, if the run began at another time than it is filed under."""
    # In a product for a local time, the reference time is the valid time.
    began = reference - timing.lead * bool(handle.integer("is_localtime")) - steps.earlier
    return {"startoffset": timespan_text(began - timing.base)} if began != timing.base else {}


def end_offset(variable: Variable, timing: TimeKeys) -> dict[str, str]:
    """The key `endoffset`, if the message states another end than its other keys give."""
    if timing.stated_end is None:
        return {}
    periods = dating_of(variable).periods(Moments(np.array([timing.base]), np.array([timing.lead])))
    offset = timing.stated_end - int(periods[1][0]) if periods else 0
    return {"endoffset": timespan_text(offset)} if offset else {}


def _stated_end(handle: Handle, steps: Steps, reference: int) -> int | None:
    """None where the message has none, or none that can be believed."""
    if steps.length is None:
        return None
    counted = reference + steps.start + steps.length - steps.earlier
    if handle.integer("edition") == 1:
        return None if steps.calendar else counted
    stated = tuple(handle.integer(f"{name}OfEndOfOverallTimeInterval") or 0 for name in PARTS)
    end = valid_timestamp(stated, calendar_at(reference))
    if end is None or is_stale(end, reference, steps.start):
        return None
    reach = sum(each.length for each in time_ranges(handle)) + _FURTHEST_END
    # Months that are counted as 30 days fall behind the calendar by one part in seventy.
    return end if abs(end - counted) <= reach + abs(steps.start) // 50 else None


def _contradicts_steps(handle: Handle, steps: Steps, end: int) -> bool:
    """`end` is the stated one, in seconds from the start of the run."""
    if not (ranges := time_ranges(handle)) or handle.integer("centre") == _NDFD:
        return False
    length = sum(each.length for each in ranges)
    # Steps give the end only roughly if they count in months, or span several runs.
    are_rough = steps.calendar or len(ranges) > 1 or _starts_at_its_step(steps)
    leeway = min(3 * DAY, length // 2) + (abs(steps.start) + length) // 50 if are_rough else 0
    return abs(end - steps.start - length) > leeway


def _timespan(steps: Steps, length: int, has_step: bool, calendar: Calendar) -> str:
    if steps.calendar:
        return steps.calendar
    if has_step and steps.end - steps.start == length:
        return timespan_text(length) if steps.start else FROM_START
    # Calendar periods differ in length along one series.
    if length % DAY == 0 and 28 <= length // DAY <= 31:
        return "1mo"
    years = (360 * DAY,) if calendar == DAYS_360 else (STEP_YEAR, STEP_YEAR + DAY)
    return "1y" if length in years else timespan_text(length)


def _is_yearless(handle: Handle) -> bool:
    if handle.integer("edition") == 1:
        return handle.integer("yearOfCentury") in (None, 255)
    return handle.integer("year") in (None, 0, 65535)


def _filed_time(handle: Handle, mars: dict[str, str], own: tuple[int, ...]) -> tuple[int, ...]:
    """MARS files hindcasts and lagged ensembles under another date than their own."""
    year, month, day, hour, minute, second = own
    if "date" in mars and not _is_yearless(handle):
        filed = handle.integer("mars.date") or 0
        year, month, day = filed // 10000, filed // 100 % 100, filed % 100
    if "time" in mars:
        hour, minute = divmod(handle.integer("mars.time") or 0, 100)
    return year, month, day, hour, minute, second
