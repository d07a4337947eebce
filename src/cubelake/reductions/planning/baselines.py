"""Which rows a baseline takes, and whether it has all that it needs."""

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import Ints
from cubelake.model.calendars import add_months, calendar_at
from cubelake.model.moments import DAY
from cubelake.reductions.base_period import Samples, days_of
from cubelake.reductions.planning.calendar import (
    Unit,
    date_text,
    kinds_of,
    months_of,
    start_of,
    starts_between,
)
from cubelake.reductions.planning.tracks import Times
from cubelake.reductions.planning.wholeness import (
    Pieces,
    Range,
    are_filled,
    are_whole,
    hold_selected_steps,
    pieces_of,
    seconds_in_months,
)

FAR_PERIODS = 100_000
FAR_DAYS = 9 * 366  # Leap days are at most eight years apart.


def baseline_rows(
    times: Times, baseline: tuple[int, int], unit: Unit | None, asked: Range
) -> tuple[Ints, Ints]:
    """The rows that begin in an anomaly's baseline, and the kinds of period that lack some."""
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
