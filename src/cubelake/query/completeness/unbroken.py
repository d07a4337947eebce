"""Proves by arithmetic that the usual series lacks nothing, without listing its times.

Such a series has one lead, and a field every day or at even times of each day. Any other, and any
that may lack something, is left to `coverage`, which decides what is due.
"""

from cubelake.model.moments import DAY, Beat, one_beat
from cubelake.query.completeness.timetable import Timetable
from cubelake.query.request import Request
from cubelake.query.selection import Axis


def is_unbroken(request: Request, series: Timetable) -> bool:
    """Whether it delivers every beat of its schedule, over all the time in which any is due."""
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
