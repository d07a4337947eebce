"""Groups a series' rows by period."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import Flags, Ints, aranges, changes, lengths_from
from cubelake.model.calendars import add_months, calendar_at
from cubelake.model.moments import DAY, Moments
from cubelake.model.reduction import POOLED, SPELLS, Stage
from cubelake.reductions.base_period import Samples, days_of
from cubelake.reductions.planning.calendar import (
    Unit,
    date_text,
    kinds_of,
    months_of,
    start_of,
    starts_between,
    unit_of,
)
from cubelake.reductions.planning.lengths import (
    Lengths,
    factors_for,
    following,
    needs_lengths,
    of_fields,
    of_results,
    skips_hours,
)
from cubelake.reductions.planning.tracks import Grouping, Times
from cubelake.reductions.planning.wholeness import (
    Pieces,
    Range,
    are_filled,
    are_whole,
    crossing,
    have_all_results,
    hold_selected_steps,
    pieces_of,
    seconds_in_months,
    short_of_an_edge,
)

OTHER_GRID = "the series changes its grid within the dates asked: choose dates on one of them"
UNEVEN_STEPS = "a period is no whole number of the series' steps: choose a length that is"
SOME_HOURS = "a total needs all hours of the day: ask for every `time` and `step` in it"
SHORT_BASE_PERIOD = "the baseline lacks days: ask for all its dates, and select no `month`"
SHORT_BASELINE = (
    "the baseline needs all of every step or period that begins in it, such as its last winter:"
    " ask for those dates too, or shorten the baseline"
)
FAR_PERIODS = 100_000
FAR_DAYS = 9 * 366  # Leap days are at most eight years apart.


class Judged(NamedTuple):
    """The periods that have rows."""

    periods: Pieces
    whole: Flags  # whether each has every step that is selected in it
    lengths: Lengths  # of the rows


def axes_of(stage: Stage) -> tuple[str, ...]:
    """The time keys of a stage's results."""
    if stage.window or stage.length % DAY or stage.period == "hour_of_day":
        return ("date", "time")
    if stage.period in ("day", "all", "fixed", "day_of_year"):
        return ("date",)
    return ("year",) if stage.period == "year" and stage.year_starts == 1 else ("year", "month")


def judged(times: Times, stage: Stage, asked: Range) -> Judged:
    """The rows must follow each other in time. A row counts in the period in which it begins."""
    shift, unit = times.shift_to(stage), unit_of(stage)
    begin = times.begin + shift if shift else times.begin
    if unit and 0 < 2 * times.stride <= unit.seconds:  # No period between is empty.
        starts = starts_between(int(start_of(begin[:1], unit)[0]), int(begin[-1]) + 1, unit)
        first, stops = (-((begin[0] - starts) // times.stride)).clip(0), start_of(starts, unit, 1)
    elif unit:
        labels = start_of(begin, unit)
        first = changes(labels)
        starts, stops = labels[first], start_of(labels[first], unit, 1)
    else:
        first, starts = np.zeros(1, np.int64), begin[:1]
        stops = times.end[-1:] + shift + times.are_instants
    periods = Pieces(starts, stops, first, lengths_from(first, len(times)))
    lengths = Lengths.of(0 if times.are_instants else times.end - times.begin, len(times))
    is_measured = needs_lengths(stage) or asked.adds_up or asked.multiplies or stage.window
    if times.utc_offset is not None:
        whole = have_all_results(times, periods, asked)
        lengths = of_results(times, asked) if is_measured else lengths
        return Judged(periods, whole, lengths)
    pieces = pieces_of(periods, begin, () if unit and unit.divides_a_day else asked.months)
    filled = are_filled(times, pieces, shift)
    whole = are_whole(times, pieces, filled, shift, asked.hours_due)
    whole = np.logical_and.reduceat(whole, pieces.starts.searchsorted(starts))
    if is_measured:
        lengths = of_fields(times, pieces, filled, shift, asked, ends_at_a_row=not unit)
    return Judged(periods, whole, lengths)


def by_period(times: Times, stage: Stage, asked: Range) -> Grouping:
    shift, unit = times.shift_to(stage), unit_of(stage)
    local = times.shifted(shift)
    periods, whole, lengths = judged(times, stage, asked)
    starts, stops, first, sizes = periods
    cause = crossing(local, starts, stops) if unit and not whole.all() else None
    if not unit:
        stops = local.end[-1:]
        if asked.spans and times.utc_offset is None:
            edges = np.array(asked.spans).T + shift
            cause = crossing(local, *edges) or short_of_an_edge(local, *edges)
        whole = (whole | asked.dates_given) & (not (asked.lacking or cause))
    if asked.adds_up and skips_hours(times, lengths, asked):
        is_short = (
            np.add.reduceat(lengths.own, first) < stops - starts if unit else np.ones(1, bool)
        )
        whole, cause = whole & ~is_short, cause or (SOME_HOURS if is_short.any() else None)
    is_pooled = stage.period in POOLED
    if times.changes_grid and (is_pooled or not unit):
        whole, cause = np.zeros_like(whole), OTHER_GRID
    whole = whole & (times.whole.all() or np.logical_and.reduceat(times.whole, first))
    if unit and (uneven := whole & _are_uneven(times, unit, periods, lengths, asked)).any():
        whole, cause = whole & ~uneven, cause or UNEVEN_STEPS
    if stage.base_period and not has_base_period(times, stage.base_period, shift, asked):
        whole, cause = np.zeros_like(whole), SHORT_BASE_PERIOD
    made = replace(
        times.with_rows(Moments(starts, np.zeros_like(starts)), starts, stops, sizes, whole),
        utc_offset=stage.utc_offset,
        unit=unit,
        cause=times.cause or cause,
        stored=times.stored or times,
    )
    takes = np.arange(len(times))
    if is_pooled:
        made, takes = _pooled(made, first, asked)
    follows = following(times, lengths, asked) if SPELLS.intersection(stage.statistics) else None
    factors = factors_for(stage, local.begin, lengths, follows, takes, made.steps)
    return Grouping(made, takes, made.steps, factors)


def baseline_means(times: Times, stage: Stage, asked: Range) -> tuple[Grouping, Ints]:
    """The means that an anomaly takes away, and which of them belongs to each row."""
    assert stage.baseline
    unit = unit_of(stage)
    rows, short = baseline_rows(times, stage.baseline, unit, asked)
    means = by_period(
        times[rows], Stage("time", ("mean",), period=stage.period), asked._replace(spans=())
    )
    own = kinds_of(means.times.begin, unit)
    whole = ~np.isin(own, short) & (not times.changes_grid)
    made = replace(means.times, whole=whole)
    means = means._replace(times=made, takes=rows[means.takes])
    return means, own.argsort()[np.sort(own).searchsorted(kinds_of(times.begin, unit))]


def _are_uneven(times: Times, unit: Unit, periods: Pieces, lengths: Lengths, asked: Range) -> Flags:
    """Whether a period's instants stand for more or less time than it has, where that counts."""
    if unit.months or not (times.are_instants and asked.multiplies):
        return np.zeros(len(periods.starts), bool)
    if asked.hours_due and (lengths.own != lengths.shared).any():  # They share their day.
        return np.zeros(len(periods.starts), bool)
    due = seconds_in_months(periods.starts, periods.stops, asked.months)
    seconds = lengths.own if asked.adds_up else lengths.shared
    return np.add.reduceat(seconds, periods.first) != due


def _pooled(periods: Times, first: Ints, asked: Range) -> tuple[Times, Ints]:
    """All periods of each kind, such as Januaries, under the start of the first. With inputs."""
    unit, begin = periods.unit, periods.begin
    assert unit
    _, earliest, kinds = np.unique(kinds_of(begin, unit), return_index=True, return_inverse=True)
    order = earliest[kinds].argsort(kind="stable")
    opens = np.flatnonzero(np.diff(kinds[order], prepend=-1))
    counts = np.diff(opens, append=len(order))
    early, late = order[opens], order[opens + counts - 1]
    whole = np.logical_and.reduceat(periods.whole[order], opens) & (not asked.lacking)
    if not asked.dates_given:
        due = starts_between(begin[0], begin[-1] + 1, unit)
        is_selected = seconds_in_months(due, start_of(due, unit, 1), asked.months) > 0
        due = np.union1d(due[is_selected], begin)
        rank = kinds_of(due, unit).argsort(kind="stable").argsort()[due.searchsorted(begin)]
        whole &= rank[late] - rank[early] == counts - 1
    steps = np.add.reduceat(periods.steps[order], opens)
    joined = replace(periods[early], end=periods.end[late], steps=steps, whole=whole)
    return joined, aranges(first[order], periods.steps[order])


def baseline_rows(
    times: Times, baseline: tuple[int, int], unit: Unit | None, asked: Range
) -> tuple[Ints, Ints]:
    """Which rows a baseline takes, and whether it has all that it needs.

    The rows that begin in an anomaly's baseline, and the kinds of period that lack some.
    """
    start, stop = (day * DAY for day in days_of(baseline, calendar_at(times.begin[0])))
    rows = np.flatnonzero((start <= times.begin) & (times.begin < stop))
    kinds = kinds_of(times.begin, unit)
    if not np.isin(kinds, kinds[rows]).all():
        raise _outside_the_dates(start, stop)
    short = _short_at(times[rows], start, stop, unit, 0, asked)
    return rows, kinds_of(short, unit) if len(short) else short


def has_base_period(times: Times, period: tuple[int, int], shift: int, asked: Range) -> bool:
    """Whether the rows fill it. Raises BadRequest if they cannot give each day a threshold."""
    days = (times.begin + shift) // DAY
    if (np.diff(days) == 0).any() or (times.end - times.begin > DAY).any():
        raise BadRequest(
            "reduce: a percentile for each day of the year needs one value a day."
            " Put a stage such as daily-max before it"
        )
    start, stop = days_of(period, calendar_at(times.begin[0]))
    if not Samples(days, period).have_thresholds.all():
        raise _outside_the_dates(start * DAY, stop * DAY)
    inside = times[(start <= days) & (days < stop)]
    asked = asked._replace(months=())  # A month's first and last days need their neighbours.
    return not len(_short_at(inside, start * DAY, stop * DAY, None, shift, asked))


def _outside_the_dates(start: int, stop: int) -> BadRequest:
    return BadRequest(
        f"reduce: the baseline, {date_text(start)} to {date_text(stop - 1)}, must be among"
        " the dates of the request, and hold each part of the year that they do"
    )


def _short_at(
    inside: Times, start: int, stop: int, unit: Unit | None, shift: int, asked: Range
) -> Ints:
    """A local time in each period that lacks a whole, selected step which begins between these."""
    begin = inside.begin + shift
    broken = ~inside.whole
    start, stop = _near(begin, start, stop, inside.unit or unit)
    if inside.unit:
        absent = np.setdiff1d(starts_between(start, stop, inside.unit), begin)
        is_due = hold_selected_steps(inside, absent, start_of(absent, inside.unit, 1), asked)
        if unit:
            broken |= seconds_in_months(start_of(begin, unit, 1), inside.end, asked.months) > 0
        return np.append(begin[broken], absent[is_due])
    if not inside.are_instants:
        start = begin[0] if _begin_before(inside) + shift < start else start
        stop = max(stop, inside.end[-1] + shift)
    edges = np.union1d([start, stop], starts_between(start, stop, unit) if unit else start)
    pieces = pieces_of(Pieces.of(edges[:-1], edges[1:], begin), begin, asked.months)
    whole = are_whole(inside, pieces, are_filled(inside, pieces, shift), shift, asked.hours_due)
    return np.append(begin[broken], pieces.starts[~whole])


def _near(begin: Ints, start: int, stop: int, unit: Unit | None) -> tuple[int, int]:
    """Without what is so far from the rows that every kind of period has been lacking before."""
    if not unit or unit.months:
        return start, stop
    days = max(FAR_PERIODS * unit.seconds // DAY, FAR_DAYS)
    first, last = int(begin.min()) // DAY - days, int(begin.max()) // DAY + days
    return max(start, first * DAY), min(stop, last * DAY)


def _begin_before(stored: Times) -> int:
    """Of the field that would come before the first."""
    months = int(np.diff(months_of(np.array([stored.begin[0], stored.end[0]])))[0])
    if months and (add_months(stored.begin, months) == stored.end).all():
        return int(add_months(stored.begin[:1], -months)[0])
    return int(2 * stored.begin[0] - stored.end[0])
