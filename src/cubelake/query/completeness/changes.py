"""Where a series has another cadence than its finest, and where a gap only looks like one.

Each rule looks only at what came before the times asked, or at how long a cadence lasted. So
later output can make an answer whole, and cannot take that back.
"""

import numpy as np

from cubelake.model.arrays import Flags, Ints, distinct, without
from cubelake.model.moments import DAY
from cubelake.query.completeness.cadence import (
    FIRST_REPEATS,
    LONGEST_MONTH,
    SHORTEST_MONTH,
    due_leads,
)
from cubelake.query.completeness.history import History

# Both, for a cadence that follows a finer. Files hold up to a month, and one may have been lost.
LATER_REPEATS, LATER_SPAN = 8, LONGEST_MONTH + DAY


def in_a_pause(history: History, times: Ints) -> Flags:
    """Whether each base lies between two fields that follow each other at a settled cadence."""
    edges, settled = _intervals(history)
    if not len(settled):
        return np.zeros(len(times), bool)
    after = np.searchsorted(edges, times)
    inside = (after > 0) & (after < len(edges)) & (edges.take(after, mode="clip") != times)
    return inside & settled.take(after - 1, mode="clip")


def _intervals(history: History) -> tuple[Ints, Flags]:
    """The bases nearby, and for each interval between two whether it is a cadence and no gap."""
    cadence, bases = history.cadence, distinct(history.nearby.base)
    if len(bases) < 2 or not len(history.stored):
        return bases, np.zeros(0, bool)
    distances = np.diff(bases)
    is_month = (distances >= SHORTEST_MONTH) & (distances <= LONGEST_MONTH)
    distances[is_month] = SHORTEST_MONTH
    starts = np.flatnonzero(np.diff(distances, prepend=0))
    repeats, strides = np.diff(starts, append=len(distances)), distances[starts]
    after_finer = np.minimum.accumulate(strides) < strides
    opening = ~after_finer & (bases[0] == cadence.first) & (repeats >= FIRST_REPEATS)
    lasting = (repeats >= LATER_REPEATS) & (repeats * strides >= LATER_SPAN)
    # It is a gap if the finer cadence comes back within the times asked, or others kept it.
    asked = np.where(bases[starts] < history.stored.base[-1], strides, strides.max())
    returns = np.minimum.accumulate(asked[::-1])[::-1] < strides
    returns &= bases[starts] > history.stored.base[0]
    others = without(history.beside.base, bases)
    others = others[(others > bases[0]) & (others < bases[-1])]
    others = others[(others - bases[0]) % strides.min() == 0]
    kept = np.isin(np.arange(len(starts)), np.searchsorted(bases[starts], others) - 1)
    settled = opening | (lasting & ~(after_finer & (returns | kept)))
    settled = np.repeat(settled & (strides <= SHORTEST_MONTH), repeats)
    # A series' first and last cadences hold up to the fields that would come next.
    edges = np.concatenate([[bases[0] - strides[0]], bases, [bases[-1] + strides[-1]]])
    ends = settled[[0, -1]] & [bases[0] == cadence.first, bases[-1] == cadence.last]
    return edges, np.concatenate([ends[:1], settled, ends[1:]])


def leads_so_far(history: History) -> Ints:
    """The steps of the runs up to the last one asked, or all that the series has held."""
    nearby, stored = history.nearby, history.stored
    earlier = nearby.lead[nearby.base <= stored.base[-1]] if len(stored) else nearby.lead[:0]
    return distinct(earlier) if len(earlier) > FIRST_REPEATS else history.cadence.leads


def due_steps(history: History, low: int, high: int) -> Ints:
    leads = leads_so_far(history)
    if len(leads) == 2 and leads[1] - leads[0] > DAY:  # An interval that never repeats
        return due_leads(np.append(leads, leads[1] + DAY), low, high)
    due = due_leads(leads, low, high)
    if len(until := leads[leads <= high]) > FIRST_REPEATS and until[-1] == high:
        due = np.intersect1d(due, due_leads(until, low, high))
    if len(leads) < 2 or not len(history.beside):
        return due
    # Steps thin out for all of a run's parameters at once.
    beside = history.beside
    others = beside.lead[np.isin(beside.base, history.stored.base)]
    others = others[(others >= max(low, leads[0])) & (others <= min(high, leads[-1]))]
    return distinct(np.concatenate([due, others[(others - leads[0]) % np.diff(leads).min() == 0]]))
