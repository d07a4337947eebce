"""Carries fields and partial results through the stages, as far as what is at hand allows."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from cubelake.geometry.blending import Blender
from cubelake.kernel.sums import Entries
from cubelake.model.arrays import Flags, Floats, Ints, changes, lengths_from, ramps
from cubelake.model.ranges import Segments
from cubelake.model.reduction import Stage
from cubelake.protocol.job import JobGround
from cubelake.reductions.aggregator import (
    COVER,
    MEAN,
    RESULT,
    SLACK,
    VALUES,
    Aggregator,
    Factors,
    States,
    in_order,
    joined,
    total_weight,
)
from cubelake.reductions.area import entries_of, fold_cells
from cubelake.reductions.exact import canonical

RUN_STEPS = 256  # Sealed fields are read for about this many steps at a time.
SHEET_STEPS = 1024  # A deep stripe's chunks have so many, and are best read whole.
COPIED_VALUES = 1 << 20  # at once, where a value is copied for each group that holds it
DONE = "done"  # of an input that waits: 1 if the window that it begins has been finished

Columns = tuple[int, int]  # [start, stop) of the cells that are read, or of the regions


@dataclass(frozen=True, slots=True)
class GroupedStage:
    """A stage, and which of its inputs form groups. Inputs and groups are numbered from 0.

    It may be a window on the whole. An area or an anomaly has no `starts`: each input is a group.
    A running window begins at each of `starts` but the last, and overlaps the next.
    With the factor RESULT, a group gives several rows, and no step can follow it.
    """

    stage: Stage
    starts: Ints  # the first input of each group, and the end of the last
    factors: Factors = field(default_factory=dict)
    first_group: int = 0  # the one that `starts` begins with
    first_input: int = 0  # the one that `factors` begin with

    def groups_of(self, inputs: Ints) -> Ints:
        """Of ascending inputs. Of several windows, it is the last."""
        if not (len(self.starts) and len(inputs)):
            return inputs
        return _how_many_up_to(self.starts, inputs) + (self.first_group - 1)

    def groups_among(self, inputs: Ints) -> tuple[Ints, Ints]:
        """Each group that has any of the ascending inputs, and the place of its first."""
        if len(self.starts) * 4 < len(inputs) and len(self.starts):
            places = inputs.searchsorted(self.starts)
            groups = np.flatnonzero(places[1:] > places[:-1])
            return groups + self.first_group, places[groups]
        first = changes(groups := self.groups_of(inputs))
        return groups[first], first

    def windows_holding(self, inputs: Ints) -> Ints:
        """How many each of the ascending inputs is in."""
        starts, earlier = self.starts[:-1], inputs - self.stage.window
        return _how_many_up_to(starts, inputs) - _how_many_up_to(starts, earlier)

    def windows_among(self, inputs: Ints) -> tuple[Ints, Ints]:
        """The places at which the ascending inputs have a whole window, and its number."""
        last, groups = self.stage.window - 1, self.groups_of(inputs)
        begins = (self.starts[groups - self.first_group] == inputs)[: max(len(inputs) - last, 0)]
        at = np.flatnonzero(begins & (inputs[last:] - inputs[: len(begins)] == last))
        return at, groups[at]

    def windows_finished(self, places: Ints, count: int) -> Ints:
        """For each of so many inputs, how many of the whole windows at these places it is in."""
        turns = np.zeros(count + 1, np.int64)
        turns[places] = 1
        turns[places + self.stage.window] -= 1
        return turns[:-1].cumsum()

    def factors_of(self, inputs: Ints) -> Factors:
        return {name: own[inputs - self.first_input] for name, own in self.factors.items()}


def _how_many_up_to(starts: Ints, inputs: Ints) -> Ints:
    """Both ascend. Counting is much quicker than searching, unless the inputs are far apart."""
    if len(inputs) < 256 or (span := inputs[-1] - inputs[0]) > 4 * len(inputs):
        return starts.searchsorted(inputs, "right")
    first, stop = starts.searchsorted(inputs[[0, -1]], "right").tolist()
    edges = np.concatenate([inputs[:1], starts[first:stop], inputs[-1:] + 1])
    counts = np.arange(first, stop + 1).repeat(np.diff(edges))
    return counts if span < len(inputs) else counts[inputs - inputs[0]]


@dataclass(frozen=True, slots=True)
class Ground:
    """The regions of a stage over an area."""

    columns: int  # all the cells that are read
    areas: Floats  # of each region, before any mask
    segments: Segments  # in columns; only of those that will be folded here
    packed: dict[Columns, JobGround] = field(default_factory=dict)  # for all columns, once it is


@dataclass(frozen=True, slots=True)
class Program:
    steps: tuple[GroupedStage, ...]
    earlier: tuple[Stage, ...]  # those that its inputs have been through
    direction: bool
    ground: Ground | None = None
    means: "Partial | None" = None  # of an anomaly's baseline, for the inputs that are at hand
    blender: Blender | None = None  # makes its columns from the cells that it is fed


class Partial(NamedTuple):
    """States of one step, or past the last step, rows of results."""

    level: int  # the step
    columns: Columns
    firsts: Ints  # each state's first input
    counts: Ints  # its inputs; over an area, its cells; for windows, those that still need it
    states: States

    def take(self, which: Ints | Flags) -> "Partial":
        if which.dtype == bool and which.all():
            return self
        states = {name: own[:, which] for name, own in self.states.items()}
        return Partial(self.level, self.columns, self.firsts[which], self.counts[which], states)

    def moved(self, by: int) -> "Partial":
        return self._replace(columns=(self.columns[0] + by, self.columns[1] + by))

    def narrowed(self, start: int, stop: int) -> "Partial":
        """An ingredient that is the same in all columns has only one."""
        part = slice(start - self.columns[0], stop - self.columns[0])
        states = {n: own[..., part] if own.shape[3] > 1 else own for n, own in self.states.items()}
        return self._replace(columns=(start, stop), states=states)


class Cascade:
    """Inputs may come in any order, and cut in any way by rows and by columns, but only once."""

    def __init__(self, program: Program) -> None:
        self._steps, self._blender = program.steps, program.blender
        self.ground, self.means = program.ground, program.means
        stages = (*program.earlier, *(step.stage for step in program.steps))
        self._aggregators = [
            Aggregator(stages[: len(program.earlier) + level + 1], program.direction)
            for level in range(len(program.steps))
        ]
        self._waiting: list[list[Partial]] = [[] for _ in range(len(program.steps) + 1)]
        self.unsettled = 0  # numbers that have come since the last `settle`
        self._entries: dict[Columns, Entries] = {}

    @property
    def begins_with_area_sums(self) -> bool:
        """Whether the first step needs only each region's `weighted` and `weight`."""
        return any(
            own.stage.over == "area" and own.ingredients == {"weighted", "weight"}
            for own in self._aggregators[:1]
        )

    def feed(self, inputs: Ints, columns: Columns, rows: States) -> None:
        """`rows` may be overwritten once this returns."""
        columns, rows = self._blended(columns, rows)
        with np.errstate(all="ignore"):
            partial = self._folded(Partial(0, columns, inputs, np.ones_like(inputs), rows))
        given = rows[VALUES]
        kept = {
            name: own.copy() if np.may_share_memory(own, given) else own
            for name, own in partial.states.items()
        }
        self.add(partial._replace(states=kept))

    def feed_shared(self, inputs: Ints, takes: Ints, columns: Columns, rows: States) -> None:
        """As `feed`, where a row may be several inputs. `takes` has each ascending one's row."""
        if self._steps[0].stage.window:
            owed = self._steps[0].windows_holding(inputs)
            columns, rows = self._blended(columns, rows)
            return self.add(self._slid(Partial(0, columns, inputs, owed, rows), takes))
        most = max(1, COPIED_VALUES // (columns[1] - columns[0]))
        for part in (slice(first, first + most) for first in range(0, len(inputs), most)):
            self.feed(inputs[part], columns, {n: own[:, takes[part]] for n, own in rows.items()})

    def add(self, partial: Partial) -> None:
        if len(partial.firsts):
            self._waiting[partial.level].append(partial)
            self.unsettled += sum(own.size for own in partial.states.values())

    def settle(self) -> None:
        """Merges what can be, and passes each whole group's result to the next step."""
        with np.errstate(all="ignore"):
            for level in range(len(self._steps)):
                waiting, self._waiting[level] = self._waiting[level], []
                for alike in _by_columns(waiting):
                    self._settle(level, alike)
        self.unsettled = 0

    def take_results(self) -> list[Partial]:
        results, self._waiting[-1] = self._waiting[-1], []
        return results

    def drain(self) -> list[Partial]:
        """The results, and all that waits for inputs from elsewhere."""
        self.settle()
        held, self._waiting = self._waiting, [[] for _ in self._waiting]
        return [self._thinned(_in_order(alike)) for own in held for alike in _by_columns(own)]

    def _blended(self, columns: Columns, rows: States) -> tuple[Columns, States]:
        if not self._blender:
            return columns, rows
        values = self._blender(rows[VALUES][0, :, 0])
        return (0, values.shape[1]), {VALUES: values[None, :, None]}

    def _thinned(self, held: Partial) -> Partial:
        """Without the inputs that cannot decide a percentile. Their counts go to one that stays."""
        if held.level == len(self._steps) or held.states.keys() != {VALUES}:
            return held
        step, values = self._steps[held.level], held.states[VALUES][0]
        groups = step.groups_of(held.firsts) - step.first_group
        starts = changes(groups)
        sizes = lengths_from(starts, len(groups))
        least, greatest = self._aggregators[held.level].tails(np.diff(step.starts)[groups[starts]])
        if (sizes <= (most := least + greatest)).all():
            return held
        kept = ramps(sizes) < most.repeat(sizes)
        thin = held.take(kept)
        for at in np.flatnonzero(sizes > most).tolist():
            rows, first = slice(starts[at], starts[at] + sizes[at]), kept[: starts[at]].sum()
            [ordered] = in_order(values[None, rows])
            tails = ordered[..., np.r_[: least[at], sizes[at] - greatest[at] : sizes[at]]]
            tails[np.isnan(ordered[..., -1])] = np.nan
            thin.states[VALUES][0, first : first + most[at]] = np.moveaxis(tails, -1, 0)
            thin.counts[first] += held.counts[rows][most[at] :].sum()
        return thin

    def _folded(self, rows: Partial) -> Partial:
        if rows.level == len(self._steps):
            return rows
        step, aggregator = self._steps[rows.level], self._aggregators[rows.level]
        if step.stage.window:
            rows = _in_order([rows])
            return self._slid(rows._replace(counts=step.windows_holding(rows.firsts)))
        if step.stage.baseline:
            return self._folded(self._less_means(rows))
        if aggregator.keeps_inputs:
            return rows
        if step.stage.over == "area":
            return self._fold_cells(rows)
        rows = _in_order([rows])
        starts = self._group_starts(rows)
        states = aggregator.fold(rows.states, starts, step.factors_of(rows.firsts))
        counts = lengths_from(starts, len(rows.firsts))
        return Partial(rows.level, rows.columns, rows.firsts[starts], counts, states)

    def _less_means(self, rows: Partial) -> Partial:
        assert self.means
        means, numbers = self.means.narrowed(*rows.columns), self._steps[rows.level].factors_of
        which = means.firsts.searchsorted(numbers(rows.firsts)[MEAN].astype(np.int64))
        states = {name: own.take(which, axis=1) for name, own in means.states.items()}
        if "percent_change" in self._steps[rows.level].stage.statistics:
            mean = np.where(states[VALUES] == 0, np.nan, states[VALUES])
            states[VALUES] = 100 * (rows.states[VALUES] - mean) / abs(mean)
        else:
            np.subtract(rows.states[VALUES], states[VALUES], out=states[VALUES])
        if COVER in rows.states:
            states[COVER] = np.minimum(rows.states[COVER], states.get(COVER, 1))
        if rows.level + 1 == len(self._steps):
            canonical(states[VALUES])
        return rows._replace(level=rows.level + 1, states=states)

    def _slid(self, held: Partial, takes: Ints | None = None) -> Partial:
        """Passes on the results of the whole windows. Returns the inputs that others still need.

        An input is in one place at a time, so only one holder finishes a window. `takes` has each
        input's row of the states, if those are not its own.
        """
        step, aggregator = self._steps[held.level], self._aggregators[held.level]
        size, count, rows = step.stage.window, len(held.firsts), dict(held.states)
        takes = np.arange(count) if takes is None else takes
        done = np.zeros(count, bool) | rows.pop(DONE, np.zeros(1)).ravel().astype(bool)
        at, windows = step.windows_among(held.firsts)
        at, windows = at[~done[at]], windows[~done[at]]
        most = max(1, COPIED_VALUES // size // rows[VALUES][0, 0].size)

        def results_at(part: Ints) -> States:
            places = (part[:, None] + np.arange(size)).ravel()
            own, starts = takes[places], np.arange(0, len(places), size)
            factors = step.factors_of(held.firsts[places]) if step.factors else {}
            return aggregator.sum_in_place(rows, own, starts, factors) or aggregator.compute(
                {name: states[:, own] for name, states in rows.items()}, starts, factors
            )

        with np.errstate(all="ignore"):
            running = {} if step.factors else aggregator.running_sums(rows, takes, at)
            most = len(at) if running else most
            for part in (slice(first, first + most) for first in range(0, len(at), most)):
                results, ones = running or results_at(at[part]), np.ones_like(at[part])
                self.add(
                    self._folded(
                        Partial(held.level + 1, held.columns, windows[part], ones, results)
                    )
                )
        done[at], owed = True, held.counts - step.windows_finished(at, count)
        left = np.flatnonzero(owed)
        states = {name: own[:, takes[left]] for name, own in rows.items()}
        states[DONE] = done[left].astype(np.float64).reshape(1, -1, 1, 1)
        return Partial(held.level, held.columns, held.firsts[left], owed[left], states)

    def _fold_cells(self, rows: Partial) -> Partial:
        assert self.ground
        regions, (start, stop) = len(self.ground.areas), rows.columns
        if rows.columns not in self._entries:
            self._entries[rows.columns] = entries_of(self.ground.segments, regions, start, stop)
        aggregator, entries = self._aggregators[rows.level], self._entries[rows.columns]
        states = fold_cells(aggregator, rows.states[VALUES][0], entries)
        if SLACK in rows.states:
            states[SLACK] = rows.states[SLACK]
        return Partial(rows.level, (0, regions), rows.firsts, rows.counts * (stop - start), states)

    def _group_starts(self, partial: Partial) -> Ints:
        """Which of these states, in order, cannot merge with the one before."""
        groups = self._steps[partial.level].groups_of(partial.firsts)
        apart = groups[1:] != groups[:-1]
        if self._aggregators[partial.level].needs_order:
            apart |= partial.firsts[1:] != (partial.firsts + partial.counts)[:-1]
        return np.flatnonzero(np.append(True, apart))

    def _settle(self, level: int, waiting: list[Partial]) -> None:
        step, aggregator = self._steps[level], self._aggregators[level]
        if step.stage.window:
            return self.add(self._slid(_in_order(waiting)))
        if aggregator.keeps_inputs:
            bare = _in_order([each._replace(states={}) for each in waiting])
            if not self._are_whole(step, bare.firsts, bare.counts).any():
                self._waiting[level] += waiting  # Joining them each time would be quadratic.
                return
        held = _in_order(waiting)
        if not aggregator.keeps_inputs:
            starts = self._group_starts(held)
            states = aggregator.merge(held.states, starts, held.counts)
            counts = np.add.reduceat(held.counts, starts)
            held = Partial(level, held.columns, held.firsts[starts], counts, states)
        whole = self._are_whole(step, held.firsts, held.counts)
        if not whole.all():
            self.add(held.take(~whole))
        if whole.any():
            self.add(self._folded(self._finished(held.take(whole))))

    def _are_whole(self, step: GroupedStage, firsts: Ints, counts: Ints) -> Flags:
        """For states in order, whether their groups have all their inputs."""
        if step.stage.over == "area":
            assert self.ground
            return counts == self.ground.columns
        groups = step.groups_of(firsts) - step.first_group
        starts = changes(groups)
        due = step.starts[groups[starts] + 1] - step.starts[groups[starts]]
        return (np.add.reduceat(counts, starts) == due).repeat(lengths_from(starts, len(groups)))

    def _finished(self, whole: Partial) -> Partial:
        step, aggregator = self._steps[whole.level], self._aggregators[whole.level]
        groups = step.groups_of(whole.firsts)
        if aggregator.keeps_inputs:
            groups, starts = np.unique(groups, return_index=True)
            factors = step.factors_of(whole.firsts)
            inputs = np.add.reduceat(whole.counts, starts)
            rows = aggregator.compute(whole.states, starts, factors, inputs)
            if RESULT in factors:
                results = factors[RESULT].astype(np.int64)
                groups = results[changes(results)]
                rows = {name: own[:, groups >= 0] for name, own in rows.items()}
                groups = groups[groups >= 0]
        else:
            rows = aggregator.finish(whole.states, whole.counts)
        if step.stage.over == "area":
            assert self.ground
            if SLACK in whole.states:  # The means of boxes are yet to be subtracted.
                rows[SLACK] = whole.states[SLACK]
            had, areas = total_weight(whole.states), self.ground.areas
            if (had != areas).any():
                cover = np.where(had == areas, 1, had / areas).min(1, keepdims=True)
                rows[COVER] = np.broadcast_to(cover, (1, len(groups), *cover.shape[1:]))
        return Partial(whole.level + 1, whole.columns, groups, np.ones_like(groups), rows)


def side_by_side(parts: list[Partial], order: Ints | None = None) -> Partial:
    """Of the same inputs, and of adjoining columns. `order` has the place that each goes to."""
    start, stop = min(part.columns[0] for part in parts), max(part.columns[1] for part in parts)
    states = {}
    for name in dict.fromkeys(name for part in parts for name in part.states):
        having = [part for part in parts if name in part.states]
        shape = np.max([part.states[name].shape[:3] for part in having], axis=0)
        states[name] = np.full((*shape, stop - start), float(name == COVER))
        for part in having:
            own, places = part.states[name], slice(part.columns[0] - start, part.columns[1] - start)
            states[name][: len(own), ..., places if order is None else order[places]] = own
    if DONE in states:
        states[DONE] = parts[0].states[DONE]
    return parts[0]._replace(columns=(start, stop), states=states)


def _in_order(partials: list[Partial]) -> Partial:
    """As one, sorted by input."""
    one, *others = partials = sorted(partials, key=lambda each: each.firsts[0])
    if others:
        one = one._replace(
            firsts=np.concatenate([each.firsts for each in partials]),
            counts=np.concatenate([each.counts for each in partials]),
            states=one.states and joined([each.states for each in partials]),
        )
    firsts = one.firsts
    return one.take(firsts.argsort(kind="stable")) if (firsts[1:] < firsts[:-1]).any() else one


def _by_columns(partials: list[Partial]) -> Iterator[list[Partial]]:
    """Cut wherever any of them ends, so that those in a list have the same columns."""
    edges = sorted({edge for each in partials for edge in each.columns})
    alike: dict[Columns, list[Partial]] = {}
    for each in partials:
        own = edges[edges.index(each.columns[0]) : edges.index(each.columns[1]) + 1]
        for columns in pairwise(own):
            alike.setdefault(columns, []).append(each if len(own) == 2 else each.narrowed(*columns))
    return iter(alike.values())
