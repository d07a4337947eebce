"""Describes fields, asking ecCodes only about the first field of each variable."""

from collections.abc import Hashable, Mapping
from contextlib import suppress
from threading import Lock
from typing import Any, NamedTuple, TypeVar

from cubelake.errors import BadGrib
from cubelake.grib.keys import Reading, read_identity, read_time_only
from cubelake.grib.overrides import Overrides
from cubelake.grib.packing import read_packing
from cubelake.grib.sections import Buffer, Sections, only_field
from cubelake.grib.streams import is_operational_forecast, simulation_name
from cubelake.grib.time_octets import Layout
from cubelake.grib.times import base_of
from cubelake.model.field import FieldHeader, GridSpec, Variable
from cubelake.model.moments import time_key

Axes = tuple[str, ...]
Value = TypeVar("Value")


class _Series(NamedTuple):
    """What all fields with one signature have in common."""

    variable: Variable
    grid: GridSpec
    simulation: str
    named_by_run: bool
    overrides: Overrides
    lead_after_start: int | None  # None without a step axis
    clock_axes: Axes | None  # the parts of the clock that make `base`; None if only ecCodes knows


class HeaderCache:
    """Thread-safe. Each table holds at most `limit` entries, and drops its oldest first."""

    def __init__(self, limit: int = 32768) -> None:
        self._limit = limit
        self._lock = Lock()
        self._layouts: dict[Hashable, Layout] = {}
        self._series: dict[Hashable, _Series] = {}
        self._variables: dict[Hashable, Variable] = {}
        self._grids: dict[Hashable, GridSpec] = {}

    def __len__(self) -> int:
        return len(self._series)

    def describe(self, message: Buffer, overrides: Mapping[str, Any] = {}) -> FieldHeader:
        """The key, grid and packing of a message that holds one field."""
        field = only_field(message)
        series, stream, base, lead = self._identify(field, overrides)
        packing = read_packing(field, series.grid.size)
        return FieldHeader(series.variable, base, lead, stream, series.grid, packing)

    def peek(self, message: Buffer, overrides: Mapping[str, Any] = {}) -> tuple[str, int, int]:
        """Only the default stream, base and lead: enough to sort fields into steps."""
        return self._identify(only_field(message), overrides)[1:]

    def _identify(
        self, field: Sections, overrides: Mapping[str, Any]
    ) -> tuple[_Series, str, int, int]:
        pairs = tuple((key, str(value)) for key, value in overrides.items())
        series = None
        if layout := self._layouts.get(_shape(field)):
            clock = layout.read(field)
            series = self._series.get((clock.signature, layout.step_at, pairs))
        if series and series.clock_axes is not None:
            base = base_of(series.clock_axes, clock.when)
            lead = 0 if series.lead_after_start is None else clock.start + series.lead_after_start
        else:
            reading = read_identity(field)
            base, lead = reading.timing.base, reading.timing.lead
            series = self._learn(field, reading, pairs, worth_testing=series is None)
        if series.overrides.times:
            base, lead = series.overrides.moment(base, lead)
        stream = series.simulation
        if series.named_by_run:
            stream += "_" + "-".join(time_key(("date", "time"), base, 0).values())
        return series, stream, base, lead

    def _learn(
        self,
        field: Sections,
        reading: Reading,
        pairs: tuple[tuple[str, str], ...],
        worth_testing: bool,
    ) -> _Series:
        overrides = Overrides.parse(pairs)
        variable = overrides.variable(reading.variable)
        layout, axes = reading.layout, reading.variable.axes
        clock = layout.read(field)
        names = variable.short_name, variable.long_name, variable.units, variable.step_type
        series = _Series(
            variable=self._keep(self._variables, (variable.identity, names), variable),
            grid=self._keep(self._grids, reading.grid.name, reading.grid),
            simulation=simulation_name(variable),
            named_by_run=is_operational_forecast(variable),
            overrides=overrides,
            lead_after_start=reading.timing.lead - clock.start if "step" in axes else None,
            clock_axes=_clock_axes(field, reading) if worth_testing else None,
        )
        self._keep(self._series, (clock.signature, layout.step_at, pairs), series)
        self._keep(self._layouts, _shape(field), layout)
        return series

    def _keep(self, table: dict[Hashable, Value], key: Hashable, value: Value) -> Value:
        """Stores `value` and returns it, or returns the equal one that is stored."""
        with self._lock:
            if table.get(key) != value:
                table[key] = value
            kept = table[key]
            if len(table) > self._limit:
                del table[next(iter(table))]
            return kept


def _shape(field: Sections) -> Hashable:
    product = field.product
    return (product[7], product[8], len(product)) if field.edition == 2 else None


def _clock_axes(field: Sections, reading: Reading) -> Axes | None:
    """Asks ecCodes about the same header at another time, to see whether the bytes predict it.

    They do not for hindcasts or seasonal forecasts, whose MARS keys are worked out from the date.
    """
    layout, axes = reading.layout, reading.variable.axes
    by_month = ("year", "month", *(axis for axis in axes if axis == "time"))  # dated the 1st
    with suppress(BadGrib):
        moved = layout.at_another_time(field)
        now, (then, dated) = reading.timing, read_time_only(moved)
        clock, other_clock = layout.read(field), layout.read(moved)
        if dated != reading.dated:
            return None
        if "step" in axes and then.lead - now.lead != other_clock.start - clock.start:
            return None
        for guess in axes, by_month:
            bases = base_of(guess, clock.when), base_of(guess, other_clock.when)
            if bases == (now.base, then.base):
                return guess
    return None


_shared = HeaderCache()
describe = _shared.describe
peek = _shared.peek
