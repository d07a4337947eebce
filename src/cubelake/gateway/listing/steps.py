"""How many steps a site has of a simulation, and where it has none. No I/O."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from cubelake.errors import CubelakeError
from cubelake.gateway.listing.parts import GroupSteps, VariableGroup
from cubelake.gateway.listing.rhythm import timetable_of
from cubelake.model.arrays import Flags, Ints, distinct
from cubelake.model.moments import DAY
from cubelake.query.completeness.timetable import ANY, days_between

NEIGHBOURS = 3  # spacings on each side that show what is usual there


def count_steps(parts: list[GroupSteps]) -> int:
    """Counts the times at which any variable has a field. Each counts once in each forecast."""
    if len({part.group for part in parts}) == 1:
        return sum(part.steps for part in parts)
    own = [(part.group.dating, part.moments()) for part in _unlike(parts)]
    times = [moments.base + 1j * dating.valid_times(moments) for dating, moments in own]
    return len(distinct(np.concatenate(times)))


def find_gaps(parts: list[GroupSteps]) -> list[tuple[int, int]]:
    """Returns the valid times around each stretch in which no variable has a step.

    A stretch counts if its steps were hidden or declared. So does one that is much longer than
    the spacing on both sides, if it is over a day or a step is due in it.
    """
    first, *others = unlike = _unlike(parts)
    if not (others or first.packed) and first.group.dating.is_plain and _are_untold(parts):
        return []  # They are evenly spaced.
    own = [part.group.dating.valid_times(part.moments()) for part in unlike]
    if len(times := distinct(np.concatenate(own))) < 2:
        return []
    leaps = np.diff(times).astype(float)
    padded = np.pad(leaps, NEIGHBOURS, constant_values=np.inf)
    least = np.nan_to_num(sliding_window_view(padded, NEIGHBOURS).min(axis=1), posinf=0)
    usual = np.maximum(least[: len(leaps)], least[NEIGHBOURS + 1 :])
    is_unusual = (usual > 0) & (leaps > 1.5 * usual)
    is_gap = is_unusual & (leaps > DAY)
    # However often a leap repeats, it is unusual if the run has shorter ones before and after.
    earlier, later = np.minimum.accumulate(leaps), np.minimum.accumulate(leaps[::-1])[::-1]
    is_unusual |= leaps > 1.5 * np.maximum(earlier, later)
    for group in {part.group for part in parts}:
        if group.schedule.declared:
            is_gap |= _skip_due_steps(times, group, parts, declared=True)
        if (is_unusual & ~is_gap).any():
            is_gap |= is_unusual & _skip_due_steps(times, group, parts, declared=False)
    at = np.flatnonzero(is_gap)
    gaps = set(zip(times[at].tolist(), times[at + 1].tolist(), strict=True))
    hidden = {pair for part in parts for pair in part.breaks}
    return sorted(gaps.union(pair for pair in hidden if np.diff(times.searchsorted(pair)) == 1))


def _are_untold(parts: list[GroupSteps]) -> bool:
    """Whether no step was hidden, and none is declared."""
    return not any(part.breaks or part.group.schedule.declared for part in parts)


def _unlike(parts: list[GroupSteps]) -> list[GroupSteps]:
    """One of all that have the same times."""
    kinds = {(one.group.dating, one.corners, one.steps, one.packed): one for one in parts}
    return list(kinds.values())


def _skip_due_steps(
    times: Ints, group: VariableGroup, parts: list[GroupSteps], *, declared: bool
) -> Flags:
    """Whether each leap between the times passes a step of the group's schedule."""
    own = [part for part in parts if part.group is group]
    bases = [base for part in own for base, _ in part.corners]
    first, last = min(bases), max(bases)
    timetable = timetable_of(own, group.variables[0].axes)
    try:
        due = timetable.scheduled(days_between(first, last), ANY, ANY, declared=declared)
    except CubelakeError:  # A schedule with more steps than can be counted must not stop a listing.
        return np.zeros(len(times) - 1, bool)
    valid = distinct(group.dating.valid_times(due[(first <= due.base) & (due.base <= last)]))
    skips: Flags = valid.searchsorted(times[1:]) > valid.searchsorted(times[:-1], "right")
    return skips
