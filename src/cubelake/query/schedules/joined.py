"""The schedule of a series that joins runs. What each run declares holds for its own days."""

from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from cubelake.query.schedules.declared import Declarations
from cubelake.query.schedules.rules import Rule
from cubelake.query.schedules.schedule import Schedule

Stretch = tuple[int, int, list[Rule]]  # a first and a last day, and the rules that hold in them


class JoinedRun(NamedTuple):
    first_day: int  # that it ever saved
    last_day: int
    schedule: Schedule

    def declaring(self, declarations: Declarations) -> "JoinedRun":
        return self._replace(schedule=self.schedule.declaring(declarations))

    def claims(self, day: int) -> bool:
        """Whether the day is among those that it has saved, or that a declaration names."""
        [outputs] = self.schedule.declared.in_force(np.array([day]))
        return self.first_day <= day <= self.last_day or any(own.date for own in outputs)


def joined_stretches(
    runs: list[JoinedRun],
    low: int,
    high: int,
    stretches: Callable[[Schedule, int, int], Iterator[Stretch]],
) -> Iterator[Stretch]:
    """Where several runs speak for a day, all that any of them writes is due."""
    edges = {first for run in runs for first, _, _ in stretches(run.schedule, low, high)}
    edges |= {day for run in runs for day in (run.first_day, run.last_day + 1) if low < day <= high}
    for first, stop in pairwise([*sorted(edges), high + 1]):
        own = (next(stretches(run.schedule, first, stop - 1)) for run in _speaking_for(runs, first))
        yield first, stop - 1, [rule for _, _, rules in own for rule in rules]


def _speaking_for(runs: list[JoinedRun], day: int) -> list[JoinedRun]:
    """A day that no run claims is that of the nearest run on either side."""
    if claiming := [run for run in runs if run.claims(day)]:
        return claiming
    before = max((run.last_day for run in runs if run.last_day < day), default=None)
    after = min((run.first_day for run in runs if run.first_day > day), default=None)
    return [run for run in runs if run.last_day == before or run.first_day == after]
