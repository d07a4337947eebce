"""Groups a series' rows into running windows. A row is an input of each window that holds it."""

from dataclasses import replace

import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import distinct
from cubelake.model.measures import duration_words
from cubelake.model.moments import Moments
from cubelake.model.reduction import Stage
from cubelake.query.limits import MAX_WINDOW_INPUTS, check_limit
from cubelake.reductions.planning.lengths import factors_for, following
from cubelake.reductions.planning.periods import OTHER_GRID, judged
from cubelake.reductions.planning.tracks import Grouping, Times
from cubelake.reductions.planning.wholeness import Range


def by_window(times: Times, stage: Stage, asked: Range, *, is_last: bool) -> Grouping:
    """A window takes the place of its last or middle step, so later stages see the same rhythm.

    `is_last` says that no stage over time follows. Its rows then have the windows' own bounds.
    """
    size = stage.window
    lengths = judged(times, stage, asked).lengths
    follows, is_gap = following(times, lengths, asked), np.zeros(len(times), bool)
    if not times.unit and len({*map(duration_words, distinct(lengths.shared).tolist())}) > 1:
        if not asked.lacking:
            raise BadRequest(
                "reduce: the steps differ in length, and so would the windows."
                " Make them alike first, as in daily-mean/running-5-mean"
            )
        # What a running total added across a missing step is no step of the series.
        is_gap = lengths.shared > lengths.shared.min()
    breaks, first = (~follows | is_gap).cumsum(), np.arange(len(times) - size + 1)
    first = first[(breaks[first] == breaks[first + size - 1]) & ~is_gap[first]]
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
    made = replace(
        times[first + before],
        steps=sizes,
        whole=whole,
        stored=times.stored or times,
    )
    shift = times.shift_to(stage)
    local = replace(times, begin=times.begin + shift, end=times.end + shift)
    if is_last:
        labels = Moments(local.begin[first + before], np.zeros_like(first))
        begin, end = local.begin[first], local.end[first + size - 1]
        made = replace(made, moments=labels, begin=begin, end=end, utc_offset=stage.utc_offset)
    else:
        made = replace(made, cause=times.cause or cause)
    if times.changes_grid:  # The windows that hold both grids are missing.
        made = replace(made, whole=np.zeros_like(whole), cause=OTHER_GRID)
    factors = factors_for(stage, local.begin, lengths, follows, takes, sizes)
    return Grouping(made, takes, sizes, factors)


def check_inputs(count: int) -> None:
    check_limit(count, MAX_WINDOW_INPUTS, "fields, counted once for each window that holds them")
