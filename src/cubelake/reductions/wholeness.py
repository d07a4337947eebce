"""Which periods of an answer lack steps, whatever the reason.

Accumulations, means and extremes must cover their period from end to end. Instants must be
at every time that the series' stored cadence puts in it.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import reduce
from math import gcd

import numpy as np
from msgspec.structs import replace

from cubelake.errors import BadRequest, Missing
from cubelake.model.answer import Omission, Share, ShortPeriods
from cubelake.model.api import Sighting
from cubelake.model.arrays import Flags, Ints
from cubelake.model.delivery import Delivery, deliveries
from cubelake.model.field import Identity, Variable, key_text
from cubelake.model.moments import time_key
from cubelake.model.reduction import INCOMPLETE, Period
from cubelake.query import Cadence
from cubelake.query.spelling import DAY
from cubelake.reductions.periods import covered, period_variable, start_of


@dataclass
class _Timeline:
    """One series of periods, over all sites and streams."""

    variable: Variable
    parts: list[Delivery] = field(default_factory=list)
    cadences: set[bytes] = field(default_factory=set)


def short_periods(
    period: Period, shares: list[Share], omitted: list[Omission], silent: Iterable[Sighting]
) -> list[ShortPeriods]:
    """Raises BadRequest if fields overlap in time, since some time would count twice."""
    timelines: dict[Identity, _Timeline] = {}

    def timeline_of(variable: Variable) -> _Timeline:
        own = period_variable(variable, period)
        return timelines.setdefault(own.identity, _Timeline(own))

    for part in deliveries(shares, omitted):
        timeline_of(part.series.variable).parts.append(part)
    for share in shares:
        for series in share.series:
            timeline_of(series.variable).cadences.add(share.cadences[series.cadence])
    for seen in silent:
        timeline_of(seen.variable).cadences.add(seen.cadence)
    _share_cadences(timelines.values())
    found = ((own.variable, _short(own, period)) for own in timelines.values() if own.parts)
    return [ShortPeriods(variable, starts.tobytes()) for variable, starts in found if len(starts)]


def as_missing(short: list[ShortPeriods], period: Period) -> list[Missing]:
    """An entry for each variable, with the days of its short periods as ranges."""
    missing = []
    for variable, packed in ((each.variable, each.starts) for each in short):
        starts = np.frombuffer(packed, "<i8")
        edges = np.setxor1d(starts, start_of(starts, period, 1)).reshape(-1, 2) - [0, DAY]
        ranges = ["/to/".join(dict.fromkeys(map(_date, pair))) for pair in edges.tolist()]
        missing += [Missing(variable.key | {"date": days}, INCOMPLETE) for days in ranges]
    return missing


def _share_cadences(timelines: Iterable[_Timeline]) -> None:
    """A series keeps its cadence as it changes grid. Grids written side by side have their own."""
    families: dict[Identity, list[_Timeline]] = {}
    for own in timelines:
        without_grid = replace(own.variable, key=own.variable.key | {"gridspec": ""})
        families.setdefault(without_grid.identity, []).append(own)
    for family in families.values():
        if len(family) > 1 and not _side_by_side(family):
            cadences = set().union(*(own.cadences for own in family))
            for own in family:
                own.cadences = cadences


def _side_by_side(family: list[_Timeline]) -> bool:
    valid = [part.moments.base + part.moments.lead for own in family for part in own.parts]
    return bool(valid) and len(np.unique(np.concatenate(valid))) < sum(map(len, valid))


def _short(timeline: _Timeline, period: Period) -> Ints:
    spans = [covered(part.series.variable, part.moments) for part in timeline.parts]
    instants = [(part.moments.base + part.moments.lead,) * 2 for part in timeline.parts]
    pairs = [span or instant for span, instant in zip(spans, instants, strict=True)]
    begin, end = (np.concatenate(column) for column in zip(*pairs, strict=True))
    order = np.lexsort((end, begin))
    begin, end = begin[order], end[order]
    if (twice := (begin[1:] < end[:-1]) | (end[1:] == end[:-1])).any():
        raise BadRequest(
            f"fields of {key_text(timeline.variable.key)} overlap in time on"
            f" {_date(begin[1 + twice.argmax()])}, so a {period} would count some twice:"
            " choose one run, one step or one timespan"
        )
    periods = start_of(begin, period)
    first = np.flatnonzero(np.diff(periods, prepend=periods[0] - 1))
    starts, last = periods[first], np.append(first[1:], len(periods)) - 1
    stops = start_of(starts, period, 1)
    if any(spans):
        whole: Flags = (end[last] == stops) & (
            np.add.reduceat(end - begin, first) == stops - starts
        )
        whole &= begin[first] == starts
    else:
        whole = last + 1 - first == _steps_due(timeline, starts, stops)
    return starts[~whole]


def _steps_due(timeline: _Timeline, starts: Ints, stops: Ints) -> Ints:
    """How many instants the cadence puts in each period; -1 where one field shows no cadence."""
    cadence = reduce(Cadence.merge, map(Cadence.unpack, timeline.cadences))
    bases = np.concatenate([part.moments.base for part in timeline.parts])
    leads = np.concatenate([part.moments.lead for part in timeline.parts])
    axes = timeline.parts[0].series.variable.axes
    if len(cadence.leads) > 1 and not np.ptp(bases):  # one forecast
        low, high = int(starts[0] - bases[0]), int(stops[-1] - bases[0])
        due = bases[0] + cadence.due("step", low, high, axes)
    elif not cadence.stride:
        return np.full(len(starts), -1)
    elif not np.ptp(leads) and cadence.is_monthly(axes):
        low, high = int(starts[0] - leads[0]) // DAY - 1, int(stops[-1] - leads[0]) // DAY
        days = cadence.due("date", low, high, axes)
        due = np.add.outer(days * DAY, cadence.times).ravel() + leads[0]
    else:
        between_leads = int(np.gcd.reduce(np.diff(cadence.leads))) if np.ptp(leads) else 0
        stride, anchor = gcd(cadence.stride, between_leads), bases[0] + leads[0]
        return (anchor - starts) // stride - (anchor - stops) // stride
    return due.searchsorted(stops) - due.searchsorted(starts)


def _date(seconds: int) -> str:
    return time_key(("date",), int(seconds), 0)["date"]
