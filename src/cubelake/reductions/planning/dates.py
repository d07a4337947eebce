"""Makes a range of dates mean the days wanted, where the runs of those dates would cut them.

`date` picks runs. ERA5's runs start at 06 and 18, so those of 1 to 3 January give rain from 06:00
on the 1st to 06:00 on the 4th. Likewise a local day starts on another date in UTC. One forecast
is left alone, and so are runs that fill whole days by themselves.
"""

import msgspec
import numpy as np

from cubelake.model.moments import DAY
from cubelake.protocol.answer import Basis
from cubelake.query import Request
from cubelake.query.selection import Axis, days_of_years
from cubelake.query.window import EARLIEST, LATEST, Window
from cubelake.reductions.planning.totals import successive
from cubelake.reductions.planning.tracks import stored_tracks

LONGEST_STEP = 2 * DAY  # Beyond this, runs are forecasts of other days than their own.


def for_days_wanted(request: Request, basis: Basis) -> Request | None:
    """The request by valid time that gives those days whole. None if this one will do."""
    stage, days = basis.reduction.first_period, _days_asked(request)
    if stage is None or days is None or basis.reduction.span:
        return None
    stepped = any(
        "step" in own.variable.axes
        for site_result in basis.site_results
        for own in site_result.series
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
        rows = successive(track, "day", stage.utc_offset, None)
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
    start, stop = (edge - stage.utc_offset for edge in days)
    # A total is dated by its end, and a running one needs the one before it.
    first = EARLIEST if days[0] == EARLIEST else start + (not before)
    window = Window(((first, LATEST if days[1] > LATEST else stop - (not ends)),))
    # Beside `valid`, dates pick runs.
    axes = {k: axis for k, axis in request.axes.items() if request.valid or k in ("time", "step")}
    reduction = msgspec.structs.replace(basis.reduction, span=(start, stop))
    return msgspec.structs.replace(request, axes=axes, valid=window, reduce=reduction)


def _days_asked(request: Request) -> tuple[int, int] | None:
    """[start, stop) in seconds, if they are one unbroken range."""
    given = {name: axis for name, axis in request.axes.items() if not axis.every}
    dates = given.keys() - {"time", "step"}
    if request.valid and len(request.valid.spans) == 1:
        first, last = request.valid.bounds
        whole_days = first % DAY == 0 and (last + 1) % DAY == 0
        return (first, last + 1) if whole_days and (first > EARLIEST or last < LATEST) else None
    if request.valid or dates not in ({"date"}, {"year"}):
        return None
    axis: Axis = given[name := dates.pop()]
    listed = len(axis.listed) == axis.bounds[1] - axis.bounds[0] + 1
    if not (listed or (len(axis.spans) == 1 and not axis.progressions)):
        return None
    first, last = axis.bounds if name == "date" else days_of_years(axis)
    return first * DAY, (last + 1) * DAY
