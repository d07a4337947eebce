"""When ecCodes says that a field holds, and the differences that docs/keys.md gives reasons for.

Nothing here uses the lake's own code for times.
"""

import calendar
from dataclasses import dataclass, replace
from datetime import datetime, timedelta

from cubelake.verify.reference import MessageKeys, NoReferee, keys_of

MONTHLY_STREAMS = ("moda", "mnth", "edmo", "edmm", "wamd", "wamo", "ewmo", "ewmm")
_MONTHS_IN_UNIT = {3: 1, 4: 12, 5: 120, 6: 360, 7: 1200}
_MEANS_OF_MANY = ("avgfc", "avgua", "avgia")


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
