"""Which columns of a table hold its coordinates: those that the caller names, or a listed title.

Nothing else is guessed. It raises ValueError, and says how to name the columns.
"""

import re
import unicodedata
from dataclasses import dataclass
from typing import NamedTuple

from cubelake.client.inputs.angles import degrees_of, is_angle
from cubelake.geometry.parsing.names import words_of

HOW_TO_NAME = (
    "Title the columns latitude and longitude, or name them with `latitude` and `longitude`"
    " (--latitude and --longitude). They must hold degrees, with a minus or a letter for S and W"
)


class Named(NamedTuple):
    """The titles of the columns that the caller has chosen."""

    name: str | None = None
    latitude: str | None = None
    longitude: str | None = None


class Coordinate(NamedTuple):
    name: str
    letter: str
    hemispheres: str
    words: str  # This and the next two are patterns.
    forwards: str
    backwards: str


LATITUDE = Coordinate(
    "latitude",
    "y",
    "NS",
    "lat|latitude?|latitudine|breite|breitengrad|широта|纬度|緯度",
    "n|north",
    "s|south",
)
LONGITUDE = Coordinate(
    "longitude",
    "x",
    "EW",
    "long?|lng|longitude?|longitudine|lae?nge|lae?ngengrad|долгота|经度|経度",
    "e|east",
    "w|west",
)
_PREFIX = "((station|site|decimal|geo) ?)?"
_DEGREES = "( in)?( decimal)? ?(°|deg|degs|degrees?|dd|decimal|grad)"
_DATUM = "( ?wgs ?84)?"
_LINK = r"\W+((is|are|for|to|towards|the|values|given|counted|measured|in|as)\W+)*"
_LONGEST_TITLE = 60
_SIDE_TITLE = r"\b(hem|hemi\w*|{}[ /]?{})\b"
_SIDE = re.compile(
    r"(?P<forwards>[ne]|nor(th|d|te)|east|este?|ost)\.?|(?P<NS>s|south|s[uü][drl])\.?"
    r"|(?P<EW>[wo]|west|ouest|oeste|ovest)\.?|",
    re.IGNORECASE,
)

Body = list[list[str]]


@dataclass(frozen=True)
class Column:
    coordinate: Coordinate
    at: int
    title: str
    direction: int  # -1 if its numbers count towards the south or the west

    def degrees(self, cells: list[str]) -> float:
        return degrees_of(cells[self.at], self.title, self.coordinate.hemispheres, self.direction)


def coordinate_places(titles: list[str], named: Named) -> list[list[int]]:
    """The columns that may hold the latitude, and those that may hold the longitude."""
    return [_fitting(own, titles, named) for own in (LATITUDE, LONGITUDE)]


def coordinate_columns(
    titles: list[str], units: list[str], rows: Body, named: Named
) -> tuple[Column, Column]:
    """The latitude's and the longitude's. All rows are as wide as the header, or wider."""
    north, east = (_column(own, titles, units, rows, named) for own in (LATITUDE, LONGITUDE))
    if north.at == east.at:
        raise ValueError(f"{north.title!r} cannot be both the latitude and the longitude")
    return north, east


def _column(
    coordinate: Coordinate, titles: list[str], units: list[str], rows: Body, named: Named
) -> Column:
    at, *rivals = _fitting(coordinate, titles, named)
    if rivals:
        both = f"{titles[at]!r} and {titles[rivals[0]]!r}"
        raise ValueError(f"the columns {both} may each be the {coordinate.name}. {HOW_TO_NAME}")
    unit = units[at].strip("-")
    ways = {_direction(coordinate, own) for own in (titles[at], f"{coordinate.name} {unit}")}
    # People who write -74 under "°W" mostly mean 74°W.
    has_a_minus = any(re.match("'?[-\u2212\u2013]", cells[at]) for cells in rows)
    column = Column(coordinate, at, titles[at], -1 if -1 in ways and not has_a_minus else 1)
    if getattr(named, coordinate.name) is None:
        if None in ways:
            raise ValueError(f"{column.title!r} is in {unit}, and not in degrees. {HOW_TO_NAME}")
        if -1 in ways and has_a_minus:
            raise ValueError(f"it is not certain which way {column.title!r} counts. {HOW_TO_NAME}")
        _check_whole(column, titles, units, rows)
    return column


def may_be_reversed(column: Column, remark: str, rows: Body) -> bool:
    """Whether a remark, such as "Longitudes in degrees west", may mirror the column's numbers."""
    own = column.coordinate
    letter, word = own.backwards.split("|")
    side, name = rf"\b({letter}|{word}(ern|wards?)?)\b", rf"\b(({own.words})s?|positive)\b"
    # After a number, a side belongs to a place. Each clause may speak of another side.
    clauses = [_plain(clause) for clause in re.split(r"[,;]| and ", remark)]
    clauses = [re.sub(rf"\d ?(°|deg\w*) {side}", "", clause) for clause in clauses]
    text = " ".join(clause for clause in clauses if not re.search("negative|minus", clause))
    if column.direction < 0 or not re.search(
        rf"({name}|°|\bdeg\w*){_LINK}{side}|{side}{_LINK}{name}", text
    ):
        return False
    return not all(re.search(f"(?i)[{own.hemispheres}]", cells[column.at]) for cells in rows)


def _fitting(coordinate: Coordinate, titles: list[str], named: Named) -> list[int]:
    """`x` and `y` count only where no title speaks of the coordinate."""
    if (name := getattr(named, coordinate.name)) is not None:
        return titled(titles, name)
    listed = [at for at, title in enumerate(titles) if _direction(coordinate, title)]
    if listed and _speak_of(coordinate, titles):
        return [at for at in listed if not _plain(titles[at]).startswith(coordinate.letter)]
    return listed


def _speak_of(coordinate: Coordinate, titles: list[str]) -> bool:
    """By a word of a title, or by a pair of titles such as XLAT and XLONG."""
    plain = set(map(_plain, titles))
    norths = {re.sub("lat(itude?)?", "", own) for own in plain if "lat" in own}
    easts = {re.sub("long?(itude?)?|lng", "", own) for own in plain if re.search("lon|lng", own)}
    words = (word for own in titles for word in words_of(own))
    return bool(norths & easts) or any(re.fullmatch(coordinate.words, word) for word in words)


def titled(titles: list[str], name: str) -> list[int]:
    """A title that is spelt exactly so comes before one in another case."""
    exact = [at for at, title in enumerate(titles) if title == name.strip()]
    return exact or [at for at, title in enumerate(titles) if title.lower() == name.strip().lower()]


def _direction(coordinate: Coordinate, title: str) -> int | None:
    """1 for a title on the list, -1 for one with a unit such as °W, and None for any other."""
    name = f"({_PREFIX}({coordinate.words})|{coordinate.letter})"
    if len(title) > _LONGEST_TITLE:
        return None
    if re.fullmatch(
        f"{name}{_DATUM}({_DEGREES})?( ({coordinate.forwards}))?{_DATUM}", _plain(title)
    ):
        return 1
    return -1 if re.fullmatch(f"{name}{_DEGREES} ({coordinate.backwards})", _plain(title)) else None


def _plain(title: str) -> str:
    """In lower case, without accents or brackets. Many keyboards have º for °."""
    spaced = unicodedata.normalize("NFKD", re.sub("[°\u00ba\u02da]", " ° ", title)).lower()
    spaced = re.sub(r"\bdeg(?=[new]\b)", "deg ", spaced.lstrip("#"))
    return " ".join(re.sub(r"[_.,()\[\]]", " ", re.sub("[\u0300-\u036f]", "", spaced)).split())


def _check_whole(column: Column, titles: list[str], units: list[str], rows: Body) -> None:
    """Refuses a coordinate whose minutes or hemisphere seem to be in another column."""
    own, cells = column.coordinate, [row[column.at] for row in rows]
    if_not = f"If not, name the column with `{own.name}` (--{own.name}) to have it taken as it is"
    are_whole = all(re.fullmatch(r"-?\d+°?", cell) for cell in cells)
    for at, title in enumerate(titles):
        told, beside = _plain(f"{title} {units[at]}"), [row[at] for row in rows]
        says_minutes = re.fullmatch(f"(({own.words}) ?)?(m|mins?|minutes?)", told)
        is_untitled = not told and at == column.at + 1 and any(titles[at:])
        if are_whole and (says_minutes or is_untitled) and all(map(is_angle, beside)):
            raise ValueError(
                f"column {at + 1} seems to hold the minutes of {column.title!r}. If so, write each"
                f" coordinate in one cell, as 48°52'. {if_not}"
            )
        says_side = re.search(_SIDE_TITLE.format(*own.hemispheres.lower()), told)
        if says_side or (told != "region" and all(map(_SIDE.fullmatch, beside))):
            sides = map(_SIDE.fullmatch, beside)
            for row, cell, side in zip(rows, cells, sides, strict=True):
                may_mirror = not side or side[own.hemispheres]
                if may_mirror and is_angle(cell) and column.degrees(row) > 0:
                    raise ValueError(
                        f"column {at + 1} seems to hold the hemisphere of {column.title!r}. If so,"
                        f" write both in one cell, as {cell} {own.hemispheres[1]}. {if_not}"
                    )
