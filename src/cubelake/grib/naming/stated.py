"""Fields that state their own keys and names, so that ecCodes' tables have no say in them.

Such a field is a GRIB2 message of centre 255, whose section 2 is MARK and a Statement as JSON.
Its reference time counts in its own calendar, and is the start of its period if it has one.
Nothing in section 2 changes along a series, which keeps naming quick and sealed fields small.
"""

import contextlib
import re
from struct import Struct

import msgspec

from cubelake.errors import BadGrib, BadRequest
from cubelake.grib.messages.sections import Sections, fields_of, message_length, signed
from cubelake.grib.naming.overrides import Overrides
from cubelake.grib.naming.steps import forecast_time
from cubelake.model.arrays import Buffer
from cubelake.model.field import CELL_METHODS, GRID_FILE_KEY, Variable
from cubelake.model.run_names import simulation_name

MARK = b"cubelake 1\n"
NO_CENTRE = b"\x00\xff"
REFERENCE_TIME, REFERENCE_TIME_AT = Struct(">H5B"), 12  # in section 1
LONGEST_STATEMENT = 16_384
INSTANT = "point"  # as a cell method

_STEP_TYPES = {
    INSTANT: "instant",
    "mean": "avg",
    "sum": "sum",
    "maximum": "max",
    "minimum": "min",
    "standard_deviation": "sd",
}
_START, _CENTRE_AT = re.compile(b"GRIB"), 21
_COMMENT = re.compile(r"\([^()]*\)")
_METHOD_OVER_TIME = re.compile(r"\btime:\s*(?:\w+:\s*)*+([a-z_]+)")
_PERIOD = re.compile(r"[1-9][0-9]{0,8}[hms]|[1-9][0-9]{0,3}(mo|y)")


class Statement(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    name: str  # It gives the key `param`.
    keys: dict[str, str] = {}  # as `--set` takes them, with `calendar`, and `timespan` for a period
    long_name: str = ""
    units: str = ""
    standard_name: str = ""
    cell_methods: str = ""  # as in CF, with time called `time`
    is_constant: bool = False  # It has no time, as orography has none.
    is_forecast: bool = False  # Its step is the forecast time of section 4.

    def variable(self, gridspec: str, overrides: tuple[tuple[str, str], ...] = ()) -> Variable:
        """Raises BadRequest unless it names a field."""
        given = self.overridden(overrides)
        if GRID_FILE_KEY in given.keys or given.keys["param"].replace(".", "").isdigit():
            raise BadRequest(f"{self.name!r} would be taken for a field that GRIB's tables name")
        key = {"param": given.keys["param"], "gridspec": gridspec}
        name = self.name if key["param"] == self.name.lower() else key["param"]
        names = name, self.long_name, self.units, self.standard_name, self._step_type
        return given.variable(Variable(key, self.axes, *names))

    @property
    def axes(self) -> tuple[str, ...]:
        return () if self.is_constant else ("date", "time", "step")[: 2 + self.is_forecast]

    def overridden(self, overrides: tuple[tuple[str, str], ...]) -> Overrides:
        return Overrides.parse([*self.keys.items(), ("param", self.name), *overrides])

    @property
    def _step_type(self) -> str:
        method = INSTANT if self.is_constant else method_over_time(self.cell_methods)
        return _STEP_TYPES.get(method, method) + CELL_METHODS + self.cell_methods


def method_over_time(cell_methods: str) -> str:
    """Of several, the last is the one over the field's own period."""
    return [INSTANT, *_METHOD_OVER_TIME.findall(_COMMENT.sub("", cell_methods.lower()))][-1]


def check_complete(variable: Variable) -> None:
    """Raises BadRequest if neither the statement nor `--set` has given what the lake must know."""
    name = variable.short_name
    if not simulation_name(variable):
        raise BadRequest(f"nothing names the run of {name}: give a key, as in `--set model=NAME`")
    needs_period = variable.own_step_type != "instant" or "timespan" in variable.key
    if needs_period and not _PERIOD.fullmatch(variable.key.get("timespan", "")):
        raise BadRequest(
            f"{name} is a statistic over time, and nothing says over how long: give its time"
            " bounds, or a length, as in `--set timespan=24h` or `--set timespan=1mo`"
        )


def is_stated(field: Sections) -> bool:
    return field.local[5 : 5 + len(MARK)] == MARK and field.identification[5:7] == NO_CENTRE


def holds_stated(messages: Buffer) -> bool:
    """Whether any of these messages is, up to the first that cannot be read."""
    rest = memoryview(messages)
    with contextlib.suppress(BadGrib):
        while (found := _START.search(rest)) and (size := message_length(rest[found.start() :])):
            message, rest = rest[found.start() :][:size], rest[found.start() + size :]
            if message[_CENTRE_AT:][:2] == NO_CENTRE and any(map(is_stated, fields_of(message))):
                return True
    return False


def read_statement(field: Sections) -> Statement:
    if len(field.local) > LONGEST_STATEMENT:
        raise BadGrib(f"the keys and names in section 2 may take {LONGEST_STATEMENT:,} bytes")
    try:
        return msgspec.json.decode(field.local[5 + len(MARK) :], type=Statement)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise BadGrib(f"the keys and names in section 2 cannot be read: {error}") from None


def step_of(field: Sections) -> int:
    if len(field.product) < 22:
        raise BadGrib("section 4 is too short to hold a forecast's step")
    return forecast_time(signed(field.product[18:22]), field.product[17])


def reference_time(field: Sections) -> tuple[int, ...]:
    return REFERENCE_TIME.unpack_from(field.identification, REFERENCE_TIME_AT)
