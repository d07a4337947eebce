"""Makes dates mean the days wanted, where the runs of those dates would cut them.

`date` picks runs. ERA5's runs start at 06 and 18, so those of 1 to 3 January give rain from 06:00
on the 1st to 06:00 on the 4th. Likewise a local day starts on another date in UTC. One forecast
is left alone, and so are runs that fill whole days by themselves.
"""

import msgspec
import numpy as np

from cubelake.model.moments import DAY
from cubelake.protocol.answer import Basis
from cubelake.query import Request
from cubelake.query.selection import day_column, days_of_years, joined_spans
from cubelake.query.window import EARLIEST, LATEST, Window
from cubelake.reductions.planning.totals import successive
from cubelake.reductions.planning.tracks import stored_tracks

LONGEST_STEP = 2 * DAY  # Beyond this, runs are forecasts of other days than their own.


def for_days_wanted(request: Request, basis: Basis) -> Request | None:
    """The request by valid time that gives those days whole. None if this one will do."""
    stage, days = basis.reduction.first_period, _days_asked(request)
    if stage is None or not days or basis.reduction.spans:
        return None
    stepped = any(
        "step" in own.variable.axes for result in basis.site_results for own in result.series
    )
    if not (stepped or stage.utc_offset):
        return None
    tracks = stored_tracks(basis, over_time=True)
    cut = before = ends = False
    for track in {(track.times, track.meaning): track for track in tracks}.values():
        times, dating = track.times, track.meaning.dating
        longest, one_run = times.moments.lead.max(), not np.ptp(times.moments.base)
        if dating.run_day is not None:
            return None
        if longest and not request.valid and (one_run or longest > LONGEST_STEP):
            return None
        rows = successive(track, "day", stage.utc_offset, ())
        if not len(rows.sizes):
            continue
        begin, end = rows.times.begin + stage.utc_offset, rows.times.end + stage.utc_offset
        if times.are_instants:
            stride = int(np.diff(begin).min()) if len(begin) > 1 else DAY
            cut |= begin[0] % DAY >= stride or (end[-1] + stride) % DAY >= stride
        else:
            cut |= bool(begin[0] % DAY or end[-1] % DAY)
        by_start = times.are_instants or dating.dated_by_start
        ends |= not by_start
        before |= by_start or bool((rows.sizes > 1).any())
    if not cut:
        return None
    # A total is dated by its end, and a running one needs the one before it.
    shift = stage.utc_offset
    valid = [
        (
            EARLIEST if start == EARLIEST else start - shift + (not before),
            LATEST if stop > LATEST else stop - shift - (not ends),
        )
        for start, stop in days
    ]
    window, spans = Window(tuple(valid)), tuple((a - shift, b - shift) for a, b in days)
    # Beside `valid`, dates pick runs.
    axes = {k: axis for k, axis in request.axes.items() if request.valid or k in ("time", "step")}
    reduction = msgspec.structs.replace(basis.reduction, spans=spans)
    return msgspec.structs.replace(request, axes=axes, valid=window, reduce=reduction)


def _days_asked(request: Request) -> tuple[tuple[int, int], ...]:
    """Each unbroken stretch of them, as [start, stop) in seconds. Empty unless days are asked."""
    if request.valid:
        spans = joined_spans([(first, last + 1) for first, last in request.valid.spans])
        whole_days = not np.any(np.ravel(spans) % DAY)
        return spans if whole_days and spans != ((EARLIEST, LATEST + 1),) else ()
    given = {n: a for n, a in request.axes.items() if not (a.every or n in ("time", "step"))}
    if not given.keys() & {"date", "year"}:
        return ()
    first, last = given["date"].bounds if "date" in given else days_of_years(given["year"])
    days = np.arange(first, last + 1)
    for name, axis in given.items():
        days = days[axis.contains(days if name == "date" else day_column(name, days))]
    edges = np.setxor1d(days, days + 1, assume_unique=True) * DAY
    return tuple((start, stop) for start, stop in edges.reshape(-1, 2).tolist())
