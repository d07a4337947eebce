"""Refuses statistics whose inputs cover stretches of time that cannot be compared.

What the numbers themselves allow is decided in `model/measures.py`.
"""

from dataclasses import replace

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import Ints, distinct
from cubelake.model.measures import duration_words
from cubelake.model.reduction import Stage
from cubelake.reductions.planning.tracks import Grouping, InputSeries, Times
from cubelake.reductions.planning.windows import rows_in


def common_length(times: Times) -> str:
    """In words, the time that every row covers. Empty for instants, and if rows differ in it."""
    lengths = distinct(times.end - times.begin).tolist()
    words = {duration_words(length) for length in lengths if length}
    return words.pop() if len(words) == 1 else ""


def comparable(
    track: InputSeries, stages: tuple[Stage, ...], grouping: Grouping, lacking: bool
) -> Grouping:
    """The grouping of the last of `stages`, which is the first over time.

    Raises BadRequest if its inputs' lengths spoil it. But where fields are `lacking`, a gap in a
    running total or mean may be why one stretch is longer. Its period is then whole only if all
    the stages just add up, and the refusal or the mark names the fields that are missing.
    """
    times, cause = track.times, _spoilt(track, stages[-1])
    if not lacking:
        if cause:
            takes, sizes = _inputs(grouping, stages[-1])
            compared = times[takes[(sizes > 1).repeat(sizes)]]
            if not (compared.are_instants or common_length(compared)):
                raise BadRequest(cause)
        return grouping
    taken = {name for stage in stages for name in stage.statistics}
    adds_up = not cause and taken <= {"mean", "sum", "total"}
    may_run = cause or track.meaning.statistic in ("total", "mean")
    if adds_up or not may_run or times.are_instants or common_length(times):
        return grouping
    takes, sizes = _inputs(grouping, stages[-1])
    lengths = (times.end - times.begin)[takes]
    longest = np.maximum.reduceat(lengths, sizes.cumsum() - sizes)
    whole = grouping.times.whole & (longest == lengths.min())
    return grouping._replace(times=replace(grouping.times, whole=whole))


def _inputs(grouping: Grouping, stage: Stage) -> tuple[Ints, Ints]:
    """Its `takes` and `sizes`, with all the rows of each window."""
    size = stage.window or 1
    return rows_in(grouping.takes, size), grouping.sizes * size


def _spoilt(track: InputSeries, stage: Stage) -> str | None:
    name, asked = track.variable.short_name, set(stage.statistics)
    if track.meaning.accrual == "total" and (wrong := asked - {"sum", "total"}):
        return (
            f"reduce: the totals of {name} cover stretches of different lengths, so their"
            f" {min(wrong)} means nothing. Sum them first, as in daily-sum/monthly-mean"
        )
    if track.meaning.statistic == "mean" and asked & {"sum", "excess"}:
        return (
            f"reduce: the means of {name} cover stretches of different lengths, so their sum"
            " means nothing. Take their mean, or for a rate their total"
        )
    return None
