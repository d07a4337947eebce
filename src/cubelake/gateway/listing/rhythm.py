"""What the rhythm of a parameter's fields lets a request spell out and ask for. No I/O."""

import functools

import numpy as np

from cubelake.gateway.listing.parts import GroupSteps, VariableGroup
from cubelake.model.moments import DAY
from cubelake.protocol.simulations import Parameter
from cubelake.query.completeness.cadence import LONGEST_MONTH, SHORTEST_MONTH, Cadence
from cubelake.query.completeness.compact import spell_product
from cubelake.query.selection import day_column

# The shortest that each calendar period can be.
_PERIODS = {"day": DAY, "month": SHORTEST_MONTH, "season": 90 * DAY, "year": 365 * DAY}


def time_keys(parts: list[GroupSteps], axes: tuple[str, ...], steps: float) -> dict[str, str]:
    """Lists of values that spell out the stored times, or nothing if those are irregular.

    A summary's cadence may be out of date, so it must also account for the number of `steps`.
    """
    cadence = functools.reduce(Cadence.merge, (part.group.cadence for part in parts))
    bases, leads = zip(*(corner for part in parts for corner in part.corners), strict=True)
    days = cadence.due("date", min(bases) // DAY, max(bases) // DAY, axes)
    values = {"date": days, "time": cadence.times}
    values["step"] = np.unique(cadence.due("step", min(leads), max(leads), axes))
    values |= {name: np.unique(day_column(name, days)) for name in ("year", "month")}
    runs = np.add.outer(days * DAY, cadence.times)
    if np.count_nonzero((runs >= min(bases)) & (runs <= max(bases))) * len(values["step"]) != steps:
        return {}
    boxes = spell_product({axis: values[axis] for axis in axes})
    return boxes[0].key if len(boxes) == 1 else {}


def describe_rhythm(parameter: Parameter, groups: set[VariableGroup]) -> None:
    """Fills in how its fields follow each other, and which calendar periods they can fill."""
    parameter.periods = [
        name for name, span in _PERIODS.items() if any(_fills(own, span) for own in groups)
    ]
    spacing = min(filter(None, map(_spacing, groups)), default=0)
    parameter.spacing = LONGEST_MONTH if spacing == SHORTEST_MONTH else spacing
    datings = [own.dating for own in groups]
    parameter.dated_by_end = all(own.has_period and not own.dated_by_start for own in datings)


def _fills(group: VariableGroup, span: int) -> bool:
    dating, spacing = group.dating, _spacing(group)
    if dating.from_start:
        return spacing <= span
    if not dating.has_period:
        return spacing <= DAY or spacing < span  # One instant makes a day, but no month.
    is_monthly = dating.months or dating.calendar_month is not None
    length = (dating.months or 1) * SHORTEST_MONTH if is_monthly else dating.length or 0
    return length == span or spacing <= length < span


def _spacing(group: VariableGroup) -> int:
    """The least time from one field to the next, and 0 while there is one."""
    cadence = group.cadence
    if group.dating.calendar_month:
        return SHORTEST_MONTH  # Each month of a seasonal forecast is a variable of its own.
    runs = 0 if group.by_run else cadence.stride
    if cadence.is_monthly(group.variables[0].axes) and len(cadence.times) == 1:
        runs = cadence.month_stride * SHORTEST_MONTH
    least = min(filter(None, [runs, *np.diff(cadence.leads).tolist()]), default=0)
    return min(least, SHORTEST_MONTH) if least <= LONGEST_MONTH else least
