"""The time that a field covers, and the calendar period (UTC) that it counts in."""

import numpy as np

from cubelake.model.arrays import Ints
from cubelake.model.field import ACROSS_RUNS, Variable
from cubelake.model.moments import Moments
from cubelake.model.reduction import Period
from cubelake.query.spelling import DAY, FROM_START, parse_duration, parse_integer

_MONTHS = {"1mo": 1, "1y": 12}
_LAST_FCMONTH = 2**16  # as in GRIB; `--set` takes any number
_UNITS = {"day": "M8[D]", "month": "M8[M]", "year": "M8[Y]"}
_AXES = {"day": ("date",), "month": ("year", "month"), "year": ("year",)}


def covered(variable: Variable, moments: Moments) -> tuple[Ints, Ints] | None:
    """The start and end of each accumulation, mean or extreme. None for instants.

    It ends at its `step`. Without that axis, or across runs, it starts at its valid time.
    A seasonal forecast's starts with its `fcmonth`.
    """
    valid, monthly = moments.base + moments.lead, "month" in variable.axes
    fcmonth = parse_integer(variable.key.get("fcmonth", ""))
    if fcmonth is not None and abs(fcmonth) <= _LAST_FCMONTH and "step" not in variable.axes:
        # The first is the first whole month: that of the second before the start is month 0.
        valid, monthly = start_of(valid - 1, "month", fcmonth), True
    span = variable.key.get("timespan", "1mo" if monthly else "")
    ends = "step" in variable.axes and ACROSS_RUNS not in variable.step_type
    # A calendar period cannot end at a step that is shorter than a month.
    direction = np.where(ends & ((span not in _MONTHS) | (moments.lead >= 28 * DAY)), -1, 1)
    if span == FROM_START:
        other = moments.base
    elif span in _MONTHS:
        first = start_of(valid, "month")
        other = start_of(valid, "month", direction * _MONTHS[span]) + (valid - first)
    elif span and (seconds := parse_duration(span)) is not None:
        other = valid + direction * seconds
    else:
        return None
    return np.minimum(valid, other), np.maximum(valid, other)


def start_of(seconds: Ints, period: Period, later: int | Ints = 0) -> Ints:
    """The start of the period that holds each time, or of the one so many periods `later`."""
    periods = seconds.astype("M8[s]").astype(_UNITS[period])
    return (periods.view(np.int64) + later).view(periods.dtype).astype("M8[s]").view(np.int64)


def period_of(variable: Variable, moments: Moments, period: Period) -> Ints:
    """The start of each field's period: the one that holds its own start."""
    own = covered(variable, moments)
    return start_of(moments.base + moments.lead if own is None else own[0], period)


def period_variable(variable: Variable, period: Period) -> Variable:
    """What a variable's periods are a series of. It is the same for all its timespans."""
    key = {name: value for name, value in variable.key.items() if name != "timespan"}
    names = variable.short_name, variable.long_name, variable.units, variable.standard_name
    return Variable(key, _AXES[period], *names, variable.step_type)
