"""Groups a series' rows by period, and says which periods are whole.

A request may select some months of every year, so a period is judged by its pieces: the unbroken
stretches of it that were asked for. Totals, means and extremes must cover each piece from end to
end. Instants must be at every time that `query/completeness` finds due in it, and that is among
the times of day selected.
"""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import Flags, Floats, Ints, aranges, changes, lengths_from
from cubelake.model.calendars import calendar_at
from cubelake.model.moments import DAY, Moments
from cubelake.model.reduction import POOLED, SPELLS, Stage, weighs_by_length
from cubelake.query.completeness.instants import are_next_steps, instants_due
from cubelake.query.window import time_text
from cubelake.reductions.aggregator import (
    CENTRED,
    DATE,
    DAYS_LONG,
    FOLLOWS,
    SECONDS,
    WEIGHTS,
    Factors,
)
from cubelake.reductions.base_period import Samples, days_of
from cubelake.reductions.planning.calendar import (
    Unit,
    date_text,
    kinds_of,
    month_starts,
    months_of,
    start_of,
    starts_between,
    unit_of,
    years_of,
)
from cubelake.reductions.planning.tracks import Grouping, Times

OTHER_GRID = "the series changes its grid within the dates asked: choose dates on one of them"
UNEVEN_STEPS = "a period is no whole number of the series' steps: choose a length that is"
SHORT_BASELINE = "the baseline lacks days: ask for all its dates, and select no `month`"
_BY_LENGTH = {"total", "degree_days"}  # statistics that multiply by each step's length


class Range(NamedTuple):
    """What is known of the request's range of time as a whole."""

    dates_given: bool
    lacking: bool  # some key that was asked for is not delivered
    months: tuple[int, ...] = ()  # as in a Reduction
    hours: tuple[tuple[int, int], ...] = ()
    spans: tuple[tuple[int, int], ...] = ()


class _Pieces(NamedTuple):
    """Stretches of local time, in order, and the rows that begin in each."""

    starts: Ints
    stops: Ints
    first: Ints
    sizes: Ints


def axes_of(stage: Stage) -> tuple[str, ...]:
    """The time keys of a stage's results."""
    if stage.window or stage.length % DAY or stage.period == "hour_of_day":
        return ("date", "time")
    if stage.period in ("day", "all", "fixed", "day_of_year"):
        return ("date",)
    return ("year",) if stage.period == "year" and stage.year_starts == 1 else ("year", "month")


def by_period(times: Times, stage: Stage, asked: Range) -> Grouping:
    """The rows must follow each other in time. A row counts in the period in which it begins."""
    shift = 0 if times.utc_offset is not None else stage.utc_offset
    local = replace(times, begin=times.begin + shift, end=times.end + shift)
    if unit := unit_of(stage):
        labels = start_of(local.begin, unit)
        first = changes(labels)
        starts = labels[first]
        stops = start_of(starts, unit, 1)
    else:
        first, starts, stops = np.zeros(1, np.int64), local.begin[:1], local.end[-1:]
    sizes = lengths_from(first, len(times))
    past_the_last = stops + (unit is None and times.are_instants)
    periods = _Pieces(starts, past_the_last, first, sizes)
    pieces = _in_months(periods, local, () if unit and unit.divides_a_day else asked.months)
    filled = _are_filled(times, local, pieces, shift)
    sampled = ~filled
    if asked.hours and times.utc_offset is None and sampled.any():
        sampled &= _are_sampled(times, pieces, shift, asked.hours)
    else:
        sampled[:] = False
    whole = _all_pieces(periods, pieces, filled | sampled)
    cause = _crossing(local, starts, stops) if unit and not whole.all() else None
    if not unit:
        if asked.spans and times.utc_offset is None:
            edges = np.array(asked.spans).T + shift
            cause = _crossing(local, *edges) or _short_of_an_edge(local, *edges)
        whole = (whole | asked.dates_given) & (not (asked.lacking or cause))
    is_pooled = stage.period in POOLED
    if times.changes_grid and (is_pooled or not unit):
        whole, cause = np.zeros_like(whole), OTHER_GRID
    whole &= np.logical_and.reduceat(times.whole, first)
    lengths = sizes[:0]
    if any(weighs_by_length(name) or name in _BY_LENGTH | SPELLS for name in stage.statistics):
        lengths = _lengths(local, pieces, filled, sampled, ends_at_a_row=unit is None)
    if unit and unit.seconds != DAY and _BY_LENGTH.intersection(stage.statistics):
        due = np.add.reduceat(pieces.stops - pieces.starts, pieces.starts.searchsorted(starts))
        if (uneven := whole & (np.add.reduceat(lengths, first) != due)).any():
            whole, cause = whole & ~uneven, cause or UNEVEN_STEPS
    if stage.base_period and not _has_base_period(times, stage.base_period, shift, asked):
        whole, cause = np.zeros_like(whole), SHORT_BASELINE
    rows = Moments(starts, np.zeros_like(starts)), starts, stops, sizes, whole
    made, takes = (
        Times(
            *rows, times.history, stage.utc_offset, unit, times.cause or cause, times.changes_grid
        ),
        np.arange(len(times)),
    )
    if is_pooled:
        made, takes = _pooled(made, first, asked)
    factors = factors_for(stage, local, lengths, takes, made.steps)
    if FOLLOWS in factors and times.are_instants and len(times) > 1:
        follows = factors[FOLLOWS] * _skip_no_step(times, asked.hours)[takes]
        # A forecast's steps may widen, and other forecasts may have instants between them.
        is_next = are_next_steps(times.history, times.moments)[takes]
        factors[FOLLOWS] = np.maximum(follows, is_next & (np.diff(takes, prepend=0) == 1))
    return Grouping(made, takes, made.steps, factors)


def _has_base_period(times: Times, period: tuple[int, int], shift: int, asked: Range) -> bool:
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
    return bool(inside.whole.all()) and _spans(inside, start * DAY, stop * DAY, asked, shift)


def _outside_the_dates(start: int, stop: int) -> BadRequest:
    return BadRequest(
        f"reduce: the baseline, {date_text(start)} to {date_text(stop - 1)}, must be among"
        " the dates of the request, and hold each part of the year that they do"
    )


def _skip_no_step(times: Times, hours: tuple[tuple[int, int], ...]) -> Flags:
    """Whether each instant is its series' next after the one before, at these times of day."""
    starts, stops = times.begin[:-1], times.begin[1:]
    if hours and not np.ptp(times.moments.lead):
        return np.append(True, _due_by_hours(times, starts, stops, hours)[0] <= 1)
    return np.append(True, _instants_due(times, starts, stops) <= 1)


def _in_months(periods: _Pieces, local: Times, months: tuple[int, ...]) -> _Pieces:
    """The parts of the periods that lie in these months. All of them, if no month is given."""
    if not months:
        return periods
    early, late = months_of(np.array([periods.starts[0], periods.stops[-1]])).tolist()
    numbers = np.arange(early - 12, late + 13)
    selected = np.isin(numbers % 12 + 1, months)
    if local.unit and local.unit.months > 1:  # A season stands for those of its months asked.
        seasons = start_of(month_starts(numbers), local.unit)
        selected = np.isin(seasons, seasons[selected])
    turns = month_starts(numbers[np.diff(selected, prepend=False)])
    edges = np.union1d(turns, np.append(periods.starts, periods.stops))
    starts, stops = edges[:-1], edges[1:]
    in_a_period = periods.starts.searchsorted(starts, "right") > periods.stops.searchsorted(
        starts, "right"
    )
    kept = in_a_period & (turns.searchsorted(starts, "right") % 2 == 1)
    starts, stops = starts[kept], stops[kept]
    first = local.begin.searchsorted(starts)
    sizes = local.begin.searchsorted(stops) - first
    # If rows begin in other months, the selection does not describe them.
    return _Pieces(starts, stops, first, sizes) if sizes.sum() == len(local) else periods


def _all_pieces(periods: _Pieces, pieces: _Pieces, flags: Flags) -> Flags:
    return np.logical_and.reduceat(flags, pieces.starts.searchsorted(periods.starts))


def _are_filled(times: Times, local: Times, pieces: _Pieces, shift: int) -> Flags:
    """Whether each piece has every instant that is due, or is covered from end to end."""
    starts, stops, first, sizes = pieces
    if times.are_instants:
        return sizes == _instants_due(times, starts - shift, stops - shift)
    covered = np.append(0, (times.end - times.begin).cumsum())
    begins, ends = local.begin.take(first, mode="clip"), local.end[first + sizes - 1]
    is_as_long = covered[first + sizes] - covered[first] == stops - starts
    return (begins == starts) & (ends == stops) & is_as_long


def _are_sampled(
    times: Times, pieces: _Pieces, shift: int, hours: tuple[tuple[int, int], ...]
) -> Flags:
    """Whether each piece has every field that is due at these times of day, and others are due.

    Of runs with several steps, a time of day selects runs, and so no sample of the day.
    """
    if np.ptp(times.moments.lead):
        return np.zeros(len(pieces.sizes), bool)
    starts, stops = pieces.starts - shift, pieces.stops - shift
    asked, left_out, unknown = _due_by_hours(times, starts, stops, hours)
    return (pieces.sizes == asked) & (left_out > 0) & (unknown == 0)


def _due_by_hours(
    times: Times, starts: Ints, stops: Ints, hours: tuple[tuple[int, int], ...]
) -> tuple[Ints, Ints, Ints]:
    """For each stretch: the instants due at these hours, those at others, and its unknown parts."""
    after_key = times.begin[0] - times.moments.base[0]
    days = np.arange((starts[0] - after_key) // DAY, (stops[-1] - after_key) // DAY + 1) * DAY
    turns = np.add.outer(days + after_key, np.ravel(hours)).ravel()
    edges = np.union1d(turns, np.append(starts, stops))
    due = _instants_due(times, edges[:-1], edges[1:])
    is_asked = turns.searchsorted(edges[:-1], "right") % 2 == 1

    def by_piece(counts: Ints) -> Ints:
        before = np.append(0, counts.cumsum())
        return before[edges.searchsorted(stops)] - before[edges.searchsorted(starts)]

    return by_piece(due * is_asked), by_piece(due * ~is_asked), by_piece((due < 0).astype(np.int64))


def _crossing(local: Times, starts: Ints, stops: Ints) -> str | None:
    """Names a field that lies across one of these edges, so that a period can never be whole.

    The request may not have taken that field, so rows are taken to have neighbours like them.
    """
    length, within = local.end - local.begin, starts.searchsorted(local.begin, "right") - 1
    start, stop = starts[within], stops[within]
    is_first, is_last = np.diff(within, prepend=-1) != 0, np.diff(within, append=-1) != 0
    for begins, edges, rows in (
        (local.begin, stop, is_last),
        (local.begin - length, start, is_first),
        (local.end, stop, is_last),
    ):
        if len(cut := np.flatnonzero(rows & (begins < edges) & (edges < begins + length))):
            begin, end = (time_text(int(own[cut[0]]))[:16] for own in (begins, begins + length))
            return (
                f"the values from {begin} to {end} run over the end of their period and cannot be"
                " split: choose a period, `utc_offset` or `year_starts` that begins where they do"
            )
    return None


def _short_of_an_edge(local: Times, starts: Ints, stops: Ints) -> str | None:
    """Names a day's edge that totals do not reach. The field across it may have any length.

    Totals with gaps between them were selected so, and need only come as near as one is long.
    """
    if local.are_instants:
        return None
    within = starts.searchsorted(local.begin, "right") - 1
    first = changes(within)
    last, lengths = first + lengths_from(first, len(local)) - 1, local.end - local.begin
    is_unbroken = np.add.reduceat(lengths, first) == local.end[last] - local.begin[first]
    earliest, latest = calendar_at(local.begin[0]).seconds
    for edges, reached in (starts, local.begin[first]), (stops, local.end[last]):
        edge = edges[within[first]]
        is_asked = (edge % DAY == 0) & (edge > earliest + 2 * DAY) & (edge < latest - 2 * DAY)
        gap = np.abs(edge - reached) * is_asked
        if len(cut := np.flatnonzero((gap > 0) & (is_unbroken | (gap < lengths.max())))):
            both = sorted((int(edge[cut[0]]), int(reached[cut[0]])))
            begin, end = (time_text(own)[:16] for own in both)
            return (
                f"no value that was asked for covers just {begin} to {end}: choose dates, steps"
                " or a `utc_offset` that begin and end where the values do"
            )
    return None


def baseline_means(times: Times, stage: Stage, asked: Range) -> tuple[Grouping, Ints]:
    """The means that an anomaly takes away, and which of them belongs to each row."""
    assert stage.baseline
    start, stop = (day * DAY for day in days_of(stage.baseline, calendar_at(times.begin[0])))
    inside, unit = (start <= times.begin) & (times.begin < stop), unit_of(stage)
    kinds = kinds_of(times.begin, unit)
    if not np.isin(kinds, kinds[inside]).all():
        raise _outside_the_dates(start, stop)
    rows = np.flatnonzero(inside)
    as_given = asked._replace(dates_given=True, lacking=False, spans=())
    means = by_period(times[rows], Stage("time", ("mean",), period=stage.period), as_given)
    own = kinds_of(means.times.begin, unit)
    if unit is None:
        whole = means.times.whole & _spans(times[rows], start, stop, asked)
    else:
        whole = means.times.whole & _in_every_year(times.begin[rows], unit, own, start, stop)
    means = means._replace(times=replace(means.times, whole=whole), takes=rows[means.takes])
    return means, own.argsort()[np.sort(own).searchsorted(kinds)]


def _spans(times: Times, start: int, stop: int, asked: Range, shift: int = 0) -> bool:
    """Whether the rows fill the local time between these, as far as rows of their length can."""
    local = replace(times, begin=times.begin + shift, end=times.end + shift)
    if not times.are_instants:
        longest = (times.end - times.begin).max()
        start = local.begin[0] if local.begin[0] - start < longest else start
        stop = max(stop, local.end[-1])
    baseline = _Pieces(*np.array([[start], [stop], [0], [len(times)]]))
    pieces = _in_months(baseline, local, asked.months)
    whole = _are_filled(times, local, pieces, shift)
    if asked.hours and times.utc_offset is None:
        whole |= _are_sampled(times, pieces, shift, asked.hours)
    return bool(whole.all())


def _in_every_year(begin: Ints, unit: Unit, kinds: Ints, start: int, stop: int) -> Flags:
    """Whether each kind of period is there whenever it begins between these."""
    absent = np.setdiff1d(starts_between(start, stop, unit), start_of(begin, unit))
    return ~np.isin(kinds, kinds_of(absent, unit))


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
        rank = kinds_of(due, unit).argsort(kind="stable").argsort()[due.searchsorted(begin)]
        whole &= rank[late] - rank[early] == counts - 1
    steps = np.add.reduceat(periods.steps[order], opens)
    joined = replace(periods[early], end=periods.end[late], steps=steps, whole=whole)
    return joined, aranges(first[order], periods.steps[order])


def _lengths(
    times: Times, pieces: _Pieces, filled: Flags, sampled: Flags, *, ends_at_a_row: bool
) -> Ints:
    """The seconds that each row stands for. Unevenly spaced instants last until the next."""
    if not times.are_instants:
        return times.end - times.begin
    held = pieces.sizes > 0
    (_, stops, first, sizes), stride = (own[held] for own in pieces), _stride(times)
    last = first + sizes - 1
    gaps = np.diff(times.begin, append=0)
    gaps[last] = np.where(sizes > 1, gaps[last - 1], stride)
    even = np.minimum.reduceat(gaps, first) == np.maximum.reduceat(gaps, first)
    even[-1] |= ends_at_a_row
    gaps[last] = np.maximum(gaps[last] * even, stops - times.begin[last])
    lengths = np.where(filled[held].repeat(sizes), gaps, stride)
    if not sampled.any():
        return lengths
    # The times of day that were selected share their day equally.
    days = times.begin // DAY
    in_a_day = lengths_from(changes(days), len(days))
    if len(in_a_day) > 2:  # The range may cut the first day and the last.
        shared_by = np.concatenate([in_a_day[1:2], in_a_day[1:-1], in_a_day[-2:-1]])
    else:
        shared_by = np.full_like(in_a_day, in_a_day.max())
    return np.where(sampled[held].repeat(sizes), (DAY // shared_by).repeat(in_a_day), lengths)


def _stride(times: Times) -> int:
    return int(np.diff(times.begin).min()) if len(times) > 1 else times.history.interval or 1


def factors_for(stage: Stage, times: Times, lengths: Ints, takes: Ints, sizes: Ints) -> Factors:
    first, asked = sizes.cumsum() - sizes, set(stage.statistics)
    factors: Factors = {}
    if any(map(weighs_by_length, asked)):
        weights = lengths[takes] // np.gcd.reduceat(lengths[takes], first).repeat(sizes)
        if (weights != 1).any():
            factors[WEIGHTS] = weights.astype(np.float64)
    if "total" in asked:
        factors[SECONDS] = lengths[takes].astype(np.float64)
    if "trend" in asked:
        factors[CENTRED] = _centred(years_of(times.begin[takes]), first, sizes)
    if "degree_days" in asked:
        factors[DAYS_LONG] = lengths[takes] / DAY
    if stage.percentiles:
        factors[DATE] = (times.begin[takes] // DAY).astype(np.float64)
    if asked & SPELLS:
        ends = (times.begin + lengths)[takes]
        factors[FOLLOWS] = np.append(1.0, times.begin[takes][1:] <= ends[:-1])
    return factors


def _centred(years: Floats, first: Ints, sizes: Ints) -> Floats:
    totals = np.array([math.fsum(own) for own in np.split(years, first[1:])])
    return years - (totals / sizes).repeat(sizes)


def _instants_due(times: Times, starts: Ints, stops: Ints) -> Ints:
    dated = times.begin[0] - times.moments.base[0] - times.moments.lead[0]  # as for a hindcast
    return instants_due(times.history, times.moments, starts - dated, stops - dated)
