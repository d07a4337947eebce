"""A field's moment as ecCodes tells it: which time axes it has, and the period that it covers."""

from datetime import date
from typing import NamedTuple

from cubelake.errors import BadGrib
from cubelake.grib.codes import Handle
from cubelake.model.field import FROM_START
from cubelake.model.moments import TIME_AXES
from cubelake.query.spelling import DAY, EPOCH_DAY, timespan_text

_YEAR = 365 * DAY
_COMMON_UNITS = {0: 60, 1: 3600, 2: DAY, 3: 30 * DAY, 10: 3 * 3600, 11: 6 * 3600, 12: 12 * 3600}
_COMMON_UNITS |= {4: _YEAR, 5: 10 * _YEAR, 6: 30 * _YEAR, 7: 100 * _YEAR}
_UNITS = {
    1: _COMMON_UNITS | {13: 900, 14: 1800, 15: 1, 254: 1},
    2: _COMMON_UNITS | {13: 1, 14: 900, 15: 1800},
}
_LONGEST_STEP = 2000 * _YEAR
_SUCCESSIVE_RUNS = 1  # typeOfTimeIncrement: the reference time advances and the step does not
_WITHIN_ONE_RUN = 2

GRIB1_INSTANTS = (0, 1, 10)
GRIB1_PERIODS = (2, 3, 4, 5)


class Steps(NamedTuple):
    """In seconds. `length` is None for an instant."""

    start: int
    end: int
    length: int | None = None


class Timing(NamedTuple):
    axes: tuple[str, ...]
    base: int
    lead: int
    keys: dict[str, str]  # what belongs to the variable: `timespan` and `climdate`
    across_runs: bool  # the period starts at the step, where others end


def seconds(edition: int, amount: int, unit: int | None) -> int:
    if not amount:
        return 0
    if unit not in _UNITS[edition]:
        raise BadGrib(f"the step is in an unknown unit of time ({unit})")
    total = amount * _UNITS[edition][unit]
    if abs(total) > _LONGEST_STEP:
        raise BadGrib(f"a step of {total // _YEAR} years is impossible")
    return total


def _timestamp(
    year: int, month: int, day: int, hour: int = 0, minute: int = 0, second: int = 0
) -> int:
    try:
        days = date(year, month, day).toordinal() - EPOCH_DAY
    except ValueError as error:
        raise BadGrib(f"the date {year:04}-{month:02}-{day:02} is impossible: {error}") from None
    if (hour, minute, second) > (24, 0, 0) or minute > 59 or second > 59:
        raise BadGrib(f"the time {hour:02}:{minute:02}:{second:02} is impossible")
    return days * DAY + hour * 3600 + minute * 60 + second


def base_of(axes: tuple[str, ...], when: tuple[int, ...]) -> int:
    """The part of (year, month, day, hour, minute, second) that `axes` spell, in seconds."""
    if "date" in axes:
        day = when[:3]
    else:
        day = (when[0], when[1] if "month" in axes else 1, 1) if "year" in axes else (1970, 1, 1)
    return _timestamp(*day, *(when[3:] if "time" in axes else ()))


def grib1_steps(unit: int, first: int, second: int, indicator: int) -> Steps:
    start = seconds(1, first * 256 + second if indicator == 10 else first, unit)
    if indicator not in GRIB1_PERIODS:
        return Steps(start, start)
    end = seconds(1, second, unit)
    return Steps(start, end, end - start)


def read_timing(handle: Handle, mars: dict[str, str]) -> Timing:
    steps = _steps(handle)
    when = _reference_time(handle, mars)
    axes, keys = {axis for axis in TIME_AXES if axis in mars}, {}
    if not axes & {"date", "year"}:
        axes |= {"date", "time"}
    if "date" in axes:
        axes -= {"year", "month"}
    if _is_yearless(handle):
        axes -= {"date", "year", "month"}
        keys["climdate"] = "".join(f"{part:02}" for part in when[1:3] if 0 < part < 255)
    elif axes == {"date", "time"} and steps.start and "fcmonth" not in mars:
        axes.add("step")  # MARS expects no step here, so nothing else would tell two apart
    if steps.length is not None:
        keys["timespan"] = _timespan(steps, steps.length, "step" in axes)
    ordered = tuple(axis for axis in TIME_AXES if axis in axes)
    lead = steps.end if "step" in axes else 0
    across_runs = "step" in axes and bool(steps.length) and steps.start == steps.end
    return Timing(ordered, base_of(ordered, when), lead, keys, across_runs)


def _timespan(steps: Steps, length: int, has_step: bool) -> str:
    if has_step and steps.end - steps.start == length:
        return timespan_text(length) if steps.start else FROM_START
    # Calendar periods differ in length along one series.
    if length % DAY == 0 and 28 <= length // DAY <= 31:
        return "1mo"
    return "1y" if length in (_YEAR, _YEAR + DAY) else timespan_text(length)


def _steps(handle: Handle) -> Steps:
    if handle.integer("edition") == 1:
        names = "unitOfTimeRange", "P1", "P2", "timeRangeIndicator"
        return grib1_steps(*(handle.integers(name)[0] for name in names))
    amount = handle.integer("forecastTime") or 0
    start = seconds(2, amount, handle.integer("indicatorOfUnitForForecastTime"))
    ranges = time_ranges(handle)
    if not ranges:
        return Steps(start, start)
    _, increment, length = next((r for r in ranges if r[1] == _WITHIN_ONE_RUN), ranges[0])
    return Steps(start, start if increment == _SUCCESSIVE_RUNS else start + length, length)


def time_ranges(handle: Handle) -> list[tuple[int, int, int]]:
    """GRIB2's nested periods, outermost first: (process, type of increment, seconds)."""
    if not handle.integer("numberOfTimeRanges"):
        return []
    names = ["typeOfStatisticalProcessing", "typeOfTimeIncrement"]
    names += ["lengthOfTimeRange", "indicatorOfUnitForTimeRange"]
    rows = zip(*map(handle.integers, names), strict=False)
    return [
        (process, increment, 0 if unit == 255 else seconds(2, length, unit))
        for process, increment, length, unit in rows
    ]


def _is_yearless(handle: Handle) -> bool:
    if handle.integer("edition") == 1:
        return handle.integer("yearOfCentury") in (None, 255)
    return handle.integer("year") in (None, 0, 65535)


def _reference_time(handle: Handle, mars: dict[str, str]) -> tuple[int, ...]:
    """MARS files hindcasts and lagged ensembles under another date than their own."""
    names = "year", "month", "day", "hour", "minute", "second"
    year, month, day, hour, minute, second = (handle.integer(name) or 0 for name in names)
    if "date" in mars and not _is_yearless(handle):
        filed = handle.integer("mars.date") or 0
        year, month, day = filed // 10000, filed // 100 % 100, filed % 100
    if "time" in mars:
        hour, minute = divmod(handle.integer("mars.time") or 0, 100)
    return year, month, day, hour, minute, second
