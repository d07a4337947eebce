"""Units as GRIB's tables and CF files write them: which are the same, and which are of rates."""

import re
from collections.abc import Hashable
from fractions import Fraction
from functools import lru_cache
from typing import NamedTuple

from cubelake.model.dating import STEP_MONTH, STEP_YEAR

_SECONDS = {
    **dict.fromkeys(["s", "sec", "second", "seconds"], 1),
    **dict.fromkeys(["min", "minute", "minutes"], 60),
    **dict.fromkeys(["h", "hr", "hour", "hours"], 3600),
    **dict.fromkeys(["d", "day", "days"], 86400),
    **dict.fromkeys(["mon", "month", "months"], STEP_MONTH),  # A calendar has its own lengths.
    **dict.fromkeys(["yr", "year", "years"], STEP_YEAR),
}
_SECONDS |= {word.title(): seconds for word, seconds in _SECONDS.items() if len(word) > 2}
_ENERGIES = {"W": "J", "mW": "mJ", "kW": "kJ", "MW": "MJ"}
_ENERGIES |= dict.fromkeys(["watt", "watts", "Watt", "Watts"], "J")
_SPELLINGS = {
    "K": "kelvin kelvins Kelvin degK deg_K degree_K degrees_K",
    "degC": "°C celsius Celsius deg_C degree_C degrees_C degree_Celsius degrees_Celsius",
    "m": "meter meters metre metres",
    "mm": "millimeter millimeters millimetre millimetres",
    "kg": "kilogram kilograms",
    "Pa": "pascal pascals Pascal",
    "hPa": "mbar millibar millibars",
    "W": "watt watts Watt Watts",
    "J": "joule joules",
    "degree": "degrees",
}
_SYMBOLS = {word: symbol for symbol, words in _SPELLINGS.items() for word in words.split()}
_SYMBOLS |= {word: f"{seconds} s" for word, seconds in _SECONDS.items()}
_WORD = re.compile(r"[^\W\d_⁰¹²³⁴-⁹]+")
_NAME = re.compile(rf"(?<![\w.])(?!per\b){_WORD.pattern}(?!_)\b")
# What UDUNITS allows and Pint does not: a power without a sign, and a dot between factors.
_BARE_POWER = re.compile(r"(?<=[A-Za-z)])(?<![\d.][eE])(?=[-+]?\d)")
_POWER_OF_TEN = re.compile(r"^10(?:\*\*|\^|(?=-))(-?\d\d?)(?= )")
_DOT = re.compile(r"\.(?=[A-Za-z(])(?![eE][-+]?\d)| x ")
_BRACED_POWER = re.compile(r"\{(-?\d+)\}")
_FRACTIONAL_POWER = re.compile(r"(?<=[A-Za-z]\*\*)(\d/[1-9])(?= )")
_HYPHEN = re.compile(r"(?<=[A-Za-z\d)])-(?=[A-Za-z(])")
_KNOWN = "|".join([*_SECONDS, *_ENERGIES])
# What is no product of units, and stays as it is written.
_LABEL = re.compile(
    rf"""(?:[a-z]+-?)?[A-Z][a-z]?\d*[A-Z][A-Za-z]*(?:\d+(?:\.\d)?[A-Za-z]*)*    # CO2, H2O, PM2.5
    | (?<![\w-])(?!(?:{_KNOWN})-)[A-Za-z]+(?:-(?!(?:{_KNOWN})\b)[A-Za-z]+)+(?![\w*^-])  # kg-C
    | (?<=\S\ )[(\[](?:[A-Za-z\ =+]{{4,}}|[\w/]+/s)[)\]]$ | [,;].*    # a remark: (positive down)
    | °[CK]""",
    re.VERBOSE,
)
_PLAIN_FACTOR = re.compile(r"(kg|mm?|s|W|J|K|Pa)(?:(?:\*\*)?(-?[1-9]))?")  # as in most rates
_SIGNS = str.maketrans("[]\N{MINUS SIGN}", "()-")
_PER_SECOND = re.compile(r"(?<![\w/])s(\*\*|\^)?-1(?![\d)])|/ ?s(?![\w*^])")
_WATTS = re.compile(r"(?<![\w/])W(?![\w*^])")


class Rate(NamedTuple):
    seconds: int  # of the time that it is given per
    total: str  # its units times that time


@lru_cache(maxsize=1024)
def rate_of(units: str) -> Rate | None:
    """None if these are not the units of a rate."""
    if not (_SECONDS.keys() | _ENERGIES.keys()).intersection(_WORD.findall(units)):
        return None
    if not (powers := powers_of(units)):
        return _rate_in_words(units)
    times = [name for name, power in powers.items() if name in _SECONDS and power == -1]
    if times:  # The last, as in a wind's tendency in `m s-1 day-1`.
        del powers[times[-1]]
        return Rate(_SECONDS[times[-1]], _written_like(units, powers))
    if any(powers.get(name) == 1 for name in _ENERGIES):
        powers = {_ENERGIES.get(name, name): power for name, power in powers.items()}
        return Rate(1, _written_like(units, powers))
    return None


def are_same(units: str, others: str) -> bool:
    """Whether they differ at most in their spelling."""
    return units == others or spelt_alike(units) == spelt_alike(others)


@lru_cache(maxsize=1024)
def spelt_alike(units: str) -> Hashable:
    """Equal for the same units. What cancels counts too, since `kg/kg` is not `mol/mol`."""
    powers = powers_of(units)
    if set(_WORD.findall(units)) - {*_WORD.findall(" ".join(powers)), "per"}:
        powers = powers_of(units, keeping_apart=True)
    named = ((name.rstrip("_"), power) for name, power in powers.items())
    return tuple(sorted((_SYMBOLS.get(name, name), power) for name, power in named)) or units


def _rate_in_words(units: str) -> Rate | None:
    """Units are free text. Where that is no formula, all else in it stays as it is."""
    for pattern, replacement in (_PER_SECOND, ""), (_WATTS, "J"):
        if pattern.search(units):
            return Rate(1, " ".join(pattern.sub(replacement, units, 1).split()) or "1")
    return None


def powers_of(units: str, *, keeping_apart: bool = False) -> dict[str, Fraction]:
    """Of each name, in the order written. A factor comes first, as a name of its own.

    `keeping_apart`, each name ends in its own number of underscores, so that none cancels.
    """
    factors = [_PLAIN_FACTOR.fullmatch(word) for word in units.split(" ")]
    plain = {factor[1]: Fraction(factor[2] or 1) for factor in factors if factor}
    if len(plain) == len(factors) and not keeping_apart:
        return plain
    from pint.util import ParserHelper  # Importing it takes longer than a series does.

    labels: dict[str, str] = {}

    def hidden(label: re.Match[str]) -> str:
        if label[0] in _ENERGIES:
            return label[0]
        labels[name := "_" + "x" * (len(labels) + 1)] = label[0]
        return f" {name}"

    text = _LABEL.sub(hidden, _BRACED_POWER.sub(r"\1", units)).translate(_SIGNS)
    text = _HYPHEN.sub(" ", text)
    text = _FRACTIONAL_POWER.sub(lambda power: str(float(Fraction(power[1]))), text)
    text = _BARE_POWER.sub("**", _DOT.sub(" ", text)).replace("%", "percent").replace("#", "hash")
    text = _POWER_OF_TEN.sub(r"1e\1", text)
    # A power of a number takes any time to compute, and `mm/3h` is meant as mm/(3 h).
    if re.search(r"[\d⁰¹²³⁴-⁹][\s.)]*(\*\*|\^)|\d[\s.)]*[⁰¹²³⁴-⁹]|/[\s(]*\d", text):
        return {}
    if keeping_apart:
        text = _NAME.sub(lambda name: name[0] + "_" * (1 + name.start()), text)
    try:
        parsed = ParserHelper.from_string(text)
        factor = {} if parsed.scale == 1 else {f"{parsed.scale:g}": Fraction(1)}
        return factor | {labels.get(name, name): Fraction(own.real) for name, own in parsed.items()}
    except Exception:  # Its parser raises errors of many kinds.
        return {}


def _written_like(units: str, powers: dict[str, Fraction]) -> str:
    sign = next((sign for sign in ("**", "^") if sign in units), "")
    exact = {name: power.limit_denominator(100) for name, power in powers.items()}
    factors = (name if power == 1 else f"{name}{sign}{power}" for name, power in exact.items())
    return " ".join(factors).replace("percent", "%").replace("hash", "#").replace(" ,", ",") or "1"
