"""How many instants a period must have to be whole, by its series' schedule."""

import numpy as np

from cubelake.model.arrays import Ints, distinct, without
from cubelake.model.moments import DAY, Moments
from cubelake.query.completeness.timetable import ANY, Timetable, days_between
from cubelake.query.schedules.rules import axis_of
from cubelake.query.selection import Axis

UNKNOWN = -1


def instants_due(series: Timetable, moments: Moments, starts: Ints, stops: Ints) -> Ints:
    """For each period of base + lead: the delivered `moments`, and those due that are lacking.

    So a period is whole where this is the number delivered.
    """
    delivered, leads = np.sort(moments.base + moments.lead), series.schedule.lead_bounds
    first, last = int(starts[0]), int(stops[-1]) - 1
    is_one_run = leads[0] < leads[1] and not np.ptp(moments.base)
    if is_one_run:
        run = int(moments.base[0])
        dates, times = axis_of(np.array([run // DAY])), axis_of(np.array([run % DAY]))
        steps = Axis(spans=((first - run, last - run),))
    else:
        dates = days_between(first - int(moments.lead.max()), last - int(moments.lead.min()))
        times, steps = ANY, ANY if np.ptp(moments.lead) else axis_of(moments.lead[:1])
    rules = series.rules(dates)
    is_declared = all(rule.declares_steps if is_one_run else rule.declares_bases for rule in rules)
    if not any(rule.day_stride for rule in rules):
        return _count(delivered, starts, stops)
    if not (is_one_run or is_declared or series.interval):
        return np.full(len(starts), UNKNOWN)
    due = series.named(dates, times, steps)
    lacking = without(due.base + due.lead, delivered)
    counts = _count(delivered, starts, stops) + _count(lacking, starts, stops)
    if is_one_run and is_declared:
        counts[
            _are_cut(distinct(np.concatenate([r.steps.listed for r in rules])) + run, starts, stops)
        ] = UNKNOWN
    elif not any(rule.declares_bases for rule in rules):
        # One instant says nothing of how often a month or a year was to be sampled.
        counts[(counts == 1) & (stops - starts > DAY)] = UNKNOWN
    return counts


def _are_cut(due: Ints, starts: Ints, stops: Ints) -> np.ndarray:
    """Whether a run with these instants begins or ends within each period."""
    first, last = np.diff(due)[[0, -1]] if len(due) > 1 else (0, 0)
    return (starts <= due[0] - first) | (stops > due[-1] + last)


def _count(times: Ints, starts: Ints, stops: Ints) -> Ints:
    return times.searchsorted(stops) - times.searchsorted(starts)
