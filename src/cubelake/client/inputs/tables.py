"""Turns a DataFrame, a Parquet file or a workbook into rows of text, as a CSV would have them."""

import contextlib
import re
import zipfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from cubelake.client.inputs.angles import UNSAVED, OddlyShown
from cubelake.client.inputs.columns import Named
from cubelake.client.inputs.stations import Rows, has_header
from cubelake.errors import BadRequest
from cubelake.host.extras import naming_extras

# All of a number's format but its words, signs and conditions, and the `;` between its sections.
_NOT_A_SIDE = re.compile(
    r"(?i)\[[^]<>=]*]|[_*].|general|e[-+]0|deg(rees?)?|orth|outh|(?<=e)ast|(?<=w)est"
    r'|[\d#?.,@"\\\s°º˚]'
)
# What then remains of a format that shows a number's own sign.
_TRUE_TO_SIGN = re.compile(r"[NE]?(;([-\u2212\u2013(]?[NE]?[-)]?|[SW])(;.*)?)?")


def is_frame(value: Any) -> bool:
    return hasattr(value, "columns") and hasattr(value, "itertuples")


def rows_of_frame(frame: Any) -> Rows:
    """An index that has a name, or holds text, counts as the first column. Rows count from 1."""
    is_label = any(frame.index.names) or frame.index.inferred_type == "string"
    if is_label and not set(frame.index.names) & set(frame.columns):
        frame = frame.reset_index()
    # A float32 is taken as it prints, since 48.86 would otherwise become 48.86000061.
    columns = [
        (own.astype(str) if own.dtype == "float32" else own).astype(object).where(own.notna(), None)
        for _, own in frame.items()
    ]
    return _as_text([frame.columns, *zip(*columns, strict=True)], first=0)


@naming_extras("tables")
def rows_of_parquet(path: Path) -> Rows:
    import pandas as pd
    import pyarrow

    try:
        return rows_of_frame(pd.read_parquet(path))
    except (pyarrow.ArrowException, OSError) as error:
        raise BadRequest(f"cannot read {path} as Parquet: {error}") from error


@naming_extras("tables")
def rows_of_workbook(path: Path, sheet: str | None, named: Named) -> Rows:
    """Those of the sheet that is named, or else of the only visible one that has coordinates."""
    sheets = _cells_of(path, sheet, values=False)
    if any(cell.data_type == "f" for own in sheets.values() for row in own for cell in row):
        saved = _cells_of(path, sheet, values=True)
        shown = {title: _calculated(own, saved[title]) for title, own in sheets.items()}
    else:
        shown = {title: [list(map(_shown, row)) for row in own] for title, own in sheets.items()}
    tables = {title: _as_text(rows, first=1) for title, rows in shown.items()}
    fitting = [title for title, rows in tables.items() if has_header(rows, named)]
    if len(fitting) > 1:
        sheets_named, example = ", ".join(fitting), f"{path}:{fitting[0]}"
        raise BadRequest(f"{path} has points in the sheets {sheets_named}: name one, as {example}")
    return tables[fitting[0]] if fitting else next(iter(tables.values()))


def _cells_of(path: Path, sheet: str | None, *, values: bool) -> dict[str, list[tuple]]:
    """Each sheet's rows of cells, with formulas or else with the `values` that were saved."""
    import openpyxl

    try:
        book = openpyxl.load_workbook(path, read_only=True, data_only=values)
    except (zipfile.BadZipFile, KeyError, ValueError, OSError, SyntaxError) as error:
        raise BadRequest(
            f"cannot read {path} as an Excel workbook: save it as .xlsx, without a password"
        ) from error
    with contextlib.closing(book):
        sheets = {}
        for own in book.worksheets:
            if own.title == sheet if sheet else own.sheet_state == "visible":
                own.reset_dimensions()  # Some programs state a size that leaves rows out.
                sheets[own.title] = list(own.iter_rows())
        if not sheets:
            raise BadRequest(
                f"{path} has no sheet named {sheet!r}, but {', '.join(book.sheetnames)}"
            )
    return sheets


def _calculated(formulas: list[tuple], saved: list[tuple]) -> list[list[Any]]:
    """Libraries that write formulas calculate none. They save no value, or 0 for every one."""
    rows = [list(zip(*pair, strict=True)) for pair in zip(formulas, saved, strict=True)]
    results = [value.value for row in rows for cell, value in row if cell.data_type == "f"]
    are_zeros = len(results) > 1 and set(results) == {0}

    def is_unsaved(cell: Any, value: Any) -> bool:
        is_blank = value.value is None and value.data_type == "n"  # and not the text ""
        return cell.data_type == "f" and (are_zeros or is_blank)

    return [[UNSAVED if is_unsaved(*pair) else _shown(pair[1]) for pair in row] for row in rows]


def _shown(cell: Any) -> Any:
    """An id such as 007 may be the number 7, in the format 000, and 74°W the number 74."""
    if type(cell.value) not in (int, float):
        return cell.value
    sides = _NOT_A_SIDE.sub("", cell.number_format).upper()
    if sides in ("S", "W") and cell.value >= 0:
        return f"{cell.value}°{sides}"
    if not _TRUE_TO_SIGN.fullmatch(sides):
        return OddlyShown(_text(cell.value))
    if type(cell.value) is int and not cell.number_format.strip("0"):
        return f"{cell.value:0{len(cell.number_format)}}"
    return cell.value


def _as_text(rows: Iterable[Iterable[Any]], first: int) -> Rows:
    return [(number, list(map(_text, row))) for number, row in enumerate(rows, first)]


def _text(value: Any) -> str:
    """Spreadsheets, and columns with a blank, hold the id 1001 as 1001.0."""
    if isinstance(value, OddlyShown):
        return value
    if isinstance(value, float) and value.is_integer():
        return str(int(value))
    return "" if value is None else str(value).strip()
