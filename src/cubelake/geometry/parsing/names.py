"""Which column of a table, or property of GeoJSON, holds a station's own name or its id."""

import re
import unicodedata
from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import NamedTuple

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
_ID = re.compile(r"^(uu|gu|u|asset|loc|location|site|sta|station|point|policy)?id$|^identifier$")
_SERIAL = _CODE | {"num", "ref", "reference", "key", "wmo", "wigos", "serial"}
_ROW_NUMBERS = {"fid", "objectid", "ogc"}  # A GIS makes these up, and renumbers them at will.
_NO_KEY = re.compile(
    r"^(zip|post|plz|phone|house|street|elev|alt|height|hohe|hoehe|geom|wkt|lat|lon|[xyz]$)"
)
_DECIMAL = re.compile(r"[-+]?[0-9]*[.,][0-9]+")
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


class Labels(NamedTuple):
    names: list[str] | None
    ids: list[str] | None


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


def id_column(
    titles: Sequence[str], column: Callable[[int], Sequence[str]], named: int | None
) -> int | None:
    """The position of a column of keys other than `named`, by which users match up their rows.

    `column` gives the values at a position. A column whose values all differ is preferred.
    """

    def is_key(at: int) -> bool:
        values = column(at)
        return len(set(values)) == len(values) and not any(map(_DECIMAL.fullmatch, values))

    others = {at: words_of(title) for at, title in enumerate(titles) if at != named}
    others = {at: words for at, words in others.items() if _may_be_a_key(words)}
    ids = [at for at, words in others.items() if any(map(_ID.search, words))]
    serials = [at for at, words in others.items() if _SERIAL.intersection(words)]
    # Tables tend to start with their key, whatever it is called.
    start = int(bool(titles) and bool(_ROW_NUMBERS.intersection(words_of(titles[0]))))
    first = [start] if start in others and _fit(others[start]) == Fit.NONE else []
    found = next(filter(is_key, [*ids, *serials]), next(iter(ids), None))
    if found is None and named is not None:
        found = next(filter(is_key, first if is_key(named) else others), None)
    return found


def _may_be_a_key(words: list[str]) -> bool:
    is_shared = any(_HOLDER.search(word) or _NO_KEY.search(word) for word in words)
    return bool(words) and not is_shared and not _ROW_NUMBERS.intersection(words)


def point_labels(titles: Sequence[str], column: Callable[[int], list[str]]) -> Labels:
    """The points' names and ids, where they have any. Points without names are called by id."""
    named = name_column(titles)
    chosen = [at for at in (named, id_column(titles, column, named)) if at is not None]
    held = [values for values in map(column, chosen) if any(values)]
    names, ids = [*held, None, None][:2]
    return Labels(names, None if ids == names else ids)


def _fit(words: list[str]) -> Fit:
    words = [word for word in words if word not in _QUALIFIER]
    station, town = any(map(_STATION.search, words)), any(map(_TOWN.search, words))
    if any(map(_HOLDER.search, words)):
        return Fit.NONE
    if any(map(_NAME.search, words)):
        if station or town:
            return Fit.STATION_NAME if station else Fit.TOWN_NAME
        return Fit.NAME if _NAME.fullmatch(" ".join(words)) else Fit.SOME_NAME
    if len(words) == 1:
        return _fit_of_word(words[0])
    return Fit.CODE if _CODE.intersection(words) and (station or town) else Fit.NONE


def _fit_of_word(word: str) -> Fit:
    """For a title of one word, which does not say "name"."""
    if word in _CODE:
        return Fit.CODE
    if _STATION.search(word):
        return Fit.STATION if len(word) <= len("estaciones") else Fit.NONE  # not Stationshoehe
    return Fit.TOWN if _TOWN.search(word) else Fit.NONE
