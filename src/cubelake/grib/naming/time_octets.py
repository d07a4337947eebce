"""Reads a field's time straight from its bytes, and blanks it to leave what names the variable."""

from collections.abc import Iterable
from hashlib import sha256
from struct import Struct
from typing import NamedTuple

from cubelake.grib.codes import Handle
from cubelake.grib.messages.sections import (
    Sections,
    cells_told_by_data,
    only_field,
    signed,
    without_values,
)
from cubelake.grib.naming.steps import (
    GRIB1_INSTANTS,
    GRIB1_PERIODS,
    UnknownTime,
    forecast_time,
    grib1_steps,
)
from cubelake.grib.naming.times import is_stale, valid_timestamp
from cubelake.model.arrays import Buffer
from cubelake.model.calendars import GREGORIAN, Calendar

Span = tuple[int, int]  # offset and length

_REFERENCE_TIME = Struct(">H5B")
_GRIB1_BLANKS = ((12, 8), (21, 4), (26, 2))  # time and step, counts and century, decimal scale
_GRIB2_BLANKS = {
    "hoursAfterDataCutoff": 3,
    "indicatorOfUnitForForecastTime": 5,
    "yearOfEndOfOverallTimeInterval": 7,
    "numberOfMissingInStatisticalProcess": 4,
}
_TWO_OCTET_STEP = 44  # the one product template whose forecastTime may be short
_LENGTH_AFTER_END = 15  # octets from the end of a period to its length


class Clock(NamedTuple):
    when: tuple[int, ...]  # year, month, day, hour, minute, second
    start: int  # the step, or the start of the period, in seconds
    signature: bytes  # equal for fields that differ only in their time and values
    whole_months: bool = False  # the message states an end so many months after `when`


class TimeOctets(NamedTuple):
    """Where a product section keeps its time."""

    blanks: tuple[Span, ...]
    step_at: int | None = None  # of GRIB2's unit of time, which the amount follows
    end_at: int | None = None  # of the end of its period
    calendar: Calendar = GREGORIAN

    @classmethod
    def of(cls, handle: Handle, field: Sections, calendar: Calendar = GREGORIAN) -> "TimeOctets":
        if field.edition == 1:
            return cls(_GRIB1_BLANKS, calendar=calendar)
        widths = dict(_GRIB2_BLANKS)
        if handle.integer("productDefinitionTemplateNumber") == _TWO_OCTET_STEP:
            del widths["indicatorOfUnitForForecastTime"]
        blanks = cls.spans(handle, field, widths)
        starts = {width: at for at, width in blanks}
        return cls(blanks, starts.get(5), starts.get(7), calendar)

    @staticmethod
    def spans(handle: Handle, field: Sections, widths: dict[str, int]) -> tuple[Span, ...]:
        """Where those of the keys lie that this product section has."""
        start = handle.integer("offsetSection4" if field.edition == 2 else "offsetSection1") or 0
        found = (((handle.offset(key) or 0) - start, width) for key, width in widths.items())
        return tuple((at, width) for at, width in found if 9 <= at <= len(field.product) - width)

    def read(self, field: Sections) -> Clock:
        try:
            clock = self._read(field)
            if valid_timestamp(clock.when, self.calendar) is not None:
                return clock
        except UnknownTime:
            clock = Clock((1970, 1, 1, 0, 0, 0), 0, b"")
        # Such a time is part of the variable's key, so nothing is blanked.
        whole = field.indicator[6:8], field.identification, field.local, field.product, field.grid
        return clock._replace(signature=sha256(b"".join([clock.signature, *whole])).digest())

    def _read(self, field: Sections) -> Clock:
        product, whole_months = field.product, False
        if field.edition == 1:
            when = (100 * (product[24] - 1) + product[12], *product[13:17], 0)
            unit, _, second, indicator = product[17:21]
            steps = grib1_steps(product)
            plain = indicator in GRIB1_PERIODS or indicator in GRIB1_INSTANTS
            start, spacing = steps.start, None if plain else (second, unit)
            traits = steps[2:], spacing, product[12] == 255, cells_told_by_data(field)
            header: tuple[Buffer, ...] = (repr(traits).encode(),)
        else:
            when = _REFERENCE_TIME.unpack_from(field.identification, 12)
            at, start, period = self.step_at, 0, b""
            if at is not None:
                start = forecast_time(signed(product[at + 1 : at + 5]), product[at])
            if self.end_at is not None:
                end = _REFERENCE_TIME.unpack_from(product, self.end_at)
                whole_months = end[2:] == when[2:] and when[2] <= 28 and not start
                backwards = bytes(product[self.end_at + _LENGTH_AFTER_END :][:1]) >= b"\x80"
                length = _stated_length(when, start, end, backwards, self.calendar)
                period = repr((length, whole_months, start * backwards)).encode()
            rest = field.identification
            yearless = b"y" if when[0] in (0, 65535) else b"-"
            header = (yearless, period, field.indicator[6:8], rest[:12], rest[19:], field.local)
        parts = (b"+" if start else b"0", *header, blanked(product, self.blanks), field.grid)
        return Clock(when, start, sha256(b"".join(parts)).digest(), whole_months)

    def at_another_time(self, field: Sections) -> Sections:
        """The field's header with every part of its date changed, and its step unless that is 0."""
        moved = only_field(bytearray(without_values(field)))
        clock = self.read(field)
        year, month, day, hour, minute, _ = clock.when
        other = month % 12 + 1, (day + 1) % 27 + 2, (hour + 5) % 24, (minute + 7) % 60
        product = moved.product
        if field.edition == 1:
            product[12:17] = bytes([year % 99 + 1, *other])
            if clock.start and max(product[18:20]) < 255:
                product[18] += product[20] != 10
                product[19] += product[20] in (*GRIB1_PERIODS, 10)
        else:
            _REFERENCE_TIME.pack_into(moved.identification, 12, year % 9000 + 1, *other, 11)
            if clock.start and self.step_at is not None:
                product[self.step_at + 4] = product[self.step_at + 4] % 255 + 1
        return moved


def _stated_length(
    when: tuple[int, ...], start: int, end: tuple[int, ...], backwards: bool, calendar: Calendar
) -> int | None:
    reference, stated = valid_timestamp(when, calendar), valid_timestamp(end, calendar)
    if reference is None or stated is None:
        return None
    if is_stale(stated, reference, start) and not backwards:
        return None
    return stated - reference - start


def blanked(section: Buffer, spans: Iterable[Span]) -> bytearray:
    copy = bytearray(section)
    for at, width in spans:
        copy[at : at + width] = bytes(width)
    return copy
