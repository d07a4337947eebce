"""Makes dates, months and years mean the days wanted, where the fields that they select do not.

`date` picks runs. ERA5's runs start at 06 and 18, so those of 1 to 3 January give rain from 06:00
on the 1st to 06:00 on the 4th. A total is valid at its end, so `month=1` leaves out January's last.
Likewise a local day starts on another date in UTC. The date of one forecast is left alone, and so
are runs that fill whole days by themselves.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.errors import BadRequest
from cubelake.model.arrays import Ints
from cubelake.model.calendars import Calendar, calendar_at
from cubelake.model.moments import DAY
from cubelake.protocol.answer import Basis
from cubelake.query import Request
from cubelake.query.request import CALENDAR_AXES
from cubelake.query.selection import Axis, day_column, days_of_years, joined_spans
from cubelake.query.window import Window
from cubelake.reductions.planning.calendar import DAYS, MONTHS, start_of
from cubelake.reductions.planning.totals import successive
from cubelake.reductions.planning.tracks import Grouping, InputSeries, Times, stored_tracks

LONGEST_STEP = 2 * DAY  # Beyond this, runs are forecasts of other days than their own.
Spans = tuple[tuple[int, int], ...]  # each as [start, stop) in seconds


class _Restated(NamedTuple):
    request: Request
    spans: Spans
    is_needed: bool


def for_days_wanted(request: Request, basis: Basis) -> Request | None:
    """The request by valid time that gives those days whole. None if this one will do."""
    stage = basis.reduction.first_period
    if stage is None or basis.reduction.spans or not _names_days(request):
        return None
    if not (stage.utc_offset or _has_steps(basis)):
        return None
    stored = stored_tracks(basis, over_time=True)
    by_calendar: dict[Calendar, list[InputSeries]] = {}
    for track in {(track.times, track.meaning): track for track in stored}.values():
        by_calendar.setdefault(track.variable.calendar, []).append(track)
    restated = [
        _restated(request.in_calendar(calendar), tracks, stage.utc_offset, len(by_calendar) > 1)
        for calendar, tracks in sorted(by_calendar.items())
    ]
    if not any(own and own.is_needed for own in restated):
        return None
    first, *others = found = [own for own in restated if own]
    if len(found) < len(restated) or any(
        o.request.axes.keys() != first.request.axes.keys() for o in others
    ):
        raise BadRequest(
            "reduce: the dates select runs in one calendar and days in another: ask for each of"
            f" {', '.join(map(str, sorted(by_calendar)))} by itself"
        )
    spans = tuple(span for own in found for span in own.spans)
    windows = {own.request.calendar_name: own.request.valid for own in others if own.request.valid}
    return replace(first.request, reduce=replace(basis.reduction, spans=spans), windows=windows)


def _restated(
    request: Request, tracks: list[InputSeries], shift: int, with_others: bool
) -> _Restated | None:
    """For the series of one calendar. `with_others` that are restated, it is restated too."""
    dates_pick_runs = bool(request.valid) or any(_is_a_forecast(own, shift) for own in tracks)
    if dates_pick_runs and not (request.by_calendar or request.valid):
        return None
    days = [(track, successive(track, DAYS, shift, ())) for track in tracks]
    is_needed = any(shift or _needs_other_fields(request, track, rows) for track, rows in days)
    if not (is_needed or with_others):
        return None
    if not (spans := _spans_asked(request, tracks, shift, dates_pick_runs)):
        return None
    kept = ("time", "step", "date") if dates_pick_runs else ("time", "step")
    axes = {name: axis for name, axis in request.axes.items() if name in kept}
    return _Restated(request.with_times(axes, _valid_times(spans, days, shift)), spans, is_needed)


def _has_steps(basis: Basis) -> bool:
    return any("step" in own.variable.axes for site in basis.site_results for own in site.series)


def _is_dated_by_start(track: InputSeries) -> bool:
    return track.times.are_instants or track.meaning.dating.dated_by_start


def _needs_other_fields(request: Request, track: InputSeries, rows: Grouping) -> bool:
    """Whether the fields asked for begin or end in the middle of a day."""
    return _cuts_days(rows.times) or (request.by_valid_time and not _is_dated_by_start(track))


def _valid_times(spans: Spans, days: list[tuple[InputSeries, Grouping]], shift: int) -> Window:
    """A total is dated by its end, and a running one needs the one before it."""
    with_end = not all(_is_dated_by_start(track) for track, _ in days)
    with_start = any(
        _is_dated_by_start(track) or _runs_over_midnight(track, rows, shift) for track, rows in days
    )
    valid, (earliest, latest) = [], calendar_at(spans[0][0]).seconds
    for start, stop in spans:
        first = earliest if start <= earliest + DAY else start + (not with_start)
        valid.append((first, latest if stop >= latest - DAY else stop - (not with_end)))
    return Window(tuple(valid))


def _names_days(request: Request) -> bool:
    if not request.valid:
        return request.by_calendar or not request.axes.get("date", Axis()).every
    return not np.any(np.ravel(_valid_spans(request.valid)) % DAY) and (
        request.by_calendar or not request.valid.is_everything
    )


def _valid_spans(window: Window) -> Spans:
    return joined_spans([(first, last + 1) for first, last in window.spans])


def _is_a_forecast(track: InputSeries, shift: int) -> bool:
    moments = track.times.moments
    longest, one_run = moments.lead.max(), not np.ptp(moments.base)
    if shift and longest <= DAY and not moments.base[0] % DAY:
        one_run = False  # It only gives its own day, which is not the local one.
    is_hindcast = track.meaning.dating.run_day is not None
    return is_hindcast or bool(longest and (one_run or longest > LONGEST_STEP))


def _runs_over_midnight(track: InputSeries, rows: Grouping, shift: int) -> bool:
    """Whether a running total holds more than its last day, so that midnight's is subtracted."""
    times = track.times
    is_running = track.meaning.dating.from_start or (rows.sizes > 1).any()
    return bool(
        is_running and ((times.begin + shift) // DAY < (times.end + shift - 1) // DAY).any()
    )


def _cuts_days(times: Times) -> bool:
    if not len(times):
        return False
    first, last = int(times.begin[0]), int(times.end[-1])
    if not times.are_instants:
        return bool(first % DAY or last % DAY)
    stride = _spacing(times)
    return first % DAY >= stride or (last + stride) % DAY >= stride


def _spacing(times: Times) -> int:
    gaps = np.diff(np.unique(times.end))
    return int(gaps.min()) if len(gaps) else int((times.end - times.begin).max()) or DAY


def _spans_asked(
    request: Request, tracks: list[InputSeries], shift: int, dates_pick_runs: bool
) -> Spans:
    """Each unbroken stretch of the local days asked for, in UTC."""
    if request.valid and not request.by_calendar:
        return tuple((start - shift, stop - shift) for start, stop in _valid_spans(request.valid))
    names = CALENDAR_AXES if dates_pick_runs else ("date", *CALENDAR_AXES)
    given = {name: axis for name, axis in request.axes.items() if name in names and not axis.every}
    low, high = _stored_reach(tracks, given, shift)
    if "date" in given or "year" in given:
        first, last = (
            given["date"].bounds
            if "date" in given
            else days_of_years(given["year"], request.calendar)
        )
        low, high = first * DAY, (last + 1) * DAY
    if request.valid:
        earliest, latest = request.valid.bounds
        low, high = (
            low if earliest in request.calendar.seconds else earliest,
            high if latest in request.calendar.seconds else latest + 1,
        )
    days = _among(np.arange(low // DAY, -(-high // DAY)), given)
    days = days[request.valid.contains(days * DAY)] if request.valid else days
    edges = (np.setxor1d(days, days + 1, assume_unique=True) * DAY).clip(low, high) - shift
    return tuple((start, stop) for start, stop in edges.reshape(-1, 2).tolist())


def _among(days: Ints, axes: dict[str, Axis]) -> Ints:
    for name, axis in axes.items():
        days = days[axis.contains(day_column(name, days))]
    return days


def _stored_reach(tracks: list[InputSeries], axes: dict[str, Axis], shift: int) -> tuple[int, int]:
    """In local time, where a request begins and ends that names no date.

    That is where its fields do, unless it was the selection of months that left out the next one.
    """
    early = min((track.times for track in tracks), key=lambda times: times.end.min())
    late = max((track.times for track in tracks), key=lambda times: times.end.max())
    first, last = early.end.min(keepdims=True), late.end.max(keepdims=True)
    low, high = early.begin.min() + shift, last[0] + late.are_instants + shift
    if not len(_among((first - max(DAY, _spacing(early))) // DAY, axes)):
        low = start_of(first, MONTHS)[0]
    if not len(_among((last + max(DAY, _spacing(late))) // DAY, axes)):
        high = start_of(last, MONTHS, 1)[0]
    return int(low), int(high)
