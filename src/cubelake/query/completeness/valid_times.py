"""Which of a series' times are due when a request asks by valid time.

The time axes that the request leaves open are widened to cover the window, and the schedule fills
them as it does any range. Of those times, only what is valid in the window is due.
"""

import numpy as np

from cubelake.model.arrays import Ints, distinct
from cubelake.model.moments import DAY, Moments
from cubelake.query.completeness.timetable import ANY, Timetable
from cubelake.query.match.timelines import among
from cubelake.query.request import Request
from cubelake.query.schedules.rules import axis_of
from cubelake.query.selection import Axis, joined_spans
from cubelake.query.window import CALENDAR_SLACK, Window

LAST_MINUTE = DAY - 60


class ValidTimes:
    """`given` are the time axes that the request lists or gives ranges of."""

    def __init__(
        self, request: Request, given: dict[str, Axis], window: Window, series: Timetable
    ) -> None:
        self._series, self._dating, self._given = series, series.dating, given
        self._is_everything = window.is_everything and not given
        self._by_year = request.valid is None  # The window is that of the years asked.
        self._open = [name for name in series.axes if name in request.axes and name not in given]
        self._delivered = self._dating.valid_times(series.delivered)
        self._expired = self._dating.valid_times(series.expired)
        self._window = _closed(window, self._delivered if len(self._delivered) else self._expired)
        self._instants = window.instants
        self._reported = np.zeros(0, np.int64)  # the valid times of the fields found lacking
        self._leads = series.schedule.lead_bounds
        self._is_forecast = bool(self._leads[0] < self._leads[1])
        self._run = self._only_run()
        self.is_daily = window.is_closed and self._run is None
        # A finer schedule, or another run, could add to any other window.
        one_run = self._run is not None and {"date", "time"} <= given.keys()
        only_instants = len(self._instants) == len(window.spans)
        self.spelled = only_instants and (one_run or "step" not in series.axes)

    def axes(self) -> tuple[Axis, Axis, Axis] | None:
        """Dates, times and steps that hold every time due. None if nothing but holes is due."""
        series, given = self._series, self._given
        is_dated = "date" in series.axes or "year" in series.axes
        is_open = "date" in self._open or len(self._open) == len(series.axes)
        is_free = self._is_everything or (is_open and not self._by_year)
        if is_free or not is_dated or not self._window.spans or series.schedule.empty:
            return None
        if self._run is None:
            return given.get("date", self._dates()), given.get("time", ANY), given.get("step", ANY)
        dates, times = axis_of(self._run // DAY), axis_of(self._run % DAY)
        return given.get("date", dates), given.get("time", times), given.get("step", self._steps())

    def within(self, moments: Moments) -> Moments:
        return moments[self._window.contains(self._dating.valid_times(moments))]

    def without_stand_ins(self, lacking: Moments, declared: Moments) -> Moments:
        """Where runs overlap, those that are not yet made, or were never kept, leave no gap.

        The steps that were `declared` for a run that has begun do, and so do those that another
        member, level or parameter has.
        """
        series, schedule = self._series, self._series.schedule
        valid = self._dating.valid_times(lacking)
        if self._is_forecast and self._run is None and "date" not in self._given:
            earliest, latest = self._reach()
            no_such_run = (lacking.base < schedule.first) | (lacking.base > schedule.last)
            is_covered = np.where(
                no_such_run,
                (earliest <= valid) & (valid <= latest),
                np.isin(valid, self._delivered),
            )
            is_due = ~is_covered | series.are_within_ends(lacking) | among(lacking, series.expired)
            is_due |= among(lacking, declared) | among(lacking, series.beside)
            lacking, valid = lacking[is_due], valid[is_due]
        self._reported = valid
        return lacking

    def lacking_instants(self) -> list[int]:
        """The instants asked for at which no field is valid, or is known to be missing."""
        wanted = self._instants + self._ends_without_a_schedule()
        known = np.concatenate([self._delivered, self._expired, self._reported])
        return np.setdiff1d(wanted, known).tolist() if wanted else []

    def _reach(self) -> tuple[int, int]:
        """The first and last valid time of the stored runs, at the times and steps asked."""
        schedule, given = self._series.schedule, self._given
        corners = Moments(np.array([schedule.first, schedule.last]), self._leads)
        if given.keys() & {"time", "step"}:
            first, last = schedule.first // DAY, schedule.last // DAY
            days = Axis(spans=joined_spans([(first, first + 1), (last - 1, last)]))
            due = self._series.scheduled(days, given.get("time", ANY), given.get("step", ANY))
            corners = due[(schedule.first <= due.base) & (due.base <= schedule.last)]
        valid = self._dating.valid_times(corners)
        earliest, latest = schedule.calendar.seconds
        return int(valid.min(initial=latest)), int(valid.max(initial=earliest))

    def _only_run(self) -> Ints | None:
        """If the series is one forecast, its base. A hindcast may be filed under several."""
        series, schedule = self._series, self._series.schedule
        if "step" not in series.axes or schedule.empty:
            return None
        date, time = self._given.get("date"), self._given.get("time")
        if date and time and all(axis.bounds[0] == axis.bounds[1] for axis in (date, time)):
            return np.array([date.bounds[0] * DAY + time.bounds[0]])
        is_hindcast = self._dating.run_day is not None
        if is_hindcast and len(series.delivered):
            return distinct(series.delivered.base)
        is_alone = not series.interval and self._is_forecast
        return np.array([schedule.first]) if is_alone or is_hindcast else None

    def _dates(self) -> Axis:
        if self._dating.run_day is not None:
            return axis_of(np.array([self._series.schedule.first // DAY]))
        spans = self._window.base_spans(self._dating, self._leads)
        return Axis(spans=joined_spans([(first // DAY, last // DAY) for first, last in spans]))

    def _steps(self) -> Axis:
        """One run has to last through the window."""
        if self._run is None or not self._is_forecast:
            return ANY
        first = Moments(self._run[:1], self._leads[:1])
        start = int(self._dating.valid_times(first)[0] - self._leads[0])
        slack, (low, high) = 0 if self._dating.is_plain else CALENDAR_SLACK, self._window.bounds
        return Axis(spans=((low - start - slack, high - start + slack),))

    def _shows_no_schedule(self) -> bool:
        series, dating = self._series, self._dating
        has_schedule = self._is_forecast or (series.interval and self._run is None)
        is_monthly = dating.months or dating.calendar_month is not None
        return "time" in series.axes and not (
            has_schedule or series.schedule.declared or is_monthly
        )

    def _ends_without_a_schedule(self) -> list[int]:
        """One field shows no schedule, so a span's ends are due, unless they are its day's."""
        if self._open or self._by_year or self._is_everything or not self._shows_no_schedule():
            return []
        spans, days = self._window.spans, self._delivered // DAY
        firsts = [first for first, _ in spans if first % DAY or first // DAY not in days]
        return firsts + [t for _, t in spans if t % DAY < LAST_MINUTE or t // DAY not in days]


def _closed(window: Window, stored: Ints) -> Window:
    """An open end is where the series' own fields end."""
    spans, open_ends = list(window.spans), window.open_ends
    if not len(stored):
        return Window(tuple(s for s in spans if open_ends.isdisjoint(s)))
    if spans[0][0] in open_ends:
        spans[0] = int(stored.min()), spans[0][1]
    if spans[-1][1] in open_ends:
        spans[-1] = spans[-1][0], int(stored.max())
    return Window(tuple((first, last) for first, last in spans if first <= last))
