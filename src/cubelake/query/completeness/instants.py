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
    leads, delivered = series.schedule.lead_bounds, moments.base + moments.lead
    delivered.sort(kind="stable")  # which is quick if they are in order
    is_one_run = leads[0] < leads[1] and not np.ptp(moments.base)
    axes = _axes_between(int(starts[0]), int(stops[-1]) - 1, moments, is_one_run)
    rules, counts = series.rules(axes[0]), _count(delivered, starts, stops)
    declares_bases = [rule.declares_bases for rule in rules]
    if not any(rule.day_stride for rule in rules):
        return counts
    if not (is_one_run or all(declares_bases) or series.interval):
        return np.full(len(starts), UNKNOWN)
    due = series.named(*axes)
    counts += _count(without(due.base + due.lead, delivered), starts, stops)
    if is_one_run and all(rule.declares_steps for rule in rules):
        steps = distinct(np.concatenate([rule.steps.listed for rule in rules]))
        counts[_are_cut(moments.base[0] + steps, starts, stops)] = UNKNOWN
    elif not (any(declares_bases) or is_monthly(series, moments)):
        # One instant says nothing of how often a month or a year was to be sampled.
        counts[(counts == 1) & (stops - starts > DAY)] = UNKNOWN
    return counts


def is_monthly(series: Timetable, moments: Moments) -> bool:
    """Whether it is declared, or has shown, to have one instant in every month."""
    if series.schedule.month_stride != 1 or np.ptp(moments.lead):
        return False
    rules = series.rules(days_between(int(moments.base.min()), int(moments.base.max())))
    return all(rule.months == len(rule.times) == len(rule.steps.listed) == 1 for rule in rules)


def are_next_steps(series: Timetable, moments: Moments) -> np.ndarray:
    """Whether each moment is of the same forecast as the one before, with no step due between."""
    base, lead = moments.base, moments.lead
    continues = np.append(False, base[1:] == base[:-1])
    if not continues.any():
        return continues
    first, last = int(lead.min()), int(lead.max())
    runs = axis_of(distinct(base // DAY)), axis_of(distinct(base % DAY))
    due = series.named(*runs, Axis(spans=((first, last),)))
    # Complex numbers sort by forecast, and then by step.
    known = np.unique(np.append(due.base + 1j * due.lead, own := base + 1j * lead))
    return continues & (np.diff(known.searchsorted(own), prepend=0) == 1)


def _axes_between(
    first: int, last: int, moments: Moments, is_one_run: bool
) -> tuple[Axis, Axis, Axis]:
    """The dates, times and steps at which a series with these moments could have such instants."""
    if is_one_run:
        run = moments.base[:1]
        steps = Axis(spans=((first - run.item(), last - run.item()),))
        return axis_of(run // DAY), axis_of(run % DAY), steps
    dates = days_between(first - int(moments.lead.max()), last - int(moments.lead.min()))
    return dates, ANY, ANY if np.ptp(moments.lead) else axis_of(moments.lead[:1])


def _are_cut(due: Ints, starts: Ints, stops: Ints) -> np.ndarray:
    """Whether a run with these instants begins or ends within each period."""
    first, last = np.diff(due)[[0, -1]] if len(due) > 1 else (0, 0)
    return (starts <= due[0] - first) | (stops > due[-1] + last)


def _count(times: Ints, starts: Ints, stops: Ints) -> Ints:
    return times.searchsorted(stops) - times.searchsorted(starts)
