"""Which of a series' times are due when a request asks by valid time.

The time axes that the request leaves out are widened to cover the window, and the cadence fills
them as it does any range. Of that cross product, only what is valid in the window is due.
"""

import numpy as np
from msgspec.structs import replace

from cubelake.model.arrays import Flags, Ints, distinct
from cubelake.model.moments import Moments
from cubelake.query.completeness.changes import leads_so_far
from cubelake.query.completeness.history import History
from cubelake.query.parse.spelling import DAY
from cubelake.query.selection import Axis, joined_spans
from cubelake.query.window import CALENDAR_SLACK, EARLIEST, LATEST, Window

LAST_MINUTE = DAY - 60


class ValidTimes:
    def __init__(self, asked: dict[str, Axis], window: Window, history: History) -> None:
        self._history, self._dating = history, history.dating
        self.given = {name: axis for name, axis in asked.items() if not axis.every}
        self._any_will_do = [name for name in history.axes if name in asked and asked[name].every]
        self._delivered = self._dating.valid_times(history.delivered)
        self._expired = self._dating.valid_times(history.expired)
        self._window = _closed(window, self._delivered if len(self._delivered) else self._expired)
        self._instants = window.instants
        self._reported = np.zeros(0, np.int64)  # the valid times of fields found lacking
        self._is_monthly = bool(self._dating.months) or self._dating.calendar_month is not None
        self._run = self._only_run()
        # A finer cadence, or another run, could add to any other window.
        one_run = self._run is not None and {"date", "time"} <= self.given.keys()
        only_instants = len(self._instants) == len(window.spans)
        self.spelled = only_instants and (one_run or "step" not in history.axes)
        self.spelled |= all(own in self.given and not self.given[own].spans for own in history.axes)

    def axes(self) -> dict[str, Axis] | None:
        """A cross product that holds every time due. None if whatever is stored will do."""
        history, cadence = self._history, self._history.cadence
        is_dated = "date" in history.axes or "year" in history.axes
        is_free = len(self._any_will_do) == len(history.axes)
        if is_free or not is_dated or not self._window.spans or cadence.empty:
            return None
        axes = {"date": self._dates()}
        if "time" in history.axes:
            has_rhythm = cadence.stride and self._run is None
            axes["time"] = Axis(spans=((0, DAY - 1),)) if has_rhythm else _listed(cadence.times)
        if "step" in history.axes:
            axes["step"] = self._steps()
        return axes | self.given

    def excuse_not_asked(self, lacking: Flags, due: dict[str, Ints]) -> None:
        """`lacking` has the shape of the cross product of `due`."""
        moments = _product(due)
        wanted = self._window.contains(self._dating.valid_times(moments))
        if self._dating.has_period and "step" in due and 0 not in self._history.cadence.leads:
            wanted &= moments.lead != 0  # Nothing has accumulated yet.
        along = tuple(at for at, name in enumerate(due) if name in self._any_will_do)
        lacking &= wanted.reshape(lacking.shape) & lacking.all(axis=along, keepdims=True)

    def excuse_beyond_ends(self, lacking: Flags, due: dict[str, Ints]) -> None:
        """Where runs overlap, those not yet made, or no longer kept, leave no gap in time."""
        if not lacking.any():
            return
        moments = _product(due)
        valid = self._dating.valid_times(moments)
        lacking &= ~self._others_stand_in(moments, valid)
        self._reported = valid[lacking]

    def wants(self, moments: Moments) -> Flags:
        valid = self._dating.valid_times(moments)
        return self._window.contains(valid) & ~self._others_stand_in(moments, valid)

    def lacking_instants(self) -> list[int]:
        """The instants asked for at which no field is valid, or is known to be missing."""
        wanted = self._instants + self._ends_without_a_rhythm()
        known = np.concatenate([self._delivered, self._expired, self._reported])
        return np.setdiff1d(wanted, known).tolist() if wanted else []

    def _others_stand_in(self, moments: Moments, valid: Ints) -> Flags:
        cadence = self._history.cadence
        if self._run is not None or len(cadence.leads) < 2 or "date" in self.given:
            return np.zeros(len(moments), bool)
        ends = Moments(np.array([cadence.first, cadence.last]), cadence.leads[[0, -1]])
        earliest, latest = self._dating.valid_times(ends)
        no_such_run = (moments.base < cadence.first) | (moments.base > cadence.last)
        # How far those two runs go shows only in their steps outside the window.
        written = self._history.nearby
        if not len(written):
            return no_such_run & (earliest <= valid) & (valid <= latest)
        of_first = written.lead[written.base == cadence.first].min(initial=LATEST)
        of_last = written.lead[written.base == cadence.last].max(initial=EARLIEST)
        unwritten = (moments.base == cadence.first) & (moments.lead < of_first)
        unwritten |= (moments.base == cadence.last) & (moments.lead > of_last)
        return (no_such_run & (earliest <= valid) & (valid <= latest)) | (
            unwritten & np.isin(valid, self._delivered)
        )

    def _only_run(self) -> Ints | None:
        """If the series is one forecast, its base. A hindcast may be filed under several."""
        history, cadence = self._history, self._history.cadence
        if "step" not in history.axes or cadence.empty:
            return None
        date, time = self.given.get("date"), self.given.get("time")
        if date and time and all(axis.bounds[0] == axis.bounds[1] for axis in (date, time)):
            return np.array([date.bounds[0] * DAY + time.bounds[0]])
        if self._dating.run_day is not None and len(history.delivered):
            return distinct(history.delivered.base)
        alone = not cadence.stride and len(cadence.leads) > 1
        return np.array([cadence.first]) if alone or self._dating.run_day is not None else None

    def _dates(self) -> Axis:
        cadence = self._history.cadence
        if self._run is not None:
            return _listed(distinct(self._run // DAY))
        if self._dating.run_day is not None:
            return _listed(np.array([cadence.first // DAY]))
        spans = self._window.base_spans(self._dating, cadence.leads)
        days = joined_spans([(first // DAY, last // DAY) for first, last in spans])
        if cadence.day_stride or not self._is_monthly:
            return Axis(spans=days)
        # One date shows no rhythm, but means over months do not come daily.
        monthly = replace(cadence, month_stride=self._dating.months or 1)
        due = [monthly.due("date", *span, self._history.axes) for span in days]
        return _listed(distinct(np.concatenate([*due, [cadence.first // DAY]])))

    def _steps(self) -> Axis:
        """One run has to last through the window. Of many, each has the steps of the others."""
        leads = leads_so_far(self._history)
        if len(leads) < 2:
            return _listed(leads)
        if self._run is None:
            return Axis(spans=((int(leads[0]), int(leads[-1])),))
        start = int(self._dating.valid_times(Moments(self._run[:1], leads[:1]))[0] - leads[0])
        slack, (first, last) = 0 if self._dating.is_plain else CALENDAR_SLACK, self._window.bounds
        return Axis(spans=((first - start - slack, last - start + slack),))

    def _ends_without_a_rhythm(self) -> list[int]:
        """One field shows no cadence, so a span's ends are due, unless they are its day's."""
        cadence = self._history.cadence
        has_rhythm = len(cadence.leads) > 1 or (cadence.stride and self._run is None)
        has_hours = "time" in self._history.axes and not self._is_monthly
        if has_rhythm or self._any_will_do or not has_hours:
            return []
        days = self._delivered // DAY
        firsts = [
            first for first, _ in self._window.spans if first % DAY or first // DAY not in days
        ]
        lasts = [t for _, t in self._window.spans if t % DAY < LAST_MINUTE or t // DAY not in days]
        return firsts + lasts


def _closed(window: Window, stored: Ints) -> Window:
    """An open end is where the series' own fields end."""
    spans = list(window.spans)
    if not len(stored):
        return Window(tuple(s for s in spans if s[0] != EARLIEST and s[1] != LATEST))
    if spans[0][0] == EARLIEST:
        spans[0] = int(stored.min()), spans[0][1]
    if spans[-1][1] == LATEST:
        spans[-1] = spans[-1][0], int(stored.max())
    return Window(tuple((first, last) for first, last in spans if first <= last))


def _listed(values: Ints) -> Axis:
    return Axis(tuple((value, value, 1) for value in values.tolist()))


def _product(due: dict[str, Ints]) -> Moments:
    columns = dict(zip(due, np.meshgrid(*due.values(), indexing="ij"), strict=True))
    base = columns["date"] * DAY + columns.get("time", 0)
    return Moments(base.ravel(), columns.get("step", np.zeros_like(base)).ravel())
