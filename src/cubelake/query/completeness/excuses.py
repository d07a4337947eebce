"""Times that the finest cadence calls for, and that are not due after all."""

import numpy as np

from cubelake.model.arrays import Flags, Ints
from cubelake.model.moments import DAY, Moments
from cubelake.query.completeness.changes import in_a_pause
from cubelake.query.completeness.history import History
from cubelake.query.completeness.schedule import Expected
from cubelake.query.match.timelines import among
from cubelake.query.selection import Axis, first_days


class DueTimes:
    """Some points of the cross product of the times due. A dimension under `all` is left out."""

    def __init__(self, columns: dict[str, Ints], asked: dict[str, Axis], count: int) -> None:
        self._columns, self._asked, self._zeros = columns, asked, np.zeros(count, np.int64)
        self.has_time, self.has_step = "time" in columns, "step" in columns
        self.days = columns.get("date")
        if self.days is None and "year" in columns:
            self.days = first_days((columns["year"] - 1970) * 12 + columns.get("month", 1) - 1)

    def moments(self, days: Ints) -> Moments:
        time, step = (self._columns.get(name, self._zeros) for name in ("time", "step"))
        return Moments(days * DAY + time, step)

    def inferred(self, *names: str) -> Flags:
        """Whether a range without `by` put each cell's value there, on any of these axes."""
        found = np.zeros(len(self._zeros), bool)
        for name in filter(self._columns.__contains__, names):
            if (axis := self._asked.get(name)) and axis.spans:
                found |= ~np.isin(self._columns[name], axis.listed)
            elif name == "date" and (axis is None or axis.every):
                found |= "year" in self._asked  # which then gave the dates
        return found


def excused(cells: DueTimes, history: History, expected: Expected | None) -> Flags:
    if cells.days is None:
        return _unscheduled_times(cells, expected)
    days, moments = cells.days, cells.moments(cells.days)
    guessed_day, guessed_time = cells.inferred("date", "year", "month"), cells.inferred("time")
    guessed_step = cells.inferred("step")
    found = np.zeros(len(days), bool)
    if (guessed_day | guessed_time).any():
        ends = [in_a_pause(history, days * DAY + time) for time in (0, DAY - 1)]
        is_free_day = ends[0] & ends[1] & ~np.isin(days, history.nearby.base // DAY)
        found = (guessed_day & is_free_day) | (guessed_time & in_a_pause(history, moments.base))
        found |= guessed_time & _is_off_beat(moments.base, history)
    if expected is None or not len(expected.gives_bases):
        return found
    at, due = days - expected.low, expected.moments
    known = (at >= 0) & (at < len(expected.gives_bases))
    gives_bases = known & expected.gives_bases.take(at, mode="clip")
    gives_steps = known & expected.gives_steps.take(at, mode="clip")
    on_day = np.isin(days, due.base // DAY)
    in_run = np.isin(moments.base, due.base) if cells.has_time else on_day
    own = due if cells.has_time else Moments(due.base // DAY * DAY, due.lead)
    found = np.where(gives_bases, ~in_run & np.where(on_day, guessed_time, guessed_day), found)
    return found | (gives_steps & guessed_step & in_run & ~among(moments, own))


def _unscheduled_times(cells: DueTimes, expected: Expected | None) -> Flags:
    """Under `date=all`, times of day and steps that no declared run has."""
    moments = cells.moments(np.zeros(1, np.int64))
    found = np.zeros(len(moments), bool)
    if expected and expected.gives_bases.all():
        found |= cells.inferred("time") & ~np.isin(moments.base, expected.moments.base % DAY)
    if expected and expected.gives_steps.all():
        found |= cells.inferred("step") & ~np.isin(moments.lead, expected.moments.lead)
    return found


def _is_off_beat(bases: Ints, history: History) -> Flags:
    """A series written every 5 or 36 hours has different times on different dates."""
    cadence = history.cadence
    if not (cadence.day_stride and DAY % cadence.stride and cadence.stride % DAY):
        return np.zeros(len(bases), bool)
    return (bases - cadence.first) % cadence.stride != 0
