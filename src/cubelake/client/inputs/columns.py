"""Which columns of a table hold its coordinates, and which way they count.

Whatever could be read in two ways raises ValueError, with the column's title and what to write.
"""

import re
from dataclasses import dataclass
from itertools import product
from typing import NamedTuple

from cubelake.client.inputs.angles import DECIMAL, degrees_of
from cubelake.geometry.parsing.names import words_of


class Coordinate(NamedTuple):
    name: str
    letter: str
    hemispheres: str
    limit: int
    words: frozenset[str]
    forwards: frozenset[str]  # north or east
    backwards: frozenset[str]


def _words(text: str) -> frozenset[str]:
    return frozenset(text.split())


LATITUDE = Coordinate(
    "latitude",
    "y",
    "NS",
    90,
    _words("lat latitude latitud latitudine breite breitengrad geobreite широта 纬度 緯度"),
    _words("n north northern nord norte noord nordlich nordliche северная 北 北纬 北緯")
    | _words("nordl"),
    _words("s south southern sud sur sul sued zuid syd sudlich sudliche ю южная 南 南纬 南緯")
    | _words("sudl"),
)
LONGITUDE = Coordinate(
    "longitude",
    "x",
    "EW",
    360,
    _words("lon long lng longitude longitud longitudine долгота 经度 経度 lange laenge")
    | _words("langengrad laengengrad geolange geolaenge"),
    _words("e east eastern este leste ost oost ostl ostlich ostliche восточная 东 東 东经 東経"),
    _words("w west western ouest oeste ovest vest westlich westliche з западная 西 西经 西経")
    | _words("westl"),
)
_SIDES = LATITUDE.forwards | LATITUDE.backwards | LONGITUDE.forwards | LONGITUDE.backwards
_EVERYDAY = _words("long breite lange laenge")  # These also speak of sizes and of time.
_GERMAN = _words("lange laenge langengrad laengengrad geolange geolaenge")
_DEGREES = _words("d dd deg degs degree degrees degres grad grados gradi decimal dec")
_MINUTES = _words("m min mins minute minutes minuten minutos sec secs seconds dm dms ddm")
_MINUTES |= _words("mm mmss ddmm dddmm ddmmss dddmmss arcmin arcsec")
_OTHER_UNITS = _words("rad radian radians radianes bogenmass gon gons grads gradians")
_NEGATIVE = _words("negative neg minus negativ negatif negativo negativa negatief")
_POSITIVE = _words("positive pos plus positiv positif positivo positiva positief")
_PLAIN = _words("wgs epsg geo gps in is for of") | _DEGREES | _MINUTES | _OTHER_UNITS
_PLAIN |= _SIDES | _NEGATIVE | _POSITIVE
_FILLING = _words("and are as if means ve the to with und y e et value values coord coordinate")
_FILLING |= _words("nad etrs gda itrf sirgas datum greenwich equator")
_OF_A_PLACE = {word for word in _SIDES if len(word) > 1} | {"gps"}  # a box's edge, or a device
_PRECISION = _words("error err accuracy precision uncertainty stdev sigma fehler")
_HEMISPHERE = _words("ns ew hem hemi hemisphere") | LATITUDE.words | LONGITUDE.words
_MOST_OTHER_WORDS = 3
_SECONDS = re.compile(r"(?i)(?<![a-z])(m|mm|min)\W+ss?(?![a-z])")
_DATUM = re.compile(r"(?i)(?<![a-z])w\d\d")  # as in LON_W84
_DASH = re.compile(r"(?i)(?:(?<=[\w.°)\]])\s*-\s+|(?<=[)\]])-)(?!(?:for|if|is|means|ve)\b)(?=\w)")
_NO_SIGN = re.compile(r"(?i)\+ ?/ ?-|- ?/ ?\+|(?<![a-z])w/(?= )")  # either sign, and "with"
_BELOW_ZERO = re.compile(r"\(-\)|< ?0")
_DEGREE_SIGNS = str.maketrans("\u00ba\u02da", "°°")
_JOINED_SIDE = re.compile(r"(?i)(?<![a-z])(deg)(?=[new](?![a-z]))")
_JOINED_SOUTH = re.compile(r"(?i)(?<![a-z])(deg)(?=s(?![a-z]))")
_HYPHENS = str.maketrans("\u2212\u2013", "--")
_SIGNED_SIDE = re.compile(r"(?i)(?<![\w°])([-+]) ?(?=[a-z])|(?<=[a-z]) ?=? ?([-+])(?![\w°])")

Body = list[list[str]]


@dataclass(frozen=True)
class Column:
    coordinate: Coordinate
    at: int
    title: str
    direction: int
    has_minutes: bool

    def degrees(self, cells: list[str]) -> float:
        cell = cells[self.at]
        if self.has_minutes and DECIMAL.fullmatch(cell) and cell.strip("-0.,"):
            raise ValueError(
                f"{self.title!r} speaks of minutes or seconds, and {cell!r} shows none: write it as"
                f" 48°51'36\", or title the column {self.coordinate.name} if it is in degrees"
            )
        return degrees_of(cell, self.title, self.coordinate.hemispheres, self.direction)


def is_header(titles: list[str]) -> bool:
    titles = _with_degrees_apart(titles)
    north, east = (set(_likeliest(own, titles)) for own in (LATITUDE, LONGITUDE))
    return bool(north and east and not north & east)


def coordinate_columns(titles: list[str], units: list[str], rows: Body) -> tuple[Column, Column]:
    """The latitude's and the longitude's. All rows are as wide as the header, or wider."""
    titles, units = _with_degrees_apart(titles), _with_degrees_apart(units)
    north = _only(LATITUDE, _likeliest(LATITUDE, titles), titles, rows)
    fitting = [at for at in _likeliest(LONGITUDE, titles) if _pairs(titles[at], titles[north])]
    east = _only(LONGITUDE, fitting, titles, rows)
    told = [
        f"{title} ({unit})" if unit else title for title, unit in zip(titles, units, strict=False)
    ]
    # The M of M_LAT and M_LON is no unit.
    columns, has_prefix = [], words_of(titles[north])[0] == words_of(titles[east])[0] == "m"
    for own, at, other in ((LATITUDE, north, east), (LONGITUDE, east, north)):
        words = set(words_of(told[at])[has_prefix:])
        if words & _OTHER_UNITS:
            raise ValueError(f"{told[at]!r} is not in degrees: convert it, and title it {own.name}")
        direction = _direction(own, told[at], told[other], [cells[at] for cells in rows])
        columns.append(Column(own, at, titles[at], direction, bool(words & _MINUTES)))
        for beside in sorted(set(range(len(titles))) - {north, east}):
            _check_not_a_part(columns[-1], beside, told[beside], max(north, east), rows)
    return columns[0], columns[1]


def _with_degrees_apart(titles: list[str]) -> list[str]:
    """Many keyboards have º for °. `DEGW` is a unit and a side, and only beside such is `DEGS`."""
    if any(map(_JOINED_SIDE.search, titles)):
        titles = [_JOINED_SOUTH.sub(r"\1 ", _JOINED_SIDE.sub(r"\1 ", own)) for own in titles]
    return [title.translate(_DEGREE_SIGNS) for title in titles]


def _likeliest(coordinate: Coordinate, titles: list[str]) -> list[int]:
    """The titles that can mean nothing else, the barest first, or else all that may mean it."""
    bare, plain, possible, of_places = list[int](), list[int](), list[int](), list[int]()
    for at, words in enumerate(map(words_of, titles)):
        named = coordinate.words.intersection(words)
        others = set(words) - named - _PLAIN
        is_short = len(others) <= _MOST_OTHER_WORDS and "name" not in others
        if named and not others and (named - _EVERYDAY or named == {"long"} or len(words) > 1):
            (plain if len(words) > 1 else bare).append(at)
        elif (named and is_short and not _is_precision(titles[at])) or words == [coordinate.letter]:
            possible.append(at)
            of_places += [at] * bool(named - _EVERYDAY)
    if plain and all(_may_be_of_another_place(titles[at]) for at in plain):
        plain = sorted(plain + of_places)
    return bare or plain or possible


def _is_precision(title: str) -> bool:
    """`lat_error` is no coordinate, but `Latitude (precision 0.01)` is."""
    return not _PRECISION.isdisjoint(words_of(title.partition("(")[0]))


def _may_be_of_another_place(title: str) -> bool:
    """`lat_south` may be the edge of a box, and so has no better claim than `site_lat`."""
    words = set(words_of(title.partition("(")[0]))
    is_backwards = not (LATITUDE.backwards | LONGITUDE.backwards).isdisjoint(words_of(title))
    is_of_a_place = is_backwards or bool(words & _OF_A_PLACE and not words & _DEGREES)
    return is_of_a_place and not words & (_NEGATIVE | _POSITIVE)


def _pairs(longitude: str, latitude: str) -> bool:
    """`site_long` goes with `site_lat`, but `long_term_value` is no longitude."""
    words = set(words_of(longitude.partition("(")[0]))
    is_named = words & LONGITUDE.words - _EVERYDAY or not words & _EVERYDAY
    return bool(is_named) or words - _EVERYDAY - _PLAIN <= {"x", "station", *words_of(latitude)}


def _only(coordinate: Coordinate, found: list[int], titles: list[str], rows: Body) -> int:
    """Of titles that may mean something else, one over metres or text is no rival."""

    def may_hold_it(at: int) -> bool:
        if set(words_of(titles[at])) - _PLAIN <= coordinate.words - _EVERYDAY:
            return True
        values = (_or_none(cells[at], coordinate) for cells in rows)
        return any(own is not None and abs(own) <= coordinate.limit for own in values)

    if not found:
        raise ValueError(f"no column is plainly the {coordinate.name}: title it {coordinate.name}")
    if len(found) > 1 and len(found := list(filter(may_hold_it, found)) or found) > 1:
        rivals = " and ".join(repr(titles[at]) for at in found)
        raise ValueError(
            f"the columns {rivals} may each be the {coordinate.name}: title the right one"
            f" {coordinate.name}, and rename the others"
        )
    return found[0]


def _or_none(cell: str, coordinate: Coordinate, direction: int = 1) -> float | None:
    try:
        return degrees_of(cell, "", coordinate.hemispheres, direction)
    except ValueError:
        return None


def _direction(coordinate: Coordinate, title: str, partner: str, cells: list[str]) -> int:
    """-1 under a title such as "Longitude (deg W)". One such as "Longitude (E/W)" says nothing."""
    doubt = ValueError(
        f"it is not certain which way {title!r} counts: title it {coordinate.name}, and write"
        f" what is {coordinate.hemispheres[1]} with a minus or with that letter"
    )
    if re.search(r"(?i:lat|latitude)\(s\)", title) and "(s)" not in partner:
        raise doubt  # south, or a plural
    title = _NO_SIGN.sub(" ", title.translate(_HYPHENS))
    title = _BELOW_ZERO.sub(" negative ", title).replace("(+)", " positive ")
    shared = set(words_of(partner))  # The S of S_LAT and S_LON is no side.
    clauses = [
        [word for word in _spelled_out(own) if not (word in _SIDES and word in shared)]
        for own in re.split(r"[,;/]|\band\b", title)
    ]
    words = set().union(*clauses)
    sides = _signs(words, coordinate.forwards, coordinate.backwards)
    if {word for word in words & _SIDES if len(word) > 1 or "°" in title} and not sides:
        raise ValueError(f"{title!r} names another side; are latitude and longitude swapped?")
    if coordinate is LONGITUDE and "o" in words - shared and not (sides or words & _GERMAN):
        raise doubt  # Ost, or ouest
    is_signed = bool(sides and words & (_NEGATIVE | _POSITIVE))
    if (is_signed or sides == {-1}) and not _is_understood(coordinate, _spelled_out(title)):
        raise doubt
    if is_signed:
        stated = {way for own in clauses for way in _stated(coordinate, own)}
        is_explicit = "+" in title or (_NEGATIVE | _POSITIVE).intersection(words_of(title))
        if len(stated) != 1 or (stated == {-1} and not is_explicit):  # "-N" may be a dash.
            raise doubt
        return stated.pop()
    if sides != {-1}:
        return 1
    # People who write -74 under "west" mostly mean 74°W.
    signs = {cell[0] in "-\u2212\u2013" for cell in cells if cell and not cell[-1].isalpha()}
    is_a_unit = (words & _DEGREES or "°" in title) and not _DASH.search(title)
    if True in signs and not (False in signs and is_a_unit):
        raise doubt
    return -1


def _is_understood(coordinate: Coordinate, words: list[str]) -> bool:
    """One unknown word after its name or a sign, as in "non-negative N", may turn it round."""
    marks = coordinate.words | _NEGATIVE | _POSITIVE
    first = next((at for at, word in enumerate(words) if word in marks), 0)
    start = first if words[first] in coordinate.words else 0
    return set(words[start:]) <= _PLAIN | _FILLING | coordinate.words | {coordinate.letter}


def _stated(coordinate: Coordinate, clause: list[str]) -> set[int]:
    """The directions that its sides and signs give. Those of "N+ S-" pair up in order."""
    sides = [s for w in clause for s in _signs({w}, coordinate.forwards, coordinate.backwards)]
    signs = [s for w in clause for s in _signs({w}, _POSITIVE, _NEGATIVE)]
    pairs = zip(sides, signs, strict=True) if len(sides) == len(signs) else product(sides, signs)
    return {side * sign for side, sign in pairs}


def _spelled_out(title: str) -> list[str]:
    """Its words, with those for the sign in "(-S)", but not for a dash or an s for seconds."""
    title = _DASH.sub(" ", title)
    title = _DATUM.sub("", _SECONDS.sub(r"\1", title))
    names = {"-": " negative ", "+": " positive "}
    return words_of(_SIGNED_SIDE.sub(lambda sign: names[sign[1] or sign[2]], title))


def _signs(words: set[str], positive: frozenset[str], negative: frozenset[str]) -> set[int]:
    return {sign for sign, own in ((1, positive), (-1, negative)) if words & own}


def _check_not_a_part(column: Column, at: int, title: str, last: int, rows: Body) -> None:
    """Refuses a column that holds the coordinate's minutes, or its hemisphere.

    `last` is the place of the later coordinate.
    """
    own, words = column.coordinate, set(words_of(title))
    is_next, is_of_it = at == column.at + 1, bool(words & own.words)
    says_minutes = words <= _PLAIN | own.words and (words & _MINUTES or (not words and at < last))
    if says_minutes and (is_next or is_of_it):
        are_whole = all(re.fullmatch(r"-?\d+°?", cells[column.at]) for cells in rows)
        if are_whole and any(re.fullmatch(r"[1-5]?\d([.,]\d+)?'?", cells[at]) for cells in rows):
            raise ValueError(
                f"column {at + 1} seems to hold the minutes of {column.title!r}: write each"
                " coordinate in one cell, as 48°52' or 48.867"
            )
    is_titled = bool(words & _HEMISPHERE) or {*own.hemispheres.lower()} <= words
    if not (is_titled or abs(at - column.at) == 1):
        return
    said = [cells[at].lower().rstrip(".") for cells in rows]
    backwards = own.backwards | ({"o"} if own is LONGITUDE and "e" in said else set())
    if not set(said) <= own.forwards | backwards | {""}:
        return
    for cells, side in zip(rows, said, strict=True):
        is_a_side = side in backwards and (is_titled or is_next or len(side) == 1)
        if is_a_side and 0 < (_or_none(cells[column.at], own, column.direction) or 0) < 180:
            raise ValueError(
                f"column {at + 1} seems to hold the hemisphere of {column.title!r}: write both in"
                f" one cell, as {cells[column.at]} {own.hemispheres[1]}, or use a minus"
            )
