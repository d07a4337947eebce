"""A Result along the axes that CoverageJSON has: parameter, member, level, time and cell."""

from collections import Counter
from collections.abc import Iterator
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from cubelake.client.export.cube import Cube
from cubelake.client.export.labels import place_labels, refuse_infinity, shared_keys, varying_keys
from cubelake.client.result import Result
from cubelake.client.results.ordering import natural
from cubelake.client.results.series import BLOCK_VALUES, Series
from cubelake.errors import BadRequest
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.model.calendars import GREGORIAN
from cubelake.model.field import FROM_START
from cubelake.query.parse.spelling import timespan_text

GEOGRAPHIC = {"type": "GeographicCRS", "id": "http://www.opengis.net/def/crs/OGC/1.3/CRS84"}
OWN_AXES = ("number", "levelist", "gridspec")


class GridLevel(NamedTuple):
    """One level of one grid. The surface has the level ""."""

    level: str
    grid: str

    @property
    def height(self) -> float | int:
        return as_number(self.level)


def as_number(text: str) -> float | int:
    value = natural(text)[1]
    return int(value) if value.is_integer() else value


class Arrangement:
    """Any other key that varies goes into the parameter's name, as in `2t_icon`."""

    NAMED_IF_OVERLAPPING: tuple[str, ...] = ()

    def __init__(self, result: Result) -> None:
        refuse_infinity(series := result.series())
        self._cube = Cube(series, runs_apart=True)
        self.time = self._cube.time
        if self.time.calendar != GREGORIAN:
            raise BadRequest(
                f"CoverageJSON's readers take its times for Gregorian, and these are in the"
                f" calendar {self.time.calendar}. Ask for NetCDF, CSV or JSON"
            )
        self._labels = {"id" if k == "id" else "label": v for k, v in place_labels(result).items()}
        self.keys = {k: v for k, v in shared_keys(series).items() if k not in ("param", *OWN_AXES)}
        stages = series[0].reduced.stages if series and series[0].reduced else ()
        self._utc_offset = next((stage.utc_offset for stage, _ in stages if stage.utc_offset), 0)
        if self._utc_offset:
            self.keys["utc_offset"] = f"{self._utc_offset / 3600:+g}"
        self.numbers = sorted({each.key.get("number", "") for each in series}, key=natural)
        self.grids = {each.key["gridspec"]: each for each in series}
        apart = self.grids.items() if result.takes_valid_cells else ()
        self._distances = {grid: result.distance_km(each) for grid, each in apart}
        self.layers = sorted(set(map(_layer, series)), key=lambda at: (at.grid, natural(at.level)))
        self.variables = self._name_variables(series)
        self._members: dict[tuple[str, str, GridLevel], list[tuple[Series, Ints]]] = {}
        for name, own in self.variables.items():
            for each in own:
                place = name, each.key.get("number", ""), _layer(each)
                self._members.setdefault(place, []).append((each, self.time.positions(each)))

    @cached_property
    def valid(self) -> np.ndarray:
        return self.time.valid.ravel()

    def zoned(self, times: np.ndarray) -> Any:
        """The times as they are to be written. Those of a statistic may be local."""
        if not self._utc_offset:
            return times
        hours, minutes = divmod(abs(self._utc_offset) // 60, 60)
        zone = f"{'-+'[self._utc_offset > 0]}{hours:02}:{minutes:02}"
        return [time + zone for time in np.datetime_as_string(times, "s").tolist()]

    @cached_property
    def held(self) -> Flags:
        """Along the time axis: whether any field is there. Runs need not have the same steps."""
        held = np.zeros(self.time.size, bool)
        for members in self._members.values():
            for _, positions in members:
                held[positions] = True
        return held

    def runs(self) -> list[slice]:
        """The stretches of the time axis that are each one series: a forecast, or everything."""
        length = len(self.time.leads) if len(self.time.leads) > 1 else self.time.size
        return [slice(at, at + length) for at in range(0, self.time.size, length)]

    def base(self, position: int) -> np.datetime64:
        return np.datetime64(self.time.bases.item(position // len(self.time.leads)), "s")

    def hours(self, position: int) -> float | int:
        seconds = self.time.leads.item(position % len(self.time.leads))
        return seconds / 3600 if seconds % 3600 else seconds // 3600

    def cells(self, layer: GridLevel) -> int:
        return len(self.grids[layer.grid].latitude)

    def labels(self, grid: str, point: int) -> dict[str, str | float]:
        """The name and the id of a point or region, as far as it has them, and any distance."""
        labels: dict[str, str | float] = {name: own[point] for name, own in self._labels.items()}
        if grid in self._distances:
            labels["distance_km"] = self._distances[grid].item(point)
        return labels

    @cached_property
    def has_several_labels(self) -> bool:
        counts = [*map(len, self._labels.values()), *map(len, self._distances.values())]
        return max(counts, default=0) > 1

    def holds(self, name: str, number: str, layer: GridLevel) -> bool:
        return (name, number, layer) in self._members

    def read(self, name: str, number: str, layer: GridLevel, when: slice) -> Floats:
        """[time, cell], with NaN where the answer has no field."""
        shape = when.stop - when.start, self.cells(layer)
        block = None
        for series, positions in self._members.get((name, number, layer), ()):
            start, stop = np.searchsorted(positions, [when.start, when.stop]).tolist()
            if stop - start == shape[0]:
                return series.read(start, stop)
            if stop > start:
                block = np.full(shape, np.nan) if block is None else block
                block[positions[start:stop] - when.start] = series.read(start, stop)
        return np.broadcast_to(np.nan, shape) if block is None else block

    def at_times(
        self, name: str, number: str, layer: GridLevel, when: slice, times: Ints
    ) -> Floats:
        """Each cell's value at its own time: a field's stamp, or the time that `valid` goes by."""
        values, block = np.full(len(times), np.nan), self.read(name, number, layer, when)
        for series, positions in self._members.get((name, number, layer), ()):
            chosen_by = series.as_shown(series.meaning.dating.valid_times(series.moments))
            own = (positions >= when.start) & (positions < when.stop)
            for seconds in series.seconds, chosen_by:
                rows = dict(zip(seconds[own].tolist(), positions[own] - when.start, strict=True))
                cells = np.flatnonzero(np.isin(times, seconds[own]))
                values[cells] = block[np.array([rows[at] for at in times[cells]], int), cells]
        return values

    def across(self, name: str, number: str, layers: list[GridLevel], when: slice) -> Floats:
        """[time, the cells of each layer in turn]"""
        return np.hstack([self.read(name, number, layer, when) for layer in layers])

    def stretches(self, layers: list[GridLevel], within: slice | None = None) -> Iterator[slice]:
        """The time axis, in fragments small enough to hold."""
        start, stop, _ = (within or slice(None)).indices(self.time.size)
        length = max(1, BLOCK_VALUES // sum(map(self.cells, layers)))
        return (slice(at, min(at + length, stop)) for at in range(start, stop, length))

    def rows(
        self, names: list[str], number: str, layers: list[GridLevel]
    ) -> Iterator[tuple[int, dict[str, Floats]]]:
        """Each position in time, with a row of `across` for each name."""
        for when in self.stretches(layers):
            blocks = {name: self.across(name, number, layers, when) for name in names}
            for row, position in enumerate(range(when.start, when.stop)):
                yield position, {name: block[row] for name, block in blocks.items()}

    def layers_of(self, grid: str) -> list[GridLevel]:
        return [layer for layer in self.layers if layer.grid == grid]

    def _name_variables(self, series: list[Series]) -> dict[str, list[Series]]:
        by_param: dict[tuple[str, str], list[Series]] = {}
        for each in series:  # A reduction can give one param several names.
            by_param.setdefault((each.name, each.key["param"]), []).append(each)
        namesakes = Counter(name for name, _ in by_param)
        variables: dict[str, list[Series]] = {}
        for (short, param), own in by_param.items():
            stem = short if namesakes[short] == 1 else f"{short}_{param}"
            telling = [key for key in varying_keys(own) if self._tells_apart(key, own)]
            for each in own:
                name = "_".join([stem, *(each.key.get(key, "none") for key in telling)])
                variables.setdefault(name, []).append(each)
        return variables

    def _tells_apart(self, key: str, own: list[Series]) -> bool:
        if key in self.NAMED_IF_OVERLAPPING or (key == "timespan" and len(_periods(own)) < 2):
            return self._cube.overlap(own, key)
        return key not in OWN_AXES


def _periods(variable: list[Series]) -> set[str | None]:
    """The lengths of its fields' periods. Step 0 of a total from the start of a run has none."""
    lengths = set[str | None]()
    for each in variable:
        if (timespan := each.key.get("timespan")) == FROM_START:
            lengths.update(map(timespan_text, set(each.moments.lead.tolist()) - {0}))
        else:
            lengths.add(timespan)
    return lengths


def _layer(series: Series) -> GridLevel:
    return GridLevel(series.key.get("levelist", ""), series.key["gridspec"])


def describe_range(values: Any, shape: list[int], axes: list[str]) -> dict[str, Any]:
    kind = {"type": "NdArray", "dataType": "float"}
    return kind | {"shape": shape, "axisNames": axes, "values": values}


def describe_tuples(coordinates: list[str], rows: Any) -> dict[str, Any]:
    return {"dataType": "tuple", "coordinates": coordinates, "values": rows}
