"""How long a time each row stands for, and what a statistic over time makes of that."""

import math
from typing import NamedTuple

import numpy as np

from cubelake.model.arrays import Flags, Floats, Ints, distinct
from cubelake.model.calendars import month_starts
from cubelake.model.moments import DAY
from cubelake.model.reduction import SPELLS, Stage, weighs_by_length
from cubelake.query.completeness.instants import are_next_steps, is_monthly
from cubelake.query.completeness.timetable import days_between
from cubelake.reductions.aggregator import (
    CENTRED,
    DATE,
    DAYS_LONG,
    FOLLOWS,
    SECONDS,
    WEIGHTS,
    Factors,
)
from cubelake.reductions.planning.calendar import years_of
from cubelake.reductions.planning.tracks import Times
from cubelake.reductions.planning.wholeness import (
    Pieces,
    Range,
    due_between,
    parts_in_months,
    seconds_in_months,
    selects_hours,
)

BY_LENGTH = {"total", "degree_days"}  # statistics that multiply by each step's length


class Lengths(NamedTuple):
    """Of each row. They differ only where selected hours or steps share their day."""

    own: Ints  # the seconds that its fields themselves cover
    shared: Ints  # the seconds that it stands for, rounded down
    days: Floats  # the same in days, and not rounded

    @classmethod
    def of(cls, seconds: Ints | int, rows: int) -> "Lengths":
        own = np.broadcast_to(seconds, rows)
        return cls(own, own, np.broadcast_to(seconds / DAY, rows))


def needs_lengths(stage: Stage) -> bool:
    return any(weighs_by_length(name) or name in BY_LENGTH | SPELLS for name in stage.statistics)


def in_units_of(unit: int, seconds: Floats) -> Floats:
    """A rate per month or per year counts once in each, though their lengths differ."""
    counts = seconds / unit
    whole = np.rint(counts)
    are_whole = (unit >= 28 * DAY) & (whole > 0) & (np.abs(counts - whole) * unit < 3 * DAY)
    return np.where(are_whole, whole, counts)


def of_fields(
    stored: Times, pieces: Pieces, filled: Flags, shift: int, asked: Range, *, ends_at_a_row: bool
) -> Lengths:
    if stored.are_instants and not asked.hours and _last_their_stride(stored, pieces, shift):
        until = min(stored.stride, _until_a_skipped_step(stored, stored.moments.lead[:1]).item())
        lengths = Lengths.of(stored.stride, len(stored))
        return lengths._replace(own=np.broadcast_to(until, len(stored)))
    seconds = own = stored.end - stored.begin
    if stored.are_instants:
        seconds = _until_the_next(stored, pieces, filled, shift, ends_at_a_row)
        own = np.minimum(seconds, _until_a_skipped_step(stored, stored.moments.lead))
    if not selects_hours(stored, asked.hours):
        return Lengths(own, seconds, seconds / DAY)
    selected, every = _in_their_day(stored, stored.begin + shift, shift, asked)
    shares = selected < every
    if stored.are_instants:
        is_measured = (filled & (pieces.sizes > 1)).repeat(pieces.sizes)
        own = np.where(shares & ~is_measured, np.minimum(own, DAY // every), own)
    else:
        shares &= own * selected < DAY
    shared = np.where(shares, DAY // selected, seconds)
    return Lengths(own, shared, np.where(shares, 1 / selected, seconds / DAY))


def of_results(results: Times, asked: Range) -> Lengths:
    """Each of an earlier stage's rows stands for the selected part of its period."""
    stored, shift, unit = results.stored, results.utc_offset, results.unit
    assert stored and shift is not None
    seconds = seconds_in_months(results.begin, results.end, asked.months)
    # If rows lie in other months, the selection does not describe them.
    months = asked.months if seconds.all() else ()
    seconds = seconds if months else results.end - results.begin
    if not (unit and selects_hours(stored, asked.hours)):
        return Lengths.of(seconds, len(seconds))
    selected, every = _in_their_day(stored, results.begin, shift, asked)
    shares = (selected < every) & ((stored.end - stored.begin).max() * selected < DAY)
    if not unit.seconds % DAY:
        own = np.where(shares, seconds * selected // every, seconds)
        return Lengths(own, seconds, seconds / DAY)
    begins, ends, which = parts_in_months(results.begin, results.end, months)
    due = due_between(stored, begins - shift, ends - shift, asked.hours)
    fields = np.bincount(which, due.selected).astype(np.int64)
    return Lengths(
        np.where(shares, fields * (DAY // every), seconds),
        np.where(shares, fields * (DAY // selected), seconds),
        np.where(shares, fields / selected, seconds / DAY),
    )


def following(times: Times, lengths: Lengths, asked: Range) -> Flags:
    """Whether each row comes straight after the one before, as in a spell or a window."""
    reach = np.maximum(times.end, times.begin + (lengths.own if asked.adds_up else lengths.shared))
    follows = np.append(True, times.begin[1:] <= reach[:-1])
    if len(times) == 1 or times.utc_offset is not None:
        return follows
    hours = asked.hours_due if selects_hours(times, asked.hours_due) else ()
    if times.are_instants or (hours and (reach > times.end).any()):
        follows[1:] &= due_between(times, times.begin[:-1], times.begin[1:], hours).selected <= 1
    if times.are_instants:
        # A forecast's steps may widen, and other forecasts may have instants between them.
        follows |= are_next_steps(times.history, times.moments)
    return follows


def skips_hours(times: Times, lengths: Lengths, asked: Range) -> bool:
    """Whether `time` or `step` leaves out a part of every day between the rows."""
    stored = times.stored or times
    if (times.begin[1:] <= (times.begin + lengths.own)[:-1]).all():
        return False
    if not asked.hours and np.isin(_scheduled_leads(stored), stored.moments.lead).all():
        return False
    order = (times.begin % DAY).argsort()
    starts = times.begin[order] % DAY
    reached = np.maximum.accumulate(starts + lengths.own[order])
    before = np.maximum(np.append(starts[0] - 1, reached[:-1]), reached[-1] - DAY)
    return bool((starts > before).any())


def factors_for(
    stage: Stage, begin: Ints, lengths: Lengths, follows: Flags | None, takes: Ints, sizes: Ints
) -> Factors:
    """`begin` is that of the rows, in local time."""
    first, asked = sizes.cumsum() - sizes, set(stage.statistics)
    factors: Factors = {}
    if any(map(weighs_by_length, asked)) and lengths.shared.strides != (0,):
        shared = lengths.shared[takes]
        weights = shared // np.gcd.reduceat(shared, first).repeat(sizes)
        if (weights != 1).any():
            factors[WEIGHTS] = weights.astype(np.float64)
    if "total" in asked:
        factors[SECONDS] = lengths.own[takes].astype(np.float64)
    if "trend" in asked:
        factors[CENTRED] = _centred(years_of(begin[takes]), first, sizes)
    if "degree_days" in asked:
        factors[DAYS_LONG] = lengths.days[takes]
    if stage.percentiles:
        factors[DATE] = (begin[takes] // DAY).astype(np.float64)
    if asked & SPELLS:
        assert follows is not None
        factors[FOLLOWS] = np.append(1.0, follows[takes[1:]] & (np.diff(takes) == 1))
    return factors


def _in_their_day(stored: Times, begin: Ints, shift: int, asked: Range) -> tuple[Ints, Ints]:
    """For the local day of each time: the fields that are selected, and all that are due."""
    days, which = np.unique(begin // DAY, return_inverse=True)
    due = due_between(stored, days * DAY - shift, (days + 1) * DAY - shift, asked.hours)
    selected = np.maximum(due.selected, 1)
    return selected[which], (selected + due.left_out * due.is_known)[which]


def _last_their_stride(stored: Times, pieces: Pieces, shift: int) -> bool:
    """Whether `_until_the_next` gives that for every instant, since none makes up for more."""
    if not 0 < stored.stride < 28 * DAY or is_monthly(stored.history, stored.moments[:2]):
        return False
    rest = pieces.stops - shift - stored.begin[pieces.first + pieces.sizes - 1]
    return bool((rest <= stored.stride).all())


def _until_the_next(
    stored: Times, pieces: Pieces, filled: Flags, shift: int, ends_at_a_row: bool
) -> Ints:
    """Where instants are lacking, each of the others lasts for the series' shortest interval."""
    if is_monthly(stored.history, stored.moments):
        return month_starts(stored.begin, 1) - month_starts(stored.begin)
    held = pieces.sizes > 0
    starts, stops, first, sizes = (own[held] for own in pieces)
    last, gaps = first + sizes - 1, np.diff(stored.begin, append=0)
    stride = int(gaps[:-1].min()) if len(stored) > 1 else stored.history.interval or 1
    gaps[last] = np.where(sizes > 1, gaps[last - 1], stride)
    even = np.minimum.reduceat(gaps, first) == np.maximum.reduceat(gaps, first)
    even[-1] |= ends_at_a_row
    # The last of uneven instants, or of those months apart, makes up for the time before the first.
    before = (stored.begin[first] + shift - starts) * (~even | (stride >= 28 * DAY))
    gaps[last] = np.maximum(gaps[last] * even, stops - shift - stored.begin[last] + before)
    return np.where(filled[held].repeat(sizes), gaps, stride)


def _until_a_skipped_step(stored: Times, lead: Ints) -> Ints:
    """The seconds to each instant's next step, if that was not asked for. Else without end."""
    taken, never = distinct(lead), np.iinfo(np.int64).max
    leads = np.union1d(_scheduled_leads(stored), taken)
    gaps = np.append(np.where(np.isin(leads[1:], taken), never, np.diff(leads)), never)
    if len(taken) == 1 < len(leads):  # A forecast's last step is as long as the one before.
        gaps[-1] = leads[-1] - leads[-2]
    return gaps[leads.searchsorted(lead)]


def _scheduled_leads(stored: Times) -> Ints:
    base = stored.moments.base[[0, -1] if stored.stride else ...]
    rules = stored.history.rules(days_between(int(base.min()), int(base.max())))
    return np.concatenate([stored.moments.lead[:1], *(rule.steps.listed for rule in rules)])


def _centred(years: Floats, first: Ints, sizes: Ints) -> Floats:
    totals = np.array([math.fsum(own) for own in np.split(years, first[1:])])
    return years - (totals / sizes).repeat(sizes)
