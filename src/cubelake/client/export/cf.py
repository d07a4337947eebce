"""GRIB's units, names and levels in the words of the CF conventions and of UDUNITS."""

import re

CONVENTIONS = "CF-1.11"

_SPELLINGS = {  # tried in order, on units without `**`
    r"^(\(?0 ?(-|to) ?1\)?|\(-1 to 1\)|(?i:numeric|dimensionless|proportion|fraction|index))": "1",
    r" of water equivalent": "",
    r"\b[Gg]pm\b": "m",
    r"\bpsu\b": "1e-3",
    r"^C$|\b(?i:deg(rees?)?) C\b": "degC",
    r"^(?i:deg(\.|rees?)?) ([NE])$": r"degree",
    r"^(?i:deg(\.|rees?)?)( true| coming from)?(?= m2$|$)": "degree",
    r"^(kg|mg) [CS]\b": r"\1",  # of carbon or sulphur, not coulombs or siemens
    r"^(Number|Person) ": "",
    r"^m ?s\*?-1$|^M/S$": "m s-1",
    r"^mb$": "hPa",
    r"^kt$": "knot",
    r"^(kg|N)m-": r"\1 m-",
    r"^(m-?2)s-": r"\1 s-",
    r"^bq ": "Bq ",
    r"^w m": "W m",
    r"^Ws ": "W s ",
    r"^dBz$": "dBZ",
}
_SYMBOLS = (
    r"[kcmuh]?(?:m|g|Pa|W|J|A)|dam|s|min|h|hour|d|day|year|K|degC|N|Bq|Hz|mol|sr|rad|radians?|degree"
    r"|%|ppm|ppb|DU|Dobson|dBZ|knot|hft|cbar|klux|count|Joule|Byte|1|10|0\.01|1e-3|10-[0-9]"
)
_FACTOR = rf"\(?(?:(?:{_SYMBOLS})(?:(?<![0-9])-?[0-9])?)(?:\)(?:-?[0-9])?)?"
_READABLE = re.compile(rf"{_FACTOR}(?:(?: ?[/*] ?| per | ){_FACTOR})*")
# ecCodes gives a total the name of its rate, and water in kg m-2 that of its depth.
_MISNAMED = re.compile(
    r".*(flux|dissipation).* in J m-2|.*stress in N m-2 s|lwe_thickness.* in kg m-2"
    r"|atmosphere_mass_content_of_nitrogen_dioxide in .*"
)
_LEVELS = {  # standard name, units, and the way that they grow
    "pl": ("air_pressure", "hPa", "down"),
    "ml": ("model_level_number", "1", "down"),
    "sol": ("model_level_number", "1", "down"),
    "o3d": ("model_level_number", "1", "down"),
    "hl": ("height", "m", "up"),
    "dp": ("depth", "m", "down"),
    "depthbelowsea": ("depth", "m", "down"),
    "heightabovesea": ("altitude", "m", "up"),
    "heightaboveground": ("height", "m", "up"),
    "pt": ("air_potential_temperature", "K", "up"),
}
_OTHER_LEVELS = {  # They keep their stored numbers, whose units may differ by edition.
    "down": "generalvertical generalverticallayer hybridlayer hybridpressure sigma sigmalayer eta"
    " isobaricinpa isobariclayer depthbelowland depthbelowlandlayer depthbelowsealayer soil"
    " soillayer snow snowlayer seaicelayer oceanmodel oceanmodellayer hpl",
    "up": "pv potentialvorticity thetalayer hybridheight heightabovesealayer"
    " heightabovegroundlayer pressurefromgroundlayer hhl fl flightlevel",
}
_LEVELS |= {kind: ("", "1", way) for way, own in _OTHER_LEVELS.items() for kind in own.split()}


def udunits(units: str) -> str:
    """Empty for what is no unit, such as a code table, and for what cannot be read for sure."""
    text = units.replace("**", "").strip()
    for pattern, spelling in _SPELLINGS.items():
        text = re.sub(pattern, spelling, text)
    readable = _READABLE.fullmatch(text) and text.count("(") == text.count(")")
    return text if readable else ""


def quantity_attributes(
    units: str, standard_name: str, is_difference: bool = False
) -> dict[str, str]:
    """`GRIB_units` keeps the source's words where they had to change."""
    read = udunits(units)
    if not read or _MISNAMED.fullmatch(f"{standard_name} in {read}"):
        standard_name = ""
    labels = {"standard_name": standard_name, "units": read}
    if read != units.replace("**", ""):
        labels["GRIB_units"] = units
    if re.search(r"\b(K|degC)", read):
        kind = "on_scale" if standard_name.endswith("temperature") else "unknown"
        labels["units_metadata"] = f"temperature: {'difference' if is_difference else kind}"
    return {name: text for name, text in labels.items() if text}


def level_attributes(level_types: set[str]) -> dict[str, str]:
    known = _LEVELS.get(next(iter(level_types))) if len(level_types) == 1 else None
    about = {"long_name": f"level ({', '.join(sorted(level_types))})".removesuffix(" ()")}
    if not known:  # CF's vertical axis must say which way it points.
        return about
    standard_name, units, positive = known
    axis = {"axis": "Z", "positive": positive}
    return about | quantity_attributes(units, standard_name) | axis
