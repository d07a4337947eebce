"""Reads a table of named stations, as people and spreadsheets save them."""

import csv
import io
import re
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import islice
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
_PARTS = "degrees", "minutes", "seconds"
_UNIT = re.compile(r"(?i)[\[(]?(°\s*[NE]?|dd|(decimal )?deg[a-z_ .]*)[\])]?")
_TOTAL = re.compile(r"(?i)(grand )?(total|sum|summe|average|mean):?")
_TYPOGRAPHY = str.maketrans("\u2212\u2013\u2032\u2019\u2033\u201d\u00ba\u02da", "--''\"\"°°")
_DECIMAL = re.compile(r"-?[0-9]+([.,][0-9]+)?")
_DATE = re.compile(r"\d{4}-\d\d-\d\d.*")
_COMMENT = re.compile(r"#+(\s|$)")
_KEPT_AS_TEXT = re.compile(r'="(.*)"')  # how exports keep a spreadsheet from dropping zeros
_ROUNDED = re.compile(r"\d[.,]\d+E\+\d\d")
MOST_TITLE_ROWS = 1000
UNSAVED = "a formula without a saved value: open the workbook in a spreadsheet, and save it"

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
            f"{source} needs a header row with one column for latitude and one for longitude,"
            f" such as: name,latitude,longitude{separators}"
        )
    header, rows = found
    if rows and _is_units(rows[0][1], header):
        del rows[0]
    if rows and _TOTAL.fullmatch(next(filter(None, rows[-1][1]))):
        del rows[-1]
    if not rows:
        raise BadRequest(f"{source} has a header and no stations")
    points, body = [], [cells for _, cells in rows]
    for line, cells in rows:
        try:
            if unit == "line":
                _check_width(cells, header)
            cells += [""] * (len(header.cells) - len(cells))
            points.append(_point(cells, header))
        except ValueError as error:
            raise BadRequest(f"{source}, {unit} {line}: {error}") from None
    feature: dict[str, Any] = {"type": "timeseries", "points": points}
    labels = _chosen(header, body, name, source) if name else _labels(header, body)
    for key, own in labels._asdict().items():
        if own:
            feature[key] = _intact(own, [line for line, _ in rows], f"{source}, {unit}")
    return feature


def _check_width(cells: list[str], header: _Header) -> None:
    """Decimal commas between commas would give whole degrees, and spill into further columns."""
    titled = max(at for at, title in enumerate(header.cells) if title) + 1
    spills = any(cell.isdecimal() for cell in cells[titled:])
    are_whole = spills and all(cells[at].lstrip("-").isdecimal() for at in header[1:])
    if are_whole or any(cells[len(header.cells) :]):
        raise ValueError(
            "more columns than the header has; quote any name or number that holds the separator"
        )


def _point(cells: list[str], header: _Header) -> list[float]:
    latitude = _degrees(cells[header.latitude], header.cells[header.latitude], "NS")
    longitude = _degrees(cells[header.longitude], header.cells[header.longitude], "EW")
    if abs(latitude) <= 90 and abs(longitude) <= 360:
        return [latitude, longitude]
    hint = ""
    if max(abs(latitude), abs(longitude)) > 1000:
        hint = "; is it in metres, or has it lost its decimal point?"
    elif abs(longitude) <= 90 and abs(latitude) <= 360:
        hint = "; are latitude and longitude swapped?"
    if abs(latitude) > 90:
        raise ValueError(f"latitude {latitude:.10g} is outside -90 to 90{hint}")
    raise ValueError(f"longitude {longitude:.10g} is outside -360 to 360{hint}")


def _intact(labels: list[str], lines: list[int], where: str) -> list[str]:
    """Refuses names and ids that a spreadsheet has lost, since no answer could be matched up."""
    for line, label in zip(lines, labels, strict=True):
        if label == UNSAVED:
            raise BadRequest(f"{where} {line}: its name or id is {UNSAVED}")
        if _ROUNDED.fullmatch(label):
            raise BadRequest(
                f"{where} {line}: a spreadsheet has rounded the id to {label}."
                " Format that column as text, and export it again from its source"
            )
    return [kept[1] if (kept := _KEPT_AS_TEXT.fullmatch(own)) else own for own in labels]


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
    text = text.replace("\0", "") + "\n\0"  # An open quote swallows this last row.
    for delimiter in _DELIMITERS:
        if has_header(_rows(text, delimiter, source), source):
            *rows, (_, last) = _rows(text, delimiter, source)
            if last != ["\0"]:
                raise BadRequest(f"{source}, line {rows[-1][0] + 1}: a quote is never closed")
            return rows
    return []


def _rows(text: str, delimiter: str, source: str) -> Iterator[tuple[int, list[str]]]:
    reader = csv.reader(io.StringIO(text, None), delimiter=delimiter, skipinitialspace=True)
    try:
        yield from ((reader.line_num, [cell.strip() for cell in row]) for row in reader)
    except csv.Error as error:
        raise BadRequest(
            f"{source}, line {reader.line_num}: {error}. Is a quote before it never closed?"
        ) from error


def has_header(rows: Iterable[tuple[int, list[str]]], source: str) -> bool:
    return any(_header(cells, source) for _, cells in islice(rows, MOST_TITLE_ROWS))


def _split(rows: Rows, source: str) -> tuple[_Header, Rows] | None:
    """The header, and the rows after it, without blank ones, comments and repeated headers.

    A title may speak of latitude and longitude too, so of two such rows the second is the header.
    """
    rows = [(line, cells) for line, cells in rows if any(cells)]
    for at, (_, cells) in enumerate(rows[:MOST_TITLE_ROWS]):
        if (header := _header(cells, source)) and not has_header(rows[at + 1 : at + 2], source):
            rest = (row for row in rows[at + 1 :] if row[1] != cells)
            return header, [row for row in rest if not _is_comment(row[1], header)]
    return None


def _is_units(cells: list[str], header: _Header) -> bool:
    coordinates = cells[header.latitude :][:1] + cells[header.longitude :][:1]
    in_degrees = bool(coordinates) and all(map(_UNIT.fullmatch, coordinates))
    return in_degrees or set(cells) <= {"-", ""}


def _is_comment(cells: list[str], header: _Header) -> bool:
    """A whole row that begins with #N/A, or with an id such as #12, is none."""
    if not cells[0].startswith("#") or any(_ANGLE.fullmatch(cell) for cell in cells[1:]):
        return False
    return len(cells) < len(header.cells) or bool(_COMMENT.match(cells[0]))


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


def _degrees(cell: str, title: str, hemispheres: str) -> float:
    """48.86, 48,86, 48.86°N, +48:51:36 or 48°51'36"N. A comma is decimal: none has thousands."""
    if _DECIMAL.fullmatch(cell):
        return float(cell.replace(",", ".")) * _direction(title, hemispheres)
    match = _ANGLE.fullmatch(cell.translate(_TYPOGRAPHY).upper().removeprefix("'"))
    if not (match and _is_sound(match)):
        raise ValueError(f"{title!r} {_why_no_angle(cell)}")
    degrees, minutes, seconds = (_number(match[part]) for part in _PARTS)
    value, letter = degrees + minutes / 60 + seconds / 3600, match["before"] or match["after"]
    if not letter:
        return (-value if match["sign"] == "-" else value) * _direction(title, hemispheres)
    if letter not in hemispheres:
        raise ValueError(f"{title!r} is {cell!r}; are latitude and longitude swapped?")
    return value if letter == hemispheres[0] else -value


def _number(text: str | None) -> float:
    return float((text or "0").replace(",", "."))


def _is_sound(angle: re.Match[str]) -> bool:
    """Only its last part may have a fraction, and only one letter or minus gives its side."""
    *whole, _ = (angle[part] for part in _PARTS if angle[part])
    sides = [angle["before"], angle["after"], angle["sign"] == "-"]
    is_short = max(_number(angle["minutes"]), _number(angle["seconds"])) < 60
    return is_short and all(map(str.isdecimal, whole)) and sum(map(bool, sides)) <= 1


def _why_no_angle(cell: str) -> str:
    if cell in ("", UNSAVED):
        return f"is {cell or 'empty'}"
    if _DATE.fullmatch(cell):
        return f"is {cell!r}: a spreadsheet has taken the number for a date"
    return f"is {cell!r}, which is not a number of degrees"


@lru_cache(16)
def _direction(title: str, hemispheres: str) -> int:
    """-1 for a title such as "Longitude (deg W)". One such as "Longitude (E/W)" says nothing."""
    words = set(words_of(title))
    backwards = {"NS": {"s", "south"}, "EW": {"w", "west"}}[hemispheres]
    return -1 if words & backwards and not words & {"n", "north", "e", "east"} else 1
