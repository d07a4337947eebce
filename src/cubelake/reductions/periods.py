"""The time that a field covers, and the calendar period (UTC) that it counts in."""

import numpy as np

from cubelake.model.arrays import Ints
from cubelake.model.dating import dating_of
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.model.reduction import Period

_UNITS = {"day": "M8[D]", "month": "M8[M]", "year": "M8[Y]"}
_AXES = {"day": ("date",), "month": ("year", "month"), "year": ("year",)}


def covered(variable: Variable, moments: Moments) -> tuple[Ints, Ints] | None:
    return dating_of(variable).periods(moments)


def start_of(seconds: Ints, period: Period, later: int | Ints = 0) -> Ints:
    """The start of the period that holds each time, or of the one so many periods `later`."""
    periods = seconds.astype("M8[s]").astype(_UNITS[period])
    return (periods.view(np.int64) + later).view(periods.dtype).astype("M8[s]").view(np.int64)


def period_of(variable: Variable, moments: Moments, period: Period) -> Ints:
    """The start of each field's period: the one that holds its own start."""
    own = covered(variable, moments)
    return start_of(dating_of(variable).valid_times(moments) if own is None else own[0], period)


def period_variable(variable: Variable, period: Period) -> Variable:
    """What a variable's periods are a series of. It is the same for all its timespans."""
    key = {name: value for name, value in variable.key.items() if name != "timespan"}
    names = variable.short_name, variable.long_name, variable.units, variable.standard_name
    return Variable(key, _AXES[period], *names, variable.step_type)
