"""Refuses statistics whose inputs cover stretches of time that cannot be compared.

What the numbers themselves allow is decided in `model/measures.py`.
"""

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


def check_lengths(track: InputSeries, stage: Stage, grouping: Grouping) -> None:
    """Of the first stage over time, whose inputs may cover stretches of different lengths."""
    compared = track.times[grouping.takes[(grouping.sizes > 1).repeat(grouping.sizes)]]
    if compared.are_instants or common_length(compared):
        return
    name, asked = track.variable.short_name, set(stage.statistics)
    if track.meaning.accrual == "total" and (wrong := asked - {"sum", "total"}):
        raise BadRequest(
            f"reduce: the totals of {name} cover stretches of different lengths, so their"
            f" {min(wrong)} means nothing. Sum them first, as in daily-sum/monthly-mean"
        )
    if track.meaning.statistic == "mean" and "sum" in asked:
        raise BadRequest(
            f"reduce: the means of {name} cover stretches of different lengths, so their sum"
            " means nothing. Take their mean, or for a rate their total"
        )
