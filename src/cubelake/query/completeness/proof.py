"""Judges a selection again at other dates, or after new steps, without sorting its series again.

Which series a request means, and which are judged alike, follows from the keys and from which of
them have equal times. While that shape stays, an answer is whole if each kind of series lacks no
time. A proof only ever says that all is there. Anything else is left to the judge.
"""

from collections.abc import Hashable, Iterable
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.dating import Dating
from cubelake.model.moments import DAY, Beat, Moments, one_beat
from cubelake.protocol.answer import Omission, SiteResult
from cubelake.query.completeness.coverage import Expired, cover
from cubelake.query.completeness.runs import Ensemble, extents_of
from cubelake.query.completeness.timetable import Timetable
from cubelake.query.completeness.undeclared import undeclared_keys
from cubelake.query.limits import A_MOMENT, A_SERIES
from cubelake.query.match.rows import Duplicate
from cubelake.query.match.table import Stock, stock_of
from cubelake.query.match.timelines import Timelines
from cubelake.query.request import Request, Timing
from cubelake.query.selection import Axis
from cubelake.scheduling.effort import charge

_TIMELINE = attrgetter("timeline")
_SHAPE = attrgetter("variable", "timeline", "expired", "cadence", "context", "precedence")


class Kind(NamedTuple):
    """Series that were judged as one. Stocks are named by their places in `Proof.stocks`."""

    timing: Timing
    dating: Dating
    stocks: list[int]
    family: list[int]
    beside: list[int]
    ensembles: tuple[Ensemble, ...]  # whose runs reached equally far


class Proof(NamedTuple):
    """How an answer was found whole. It holds for requests with equal keys and `infers_times`."""

    shape: object
    series: int  # in that
    stocks: list[tuple[int, int]]  # a result and a series that has each
    kinds: list[Kind]
    names: list[str]  # of the keys that are stored
    has_open_siblings: bool  # of which a declaration could call for more
    singled_out: set[str]  # keys of siblings that are left out, and have one value
    omitted: list[Omission]  # whole series, such as copies
    copies: list[tuple[str, int, str, int]]  # originals and their copies, by site and series

    def check(self, request: Request, results: list[SiteResult]) -> list[str] | None:
        """For results of its shape. Returns `Verdict.inferred` if they are whole, else None."""
        charge(A_SERIES * (len(self.stocks) + sum([len(kind.ensembles) for kind in self.kinds])))
        stocks = [stock_of(results[at], results[at].series[series]) for at, series in self.stocks]
        timelines, extent_of, undeclared = Timelines(), extents_of(results), set[str]()
        for stock in stocks if self.has_open_siblings else ():
            if timelines.schedule((stock.cadence,)).declared:
                return None
        stock_at = stocks.__getitem__
        for timing, dating, own, family, beside, ensembles in self.kinds:
            run, *others = set(map(extent_of, ensembles))
            held, siblings = [*map(stock_at, own)], [*map(stock_at, family)]
            lines = (*map(_TIMELINE, map(stock_at, beside)),)
            if others or overlap_in_part(held, timelines):
                return None
            series = Timetable(timing.axes, dating, held, timelines, siblings, run, lines)
            asked = request.in_calendar(timing.calendar)
            if not (is_unbroken(asked, series) or _is_covered(asked, timing, series, results)):
                return None
            undeclared |= undeclared_keys(asked, series, self.names)
        return sorted(undeclared - self.singled_out)

    def duplicates(self, results: list[SiteResult]) -> list[Duplicate]:
        by_site, rows, found = {result.site: result for result in results}, {}, []
        for site, series, other, copy in self.copies:
            timeline = by_site[site].timelines[by_site[site].series[series].timeline]
            if timeline not in rows:
                rows[timeline] = np.arange(len(Moments.unpack(timeline)))
            found.append(Duplicate(site, series, rows[timeline], other, copy, rows[timeline]))
        return found


def overlap_in_part(stocks: Iterable[Stock], timelines: Timelines) -> bool:
    return bool(timelines.overlaps(tuple(dict.fromkeys(map(_TIMELINE, stocks)))))


def _is_covered(
    request: Request, timing: Timing, series: Timetable, results: list[SiteResult]
) -> bool:
    charge(A_MOMENT * sum(sum(result.rows.values()) for result in results) + request.effort)
    try:
        coverage = cover(request, timing, series, Expired(), only_holes=False)
    except BadRequest:
        return False
    return not (coverage.lacking or coverage.expired)


def shape_of(results: list[SiteResult]) -> object:
    """All that they say but their times and schedules, and which of those are equal or empty."""
    said, timelines, cadences = [], [b""], []
    for result in results:
        series = list(map(_SHAPE, result.series))
        said.append((result.site, series, result.holes, result.alternatives, bool(result.contexts)))
        timelines += result.timelines
        cadences += result.cadences
    return said, _firsts(timelines), _firsts(cadences)


def _firsts(values: Iterable[Hashable]) -> list[int]:
    places: dict[Hashable, int] = {}
    return [places.setdefault(value, len(places)) for value in values]


def is_unbroken(request: Request, series: Timetable) -> bool:
    """Proves by arithmetic that the usual series lacks nothing, without listing its times.

    Such a series has one lead, and a field every day or at even times of each day. Any other, and
    any that may lack something, is left to `coverage`, which decides what is due.

    Whether it delivers every beat of its schedule, over all the time in which any is due.
    """
    beat = one_beat(stock.timeline for stock in series.stocks)
    if not beat or beat.last - beat.first < DAY or any(stock.expired for stock in series.stocks):
        return False
    if not (series.schedule.is_only(beat) and _names_only_beats(request, series.axes, beat)):
        return False
    bounds = _due_between(request, series, beat.lead)
    return bool(
        bounds and beat.first - beat.stride < bounds[0] <= bounds[1] < beat.last + beat.stride
    )


def _names_only_beats(request: Request, axes: tuple[str, ...], beat: Beat) -> bool:
    """A listed time or step is due whatever the schedule, and one left out must be the only one."""
    if "date" not in axes or request.axes.keys() - {"date", "time", "step"}:
        return False
    if not ((steps := request.axes.get("step", Axis())).every or steps.bounds == (beat.lead,) * 2):
        return False
    if not (times := request.axes.get("time")):
        return beat.stride == DAY or request.valid is not None
    return all(
        (first - beat.first) % beat.stride == 0 and (first == last or stride % beat.stride == 0)
        for first, last, stride in times.progressions
    )


def _due_between(request: Request, series: Timetable, lead: int) -> tuple[int, int] | None:
    """The bases outside which nothing is due. An open end is that of the series' run."""
    dates, (earliest, latest) = request.axes.get("date"), request.calendar.seconds
    if request.valid:
        if dates or request.valid.instants or not series.dating.is_plain:
            return None
        (low, high), open_ends = request.valid.bounds, request.valid.open_ends
    elif not dates:
        return None
    elif dates.every:
        low, high, open_ends = earliest, latest, {earliest, latest}
    else:
        return request.base_bounds()
    assert series.ends
    (first, _), (last, _) = series.ends
    return first if low in open_ends else low - lead, last if high in open_ends else high - lead
