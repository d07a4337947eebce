"""Keeps an extraction from passing in silence over fields that are not on the calendar."""

import re
from calendar import monthrange
from datetime import date

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.catalog.views.fields import is_asked
from cubelake.errors import BadRequest
from cubelake.model.field import SOFT_KEYS, UNDATED_KEY
from cubelake.query import Request
from cubelake.query.parse.spelling import DAY, EPOCH_DAY
from cubelake.query.selection import KeyValues, day_column

# Undated fields lack these.
_FROM_TIMES = frozenset(SOFT_KEYS) - {"gridspec", "components", "restated"}


def refuse_passing_over(view: View, request: Request) -> None:
    if request.feature is None or not (stored := view.values_of(UNDATED_KEY)):
        return
    if request.reduce and request.reduce.spans:
        return  # It restates by valid time a request that was checked.
    days = {day for day in {value[:8] for value in stored} if _crosses(request, day)}
    if not (crossed := tuple(value for value in stored if value[:8] in days)):
        return
    keys = {name: values for name, values in request.keys.items() if name not in _FROM_TIMES}
    wider = replace(request, keys=keys | {UNDATED_KEY: KeyValues(crossed)}, axes={})
    for number, known, streams in view.match(wider):
        if any(is_asked(request, stream) and _holds(stream, number) for stream in streams):
            raise BadRequest(
                f"these dates pass over fields such as undated={known.variable.key[UNDATED_KEY]},"
                " whose date or step cannot be put on the calendar, so the answer would lack them."
                " They can only be downloaded, with `date=all,undated=all`. To leave them out,"
                " list the dates one by one in `date`, and reduce by no period but `day` or `all`"
            )


def _holds(stream: Stream, variable: int) -> bool:
    """Fields that were withdrawn, or have expired, are in nobody's way."""
    return len(stream.readable(variable, stream.all_steps())) > 0


def _ranges_of_days(request: Request, day: tuple[int, int] | None) -> list[list[tuple[int, int]]]:
    """Returns those of `date` and of `valid`. `day` counts as one if its date is asked for."""
    limits = []
    if (dates := request.axes.get("date")) and not dates.every:
        ranges = [*dates.spans, *((low, high) for low, high, _ in dates.progressions if low < high)]
        if day and dates.contains(np.array(day[:1]))[0]:
            ranges.append(day)
        limits.append(ranges)
    if request.valid:
        limits.append([(a // DAY, b // DAY) for a, b in request.valid.spans if a < b])
    return limits


def _crosses(request: Request, stated: str) -> bool:
    """Whether a range holds that YYYYMMDD. A 30 February lies just after the month's last day."""
    if not re.fullmatch("[0-9]{8}", stated):  # such as a negative year
        return False
    year, month, day = int(stated[:4]), int(stated[4:6]), int(stated[6:])
    if not (year and 1 <= month <= 12):
        return False
    last = monthrange(year, month)[1]
    before = date(year, month, min(max(day, 1), last)).toordinal() - EPOCH_DAY
    # A statistic that reaches the month's last day would call the month whole.
    stages = request.reduce.stages if request.reduce else ()
    in_periods = any(stage.period not in (None, "day", "all") for stage in stages)
    after = before + (day > last and not in_periods)
    for name, axis in request.axes.items():
        if name in ("year", "month") and not axis.contains(day_column(name, np.array([before])))[0]:
            return False
    limits = _ranges_of_days(request, (before, after) if in_periods else None)
    return all(any(a <= before and after <= b for a, b in ranges) for ranges in limits)
