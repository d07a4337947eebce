"""One series against the times asked: what is due, less what was delivered.

A time axis is closed if the request lists its values or gives ranges, and open under `all`. Two
kinds of field are due. Those that the closed axes name are due wherever they lie, and any value
of an open axis will do for them. Those of the schedule are due between the first and the last
live step of the series' run, and from the first date that was declared.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.errors import BadRequest
from cubelake.model.arrays import Ints, distinct
from cubelake.model.calendars import first_days, months_of
from cubelake.model.moments import DAY, Moments
from cubelake.query.completeness.compact import TimeBox, boxes, spell_product
from cubelake.query.completeness.timetable import ANY, Timetable, days_between
from cubelake.query.completeness.valid_times import ValidTimes
from cubelake.query.match.timelines import among, united
from cubelake.query.parse.spelling import shorten
from cubelake.query.request import CALENDAR_AXES, Request, Timing
from cubelake.query.schedules.rules import axis_of
from cubelake.query.schedules.schedule import Schedule
from cubelake.query.schedules.steps import unpack_set
from cubelake.query.selection import ALL, Axis, column, day_column, days_of_years
from cubelake.query.window import Window, time_text

NOTHING = Moments.of([])


@dataclass(slots=True)
class Coverage:
    delivers: bool
    lacking: list[TimeBox] = field(default_factory=list)  # neither delivered nor expired
    expired: list[TimeBox] = field(default_factory=list)
    spelled: bool = True  # whether nothing stored elsewhere could have added to the times due
    left_out: dict[str, str] = field(default_factory=dict)  # axes, each with its one stored value
    holes: Moments = NOTHING  # of both kinds, those between its run's first and last live step


class Expired(NamedTuple):
    halves: Moments = NOTHING  # steps that are due, since the answer has the rest of them
    own: Moments = NOTHING  # the series' expired steps that no writer hid
    of_family: Moments = NOTHING  # likewise, with those of its other members and levels


def cover(
    request: Request, timing: Timing, series: Timetable, expired: Expired, *, only_holes: bool
) -> Coverage:
    """Raises BadRequest if a time axis was left out and has several values."""
    asked = _Asked(request, timing, series, expired)
    if only_holes:
        due = [asked.since_the_declared_start(), asked.holes(), asked.after_its_end()]
        return asked.report(united(due))
    coverage = _cover_asked(request, series, asked)
    for name in asked.left_out:
        is_filled = coverage.delivers and name in asked.closed
        coverage.left_out[name] = asked.closed[name].text(name) if is_filled else ""
    if any(stock.silent for stock in series.stocks):
        coverage.spelled &= all(_has_one_value(name, series.schedule) for name in asked.left_out)
    return coverage


def _has_one_value(axis: str, schedule: Schedule) -> bool:
    """Whether all that was ever saved has. Of a silent site, nothing more is known."""
    if axis == "time":
        return len(unpack_set(schedule.packed_times)) == 1
    return not schedule.is_forecast if axis == "step" else schedule.day_stride == 0


def _cover_asked(request: Request, series: Timetable, asked: "_Asked") -> Coverage:
    if request.valid:
        return asked.cover_window(request.valid)
    if "date" in series.axes and "year" in asked.closed and "date" not in asked.closed:
        first, last = days_of_years(asked.closed["year"], request.calendar)
        asked.close_left_out(name for name in series.axes if name != "date")
        return asked.cover_window(Window.between(first * DAY, (last + 1) * DAY - 1))
    return asked.cover_axes()


class _Asked:
    def __init__(
        self, request: Request, timing: Timing, series: Timetable, expired: Expired
    ) -> None:
        self._request, self._timing, self._series = request, timing, series
        halves, self._lapsed, self._lapsed_in_family = expired
        self.left_out: list[str] = []
        self._halves = (
            series.undelivered(halves[among(halves, series.expired)]) if halves else halves
        )
        self.closed = {
            name: axis
            for name, axis in request.axes.items()
            if not axis.every and (name in series.axes or name not in ("time", "step"))
        }
        self._gives_dates = bool(self.closed.keys() & {"date", "year"})
        self._dimensions = series.axes  # by which missing keys are spelled
        if "year" in series.axes and "date" in self.closed:
            self._dimensions = ("date", *(n for n in series.axes if n in ("time", "step")))

    def close_left_out(self, names: Iterable[str]) -> None:
        """Gives those of the axes that were left out their one value."""
        given = {*self._request.axes, *(CALENDAR_AXES if "date" in self._request.axes else ())}
        self.left_out = [name for name in names if name not in given]
        for name in self.left_out:
            if only := self._only_value(name):
                self.closed[name] = only
        if not self._gives_dates:  # Otherwise all that is declared on those dates is due.
            self._request = replace(self._request, axes=self._request.axes | self.closed)

    def cover_axes(self) -> Coverage:
        series = self._series
        self.close_left_out(self._dimensions)
        dates, times, steps = self._axes()
        fixed = [name for name in self._dimensions if name in self.closed]
        if (times.spans or steps.spans) and not all(r.day_stride for r in series.rules(dates)):
            # Irregular output has no times that a range could stand for.
            fixed = [n for n in fixed if n not in ("time", "step") or not self.closed[n].spans]
        if len(fixed) == len(self._dimensions):
            coverage = self.report(series.undelivered(self._masked(series.named(*self._axes()))))
        else:
            coverage = self._cover_open(fixed)
        coverage.spelled = self._is_spelled(self._dimensions, dates)
        return coverage

    def cover_window(self, window: Window) -> Coverage:
        series, valid = self._series, ValidTimes(self._request, self.closed, window, self._series)
        if not (axes := valid.axes()):
            is_live = len(series.delivered)
            coverage = self.report(self._due_in_open_window() if is_live else series.expired)
        else:
            lacking = series.undelivered(self._masked(valid.within(series.named(*axes))))
            lacking = valid.without_stand_ins(lacking, self._declared_beyond_ends(axes))
            if not window.is_closed:
                lacking = united([lacking, self._due_in_open_window()])
            coverage = self.report(lacking)
            hours = [name for name in series.axes if name in ("time", "step")]
            coverage.spelled = valid.is_daily and self._is_spelled(hours, axes[0])
        coverage.spelled = valid.spelled or (coverage.spelled and bool(axes))
        if instants := valid.lacking_instants():
            given = {name: axis.text(name) for name, axis in self.closed.items()}
            key = given | {"valid": "/".join(map(time_text, instants))}
            coverage.lacking.append(TimeBox(key, None))
        return coverage

    def holes(self) -> Moments:
        """The scheduled times between its run's first and last live step that it lacks."""
        series = self._series
        if not series.ends and series.has_live_siblings:
            return self._in_its_runs_span(declared=False)
        if not series.ends:
            return self._in_its_runs_span(declared=True) if series.schedule.declared else NOTHING
        lacking = self._lacking_between(*(base // DAY for base, _ in series.ends))
        return lacking[series.are_within_ends(lacking)]

    def after_its_end(self) -> Moments:
        """A variable with no live step stays due while its run goes on, but for what expired."""
        series, schedule = self._series, self._series.schedule
        if series.ends or schedule.empty:
            return NOTHING
        return _after(self._in_its_runs_span(declared=False), self._lapsed)

    def _in_its_runs_span(self, *, declared: bool) -> Moments:
        if not (ends := self._series.run_ends):
            return NOTHING
        lacking = self._lacking_between(ends[0][0] // DAY, ends[1][0] // DAY, declared=declared)
        if not (self._series.interval or self._series.schedule.declared):
            lacking = lacking[lacking.base == self._series.schedule.first]  # It has one date.
        order = lacking.sortable()
        return lacking[(complex(*ends[0]) <= order) & (order <= complex(*ends[1]))]

    def since_the_declared_start(self) -> Moments:
        """What was to come before its run's first live step, unless the run's start has expired."""
        series, request = self._series, self._request
        ends = series.ends or series.run_ends
        if not (series.schedule.declared and ends) or request.sites or request.streams:
            return NOTHING
        start, first_day = ends[0][0], series.schedule.declared.first_day
        if series.schedule.first < start and not (series.gone_from_family.base < start).any():
            return NOTHING  # It expired so long ago that the steps are forgotten.
        due = self._lacking_between(first_day, start // DAY, declared=True)
        lapsed = self._lapsed_in_family
        return _after(due[due.base < start], lapsed[lapsed.base < start])

    def _lacking_between(self, low: int, high: int, *, declared: bool = False) -> Moments:
        """What is asked for, scheduled and not delivered, from one day to another."""
        dates, times, steps = self._axes()
        if self._gives_dates:
            low, high = max(low, dates.bounds[0]), min(high, dates.bounds[1])
        if low > high:
            return NOTHING
        due = self._series.scheduled(Axis(spans=((low, high),)), times, steps, declared=declared)
        return self._series.undelivered(self._masked(due))

    def report(self, lacking: Moments) -> Coverage:
        series = self._series
        coverage = Coverage(len(series.delivered) > 0)
        lacking = united([lacking, self._halves], sort=True) if self._halves else lacking
        if len(lacking):
            is_gone = among(lacking, series.expired)
            coverage.expired = self._spell(lacking[is_gone], self._dimensions)
            coverage.lacking = self._spell(lacking[~is_gone], self._dimensions)
            coverage.holes = lacking[series.are_within_ends(lacking)]
        return coverage

    def _cover_open(self, fixed: list[str]) -> Coverage:
        series = self._series
        exact = united([self.since_the_declared_start(), self._due_under_all()])
        unmet = NOTHING if len(series.delivered) else Moments.of([(0, 0)])
        if fixed:
            unmet = _projected(self._masked(series.named(*self._axes())), fixed)
        for met in series.delivered, exact:
            unmet = unmet[~among(unmet, _projected(met, fixed))]
        unmet = united([unmet], sort=True)
        gone = _projected(series.expired, fixed)
        coverage = self.report(united([exact, series.expired[among(gone, unmet)]]))
        if len(unmet := unmet[~among(unmet, gone)]):
            rest = {name: ALL for name in self._dimensions if name not in fixed}
            if "date" in rest and "month" in self.closed:
                rest["month"] = self.closed["month"].text("month")
            coverage.lacking += [TimeBox(box.key | rest, None) for box in self._spell(unmet, fixed)]
        return coverage

    def _due_under_all(self) -> Moments:
        return united([self.holes(), self._declared_beyond_ends(self._axes())])

    def _due_in_open_window(self) -> Moments:
        """It begins where the run does, and lasts through each forecast begun."""
        due, ends = self._due_under_all(), self._series.ends
        due = due[due.sortable() >= complex(*ends[0])] if ends else NOTHING
        return united([self.since_the_declared_start(), due])

    def _declared_beyond_ends(self, axes: tuple[Axis, Axis, Axis]) -> Moments:
        """What a writer declared and is not there, on the days asked or in a run begun."""
        series, schedule = self._series, self._series.schedule
        if not (schedule.declared and (self._gives_dates or series.ends)):
            return NOTHING
        due = series.undelivered(self._masked(series.scheduled(*axes, declared=True)))
        if self._gives_dates or not series.ends:
            return due
        first, last = series.ends
        is_due = (due.sortable() > complex(*first)) | ~among(due, series.expired)
        return due[is_due & (first[0] <= due.base) & (due.base <= last[0])]

    def _axes(self) -> tuple[Axis, Axis, Axis]:
        """The dates, times and steps asked. Open dates are those of its run, and all it saved."""
        closed, series, schedule = self.closed, self._series, self._series.schedule
        bases = [schedule.first, max(schedule.first, schedule.last)]
        if schedule.empty and len(series.expired):
            bases = series.expired.base[[0, -1]].tolist()
        bases += [base for base, _ in series.ends or ()]
        saved = days_between(min(bases), max(bases))
        dates = closed.get("date", saved)
        if "date" not in (*closed, *series.axes) and closed.keys() & {*CALENDAR_AXES}:
            years = closed.get("year") or axis_of(day_column("year", np.array(saved.bounds)))
            whole = days_of_years(years, self._request.calendar)
            dates = Axis(axis_of(self._listed_months(years)).progressions, (whole,))
        return dates, closed.get("time", ANY), closed.get("step", ANY)

    def _listed_months(self, years: Axis) -> Ints:
        """The first days of the years or months that are listed, for a series that has no dates."""
        calendar, (first, last) = self._request.calendar, years.bounds
        if "month" not in self._series.axes:
            return first_days(calendar.januaries(years.listed))
        months = self.closed.get("month", ANY).listed - 1
        return first_days(
            np.add.outer(calendar.januaries(np.arange(first, last + 1)), months).ravel()
        )

    def _masked(self, moments: Moments) -> Moments:
        mask = self._request.mask(self._timing, moments)
        return moments if mask is None else moments[mask]

    def _only_value(self, name: str) -> Axis | None:
        """The one value of an axis that was left out, or None if that is not known."""
        series = self._series
        values = distinct(column(name, series.delivered))
        if name in ("time", "step"):
            rules = [rule for rule in series.rules(self._axes()[0]) if rule.day_stride]
            own = [rule.times if name == "time" else rule.steps.listed for rule in rules]
            values = distinct(np.concatenate([values, *own]))
        elif series.schedule.empty:  # A restart took all its steps.
            values = distinct(column(name, series.expired))
            values = values[: len(values) == 1]
        elif not (len(values) or series.schedule.day_stride):
            values = day_column(name, np.array([series.schedule.first // DAY]))
        if len(values) > 1:
            choices = shorten(spell_product({name: values})[0].key[name], 200)
            raise BadRequest(
                f"the request leaves out {name}, which has several values: {choices}."
                f" Choose among them, or say {name}=all"
            )
        return axis_of(values) if len(values) else None

    def _is_spelled(self, names: Sequence[str], dates: Axis) -> bool:
        """A range spells its values out only if no finer schedule is possible."""
        if not all(name in self.closed for name in names):
            return False
        if any(self.closed[name].spans for name in names if name in ("time", "step")):
            return False
        if not dates.spans:
            return True
        axes = self._series.axes
        finest = 1, 0 if "date" in axes else 1 if "month" in axes else 12
        rules = self._series.rules(dates)
        if any(rule.dates and rule.dates.progressions for rule in rules):
            return False
        return all((rule.day_stride, rule.months) == finest for rule in rules)

    def _spell(self, moments: Moments, names: Sequence[str]) -> list[TimeBox]:
        if not len(moments):
            return []
        if "date" in names and "year" in self._series.axes:
            own = [name for name in self._series.axes if name in ("year", "month")]
            if (_projected(moments, own).base == moments.base // DAY * DAY).all():
                names = [*own, *(name for name in names if name != "date")]
        return boxes({name: column(name, moments) for name in names})


def _after(moments: Moments, others: Moments) -> Moments:
    return moments[moments.sortable() > others.sortable()[-1]] if len(others) else moments


def _projected(moments: Moments, kept: Sequence[str]) -> Moments:
    """The moments with every axis but those `kept` set to its origin."""
    zeros = np.zeros(len(moments), np.int64)
    days = moments.base // DAY
    if {"date", "year", "month"}.isdisjoint(kept):
        days = zeros
    elif "date" not in kept:
        years, months = np.divmod(months_of(days), 12)
        days = first_days(years * 12 * ("year" in kept) + months * ("month" in kept))
    base = days * DAY + (moments.base % DAY if "time" in kept else zeros)
    return Moments(base, moments.lead if "step" in kept else zeros)
