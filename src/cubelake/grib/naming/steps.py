"""The step and period that a message's octets give, in either edition."""

from datetime import datetime
from typing import NamedTuple

from cubelake.errors import BadGrib
from cubelake.grib.codes import Handle
from cubelake.model.dating import STEP_MONTH, STEP_YEAR
from cubelake.model.moments import DAY

HOUR = 3600
PARTS = "year", "month", "day", "hour", "minute", "second"
_YEARS = {4: 1, 5: 10, 6: 30, 7: 100}
_MONTH_UNIT = 3
_COMMON_UNITS = {0: 60, 1: HOUR, 2: DAY, 10: 3 * HOUR, 11: 6 * HOUR, 12: 12 * HOUR}
_COMMON_UNITS |= {_MONTH_UNIT: STEP_MONTH} | {unit: n * STEP_YEAR for unit, n in _YEARS.items()}
_UNITS = {
    1: _COMMON_UNITS | {13: 900, 14: 1800, 15: 1, 254: 1},
    2: _COMMON_UNITS | {13: 1, 14: 900, 15: 1800},
}
_NO_UNIT = 255
_LONGEST_STEP = 2000 * STEP_YEAR
_SUCCESSIVE_RUNS = 1  # typeOfTimeIncrement: the reference time advances and the step does not
_WITHIN_ONE_RUN = 2

# GRIB1's timeRangeIndicator.
GRIB1_INSTANTS = (0, 1, 10)
GRIB1_PERIODS = (2, 3, 4, 5)
_BEFORE_THE_RUN, _AROUND_THE_RUN, _CLIMATE = 6, 7, 51
_EXTREMES = (118, 119)  # from P1 to P2, as ecCodes reads them
_EVERY_P2 = (113, 114, 115, 116, 123, 124)  # statistics of N fields, and how far apart those are
_END_TO_END = (129, 131)
_EVERY = {128: DAY, 130: DAY, 137: 6 * HOUR, 138: 6 * HOUR, 139: 12 * HOUR, 140: 12 * HOUR}
GRIB1_MEANS = (6, 7, 51, 115, *_END_TO_END, *_EVERY)  # of those that ecCodes may not name
GRIB1_TOTALS = (114, 116)


class UnknownTime(BadGrib):
    """A date, time or step that cannot be put on the calendar."""


class Steps(NamedTuple):
    """In seconds. `end` is the key `step`: where a period starts at the step, it equals `start`."""

    start: int
    end: int
    length: int | None = None  # None for an instant
    calendar: str = ""  # the length as a `timespan`, if it is counted in months or years
    earlier: int = 0  # than these say, the period lies


class TimeRange(NamedTuple):
    """One of GRIB2's nested periods."""

    process: int
    increment: int  # its type
    length: int
    calendar: str
    is_known: bool = True  # whether its length could be read
    runs_backwards: bool = False  # its length was written as a negative number


def seconds(edition: int, amount: int, unit: int | None) -> int:
    if not amount:
        return 0
    if unit not in _UNITS[edition]:
        raise UnknownTime(f"the step is in an unknown unit of time ({unit})")
    total = amount * _UNITS[edition][unit]
    if abs(total) > _LONGEST_STEP:
        raise UnknownTime(f"a step of {total // STEP_YEAR} years is impossible")
    return total


def forecast_time(amount: int, unit: int | None) -> int:
    """GRIB2's, from its reading as sign and magnitude. Some centres write two's complement."""
    if amount < -(2**30):
        amount = 0 if unit in (None, _NO_UNIT) else -(2**31) - amount
    return seconds(2, amount, unit)


def read_steps(handle: Handle, product: memoryview) -> Steps:
    if handle.integer("edition") == 1:
        return grib1_steps(product)
    amount = handle.integer("forecastTime") or 0
    start = forecast_time(amount, handle.integer("indicatorOfUnitForForecastTime"))
    if not (ranges := time_ranges(handle)):
        return Steps(start, start)
    if not all(each.is_known for each in ranges):
        raise UnknownTime("the length of the period is unknown")
    own = next((each for each in ranges if each.increment == _WITHIN_ONE_RUN), ranges[0])
    if own.runs_backwards:
        start = _end_of_backward_period(handle, start, own.length) - own.length
    end = start if own.increment == _SUCCESSIVE_RUNS else start + own.length
    return Steps(start, end, own.length, own.calendar)


def _end_of_backward_period(handle: Handle, step: int, length: int) -> int:
    """Its producer states either end of it as the end, and ecCodes takes that for its time."""
    run = [handle.integer(name) or 0 for name in PARTS]
    end = [handle.integer(f"{name}OfEndOfOverallTimeInterval") or 0 for name in PARTS]
    try:
        stated = (datetime(*end) - datetime(*run)).total_seconds()  # type: ignore[arg-type]
    except ValueError:
        stated = None
    if stated not in (step, step - length) and 2**32 - 1 in handle.integers("lengthOfTimeRange"):
        raise UnknownTime("the length of the period is missing")  # which is spelled as -1 is
    return step - length if stated == step - length else step


def time_ranges(handle: Handle) -> list[TimeRange]:
    """Outermost first."""
    if not handle.integer("numberOfTimeRanges"):
        return []
    names = ["typeOfStatisticalProcessing", "typeOfTimeIncrement"]
    names += ["lengthOfTimeRange", "indicatorOfUnitForTimeRange"]
    return list(map(_time_range, *map(handle.integers, names)))


def _time_range(process: int, increment: int, length: int, unit: int) -> TimeRange:
    if unit == _NO_UNIT:
        return TimeRange(process, increment, 0, "")
    backwards = length >= 2**31
    length = 2**32 - length if backwards else length  # as two's complement
    try:
        known = seconds(2, length, unit), _calendar(length, unit)
        return TimeRange(process, increment, *known, runs_backwards=backwards)
    except UnknownTime:
        return TimeRange(process, increment, 0, "", is_known=False)


def stated_steps(handle: Handle, product: memoryview) -> str:
    """Each amount with the code of its unit, as `6u9`."""
    if handle.integer("edition") == 1:
        unit, first, second = product[17:20]
        return f"{first}u{unit}-{second}u{unit}"
    amounts = [handle.integer("forecastTime") or 0]
    units = [handle.integer("indicatorOfUnitForForecastTime") or 0]
    if handle.integer("numberOfTimeRanges"):
        amounts += handle.integers("lengthOfTimeRange")
        units += handle.integers("indicatorOfUnitForTimeRange")
    return "-".join(map("{}u{}".format, amounts, units))


def grib1_steps(product: memoryview) -> Steps:
    unit, first, second, indicator = product[17:21]
    start = seconds(1, first * 256 + second if indicator == 10 else first, unit)
    if indicator in GRIB1_PERIODS:
        end = seconds(1, second, unit)
        return Steps(start, end, end - start, _calendar(second - first, unit))
    count = int.from_bytes(product[21:23])
    if indicator in _EVERY and count:
        return Steps(start, start, count * _EVERY[indicator])
    amount = _grib1_length(indicator, first, second, count)
    if amount <= 0 or amount * _UNITS[1].get(unit, _LONGEST_STEP) >= _LONGEST_STEP:
        return Steps(start, start)
    earlier = 2 * start * (indicator in (_BEFORE_THE_RUN, _AROUND_THE_RUN))
    return Steps(start, start, seconds(1, amount, unit), _calendar(amount, unit), earlier)


def _grib1_length(indicator: int, first: int, second: int, count: int) -> int:
    """In the message's unit, of a period that starts at the step. 0 if it has none."""
    if indicator in _EVERY_P2:
        return count * second
    if indicator in _END_TO_END:
        return count * (second - first)
    if indicator in _EXTREMES:
        return second - first
    lengths = {_BEFORE_THE_RUN: first - second, _AROUND_THE_RUN: first + second}
    return (lengths | {_CLIMATE: 0 if first else second}).get(indicator, 0)


def _calendar(amount: int, unit: int) -> str:
    if amount > 0 and unit in _YEARS:
        return f"{amount * _YEARS[unit]}y"
    return f"{amount}mo" if amount > 0 and unit == _MONTH_UNIT else ""
