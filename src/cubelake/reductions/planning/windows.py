"""Groups a series' rows into running windows. A row is an input of each window that holds it."""

from dataclasses import replace

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import distinct
from cubelake.model.measures import duration_words
from cubelake.model.moments import Moments
from cubelake.model.reduction import Stage
from cubelake.query.limits import MAX_WINDOW_INPUTS, check_limit
from cubelake.reductions.aggregator import FOLLOWS, SECONDS
from cubelake.reductions.planning.periods import Range, by_period, factors_for
from cubelake.reductions.planning.tracks import Grouping, Times


def by_window(times: Times, stage: Stage, asked: Range, *, is_last: bool) -> Grouping:
    """A window takes the place of its last or middle step, so later stages see the same rhythm.

    `is_last` says that no stage over time follows. Its rows then have the windows' own bounds.
    """
    size = stage.window
    known = by_period(times, Stage("time", ("spell", "total"), period="all"), asked).factors
    lengths, breaks = known[SECONDS].astype(np.int64), (known[FOLLOWS] == 0).cumsum()
    if not times.unit and len({*map(duration_words, distinct(lengths).tolist())}) > 1:
        raise BadRequest(
            "reduce: the steps differ in length, and so would the windows."
            " Make them alike first, as in daily-mean/running-5-mean"
        )
    first = np.arange(len(times) - size + 1)
    first = first[breaks[first] == breaks[first + size - 1]]
    if not len(first):
        raise BadRequest(f"reduce: a series has no {size} successive steps to fill a window")
    check_inputs(len(first) * size)
    takes, sizes = (first[:, None] + np.arange(size)).ravel(), np.full(len(first), size)
    before = size // 2 if stage.centred else size - 1
    after = f" and the {size - 1 - before} after" * stage.centred
    cause = (
        f"a step's window needs the {before} steps before it{after}: ask for those dates too,"
        " or for `whole_only`"
    )
    whole = times.whole[takes].reshape(-1, size).all(axis=1)
    made = replace(times[first + before], steps=sizes, whole=whole)
    shift = stage.utc_offset * (times.utc_offset is None)
    local = replace(times, begin=times.begin + shift, end=times.end + shift)
    if is_last:
        labels = Moments(local.begin[first + before], np.zeros_like(first))
        begin, end = local.begin[first], local.end[first + size - 1]
        made = replace(made, moments=labels, begin=begin, end=end, utc_offset=stage.utc_offset)
    else:
        made = replace(made, cause=times.cause or cause)
    return Grouping(made, takes, sizes, factors_for(stage, local, lengths, takes, sizes))


def check_inputs(count: int) -> None:
    check_limit(count, MAX_WINDOW_INPUTS, "fields, counted once for each window that holds them")
