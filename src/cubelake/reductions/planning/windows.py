"""Groups a series' rows into running windows. Windows that follow each other share their inputs."""

from dataclasses import replace

import msgspec
import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import Ints, aranges, changes, distinct
from cubelake.model.measures import duration_words
from cubelake.model.moments import Moments
from cubelake.model.reduction import SPELLS, Stage, weighs_by_length
from cubelake.query.limits import MAX_WINDOW_INPUTS, check_limit
from cubelake.reductions.aggregator import Factors
from cubelake.reductions.planning.lengths import BY_LENGTH, factors_for, following
from cubelake.reductions.planning.periods import OTHER_GRID, judged
from cubelake.reductions.planning.tracks import Grouping, Times
from cubelake.reductions.planning.wholeness import Range

SHARING = 16  # window lengths, after which the work may be divided and inputs are taken anew


def by_window(times: Times, stage: Stage, asked: Range, *, is_last: bool) -> Grouping:
    """A window takes the place of its last or middle step, so later stages see the same rhythm.

    `is_last` says that no stage over time follows. Its rows then have the windows' own bounds.
    The grouping takes only the first row of each window. Its factors are [window, step].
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
    sizes, short = np.full(len(first), size), np.append(0, (~times.whole).cumsum())
    before = size // 2 if stage.centred else size - 1
    after = f" and the {size - 1 - before} after" * stage.centred
    cause = (
        f"a step's window needs the {before} steps before it{after}: ask for those dates too,"
        " or for `whole_only`"
    )
    whole = short[first + size] == short[first]
    made = replace(
        times[first + before],
        steps=sizes,
        whole=whole,
        stored=times.stored or times,
    )
    shift = times.shift_to(stage)
    local = times.shifted(shift)
    if is_last:
        labels = Moments(local.begin[first + before], np.zeros_like(first))
        begin, end = local.begin[first], local.end[first + size - 1]
        made = replace(made, moments=labels, begin=begin, end=end, utc_offset=stage.utc_offset)
    else:
        made = replace(made, cause=times.cause or cause)
    if times.changes_grid:  # The windows that hold both grids are missing.
        made = replace(made, whole=np.zeros_like(whole), cause=OTHER_GRID)
    stage = msgspec.structs.replace(stage, statistics=tuple({*stage.statistics} - SPELLS))
    is_uneven = any(map(weighs_by_length, stage.statistics)) and np.ptp(lengths.shared)
    factors: Factors = {}
    if is_uneven or not {"trend", *BY_LENGTH}.isdisjoint(stage.statistics):
        factors = factors_for(stage, local.begin, lengths, None, rows_in(first, size), sizes)
    factors = {name: own.reshape(-1, size) for name, own in factors.items()}
    return Grouping(made, first, np.ones_like(first), factors)


def rows_in(first: Ints, size: int) -> Ints:
    """Those of the windows that begin at these, end to end."""
    return (first[:, None] + np.arange(size)).ravel()


def sharing_inputs(
    first: Ints, factors: Factors, size: int, edges: Ints
) -> tuple[Ints, Ints, Factors, Ints]:
    """Numbers the inputs of the windows that begin at these rows. Those of `edges` begin a result.

    Returns each input's row, each window's first input and the last one's end, the inputs'
    factors, and the inputs that begin a result and that no earlier window holds.
    """
    goes_on, edges = (
        np.append(False, np.diff(first) == 1),
        edges[changes(edges // (SHARING * size))],
    )
    goes_on[edges] = False
    for own in factors.values():
        goes_on[1:] &= (own[1:, :-1] == own[:-1, 1:]).all(axis=1)
    added = np.where(goes_on, 1, size)
    ends, window, step = (
        added.cumsum(),
        np.arange(len(first)).repeat(added),
        aranges(size - added, added),
    )
    own_factors = {name: own[window, step] for name, own in factors.items()}
    return first[window] + step, np.append(ends - size, ends[-1]), own_factors, ends[edges] - size


def check_inputs(count: int) -> None:
    check_limit(count, MAX_WINDOW_INPUTS, "fields, counted once for each window that holds them")
