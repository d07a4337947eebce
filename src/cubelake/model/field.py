"""What is known of one field: its key, its grid and its packing."""

from collections.abc import Mapping
from sys import intern
from typing import Any, Literal

import msgspec

from cubelake.model.calendars import BY_NAME, CALENDAR_KEY, GREGORIAN, Calendar
from cubelake.model.moments import time_key

# Keys that tell fields apart but may change along one series, so a request may
# leave them out unless two of their values are stored for the same moment.
SOFT_KEYS = (
    "gridspec",
    "timespan",
    "startoffset",
    "endoffset",
    "components",
    "timeoffset",
    "restated",
)
RESTATED_KEY = "restated"  # set by a writer, to give a CF variable other units or methods
TIME_OFFSET_KEY = "timeoffset"  # where in a period a CF file has its time
# Fields with this key hold a grid file. Only a request that gives the key sees them.
GRID_FILE_KEY = "gridfile"
GRID_STREAM_PREFIX = "grid-"  # and a gridspec name the stream of a grid file
# Holds a date or step that cannot be put on the calendar. Such fields can only be downloaded.
UNDATED_KEY, UNDATED_AXES = "undated", ()
# Ends the `step_type` of a statistic over successive runs, whose period starts at its step.
ACROSS_RUNS = "-across-runs"
# In the `step_type` of a field that states its own names, this is followed by its `cell_methods`.
CELL_METHODS = "; cf "
FROM_START = "fs"  # the timespan of a period that starts at step 0

Identity = tuple[tuple[tuple[str, str], ...], tuple[str, ...]]


class Variable(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """A field's key without its time. The key always has `param` and `gridspec`."""

    key: dict[str, str]
    axes: tuple[str, ...]  # the TIME_AXES that complete the key, in that order
    short_name: str = ""
    long_name: str = ""
    units: str = ""
    standard_name: str = ""  # CF, where there is one
    step_type: str = "instant"

    @property
    def identity(self) -> Identity:
        return tuple(sorted(self.key.items())), self.axes

    @property
    def calendar(self) -> Calendar:
        return calendar_of_key(self.key)

    @property
    def own_step_type(self) -> str:
        return self.step_type.partition(CELL_METHODS)[0]

    @property
    def cell_methods(self) -> str | None:
        """None unless its names are those that its writer gave it by the CF conventions."""
        _, is_stated, methods = self.step_type.partition(CELL_METHODS)
        return methods if is_stated else None

    def with_shared_texts(self) -> "Variable":
        """An equal one that takes a third of the memory, among many."""
        key = dict(zip(map(intern, self.key), map(intern, self.key.values()), strict=True))
        texts = map(intern, msgspec.structs.astuple(self)[2:])
        return Variable(key, (*map(intern, self.axes),), *texts)

    def key_at(self, base: int, lead: int) -> dict[str, str]:
        return self.key | time_key(self.axes, base, lead)


class GridSpec(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Enough to place every cell. Equal names mean equal cells in equal storage order."""

    name: str  # the `gridspec` key
    kind: str  # ecCodes' gridType
    size: int  # cells; 0 for spectral fields
    parameters: dict[str, Any] = {}


class Packing(msgspec.Struct, frozen=True):
    """Where a message keeps its values. Only ecCodes decodes the kind `other`."""

    kind: Literal["simple", "ccsds", "floats", "doubles", "other"]
    cells: int
    count: int = 0  # packed values: the cells that are present
    bits: int = 0
    reference: float = 0.0
    binary_scale: int = 0
    decimal_scale: int = 0
    data_offset: int = 0
    data_length: int = 0
    bitmap_offset: int = -1  # -1 without a bitmap
    ccsds_flags: int = 0
    ccsds_block_size: int = 0
    ccsds_rsi: int = 0


class FieldHeader(msgspec.Struct, frozen=True):
    variable: Variable
    base: int
    lead: int
    stream: str  # the default stream name, from the simulation's keys
    grid: GridSpec
    packing: Packing


def calendar_of_key(key: Mapping[str, str]) -> Calendar:
    return BY_NAME.get(key.get(CALENDAR_KEY, ""), GREGORIAN)


def key_for(calendar: Calendar) -> dict[str, str]:
    return {} if calendar == GREGORIAN else {CALENDAR_KEY: calendar.name}


def key_text(key: dict[str, str]) -> str:
    return ",".join(f"{name}={value}" for name, value in key.items())
