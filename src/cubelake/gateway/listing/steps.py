"""How many steps a site has of a simulation, and where it has none. No I/O."""

from collections import defaultdict
from collections.abc import Hashable

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from cubelake.gateway.listing.parts import GroupSteps, VariableGroup
from cubelake.model.arrays import distinct
from cubelake.model.moments import DAY

NEIGHBOURS = 3  # spacings on each side that show what is usual there


def count_steps(by_group: dict[VariableGroup, list[GroupSteps]]) -> int:
    """Counts those of the series that has most. A time counts once, whatever its periods."""
    groups_of: defaultdict[Hashable, list[VariableGroup]] = defaultdict(list)
    for group in by_group:
        for series in group.series if len(by_group) > 1 else [()]:
            groups_of[series].append(group)

    def count(groups: tuple[VariableGroup, ...]) -> int:
        parts = [part for group in groups for part in by_group[group]]
        if len(groups) == 1:
            return sum(part.steps for part in parts)
        return len(distinct(np.concatenate([part.moments().sortable() for part in parts])))

    return max(map(count, set(map(tuple, groups_of.values()))))


def find_gaps(parts: list[GroupSteps]) -> list[tuple[int, int]]:
    """Returns the valid times around each stretch in which no variable has a step.

    A stretch counts if its steps were hidden, or if it is over a day, and much longer than the
    spacing on both sides.
    """
    kinds = {(one.group.dating, one.corners, one.steps, one.packed): one for one in parts}
    own = [part.group.dating.valid_times(part.moments()) for part in kinds.values()]
    if len(times := distinct(np.concatenate(own))) < 2:
        return []
    leaps = np.diff(times).astype(float)
    padded = np.pad(leaps, NEIGHBOURS, constant_values=np.inf)
    least = np.nan_to_num(sliding_window_view(padded, NEIGHBOURS).min(axis=1), posinf=0)
    usual = np.maximum(least[: len(leaps)], least[NEIGHBOURS + 1 :])
    at = np.flatnonzero((usual > 0) & (leaps > np.maximum(1.5 * usual, DAY)))
    gaps = set(zip(times[at].tolist(), times[at + 1].tolist(), strict=True))
    hidden = {pair for part in parts for pair in part.breaks}
    return sorted(gaps.union(pair for pair in hidden if np.diff(times.searchsorted(pair)) == 1))
