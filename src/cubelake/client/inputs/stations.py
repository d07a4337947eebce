"""Reads a table of named stations, as people and spreadsheets save them."""

import csv
import io
import re
from collections.abc import Iterable, Iterator
from itertools import islice, product
from typing import Any

import numpy as np

from cubelake.client.inputs.angles import UNSAVED, is_angle
from cubelake.client.inputs.columns import (
    HOW_TO_NAME,
    Column,
    Named,
    coordinate_columns,
    coordinate_places,
    may_be_reversed,
    titled,
)
from cubelake.errors import BadRequest
from cubelake.geometry.parsing.names import Labels, point_labels

_DELIMITERS = ",;\t|"
_UNIT = re.compile(r"(?i)[\[(]?([°º]\s*[NSEW]?|dd|(decimal )?deg[a-z_ .]*|rad(ians?)?)[\])]?")
_TOTAL = re.compile(
    r"(?i)(grand )?(total(s|e|es| g[eé]n[eé]ral)?|totaal|sum(me|a)?|somm[ea]|gesamt\w*|ergebnis"
    r"|average|mean|mittelwert|moyenne|promedio|итого|合计|合計|总计|総計):?"
)
_COMMENT = re.compile(r"#+(\s|$)")
_KEPT_AS_TEXT = re.compile(r'="(.*)"')  # how exports keep a spreadsheet from dropping zeros
_ROUNDED = re.compile(r"\d[.,]\d+E\+\d\d")
MOST_TITLE_ROWS = 1000

Rows = list[tuple[int, list[str]]]  # each after its number
Columns = tuple[Column, Column]  # of latitude and longitude


def read_csv(text: str, source: str, named: Named) -> dict[str, Any]:
    return read_stations(_rows_of_csv(text, source, named), source, named, "line")


def read_stations(table: Rows, source: str, named: Named, unit: str = "row") -> dict[str, Any]:
    """A timeseries feature with the stations in order. No row that has coordinates is skipped."""
    table = [(line, cells) for line, cells in table if any(cells)]
    if not (found := _split(table, named)):
        wanted = f"{named.latitude or 'latitude'!r} and one for {named.longitude or 'longitude'!r}"
        separators = " (with commas, semicolons, tabs or bars between them)" * (unit == "line")
        start = f"It begins with {', '.join(table[0][1])[:200]!r}" if table else "It is empty"
        raise BadRequest(
            f"{source} needs a header row with one column for {wanted}{separators}."
            f" {start}. {HOW_TO_NAME}"
        )
    above, titles, rows = found
    widths = [len(cells) for _, cells in rows]
    for _, cells in rows:
        cells += [""] * (len(titles) - len(cells))
    has_units = bool(rows) and _is_units(rows[0][1])
    units = rows.pop(0)[1] if has_units else [""] * len(titles)
    if above and not has_units and _is_units(above[-1][1]):
        units = above[-1][1] + units
    if _may_end_in_a_total([cells for _, cells in rows]) and _has_no_place(
        rows[-1][1], titles, named
    ):
        rows.pop()
    if not rows:
        raise BadRequest(f"{source} has a header and no stations")
    points, body = [], [cells for _, cells in rows]
    try:
        columns = coordinate_columns(titles, units, body, named)
    except ValueError as error:
        raise BadRequest(f"{source}: {error}") from None
    _refuse_stations_among(above, columns, f"{source}, {unit}")
    for (line, cells), column in product(above, columns):
        name = column.coordinate.name
        if getattr(named, name) is None and may_be_reversed(column, ",".join(cells), body):
            raise BadRequest(
                f"{source}, {unit} {line}: this may say which way the {name} counts. Say so in the"
                f" column's title, as in `{name} (°{column.coordinate.hemispheres[1]})`, or name"
                f" the column with `{name}` (--{name}) to have it taken as it is"
            )
    may_be_a_total = BadRequest(
        f"{source}, {unit} {rows[-1][0]}: this may be a station or a row of totals."
        " Delete it if it is a total, or else move it up"
    )
    if _may_end_in_a_total(body):
        raise may_be_a_total
    for (line, cells), width in zip(rows, widths[has_units:], strict=False):
        try:
            if unit == "line":
                _check_width(cells, width, titles, columns)
            points.append(_point(cells, columns))
        except ValueError as error:
            raise BadRequest(f"{source}, {unit} {line}: {error}") from None
    if _ends_in_a_sum(points):
        raise may_be_a_total
    others = [at for at in range(len(titles)) if at not in (columns[0].at, columns[1].at)]
    feature: dict[str, Any] = {"type": "timeseries", "points": points}
    labels = _labels(titles, others, body)
    if named.name:
        labels = _chosen(titles, body, named.name, labels, source)
    for key, own in labels._asdict().items():
        if own:
            feature[key] = _intact(own, [line for line, _ in rows], f"{source}, {unit}")
    return feature


def _refuse_stations_among(above: Rows, columns: Columns, where: str) -> None:
    """Sorting a sheet may move its header down."""
    for line, cells in above:
        if all(own.at < len(cells) and is_angle(cells[own.at]) for own in columns):
            raise BadRequest(
                f"{where} {line}: this may be a station, but is above the header."
                " Move it down, or delete it"
            )


def _check_width(cells: list[str], width: int, titles: list[str], columns: Columns) -> None:
    """Decimal commas between commas would give whole degrees, and spill into further columns."""
    titled = max(at for at, title in enumerate(titles) if title) + 1
    after = max(column.at for column in columns) + 1
    spilt = cells[titled:] + cells[after : after + 1] * (width > len(titles) and after < titled)
    are_whole = all(cells[column.at].lstrip("-").isdecimal() for column in columns)
    if (are_whole and any(map(str.isdecimal, spilt))) or any(cells[len(titles) :]):
        raise ValueError(
            "more columns than the header has; quote any name or number that holds the separator"
        )


def _may_end_in_a_total(rows: list[list[str]]) -> bool:
    """Somme is also a department, and Total an owner, which other rows may have too."""
    firsts = [next(filter(None, cells)) for cells in rows]
    return bool(rows[1:] and _TOTAL.fullmatch(firsts[-1])) and firsts[-1] not in firsts[:-1]


def _has_no_place(cells: list[str], titles: list[str], named: Named) -> bool:
    return not any(is_angle(cells[at]) for own in coordinate_places(titles, named) for at in own)


def _ends_in_a_sum(points: list[list[float]]) -> bool:
    """Round numbers may add up by chance, as those of a lattice do."""
    if len(points) < 3 or not np.any(np.multiply(points[-1], 4) % 1) or points[-1] in points[:-1]:
        return False
    return np.allclose(points[-1], np.sum(points[:-1], axis=0), 0, 1e-9)


def _point(cells: list[str], columns: Columns) -> list[float]:
    latitude, longitude = columns[0].degrees(cells), columns[1].degrees(cells)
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
    return [kept[1] if (kept := _KEPT_AS_TEXT.fullmatch(own)) else str(own) for own in labels]


def _chosen(
    titles: list[str], rows: list[list[str]], name: str, usual: Labels, source: str
) -> Labels:
    found = titled(titles, name)
    if len(found) != 1:
        problem = "several columns" if found else "no column"
        raise BadRequest(f"{source} has {problem} named {name!r}: {', '.join(titles)}")
    names = [cells[found[0]] for cells in rows]
    return Labels(names, None if usual.ids == names else usual.ids)


def _labels(header: list[str], others: list[int], rows: list[list[str]]) -> Labels:
    """If no title promises names or ids, the first column holds them."""
    titles = [header[at] for at in others]
    labels = point_labels(titles, lambda at: [cells[others[at]] for cells in rows])
    if labels.names is None and 0 in others and titles[0] and any(cells[0] for cells in rows):
        return Labels([cells[0] for cells in rows], None)
    return labels


def _rows_of_csv(text: str, source: str, named: Named) -> Rows:
    """The separator is the one under which some row names a latitude and a longitude."""
    text = text.replace("\0", "") + "\n\0"  # An open quote swallows this last row.
    for delimiter in _DELIMITERS:
        if has_header(_rows(text, delimiter, source), named):
            *rows, (_, last) = _rows(text, delimiter, source)
            if last != ["\0"]:
                raise BadRequest(f"{source}, line {rows[-1][0] + 1}: a quote is never closed")
            return rows
    return [(1, [text.strip("\0\r\n ").partition("\n")[0].strip()])]


def _rows(text: str, delimiter: str, source: str) -> Iterator[tuple[int, list[str]]]:
    reader = csv.reader(io.StringIO(text, None), delimiter=delimiter, skipinitialspace=True)
    try:
        yield from ((reader.line_num, [cell.strip() for cell in row]) for row in reader)
    except csv.Error as error:
        raise BadRequest(
            f"{source}, line {reader.line_num}: {error}. Is a quote before it never closed?"
        ) from error


def has_header(rows: Iterable[tuple[int, list[str]]], named: Named) -> bool:
    return any(all(coordinate_places(cells, named)) for _, cells in islice(rows, MOST_TITLE_ROWS))


def _split(rows: Rows, named: Named) -> tuple[Rows, list[str], Rows] | None:
    """The rows above the header, the header, and the rest without comments or repeated headers.

    A title may speak of latitude and longitude too, so of two such rows the second is the header.
    """
    for at, (_, cells) in enumerate(rows[:MOST_TITLE_ROWS]):
        if has_header(rows[at : at + 1], named) and not has_header(rows[at + 1 : at + 2], named):
            rest = (row for row in rows[at + 1 :] if row[1] != cells)
            return rows[:at], cells, [row for row in rest if not _is_comment(row[1], len(cells))]
    return None


def _is_units(cells: list[str]) -> bool:
    """Both coordinates have a unit, and the row has no pair of angles."""
    has_units = sum(bool(_UNIT.fullmatch(cell)) for cell in cells) >= 2
    return (has_units and sum(map(is_angle, cells)) < 2) or set(cells) <= {"-", ""}


def _is_comment(cells: list[str], width: int) -> bool:
    """A whole row that begins with #N/A, or with an id such as #12, is none."""
    if not cells[0].startswith("#") or any(map(is_angle, cells[1:])):
        return False
    return len(cells) < width or bool(_COMMENT.match(cells[0]))
