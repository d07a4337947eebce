"""Writes arrays as fields that state their own keys. `naming/stated.py` describes the form."""

from collections.abc import Mapping
from datetime import UTC
from functools import lru_cache
from struct import pack
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike, NDArray

from cubelake.errors import BadRequest
from cubelake.grib.codes import library, new_message
from cubelake.grib.messages.sections import NO_BITMAP, join_grib2, only_field, unsigned
from cubelake.grib.naming.stated import MARK, NO_CENTRE, REFERENCE_TIME, Statement
from cubelake.model.arrays import Ints
from cubelake.model.calendars import (
    BY_NAME,
    CALENDAR_KEY,
    DAY,
    add_months,
    date_of,
    month_starts,
    months_of,
)
from cubelake.model.dating import END, MIDDLE
from cubelake.model.field import TIME_OFFSET_KEY
from cubelake.query.parse.spelling import LONGEST_STEP, timespan_text

Time = Any  # a datetime, a cftime.datetime or a numpy.datetime64

_INDICATOR = b"GRIB\xff\xff\xff\x02"
_IEEE = 4
_HOURS, _SECONDS = 1, 13  # GRIB's units of time


class When(NamedTuple):
    start: int | None = None  # None for a constant
    timespan: str = ""  # of a period
    timeoffset: str = ""  # where in the period its writer dates it, unless that is its start
    step: int | None = None  # of a forecast, in seconds


class Whens(NamedTuple):
    """Many times, as arrays."""

    starts: Ints
    kinds: list[When]  # all but the start
    which: Ints  # each time's kind

    def at(self, place: int) -> When:
        return When(int(self.starts[place]), *self.kinds[self.which[place]][1:])


def periods_between(starts: Ints, ends: Ints, stamps: Ints) -> Whens:
    """A period from the first of a month to the first of another counts in months."""
    if (ends <= starts).any():
        raise BadRequest("a period does not end after it starts")
    months = months_of(ends // DAY) - months_of(starts // DAY)
    months *= (starts - month_starts(starts) < DAY) & (add_months(starts, months) == ends)
    places = {"": starts, MIDDLE: (starts + ends) // 2, END: ends}
    shared = next((name for name, times in places.items() if (times == stamps).all()), None)

    def kind(count: int, seconds: int, offset: int) -> When:
        in_months = f"{count}mo" if count % 12 else f"{count // 12}y"
        place = timespan_text(offset) * bool(offset) if shared is None else shared
        return When(None, in_months if count else timespan_text(seconds), place)

    shapes = np.column_stack([months, ends - starts, stamps - starts])
    distinct, which = np.unique(shapes, axis=0, return_inverse=True)
    return Whens(starts, [kind(*own) for own in distinct.tolist()], which.ravel())


class FieldWriter:
    """Makes the fields of one variable at one level, for `ingest` or a step's `put`.

    `grid` has ecCodes' keys in the order in which they are to be set. Unless it is a rectangle or
    HEALPix, it needs `numberOfDataPoints`. `keys` name the run and the level, as `--set` would.
    The names, `cell_methods` and `calendar` are those of CF.
    """

    def __init__(
        self,
        name: str,
        grid: Mapping[str, int | float | str],
        keys: Mapping[str, object],
        *,
        calendar: str = "proleptic_gregorian",
        units: str = "",
        long_name: str = "",
        standard_name: str = "",
        cell_methods: str = "",
    ) -> None:
        given = {CALENDAR_KEY: calendar} | {key: str(value) for key, value in keys.items()}
        self._statement = Statement(name, given, long_name, units, standard_name, cell_methods)
        self._calendar = self._statement.overridden(()).calendar
        self._grid = _grid_section(tuple(grid.items()))
        self._statements: dict[object, bytes] = {}  # section 2, for each kind of time

    def field(self, values: ArrayLike, time: Time | None, end: Time | None = None) -> bytes:
        """`values` are in the grid's order, and NaN or masked where a cell has none.

        A mean or the like covers the period from `time` to `end`. A constant has no `time`.
        """
        start = None if time is None else self._seconds(time)
        if start is None or end is None:
            return self.field_at(values, When(start))
        starts, ends = np.array([[start], [self._seconds(end)]])
        return self.field_at(values, periods_between(starts, ends, starts).at(0))

    def field_at(self, values: ArrayLike, when: When) -> bytes:
        day, time = divmod(when.start or 0, DAY)
        start = REFERENCE_TIME.pack(*date_of(day), time // 3600, time // 60 % 60, time % 60)
        return join_grib2(
            _INDICATOR,
            _section(1, NO_CENTRE + bytes([0, 0, 4, 0, 1]) + start + b"\xff\xff"),
            self._stated(when),
            self._grid,
            _product(when.step or 0),
            *_packed(self._cells(values)),
        )

    def _stated(self, when: When) -> bytes:
        kind = when.start is None, when.step is not None, when.timespan, when.timeoffset
        if kind not in self._statements:
            periods = {"timespan": when.timespan, TIME_OFFSET_KEY: when.timeoffset}
            keys = self._statement.keys | {name: text for name, text in periods.items() if text}
            own = replace(self._statement, keys=keys, is_constant=kind[0], is_forecast=kind[1])
            self._statements[kind] = _section(2, MARK + msgspec.json.encode(own, order="sorted"))
        return self._statements[kind]

    def _seconds(self, time: Time) -> int:
        if isinstance(time, np.datetime64):
            time = time.astype("M8[us]").item()
        if not hasattr(time, "microsecond") or time.microsecond:
            raise BadRequest(f"{time!r} is not a date and time in whole seconds")
        if BY_NAME.get(getattr(time, "calendar", ""), self._calendar) != self._calendar:
            raise BadRequest(f"{time} is in the calendar {time.calendar}, and not {self._calendar}")
        time = time.astimezone(UTC) if time.tzinfo else time
        try:
            day = self._calendar.day(time.year, time.month, time.day)
        except ValueError as error:
            raise BadRequest(str(error)) from None
        return day * DAY + time.hour * 3600 + time.minute * 60 + time.second

    def _cells(self, values: ArrayLike) -> NDArray[np.floating]:
        """As float32 wherever that holds every value exactly, since it seals to far less."""
        given: Any = np.asanyarray(values).ravel()
        size = unsigned(self._grid[6:10])
        if given.dtype.kind not in "fiub" or given.size != size:
            raise BadRequest(
                f"a field of {self._statement.name} is {size:,} numbers, and not"
                f" {given.size:,} values of the type {given.dtype}"
            )
        if given.dtype.kind == "f" and given.dtype.itemsize <= 4:
            return np.ma.filled(given.astype(np.float32, copy=False), np.nan)
        wide = np.ma.filled(given.astype(np.float64, copy=False), np.nan)
        with np.errstate(over="ignore"):
            narrow = wide.astype(np.float32)
        return narrow if np.array_equal(narrow, wide, equal_nan=True) else wide


@lru_cache(maxsize=1024)
def _product(step: int) -> bytes:
    """Template 4.0, with its parameter, process and level coded as missing."""
    unit, amount = (_SECONDS, step) if step % 3600 else (_HOURS, step // 3600)
    if not (0 <= amount < 2**31 and step <= LONGEST_STEP):
        raise BadRequest(f"a forecast cannot have a step of {step:,} seconds")
    return _section(4, bytes(4) + b"\xff" * 8 + pack(">BI", unit, amount) + b"\xff" * 12)


def _packed(cells: NDArray[np.floating]) -> list[bytes]:
    """Sections 5 to 7. Doubles keep their NaNs, since the kernel reads none with a bitmap."""
    bitmap, width = bytes([NO_BITMAP]), cells.dtype.itemsize
    if width == 4 and not (present := ~np.isnan(cells)).all():
        bitmap, cells = b"\0" + np.packbits(present).tobytes(), cells[present]
    representation = _section(5, pack(">IHB", len(cells), _IEEE, width // 4))
    data = cells.astype(f">f{width}").tobytes()
    return [representation, _section(6, bitmap), pack(">IB", 5 + len(data), 7), data]


def _section(number: int, content: bytes) -> bytes:
    return pack(">IB", 5 + len(content), number) + content


@lru_cache(maxsize=64)
def _grid_section(keys: tuple[tuple[str, int | float | str], ...]) -> bytes:
    with new_message() as handle:
        for key, value in (("tablesVersion", 32), *keys):
            try:
                handle.set(key, value)
            except library().CodesInternalError as error:
                raise BadRequest(f"GRIB has no grid with {key}={value}: {error}") from None
        if "numberOfDataPoints" not in dict(keys):  # ecCodes would count them with the values.
            across, along, nside = (handle.integer(key) or 0 for key in ("Ni", "Nj", "Nside"))
            handle.set("numberOfDataPoints", 12 * nside**2 or across * along)
        return bytes(only_field(library().codes_get_message(handle.raw)).grid)
