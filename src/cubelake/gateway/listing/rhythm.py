"""What the rhythm of a parameter's fields lets a request spell out and ask for. No I/O."""

import functools

import numpy as np

from cubelake.gateway.listing.parts import GroupSteps, VariableGroup
from cubelake.model.dating import Dating
from cubelake.model.moments import DAY
from cubelake.protocol.simulations import Parameter
from cubelake.query.completeness.compact import spell_product
from cubelake.query.completeness.timetable import ANY, Timetable, days_between
from cubelake.query.match.table import Stock
from cubelake.query.match.timelines import Timelines
from cubelake.query.schedules.schedule import LONGEST_MONTH, SHORTEST_MONTH, Schedule
from cubelake.query.schedules.steps import least_distance
from cubelake.query.selection import Axis, column

# The shortest that each calendar period can be.
_PERIODS = {"day": DAY, "month": SHORTEST_MONTH, "season": 90 * DAY, "year": 365 * DAY}
_ADVERBS = {12 * SHORTEST_MONTH: "yearly", SHORTEST_MONTH: "monthly", DAY: "daily", 3600: "hourly"}
_ADVERBS |= {60: "minutely", 1: "secondly"}


def timetable_of(parts: list[GroupSteps], axes: tuple[str, ...]) -> Timetable:
    records = {record for part in parts for record in part.group.cadences}
    stocks = [Stock("", b"", b"", record) for record in records]
    return Timetable(axes, parts[0].group.dating, stocks, Timelines())


def time_keys(parts: list[GroupSteps], axes: tuple[str, ...], steps: float) -> dict[str, str]:
    """Lists of values that spell out the stored times, or nothing if those are irregular.

    A summary's schedule may be out of date, so it must also account for the number of `steps`.
    """
    series = timetable_of(parts, axes)
    bases, leads = zip(*(corner for part in parts for corner in part.corners), strict=True)
    asked = Axis(spans=((min(leads), max(leads)),))
    due = series.named(days_between(min(bases), max(bases)), ANY, asked)
    due = due[(due.base >= min(bases)) & (due.base <= max(bases))]
    runs = np.add.outer(np.unique(due.base // DAY) * DAY, np.unique(due.base % DAY))
    inside = np.count_nonzero((runs >= min(bases)) & (runs <= max(bases)))
    if not len(due) == inside * len(np.unique(due.lead)) == steps:
        return {}
    values = {axis: np.unique(column(axis, due)) for axis in axes}
    boxes = spell_product(values)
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


def frequency_of(group: VariableGroup) -> str:
    """Such as `6-hourly` or `daily`. Empty while it has one step, or if its steps interleave."""
    if (spacing := _spacing(group)) < 1:
        return ""
    unit, word = next(pair for pair in _ADVERBS.items() if spacing >= pair[0])
    if spacing % unit and unit < SHORTEST_MONTH:
        unit, word = next(pair for pair in _ADVERBS.items() if not spacing % pair[0])
    count = round(spacing / unit) if unit != SHORTEST_MONTH else round(spacing / (29.2 * DAY))
    return word if count == 1 else f"{count}-{word}"


def _fills(group: VariableGroup, span: int) -> bool:
    dating, spacing = group.dating, _spacing(group)
    if dating.calendar_month == 0 and 0 < spacing < DAY:
        return False  # Monthly means by hour of the day overlap, since each covers its month.
    if _runs_overlap(group):
        return False
    if dating.from_start:
        return spacing <= span
    if not dating.has_period:
        return spacing <= DAY or spacing < span  # One instant makes a day, but no month.
    is_monthly = dating.months or dating.calendar_month is not None
    length = (dating.months or 1) * SHORTEST_MONTH if is_monthly else dating.length or 0
    return length == span or spacing <= length < span


def _runs_overlap(group: VariableGroup) -> bool:
    """Whether each forecast reaches into the next, so that no statistic over time can be had."""
    *_, (_, _, [rule, *_]) = group.schedule.all_rules(group.variables[0].axes, group.dating)
    steps, between = rule.steps.listed, 0 if group.by_run else group.schedule.stride
    return bool(between and len(steps) and np.ptp(steps) >= between + group.dating.has_period)


def _spacing(group: VariableGroup) -> int:
    """The least time from one field to the next, and 0 while there is one."""
    return _spacing_of(group.schedule, group.variables[0].axes, group.dating, group.by_run)


@functools.lru_cache(4096)
def _spacing_of(schedule: Schedule, axes: tuple[str, ...], dating: Dating, by_run: bool) -> int:
    *_, (_, _, [rule, *_]) = schedule.all_rules(axes, dating)
    runs = 0 if by_run else schedule.stride
    if rule.months and len(rule.times) == 1:
        runs = rule.months * SHORTEST_MONTH
    least = min(filter(None, [runs, least_distance(rule.steps)]), default=0)
    return min(least, SHORTEST_MONTH) if least <= LONGEST_MONTH else least
