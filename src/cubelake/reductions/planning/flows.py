"""Puts the stages' groups together, and numbers the inputs so that every group is consecutive."""

import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field, replace
from decimal import Decimal
from functools import cache
from itertools import accumulate, groupby
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.errors import BadRequest
from cubelake.model.arrays import Floats, Ints, aranges, end_to_end
from cubelake.model.calendars import Calendar, calendar_at, date_of
from cubelake.model.meaning import Meaning, turns_at_poles
from cubelake.model.measures import measure_of
from cubelake.model.moments import DAY
from cubelake.model.reduction import (
    COUNTS,
    DIFFERENCE,
    MEMBER_KEYS,
    Reduction,
    Stage,
    branches,
    joins_steps,
    weighs_by_length,
)
from cubelake.protocol.answer import Basis
from cubelake.reductions.aggregator import (
    ENDS,
    GRAIN,
    MEAN,
    RESULT,
    SECONDS,
    WEIGHTS,
    Factors,
    are_means,
)
from cubelake.reductions.cascade import GroupedStage, Program
from cubelake.reductions.planning import members, periods, sense, windows
from cubelake.reductions.planning.calendar import unit_of
from cubelake.reductions.planning.lengths import in_units_of
from cubelake.reductions.planning.parameters import by_stages
from cubelake.reductions.planning.totals import in_key_order, refuse_overlaps, successive
from cubelake.reductions.planning.tracks import (
    Grouping,
    InputSeries,
    Times,
    known_variables,
    regrouped,
    stored_tracks,
)
from cubelake.reductions.planning.twins import twin_series
from cubelake.reductions.planning.wholeness import Range

# A stage's result, with `takes` that count through all the tracks before the stage.
Made = tuple[InputSeries, Grouping]
NO_STARTS = np.zeros(0, np.int64)


class SiteInputs(NamedTuple):
    """The inputs of a flow that one site has, and about what leaves it for each of them."""

    inputs: Ints  # ascending
    rows: Ints  # of the site's matrix
    between: Ints  # the places among them at which another result begins, and their end
    places: Ints  # among them, from which something is sent
    sent: Ints  # [cells or regions, place]: numbers for each cell, and for each region
    unfinished: Ints  # [cells or regions]: of all those, which are not results yet


@dataclass(frozen=True, slots=True)
class Flow:
    """Series that go through some stages together. Their rows count end to end."""

    inputs: list[InputSeries]
    leaves: Ints  # the row that each input of the first step is
    program: Program
    outputs: list[InputSeries]
    baseline: "Flow | None" = None  # gives an anomaly its means, from the same inputs
    holdings: dict[str, SiteInputs] = field(default_factory=dict)  # by site, for `portions`
    adding: threading.Lock = field(default_factory=threading.Lock)  # to those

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
    results: dict[InputSeries, tuple[Stage, ...]]  # with the stages that make each
    is_mapped: bool  # as Reduction's
    bands: int  # as Basis's


class _Level(NamedTuple):
    stage: Stage
    takes: Ints
    sizes: Ints
    factors: Factors


def _refuse_meaningless(reduction: Reduction, tracks: list[InputSeries]) -> None:
    """Raises for a statistic that would mean nothing for one of the parameters."""
    for track in {(t.meaning, t.variable.key["param"]): t for t in tracks}.values():
        for way in branches(reduction.stages):
            measure_of(track.variable, track.meaning, way)


def _phase_starts(reduction: Reduction, *, several_grids: bool) -> list[int]:
    """Returns the stages that can start only once all earlier results are together."""
    return [
        at
        for at, stage in enumerate(reduction.stages)
        if stage.baseline
        or (at and reduction.stages[at - 1].percentiles)
        or (stage.over == "model" and several_grids)
        or (reduction.blended and not reduction.at_sites and at == 0)
    ]


def anomaly_at_sites(reduction: Reduction) -> int | None:
    """The stage of the first anomaly, if the stages after it may leave less to send."""
    if reduction.blended and not reduction.at_sites:
        return None
    for at, stage in enumerate(reduction.stages[:-1]):
        if stage.baseline:
            return at
        if stage.percentiles:
            break
    return None


def make_plan(basis: Basis) -> ReductionPlan:
    reduction = basis.reduction
    stored = stored_tracks(basis, over_time=reduction.first_period is not None)
    plans = []
    for stages, tracks in by_stages(reduction.stages, stored):
        own = msgspec.structs.replace(reduction, stages=stages)
        plans.append(_plan_for(msgspec.structs.replace(basis, reduction=own), tracks, stored))
    return ReductionPlan(
        [flow for plan in plans for flow in plan.distributed],
        [flow for plan in plans for flow in plan.local],
        {track: stages for plan in plans for track, stages in plan.results.items()},
        reduction.is_mapped,
        basis.bands,
    )


def _plan_for(basis: Basis, tracks: list[InputSeries], every: list[InputSeries]) -> ReductionPlan:
    """For those of the answer's series that go through the same stages."""
    reduction = basis.reduction
    _refuse_meaningless(reduction, tracks)
    planner = _Planner(basis, tracks, every)
    several_grids = len({track.grid for track in tracks}) > 1
    cuts = _phase_starts(reduction, several_grids=several_grids)
    # Twin grids give the same columns for points, or after a statistic over an area.
    twins_at = int(reduction.stages[0].over == "area")
    is_over_time = any(stage.over == "time" for stage in reduction.stages)
    has_twins = is_over_time and (basis.points or twins_at) and twin_series(basis, tracks)
    cuts = sorted({*cuts, twins_at}) if has_twins else cuts
    if basis.bands and cuts and cuts[0] == anomaly_at_sites(reduction) and not has_twins:
        del cuts[0]
    phases: list[list[Flow]] = []
    for start, stop in zip([0, *cuts], [*cuts, len(reduction.stages)], strict=True):
        earlier, stages = reduction.stages[:start], reduction.stages[start:stop]
        if has_twins and phases and start == twins_at:
            phases.append([planner.merged(own, earlier) for own in twin_series(basis, tracks)])
            parts = {track for flow in phases[-1] for track in flow.inputs}
            tracks = [t for t in tracks if t not in parts] + [f.outputs[0] for f in phases[-1]]
        across_grids = bool(phases) and several_grids and stages[0].over == "model"
        if across_grids and not (basis.points or any(stage.over == "area" for stage in earlier)):
            raise BadRequest("reduce: the models have different grids, so take an area first")
        if across_grids and any(stage.zonal and not stage.onto for stage in earlier):
            raise BadRequest("reduce: the models have different rows, so give a `grid` for bands")
        lanes = planner.lanes(tracks, across_grids)
        phases.append([planner.flow(own, earlier, stages) for own in lanes])
        tracks = [track for flow in phases[-1] for track in flow.outputs]
    local = [flow for phase in phases[1:] for flow in phase]
    results = dict.fromkeys(tracks, reduction.stages)
    return ReductionPlan(phases[0], local, results, reduction.is_mapped, basis.bands)


def has_running_values(basis: Basis) -> bool:
    """Whether any step is first subtracted from the next."""
    if not basis.reduction.first_period:
        return False
    tracks = stored_tracks(basis, over_time=True)
    planner = _Planner(basis, tracks, tracks)
    return any((planner.succession(track).sizes > 1).any() for track in tracks)


class _Planner:
    """Series that share their Times share the work on them, so Python runs little for each."""

    def __init__(self, basis: Basis, stored: list[InputSeries], every: list[InputSeries]) -> None:
        self._reduction, self._basis = basis.reduction, basis
        self._asked = asked = _range_asked(basis, stored)
        self._first_day = cache(lambda calendar: _first_day(basis.reduction, every, calendar))
        self._whole_rows = cache(lambda times: times[times.whole])
        # None of these refers to the planner, or its arrays would wait for a full collection.
        self._baselines = cache(
            lambda times, at: periods.baseline_means(times, basis.reduction.stages[at], asked)
        )
        self._by_period: dict[tuple[Times, int], Grouping] = {}
        self._side_by_side, self._common_length = (
            cache(members.side_by_side),
            cache(sense.common_length),
        )
        self._in_key_order, self._unchanged = cache(in_key_order), cache(_unchanged)
        self._successive: dict[tuple[Times, str], Grouping] = {}
        self._checked: dict[tuple[Times, Meaning], Grouping] = {}
        # Differences of an area's mean are its differences' mean, which is far less to subtract.
        first = self._stage(0)
        self._differences_at = int(first.over == "area" and {*first.statistics} <= {"mean", "sum"})
        # The parameters that are running totals and cannot fall, with their names.
        self._rising = {
            track.variable.key["param"]: track.variable.short_name
            for track in (stored if self._reduction.first_period else ())
            if track.meaning.never_negative or track.meaning.may_be_either
            if (self.succession(track).sizes > 1).any()
        }

    def lanes(self, tracks: list[InputSeries], across_grids: bool) -> Iterator[list[InputSeries]]:
        """Series whose rows have the same columns, and are computed in the same way."""

        def lane(track: InputSeries) -> tuple[str, bool, str, tuple[bool, ...]]:
            grid, rising = "" if across_grids else track.grid, self._rising_name(track)
            quantity, blended = track.meaning.quantity, self._reduction.at_sites
            weights = (turns_at_poles(track.variable), quantity == "category") if blended else ()
            return grid, quantity == "direction", rising, weights

        return (list(own) for _, own in groupby(sorted(tracks, key=lane), lane))

    def flow(
        self, inputs: list[InputSeries], earlier: tuple[Stage, ...], stages: tuple[Stage, ...]
    ) -> Flow:
        direction, rising = inputs[0].meaning.quantity == "direction", self._rising_name(inputs[0])
        is_signed = bool(rising) and inputs[0].meaning.may_be_either
        tracks, levels, baseline = inputs, list[_Level](), None

        def advance(level: _Level, made: list[Made]) -> None:
            nonlocal tracks
            tracks = [track for track, grouping in made if len(grouping.sizes)]
            levels.append(level)

        to_order = bool(inputs[0].parts) and self._reduction.first_period is not None
        if inputs[0].parts and not to_order:
            made = _each(tracks, lambda track: _made(track, self._in_key_order(track.times)))
            advance(_level(DIFFERENCE, made), made)
        # Only its own cells show that a total was emptied: in a mean, others may gain more.
        # A map's boxes are its cells.
        differences_at = 0 if rising and not self._reduction.is_mapped else self._differences_at
        for at, stage in enumerate([*stages, None], len(earlier)):
            if to_order and at == differences_at:
                made = _each(tracks, self._in_succession)
                checked = msgspec.structs.replace(
                    DIFFERENCE, rising=rising, may_be_signed=is_signed
                )
                advance(_level(checked, made), made)
            if stage is None or not tracks:
                break
            if stage.baseline:
                means = self._baseline(tracks, at)
                level = _level(Stage("time", ("mean",), period=stage.period), means)
                leaves, steps = _numbered([*levels, level])
                outputs = [track for track, _ in means]
                baseline = Flow(inputs, leaves, Program(steps, earlier, direction), outputs)
            made = self._anomalies(tracks, at) if stage.baseline else self._group(tracks, at)
            kept = made
            if any(own.whole_only for own in self._reduction.stages[: at + 1]):
                kept = [self._only_whole(*each) for each in made]
            level = _by_series(stage, made, kept) if stage.percentiles else _level(stage, kept)
            advance(self._as_found(level, at, bool(rising) and not is_signed), kept)
        leaves, steps = _numbered(levels) if levels else (np.arange(_firsts(tracks)[-1]), ())
        return Flow(inputs, leaves, Program(steps, earlier, direction), tracks, baseline)

    def merged(self, parts: list[InputSeries], earlier: tuple[Stage, ...]) -> Flow:
        """One series with the rows of all, in the order of time."""
        grouping = members.side_by_side([part.times for part in parts], 1, by_run=False)
        grouping = grouping._replace(times=replace(grouping.times, changes_grid=False))
        sites = frozenset().union(*(part.sites for part in parts))
        track = replace(regrouped(parts[0], grouping), sites=sites)
        leaves, steps = _numbered([_level(DIFFERENCE, [(track, grouping)])])
        program = Program(steps, earlier, track.meaning.quantity == "direction")
        return Flow(parts, leaves, program, [track])

    def _only_whole(self, track: InputSeries, grouping: Grouping) -> Made:
        """A series without any whole row keeps them all, so that the answer says what it lacks.

        So does one whose baseline is not whole, which is no fault of its own periods.
        """
        times, takes, sizes, factors = grouping
        if times.whole.all() or not times.whole.any() or times.cause == periods.SHORT_BASELINE:
            return track, grouping
        used = times.whole.repeat(sizes)
        factors = {name: own[used] for name, own in factors.items()}
        kept = Grouping(self._whole_rows(times), takes[used], sizes[times.whole], factors)
        return _made(track, kept)

    def _over_time(self, times: Times, at: int) -> Grouping:
        stage, *later = self._reduction.stages[at:]
        if stage.window:
            is_last = all(own.over != "time" for own in later)
            return windows.by_window(times, stage, self._asked, is_last=is_last)
        asked = self._asked
        if any(own.window for own in self._reduction.stages[:at]):
            asked = asked._replace(spans=())  # Windows never reach both ends of the days asked.
        return periods.by_period(times, self._anchored(stage, times), asked)

    def _anchored(self, stage: Stage, times: Times) -> Stage:
        """With the origin of its periods as a day of this series' calendar."""
        if not stage.length:
            return stage
        calendar = calendar_at(times.begin[0])
        if stage.origin is None:
            origin = self._first_day(calendar)
            return msgspec.structs.replace(stage, origin=origin)
        return _in_calendar(stage, calendar)

    def _as_found(self, level: _Level, at: int, rising: bool) -> _Level:
        """Tells the stage what the planner has learnt of its inputs."""
        stage, before = level.stage, self._reduction.stages[:at]
        uneven = WEIGHTS in level.factors and bool(are_means(before).any())
        uneven &= any(weighs_by_length(name) and name != "mean" for name in stage.statistics)
        takes_differences = at >= self._differences_at and all(
            earlier.over == "fields" for earlier in before[self._differences_at :]
        )
        from_zero = rising and takes_differences and stage.over != "fields" and not stage.baseline
        return level._replace(
            stage=msgspec.structs.replace(stage, uneven=uneven, from_zero=from_zero)
        )

    def _rising_name(self, track: InputSeries) -> str:
        may_rise = track.meaning.never_negative or track.meaning.may_be_either
        return self._rising.get(track.variable.key["param"], "") if may_rise else ""

    def _stage(self, at: int) -> Stage:
        return self._reduction.stages[at]

    def _group(self, tracks: list[InputSeries], at: int) -> list[Made]:
        stage = self._stage(at)
        if stage.over == "area":
            return _each(tracks, lambda track: _made(track, self._unchanged(track.times)))
        if joins_steps(stage):
            return _each(tracks, lambda track: self._over_period(track, at))
        if stage.over in MEMBER_KEYS:
            if all(later.over != "time" for later in self._reduction.stages[at:]):
                tracks = members.in_one_calendar(tracks, stage.over)
            known = (variable for variable, _ in known_variables(self._basis))
            return self._join(tracks, members.ensembles(tracks, stage, known), lone_rows=True)
        return self._join(tracks, members.winds(tracks), lone_rows=False)

    def succession(self, track: InputSeries) -> Grouping:
        stage, alike = self._reduction.first_period, (track.times, track.meaning.statistic)
        assert stage
        if alike not in self._successive:
            unit, spans = unit_of(self._anchored(stage, track.times)), self._reduction.spans
            self._successive[alike] = successive(track, unit, stage.utc_offset, spans)
        return self._successive[alike]

    def _in_succession(self, track: InputSeries) -> Made:
        grouping = self.succession(track)
        if self._rising_name(track):
            ends = grouping.times.end.repeat(grouping.sizes).astype(np.float64)
            grouping = grouping._replace(factors=grouping.factors | {ENDS: ends})
        if (grouping.sizes > 1).any() and (grain := _grain(self._reduction)):
            grains = np.full(len(grouping.takes), grain)
            grouping = grouping._replace(factors=grouping.factors | {GRAIN: grains})
        per = self._common_length(grouping.times) if track.meaning.accrual == "total" else ""
        return replace(regrouped(track, grouping), per=per), grouping

    def _over_period(self, track: InputSeries, at: int) -> Made:
        if (track.times, at) not in self._by_period:
            self._by_period[track.times, at] = self._over_time(track.times, at)
        stage, grouping = self._stage(at), self._by_period[track.times, at]
        is_first, accrual = track.times.utc_offset is None, track.meaning.accrual
        if is_first:
            if (alike := (track.times, track.meaning)) not in self._checked:
                stages, lacking = self._reduction.stages[: at + 1], self._basis.lacking
                self._checked[alike] = sense.comparable(track, stages, grouping, lacking)
            grouping = self._checked[alike]
        factors = dict(grouping.factors)
        if SECONDS in factors and accrual in ("per_day", "rate"):
            factors[SECONDS] = in_units_of(track.meaning.per_seconds, factors[SECONDS])
        else:
            factors.pop(SECONDS, None)
        variable = msgspec.structs.replace(track.variable, axes=periods.axes_of(stage))
        grouping = self._weighed(track, grouping._replace(factors=factors))
        return regrouped(track, grouping, variable), grouping

    def _weighed(self, track: InputSeries, grouping: Grouping) -> Grouping:
        """Stored totals count equally, as an earlier stage's do: February's as much as March's."""
        if WEIGHTS not in grouping.factors:
            return grouping
        are_totals = track.times.utc_offset is None and track.meaning.statistic == "total"
        others = {name: own for name, own in grouping.factors.items() if name != WEIGHTS}
        return grouping._replace(factors=others) if are_totals else grouping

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
            if not lone_rows:
                grouping = members.of_one_run([track.times for track in own], grouping)
            starts, counts = np.array([(firsts[track], len(track.times)) for track in own]).T
            grouping = grouping._replace(takes=aranges(starts, counts)[grouping.takes])
            sites = frozenset().union(*(track.sites for track in own))
            made.append((replace(regrouped(own[0], grouping, variable), sites=sites), grouping))
        return made

    def _baseline(self, tracks: list[InputSeries], at: int) -> list[Made]:
        for track in {track.times: track for track in tracks}.values():
            refuse_overlaps(track, track.times)
        return _each(
            tracks,
            lambda track: _made(track, self._weighed(track, self._baselines(track.times, at)[0])),
        )

    def _anomalies(self, tracks: list[InputSeries], at: int) -> list[Made]:
        made, first_mean = [], 0
        for track, first in zip(tracks, _firsts(tracks), strict=False):
            means, which = self._baselines(track.times, at)
            times, count = track.times, len(track.times)
            if not (means.times.whole.all() and not self._basis.lacking):
                whole = times.whole & means.times.whole[which] & (not self._basis.lacking)
                is_short = not means.times.whole.all()
                cause = periods.OTHER_GRID if times.changes_grid else periods.SHORT_BASELINE
                times = replace(times, whole=whole, cause=cause if is_short else times.cause)
            factors = {MEAN: (first_mean + which).astype(np.float64)}
            grouping = Grouping(times, first + np.arange(count), np.ones(count, np.int64), factors)
            made.append((regrouped(track, grouping), grouping))
            first_mean += len(means.sizes)
        return made


def _range_asked(basis: Basis, stored: list[InputSeries]) -> Range:
    """Some hours of each day can stand for its mean or its peak, but not for what it adds up to."""
    reduction, taken = basis.reduction, set[str]()
    for stage in reduction.stages:
        taken.update(stage.statistics if joins_steps(stage) else ())
        if COUNTS.issuperset(stage.statistics):  # Later stages add up no amounts.
            break
    accruals = {track.meaning.accrual for track in stored} - {"none"}
    adds_up = bool("total" in taken and accruals) or ("sum" in taken and "total" in accruals)
    selected = reduction.months, reduction.hours, reduction.spans
    multiplies = "degree_days" in taken or ("total" in taken and adds_up)
    return Range(reduction.dates_given, basis.lacking, *selected, adds_up, multiplies)


def _in_calendar(stage: Stage, calendar: Calendar) -> Stage:
    if stage.origin is None:
        return stage
    return msgspec.structs.replace(stage, origin=calendar.nearest_days(*date_of(stage.origin))[0])


def _first_day(reduction: Reduction, stored: list[InputSeries], calendar: Calendar) -> int:
    """The local day on which the answer begins, so that all its series have the same periods."""
    stage = reduction.first_period
    assert stage
    is_anchored = not stage.length or stage.origin is not None or DAY % stage.length == 0
    unit = unit_of(_in_calendar(stage, calendar)) if is_anchored else None
    starts = []
    for track in {(track.times, track.meaning.statistic): track for track in stored}.values():
        if calendar_at((times := track.times).begin.min()) != calendar:
            continue
        if track.meaning.statistic in ("total", "mean"):
            with suppress(BadRequest):  # The stage's own periods decide what overlaps.
                times = successive(track, unit, stage.utc_offset, reduction.spans).times or times
        starts.append(int(times.begin.min()))
    asked = [start for start, _ in reduction.spans if calendar_at(start) == calendar]
    return (max(min(starts), min(asked or starts)) + stage.utc_offset) // DAY


def _grain(reduction: Reduction) -> float | None:
    """The place of the fourth digit of its first threshold, if it has one."""
    limits = (limit for stage in reduction.stages for _, limit in stage.thresholds)
    return next((10.0 ** (Decimal(repr(limit or 1.0)).adjusted() - 3) for limit in limits), None)


def _unchanged(times: Times) -> Grouping:
    return Grouping(times, np.arange(len(times)), np.broadcast_to(1, len(times)), {})


def _made(track: InputSeries, grouping: Grouping) -> Made:
    return regrouped(track, grouping), grouping


def _firsts(tracks: list[InputSeries]) -> list[int]:
    return [0, *accumulate(len(track.times) for track in tracks)]


def _each(tracks: list[InputSeries], make: Callable[[InputSeries], Made]) -> list[Made]:
    """For a stage that takes each series by itself."""
    return [
        (made, Grouping(times, takes + first if first else takes, sizes, factors))
        for (made, (times, takes, sizes, factors)), first in zip(
            map(make, tracks), _firsts(tracks), strict=False
        )
    ]


def _level(stage: Stage, made: list[Made]) -> _Level:
    groupings = [grouping for _, grouping in made]
    names = dict.fromkeys(name for grouping in groupings for name in grouping.factors)

    def factor(grouping: Grouping, name: str) -> Floats:
        if name in grouping.factors:
            return grouping.factors[name]
        shape = (len(grouping.takes), stage.window) if stage.window else len(grouping.takes)
        return np.full(shape, np.nan if name == GRAIN else 1.0)

    factors = {name: np.concatenate([factor(own, name) for own in groupings]) for name in names}
    takes = end_to_end([grouping.takes for grouping in groupings])
    return _Level(stage, takes, end_to_end([each.sizes for each in groupings]), factors)


def _by_series(stage: Stage, made: list[Made], kept: list[Made]) -> _Level:
    """Each series is one group, since every period needs the thresholds of its base period.

    The steps of a period that is left out may still be in the base period.
    """
    level = _level(stage, made)
    wanted = np.concatenate(
        [
            every.times.whole | (own is every)
            for (_, every), (_, own) in zip(made, kept, strict=True)
        ]
    )
    results = np.where(wanted, wanted.cumsum() - 1.0, -1).repeat(level.sizes)
    sizes = np.array([len(grouping.takes) for _, grouping in made])
    return level._replace(sizes=sizes, factors=level.factors | {RESULT: results})


def _numbered(levels: list[_Level]) -> tuple[Ints, tuple[GroupedStage, ...]]:
    """From the last stage back, each group's inputs are given the next numbers.

    A row that two groups need gets two numbers, so the groups form a forest. Only windows
    share inputs, within a stretch of them.
    """
    order = edges = np.arange(len(levels[-1].sizes))
    steps = []
    for stage, takes, sizes, factors in reversed(levels):
        if len(takes) == len(sizes) and (stage.baseline or stage.over in ("area", "fields")):
            if stage.over != "fields":
                factors = {name: own[order] for name, own in factors.items()}
                steps.append(GroupedStage(stage, NO_STARTS, factors))
            order = takes[order]
            continue
        if any(level.stage.window for level in levels):
            windows.check_inputs(int(sizes[order].sum()) * (stage.window or 1))
        if stage.window:
            factors = {name: own[order] for name, own in factors.items()}
            shared = windows.sharing_inputs(takes[order], factors, stage.window, edges)
            order, starts, factors, edges = shared
            steps.append(GroupedStage(stage, starts, factors))
            continue
        is_last = order is edges  # so all its inputs are in order
        taken = slice(None) if is_last else aranges((sizes.cumsum() - sizes)[order], sizes[order])
        starts = np.append(0, sizes[order].cumsum())
        steps.append(
            GroupedStage(stage, starts, {name: own[taken] for name, own in factors.items()})
        )
        order, edges = takes[taken], starts[edges]
    return order, tuple(reversed(steps))
