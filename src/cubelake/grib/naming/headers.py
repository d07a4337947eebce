"""Describes fields, asking ecCodes only about the first field of each variable."""

from collections.abc import Hashable, Mapping
from functools import lru_cache
from hashlib import sha256
from threading import Lock
from typing import Any, NamedTuple, TypeVar

from msgspec.structs import replace

from cubelake.errors import BadGrib
from cubelake.grib.isolation import Children
from cubelake.grib.messages.sections import Sections, only_field, without_values
from cubelake.grib.naming.keys import HeaderKeys, read_grid_only, read_identity, read_time_only
from cubelake.grib.naming.overrides import AS_STATED, BY_STEPS, Overrides
from cubelake.grib.naming.stated import is_stated, read_statement, reference_time, step_of
from cubelake.grib.naming.time_octets import TimeOctets
from cubelake.grib.naming.times import base_of
from cubelake.grib.values.packing import read_packing
from cubelake.model.arrays import Buffer
from cubelake.model.calendars import GREGORIAN, Calendar
from cubelake.model.dating import dating_of
from cubelake.model.field import FieldHeader, GridSpec, Packing, Variable
from cubelake.model.run_names import is_operational_forecast, run_name, simulation_name

Value = TypeVar("Value")
Pairs = tuple[tuple[str, str], ...]  # overrides

_reader = Children(
    size=4, time_limit=120, calls_each=100, keys=("paramId", "shortName", "name", "units")
)
start_reader = _reader.start


class _Series(NamedTuple):
    """What all fields with one signature have in common."""

    variable: Variable
    grid: GridSpec
    simulation: str
    named_by_run: bool
    overrides: Overrides
    lead_after_start: int | None  # None without a step axis
    own_axes: tuple[str, ...]  # before the overrides
    follows_clock: bool  # False if only ecCodes can tell the key at another time
    has_two_ends: bool  # and its writer has not said which holds
    stated_calendar: Calendar = GREGORIAN  # before the overrides

    def at(self, base: int, lead: int) -> "_Named":
        if self.overrides.times:
            base, lead = self.overrides.moment(base, lead)
        stream = run_name(self.simulation, base) if self.named_by_run else self.simulation
        return self, stream, base, lead

    def at_reference_time(self, field: Sections) -> "_Named":
        """The date must also be one of the calendar that the field states."""
        when, calendar = reference_time(field), self.overrides.calendar
        if calendar != self.stated_calendar:
            base_of(self.own_axes, when, self.stated_calendar)
        lead = step_of(field) if "step" in self.own_axes else 0
        return self.at(base_of(self.own_axes, when, calendar), lead)


_Named = tuple[_Series, str, int, int]  # with a field's stream, base and lead


class _Ensemble(NamedTuple):
    """Fields whose headers differ only in the member's number."""

    member: int
    series: _Series  # of that member
    proven: bool  # ecCodes has read two members, and found no other difference

    def series_of(self, member: int) -> _Series:
        known = self.series.variable
        variable = replace(known, key=known.key | {"number": str(member)})
        return self.series._replace(variable=variable, simulation=simulation_name(variable))


class HeaderCache:
    """Thread-safe. Each table holds at most `limit` entries, and drops its oldest first."""

    def __init__(self, limit: int = 32768) -> None:
        self._limit = limit
        self._lock = Lock()
        self._layouts: dict[Hashable, TimeOctets] = {}
        self._series: dict[Hashable, _Series] = {}
        self._member_octets: dict[Hashable, int] = {}
        self._ensembles: dict[Hashable, _Ensemble] = {}
        self._variables: dict[Hashable, Variable] = {}
        self._grids: dict[Hashable, GridSpec] = {}

    def __len__(self) -> int:
        return len(self._series)

    def describe(self, message: Buffer, overrides: Mapping[str, Any] = {}) -> FieldHeader:
        """The key, grid and packing of a message that holds one field."""
        field = only_field(message)
        return _header(field, self._identify(field, _pairs(overrides)))

    def describe_stored(self, message: Buffer) -> FieldHeader:
        """As `describe`, for a message that the lake has accepted already."""
        return self.describe(message, {"endoffset": AS_STATED})

    def identify(
        self, header: Buffer, overrides: Mapping[str, Any] = {}
    ) -> tuple[Variable, GridSpec]:
        """Of a message that may lack its values."""
        series = self._identify(only_field(header), _pairs(overrides))[0]
        return series.variable, series.grid

    def recognize(self, message: Buffer, overrides: Mapping[str, Any] = {}) -> FieldHeader | None:
        """As `describe`, but None where that would wait for ecCodes."""
        field = only_field(message)
        _, named = self._recall(field, _pairs(overrides))
        return _header(field, named) if named else None

    def peek(self, message: Buffer, overrides: Mapping[str, Any] = {}) -> tuple[str, int, int]:
        """Only the default stream, base and lead: enough to sort fields into steps."""
        return self._identify(only_field(message), _pairs(overrides))[1:]

    def place(
        self, message: Buffer, overrides: Mapping[str, Any] = {}
    ) -> tuple[Variable, str, int, int]:
        """As `peek`, with the variable first."""
        series, stream, base, lead = self._identify(only_field(message), _pairs(overrides))
        return series.variable, stream, base, lead

    def glance(
        self, message: Buffer, overrides: Mapping[str, Any] = {}
    ) -> tuple[str, int, int] | None:
        """As `peek`, but None where that would wait for ecCodes."""
        _, named = self._recall(only_field(message), _pairs(overrides))
        return named[1:] if named else None

    def _identify(self, field: Sections, pairs: Pairs) -> _Named:
        series, named = self._recall(field, pairs)
        if named:
            return named
        if is_stated(field):
            return self._learn_stated(field, pairs).at_reference_time(field)
        header, calendar = without_values(field), _calendar_in(pairs)
        reading, follows_clock = _reader.call(_study, header, series is None, calendar)
        series = self._learn(field, reading, pairs, follows_clock)
        return series.at(reading.timing.base, reading.timing.lead)

    def _recall(self, field: Sections, pairs: Pairs) -> tuple[_Series | None, _Named | None]:
        if is_stated(field):
            stated = self._series.get(_stated_name(field, pairs))
            return stated, stated and stated.at_reference_time(field)
        series = None
        if layout := self._layouts.get((_shape(field), _calendar_in(pairs))):
            clock = layout.read(field)
            name = clock.signature, layout.step_at, pairs
            series = self._series.get(name)
            if series is None and (series := self._from_other_members(field, layout, pairs)):
                self._keep(self._series, name, series)
        if not (series and series.follows_clock):
            return series, None
        lead = 0 if series.lead_after_start is None else clock.start + series.lead_after_start
        return series, series.at(
            base_of(series.own_axes, clock.when, series.overrides.calendar), lead
        )

    def _learn_stated(self, field: Sections, pairs: Pairs) -> _Series:
        statement, name = read_statement(field), sha256(field.grid).digest()
        if not (grid := self._grids.get(name)):
            grid = self._keep(
                self._grids, name, _reader.call(read_grid_only, without_values(field))
            )
        alone = statement.variable(grid.name)  # Nodes read a stored field without its overrides.
        variable = statement.variable(grid.name, pairs)
        series = _Series(
            variable=variable,
            grid=grid,
            simulation=simulation_name(variable),
            named_by_run=is_operational_forecast(variable),
            overrides=statement.overridden(pairs),
            lead_after_start=None,
            own_axes=statement.axes,
            follows_clock=True,
            has_two_ends=False,
            stated_calendar=alone.calendar,
        )
        return self._keep(self._series, _stated_name(field, pairs), series)

    def _learn(
        self, field: Sections, reading: HeaderKeys, pairs: Pairs, follows_clock: bool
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
            own_axes=axes,
            follows_clock=follows_clock,
            has_two_ends=reading.timing.is_contradicted
            and "endoffset" in variable.key.keys() - overrides.keys.keys(),
        )
        self._keep(self._series, (clock.signature, layout.step_at, pairs), series)
        self._keep(self._layouts, (_shape(field), overrides.calendar), layout)
        if reading.member_at and follows_clock:
            self._keep(self._member_octets, (_shape(field), len(field.product)), reading.member_at)
            self._learn_member(field, layout, pairs, series)
        return series

    def _membership(
        self, field: Sections, layout: TimeOctets, pairs: Pairs
    ) -> tuple[Hashable, int] | None:
        """The field's ensemble and its number there. A control run, 0, has other keys."""
        at = self._member_octets.get((_shape(field), len(field.product)))
        if at is None or not 0 < field.product[at] < 255:
            return None
        anonymous = layout._replace(blanks=(*layout.blanks, (at, 1)))
        return (anonymous.read(field).signature, anonymous, pairs), field.product[at]

    def _learn_member(
        self, field: Sections, layout: TimeOctets, pairs: Pairs, series: _Series
    ) -> None:
        key = series.variable.key
        # Beside `realization`, the number is left out for the one member where they are equal.
        if "realization" not in key and (membership := self._membership(field, layout, pairs)):
            name, member = membership
            other = self._ensembles.get(name)
            if key.get("number") == str(member) and not (other and other.member == member):
                proven = other is not None and other.series_of(member) == series
                self._keep(self._ensembles, name, _Ensemble(member, series, proven))

    def _from_other_members(
        self, field: Sections, layout: TimeOctets, pairs: Pairs
    ) -> _Series | None:
        if membership := self._membership(field, layout, pairs):
            name, member = membership
            if (ensemble := self._ensembles.get(name)) and ensemble.proven:
                return ensemble.series_of(member)
        return None

    def _keep(self, table: dict[Hashable, Value], key: Hashable, value: Value) -> Value:
        """Stores `value` and returns it, or returns the equal one that is stored."""
        with self._lock:
            if table.get(key) != value:
                table[key] = value
            kept = table[key]
            if len(table) > self._limit:
                del table[next(iter(table))]
            return kept


def _pairs(overrides: Mapping[str, Any]) -> Pairs:
    return tuple((key, str(value)) for key, value in overrides.items())


@lru_cache(maxsize=256)
def _calendar_in(pairs: Pairs) -> Calendar:
    return Overrides.parse(pairs).calendar


def _stated_name(field: Sections, pairs: Pairs) -> Hashable:
    return sha256(b"".join([field.local, field.grid])).digest(), pairs


def _header(field: Sections, named: _Named) -> FieldHeader:
    series, stream, base, lead = named
    if series.has_two_ends:
        raise BadGrib(
            f"{series.variable.short_name} states an end of its period that lies"
            f" {series.variable.key['endoffset']} from where its date and steps put it. If a tool"
            f" has changed those, ingest it with `--set endoffset={BY_STEPS}`. If the stated end"
            f" is right, use `--set endoffset={AS_STATED}`"
        )
    packing = read_packing(field, series.grid.size)
    return FieldHeader(series.variable, base, lead, stream, series.grid, packing)


def packing_of(message: Buffer, cells: int) -> Packing:
    return read_packing(only_field(message), cells)


def _shape(field: Sections) -> Hashable:
    product = field.product
    return (product[7], product[8], len(product)) if field.edition == 2 else None


def _study(header: bytes, test_clock: bool, calendar: Calendar) -> tuple[HeaderKeys, bool]:
    field = only_field(header)
    reading = read_identity(field, calendar)
    return reading, test_clock and _follows_clock(field, reading)


def _follows_clock(field: Sections, reading: HeaderKeys) -> bool:
    """Asks ecCodes about the same header at another time, to see whether the bytes predict it.

    They do not for hindcasts or seasonal forecasts, whose MARS keys are worked out from the date.
    """
    layout, now, axes = reading.layout, reading.timing, reading.variable.axes
    if dating_of(reading.variable).months and not layout.read(field).whole_months:
        return False  # How far its stated end is from the calendar's depends on the month.
    try:
        moved = layout.at_another_time(field)
        then, dated = read_time_only(moved, layout.calendar)
        clock, other_clock = layout.read(field), layout.read(moved)
        bases = tuple(base_of(axes, own.when, layout.calendar) for own in (clock, other_clock))
    except BadGrib:
        return False
    if "step" in axes:
        in_step = then.lead - now.lead == other_clock.start - clock.start
    else:
        in_step = not clock.start  # else the step may be folded into the date
    return in_step and dated == reading.dated and bases == (now.base, then.base)


_shared = HeaderCache()
describe = _shared.describe
describe_stored = _shared.describe_stored
glance = _shared.glance
identify = _shared.identify
peek = _shared.peek
place = _shared.place
recognize = _shared.recognize
