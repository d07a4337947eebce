"""What ecCodes says a file holds, without the lake's own code for GRIB, places or times."""

import calendar
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple

import eccodes
import numpy as np

from cubelake.model.arrays import Floats

PROJECTED = ("lambert", "mercator", "polar_stereographic", "albers")
MONTHLY_STREAMS = ("moda", "mnth", "edmo", "edmm", "wamd", "wamo", "ewmo", "ewmm")
_MONTHS_IN_UNIT = {3: 1, 4: 12, 5: 120, 6: 360, 7: 1200}
_MEANS_OF_MANY = ("avgfc", "avgua", "avgia")


class Centres(NamedTuple):
    latitude: Floats
    longitude: Floats


class NoReferee(Exception):
    """ecCodes gives no answer for this field, or is known to give a wrong one."""


class MessageKeys:
    """One message's. What ecCodes lacks or cannot work out reads as None."""

    def __init__(self, message: bytes, handle: Any) -> None:
        self._message, self._handle = message, handle

    def has(self, key: str) -> bool:
        return bool(eccodes.codes_is_defined(self._handle, key))

    def text(self, key: str) -> str | None:
        with suppress(eccodes.CodesInternalError):
            return str(eccodes.codes_get_string(self._handle, key))
        return None

    def integer(self, key: str, default: Any = None) -> Any:
        with suppress(eccodes.CodesInternalError, IndexError):
            value = int(eccodes.codes_get_long_array(self._handle, key)[0])
            return default if value == eccodes.CODES_MISSING_LONG else value
        return default

    def seconds(self, step: str) -> int | None:
        """In whole hours if it is longer than the 32 bits in which ecCodes keeps some steps."""
        hours = self._step_in(step, "h")
        if hours is not None and abs(hours) * 3600 >= 2**31:
            return hours * 3600
        return self._step_in(step, "s")

    def _step_in(self, step: str, unit: str) -> int | None:
        # Setting the unit rewrites the end of the period, so it is done to a copy.
        with _opened(self._message) as copy, suppress(eccodes.CodesInternalError):
            eccodes.codes_set(copy, "stepUnits", unit)
            return int(eccodes.codes_get_long(copy, step))
        return None


@contextmanager
def keys_of(message: bytes) -> Iterator[MessageKeys]:
    with _opened(message) as handle:
        yield MessageKeys(message, handle)


def messages(path: Path) -> list[bytes]:
    """One message for each field."""
    found = []
    with path.open("rb") as file:
        eccodes.codes_grib_multi_support_on()
        try:
            while (handle := eccodes.codes_grib_new_from_file(file)) is not None:
                found.append(eccodes.codes_get_message(handle))
                eccodes.codes_release(handle)
        except eccodes.CodesInternalError as error:
            raise NoReferee(f"ecCodes cannot read the file ({error})") from None
        finally:
            eccodes.codes_grib_multi_support_reset_file(file)
            eccodes.codes_grib_multi_support_off()
    return found


def values(message: bytes) -> Floats:
    with _opened(message) as handle:
        eccodes.codes_set(handle, "missingValue", float("nan"))
        try:
            return eccodes.codes_get_double_array(handle, "values")
        except eccodes.CodesInternalError as error:
            raise NoReferee(f"ecCodes cannot decode the values ({error})") from None


def grid_type(message: bytes) -> str:
    with keys_of(message) as keys:
        return keys.text("gridType") or "an unknown grid"


def centres(message: bytes) -> Centres:
    """Each cell's coordinates, in the order of `values`."""
    with _opened(message) as handle:
        kind = eccodes.codes_get(handle, "gridType")

        def flag(key: str) -> int:
            defined = eccodes.codes_is_defined(handle, key)
            return eccodes.codes_get_long(handle, key) if defined else 0

        if kind == "rotated_gg":
            raise NoReferee("ecCodes leaves the coordinates of rotated_gg rotated")
        if kind == "polar_stereographic" and flag("edition") == 1 and flag("projectionCentreFlag"):
            raise NoReferee("ecCodes ignores the south pole flag of GRIB1")
        if kind.startswith(PROJECTED) and flag("scanningMode") & 0xE0 != 64:
            raise NoReferee("ecCodes ignores this scanning mode on a projection")
        try:
            pair = [eccodes.codes_get_array(handle, name) for name in ("latitudes", "longitudes")]
        except eccodes.CodesInternalError:
            raise NoReferee(f"ecCodes gives no coordinates for {kind}") from None
        if len(pair[0]) != eccodes.codes_get_size(handle, "values"):
            raise NoReferee(f"ecCodes gives no coordinates for the values of this {kind}")
        if flag("alternativeRowScanning"):  # which ecCodes' coordinates ignore
            width = flag("Nj" if flag("jPointsAreConsecutive") else "Ni")
            for rows in (column.reshape(-1, width) for column in pair):
                rows[1::2] = rows[1::2, ::-1].copy()
        return Centres(pair[0], np.mod(pair[1], 360))


@contextmanager
def _opened(message: bytes) -> Iterator[Any]:
    handle = eccodes.codes_new_from_message(message)
    try:
        yield handle
    finally:
        eccodes.codes_release(handle)


@dataclass(frozen=True)
class ReferenceTimes:
    """`start` and `end` are None where ecCodes has no opinion on them."""

    valid: datetime
    start: datetime | None = None
    end: datetime | None = None
    note: str = ""  # why this is not just what ecCodes says

    def disagreement(self, valid: datetime, period: tuple[datetime, datetime] | None) -> str:
        """Empty if these are the same to the minute, which is all that ecCodes gives."""
        start, end = period or (None, None)
        for name, ours, theirs in (
            ("valid time", valid, self.valid),
            ("period's start", start, self.start),
            ("period's end", end, self.end),
        ):
            if theirs and (ours is None or abs(ours - theirs) >= timedelta(minutes=1)):
                return f"the {name} is {ours or 'missing'}, and ecCodes gives {theirs}"
        return ""


def times(message: bytes) -> ReferenceTimes:
    """When ecCodes says that a field holds, with the differences that docs/keys.md explains."""
    with keys_of(message) as keys:
        if (keys.integer("dataDate") or 0) < 10000:
            raise NoReferee("a climatology has no year")
        if keys.text("mars.stream") in MONTHLY_STREAMS:
            filed = _moment(keys.integer("mars.date"), keys.integer("mars.time"))
            first = filed.replace(day=1, hour=0, minute=0)
            step = _step(keys, "mars.step") if keys.has("mars.step") else timedelta()
            return ReferenceTimes(
                filed + step, first, _later(first, 1), "a monthly mean covers its month"
            )
        if keys.has("mars.fcmonth") and (month := keys.integer("verifyingMonth")):
            first = datetime(month // 100, month % 100, 1)
            return ReferenceTimes(_later(first, 1), first, _later(first, 1))
        found = _by_steps(keys)
        if found.start and keys.has("mars.class") and not _is_filed_by_step(keys):
            return replace(found, valid=found.start, note="periods are dated as filed, by start")
        return found


def _by_steps(keys: MessageKeys) -> ReferenceTimes:
    reference = _moment(keys.integer("dataDate"), keys.integer("dataTime"))
    reference += timedelta(seconds=keys.integer("second") or 0)
    if keys.integer("edition") == 1:
        return _grib1(keys, reference)
    if not keys.integer("numberOfTimeRanges"):
        if -(2**30) < keys.integer("forecastTime", 0) < 0:  # ecCodes cannot take minutes away
            return ReferenceTimes(reference + _step(keys, "endStep"))
        return ReferenceTimes(_validity(keys))
    if keys.integer("forecastTime", 0) < -(2**30):  # two's complement, which ecCodes misreads
        return ReferenceTimes(end := _validity(keys), None, end)
    start = reference + _step(keys, "startStep")
    length = keys.integer("lengthOfTimeRange", 0)
    months = length * _MONTHS_IN_UNIT.get(keys.integer("indicatorOfUnitForTimeRange", 0), 0)
    if months and (unit := _MONTHS_IN_UNIT.get(keys.integer("indicatorOfUnitForForecastTime", 0))):
        start = _later(reference, unit * keys.integer("forecastTime", 0))
    stated = _validity(keys) if keys.integer("monthOfEndOfOverallTimeInterval") else None
    if stated is None or stated <= reference <= start:
        if not months and keys.integer("typeOfTimeIncrement") == 1:
            raise NoReferee("the stated end of the period is stale, and the steps give none")
        end = _later(start, months) if months else reference + _step(keys, "endStep")
        return ReferenceTimes(
            end, start, end, "" if end == stated else "a stale end of period is ignored"
        )
    if stated <= start < reference + _step(keys, "endStep"):
        return ReferenceTimes(
            stated, stated - (_step(keys, "endStep") - _step(keys, "startStep")), stated
        )
    return ReferenceTimes(
        stated, start if start < stated and not _is_era5_land(keys) else None, stated
    )


def _grib1(keys: MessageKeys, reference: datetime) -> ReferenceTimes:
    valid = _validity(keys)
    first, last = (reference + _step(keys, name) for name in ("startStep", "endStep"))
    if keys.text("stepType") in _MEANS_OF_MANY or first == last:
        return ReferenceTimes(valid)
    if unit := _MONTHS_IN_UNIT.get(keys.integer("unitOfTimeRange", 0)):
        first, last = (_later(reference, unit * keys.integer(name, 0)) for name in ("P1", "P2"))
        return ReferenceTimes(last, first, last, "periods in months follow the calendar")
    return ReferenceTimes(valid, None if _is_era5_land(keys) else first, valid)


def _is_filed_by_step(keys: MessageKeys) -> bool:
    return keys.has("mars.step") or (keys.has("mars.time") and bool(_step(keys, "startStep")))


def _is_era5_land(keys: MessageKeys) -> bool:
    """Its totals run from the start, whatever their messages say."""
    return keys.text("mars.class") == "l5" and keys.text("stepType") == "accum"


def _validity(keys: MessageKeys) -> datetime:
    return _moment(keys.integer("validityDate"), keys.integer("validityTime") or 0)


def _step(keys: MessageKeys, name: str) -> timedelta:
    seconds = keys.seconds(name)
    if seconds is None:
        raise NoReferee(f"ecCodes gives no {name}")
    return timedelta(seconds=seconds)


def _moment(date: int | None, time: int | None) -> datetime:
    try:
        day = datetime.strptime(f"{date or 0:08}", "%Y%m%d")
    except ValueError:
        raise NoReferee("ecCodes gives no valid time") from None
    return day + timedelta(hours=(time or 0) // 100, minutes=(time or 0) % 100)


def _later(when: datetime, months: int) -> datetime:
    year, month = divmod(12 * when.year + when.month - 1 + months, 12)
    return when.replace(year, month + 1, min(when.day, calendar.monthrange(year, month + 1)[1]))
