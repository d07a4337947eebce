"""CoverageJSON as the OGC standard has it: x is longitude, from -180 to 180."""

from collections.abc import Callable, Iterator
from itertools import accumulate, pairwise
from typing import Any

import msgspec
import numpy as np

from cubelake.client.export.labels import shared_keys
from cubelake.client.export.lazy_json import Chained, encoded
from cubelake.client.result import Result
from cubelake.frontends.conversion.orders import Crop
from cubelake.frontends.covjson.layout import (
    GEOGRAPHIC,
    Arrangement,
    GridLevel,
    describe_range,
    describe_tuples,
)
from cubelake.geometry import is_points
from cubelake.model.field import Variable

Json = dict[str, Any]
REFERENCING = [
    {"coordinates": ["x", "y"], "system": GEOGRAPHIC},
    {"coordinates": ["t"], "system": {"type": "TemporalRS", "calendar": "Gregorian"}},
]
LEVELS = {"type": "VerticalCRS", "description": {"en": "MARS levelist, in the levtype's units"}}


def collection(result: Result, crop: Crop) -> Json:
    head = {
        "type": "CoverageCollection",
        "cubelake:partial": result.partial,
        "cubelake:missing": msgspec.to_builtins(result.missing),
        "cubelake:inferred": result.inferred,
        "cubelake:unheard": result.unheard,
        "cubelake:filled_in": result.filled_in,
    } | ({"cubelake:credits": result.credits} if result.credits else {})
    if not len(result):
        return head | {"coverages": []}
    writer = _Coverages(result)
    layout = writer.layout
    levels = {layer.level for layer in layout.layers} - {""}
    if crop.lines:
        kind, coverages = "Trajectory", writer.trajectories(crop)
    elif not (result.regions or (result.feature is not None and is_points(result.feature))):
        kind = "MultiPoint" if layout.time.size == 1 else "MultiPointSeries"
        coverages = writer.areas()
    elif _is_profile(result, layout):
        kind, coverages = "VerticalProfile", writer.profiles()
    else:
        kind, coverages = "PointSeries", writer.point_series()
    return head | {
        "domainType": kind,
        "referencing": REFERENCING + [{"coordinates": ["z"], "system": LEVELS}] * bool(levels),
        "parameters": {
            name: describe_parameter(name, own[0].variable) | {"mars:metadata": shared_keys(own)}
            for name, own in layout.variables.items()
        },
        "coverages": coverages,
    }


def describe_parameter(name: str, variable: Variable) -> Json:
    label = {"en": variable.long_name or name}
    observed: Json = {"label": label}
    if variable.standard_name:
        observed["id"] = f"http://vocab.nerc.ac.uk/standard_name/{variable.standard_name}/"
    unit = {"unit": {"symbol": variable.units.replace("**", "")}} if variable.units else {}
    return {"type": "Parameter", "label": label, "observedProperty": observed} | unit


def _is_profile(result: Result, layout: Arrangement) -> bool:
    asked = getattr(result.feature, "kind", None) == "verticalprofile"
    at_one_time = layout.time.size == 1 and len(layout.layers) > len(layout.grids)
    return (asked or at_one_time) and all(layer.level for layer in layout.layers)


class _Coverages:
    def __init__(self, result: Result) -> None:
        self.layout = Arrangement(result)

    def point_series(self) -> Iterator[Json]:
        layout = self.layout
        for run in layout.runs():
            held = layout.held[run]
            t = {"t": encoded({"values": layout.zoned(layout.valid[run][held])})}
            for number, layers, names in self._parts([[layer] for layer in layout.layers]):
                [layer] = layers
                blocks = {name: layout.read(name, number, layer, run)[held] for name in names}
                about, z = self._about(number, layers, run), _z(layers)
                for point, (label, place) in enumerate(self._points(layer)):
                    ranges = {name: _along("t", block[:, point]) for name, block in blocks.items()}
                    yield _coverage("PointSeries", about | label, place | z | t, ranges)

    def profiles(self) -> Iterator[Json]:
        layout = self.layout
        for number, layers, names in self._parts(list(map(layout.layers_of, layout.grids))):
            points = list(self._points(layers[0]))
            for position, rows in layout.rows(names, number, layers):
                if not layout.held[position]:
                    continue
                when = slice(position, position + 1)
                about = self._about(number, layers, when)
                axes = _z(layers) | {"t": {"values": layout.zoned(layout.valid[when])}}
                for at, (label, place) in enumerate(points):
                    ranges = {n: _along("z", row[at :: len(points)]) for n, row in rows.items()}
                    yield _coverage("VerticalProfile", about | label, place | axes, ranges)

    def areas(self) -> Iterator[Json]:
        layout = self.layout
        on_levels = [layer for layer in layout.layers if layer.level]
        groups = [[layer for layer in layout.layers if not layer.level], on_levels]
        for number, layers, names in self._parts(groups):
            # QGIS reads only x and y in a tuple, so a single level is named in the metadata.
            coordinates = ["x", "y", "z"][: 2 + (len({layer.level for layer in layers}) > 1)]
            cells = np.concatenate(list(map(self._cells, layers)))[:, : len(coordinates)]
            composite = {"composite": encoded(describe_tuples(coordinates, cells))}
            for run in layout.runs():
                about = self._about(number, layers, run)
                times = layout.zoned(layout.valid[run][layout.held[run]])
                values = {name: self._joined(name, number, layers, run) for name in names}
                if layout.time.size == 1:  # and it misreads a MultiPoint that has a `t` axis
                    ranges = {
                        n: describe_range(v, [len(cells)], ["composite"]) for n, v in values.items()
                    }
                    yield _coverage(
                        "MultiPoint", about | {"valid_time": times[0]}, composite, ranges
                    )
                else:
                    shape, axes = [len(times), len(cells)], ["t", "composite"]
                    ranges = {n: describe_range(v, shape, axes) for n, v in values.items()}
                    t = {"t": {"values": times}}
                    yield _coverage("MultiPointSeries", about, composite | t, ranges)

    def trajectories(self, crop: Crop) -> Iterator[Json]:
        """A path without times of its own is repeated for each time, and likewise for levels."""
        layout = self.layout
        lines = [slice(*ends) for ends in pairwise(accumulate(crop.lines, initial=0))]
        by_grid = list(map(layout.layers_of, layout.grids))
        groups = by_grid if crop.levels else [[layer] for layer in layout.layers]
        coordinates = ["t", "x", "y", "z"] if crop.levels else ["t", "x", "y"]
        for number, layers, names in self._parts(groups):
            for run, tuples, values in self._journeys(crop, number, layers, names):
                about, z = self._about(number, layers, run), {} if crop.levels else _z(layers)
                for line in lines:
                    axes = {"composite": describe_tuples(coordinates, tuples[line])}
                    ranges = {n: _along("composite", own[line]) for n, own in values.items()}
                    yield _coverage("Trajectory", about, axes | z, ranges)

    def _journeys(
        self, crop: Crop, number: str, layers: list[GridLevel], names: list[str]
    ) -> Iterator[tuple[slice, list[tuple], dict[str, np.ndarray]]]:
        """Each pass along the path: its run, and each vertex's coordinates and values."""
        layout = self.layout
        x, y, heights = self._cells(layers[0]).T
        if crop.levels:
            heights = np.array(crop.levels, float)
        places = [axis.tolist() for axis in ((x, y, heights) if crop.levels else (x, y))]
        own_levels = [heights == layer.height for layer in layers]

        def vertices(timetable: np.ndarray) -> list[tuple]:
            times = np.broadcast_to(timetable, len(x))
            stamps = np.datetime_as_string(times, timezone="UTC").tolist()
            stamps = layout.zoned(times) if "utc_offset" in layout.keys else stamps
            return list(zip(stamps, *places, strict=True))

        def on_own_levels(read: Callable[..., np.ndarray], *when: object) -> dict[str, np.ndarray]:
            by_level = {name: [read(name, number, at, *when) for at in layers] for name in names}
            return {name: np.select(own_levels, own, np.nan) for name, own in by_level.items()}

        for run in layout.runs():
            if crop.times:
                times = np.array(crop.times)
                yield (
                    run,
                    vertices(times.astype("M8[s]")),
                    on_own_levels(layout.at_times, run, times),
                )
                continue
            blocks = on_own_levels(layout.read, run)
            for row in np.flatnonzero(layout.held[run]):
                values = {name: block[row] for name, block in blocks.items()}
                yield run, vertices(layout.valid[run][row]), values

    def _parts(
        self, groups: list[list[GridLevel]]
    ) -> Iterator[tuple[str, list[GridLevel], list[str]]]:
        """Each member and group of layers that holds something, with its parameters."""
        layout = self.layout
        for layers in groups:
            for number in layout.numbers:
                names = [
                    name
                    for name in layout.variables
                    if any(layout.holds(name, number, layer) for layer in layers)
                ]
                if names:
                    yield number, layers, names

    def _joined(self, name: str, number: str, layers: list[GridLevel], run: slice) -> Chained:
        layout = self.layout
        blocks = (
            layout.across(name, number, layers, when)[layout.held[when]]
            for when in layout.stretches(layers, run)
        )
        return Chained(block.ravel() for block in blocks if len(block))

    def _about(self, number: str, layers: list[GridLevel], when: slice) -> Json:
        layout = self.layout
        about: Json = dict(layout.keys)
        if number:
            about["number"] = number
        if len(levels := {layer.level for layer in layers}) == 1 and layers[0].level:
            [about["levelist"]] = levels
        if layout.time.forecast and layout.base(when.start) == layout.base(when.stop - 1):
            about["reference_time"] = layout.base(when.start)
        return about

    def _cells(self, layer: GridLevel) -> np.ndarray:
        """Rows of x, y and z."""
        grid = self.layout.grids[layer.grid]
        x = np.where(grid.longitude > 180, grid.longitude - 360, grid.longitude)
        return np.column_stack(np.broadcast_arrays(x, grid.latitude, layer.height))

    def _points(self, layer: GridLevel) -> Iterator[tuple[Json, Json]]:
        for point, (x, y, _) in enumerate(self._cells(layer).tolist()):
            yield (
                self.layout.labels(layer.grid, point),
                {"x": {"values": [x]}, "y": {"values": [y]}},
            )


def _z(layers: list[GridLevel]) -> Json:
    return {"z": {"values": [layer.height for layer in layers]}} if layers[0].level else {}


def _along(axis: str, values: np.ndarray) -> Json:
    return describe_range(values, [len(values)], [axis])


def _coverage(kind: str, about: Json, axes: Json, ranges: Json) -> Json:
    domain = {"type": "Domain", "domainType": kind, "axes": axes}
    return {"type": "Coverage", "mars:metadata": about, "domain": domain, "ranges": ranges}
