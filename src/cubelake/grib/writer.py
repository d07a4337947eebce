"""Writes arrays as fields that state their own keys. `naming/stated.py` describes the form."""

from collections.abc import Mapping
from datetime import UTC
from functools import lru_cache
from struct import pack
from typing import Any

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from cubelake.errors import BadRequest
from cubelake.grib.codes import library, new_message
from cubelake.grib.messages.sections import NO_BITMAP, join_grib2, only_field, unsigned
from cubelake.grib.naming.stated import MARK, NO_CENTRE, REFERENCE_TIME, Statement
from cubelake.model.calendars import BY_NAME, CALENDAR_KEY, DAY, add_months, months_of
from cubelake.query.parse.spelling import timespan_text

Time = Any  # a datetime, a cftime.datetime or a numpy.datetime64

_INDICATOR = b"GRIB\xff\xff\xff\x02"
# Template 4.0 at step 0, with its parameter, process and level coded as missing.
_PRODUCT = bytes(4) + b"\xff" * 8 + b"\x01" + bytes(4) + b"\xff" * 12
_IEEE = 4
_NO_TIME = 1970, 1, 1, 0, 0, 0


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
        self._statements: dict[str | None, bytes] = {}  # section 2, by the length of the period

    def field(self, values: ArrayLike, time: Time | None, end: Time | None = None) -> bytes:
        """`values` are in the grid's order, and NaN or masked where a cell has none.

        A mean or the like covers the period from `time` to `end`. A constant has no `time`.
        """
        start = _NO_TIME if time is None else self._parts(time)
        timespan = "" if end is None else self._timespan(start, self._parts(end))
        self._seconds(start)
        identification = NO_CENTRE + bytes([0, 0, 4, 0, 1]) + REFERENCE_TIME.pack(*start)
        return join_grib2(
            _INDICATOR,
            _section(1, identification + b"\xff\xff"),
            self._stated(None if time is None else timespan),
            self._grid,
            _section(4, _PRODUCT),
            *_packed(self._cells(values)),
        )

    def _stated(self, timespan: str | None) -> bytes:
        """`timespan` is empty for an instant, and None for a constant."""
        if timespan not in self._statements:
            keys = self._statement.keys | ({"timespan": timespan} if timespan else {})
            own = msgspec.structs.replace(self._statement, keys=keys, is_constant=timespan is None)
            self._statements[timespan] = _section(
                2, MARK + msgspec.json.encode(own, order="sorted")
            )
        return self._statements[timespan]

    def _parts(self, time: Time) -> tuple[int, ...]:
        if isinstance(time, np.datetime64):
            time = time.astype("M8[us]").item()
        if not hasattr(time, "microsecond") or time.microsecond:
            raise BadRequest(f"{time!r} is not a date and time in whole seconds")
        if BY_NAME.get(getattr(time, "calendar", ""), self._calendar) != self._calendar:
            raise BadRequest(f"{time} is in the calendar {time.calendar}, and not {self._calendar}")
        time = time.astimezone(UTC) if time.tzinfo else time
        return time.year, time.month, time.day, time.hour, time.minute, time.second

    def _seconds(self, parts: tuple[int, ...]) -> int:
        year, month, day, hour, minute, second = parts
        try:
            return self._calendar.day(year, month, day) * DAY + hour * 3600 + minute * 60 + second
        except ValueError as error:
            raise BadRequest(str(error)) from None

    def _timespan(self, start: tuple[int, ...], end: tuple[int, ...]) -> str:
        """A period from the first of a month to the first of another counts in months."""
        bounds = np.array([self._seconds(start), self._seconds(end)])
        if bounds[0] >= bounds[1]:
            raise BadRequest(f"a period of {self._statement.name} does not end after it starts")
        months = int(np.ptp(months_of(bounds // DAY))) if start[2] == 1 else 0
        if months and add_months(bounds[:1], months)[0] == bounds[1]:
            return f"{months}mo" if months % 12 else f"{months // 12}y"
        return timespan_text(int(bounds[1] - bounds[0]))

    def _cells(self, values: ArrayLike) -> NDArray[np.floating]:
        """As float32 wherever that holds every value exactly, since it seals to far less."""
        given: Any = np.ma.asanyarray(values).ravel()
        size = unsigned(self._grid[6:10])
        if given.dtype.kind not in "fiub" or given.size != size:
            raise BadRequest(
                f"a field of {self._statement.name} is {size:,} numbers, and not"
                f" {given.size:,} values of the type {given.dtype}"
            )
        if given.dtype.kind == "f" and given.dtype.itemsize <= 4:
            return given.astype(np.float32, copy=False).filled(np.nan)
        wide = given.astype(np.float64, copy=False).filled(np.nan)
        with np.errstate(over="ignore"):
            narrow = wide.astype(np.float32)
        return narrow if np.array_equal(narrow, wide, equal_nan=True) else wide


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
