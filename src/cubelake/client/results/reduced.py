"""Series of reduced values. The groups that span sites are finished here."""

from dataclasses import dataclass, replace
from itertools import accumulate, pairwise
from math import prod

import numpy as np

from cubelake.client.results.ledger import Fragment
from cubelake.client.results.memory import Budget
from cubelake.client.results.regions import Region, SentQuery
from cubelake.client.results.series import Series, in_order, labels_of, places_in
from cubelake.client.results.statistics import Reduced
from cubelake.errors import TooLarge, Unavailable
from cubelake.geometry.blending import Blender
from cubelake.model.arrays import Buffer, Floats, Ints
from cubelake.model.measures import measure_of
from cubelake.model.reduction import MEMBER_KEYS, Branch, Stage, branches
from cubelake.protocol.answer import Basis, Blend, Cells, Partials
from cubelake.reductions import wire
from cubelake.reductions.aggregator import COVER, VALUES
from cubelake.reductions.cascade import Cascade, Ground, Partial
from cubelake.reductions.planning import Flow, plan_reduction
from cubelake.reductions.planning.portions import band_of
from cubelake.reductions.planning.tracks import InputSeries

CHUNK_VALUES = 1 << 21  # that go through a stage of the client's own at a time


@dataclass(slots=True)
class _Rows:
    """The results of one series."""

    values: Floats  # [branch, row, column]
    cover: Floats | None  # [row, region], unless it is all 1


class _Results:
    """Those of one flow, as they arrive."""

    def __init__(self, flow: Flow, width: int, budget: Budget, ground: Ground | None) -> None:
        program = replace(flow.program, ground=ground)
        count = len(branches((*program.earlier, *(step.stage for step in program.steps))))
        self._flow, self.cascade = flow, Cascade(program)
        self._firsts = [0, *accumulate(len(track.times) for track in flow.outputs)]
        rows = self._firsts[-1]
        self.values = budget.matrix(count * rows, width).reshape(count, rows, width)
        self._cover: Floats | None = None
        self._filled = 0

    def settle(self) -> None:
        self.cascade.settle()
        for done in self.cascade.take_results():
            self._write(done)

    def by_track(self) -> dict[InputSeries, _Rows]:
        if self._filled != self.values[0].size:
            raise Unavailable("the answer lacks part of a result")
        found = {}
        for track, start in zip(self._flow.outputs, self._firsts, strict=False):
            rows = slice(start, start + len(track.times))
            cover = None if self._cover is None else self._cover[rows]
            found[track] = _Rows(self.values[:, rows], cover)
        return found

    def as_means(self) -> Partial:
        states = {VALUES: self.values.swapaxes(0, 1)[None]}
        states |= {} if self._cover is None else {COVER: self._cover[None, :, None]}
        _, rows, width = self.values.shape
        return Partial(0, (0, width), np.arange(rows), np.ones(rows, np.int64), states)

    def _write(self, done: Partial) -> None:
        columns = slice(*done.columns)
        self.values[:, done.firsts, columns] = done.states[VALUES][0].swapaxes(0, 1)
        self._filled += len(done.firsts) * (columns.stop - columns.start)
        if COVER in done.states:
            if self._cover is None:
                self._cover = np.ones(self.values.shape[1:])
            self._cover[done.firsts, columns] = done.states[COVER][0, :, 0]


class ReducedAssembly:
    def __init__(
        self, basis: Basis, cells: dict[str, Cells], budget: Budget, most_values: int | None = None
    ) -> None:
        """`most_values` bounds what the stages that are left to this process begin with."""
        self._most_values = most_values
        self.basis, self._cells, self._budget = basis, cells, budget
        self._plan = plan_reduction(basis)
        for own in cells.values():
            if own.blend and not own.blend.places.latitude:
                _locate(own.blend.places)
        self._reach = {g: (own, s.site) for s in basis.site_results for g, own in s.reach.items()}
        self._results: dict[int, _Results] = {}
        self._grounds: dict[str, Ground] = {}  # by grid, where an area is reduced here
        self._fields, self._all_fields = 0, sum(len(f.leaves) for f in self._plan.distributed)

    @property
    def size(self) -> int:
        """The values of the answer, once points are repeated as asked."""
        return sum(
            prod(len(stage.statistics) for stage in stages) * self._values_in(track)
            for track, stages in self._plan.results.items()
        )

    def check_inputs(self) -> None:
        """Fields that are interpolated here all arrive before they are reduced."""
        if self._blends_here:
            self._check_inputs(interpolated=not self._is_linear)

    def _check_inputs(self, *, interpolated: bool) -> None:
        tracks = [track for flow in self._plan.distributed for track in flow.outputs]
        values = sum(len(track.times) * self._reach[track.grid][0].columns for track in tracks)
        if interpolated:
            values = max(values, sum(map(self._values_in, tracks)))
        if self._most_values is not None and values > self._most_values:
            raise TooLarge(
                f"this statistic is taken from {values:,} values at the gateway, and the limit is"
                f" {self._most_values:,}: ask for fewer places or dates, or use the Python client"
            )

    @property
    def _is_linear(self) -> bool:
        stages = [step.stage for flow in self._plan.local for step in flow.program.steps]
        return self._blends_here and not self.basis.points and all(map(_is_linear, stages))

    @property
    def _blends_here(self) -> bool:
        return self.basis.reduction.blended and not self.basis.reduction.at_sites

    @property
    def progress(self) -> tuple[int, int]:
        return self._fields, self._all_fields

    def add(self, frame: Partials, body: Buffer) -> None:
        results = self._results_of(frame.flow)
        if frame.ground:
            grid = self._plan.distributed[frame.flow].grid
            results.cascade.ground = self._grounds[grid] = wire.unpack_ground(frame.ground)
        results.cascade.means = wire.unpack_means(frame.means)
        for partial in wire.decode(frame.heads, body):
            results.cascade.add(partial)
        results.settle()
        self._fields += frame.fields

    def series(self, asked: SentQuery) -> list[Series]:
        rows: dict[InputSeries, _Rows] = {}
        for number, flow in enumerate(self._plan.distributed):
            rows |= self._spread_out(flow, self._results_of(number).by_track())
        if not (interpolates_last := self._may_interpolate_last(rows)):
            if self._blends_here:
                self._check_inputs(interpolated=True)
            self._interpolate(rows)
        for flow in self._plan.local:
            results = self._run(flow, [rows.pop(track) for track in flow.inputs])
            rows |= self._spread_out(flow, results.by_track())
        if interpolates_last:
            self._interpolate(rows)
        regions: dict[str, Region] = {}
        if area := self.basis.reduction.area:
            for grid, (reach, site) in self._reach.items():
                assert reach.grid
                regions[grid] = Region(asked, area, reach.grid, site, reach.grid_file)
        found = [
            series
            for track in self._plan.results
            for series in self._labelled(track, rows[track], regions.get(track.grid))
        ]
        return sorted(found, key=lambda series: series.rank)

    def _values_in(self, track: InputSeries) -> int:
        cells = self._cells.get(track.grid)
        return len(track.times) * max(
            len(self._order(track.grid)), places_in(cells) if cells else 0
        )

    def _results_of(self, number: int) -> _Results:
        if number not in self._results:
            flow = self._plan.distributed[number]
            reach = self._reach[flow.grid][0]
            width = reach.regions if flow.over_area else reach.columns
            self._results[number] = _Results(flow, width, self._budget, None)
        return self._results[number]

    def _order(self, grid: str) -> Ints:
        """The column of each point, cell or region."""
        reach, cells = self._reach[grid][0], self._cells.get(grid)
        if cells and cells.order is not None:
            return np.frombuffer(cells.order, "<i8")
        return np.arange(reach.regions or reach.columns)

    def _spread_out(self, flow: Flow, rows: dict[InputSeries, _Rows]) -> dict[InputSeries, _Rows]:
        """Gives the rows of all grids the same columns, and the same measure of cover."""
        shares = self._reach[flow.grid][0].shares
        for own in rows.values():
            if self.basis.points and flow.inputs[0].parts:
                own.values = in_order(own.values, self._order(flow.grid))
            if shares and flow.over_area:
                cover = np.ones(own.values.shape[1:]) if own.cover is None else own.cover
                own.cover = cover * np.frombuffer(shares)
        return rows

    def _may_interpolate_last(self, rows: dict[InputSeries, _Rows]) -> bool:
        """Whether that gives the same but for rounding, from fewer cells than there are places."""
        if not self._is_linear:
            return False
        for track, own in rows.items():
            cells, absent = self._cells.get(track.grid), np.isnan(own.values)
            if not (cells and cells.blend and own.values.shape[2] < cells.blend.places.count):
                return False
            # A missing cell passes its weight on, so it must be missing at all times.
            has_same_weights = (absent == absent[:, :1]).all() and not np.isinf(own.values).any()
            if track.meaning.quantity == "direction" or not has_same_weights:
                return False
        return True

    def _interpolate(self, rows: dict[InputSeries, _Rows]) -> None:
        for track, own in rows.items():
            if (cells := self._cells.get(track.grid)) and cells.blend:
                own.values = self._interpolated(own.values, cells.blend, track)
                if own.cover is not None:
                    placed = self._interpolated(own.cover[None], cells.blend, track)
                    own.cover = np.nan_to_num(placed[0], copy=False)

    def _interpolated(self, values: Floats, blend: Blend, track: InputSeries) -> Floats:
        blender = Blender.of(blend, track.variable, track.meaning.quantity)
        flat = values.reshape(-1, values.shape[2])
        out = self._budget.matrix(len(flat), blend.places.count)
        step = 1 + CHUNK_VALUES // max(flat.shape[1], out.shape[1])
        for start in range(0, len(flat), step):
            out[start : start + step] = blender(flat[start : start + step])
        return out.reshape(*values.shape[:2], -1)

    def _run(self, flow: Flow, inputs: list[_Rows]) -> _Results:
        means = self._run(flow.baseline, inputs).as_means() if flow.baseline else None
        (count, _, width), rows = inputs[0].values.shape, sum(o.values.shape[1] for o in inputs)
        values = inputs[0].values
        if inputs[1:]:
            values = self._budget.matrix(count * rows, width).reshape(count, rows, width)
            np.concatenate([own.values for own in inputs], axis=1, out=values)
        cover = None
        if any(own.cover is not None for own in inputs):
            ones = np.ones(width)
            cover = np.concatenate(
                [
                    np.broadcast_to(ones if o.cover is None else o.cover, o.values.shape[1:])
                    for o in inputs
                ]
            )
        ground = self._grounds[flow.grid] if flow.over_area else None
        results = _Results(flow, len(ground.areas) if ground else width, self._budget, ground)
        results.cascade.means = means
        for first, stop in pairwise([*range(0, width, band_of(flow, width)), width]):
            step = 1 + CHUNK_VALUES // (count * (stop - first))
            for start in range(0, len(flow.leaves), step):
                leaves = flow.leaves[start : start + step]
                states = {VALUES: values[:, leaves, first:stop].swapaxes(0, 1)[None]}
                states |= {} if cover is None else {COVER: cover[None, leaves, None, first:stop]}
                results.cascade.feed(start + np.arange(len(leaves)), (first, stop), states)
                results.settle()
        return results

    def _labelled(self, track: InputSeries, rows: _Rows, region: Region | None) -> list[Series]:
        reduction, order, share = self.basis.reduction, np.arange(len(track.times)), None
        times = track.times[order]  # A copy, since the plan may serve other answers.
        marked = any(stage.over in ("time", *MEMBER_KEYS) for stage in reduction.stages)
        facts = (times.steps, times.whole) if marked else (None, None)
        bounds = (times.begin, times.end) if reduction.first_period else None
        if region or reduction.stages[0].makes_boxes:
            share = np.broadcast_to(
                1.0 if rows.cover is None else rows.cover, rows.values.shape[1:]
            )
        ways, found = branches(self._plan.results[track]), []
        for at in sorted(range(len(ways)), key=lambda at: _as_asked(ways[at])):
            fragment = Fragment(
                track.variable, "", times.moments, order, rows.values[at], self._cells_of(track)
            )
            measure = measure_of(track.variable, track.meaning, ways[at], track.per)
            stages = tuple(own for own in ways[at] if not own[0].makes_boxes)
            reduced = Reduced(stages, track.meaning, measure, region, share, bounds, *facts)
            series = Series([fragment], None, reduced)
            series.sites = sorted(track.sites)
            found.append(series)
        return found

    def _cells_of(self, track: InputSeries) -> Cells | None:
        cells = self._cells.get(track.grid)
        if cells is None or cells.order is None:
            return cells
        order = self._order(track.grid)
        names = "index", "latitude", "longitude"
        index, north, east = (labels_of(cells, name, "<i8")[order].tobytes() for name in names)
        return Cells(len(order), index, north, east)


def _locate(places: Cells) -> None:
    """A site sends only the numbers of a map's places."""
    from cubelake.geometry.selection import grids

    assert places.grid
    found = grids.get(places.grid).at(np.frombuffer(places.index, "<i8"))
    places.latitude, places.longitude = found.latitude.tobytes(), found.longitude.tobytes()


def _is_linear(stage: Stage) -> bool:
    adds_up = {*stage.statistics} <= {"mean", "sum", "total"}
    return stage.over == "time" and adds_up and not stage.from_zero


def _as_asked(way: Branch) -> list[int]:
    return [stage.statistics.index(name) for stage, name in way]
