"""Puts numbers into other units: a result into those asked for, a threshold into the field's."""

import re
from fractions import Fraction
from functools import cache
from typing import Any, NamedTuple

from cubelake.errors import BadRequest
from cubelake.model.arrays import Floats
from cubelake.model.field import Variable
from cubelake.model.meaning import seconds_in_a_year
from cubelake.model.measures import Measure
from cubelake.model.units import powers_of, rate_of

# Pint's own list takes a second to load, and reads `C` as coulomb and `mb` as millibarn.
_DEFINITIONS = """
    giga- = 1e9 = G-
    mega- = 1e6 = M-
    kilo- = 1e3 = k-
    hecto- = 1e2 = h-
    deca- = 1e1 = da-
    centi- = 1e-2 = c-
    milli- = 1e-3 = m-
    micro- = 1e-6 = u- = µ- = μ-
    nano- = 1e-9 = n-
    metre = [length] = m = meter
    second = [time] = s = sec
    gram = [mass] = g
    kelvin = [temperature] = K
    mole = [substance] = mol
    minute = 60 s = min
    hour = 60 min = h = hr
    day = 24 h = d
    year = {year} s = yr
    month = year / 12 = mon
    decade = 10 year
    century = 100 year
    fahrenheit = 5 K / 9
    newton = kg * m / s ** 2 = N
    pascal = N / m ** 2 = Pa
    bar = 1e5 Pa
    mb = mbar
    joule = N * m = J
    watt = J / s = W
    watt_hour = W * h = Wh
    inch = 254 m / 10000 = in = inches
    foot = 12 inch = ft = feet
    mile = 5280 foot = mi
    mph = mile / h
    knot = 1852 m / h = kt = kn
    litre = m ** 3 / 1000 = L = l = liter
    tonne = 1000 kg = t
    percent = 1 / 100
    ppm = 1e-6
    ppb = 1e-9
"""
_TEMPERATURES = {  # Each scale's spellings, the size of its degree, and its zero in kelvins.
    r"kelvins?|(?:deg(?:rees?)?[ _]?|°)?(?-i:K)": ("kelvin", Fraction(0)),
    r"(?:deg(?:rees?)?[ _]?|°)?(?:celsius|centigrade)|(?:deg(?:rees?)?[ _]?|°)C|^C$|℃": (
        "kelvin",
        Fraction("273.15"),
    ),
    r"(?:deg(?:rees?)?[ _]?|°)?fahrenheit|(?:deg(?:rees?)?[ _]?|°)F|^F$": (
        "fahrenheit",
        Fraction("459.67") * 5 / 9,
    ),
}
_PLAIN = {r" of water( equivalent)?": "", r"^\(0 - 1\)$|^Proportion$|^1$": "m/m"}
# In a variable's names:
_RAIN = re.compile(r"precipitation|rainfall|^(prc?|tp) ")
_WATER = re.compile(_RAIN.pattern + r"|\brain|snow ?(fall|melt)|run-?off|evapo|water")
_HEAT = re.compile(r"temperature|^(tas(max|min)?|t2m|t[as]|tos) ")
_UNEVEN_PERIODS = ("month", "season", "year")
COLDEST_KELVINS, HOTTEST_CELSIUS = 100, 150  # Nothing in the weather lies beyond.


class Conversion(NamedTuple):
    scale: Fraction
    offset: Fraction = Fraction(0)
    keeps_dimension: bool = True

    def of_values(self, values: Floats) -> Floats:
        above, below = self.scale.as_integer_ratio()
        converted = values / float(below) if above == 1 else values * float(self.scale)
        if self.offset:
            converted += float(self.offset)
        return converted


def conversion_to(units: str, measure: Measure, variable: Variable) -> Conversion:
    """Water may go from a mass on an area to a depth, and an amount to a rate over its period."""
    registry = _registry(seconds_in_a_year(variable.calendar.name))
    name = variable.short_name or variable.key["param"]
    refusal = f"{name} is here in {measure.units or 'no units'}, which cannot become {units!r}"
    (source, zero), (target, target_zero) = (
        _read(own, registry, refusal) for own in (measure.units, units)
    )
    ways = [source]
    if measure.per and (period := _period(measure.per, units, registry)):
        ways.append(source / period)
    if _WATER.search(f"{_names(variable)} {measure.units}"):
        density = registry("1000 kg / m ** 3")
        ways += [way * density**power for way in ways for power in (1, -1)]
    way = next((way for way in ways if way.dimensionality == target.dimensionality), None)
    if way is None or measure.quantity != "number":
        raise BadRequest(refusal + _advice(measure, units))
    scale = Fraction((way / target).to_base_units().magnitude)
    if measure.is_difference or zero == target_zero:
        return Conversion(scale, keeps_dimension=way is source)
    if measure.accrual == "total" or source.dimensionality != registry("K").dimensionality:
        raise BadRequest(f"{refusal}, since the two scales have different zeros")
    return Conversion(scale, (zero - target_zero) / target.to_base_units().magnitude)


def threshold_in(number: float, units: str | None, measure: Measure, variable: Variable) -> float:
    """Returns it in the measure's units."""
    if not units:
        _refuse_a_slip(number, measure, variable)
        return number
    conversion = conversion_to(units, measure, variable)
    try:  # From the number as it was written, so 30 degC is just what 303.15 is.
        return float((Fraction(repr(number)) - conversion.offset) / conversion.scale)
    except OverflowError:
        raise BadRequest(f"reduce: {number:g} {units} is too large a threshold") from None


def _refuse_a_slip(threshold: float, measure: Measure, variable: Variable) -> None:
    """Raises if a threshold without units can only have been meant in others than the field's."""
    names, meant = _names(variable), ""
    if measure.is_difference:
        return
    if _HEAT.search(names) and measure.accrual == "none":
        if measure.units == "K" and abs(threshold) < COLDEST_KELVINS:
            meant = "degC"
        elif measure.units in ("degC", "°C") and threshold > HOTTEST_CELSIUS:
            meant = "K"
    elif _RAIN.search(names) and threshold >= 1:
        if measure.units == "m" and measure.per.endswith(("day", "hour", "hours")):
            meant = "mm"
        elif measure.units.replace("**", "") in ("kg m-2 s-1", "m s-1"):
            meant = "mm/day"
    if meant:
        raise BadRequest(
            f"reduce: {variable.short_name or variable.key['param']} is in {measure.units}, in"
            f' which no weather is near {threshold:g}. Write "{threshold:g} {meant}", or'
            f' "{threshold:g} {measure.units}" if you mean that'
        )


def _names(variable: Variable) -> str:
    return f"{variable.short_name} {variable.long_name} {variable.standard_name}".lower()


def _period(per: str, units: str, registry: Any) -> Any:
    """Months and years differ in length, so their amounts are only given per month or year."""
    if per in _UNEVEN_PERIODS:
        return registry(per) if per != "season" and _is_per(units, per) else None
    return None if per.endswith(("steps", "months", "seasons", "years")) else registry(per)


def _is_per(units: str, period: str) -> bool:
    rate, other = rate_of(units), rate_of(f"m/{period}")
    return bool(rate and other and rate.seconds == other.seconds)


def _advice(measure: Measure, units: str) -> str:
    if measure.accrual == "total" and rate_of(units):
        return ". Take its daily-total first, or give an amount such as mm"
    if measure.accrual in ("rate", "per_day") and not rate_of(units):
        return ". Take its total first, or give a rate such as mm/day"
    return ""


def _read(units: str, registry: Any, refusal: str) -> tuple[Any, Fraction]:
    """Returns one such unit, and in kelvins the zero of the temperature scale that it names."""
    text, zero = units.strip(), Fraction(0)
    for pattern, plain in _PLAIN.items():
        text = re.sub(pattern, plain, text)
    for pattern, (degree, own_zero) in _TEMPERATURES.items():
        text, count = re.subn(rf"(?i)(?<![^\W\d])(?:{pattern})(?![^\W\d])", degree, text)
        zero = own_zero if count else zero
    unit, powers = registry.Quantity(Fraction(1)), powers_of(text)
    if not powers and not re.fullmatch(r"(\w+)(/\1| \1(\*\*|\^)?-1)", text):  # as in kg/kg
        raise BadRequest(f"{refusal}: the lake cannot read {units!r}")
    for word, power in powers.items():
        is_factor = re.fullmatch(r"\d+(\.\d+)?(e[-+]\d\d)?", word) and float(word)
        if power.denominator != 1 or abs(power) > 9 or not (is_factor or _knows(registry, word)):
            raise BadRequest(f"{refusal}: the lake does not know {word!r}")
        unit = unit * (
            Fraction(word) if is_factor else registry.Quantity(Fraction(1), word)
        ) ** int(power)
    return unit, zero


def _knows(registry: Any, word: str) -> bool:
    return word.isalpha() and bool(registry.parse_unit_name(word))


@cache
def _registry(year: int) -> Any:
    import pint

    registry: Any = pint.UnitRegistry(None, non_int_type=Fraction)
    registry.load_definitions([line.strip() for line in _DEFINITIONS.format(year=year).split("\n")])
    return registry
