"""Says whether a stretch of time has every step that the request selects in it.

A request may select some months of every year, so a period is judged by its pieces: the unbroken
stretches of it that lie in those months. Stored totals, means and extremes must cover each piece
from end to end. Instants, and fields at selected times of day, must be wherever
`query/completeness` finds them due. An earlier stage's results may leave only gaps in which no
stored field is selected.
"""

from typing import NamedTuple

import numpy as np

from cubelake.model.arrays import Flags, Ints, aranges, changes, lengths_from
from cubelake.model.calendars import calendar_at
from cubelake.model.moments import DAY
from cubelake.query.completeness.instants import instants_due
from cubelake.query.window import time_text
from cubelake.reductions.planning.calendar import month_starts, months_of
from cubelake.reductions.planning.tracks import Times

Hours = tuple[tuple[int, int], ...]


class Range(NamedTuple):
    """What is known of the request's range of time as a whole."""

    dates_given: bool
    lacking: bool  # some key that was asked for is not delivered
    months: tuple[int, ...] = ()  # as in a Reduction
    hours: Hours = ()
    spans: tuple[tuple[int, int], ...] = ()
    adds_up: bool = False  # A stage adds up amounts, so some hours cannot stand for their day.
    multiplies: bool = False  # A stage multiplies each value by the time that it stands for.

    @property
    def hours_due(self) -> Hours:
        return () if self.adds_up else self.hours


class Pieces(NamedTuple):
    """Stretches of local time, in order, and the rows that begin in each."""

    starts: Ints
    stops: Ints
    first: Ints
    sizes: Ints

    @classmethod
    def of(cls, starts: Ints, stops: Ints, begin: Ints) -> "Pieces":
        first = begin.searchsorted(starts)
        return cls(starts, stops, first, begin.searchsorted(stops) - first)


class Due(NamedTuple):
    """Of each of some stretches of time."""

    selected: Ints  # the stored fields that are due at the hours asked for
    left_out: Ints  # those at other hours
    is_known: Flags


def parts_in_months(starts: Ints, stops: Ints, months: tuple[int, ...]) -> tuple[Ints, Ints, Ints]:
    """The starts and stops of the stretches' parts in these months, and which each is part of."""
    if not (months and len(starts)):
        which = np.flatnonzero(starts < stops)
        return starts[which], stops[which], which
    early, late = months_of(np.array([starts.min(), max(starts.max(), stops.max())])).tolist()
    numbers = np.arange(early, late + 2)
    selected = np.isin(numbers[:-1] % 12 + 1, months)
    turns = month_starts(numbers)[np.diff(selected, prepend=False, append=False)]
    opens, closes = turns[::2], turns[1::2]
    first = closes.searchsorted(starts, "right")
    counts = (opens.searchsorted(stops) - first) * (starts < stops)
    which, at = np.arange(len(starts)).repeat(counts), aranges(first, counts)
    return np.maximum(starts[which], opens[at]), np.minimum(stops[which], closes[at]), which


def seconds_in_months(starts: Ints, stops: Ints, months: tuple[int, ...]) -> Ints:
    begins, ends, which = parts_in_months(starts, stops, months)
    return np.bincount(which, ends - begins, len(starts)).astype(np.int64)


def pieces_of(periods: Pieces, begin: Ints, months: tuple[int, ...]) -> Pieces:
    """`begin` is that of the stored rows, in local time."""
    if not months:
        return periods
    pieces = Pieces.of(*parts_in_months(periods.starts, periods.stops, months)[:2], begin)
    # If rows begin in other months, the selection does not describe them.
    return pieces if pieces.sizes.sum() == len(begin) else periods


def are_filled(stored: Times, pieces: Pieces, shift: int) -> Flags:
    """Whether each piece has every instant that is due, or is covered from end to end."""
    starts, stops, first, sizes = pieces
    if stored.are_instants:
        return sizes == _instants_due(stored, starts - shift, stops - shift)
    covered = np.append(0, (stored.end - stored.begin).cumsum())
    begins, ends = stored.begin.take(first, mode="clip"), stored.end[first + sizes - 1]
    is_as_long = covered[first + sizes] - covered[first] == stops - starts
    return (begins + shift == starts) & (ends + shift == stops) & is_as_long


def are_whole(stored: Times, pieces: Pieces, filled: Flags, shift: int, hours: Hours) -> Flags:
    """Whether each piece is filled, or lacks only fields at other times of day than these."""
    if filled.all() or not selects_hours(stored, hours):
        return filled
    due = due_between(stored, pieces.starts - shift, pieces.stops - shift, hours)
    return filled | ((pieces.sizes == due.selected) & (due.left_out > 0) & due.is_known)


def selects_hours(stored: Times, hours: Hours) -> bool:
    """Of runs with several steps, a time of day selects runs, and so no sample of the day."""
    return bool(hours) and not np.ptp(stored.moments.lead)


def have_all_results(results: Times, periods: Pieces, asked: Range) -> Flags:
    """Whether an earlier stage's rows stand for just what is selected in each period."""
    starts, stops, first, sizes = periods
    last, which = first + sizes - 1, np.arange(len(starts))
    whole = seconds_in_months(stops, results.end[last], asked.months) == 0
    gaps = np.insert(results.end, first, starts), np.insert(results.begin, last + 1, stops)
    whole[which.repeat(sizes + 1)[hold_selected_steps(results, *gaps, asked)]] = False
    return whole


def hold_selected_steps(results: Times, starts: Ints, stops: Ints, asked: Range) -> Flags:
    """Whether a stored field is selected in each of these stretches of the results' local time."""
    assert results.stored and results.utc_offset is not None
    stored, shift = results.stored, results.utc_offset
    begins, ends, which = parts_in_months(starts, stops, asked.months)
    hours = asked.hours_due if selects_hours(stored, asked.hours_due) else ()
    if len(which) and (hours or stored.are_instants):
        due = due_between(stored, begins - shift, ends - shift, hours)
        is_explained = due.is_known & ((due.left_out > 0) | stored.are_instants)
        which = which[(due.selected > 0) | ~is_explained]
    return np.bincount(which, minlength=len(starts)) > 0


def due_between(stored: Times, starts: Ints, stops: Ints, hours: Hours) -> Due:
    """The stretches are in UTC, and in order. Without `hours`, all are selected."""
    if not hours:
        due = _instants_due(stored, starts, stops)
        return Due(due, np.zeros_like(due), due >= 0)
    after_key = stored.begin[0] - stored.moments.base[0]
    days = np.arange((starts[0] - after_key) // DAY, (stops[-1] - after_key) // DAY + 1) * DAY
    turns = np.add.outer(days + after_key, np.ravel(hours)).ravel()
    edges = np.union1d(turns, np.append(starts, stops))
    due = _instants_due(stored, edges[:-1], edges[1:])
    is_asked = turns.searchsorted(edges[:-1], "right") % 2 == 1

    def by_piece(counts: Ints) -> Ints:
        before = np.append(0, counts.cumsum())
        return before[edges.searchsorted(stops)] - before[edges.searchsorted(starts)]

    unknown = by_piece((due < 0).astype(np.int64))
    return Due(by_piece(due * is_asked), by_piece(due * ~is_asked), unknown == 0)


def crossing(local: Times, starts: Ints, stops: Ints) -> str | None:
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


def short_of_an_edge(local: Times, starts: Ints, stops: Ints) -> str | None:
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


def _instants_due(times: Times, starts: Ints, stops: Ints) -> Ints:
    dated = times.begin[0] - times.moments.base[0] - times.moments.lead[0]  # as for a hindcast
    history, starts, stops = times.history, starts - dated, stops - dated
    stride = times.stride
    if not 0 < stride == history.interval < DAY or DAY % stride or history.schedule.declared:
        return instants_due(history, times.moments, starts, stops)
    # No instant can be due between two of its rows, so only the ends need the schedule.
    first, last = (times.begin[[0, -1]] - dated).tolist()
    due = (first - starts) // stride - (first - stops) // stride
    for beyond in starts < first, stops > last + stride:
        if beyond.any():
            low = np.clip((starts[beyond].min() - first) // stride, 0, len(times) - 2)
            near = times.moments[low : max(low + 2, (stops[beyond].max() - first) // stride + 1)]
            due[beyond] = instants_due(history, near, starts[beyond], stops[beyond])
    return due
