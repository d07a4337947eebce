"""Lays series out on shared axes: the keys that vary, time, and cells."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cubelake.client.export.labels import ABSENT, by_quantity, is_forecast, varying_keys
from cubelake.client.results.ordering import natural
from cubelake.client.results.series import Series
from cubelake.errors import BadRequest
from cubelake.model.arrays import Ints, distinct
from cubelake.model.calendars import DAY, GREGORIAN, calendar_at

# These are always dimensions when they vary, in this order. Any other key that
# follows from one of the dimensions, as `activity` does from `experiment`, only labels it.
PRINCIPAL_KEYS = ("model", "experiment", "realization", "number", "levelist")
# These are told by the time axis, and are dimensions only where two fields would share a place.
DATING_KEYS = ("startoffset", "endoffset", "hdate", "fcmonth", "climdate", "timeoffset", "timespan")


@dataclass(frozen=True)
class KeyAxis:
    name: str
    labels: dict[str, int]  # each value's position
    followers: dict[str, list[str]]  # other keys' values along this axis

    def position(self, series: Series) -> int:
        return self.labels[series.key.get(self.name, ABSENT)]


def in_one_calendar(series: list[Series]) -> list[Series]:
    """Beside times in another calendar, constants and later runs in `standard` take that one.

    Statistics of whole months in several calendars take the Gregorian one.
    """
    shown = {calendar_at(each.forecast.base.item(0)) for each in series if len(each.moments)}
    if len(shown) > 1 and all(in_months := [each.in_gregorian_months() for each in series]):
        return list(filter(None, in_months))
    if len(shown) != 2 or GREGORIAN not in shown:
        return series
    [calendar] = shown - {GREGORIAN}

    def moved(each: Series) -> Series:
        if {"date", "year"}.isdisjoint(each.variable.axes):
            return each.shifted_by((calendar.origin - each.variable.calendar.origin) * DAY)
        return each.shifted_by(0) if each.variable.calendar == calendar else each

    return list(map(moved, series))


class TimeAxes:
    """One axis of valid times, or for several runs with several steps, one for each.

    With `keeps_time`, a reanalysis whose runs overlap has valid times and steps.
    """

    def __init__(
        self, series: list[Series], runs_apart: bool, by_valid_time: bool, keeps_time: bool = False
    ) -> None:
        self.forecast = is_forecast(series)
        bases = np.concatenate([each.forecast.base for each in series])
        leads = np.concatenate([each.forecast.lead for each in series])
        self.bases, self.leads = distinct(bases), distinct(leads)
        self.calendar = calendar_at(self.bases[0])
        if calendar_at(self.bases[-1]) != self.calendar:
            names = sorted({each.calendar for each in series})
            raise BadRequest(
                f"one time axis cannot hold the calendars {' and '.join(names)}. Take statistics"
                " of months, seasons or years, or take the answer as series, a table, CSV or JSON"
            )
        self._times, first, position = np.unique(bases + leads, True, True)
        # Monthly means have steps of 28 to 31 days, and yet one each.
        one_run_a_time = bool((bases[first][position] == bases).all())
        in_line = one_run_a_time and len(self._times) == len(self.bases)
        variables = [] if runs_apart or in_line else by_quantity(series)
        is_reanalysis = _has_analyses_between_runs(variables)
        may_join_runs = bool(variables) and (by_valid_time or is_reanalysis)
        if may_join_runs and all(map(_runs_share_no_time, variables)):
            in_line, self.forecast = True, self.forecast and one_run_a_time
        self._square = len(self.bases) > 1 and len(self.leads) > 1 and (runs_apart or not in_line)
        self._of_runs = self._square and not (keeps_time and is_reanalysis)
        self._lay_out(bases[first], leads[first])

    def _lay_out(self, starts: Ints, steps: Ints) -> None:
        """Names the dimensions, and the runs' starts and steps along them.

        Those that are given are of each valid time, and serve if that is the only dimension.
        """
        self.dimensions: tuple[str, ...] = ("time",)
        if self._of_runs:
            self.dimensions, starts, steps = ("reference_time", "step"), self.bases, self.leads
        elif self._square:
            self.dimensions, steps = ("time", "step"), self.leads
            starts = np.subtract.outer(self._times, self.leads)
        self.starts, self.steps = starts, steps
        self.shape: tuple[int, ...] = (len(starts), len(steps)) if self._square else (len(starts),)
        self.size = math.prod(self.shape)

    @property
    def valid(self) -> NDArray[np.datetime64]:
        seconds = np.add.outer(self.bases, self.leads) if self._of_runs else self._times
        return seconds.astype("datetime64[s]")

    def positions(self, series: Series) -> Ints:
        """In the flattened axes."""
        own = series.forecast
        if self._of_runs:
            rows = np.searchsorted(self.bases, own.base)
        else:
            rows = np.searchsorted(self._times, own.base + own.lead)
        if not self._square:
            return rows
        return rows * len(self.leads) + np.searchsorted(self.leads, own.lead)


class CellAxis:
    """The cells of every grid, one grid after another, unless all have the same places."""

    def __init__(self, series: list[Series], shared: bool) -> None:
        self.shared = shared
        self.grids: dict[str, Series] = {}
        for each in series:
            self.grids.setdefault(each.key["gridspec"], each)
        self.parts = list(self.grids.values())[: 1 if shared else None]
        self.counts = [len(each.latitude) for each in self.parts]
        self.size = sum(self.counts)

    def grid_of(self, series: Series) -> int:
        return list(self.grids).index(series.key["gridspec"])

    def columns(self, series: Series) -> slice:
        part = 0 if self.shared else self.grid_of(series)
        return slice(sum(self.counts[:part]), sum(self.counts[: part + 1]))

    def joined(self, name: str) -> NDArray:
        return np.concatenate([getattr(each, name) for each in self.parts])


class Cube:
    def __init__(
        self,
        series: list[Series],
        runs_apart: bool = False,
        by_valid_time: bool = False,
        shared: bool = False,
        keeps_time: bool = False,
    ) -> None:
        """With `runs_apart`, the time axes always hold every step of every run.

        With `by_valid_time`, runs that share no time follow each other along one axis.
        With `shared`, every grid's columns are the same points, regions or interpolated cells.
        """
        self.time, self.cells = (
            TimeAxes(series, runs_apart, by_valid_time, keeps_time),
            CellAxis(series, shared),
        )
        self.variables = by_quantity(series)
        self.key_axes = self._key_axes()

    def axes_of(self, variable: list[Series]) -> list[KeyAxis]:
        return [axis for axis in self.key_axes if _has(variable, axis.name)]

    def _told_by_time(self, names: set[str]) -> list[str]:
        """Returns those of the keys that need no axis, since their values never share a time."""
        told: list[str] = []
        for key in filter(names.__contains__, DATING_KEYS):
            if not any(self.overlap(own, *told, key) for own in self.variables):
                told.append(key)
        return told

    def _refuse_repeated_hindcasts(self) -> None:
        for each in (each for own in self.variables for each in own if "hdate" in each.key):
            if len(distinct(self.time.positions(each))) < len(each):
                raise BadRequest(
                    f"several values of `date` have a hindcast of {each.key['hdate']}, and a cube "
                    "has one place for it; ask for one date at a time"
                )

    def _key_axes(self) -> list[KeyAxis]:
        names = {name for own in self.variables for name in varying_keys(own)} - {"gridspec"}
        told = self._told_by_time(names)
        names -= set(told)
        regridded = self.cells.shared and any("gridspec" in varying_keys(v) for v in self.variables)
        if regridded and any(self.overlap(own, *told, "gridspec") for own in self.variables):
            names.add("gridspec")
        self._refuse_repeated_hindcasts()
        axes: list[KeyAxis] = []
        principal = [name for name in PRINCIPAL_KEYS if name in names]
        for name in principal + sorted(names.difference(principal)):
            if name in principal or not self._follows_any(name, axes):
                axes.append(self._axis_of(name))
        if regridded and "gridspec" not in names:
            self._follows_any("gridspec", axes)
        return sorted(axes, key=lambda axis: axis.name == "levelist")

    def _axis_of(self, name: str) -> KeyAxis:
        labels = sorted({each.key.get(name, ABSENT) for each in self.having(name)}, key=natural)
        return KeyAxis(name, {label: at for at, label in enumerate(labels)}, {})

    def _follows_any(self, name: str, axes: list[KeyAxis]) -> bool:
        """The key is added to the followers of the first axis that decides it."""
        return any(self._follows(name, axis) for axis in axes)

    def is_by_grid(self, variable: list[Series]) -> bool:
        """Whether a field's grid is told neither by its variable nor by a key's axis."""
        if not self.cells.shared:
            return len(self.cells.grids) > 1
        told = any("gridspec" in (axis.name, *axis.followers) for axis in self.key_axes)
        return not told and "gridspec" in varying_keys(variable)

    def having(self, name: str) -> list[Series]:
        """The series of every variable that has this key."""
        return [each for own in self.variables if _has(own, name) for each in own]

    def _follows(self, name: str, axis: KeyAxis) -> bool:
        """If the axis decides the key, the key is added to its followers."""
        if any(_has(own, name) and not _has(own, axis.name) for own in self.variables):
            return False
        pairs = {(axis.position(s), s.key.get(name, ABSENT)) for s in self.having(axis.name)}
        if len(pairs) > len(axis.labels):
            return False
        axis.followers[name] = [label for _, label in sorted(pairs)]
        return True

    def overlap(self, variable: list[Series], *keys: str) -> bool:
        """Whether two fields differ in nothing but these keys."""
        moments: dict[frozenset, list[Ints]] = {}
        for each in variable:
            rest = frozenset((each.key | dict.fromkeys(keys, ABSENT)).items())
            moments.setdefault(rest, []).append(self.time.positions(each))
        joined = (np.concatenate(own) for own in moments.values() if len(own) > 1)
        return any(len(distinct(positions)) < len(positions) for positions in joined)


def _has_analyses_between_runs(variables: list[list[Series]]) -> bool:
    """As in a reanalysis, whose hourly temperatures have no step and whose rain has two runs a day.

    Only their valid times bring such variables together.
    """
    analysed: list[Series] = []
    forecast: list[Series] = []
    for own in variables:
        (forecast if is_forecast(own) else analysed).extend(own)
    if not (analysed and forecast):
        return False
    times, runs = (np.concatenate([s.forecast.base for s in own]) for own in (analysed, forecast))
    return not np.isin(times, runs).all()


def _runs_share_no_time(variable: list[Series]) -> bool:
    bases = np.concatenate([each.forecast.base for each in variable])
    times = bases + np.concatenate([each.forecast.lead for each in variable])
    _, first, position = np.unique(times, True, True)
    return bool((bases[first][position] == bases).all())


def _has(variable: list[Series], name: str) -> bool:
    return any(name in each.key for each in variable)
