"""Divides a site's part of a plan into batches, so that a result is rarely in two of them."""

import math
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from cubelake.model.arrays import Floats, Ints, changes, end_to_end, lengths_from
from cubelake.model.ranges import band_near
from cubelake.protocol.answer import Reach, SiteResult
from cubelake.query.limits import MAX_KEPT_VALUES, check_limit
from cubelake.reductions.aggregator import RESULT, Aggregator
from cubelake.reductions.cascade import RUN_STEPS, Columns
from cubelake.reductions.planning.flows import Flow, ReductionPlan, SiteInputs

BATCH_BYTES = 2 << 20  # of results
BATCH_SECONDS = 4.0  # of nodes' work
LARGEST_GROUP = 8  # batches of work. A result that takes more is sent in parts
MOST_HELD = 1 << 23  # values that wait for the rest of their groups
BAND = 1 << 17  # cells that are reduced over time together
MOST_GROWTH = 8  # of a batch's bytes, so that it shares few cubes with others


class Portion(NamedTuple):
    """Some cells of some inputs of one flow."""

    flow: int
    inputs: Ints  # ascending
    rows: Ints  # of the site's matrix, one for each input
    columns: Columns
    band: int  # the most columns that are taken through all inputs at a time


class Work(NamedTuple):
    batches: list[list[Portion]]
    answer_bytes: int
    unfinished_bytes: int  # of those, which wait in the client for other sites'


def work_of(
    plan: ReductionPlan, site_result: SiteResult, band: int = 0, *, of_means: bool = False
) -> Work:
    """For one of the plan's bands. With `of_means`, it is what gives anomalies their means."""
    batches: list[list[Portion]] = []
    room, answer_bytes, unfinished_bytes = 0.0, 0, 0
    for number, flow in flows_of(plan, of_means=of_means).items():
        with flow.adding:
            if site_result.site not in flow.holdings:
                flow.holdings[site_result.site] = _held_at(flow, site_result.site, plan)
        inputs, rows, between, places, numbers, unfinished = flow.holdings[site_result.site]
        if not len(inputs):
            continue
        reach = site_result.reach[flow.grid]
        first, end = columns_in(plan, reach, band)
        if not (width := end - first):
            continue
        over_area, regions = flow.over_area and not plan.is_mapped, reach.regions
        if over_area:
            _check_kept_values(flow, regions)
        regions = width if plan.is_mapped else regions
        each = np.array([8 * width, 8 * regions * flow.over_area])
        answer_bytes += (sent := int(each @ numbers.sum(axis=1)))
        unfinished_bytes += 8 * int(width * unfinished[0] + regions * unfinished[1])
        held, work = band_of(flow, width), reach.seconds * width / reach.columns / BATCH_SECONDS
        most, wide = (
            max(BATCH_BYTES, means_bytes(flow, width, regions)),
            width if over_area else held,
        )
        if reach.is_sealed and max(sent / most, work * len(rows)) > 1:
            run = run_of(rows)
            batches_a_run = max(sent / len(rows) / most, work) * run
            wide = wide if over_area else min(wide, band_near(width / batches_a_run, reach.columns))
            most *= np.clip(sent * run / len(rows) * wide / width / most, 1, MOST_GROWTH) * 1.01
        share = min(wide, width) / width
        cuts, loads = [0, len(rows)], [(sent / most + work * len(rows)) * share]
        if loads[0] > 1:
            load = np.maximum(np.bincount(places, each / most @ numbers, len(rows)), work) * share
            loads = np.add.reduceat(load, (cuts := _cuts(load, between))[:-1]).tolist()
        for (start, stop), size in zip(pairwise(cuts), loads, strict=True):
            for columns in pairwise([*range(first, end, wide), end]):
                if room < size:
                    batches.append([])
                    room = 1.0
                room -= size
                own = inputs[start:stop], rows[start:stop]
                batches[-1].append(Portion(number, *own, columns, held))
    return Work(batches, answer_bytes, unfinished_bytes)


def flows_of(plan: ReductionPlan, *, of_means: bool) -> dict[int, Flow]:
    flows = (flow.baseline if of_means else flow for flow in plan.distributed)
    return {number: flow for number, flow in enumerate(flows) if flow}


def columns_in(plan: ReductionPlan, reach: Reach, band: int) -> Columns:
    count = max(1, plan.bands)
    return reach.columns * band // count, reach.columns * (band + 1) // count


def means_bytes(flow: Flow, columns: int, regions: int) -> int:
    """Of those that its anomaly takes."""
    if not (means := flow.baseline):
        return 0
    stages = *means.program.earlier, *(step.stage for step in means.program.steps)
    branches = math.prod(len(stage.statistics) for stage in stages)
    columns = regions if means.over_area else columns
    return 8 * columns * branches * sum(len(track.times) for track in means.outputs)


def run_of(rows: Ints) -> int:
    """How many inputs in a row must be read together, so that few of their cubes are read twice.

    It is all of them for the days of the year, and grows with the members of an ensemble.
    """
    if (rows[:-RUN_STEPS] < rows[RUN_STEPS:]).all() and np.ptp(rows) < len(rows):
        return min(len(rows), 4 * RUN_STEPS)
    runs, places = (rows - rows.min()) // RUN_STEPS, np.arange(len(rows))
    first, last = np.zeros((2, runs.max() + 1), np.int64)
    first[runs[::-1]], last[runs] = places[::-1], places + 1
    return min(len(rows), 4 * int(np.median((last - first)[last > 0])))


def _held_at(flow: Flow, site: str, plan: ReductionPlan) -> SiteInputs:
    parts = [part for track in flow.inputs for part in track.parts]
    rows = end_to_end([part.rows for part in parts])[flow.leaves]
    here, inputs = [part.site_result.site == site for part in parts], np.arange(len(rows))
    if not all(here):
        inputs = np.flatnonzero(np.repeat(here, [len(part.rows) for part in parts])[flow.leaves])
        rows = rows[inputs]
    sent = _numbers_sent(flow, inputs, has_all_cells=plan.bands < 2 or plan.is_mapped)
    return SiteInputs(inputs, rows, *sent)


def _check_kept_values(flow: Flow, regions: int) -> None:
    """Regions cannot be taken a few at a time, as cells are."""
    branches, is_of_regions = 1, False
    for step in flow.program.steps:
        if is_of_regions and Aggregator((step.stage,), False).keeps_inputs:
            kept = regions * branches * int(np.diff(step.starts).max())
            check_limit(kept, MAX_KEPT_VALUES, "values of its regions in one period's percentiles")
        is_of_regions |= step.stage.over == "area"
        branches *= len(step.stage.statistics)


def band_of(flow: Flow, columns: int) -> int:
    """Narrow enough that the inputs of a percentile fit in memory."""
    band = BAND
    for step in flow.program.steps:
        if step.stage.over == "area" and not step.stage.makes_boxes:
            return columns if step is flow.program.steps[0] else band
        if Aggregator((step.stage,), False).keeps_inputs:
            # Each value of a series also gets a threshold, and is compared with it.
            most = MOST_HELD // 4 if step.stage.percentiles else MOST_HELD
            band = min(band, max(1, most // int(np.diff(step.starts).max())))
    return band


def _numbers_sent(
    flow: Flow, inputs: Ints, *, has_all_cells: bool
) -> tuple[Ints, Ints, Ints, Ints]:
    """The last four members of SiteInputs."""
    results = finished = inputs
    places = between = inputs if len(inputs) == len(flow.leaves) else np.arange(len(inputs))
    may_cut, kind, branches = np.ones(len(inputs), bool), np.array([[1], [0]]), 1
    sent: list[tuple[Ints, Ints]] = []

    def send(at: Ints, numbers: Ints | int) -> None:
        sent.append((at, kind * np.broadcast_to(branches * numbers, len(at))))

    for step in flow.program.steps:
        aggregator, given = Aggregator((step.stage,), False), results
        if len(step.starts):
            results, opens = touched = step.groups_among(given)
            between, may_cut = between[opens], may_cut[opens]
        if step.stage.over == "area":
            kind = kind[::-1]
            if not has_all_cells:
                send(places, aggregator.usual_terms)
                finished, places = finished[:0], places[:0]
        elif step.stage.window:
            may_cut[1:] &= np.diff(step.starts[results]) >= step.stage.window
            at, windows = step.windows_among(finished)
            send(
                places[step.windows_finished(at, len(finished)) < step.windows_holding(finished)], 1
            )
            finished, places = windows, places[at]
        elif len(finished) and not step.stage.baseline:
            groups, first = touched if finished is given else step.groups_among(finished)
            held = lengths_from(first, len(finished))
            whole = held == (due := step.starts[groups + 1] - step.starts[groups])
            numbers: Ints | int = aggregator.usual_terms
            if aggregator.keeps_inputs:
                numbers = np.minimum(held, sum(aggregator.tails(due)) if kind[0] else due)[~whole]
            send(places[first[~whole]], numbers)
            opens = first[whole]
            if RESULT in step.factors:
                opens = changes(step.factors[RESULT][finished].astype(np.int64))
                opens = opens[whole.repeat(held)[opens]]
            finished, places = groups[whole], places[opens]
        branches *= len(step.stage.statistics)
    send(places, 1)
    places, every = (np.concatenate(own, axis=-1) for own in zip(*sent, strict=True))
    unfinished = every.sum(axis=1) - sent[-1][1].sum(axis=1)
    return np.append(between[may_cut], len(inputs)), places, every, unfinished


def _cuts(load: Floats, between: Ints) -> list[int]:
    """Between results, after about a batch's load each time."""
    before, cuts = np.zeros(len(load) + 1), [0]
    load.cumsum(out=before[1:])
    while (start := cuts[-1]) < len(load):
        fits = between[between.searchsorted(before.searchsorted(before[start] + 1, "right")) - 1]
        stop = max(fits, between[between.searchsorted(start, "right")])
        most = before.searchsorted(before[start] + LARGEST_GROUP)
        cuts.append(int(min(stop, max(most, start + 1))))
    return cuts
