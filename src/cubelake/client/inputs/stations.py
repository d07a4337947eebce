"""Reads a table of named stations, as people and spreadsheets save them."""

import csv
import io
import re
from typing import Any, NamedTuple

from cubelake.errors import BadRequest
from cubelake.geometry.parsing.names import Labels, point_labels, words_of

_DELIMITERS = ",;\t|"
_LATITUDE = {"lat", "latitude", "latitud", "latitudine", "breite", "breitengrad", "geobreite"}
_LATITUDE |= {"широта", "纬度", "緯度"}
_LONGITUDE = {
    "lon",
    "long",
    "lng",
    "longitude",
    "longitud",
    "longitudine",
    "долгота",
    "经度",
    "経度",
}
_LONGITUDE |= {"lange", "laenge", "langengrad", "laengengrad", "geolange", "geolaenge"}
_NUMBER = r"\d+(?:[.,]\d*)?|[.,]\d+"
_ANGLE = re.compile(
    rf"""(?P<before>[NSEW])?\s*(?P<sign>[-+])?\s*(?P<degrees>(?:{_NUMBER})(?:E[-+]?\d+)?)
    (?:(?:\s*[°:D]\s*|\s+)
        (?:(?P<minutes>{_NUMBER})
            (?:(?:\s*[':M]\s*|\s+)(?:(?P<seconds>{_NUMBER})\s*(?:"|'')?)?)?
        )?
    )?
    \s*(?P<after>[NSEW])?""",
    re.VERBOSE,
)
_UNIT = re.compile(r"(?i)[\[(]?(°\s*[NE]?|dd|(decimal )?deg[a-z_ .]*)[\])]?")
_TOTAL = re.compile(r"(?i)(grand )?(total|sum|summe|average|mean):?")
_TYPOGRAPHY = str.maketrans("\u2212\u2013\u2032\u2019\u2033\u201d\u00ba", "--''\"\"°")

Rows = list[tuple[int, list[str]]]  # each after its number


class _Header(NamedTuple):
    cells: list[str]
    latitude: int
    longitude: int


def read_stations(
    table: Rows, source: str, name: str | None = None, unit: str = "row"
) -> dict[str, Any]:
    """A timeseries feature with the stations in order. `name` is the title of their names."""
    if not (found := _split(table, source)):
        separators = " (with commas, semicolons, tabs or bars between them)" * (unit == "line")
        raise BadRequest(
            f"{source} needs a header row that names its columns, such as: "
            f"name,latitude,longitude{separators}"
        )
    header, rows = found
    if rows and _is_units(rows[0][1], header):
        del rows[0]
    if rows and _TOTAL.fullmatch(next(filter(None, rows[-1][1]))):
        del rows[-1]
    points = []
    for line, cells in rows:
        where = f"{source}, {unit} {line}"
        if any(cells[len(header.cells) :]):
            raise BadRequest(
                f"{where}: more columns than the header has; "
                "quote any name or number that holds the separator"
            )
        cells += [""] * (len(header.cells) - len(cells))
        latitude = _degrees(cells[header.latitude], header.cells[header.latitude], "NS", where)
        longitude = _degrees(cells[header.longitude], header.cells[header.longitude], "EW", where)
        if abs(latitude) > 90:
            swapped = abs(longitude) <= 90 and abs(latitude) <= 360
            hint = "; are latitude and longitude swapped?" if swapped else ""
            raise BadRequest(f"{where}: latitude {latitude:g} is outside -90 to 90{hint}")
        if abs(longitude) > 360:
            raise BadRequest(f"{where}: longitude {longitude:g} is outside -360 to 360")
        points.append([latitude, longitude])
    if not points:
        raise BadRequest(f"{source} has a header and no stations")
    body = [cells for _, cells in rows]
    labels = (_chosen(header, body, name, source) if name else _labels(header, body))._asdict()
    return {"type": "timeseries", "points": points} | {k: own for k, own in labels.items() if own}


def _chosen(header: _Header, rows: list[list[str]], name: str, source: str) -> Labels:
    """A title that is spelt exactly so comes before one in another case."""
    exact = [at for at, title in enumerate(header.cells) if title == name]
    found = exact or [at for at, title in enumerate(header.cells) if title.lower() == name.lower()]
    if len(found) != 1:
        problem = "several columns" if found else "no column"
        raise BadRequest(f"{source} has {problem} named {name!r}: {', '.join(header.cells)}")
    names, ids = [cells[found[0]] for cells in rows], _labels(header, rows).ids
    return Labels(names, None if ids == names else ids)


def _labels(header: _Header, rows: list[list[str]]) -> Labels:
    """If no title promises names or ids, the first column holds them."""
    others = [at for at in range(len(header.cells)) if at not in header[1:]]
    titles = [header.cells[at] for at in others]
    labels = point_labels(titles, lambda at: [cells[others[at]] for cells in rows])
    if labels.names is None and 0 in others and titles[0] and any(cells[0] for cells in rows):
        return Labels([cells[0] for cells in rows], None)
    return labels


def rows_of_csv(text: str, source: str) -> Rows:
    """The separator is the one under which some row names a latitude and a longitude."""
    text = text.replace("\0", "")
    for delimiter in _DELIMITERS:
        reader = csv.reader(io.StringIO(text, None), delimiter=delimiter, skipinitialspace=True)
        try:
            rows = [(reader.line_num, [cell.strip() for cell in row]) for row in reader]
        except csv.Error as error:
            raise BadRequest(f"{source}, line {reader.line_num}: {error}") from error
        if has_header(rows, source):
            return rows
    return []


def has_header(rows: Rows, source: str) -> bool:
    return any(_header(cells, source) for _, cells in rows)


def _split(rows: Rows, source: str) -> tuple[_Header, Rows] | None:
    """The header, and the rows after it, without blank ones, comments and repeated headers."""
    rows = [(line, cells) for line, cells in rows if any(cells)]
    for at, (_, cells) in enumerate(rows):
        if header := _header(cells, source):
            return header, [r for r in rows[at + 1 :] if r[1] != cells and not _is_comment(r[1])]
    return None


def _is_units(cells: list[str], header: _Header) -> bool:
    coordinates = cells[header.latitude :][:1] + cells[header.longitude :][:1]
    in_degrees = bool(coordinates) and all(map(_UNIT.fullmatch, coordinates))
    return in_degrees or set(cells) <= {"-", ""}


def _is_comment(cells: list[str]) -> bool:
    return cells[0].startswith("#") and not any(_ANGLE.fullmatch(cell) for cell in cells[1:])


def _header(cells: list[str], source: str) -> _Header | None:
    titles = [words_of(cell) for cell in cells]

    def columns(spellings: set[str], letter: str) -> list[int]:
        exact = [at for at, words in enumerate(titles) if len(words) == 1 and words[0] in spellings]
        within = [
            at
            for at, words in enumerate(titles)
            if spellings & set(words) and "name" not in words and len(words) <= 4
        ]
        return exact or within or [at for at, words in enumerate(titles) if words == [letter]]

    latitudes, longitudes = columns(_LATITUDE, "y"), columns(_LONGITUDE, "x")
    if not latitudes or not longitudes or set(latitudes) & set(longitudes):
        return None
    for found in (latitudes, longitudes):
        if len(found) > 1:
            rivals = " and ".join(repr(cells[at]) for at in found)
            raise BadRequest(f"{source}: the columns {rivals} name one coordinate; keep one")
    return _Header(cells, latitudes[0], longitudes[0])


def _degrees(cell: str, title: str, hemispheres: str, where: str) -> float:
    """48.86, 48,86, 48.86°N, +48:51:36 or 48°51'36"N. A comma is decimal: none has thousands."""
    match = _ANGLE.fullmatch(cell.translate(_TYPOGRAPHY).upper().removeprefix("'"))
    if not match:
        problem = f"is {cell!r}, which is not a number of degrees" if cell else "is empty"
        raise BadRequest(f"{where}: {title!r} {problem}")
    degrees, minutes, seconds = (
        float((match[part] or "0").replace(",", ".")) for part in ("degrees", "minutes", "seconds")
    )
    letter = (match["before"] or "") + (match["after"] or "")
    parts = [match[part] for part in ("degrees", "minutes", "seconds") if match[part]]
    sound = max(minutes, seconds) < 60 and all(part.isdecimal() for part in parts[:-1])
    if len(letter) > 1 or (letter and match["sign"] == "-") or not sound:
        raise BadRequest(f"{where}: {title!r} is {cell!r}, which is not a number of degrees")
    if letter not in hemispheres:
        raise BadRequest(f"{where}: {title!r} is {cell!r}; are latitude and longitude swapped?")
    backwards = {"NS": {"s", "south"}, "EW": {"w", "west"}}[hemispheres]
    counted_backwards = bool(backwards & set(words_of(title))) and not _both_ways(title)
    negative = letter == hemispheres[1] if letter else (match["sign"] == "-") != counted_backwards
    value = degrees + minutes / 60 + seconds / 3600
    return -value if negative else value


def _both_ways(title: str) -> bool:
    """As in "Longitude (E/W)", which says nothing of the sign."""
    return bool({"n", "north", "e", "east"} & set(words_of(title)))
