"""Groups a series' rows by period, and says which periods are whole.

Totals, means and extremes must cover their period from end to end. Instants must be at every
time that `query/completeness` finds due in it.
"""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import Flags, Floats, Ints, aranges
from cubelake.model.moments import DAY, Moments
from cubelake.model.reduction import Stage
from cubelake.query.completeness.instants import instants_due
from cubelake.reductions.aggregator import CENTRED, FOLLOWS, SECONDS, WEIGHTS, Factors
from cubelake.reductions.planning.calendar import date_text, months_of, start_of, years_of
from cubelake.reductions.planning.tracks import Grouping, Times

AXES = {"day": ("date",), "year": ("year",), "all": ("date",)}  # others have year and month


class Range(NamedTuple):
    """What is known of the request's range of time as a whole."""

    dates_given: bool
    lacking: bool  # some key that was asked for is not delivered


def unit_of(stage: Stage) -> str | None:
    """The calendar period that rows are first sorted into."""
    return None if stage.period in (None, "all") else str(stage.period).removeprefix("calendar_")


def by_period(times: Times, stage: Stage, asked: Range) -> Grouping:
    """The rows must follow each other in time. A row counts in the period in which it begins."""
    shift = 0 if times.utc_offset is not None else stage.utc_offset
    local = replace(times, begin=times.begin + shift, end=times.end + shift)
    if unit := unit_of(stage):
        labels = start_of(local.begin, unit)
        first = np.flatnonzero(np.diff(labels, prepend=labels[0] - 1))
        starts = labels[first]
        stops = start_of(starts, unit, 1)
    else:
        first, starts, stops = np.zeros(1, np.int64), local.begin[:1], local.end[-1:]
    sizes = np.diff(first, append=len(times))
    if times.are_instants:
        due = _instants_due(times, starts - shift, stops - shift + (unit is None))
        whole = sizes == due
    else:
        whole = (local.begin[first] == starts) & (local.end[first + sizes - 1] == stops)
        whole &= np.add.reduceat(times.end - times.begin, first) == stops - starts
    lengths = sizes[:0]
    if {"mean", "total", "spell"}.intersection(stage.statistics):
        lengths = (
            _lengths(local, first, sizes, whole, stops) if unit else _lengths_in_all(local, whole)
        )
    if not unit:
        whole = (whole | asked.dates_given) & (not asked.lacking)
    whole &= np.logical_and.reduceat(times.whole, first)
    moments = Moments(starts, np.zeros_like(starts))
    periods = Times(moments, starts, stops, sizes, whole, times.history, stage.utc_offset)
    takes = np.arange(len(times))
    if str(stage.period).startswith("calendar_"):
        periods, takes = _across_years(periods, first, asked)
    factors = _factors(stage, local, lengths, takes, periods.steps)
    return Grouping(periods, takes, periods.steps, factors)


def baseline_means(times: Times, stage: Stage) -> tuple[Grouping, Ints]:
    """The means that an anomaly takes away, and which of them belongs to each row."""
    assert stage.baseline
    (start, stop), unit = stage.baseline, unit_of(stage)
    inside = (start <= times.begin) & (times.begin < stop)
    kinds = _kinds(times.begin, unit)
    if not np.isin(kinds, kinds[inside]).all():
        raise BadRequest(
            f"reduce: the baseline, {date_text(start)} to {date_text(stop - 1)}, must be among"
            " the dates of the request, and hold each month or season that they do"
        )
    rows = np.flatnonzero(inside)
    means = by_period(times[rows], Stage("time", ("mean",), period=stage.period), _AS_GIVEN)
    own = _kinds(means.times.begin, unit)
    if unit is None:
        whole = means.times.whole & _spans(times[rows], start, stop)
    else:
        whole = means.times.whole & _in_every_year(times.begin[rows], unit, own, start, stop)
    means = means._replace(times=replace(means.times, whole=whole), takes=rows[means.takes])
    return means, own.argsort()[np.sort(own).searchsorted(kinds)]


_AS_GIVEN = Range(dates_given=True, lacking=False)


def _kinds(seconds: Ints, unit: str | None) -> Ints:
    return months_of(start_of(seconds, unit)) % 12 if unit else np.zeros_like(seconds)


def _spans(times: Times, start: int, stop: int) -> bool:
    """Whether the rows fill the time between these, as far as rows of their length can."""
    if times.are_instants:
        return bool(len(times) == _instants_due(times, np.array([start]), np.array([stop])))
    longest = (times.end - times.begin).max()
    reaches = times.begin[0] - start < longest and times.end[-1] >= stop
    return bool(reaches and (times.begin[1:] == times.end[:-1]).all())


def _in_every_year(begin: Ints, unit: str, kinds: Ints, start: int, stop: int) -> Flags:
    """Whether each kind of month or season is there whenever it begins between these."""
    due = np.unique(start_of(np.arange(start, stop, 28 * DAY), unit))
    absent = np.setdiff1d(due[due >= start], start_of(begin, unit))
    return ~np.isin(kinds, months_of(absent) % 12)


def _across_years(periods: Times, first: Ints, asked: Range) -> tuple[Times, Ints]:
    """Each month or season of all years, under the start of its first. With their inputs."""
    months = months_of(periods.begin)
    _, earliest, kinds = np.unique(months % 12, return_index=True, return_inverse=True)
    order = earliest[kinds].argsort(kind="stable")
    opens = np.flatnonzero(np.diff(kinds[order], prepend=-1))
    counts = np.diff(opens, append=len(order))
    early, late = order[opens], order[opens + counts - 1]
    whole = np.logical_and.reduceat(periods.whole[order], opens) & (not asked.lacking)
    if not asked.dates_given:
        whole &= months[late] - months[early] == 12 * (counts - 1)
    steps = np.add.reduceat(periods.steps[order], opens)
    joined = replace(periods[early], end=periods.end[late], steps=steps, whole=whole)
    return joined, aranges(first[order], periods.steps[order])


def _lengths(times: Times, first: Ints, sizes: Ints, whole: Flags, stops: Ints) -> Ints:
    """The seconds that each row stands for. Unevenly spaced instants last until the next."""
    if not times.are_instants:
        return times.end - times.begin
    last = first + sizes - 1
    gaps = np.diff(times.begin, append=0)
    gaps[last] = np.where(sizes > 1, gaps[last - 1], _stride(times))
    even = np.minimum.reduceat(gaps, first) == np.maximum.reduceat(gaps, first)
    gaps[last] = np.where(even, gaps[last], stops - times.begin[last])
    return np.where(whole.repeat(sizes), gaps, _stride(times))


def _lengths_in_all(times: Times, whole: Flags) -> Ints:
    if not times.are_instants:
        return times.end - times.begin
    if len(times) < 2 or not whole.all():
        return np.full(len(times), _stride(times))
    gaps = np.diff(times.begin)
    return np.append(gaps, gaps[-1])


def _stride(times: Times) -> int:
    return int(np.diff(times.begin).min()) if len(times) > 1 else times.history.cadence.stride or 1


def _factors(stage: Stage, times: Times, lengths: Ints, takes: Ints, sizes: Ints) -> Factors:
    first, asked = sizes.cumsum() - sizes, set(stage.statistics)
    factors: Factors = {}
    if "mean" in asked:
        weights = lengths[takes] // np.gcd.reduceat(lengths[takes], first).repeat(sizes)
        if (weights != 1).any():
            factors[WEIGHTS] = weights.astype(np.float64)
    if "total" in asked:
        factors[SECONDS] = lengths[takes].astype(np.float64)
    if "trend" in asked:
        factors[CENTRED] = _centred(years_of(times.begin[takes]), first, sizes)
    if "spell" in asked:
        ends = (times.begin + lengths)[takes]
        factors[FOLLOWS] = np.append(1.0, times.begin[takes][1:] <= ends[:-1])
    return factors


def _centred(years: Floats, first: Ints, sizes: Ints) -> Floats:
    totals = np.array([math.fsum(own) for own in np.split(years, first[1:])])
    return years - (totals / sizes).repeat(sizes)


def _instants_due(times: Times, starts: Ints, stops: Ints) -> Ints:
    dated = times.begin[0] - times.moments.base[0] - times.moments.lead[0]  # as for a hindcast
    return instants_due(times.history, times.moments, starts - dated, stops - dated)
