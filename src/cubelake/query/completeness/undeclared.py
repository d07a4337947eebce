"""The keys whose due values an answer takes from what is stored, because nobody declared them.

A loss that leaves the rest evenly spaced cannot be found there, so the answer names these keys.
"""

from collections.abc import Container

from cubelake.model.moments import DAY
from cubelake.query.completeness.timetable import Timetable, days_between
from cubelake.query.request import Request
from cubelake.query.schedules.declared import LEVEL_KEY, SIBLING_KEYS


def undeclared_keys(request: Request, series: Timetable, stored: Container[str]) -> set[str]:
    """`stored` are the names of the keys that the answer's variables have."""
    times, siblings = _open_axes(request, series), _open_siblings(request, stored)
    schedule = series.schedule
    if not (schedule.declared and (times or siblings)):
        return times | siblings
    low, high = _bases_judged(request, series)
    rules = series.rules(days_between(low, high))
    if all(rule.declares_bases for rule in rules):
        times &= {"step"} if schedule.is_forecast else set()
    if all(rule.declares_steps or not rule.day_stride for rule in rules):
        times -= {"step"}
    days = low // DAY, high // DAY
    return times | {name for name in siblings if not schedule.declared.values_of(name, *days)}


def _open_axes(request: Request, series: Timetable) -> set[str]:
    """The time axes whose values the request does not spell out."""
    listed = {name for name, axis in request.axes.items() if not (axis.every or axis.spans)}
    if "date" in listed:
        listed |= {"year", "month"}
    unlisted, valid = set(series.axes) - listed, request.valid
    by_span = valid and (series.schedule.is_forecast or len(valid.instants) < len(valid.spans))
    if by_span or request.axes.keys() - listed or (request.reduce and request.reduce.first_period):
        return unlisted
    return unlisted if "date" in unlisted and request.by_calendar else set()


def _open_siblings(request: Request, stored: Container[str]) -> set[str]:
    """A range of members means every whole number, but one of levels means the stored ones."""
    asked = ((name, request.keys[name]) for name in SIBLING_KEYS if name in request.keys)
    names = (name for name, own in asked if own.every or (own.spans and name == LEVEL_KEY))
    return {name for name in (*names, *request.pooled) if name in stored}


def _bases_judged(request: Request, series: Timetable) -> tuple[int, int]:
    """The part of its run that the request reaches, or the nearest end of the run."""
    bases = [series.schedule.first, series.schedule.last, *(base for base, _ in series.ends or ())]
    low, high = request.valid.bounds if request.valid else request.base_bounds()
    if request.valid:
        low -= int(series.schedule.lead_bounds[1])
    first, last = min(bases), max(bases)
    return min(max(low, first), last), min(max(high, first), last)
