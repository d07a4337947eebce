"""How many instants a period must have to be whole, by the same rules as any range."""

from math import gcd

import numpy as np

from cubelake.model.arrays import Ints, aranges, distinct
from cubelake.model.moments import DAY, Moments
from cubelake.query.completeness.changes import due_steps, in_a_pause, leads_so_far
from cubelake.query.completeness.history import History
from cubelake.query.limits import MAX_MOMENTS

UNKNOWN = -1


def instants_due(history: History, moments: Moments, starts: Ints, stops: Ints) -> Ints:
    """For each period, in terms of base + lead. `moments` are those delivered, in that order."""
    counts = _inferred(history, moments, starts, stops)
    # One instant says nothing of how often a month or a year was to be sampled.
    counts[(counts == 1) & (stops - starts > DAY)] = UNKNOWN
    if not history.cadence.schedule:
        return counts
    leads, is_one_run = moments.lead, not np.ptp(moments.base) and len(history.cadence.leads) > 1
    if is_one_run:
        run = int(moments.base[0])
        expected = history.expected(run // DAY, run // DAY)
        due = run + expected.moments.lead[expected.moments.base == run]
        if not (expected.gives_steps[0] and len(due)):
            return counts
        # A period that the run begins or ends in is cut, as it would be without a schedule.
        first, last = np.diff(due)[[0, -1]] if len(due) > 1 else (0, 0)
        inside = (starts > due[0] - first) & (stops <= due[-1] + last)
        return np.where(inside, _count(due, starts, stops), UNKNOWN)
    if np.ptp(leads):
        return counts
    firsts, lasts = (starts - leads[0]) // DAY, (stops - 1 - leads[0]) // DAY
    expected = history.expected(int(firsts[0]), int(lasts[-1]))
    undeclared = np.cumsum(np.append(0, ~expected.gives_bases))
    declared = undeclared[lasts + 1 - expected.low] == undeclared[firsts - expected.low]
    return np.where(
        declared, _count(distinct(expected.moments.base) + leads[0], starts, stops), counts
    )


def _inferred(history: History, moments: Moments, starts: Ints, stops: Ints) -> Ints:
    cadence, bases, leads = history.cadence, moments.base, moments.lead
    if len(leads_so_far(history)) > 1 and not np.ptp(bases):  # one forecast
        steps = due_steps(history, int(starts[0] - bases[0]), int(stops[-1] - bases[0]))
        return _count(bases[0] + steps, starts, stops)
    if not cadence.stride:
        return np.full(len(starts), UNKNOWN)
    if not np.ptp(leads) and cadence.is_monthly(history.axes):
        low, high = int(starts[0] - leads[0]) // DAY - 1, int(stops[-1] - leads[0]) // DAY
        days = cadence.due("date", low, high, history.axes)
        return _count(np.add.outer(days * DAY, cadence.times).ravel() + leads[0], starts, stops)
    between_leads = int(np.gcd.reduce(np.diff(leads_so_far(history)))) if np.ptp(leads) else 0
    stride, anchor = gcd(cadence.stride, between_leads), bases[0] + leads[0]
    firsts = -((anchor - starts) // stride)
    counts = -((anchor - stops) // stride) - firsts
    short = np.flatnonzero(_count(bases + leads, starts, stops) < counts)
    if len(short) and not np.ptp(leads) and counts[short].sum() <= MAX_MOMENTS:
        paused = in_a_pause(history, bases[0] + stride * aranges(firsts[short], counts[short]))
        counts[short] -= np.add.reduceat(paused, counts[short].cumsum() - counts[short], dtype=int)
    return counts


def _count(times: Ints, starts: Ints, stops: Ints) -> Ints:
    return times.searchsorted(stops) - times.searchsorted(starts)
