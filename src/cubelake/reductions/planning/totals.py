"""Turns stored fields into rows that follow each other in time, so that none counts twice.

Totals or means of one run that share their start are running ones. Each is replaced by what it
adds to the one before. That covers totals since the start, and those that reset every few steps.
"""

from dataclasses import replace

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import Flags, Ints
from cubelake.model.dating import dating_of
from cubelake.model.field import key_text
from cubelake.model.moments import Moments
from cubelake.query.match.timelines import among
from cubelake.query.schedules.steps import unpack_set
from cubelake.reductions.aggregator import SIGNS
from cubelake.reductions.planning.calendar import Unit, date_text, start_of
from cubelake.reductions.planning.tracks import Grouping, InputSeries, Times

OTHER_RUN = (
    "the join changes its run within a running total, and one run's cannot be taken from"
    " another's: ask for those steps from each run by itself"
)


def in_key_order(times: Times) -> Grouping:
    """For a reduction that joins no steps, and so takes the fields as they are."""
    order = _order(times.moments.lead, times.moments.base)
    return Grouping(times[order], order, np.ones_like(order), {})


def successive(
    track: InputSeries, unit: Unit | None, utc_offset: int, spans: tuple[tuple[int, int], ...]
) -> Grouping:
    """`unit` is that of the first stage's periods. What reaches outside `spans` is left out."""
    times, statistic = track.times, track.meaning.statistic
    rows = np.arange(len(times))
    apart = (times.begin[1:] >= times.end[:-1]) & (times.end[1:] > times.end[:-1])
    alike = times.are_instants if statistic == "instant" else (times.end > times.begin).all()
    if alike and apart.all() and not spans:  # as nearly always
        return Grouping(times, rows, np.broadcast_to(1, len(rows)), {})
    if times.are_instants and statistic != "instant":
        rows = rows[:0]  # Step 0 of a total covers no time.
    elif not times.are_instants:
        rows = rows[times.end > times.begin]
    rows = rows[_order(times.end[rows], times.begin[rows], times.moments.base[rows])]
    rows = rows[~_covered_by_preferred(times[rows], unit, utc_offset)]
    own = times[rows]
    continues = np.zeros(len(rows), bool)
    continues[1:] = _same(own.moments.base) & _same(own.begin) & ~_same(own.end)
    begin, kept = own.begin, np.ones(len(rows), bool)
    if continues.any() and statistic in ("total", "mean"):
        begin = np.where(continues, np.roll(own.end, 1), own.begin)
        kept = ~_only_subtracted(own, begin, continues, unit, utc_offset)
        if not (unit or spans) and kept.all():
            from_start = np.isin(own.moments.base, times.moments.base[times.moments.lead == 0])
            kept = from_start | ~_hold_earlier_steps(own, continues)
    elif continues.any():  # The longest of such extremes holds the others.
        kept, continues = ~np.roll(continues, -1), np.zeros_like(continues)
    if spans:
        edges = np.ravel(spans)
        span = edges.searchsorted(begin, "right")
        # A difference that ends in another span would hold all that fell between the two.
        kept &= (span % 2 == 1) & (edges.searchsorted(own.end) <= span)
    at = np.flatnonzero(kept)
    at = at[_order(-own.begin[at], own.end[at], begin[at])]
    # A run may give one stretch twice: from its own total, and from those since the start.
    again = _same(begin[at]) & _same(own.end[at]) & _same(own.moments.base[at])
    at = np.delete(at, 1 + np.flatnonzero(again & (continues[at][1:] | continues[at][:-1])))
    runs = np.zeros_like(rows) if times.runs is None else times.runs[rows]
    mixed = continues[at] & (runs[at] != runs[at - 1])  # Such a row adds nothing, and is marked.
    cause = OTHER_RUN if mixed.any() else own.cause
    result = replace(own[at], begin=begin[at], whole=own.whole[at] & ~mixed, cause=cause)
    refuse_overlaps(track, result)
    used = np.stack([np.ones(len(at), bool), continues[at]], axis=1)
    signs = np.tile([1.0, -1.0], (len(at), 1))
    if statistic == "mean":
        covered = np.stack([result.end, result.begin], axis=1) - own.begin[at, None]
        signs *= covered / (result.end - result.begin)[:, None]
    takes = rows[np.stack([at, at - ~mixed], axis=1)[used]]
    return Grouping(result, takes, 1 + continues[at], {SIGNS: signs[used]})


def _covered_by_preferred(own: Times, unit: Unit | None, utc_offset: int) -> Flags:
    """Flags a joined run's rows that lie within those of a preferred run with the same start.

    A row that spans periods, or is the long first one of a running total, replaces no others.
    """
    covered, runs = np.zeros(len(own), bool), own.runs
    if runs is None or own.are_instants:
        return covered
    base = own.moments.base
    ends = (np.unique(base, return_inverse=True)[1] << 40) + own.end - base  # by start, then by end
    for run in np.unique(runs)[:-1]:
        rows, later = np.flatnonzero(runs == run), np.flatnonzero(runs > run)
        begin, end = own.begin[rows], own.end[rows]
        continues = np.append(False, _same(base[rows]) & _same(begin))
        begin = np.where(continues, np.roll(end, 1), begin)
        is_long = ~continues & np.roll(continues, -1) & (end - begin > np.roll(end, -1) - end)
        if unit:
            is_long |= end + utc_offset > start_of(begin + utc_offset, unit, 1)
        order = ends[rows].argsort()
        at = order[ends[rows][order].searchsorted(ends[later]).clip(max=len(rows) - 1)]
        within = (own.begin[rows[at]] <= own.begin[later]) & (own.end[later] <= end[at])
        covered[later] |= within & (base[rows[at]] == base[later]) & ~is_long[at]
    return covered


def _only_subtracted(
    own: Times, begin: Ints, continues: Flags, unit: Unit | None, utc_offset: int
) -> Flags:
    """A run's first total is no more than the start of its differences, if it reaches back
    into an earlier period or into what another run gives."""
    opens = ~continues & np.roll(continues, -1)
    order = begin[continues].argsort()
    starts, ends = begin[continues][order], np.maximum.accumulate(own.end[continues][order])
    before = starts.searchsorted(own.end[opens]) - 1
    run = own.moments.base[continues][order][before]
    if ((before >= 0) & (ends[before] > begin[opens]) & (run != own.moments.base[opens])).any():
        return opens
    if unit is None:
        return np.zeros_like(opens)
    begin, end = begin + utc_offset, own.end + utc_offset
    only_leads_up = (end == unit.origin) & (begin != start_of(begin, unit))
    return opens & ((end > start_of(begin, unit, 1)) | only_leads_up)


def _hold_earlier_steps(own: Times, continues: Flags) -> Flags:
    """Flags first totals that are longer than the next difference, as steps were not asked for.

    So `step=48/to/72` is what fell between those two, while `step=24/48/72` is three days.
    """
    length = own.end - own.begin
    found = ~continues & np.roll(continues, -1) & (length > np.roll(own.end, -1) - own.end)
    history, written = own.history, unpack_set(own.history.schedule.packed_leads)
    for at in np.flatnonzero(found).tolist():
        base, lead = own.moments.base[at], own.moments.lead[at]
        within = written[(lead - length[at] < written) & (written < lead)]
        earlier = Moments(np.full(len(within), base), within)
        found[at] = not among(earlier, history.expired).all()
    return found


def refuse_overlaps(track: InputSeries, times: Times) -> None:
    twice = (times.begin[1:] < times.end[:-1]) | _same(times.end)
    if twice.any():
        cure = "choose one run, one timespan, or the steps up to the next run, as in step=1/to/12"
        if dating_of(track.variable).calendar_month is not None:
            cure = "each field stands for a whole month, so choose one run, `time` and `step`"
        raise BadRequest(
            f"fields of {key_text(track.variable.key)} overlap in time on"
            f" {date_text(times.begin[1 + twice.argmax()])}, so some time would count twice:"
            f" {cure}"
        )


def _same(column: Ints) -> Flags:
    return column[1:] == column[:-1]


def _order(*columns: Ints) -> Ints:
    """As `np.lexsort`, and quick where the last column ascends already."""
    if (columns[-1][1:] > columns[-1][:-1]).all():
        return np.arange(len(columns[-1]))
    return np.lexsort(columns)
