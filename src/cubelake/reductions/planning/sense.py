"""Refuses statistics whose inputs cover stretches of time that cannot be compared.

What the numbers themselves allow is decided in `model/measures.py`.
"""

from dataclasses import replace

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import distinct
from cubelake.model.measures import duration_words
from cubelake.model.reduction import Stage
from cubelake.reductions.planning.tracks import Grouping, InputSeries, Times


def common_length(times: Times) -> str:
    """In words, the time that every row covers. Empty for instants, and if rows differ in it."""
    lengths = distinct(times.end - times.begin).tolist()
    words = {duration_words(length) for length in lengths if length}
    return words.pop() if len(words) == 1 else ""


def comparable(track: InputSeries, stage: Stage, grouping: Grouping, lacking: bool) -> Grouping:
    """The first stage's grouping over time. Raises BadRequest if its inputs' lengths spoil it.

    Where fields are `lacking`, a gap in a running total may be why one stretch is longer. Such
    a period is then not whole, and the refusal or the mark names the fields that are missing.
    """
    compared = track.times[grouping.takes[(grouping.sizes > 1).repeat(grouping.sizes)]]
    if compared.are_instants or common_length(compared) or not (cause := _spoilt(track, stage)):
        return grouping
    if not lacking:
        raise BadRequest(cause)
    lengths = (track.times.end - track.times.begin)[grouping.takes]
    longest = np.maximum.reduceat(lengths, grouping.sizes.cumsum() - grouping.sizes)
    whole = grouping.times.whole & (longest == lengths.min())
    return grouping._replace(times=replace(grouping.times, whole=whole))


def _spoilt(track: InputSeries, stage: Stage) -> str | None:
    name, asked = track.variable.short_name, set(stage.statistics)
    if track.meaning.accrual == "total" and (wrong := asked - {"sum", "total"}):
        return (
            f"reduce: the totals of {name} cover stretches of different lengths, so their"
            f" {min(wrong)} means nothing. Sum them first, as in daily-sum/monthly-mean"
        )
    if track.meaning.statistic == "mean" and "sum" in asked:
        return (
            f"reduce: the means of {name} cover stretches of different lengths, so their sum"
            " means nothing. Take their mean, or for a rate their total"
        )
    return None
