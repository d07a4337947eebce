"""What each statistic makes of a number: its units, its names, and whether it means anything.

`measure_of` follows a field's numbers through the stages of a reduction. Gateways refuse by it,
results are labelled by it, and the listing offers only what it accepts.
"""

import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, replace

from cubelake.errors import BadRequest
from cubelake.model.field import Variable
from cubelake.model.meaning import (
    DAILY_MEAN_STREAMS,
    MEAN_OF_DAILY_TOTALS,
    OF_DAILY_TOTALS,
    Accrual,
    Meaning,
    Quantity,
    meaning_of,
)
from cubelake.model.moments import DAY
from cubelake.model.reduction import COUNTS, EXCESSES, Branch, Period, Stage, joins_steps
from cubelake.model.units import are_same, rate_of, spelt_alike

ADJECTIVES: dict[Period, str] = {
    "day": "daily",
    "month": "monthly",
    "season": "seasonal",
    "year": "yearly",
}
_A_DAY, _AN_AREA = " day**-1", " m**2"
_TOTALS = {"precipitation_flux": "precipitation_amount", "snowfall_flux": "snowfall_amount"}
_ANOMALIES = {"air_temperature", "air_pressure", "geopotential_height", "surface_temperature"}
_FLOWS = re.compile(r"m(\*\*)?(-2|3)\b|\brate\b")  # in units or names. A wind's total is no use.
_A_RATE, _ADDED_UP = re.compile(r"(?i)\b(rate|flux)\b"), re.compile(r"(?i)time.integr|accumulated")
_RATE_UNITS = re.compile(r"(kg m(\*\*)?-2|m( of water equivalent)?) s(\*\*)?-1|W m(\*\*)?-2")
_FLUXES = {  # ECMWF's short names for each: the total, and then the rates
    "surface_downwelling_shortwave_flux_in_air": "ssrd avg_sdswrf msdwswrf sdswrf dswrf",
    "surface_downwelling_longwave_flux_in_air": "strd avg_sdlwrf msdwlwrf sdlwrf dlwrf",
    "surface_net_downward_shortwave_flux": "ssr avg_snswrf msnswrf",
    "surface_net_downward_longwave_flux": "str avg_snlwrf msnlwrf",
    "toa_net_downward_shortwave_flux": "tsr avg_tnswrf mtnswrf",
    "surface_downward_sensible_heat_flux": "sshf avg_ishf msshf ishf",
    "surface_downward_latent_heat_flux": "slhf avg_slhtf mslhf",
}
_BY_UNITS = {
    "J m**-2": {f"integral_wrt_time_of_{name}": own.split()[0] for name, own in _FLUXES.items()},
    "W m**-2": _FLUXES | {"toa_incoming_shortwave_flux": "avg_tdswrf mtdwswrf"},
    "kg m**-2 s**-1": {
        "precipitation_flux": "tprate avg_tprate mtpr prate",
        "convective_precipitation_flux": "cpr avg_cpr mcpr",
        "snowfall_flux": "tsrwe avg_tsrwe msr",
    },
    "kg m**-2": {
        "precipitation_amount": "tp",
        "convective_precipitation_amount": "cp acpcp",
        "snowfall_amount": "sf",
        "surface_snow_amount": "sd avg_sd sdwe",
        "runoff_amount": "ro",
        "surface_runoff_amount": "sro",
        "atmosphere_mass_content_of_water_vapor": "tcwv avg_tcwv pwat",
    },
    "m": {
        "lwe_thickness_of_precipitation_amount": "tp",
        "lwe_thickness_of_convective_precipitation_amount": "cp",
        "atmosphere_boundary_layer_thickness": "blh",
        "sea_ice_thickness": "sithick avg_sithick",
        "sea_surface_wave_significant_height": "swh",
    },
    "K": {
        "air_temperature": "2t avg_2t mx2t mn2t mx2t3 mn2t3 mx2t6 mn2t6 mx2t24 mn2t24 tmax tmin",
        "dew_point_temperature": "2d avg_2d dpt",
        "surface_temperature": "skt avg_skt",
        "sea_surface_temperature": "sst avg_tos",
    },
    "m s**-1": {"wind_speed": "10si 100si ws avg_10ws", "wind_speed_of_gust": "10fg i10fg gust"},
    "Pa": {"surface_air_pressure": "sp avg_sp", "air_pressure_at_mean_sea_level": "avg_msl prmsl"},
    "%": {"cloud_area_fraction": "tcc avg_tcc", "relative_humidity": "2r"},
    "(0 - 1)": {"cloud_area_fraction": "tcc", "sea_ice_area_fraction": "ci"},
    "Fraction": {"sea_ice_area_fraction": "siconc avg_siconc"},
}
NAMES = {
    (short_name, units): name
    for units, names in _BY_UNITS.items()
    for name, short_names in names.items()
    for short_name in short_names.split()
}


@dataclass(frozen=True, slots=True)
class Measure:
    """What the numbers of a series are, as stored or after some stages."""

    units: str
    standard_name: str  # CF's, if it still holds
    quantity: Quantity
    accrual: Accrual
    is_difference: bool
    per: str  # the time in which an amount came together, such as `day` or `3 hours`
    combines: bool  # False for deviations and the like, each over a period of its own


def measure_of(variable: Variable, meaning: Meaning, stages: Branch = (), per: str = "") -> Measure:
    """`per` is the length of each stored total. Raises BadRequest for what would mean nothing."""
    units, standard_name = variable.units, standard_name_of(variable)
    if meaning.accrual == "per_day":
        units, standard_name = units + _A_DAY, ""
    elif "threshold" in variable.key:  # a probability, which has its parameter's names
        units, standard_name = "%", ""
    elif _is_a_rate_added_up(variable):
        units, standard_name = _added_up(units), _TOTALS.get(standard_name, "")
    measure = Measure(
        units,
        standard_name,
        meaning.quantity,
        meaning.accrual,
        meaning.is_difference,
        per if meaning.accrual == "total" else "",
        combines=meaning.statistic != "other",
    )
    for stage, statistic in stages:
        if stage.over != "fields":
            if cause := _senseless(measure, stage, statistic):
                raise BadRequest(f"reduce: {variable.short_name or variable.key['param']} {cause}")
            measure = _after(measure, stage, statistic)
    return measure


def shared_units(variables: Iterable[Variable]) -> str:
    """The units that answers give all these variables, or none if they differ."""
    units = {
        measure_of(one, meaning_of(one)).units if may_change_units(one) else one.units
        for one in variables
    }
    return min(units) if len(set(map(spelt_alike, units))) == 1 else ""


def may_change_units(variable: Variable) -> bool:
    """False where `measure_of` is sure to keep a stored field's units. It is far quicker."""
    per_day = variable.key.get("stream") in DAILY_MEAN_STREAMS
    per_day |= variable.step_type == MEAN_OF_DAILY_TOTALS or OF_DAILY_TOTALS in variable.step_type
    return per_day or "threshold" in variable.key or _is_a_rate_added_up(variable)


def _added_up(units: str) -> str:
    """Those of a rate's total. An area's sum keeps its own factor, whichever stage came first."""
    own = units.removesuffix(_AN_AREA)
    rate = rate_of(own)
    return rate.total + units[len(own) :] if rate else units


def _is_a_rate_added_up(variable: Variable) -> bool:
    """GRIB2 codes a total as the accumulation of a rate, and ecCodes may keep the rate's units."""
    if variable.step_type != "accum":
        return False
    is_a_rate = _A_RATE.search(variable.long_name) and _RATE_UNITS.fullmatch(variable.units)
    return bool(is_a_rate) and not _ADDED_UP.search(variable.long_name)


def duration_words(seconds: int) -> str:
    """As it follows `per`: `hour`, `3 hours`, `month`."""
    for period, days in (("month", range(28, 32)), ("year", (360, 365, 366))):
        if seconds / DAY in days:
            return period
    units = {"day": DAY, "hour": 3600, "minute": 60, "second": 1}
    unit = next(name for name, length in units.items() if seconds % length == 0)
    return unit if seconds == units[unit] else f"{seconds // units[unit]} {unit}s"


def period_words(stage: Stage) -> str:
    """The time that each of its results covers, as it follows `per`. Empty if that varies."""
    if stage.length:
        days, hours = divmod(stage.length // 3600, 24)
        return f"{days} days" if not hours else duration_words(stage.length)
    return str(stage.period) if stage.period in ADJECTIVES else ""


def offered_statistics(variables: Iterable[Variable]) -> dict[str, str]:
    """The usual statistics that suit all of these, as words of `reduce`, each with its units."""
    kinds = {meaning_of(variable): variable for variable in variables}
    # A forecast's first total or mean may be coded as an instant.
    kinds = {m: variable for m, variable in kinds.items() if m.statistic != "instant"} or kinds
    first, *others = (dict(_accepted(variable, meaning)) for meaning, variable in kinds.items())
    return {words: units for words, units in first.items() if all(words in own for own in others)}


def check_interpolable(variable: Variable) -> None:
    """Raises BadRequest unless it is known what lies between two of its values."""
    if meaning_of(variable).quantity == "unknown":
        raise BadRequest(
            f"{variable.short_name} is in no table and may hold codes or directions, so nothing is"
            " put between its values: ask for interpolation=nearest"
        )


def _accepted(variable: Variable, meaning: Meaning) -> Iterator[tuple[str, str]]:
    for words, stages in _usual_statistics(variable, meaning):
        with suppress(BadRequest):
            yield words, measure_of(variable, meaning, stages).units


def _usual_statistics(variable: Variable, meaning: Meaning) -> Iterator[tuple[str, Branch]]:
    def over(period: Period, statistic: str) -> tuple[Stage, str]:
        return Stage("time", (statistic,), period=period), statistic

    yield "area-mean", ((Stage("area", ("mean",)), "mean"),)
    statistics, words = ["mean", "max", "min", "p90"], f"{variable.units} {variable.long_name}"
    if meaning.accrual == "total":  # The others depend on how long each step happens to be.
        statistics = ["total"]
    elif meaning.accrual == "per_day" or meaning.statistic == "total" or _FLOWS.search(words):
        statistics.append("total")
    for period, adjective in ADJECTIVES.items():
        for statistic in statistics:
            yield f"{adjective}-{statistic}", (over(period, statistic),)
            if period == "day" and statistic in ("max", "min"):
                stages = over(period, statistic), over("month", "mean")
                yield f"daily-{statistic}/monthly-mean", stages


def _senseless(measure: Measure, stage: Stage, statistic: str) -> str | None:
    """Why this statistic of such numbers means nothing, and what to ask for instead."""
    keeps_values = statistic in ("min", "max", *COUNTS)
    if measure.quantity == "direction" and statistic != "mean":
        return (
            f"is a direction, so its {statistic} means nothing."
            " Only its mean is taken, as that of vectors"
        )
    if measure.quantity == "category" and not keeps_values:
        return (
            f"holds the codes of categories, so its {statistic} means nothing."
            ' Count one instead, as in {"time": "count", "equals": 1, ...}'
        )
    if measure.quantity == "unknown" and not keeps_values:
        return (
            f"is in no table and may hold codes or directions, so its {statistic} is not taken."
            " Take its min or max, count it, or ingest it with `--set param=` a known parameter"
        )
    if joins_steps(stage) and not (measure.combines or keeps_values):
        return (
            "holds a spread or the like over each field's own period, and those do not combine."
            " Take their min or max, or count them"
        )
    if statistic == "total" and measure.accrual == "none":
        return (
            "is here neither a rate nor an amount over a known time, so it has no total."
            " Amounts whose file states no period need `--set timespan` at ingest. `sum` adds the"
            " values as they are, which is no total of running totals, means or rates"
        )
    if statistic == "percent_change" and (measure.is_difference or are_same(measure.units, "degC")):
        return "has no true zero here, so a percentage of it means nothing. Ask for its `anomaly`"
    if statistic == "degree_days" and measure.accrual == "total":
        return "is an amount and no level, so it has no degree days. Ask for its `excess`"
    if joins_steps(stage) and statistic in ("sum", "excess") and measure.accrual == "per_day":
        return "holds the mean amount of one day, so its sum means nothing. Ask for its `total`"
    return None


def _after(measure: Measure, stage: Stage, statistic: str) -> Measure:
    if stage.window:  # Windows overlap, so their amounts do not add up.
        found = _after(measure, Stage("time", stage.statistics, period="all"), statistic)
        steps = f"{measure.per}s" if measure.per.isalpha() else "steps"
        is_amount = found.accrual == "total"
        return replace(found, accrual="none", per=f"{stage.window} {steps}") if is_amount else found
    period = period_words(stage)
    if statistic in EXCESSES:
        units = f"{measure.units} day" if statistic == "degree_days" else measure.units
        units = units.removeprefix("1 ").strip()
        return Measure(units, "", measure.quantity, "total", True, period, combines=True)
    if statistic in COUNTS:
        adds_up = statistic == "count" and joins_steps(stage)
        accrual: Accrual = "total" if adds_up else "none"
        return Measure("1", "", "number", accrual, False, period * adds_up, combines=True)
    if statistic == "anomaly":
        name = measure.standard_name
        name = f"{name}_anomaly" if name in _ANOMALIES else ""
        return replace(measure, standard_name=name, is_difference=True)
    if statistic == "percent_change":
        return Measure("%", "", "number", "none", True, "", measure.combines)
    if statistic == "trend":
        units = f"{measure.units} year**-1".removeprefix("1 ").strip()
        return replace(measure, units=units, standard_name="", accrual="none", is_difference=True)
    if statistic == "std":
        return replace(measure, accrual="none", is_difference=True)
    if joins_steps(stage):
        return _over_time(replace(measure, combines=True), statistic, period)
    if stage.over == "area" and statistic == "sum":
        return replace(measure, units=(measure.units + _AN_AREA).strip(), standard_name="")
    return measure


def _over_time(measure: Measure, statistic: str, period: str) -> Measure:
    if statistic == "total" and measure.accrual != "total":
        is_rate = measure.accrual == "rate"
        units = _added_up(measure.units) if is_rate else measure.units.replace(_A_DAY, "")
        name = _TOTALS.get(measure.standard_name, "")
        return replace(measure, units=units, standard_name=name, accrual="total", per=period)
    if statistic in ("sum", "total"):
        if measure.accrual == "total":
            return replace(measure, per=period)
        # A sum of temperatures is no temperature.
        return replace(measure, standard_name="", accrual="total", per="")
    stays_a_rate = statistic == "mean" and measure.accrual != "total"
    return measure if stays_a_rate else replace(measure, accrual="none")


def standard_name_of(variable: Variable) -> str:
    """CF's standard names for common parameters that ecCodes gives none, or that of their rate.

    What a writer has stated in CF's own terms stays as it is.
    """
    name = NAMES.get((variable.short_name, variable.units))
    return name if name and variable.cell_methods is None else variable.standard_name
