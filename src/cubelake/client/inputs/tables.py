"""Turns a DataFrame, a Parquet file or a workbook into rows of text, as a CSV would have them."""

import zipfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from cubelake.client.inputs.stations import Rows, has_header
from cubelake.errors import BadRequest
from cubelake.host.extras import naming_extras


def is_frame(value: Any) -> bool:
    return hasattr(value, "columns") and hasattr(value, "itertuples")


def rows_of_frame(frame: Any) -> Rows:
    """An index that has a name counts as the first column. Rows are numbered from 1."""
    if any(frame.index.names) and not set(frame.index.names) & set(frame.columns):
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
def rows_of_workbook(path: Path, sheet: str | None) -> Rows:
    """Those of the sheet that is named, or else of the only visible one that has coordinates."""
    import openpyxl

    try:
        book = openpyxl.load_workbook(path, read_only=True, data_only=True)
    except (zipfile.BadZipFile, KeyError, ValueError, OSError, SyntaxError) as error:
        raise BadRequest(
            f"cannot read {path} as an Excel workbook: save it as .xlsx, without a password"
        ) from error
    try:
        chosen = [
            own
            for own in book.worksheets
            if (own.title == sheet if sheet else own.sheet_state == "visible")
        ]
        for own in chosen:
            own.reset_dimensions()  # Some programs state a size that leaves rows out.
        sheets = {own.title: _as_text(own.iter_rows(values_only=True), first=1) for own in chosen}
        titles = ", ".join(own.title for own in book.worksheets)
    finally:
        book.close()
    if not sheets:
        raise BadRequest(f"{path} has no sheet named {sheet!r}, but {titles}")
    fitting = [title for title, rows in sheets.items() if has_header(rows, str(path))]
    if len(fitting) > 1:
        sheets_named, example = ", ".join(fitting), f"{path}:{fitting[0]}"
        raise BadRequest(f"{path} has points in the sheets {sheets_named}: name one, as {example}")
    return sheets[fitting[0]] if fitting else []


def _as_text(rows: Iterable[Iterable[Any]], first: int) -> Rows:
    return [(number, list(map(_text, row))) for number, row in enumerate(rows, first)]


def _text(value: Any) -> str:
    """Spreadsheets, and columns with a blank, hold the id 1001 as 1001.0."""
    if isinstance(value, float) and value.is_integer():
        return str(int(value))
    return "" if value is None else str(value).strip()
