"""Puts the stages' groups together, and numbers the inputs so that every group is consecutive."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import cache
from itertools import accumulate, groupby
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import Floats, Ints, aranges
from cubelake.model.reduction import DIFFERENCE, MEMBER_KEYS, Stage, joins_steps
from cubelake.protocol.answer import Basis
from cubelake.reductions.aggregator import SECONDS, SIGNS, Factors
from cubelake.reductions.cascade import GroupedStage, Program
from cubelake.reductions.planning import members, periods, sense
from cubelake.reductions.planning.totals import in_key_order, successive
from cubelake.reductions.planning.tracks import (
    Grouping,
    InputSeries,
    Times,
    known_variables,
    regrouped,
    stored_tracks,
)

Made = tuple[
    InputSeries, Grouping
]  # with `takes` that count through all the tracks before the stage
NO_STARTS = np.zeros(0, np.int64)


class SiteInputs(NamedTuple):
    """The inputs of a flow that one site has, and about what leaves it for each of them."""

    inputs: Ints  # ascending
    rows: Ints  # of the site's matrix
    between: Ints  # the places among them at which another result begins, and their end
    sent: Floats  # [cells or regions, input]: numbers for each cell, and for each region
    unfinished: Floats  # [cells or regions]: of all those, which are not results yet


@dataclass(frozen=True, slots=True)
class Flow:
    """Series that go through some stages together. Their rows count end to end."""

    inputs: list[InputSeries]
    leaves: Ints  # the row that each input of the first step is
    program: Program
    outputs: list[InputSeries]
    baseline: "Flow | None" = None  # of an anomaly: its results count as further rows of `inputs`
    holdings: dict[str, SiteInputs] = field(
        default_factory=dict
    )  # by site, as `portions` needs them

    @property
    def grid(self) -> str:
        return self.inputs[0].grid

    @property
    def over_area(self) -> bool:
        return any(step.stage.over == "area" for step in self.program.steps)


@dataclass(frozen=True, slots=True)
class ReductionPlan:
    distributed: list[Flow]  # from the stored fields, on nodes and at sites
    local: list[Flow]  # what needs all their results in one place, in the order to be run
    results: list[InputSeries]


class _Level(NamedTuple):
    stage: Stage
    takes: Ints
    sizes: Ints
    factors: Factors


def make_plan(basis: Basis) -> ReductionPlan:
    reduction = basis.reduction
    tracks = stored_tracks(basis, over_time=reduction.first_period is not None)
    for track in {(t.meaning, t.variable.short_name): t for t in tracks}.values():
        sense.check_quantity(track, reduction.stages)
    planner = _Planner(basis)
    several_grids = len({track.grid for track in tracks}) > 1
    cuts = [
        at
        for at, stage in enumerate(reduction.stages)
        if stage.baseline or (stage.over == "model" and several_grids)
    ]
    phases: list[list[Flow]] = []
    for start, stop in zip([0, *cuts], [*cuts, len(reduction.stages)], strict=True):
        earlier, stages = reduction.stages[:start], reduction.stages[start:stop]
        across_grids = bool(phases) and stages[0].over == "model"
        if across_grids and not (basis.points or any(stage.over == "area" for stage in earlier)):
            raise BadRequest("reduce: the models have different grids, so take an area first")
        lanes = _lanes(tracks, across_grids)
        phases.append([planner.flow(own, earlier, stages) for own in lanes])
        tracks = [track for flow in phases[-1] for track in flow.outputs]
    return ReductionPlan(phases[0], [flow for phase in phases[1:] for flow in phase], tracks)


def _lanes(tracks: list[InputSeries], across_grids: bool) -> Iterator[list[InputSeries]]:
    """Series whose rows have the same columns, and are averaged in the same way."""

    def lane(track: InputSeries) -> tuple[str, bool]:
        return "" if across_grids else track.grid, track.meaning.quantity == "direction"

    return (list(own) for _, own in groupby(sorted(tracks, key=lane), lane))


class _Planner:
    """Series that share their Times share the work on them, so Python runs little for each."""

    def __init__(self, basis: Basis) -> None:
        self._reduction, self._basis = basis.reduction, basis
        asked = periods.Range(basis.reduction.dates_given, basis.lacking)
        self._by_period = cache(lambda times, at: periods.by_period(times, self._stage(at), asked))
        self._baselines = cache(lambda times, at: periods.baseline_means(times, self._stage(at)))
        self._side_by_side = cache(members.side_by_side)
        self._in_key_order, self._unchanged = cache(in_key_order), cache(_unchanged)
        self._successive: dict[tuple[Times, str], Grouping] = {}
        self._checked: set[tuple[Times, str]] = set()

    def flow(
        self, inputs: list[InputSeries], earlier: tuple[Stage, ...], stages: tuple[Stage, ...]
    ) -> Flow:
        direction = inputs[0].meaning.quantity == "direction"
        tracks, levels, baseline = inputs, list[_Level](), None

        def advance(stage: Stage, made: list[Made]) -> None:
            nonlocal tracks
            tracks = [track for track, grouping in made if len(grouping.sizes)]
            levels.append(_level(stage, [grouping for _, grouping in made]))

        # Differences of an area's mean are its differences' mean, which is far less to subtract.
        linear = bool(stages) and stages[0].over == "area"
        linear = linear and {*stages[0].statistics} <= {"mean", "sum"}
        to_order = bool(inputs[0].parts) and self._reduction.first_period is not None
        if inputs[0].parts and not to_order:
            advance(DIFFERENCE, _each(tracks, lambda t: _made(t, self._in_key_order(t.times))))
        for place, stage in enumerate([*stages, None]):
            if to_order and place == linear:
                advance(DIFFERENCE, _each(tracks, self._in_succession))
            if stage is None or not tracks:
                break
            at = len(earlier) + place
            if stage.baseline:
                baseline = self._baseline(tracks, earlier, at)
                advance(stage, self._anomalies(tracks, at))
            else:
                advance(stage, self._group(tracks, at))
        leaves, steps = _numbered(levels, sum(len(track.times) for track in tracks))
        return Flow(inputs, leaves, Program(steps, earlier, direction), tracks, baseline)

    def _stage(self, at: int) -> Stage:
        return self._reduction.stages[at]

    def _group(self, tracks: list[InputSeries], at: int) -> list[Made]:
        stage = self._stage(at)
        if stage.over == "area":
            return _each(tracks, lambda track: _made(track, self._unchanged(track.times)))
        if joins_steps(stage):
            return _each(tracks, lambda track: self._over_period(track, at))
        if stage.over in MEMBER_KEYS:
            known = (variable for variable, _ in known_variables(self._basis))
            return self._join(tracks, members.ensembles(tracks, stage, known), lone_rows=True)
        return self._join(tracks, members.winds(tracks), lone_rows=False)

    def _in_succession(self, track: InputSeries) -> Made:
        stage, alike = self._reduction.first_period, (track.times, track.meaning.statistic)
        assert stage
        if alike not in self._successive:
            unit, spans = periods.unit_of(stage), self._reduction.spans
            self._successive[alike] = successive(track, unit, stage.utc_offset, spans)
        return _made(track, self._successive[alike])

    def _over_period(self, track: InputSeries, at: int) -> Made:
        stage, grouping = self._stage(at), self._by_period(track.times, at)
        if (alike := (track.times, track.meaning.statistic)) not in self._checked:
            self._checked.add(alike)
            if track.times.utc_offset is None:
                sense.check_lengths(track, stage, grouping)
        if SECONDS in grouping.factors and sense.total_units(track.variable.units) is None:
            factors = {name: own for name, own in grouping.factors.items() if name != SECONDS}
            grouping = grouping._replace(factors=factors)
        axes = periods.AXES.get(str(stage.period), ("year", "month"))
        variable = msgspec.structs.replace(track.variable, axes=axes)
        return regrouped(track, grouping, variable), grouping

    def _join(
        self, tracks: list[InputSeries], teams: list[members.Team], *, lone_rows: bool
    ) -> list[Made]:
        """Without `lone_rows`, a time that lacks a member gives no row."""
        firsts, made = dict(zip(tracks, _firsts(tracks), strict=False)), []
        for variable, own, due in teams:
            by_run = not self._reduction.first_period and all(
                track.variable.axes == variable.axes for track in own
            )
            grouping = self._side_by_side(tuple(t.times for t in own), due, by_run=by_run)
            if not lone_rows and (kept := grouping.sizes == due).sum() < len(kept):
                takes = grouping.takes[kept.repeat(grouping.sizes)]
                grouping = Grouping(grouping.times[kept], takes, grouping.sizes[kept], {})
            starts, counts = np.array([(firsts[track], len(track.times)) for track in own]).T
            grouping = grouping._replace(takes=aranges(starts, counts)[grouping.takes])
            sites = frozenset().union(*(track.sites for track in own))
            made.append((replace(regrouped(own[0], grouping, variable), sites=sites), grouping))
        return made

    def _baseline(self, tracks: list[InputSeries], earlier: tuple[Stage, ...], at: int) -> Flow:
        made = _each(tracks, lambda track: _made(track, self._baselines(track.times, at)[0]))
        level = _level(Stage("time", ("mean",)), [grouping for _, grouping in made])
        leaves, steps = _numbered([level], len(level.sizes))
        return Flow(tracks, leaves, Program(steps, earlier, False), [track for track, _ in made])

    def _anomalies(self, tracks: list[InputSeries], at: int) -> list[Made]:
        made, firsts = [], _firsts(tracks)
        first_mean = firsts[-1]
        for track, first in zip(tracks, firsts, strict=False):
            means, which = self._baselines(track.times, at)
            times, count = track.times, len(track.times)
            if not (means.times.whole.all() and not self._basis.lacking):
                whole = times.whole & means.times.whole[which] & (not self._basis.lacking)
                times = replace(times, whole=whole)
            takes = np.stack([first + np.arange(count), first_mean + which], axis=1).ravel()
            signs = {SIGNS: np.tile([1.0, -1.0], count)}
            grouping = Grouping(times, takes, np.full(count, 2), signs)
            made.append((regrouped(track, grouping), grouping))
            first_mean += len(means.sizes)
        return made


def _unchanged(times: Times) -> Grouping:
    return Grouping(times, np.arange(len(times)), np.ones(len(times), np.int64), {})


def _made(track: InputSeries, grouping: Grouping) -> Made:
    return regrouped(track, grouping), grouping


def _firsts(tracks: list[InputSeries]) -> list[int]:
    return [0, *accumulate(len(track.times) for track in tracks)]


def _each(tracks: list[InputSeries], make: Callable[[InputSeries], Made]) -> list[Made]:
    """For a stage that takes each series by itself."""
    return [
        (made, Grouping(times, takes + first, sizes, factors))
        for (made, (times, takes, sizes, factors)), first in zip(
            map(make, tracks), _firsts(tracks), strict=False
        )
    ]


def _level(stage: Stage, groupings: list[Grouping]) -> _Level:
    names = dict.fromkeys(name for grouping in groupings for name in grouping.factors)
    factors = {
        name: np.concatenate(
            [g.factors[name] if name in g.factors else np.ones(len(g.takes)) for g in groupings]
        )
        for name in names
    }
    takes = np.concatenate([grouping.takes for grouping in groupings])
    return _Level(stage, takes, np.concatenate([each.sizes for each in groupings]), factors)


def _numbered(levels: list[_Level], results: int) -> tuple[Ints, tuple[GroupedStage, ...]]:
    """From the last stage back, each group's inputs are given the next numbers.

    A row that two groups need gets two numbers, so the groups form a forest.
    """
    order, steps = np.arange(results), []
    for stage, takes, sizes, factors in reversed(levels):
        if len(takes) == len(sizes) and stage.over in ("area", "fields"):
            order = takes[order]
            if stage.over == "area":
                steps.append(GroupedStage(stage, NO_STARTS))
            continue
        taken = aranges((sizes.cumsum() - sizes)[order], sizes[order])
        starts = np.append(0, sizes[order].cumsum())
        steps.append(
            GroupedStage(stage, starts, {name: own[taken] for name, own in factors.items()})
        )
        order = takes[taken]
    return order, tuple(reversed(steps))
