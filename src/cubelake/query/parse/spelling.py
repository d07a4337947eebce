"""One value of one key: every way that people spell it, and the one way that it is stored."""

import re
import reprlib
from calendar import monthrange
from collections.abc import Callable
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from functools import lru_cache
from typing import TypeVar

from cubelake.errors import BadRequest
from cubelake.host.extras import MissingExtra
from cubelake.model.calendars import BY_NAME, CALENDAR_KEY, DAYS_360, GREGORIAN, Calendar
from cubelake.model.moments import DAY, duration_text, time_key

T = TypeVar("T")
EPOCH_DAY = date(1970, 1, 1).toordinal()
FIRST_DAY, LAST_DAY = GREGORIAN.days
RELATIVE_DATE = re.compile(r"0|-[0-9]{1,6}")
_A_LEAP_YEAR = 2000
LONGEST_STEP = 2**36  # seconds; keeps all arithmetic on moments inside int64
A_POINT = '{"type": "timeseries", "points": [[48.86, 2.35]]}'  # shown in refusals

KEY_ALIASES = {
    "level": "levelist",
    "leve": "levelist",
    "levels": "levelist",
    "levellist": "levelist",
    "parameter": "param",
    "parameters": "param",
    "paramid": "param",
    "shortname": "param",
    "levtyp": "levtype",
    "leveltype": "levtype",
    "dates": "date",
    "times": "time",
    "steps": "step",
    "realisation": "realization",
}
LONG_NAMES = {
    "type": {
        "analysis": "an",
        "forecast": "fc",
        "control forecast": "cf",
        "perturbed forecast": "pf",
        "ensemble mean": "em",
        "ensemble standard deviation": "es",
        "first guess": "fg",
    },
    "levtype": {
        "surface": "sfc",
        "pressure level": "pl",
        "pressure levels": "pl",
        "model level": "ml",
        "model levels": "ml",
        "height level": "hl",
        "height levels": "hl",
        "potential temperature": "pt",
        "potential vorticity": "pv",
    },
    "class": {"operations": "od", "operational": "od", "research": "rd", "era5": "ea"},
    "domain": {"global": "g", "globe": "g"},
}
NUMERIC_KEYS = frozenset(
    {"levelist", "number", "realization", "generation", "frequency", "direction", "channel"}
    | {"method", "system", "fcmonth", "iteration", "anoffset", "levelend", "percentile"}
)
_CASED_KEYS = ("expver", "gridspec")
_MONTHS = "january february march april may june july august september october november december"
_MONTH_NUMBERS = {
    spelled: number
    for number, name in enumerate(_MONTHS.split(), 1)
    for spelled in (name, name[:3])
}
_UNITS = {"w": 7 * DAY, "d": DAY, "h": 3600, "m": 60, "s": 1}
_AMOUNT = r"[0-9]{1,12}(?:\.[0-9]{1,9})?"
_DURATION = re.compile("".join(f"(?:({_AMOUNT}){unit})?" for unit in _UNITS))
CAPITAL_M = re.compile(r"(?<=[0-9]) *M(?![A-Za-z])")
_UNIT_WORD = re.compile(r" ?(week|day|hour|minute|min|second|sec)s? ?")
_YEARS_AND_MONTHS = re.compile(
    r"(?:([0-9]{1,4}(?:\.[0-9]{1,2})?) ?(?:years?|yrs?|y) ?)?(?:([0-9]{1,5}) ?(?:months?|mo) ?)?"
)
_NUMBER = re.compile(r"[+-]?(?:[0-9]{1,18}(?:\.[0-9]{0,24})?|\.[0-9]{1,24})(?:e[+-]?[0-9]{1,2})?")
_INTEGER = re.compile(r"[+-]?[0-9]{1,18}")
# Other words that MARS takes for a value. They count when values are compared, not when stored.
# Each entry is the value, then its other words. Phrases that only describe a value are left out.
_ENTRIES = {
    "class": """at:austria be:belgium c3:c3s ce:cems ch:switzerland ci:cerise co:cosmo cs:ecsn
        d1:destine de:germany dk:denmark dm:demeter dt:dts e2:e20c e4:reanalyse40 e6:era6 ea:esat
        ed:eerie ef:efas el:eldas em:e20cm en:ensembles ep:cera-20c:cera20c er:reanalyse es:spain
        et:cera-sat:cerasat fi:finland fr:france gf:glofas gr:greece hr:croatia hu:hungary
        ie:ireland is:iceland it:italy j5:jra55 l5:era5l l6:era6l la:aladin-laef:laef:lace
        ma:metaps mc:macc me:mersea ng:nextgems nl:netherlands no:norway nr:20cr pt:portugal
        pv:provost rm:euro4m s2:s2s se:sweden si:slovenia sr:sreps te:test ti:tigge to:tost
        tr:turkey ul:ulysses ur:uerra yp:yopp yt:yotc""",
    "type": "cl:climatology fb:feedback fu:fill-up im:images ob:observations tu:tube",
    "stream": """ammc:melbourne cher:ch:chernobyl clmn:climate-monthly clte:climate cwao:montreal
        edzw:offenbach egrr:exeter:bracknell enfo:ef fgge:fg kwbc:washington lfpw:paris:toulouse
        mnfa:anomalies mnfc:real-time mnfh:hindcasts mnth:mo:monthly msdc:mv ocea:ocean oper:da
        rjtd:tokyo sens:sf supd:sd toga:tg waef:we wave:wv""",
    "levtype": "cat:category dp:depth sfc:surf",
    "domain": "e:europe f:fastex m:mediterranean t:tropics",
    "experiment": "cont:control hist:historical",
    "product": "inst:instantaneous tacc:time-accumulation tavg:time-average tims:time-series",
    "section": "h:horizontal m:meridional v:vertical z:zonal",
    "timespan": "fs:from-start:fromstart",
    "origin": """ammc:1:melbourne babj:38:beijing cnmc:80 consensus:255 crfc:239:cerfacs
        cwao:54:montreal ecmf:98:ecmwf ecmf_ea:ecmwf_ea ecmf_od:ecmwf_od edzw:78:dwd:offenbach
        egrr:74:exeter:bracknell enmi:88:oslo fnmo:58:fnmoc hadc:247 ifmk:246 ingv:235 knmi:245
        kwbc:7:washington lemm:214:madrid lfpw:84:85:paris:toulouse rjtd:34:tokyo rksl:40:seoul
        sbsj:46:cptec vuwien:244""",
}
SYNONYMS = {
    (key, word): entry.split(":")[0]
    for key, entries in _ENTRIES.items()
    for entry in entries.split()
    for word in entry.split(":")[1:]
}


def bad_value(key: str, value: object, why: str) -> BadRequest:
    shown = reprlib.repr(value) if isinstance(value, list | dict) else str(value)  # It may be huge.
    return BadRequest(f"{shorten(key)}={shorten(shown)}: {why}")


def shorten(text: str, limit: int = 80) -> str:
    return text if len(text) <= limit else text[: limit - 3] + "..."


def canonical_key(name: str) -> str:
    name = name.strip().lower()
    return KEY_ALIASES.get(name, name)


def parse_integer(text: str) -> int | None:
    return int(text) if _INTEGER.fullmatch(text) else None


def parse_number(text: str) -> Decimal | None:
    return Decimal(text) if _NUMBER.fullmatch(text) else None


def number_text(number: Decimal) -> str:
    return format(number.normalize(), "f") if number else "0"


def parse_date(text: str, today: date | None = None, calendar: Calendar = GREGORIAN) -> int:
    """The number of a day that the calendar has."""
    first, last = parse_days(text, today, calendar)
    if first > last:
        raise bad_value("date", text, f"not a date in the calendar {calendar}")
    return first


def parse_days(text: str, today: date | None, calendar: Calendar) -> tuple[int, int]:
    """As `Calendar.nearest_days`. The Gregorian calendar takes only the dates that it has."""
    try:
        if match := re.fullmatch(r"([0-9]{4})([0-9]{2})([0-9]{2})", text) or re.fullmatch(
            r"([0-9]{4})-([0-9]{1,2})-([0-9]{1,2})", text
        ):
            year, month, day = map(int, match.groups())
        elif match := re.fullmatch(r"([0-9]{4})-([0-9]{3})", text):
            return _day_of_the_year(int(match[1]), int(match[2]), calendar)
        elif RELATIVE_DATE.fullmatch(text):
            when = (today or datetime.now(UTC).date()) + timedelta(int(text))
            year, month, day = when.year, when.month, when.day
        else:
            raise ValueError(
                "write 20200131, 2020-01-31, 2020-031, 0 (today) or -1 (yesterday),"
                " and a month or a year as a range: 20200101/to/20200131"
            )
        if calendar == GREGORIAN:
            return (calendar.day(year, month, day),) * 2
        if (month, day) != (2, 30):
            date(_A_LEAP_YEAR, month, day)  # No calendar has 31 April.
        return calendar.nearest_days(year, month, day)
    except (ValueError, OverflowError) as error:
        raise bad_value("date", text, f"not a date: {error}") from None


def _day_of_the_year(year: int, nth: int, calendar: Calendar) -> tuple[int, int]:
    day, last = calendar.day(year, 1, 1) + nth - 1, calendar.nearest_days(year, 12, 31)[1]
    if not 1 <= nth <= 366 or (day > last and calendar == GREGORIAN):
        raise ValueError(f"{year} has no day {nth}")
    return min(day, last + 1), min(day, last)


def in_some_calendar(read: Callable[[Calendar], T]) -> T:
    """Reads dates whose run is not known yet: as Gregorian ones, unless that lacks one of them."""
    try:
        return read(GREGORIAN)
    except BadRequest as refusal:
        try:
            return read(DAYS_360)
        except (BadRequest, MissingExtra):
            raise refusal from None


def parse_time(text: str) -> int:
    """Seconds since midnight. One or two digits are hours, three or four HHMM, six HHMMSS."""
    match = (
        re.fullmatch(r"([0-9]{1,2})(?::([0-9]{2})(?::([0-9]{2}))?)?", text)
        or re.fullmatch(r"([0-9]{1,2})([0-9]{2})()", text)
        or re.fullmatch(r"([0-9]{2})([0-9]{2})([0-9]{2})", text)
    )
    if match:
        hour, minute, second = (int(part or 0) for part in match.groups())
        if hour < 24 and minute < 60 and second < 60:
            return hour * 3600 + minute * 60 + second
    if (seconds := _seconds_with_units(text)) is not None and seconds < DAY and not seconds % 1:
        return int(seconds)
    raise bad_value("time", text, "not a time of day: write 6, 0600 or 06:00, up to 2359")


def _seconds_with_units(text: str) -> Decimal | None:
    if not text or not (match := _DURATION.fullmatch(text)):
        return None
    parts = zip(match.groups(), _UNITS.values(), strict=True)
    seconds = sum((Decimal(amount) * unit for amount, unit in parts if amount), Decimal())
    return seconds if seconds <= LONGEST_STEP else None


def refuse_capital_m(key: str, typed: str) -> None:
    """It means months in many tools, so it must not pass for `m` once case is ignored."""
    if CAPITAL_M.search(typed):
        why = "a capital M may mean months or minutes. Write days (180d), or minutes as 6m"
        takes_months = key in ("expires", "every", "timespan")
        raise bad_value(key, typed, why + ", or months as 6mo" * takes_months)


def parse_duration(text: str) -> int | None:
    """Whole seconds, from hours (`6`, `1.5`) or units (`1h30m`, `1:30`, `28d`); else None."""
    text = re.sub(r"^([0-9]+):([0-5][0-9])$", r"\1h\2m", text)
    seconds = _seconds_with_units(text + "h" if re.fullmatch(_AMOUNT, text) else text)
    return None if seconds is None or seconds % 1 else int(seconds)


def parse_step(text: str) -> int:
    """Seconds. GRIB allows steps before the start."""
    seconds = parse_duration(text.removeprefix("-"))
    if seconds is None:
        raise bad_value("step", text, "not a step: write hours (6), 30m, 1h30m or a period (0-24)")
    return -seconds if text.startswith("-") else seconds


def parse_year(text: str) -> int:
    year = parse_integer(text)
    if year is None or not 1 <= year <= 9999:
        raise bad_value("year", text, "not a year from 1 to 9999")
    return year


def parse_month(text: str) -> int:
    month = _MONTH_NUMBERS.get(text) or parse_integer(text)
    if month is None or not 1 <= month <= 12:
        raise bad_value("month", text, "not a month from 1 to 12")
    return month


AXIS_PARSERS: dict[str, Callable[[str], int]] = {
    "date": parse_date,
    "time": parse_time,
    "step": parse_step,
    "year": parse_year,
    "month": parse_month,
}


def axis_text(axis: str, value: int) -> str:
    """The inverse of `AXIS_PARSERS`."""
    if axis in ("year", "month"):
        return str(value)
    if axis == "step":
        return duration_text(value)
    return time_key((axis,), value * DAY if axis == "date" else value, 0)[axis]


def timespan_text(seconds: int) -> str:
    text = duration_text(seconds)
    return text if text[-1].isalpha() else text + "h"


def canonical_value(key: str, value: object) -> str:
    """How one value of `key` is stored. A short name stays a name: its id depends on the data."""
    key, typed = canonical_key(key), str(value).strip()
    text = typed.lower()
    if not text:
        raise bad_value(key, "", "the value is empty")
    if key in ("step", "timespan"):
        refuse_capital_m(key, typed)
    if key in AXIS_PARSERS:
        return axis_text(key, AXIS_PARSERS[key](text))
    if key == "expver" and re.fullmatch(r"[0-9]+", text):
        return text.lstrip("0").zfill(4)
    if key in _CASED_KEYS:
        return typed
    if key == "param" and (match := re.fullmatch(r"([0-9]{1,12})(?:\.([0-9]{1,3}))?", text)):
        table = int(match[2] or 128)
        return str(int(match[1]) + (0 if table == 128 else table * 1000))
    if key == CALENDAR_KEY and text in BY_NAME:
        return BY_NAME[text].name
    if key == "timespan" and (seconds := parse_duration(text)) is not None:
        return timespan_text(seconds)
    if key in NUMERIC_KEYS and (number := parse_number(text)) is not None:
        return number_text(number)
    return LONG_NAMES[key].get(text, text) if key in LONG_NAMES else text


@lru_cache(maxsize=65536)
def fold(key: str, stored: str) -> str:
    """The form in which values are compared, whichever way ingest spelled them."""
    if not stored.strip():
        return stored
    value = canonical_value(key, stored if key in _CASED_KEYS else stored.lower())
    if key == "expver":
        return value.rjust(4, "0")
    return SYNONYMS.get((key, value.lower()), value.lower())


def parse_expiry(text: str, now: float) -> float:
    """Seconds since 1970, from a lifetime (`28d`) or an ISO date-time, UTC unless it says so."""
    text = text.strip()
    refuse_capital_m("expires", text)
    if (expiry := _after_lifetime(text.lower(), now)) is None:
        try:
            when = datetime.fromisoformat(text)
        except ValueError:
            why = (
                "write a lifetime (10y, 6mo, 28d, 12h, 30min, 90s) or a time (2030-01-31T12:00:00Z)"
            )
            raise bad_value("expires", text, why) from None
        expiry = (when if when.tzinfo else when.replace(tzinfo=UTC)).timestamp()
    if expiry <= now:
        raise bad_value("expires", text, "not in the future")
    return expiry


def _after_lifetime(text: str, now: float) -> float | None:
    """Years and months are the calendar's, and come before any shorter units."""
    match = _YEARS_AND_MONTHS.match(text)
    assert match, "every part of the pattern is optional"
    months = 12 * Decimal(match[1] or 0) + Decimal(match[2] or 0)
    rest = _UNIT_WORD.sub(lambda word: word[1][0], text[match.end() :])
    seconds = _seconds_with_units(rest) if rest or not match[0] else Decimal()
    if seconds is None or months % 1 or months * 31 * DAY > LONGEST_STEP:
        return None
    if months and rest.endswith("m") and "min" not in text and rest[:-1].isdecimal():
        return None  # Whoever writes 1y6m does not mean six minutes.
    today = datetime.fromtimestamp(now, UTC).date()
    year, month = divmod(12 * today.year + today.month - 1 + int(months), 12)
    day = date(year, month + 1, min(today.day, monthrange(year, month + 1)[1]))
    return now + (day - today).days * DAY + float(seconds)
