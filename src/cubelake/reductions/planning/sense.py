"""Refuses statistics that would mean nothing, and says what to ask for instead."""

import re

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.moments import DAY
from cubelake.model.reduction import COUNTS, Stage, branches, joins_steps
from cubelake.reductions.planning.tracks import Grouping, InputSeries

_PER_SECOND = re.compile(r"(?<!\w)s(\*\*|\^)?-1(?!\d)|/ ?s(?!\w)")
_WATTS = re.compile(r"(?<!\w)W(?!\w)")


def total_units(units: str) -> str | None:
    """Those of a rate times seconds. None if it is no rate."""
    for pattern, replacement in ((_PER_SECOND, ""), (_WATTS, "J")):
        if pattern.search(units):
            return " ".join(pattern.sub(replacement, units, 1).split()) or "1"
    return None


def check_quantity(track: InputSeries, stages: tuple[Stage, ...]) -> None:
    name, meaning = track.variable.short_name or track.variable.key["param"], track.meaning
    for way in branches(stages):
        for stage, statistic in way:
            if stage.over == "fields" or (statistic in COUNTS and meaning.quantity == "category"):
                if statistic in COUNTS:
                    break  # What follows works on a count.
            elif meaning.quantity == "category" and statistic not in ("min", "max"):
                raise BadRequest(
                    f"reduce: {name} holds the codes of categories, so its {statistic} means"
                    ' nothing. Count one instead, as in {"time": "count", "equals": 1, ...}'
                )
            elif meaning.quantity == "direction" and statistic != "mean":
                raise BadRequest(
                    f"reduce: {name} is a direction, so its {statistic} means nothing."
                    " Only its mean is taken, as that of vectors"
                )
    if meaning.statistic == "other":
        kind = track.variable.step_type.replace("instant", "statistic of no stated kind")
        for stage in stages:
            if joins_steps(stage) and not {*stage.statistics} <= {"min", "max", *COUNTS}:
                raise BadRequest(
                    f"reduce: each field of {name} is a {kind} over its own"
                    " period, and those do not combine. Take their min or max, or count them"
                )


def check_lengths(track: InputSeries, stage: Stage, grouping: Grouping) -> None:
    """Of the first stage over time, whose inputs may cover stretches of different lengths."""
    lengths = (track.times.end - track.times.begin)[grouping.takes]
    first = grouping.sizes.cumsum() - grouping.sizes
    shortest, longest = np.minimum.reduceat(lengths, first), np.maximum.reduceat(lengths, first)
    calendar = (shortest >= 28 * DAY) & (longest - shortest <= 3 * DAY)
    if ((shortest == longest) | calendar).all():
        return
    name, asked = track.variable.short_name, set(stage.statistics)
    if track.meaning.statistic == "total" and (wrong := asked - {"sum", "total"}):
        raise BadRequest(
            f"reduce: the totals of {name} cover stretches of different lengths, so their"
            f" {min(wrong)} means nothing. Sum them first, as in daily-sum/monthly-mean"
        )
    if track.meaning.statistic == "mean" and "sum" in asked:
        raise BadRequest(
            f"reduce: the means of {name} cover stretches of different lengths, so their sum"
            " means nothing. Take their mean, or for a rate their total"
        )
