"""Cuts an answer of whole days down to the interval that was asked for."""

import numpy as np

from cubelake.client.result import Result
from cubelake.errors import Missing, NotFound
from cubelake.query import incomplete, parse_request
from cubelake.query.spelling import DAY


def crop_times(result: Result, first: int, last: int, partial: bool) -> None:
    """`result` was allowed to be partial, since what it lacks may lie outside the interval."""
    result.keep_times(first, last)
    result.missing = [entry for entry in result.missing if _may_be_within(entry, first, last)]
    if result.missing and not partial:
        raise incomplete(result.missing)
    if not len(result) and not result.missing:
        raise NotFound("no step lies in that interval of time")


def check_times(result: Result, times: list[int]) -> None:
    """Many runs are asked for `all` their steps, so the gateway misses no time of a path."""
    if result.partial:
        return
    lacking = np.array(times, "M8[s]")
    for series in result.series():
        lacking = np.setdiff1d(lacking, series.times)
    if len(lacking):
        raise NotFound(f"no step is valid at {lacking[0]}Z")


def _may_be_within(entry: Missing, first: int, last: int) -> bool:
    if entry.count is None or "step" in entry.key or not {"date", "time"} <= entry.key.keys():
        return True
    axes = parse_request({axis: entry.key[axis] for axis in ("date", "time")}).axes
    if not all(axis.runs and not axis.spans for axis in axes.values()):
        return True
    midnights, times = axes["date"].listed * DAY, axes["time"].listed
    starts = np.searchsorted(times, first - midnights)
    return bool((starts < np.searchsorted(times, last - midnights, "right")).any())
