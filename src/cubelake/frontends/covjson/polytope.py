"""The dialect that covjsonkit reads: latitude first, and every parameter in every coverage.

covjsonkit keeps only the last coverage at a place, level and member.
Coverages can be twins in that sense: two grids may share a cell, and a field without levels or
members is written with 0 for them. Each twin is given the others' values, so that none is lost.
"""

from collections.abc import Iterator
from functools import cached_property
from typing import Any

import numpy as np

from cubelake.client.export.labels import partial_mark
from cubelake.client.export.lazy_json import encoded
from cubelake.client.result import Result
from cubelake.client.results.ordering import natural
from cubelake.client.results.series import Series
from cubelake.errors import Incomplete
from cubelake.frontends.covjson.layout import (
    GEOGRAPHIC,
    Arrangement,
    GridLevel,
    as_number,
    describe_range,
    describe_tuples,
)
from cubelake.geometry import Trajectory, is_points, on_path
from cubelake.model.arrays import Floats
from cubelake.query import incomplete

Json = dict[str, Any]
MOST_SPREAD = 32  # runs on one axis of time, which takes room by the square of their number
_RUN = {True: "Forecast date", False: "reference_time"}


def collection(result: Result) -> Json:
    if not len(result):  # covjsonkit cannot read a collection without coverages
        message = str(incomplete(result.missing)).rpartition("\n")[0]
        raise Incomplete(f"nothing at all can be delivered: {message}", missing=result.missing)
    writer = _Coverages(result)
    match "position" if result.regions else getattr(result.feature, "kind", None):
        case "timeseries" | "position":
            kind, coverages = "PointSeries", writer.point_series()
        case "verticalprofile":
            kind, coverages = "VerticalProfile", writer.profiles()
        case "trajectory":
            kind, coverages = "Trajectory", writer.trajectories()
        case _:
            kind, coverages = "MultiPoint", writer.areas()
    return {
        "type": "CoverageCollection",
        "domainType": kind,
        "referencing": [
            {"coordinates": ["latitude", "longitude", "levelist"], "system": GEOGRAPHIC}
        ],
        "parameters": {
            name: _parameter(name, own[0]) for name, own in writer.layout.variables.items()
        },
        "coverages": coverages,
    }


def _parameter(name: str, series: Series) -> Json:
    label = {"en": series.variable.long_name or name}
    return {
        "type": "Parameter",
        "description": label,
        "unit": {"symbol": series.variable.units},
        "observedProperty": {"id": name, "label": label},
    }


def _spread(values: np.ndarray, times: np.ndarray, over: np.ndarray | None) -> np.ndarray:
    if over is None:
        return values
    spread = np.full(len(over), np.nan)
    spread[over.searchsorted(times)] = values
    return spread


class _Coverages:
    def __init__(self, result: Result) -> None:
        at_points = result.regions or (result.feature is not None and is_points(result.feature))
        self.layout = layout = PointLayout(result) if at_points else AreaLayout(result)
        self._result = result
        self._names = list(layout.variables)
        # Only `mars:metadata` reaches an xarray user, so the partial mark goes there.
        self._keys = layout.keys | (
            partial_mark(result) if result.partial or result.filled_in else {}
        )

    def point_series(self) -> Iterator[Json]:
        layout = self.layout
        monthly = all("month" in own[0].variable.axes for own in layout.variables.values())
        leads = layout.time.leads
        of_no_one_run = monthly or (len(leads) == 1 and leads[0] and layout.time.size > 1)
        # Given a forecast date, covjsonkit puts the first point's labels on all points, and all
        # runs on one axis of time. So each run is then spread over the times of all.
        are_apart = layout.has_several_labels or len(layout.runs()) > MOST_SPREAD
        has_date = not (of_no_one_run or are_apart)
        shared = np.unique(layout.valid) if has_date and len(layout.runs()) > 1 else None
        for layer in layout.layers:
            for number in layout.numbers:
                for run in layout.runs():
                    own = layout.valid[run]
                    t = {"t": encoded({"values": own if shared is None else shared})}
                    about = {} if of_no_one_run else {_RUN[has_date]: layout.base(run.start)}
                    blocks = {name: layout.read(name, number, layer, run) for name in self._names}
                    for point in range(layout.cells(layer)):
                        axes = self._place(layer.grid, point, [layer.height]) | t
                        values = {k: _spread(v[:, point], own, shared) for k, v in blocks.items()}
                        labels = layout.labels(layer.grid, point)
                        yield self._coverage(number, about | labels, axes, values)

    def profiles(self) -> Iterator[Json]:
        """Every grid gets all levels, since twins must have the same."""
        layout = self.layout
        named = sorted({layer.level for layer in layout.layers}, key=natural)
        for grid in layout.grids:
            layers = [GridLevel(level, grid) for level in named]
            levels, points = [layer.height for layer in layers], layout.cells(layers[0])
            for number, position, rows in self._moments(layers):
                about = {"Forecast date": layout.base(position), "step": layout.hours(position)}
                t = {"t": {"values": [layout.valid[position]]}}
                for point in range(points):
                    values = {name: row[point::points] for name, row in rows.items()}
                    axes = self._place(grid, point, levels) | t
                    labels = layout.labels(grid, point)
                    if layout.has_several_labels:  # covjsonkit would give all the first one's.
                        yield self._coverage(number, about, axes, values) | {
                            "cubelake:point": labels
                        }
                    else:
                        yield self._coverage(number, about | labels, axes, values)

    def areas(self) -> Iterator[Json]:
        layout = self.layout
        composite = encoded(describe_tuples(["x", "y", "z"], self._cells()))
        for number, position, rows in self._moments(layout.layers):
            base = layout.base(position)
            about = {"Forecast date": base, "step": layout.hours(position)}
            axes = {"t": {"values": [base]}, "composite": composite}
            yield self._coverage(number, about, axes, rows)

    def trajectories(self) -> Iterator[Json]:
        """One for each run and member, of the cells that the path sweeps at each step."""
        layout, cells = self.layout, self._cells()
        steps = [layout.hours(position) for position in range(len(layout.time.leads))]
        swept = np.concatenate([self._swept(layer, s) for s in steps for layer in layout.layers])
        table = np.column_stack([np.repeat(steps, len(cells)), np.tile(cells, (len(steps), 1))])
        composite = encoded(describe_tuples(["t", "x", "y", "z"], table[swept]))
        for number in layout.numbers:
            for start in range(0, layout.time.size, len(steps)):
                run = slice(start, start + len(steps))
                values = {
                    name: layout.across(name, number, layout.layers, run).ravel()[swept]
                    for name in self._names
                }
                about = {"Forecast date": layout.base(start)}
                yield self._coverage(number, about, {"composite": composite}, values)

    def _swept(self, layer: GridLevel, step: float) -> np.ndarray:
        path, grid = self._result.feature, self.layout.grids[layer.grid]
        assert isinstance(path, Trajectory)
        level = layer.height if layer.level else None
        return on_path(path, grid.latitude, grid.longitude, levelist=level, step=step)

    def _moments(self, layers: list[GridLevel]) -> Iterator[tuple[str, int, dict[str, np.ndarray]]]:
        for number in self.layout.numbers:
            for position, rows in self.layout.rows(self._names, number, layers):
                yield number, position, rows

    def _cells(self) -> np.ndarray:
        """Rows of latitude, longitude and level."""
        grids = [(self.layout.grids[layer.grid], layer.height) for layer in self.layout.layers]
        columns = [np.broadcast_arrays(g.latitude, g.longitude, level) for g, level in grids]
        return np.concatenate([np.column_stack(own) for own in columns])

    def _place(self, grid: str, point: int, levels: list[float | int]) -> Json:
        cells = self.layout.grids[grid]
        return {
            "latitude": {"values": [cells.latitude.item(point)]},
            "longitude": {"values": [cells.longitude.item(point)]},
            "levelist": {"values": levels},
        }

    def _coverage(self, number: str, about: Json, axes: Json, values: Json) -> Json:
        return {
            "type": "Coverage",
            "mars:metadata": self._keys | {"number": as_number(number)} | about,
            "domain": {"type": "Domain", "axes": axes},
            "ranges": {
                name: describe_range(own, [len(own)], [name]) for name, own in values.items()
            },
        }


class AreaLayout(Arrangement):
    """One coverage holds every level and grid, so only members can be twins."""

    def read(self, name: str, number: str, layer: GridLevel, when: slice) -> Floats:
        if number in ("", "0") and not self.holds(name, number, layer):
            number = "" if number else "0"
        return super().read(name, number, layer, when)


class PointLayout(AreaLayout):
    NAMED_IF_OVERLAPPING = ("gridspec",)

    def read(self, name: str, number: str, layer: GridLevel, when: slice) -> Floats:
        block = super().read(name, number, layer, when)
        for twin in self._at_height[layer.height]:
            if twin != layer:
                columns = self._columns[twin.grid]
                found = np.array([columns.get(place, -1) for place in self._places[layer.grid]])
                theirs = super().read(name, number, twin, when)[:, found]
                block = np.where(np.isnan(block) & (found >= 0), theirs, block)
        return block

    @cached_property
    def _at_height(self) -> dict[float, list[GridLevel]]:
        layers: dict[float, list[GridLevel]] = {}
        for layer in self.layers:
            layers.setdefault(layer.height, []).append(layer)
        return layers

    @cached_property
    def _places(self) -> dict[str, list[tuple[float, float]]]:
        return {
            grid: list(zip(cells.latitude.tolist(), cells.longitude.tolist(), strict=True))
            for grid, cells in self.grids.items()
        }

    @cached_property
    def _columns(self) -> dict[str, dict[tuple[float, float], int]]:
        return {grid: {at: n for n, at in enumerate(own)} for grid, own in self._places.items()}
