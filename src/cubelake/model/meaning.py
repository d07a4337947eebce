"""What a stored field's numbers mean. Results, reductions and front ends all ask here.

The answer follows from the Variable alone, so every site and client comes to the same one.
Whatever only a message can tell, `grib/naming` has put into the key or the step type.
`measures.py` goes on from here, to what a statistic makes of such numbers.
"""

import re
from dataclasses import dataclass
from functools import lru_cache
from typing import Literal

from cubelake.model.calendars import CALENDAR_KEY
from cubelake.model.dating import STEP_MONTH, STEP_YEAR, Dating, dating_of
from cubelake.model.field import ACROSS_RUNS, CELL_METHODS, Variable
from cubelake.model.moments import DAY
from cubelake.model.units import rate_of

Statistic = Literal["instant", "total", "mean", "max", "min", "other"]
Quantity = Literal["number", "direction", "category", "unknown"]
# How numbers add up over time: as they are, times their units' time, times days, or not at all.
Accrual = Literal["total", "rate", "per_day", "none"]

# ECMWF's monthly means of daily means. An accumulation in one of these is that of a day.
DAILY_MEAN_STREAMS = frozenset({"moda", "edmo", "wamd"})
MEAN_OF_DAILY_TOTALS = "avgad"  # a step type
OF_DAILY_TOTALS = "time: sum within days time: mean over days"  # the same, as CF's methods

_STATISTICS: dict[str, Statistic] = {"accum": "total", "sum": "total", "max": "max", "min": "min"}
_DEGREES = re.compile(r"((arc_?|angular_)?deg(\.|s|rees?)?|°)([ _]?t(rue)?| coming from)?")
_CF_DIRECTION = re.compile(r"\w+_(from|to)_direction(_at_\w+)?|direction_of_\w+")
_NO_DIRECTION = re.compile(r"directional|deviation|spread|difference|anomaly|gradient")
_CODED_UNITS = re.compile(r"code|categor|flag table")
_NO_UNITS = re.compile(r"|-|1|~|none|n/a|unitless|no units?|numeric|index|dimensionless|integer.*")
_CF_CATEGORY = re.compile(r"\w+_(type|category|classification|flag)|land_cover(_lccs)?")
_OF_A_CATEGORY = re.compile(r"fraction|probabilit|proportion|share|ratio|\b(by|per|each)\b")
_CATEGORY = re.compile(
    r"\b(type|categor(y|ical)|class(ification)?|weather (interpretation|code))\b|\bweather$"
)
_AMOUNT_UNITS = re.compile(r"m|mm|m of water equivalent|(kg|j) m(\*\*)?-2|n m(\*\*)?-2 s|s")
# What piles up in one direction only, and what is a balance of gains and losses.
_ONE_WAY = re.compile(
    r"precipitation|rain(?! water)|snow ?(fall|melt)|run-?off|radiation|sunshine|(short|long).wave"
)
_TWO_WAYS = re.compile(
    r"evapo|sublima|transpir|condens|(heat|latent|sensible|momentum|moisture).*flux|stress"
    r"|\bnet\b(?! (short|solar))|dissipation|[dn]i?vergence|exchange|tendency|transport|budget"
)
_EXCHANGES = re.compile(
    r"respiration|primary production|uptake|downdra(ught|ft)|(east|north)ward.*flux"
    r"|(carbon dioxide|methane).*flux|flux of carbon dioxide"
)
_ONLY_GROWS = re.compile(_ONE_WAY.pattern + r"|deposition|duration|graupel|hail|number of")
# With these words, even a name that speaks of rain or radiation does not settle the sign.
_EITHER_SIGN = re.compile(
    r"balance|minus|heating|cooling|change|increment|forcing|effect\b|due to|upward|outgoing"
    r"|[a-z]rain|^(?!.*down).*(thermal|long.wave)"
)
_DIFFERENCE = re.compile(r"anomal|difference|deviation|spread|tendency|depression|\b(bias|error)\b")
_SPREADS = {"sd", "spread", "es", "taes", "ses"}  # as values of the keys `derived` and `type`
_KEYS = (
    "components",
    "stream",
    "type",
    "derived",
    "threshold",
    "percentile",
    "quantile",
    CALENDAR_KEY,
)


@dataclass(frozen=True, slots=True)
class Meaning:
    """Variables with equal meanings can be treated alike."""

    dating: Dating
    statistic: Statistic  # what each value is of its period; `other` is a deviation, a mode...
    quantity: Quantity  # a direction is in degrees, and a category is a code
    along_grid: bool  # a vector's component along the grid's x or y axis, not east or north
    accrual: Accrual
    is_difference: bool  # between two values, as a spread is, so that 1 K is 1 °C
    never_negative: bool  # as rain is, so that its running total cannot fall
    may_be_either: bool  # It is a total that no table names, and so may be rain or a balance.
    per_seconds: int  # of the time that a rate or an amount per day is given for


def meaning_of(variable: Variable) -> Meaning:
    names = variable.step_type, variable.long_name, variable.units, variable.standard_name
    return _meaning(dating_of(variable), *names, *map(variable.key.get, _KEYS))


@lru_cache(maxsize=4096)
def _meaning(
    dating: Dating, step_type: str, name: str, units: str, standard_name: str, *values: str | None
) -> Meaning:
    key, name = dict(zip(_KEYS, values, strict=True)), name.lower()
    # A file's monthly values are taken for means if it states no method, as GRIB's are.
    is_unstated = step_type.startswith(f"instant{CELL_METHODS}") and dating.months == 1
    step_type = "avg" if is_unstated else step_type
    step_type = MEAN_OF_DAILY_TOTALS if OF_DAILY_TOTALS in step_type else step_type
    step_type = step_type.partition(CELL_METHODS)[0].removesuffix(ACROSS_RUNS)
    statistic, quantity = (
        _statistic(step_type, dating),
        _quantity(name, units.lower(), standard_name),
    )
    if statistic == "max" and name.startswith("minimum "):
        statistic = "min"  # GRIB1 has one code for both extremes, which ecCodes calls `max`.
    if quantity == "unknown" and statistic in ("total", "mean"):
        quantity = "number"  # Its writer has added it up already.
    is_spread = not _SPREADS.isdisjoint([key["derived"], key["type"], step_type])
    is_difference = is_spread or step_type == "diff" or bool(_DIFFERENCE.search(name))
    accrual = _accrual(statistic, step_type, key["stream"], name, units)
    if step_type == "sum" and (stated := rate_of(units)):
        # A day's sum in mm/day is a rate as well. Nothing says what other sums of rates are of.
        accrual = "rate" if stated.seconds == dating.length else "none"
    ranked = key["percentile"] or key["quantile"] or key["derived"] in ("min", "max")
    if is_spread or key["threshold"]:
        quantity = "number"
    if is_spread or key["threshold"] or ranked:
        # The spread or percentile of two days' rain does not follow from those of each day.
        statistic, accrual = "other" if statistic == "total" else statistic, "none"
    may_pile_up = statistic == "total" or (statistic == "mean" and bool(_ONE_WAY.search(name)))
    may_pile_up &= not (is_difference or _TWO_WAYS.search(name) or _EXCHANGES.search(name))
    never_negative = (
        may_pile_up and bool(_ONLY_GROWS.search(name)) and not _EITHER_SIGN.search(name)
    )
    along_grid = key["components"] == "grid"
    may_be_either = may_pile_up and statistic == "total" and not units
    signs = is_difference, never_negative, may_be_either
    rate = rate_of(units) if accrual == "rate" else None
    per_seconds = _in_calendar(rate.seconds, key[CALENDAR_KEY]) if rate else DAY
    return Meaning(dating, statistic, quantity, along_grid, accrual, *signs, per_seconds)


def _in_calendar(seconds: int, calendar: str | None) -> int:
    """The mean length of a month or a year."""
    year = seconds_in_a_year(calendar)
    return {STEP_MONTH: year // 12, STEP_YEAR: year}.get(seconds, seconds)


def seconds_in_a_year(calendar: str | None) -> int:
    days = {"noleap": 365, "all_leap": 366, "360_day": 360, "julian": 365.25}.get(calendar or "")
    return round((days or 365.2425) * DAY)


def _statistic(step_type: str, dating: Dating) -> Statistic:
    if step_type != "instant":
        return "mean" if step_type.startswith("avg") else _STATISTICS.get(step_type, "other")
    if dating.calendar_month is not None:
        return "mean"  # Monthly and seasonal means are often coded as instants.
    return "other" if dating.has_period else "instant"


def _names_a_direction(name: str) -> bool:
    return "direction" in name and not _NO_DIRECTION.search(name)


def _quantity(name: str, units: str, standard_name: str) -> Quantity:
    if not (name or units):
        return "unknown"
    is_named_so = _CF_DIRECTION.fullmatch(standard_name) or _names_a_direction(name)
    if is_named_so and _DEGREES.fullmatch(units):
        return "direction"
    names_codes = _CATEGORY.search(name) and not _OF_A_CATEGORY.search(name)
    has_codes = _NO_UNITS.fullmatch(units) and (
        names_codes or _CF_CATEGORY.fullmatch(standard_name)
    )
    if has_codes or _CODED_UNITS.search(units):
        return "category"
    return "number"


def _accrual(
    statistic: Statistic, step_type: str, stream: str | None, name: str, units: str
) -> Accrual:
    piles_up = any(own.search(name) for own in (_ONE_WAY, _TWO_WAYS, _EXCHANGES))
    is_amount = statistic == "total" or (piles_up and _AMOUNT_UNITS.fullmatch(units.lower()))
    if is_amount and (stream in DAILY_MEAN_STREAMS or step_type == MEAN_OF_DAILY_TOTALS):
        return "per_day"
    if statistic == "total":
        return "total"
    # An amount whose period is not stated, or the greatest rate, adds up to nothing.
    is_rate = statistic in ("instant", "mean") and rate_of(units)
    return "rate" if is_rate else "none"


_COMPONENT = re.compile(r"(?i)\b([uv]|eastward|northward|zonal|meridional|east-west|north-south)\b")


def turns_at_poles(variable: Variable) -> bool:
    """Whether its values are told against north, which at a pole follows the longitude."""
    is_direction = meaning_of(variable).quantity == "direction"
    return is_direction or bool(_COMPONENT.search(variable.long_name))
