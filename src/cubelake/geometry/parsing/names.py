"""Which column of a table, or property of GeoJSON, holds a station's own name."""

import re
import unicodedata
from collections.abc import Sequence
from enum import IntEnum

_NAME = re.compile(r"name|^(nom|nombre|nome|naam|navn|namn|nazwa|nimi|название|名称|站名)s?$")
_STATION = re.compile(
    r"^(station|estac|stazion|gauge|pegel)|^(stn|sta|site|wmo|point|airport)(name)?$"
)
_TOWN = re.compile(r"^(city|town|place|location|label|title|orts?|stadt|ville|ciudad)(name)?$")
_CODE = {"id", "code", "no", "nr", "number", "staid", "icao"}
_HOLDER = re.compile(  # something that many stations share
    r"^(adm|sov|country|state|region|prov|county|district|land|bundesland|river|basin|network"
    r"|owner|operator|agency|source|file|layer|type|zone|time)"
)
_QUALIFIER = {"ascii", "en", "long", "short", "full", "local", "official", "de", "la"}


class Fit(IntEnum):
    """How well a title promises a station's own name, best first."""

    STATION_NAME = 0
    NAME = 1
    TOWN_NAME = 2
    STATION = 3
    TOWN = 4
    SOME_NAME = 5
    CODE = 6
    NONE = 7


def words_of(title: str) -> list[str]:
    """In lower case and without accents: `geoLänge (°)` is geo and lange."""
    title = re.sub(r"(?<=[a-z])(['\u2019]s\b|\(s\))", "", title)  # an s that does not mean south
    spaced = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", title)
    plain = "".join(
        c for c in unicodedata.normalize("NFKD", spaced) if not unicodedata.combining(c)
    )
    return re.findall(r"[a-z]+|[^\W\d_a-z]+", plain.lower())


def name_column(titles: Sequence[str]) -> int | None:
    """The position of the best title, and of equally good ones the shortest."""
    ranked = [(_fit(words_of(title)), len(title), at) for at, title in enumerate(titles)]
    fit, _, at = min(ranked, default=(Fit.NONE, 0, 0))
    return None if fit == Fit.NONE else at


def _fit(words: list[str]) -> Fit:
    words = [word for word in words if word not in _QUALIFIER]
    named = any(map(_NAME.search, words))
    station, town = any(map(_STATION.search, words)), any(map(_TOWN.search, words))
    if any(map(_HOLDER.search, words)):
        return Fit.NONE
    if named and station:
        return Fit.STATION_NAME
    if named and town:
        return Fit.TOWN_NAME
    if named:
        return Fit.NAME if len(words) == 1 and _NAME.fullmatch(words[0]) else Fit.SOME_NAME
    if _CODE.intersection(words):
        return Fit.CODE if station or town or len(words) == 1 else Fit.NONE
    if len(words) == 1 and (town or (station and len(words[0]) <= len("estaciones"))):
        return Fit.STATION if station else Fit.TOWN  # not Stationshoehe, nor site_elevation
    return Fit.NONE
