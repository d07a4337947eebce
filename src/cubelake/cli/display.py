"""Numbers, times and tables for people. Whatever is shown is text, never markup."""

import sys
import time
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

import click
from rich.filesize import decimal as size_text

from cubelake.errors import Missing

if TYPE_CHECKING:
    from rich.text import Text

__all__ = ["counted", "describe_link", "print_table", "size_text", "time_text", "warn_missing"]

MISSING_SHOWN = 20
END_OF_CALENDAR = 253_402_300_800  # seconds since 1970
UNWRAPPED = 10_000  # columns, for a pipe: names must stay whole for grep


def counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def time_text(moment: float) -> str:
    """Such as `2027-02-02 12:00:00 UTC (in 28 days)`."""
    if not moment < END_OF_CALENDAR:
        return "the end of the year 9999 or later"
    gap = moment - time.time()
    units = ((86400, "day"), (3600, "hour"), (60, "minute"))
    unit, name = next((each for each in units if abs(gap) >= 2 * each[0]), (1, "second"))
    span = counted(round(abs(gap) / unit), name)
    when = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(moment))
    return f"{when} UTC ({f'in {span}' if gap >= 0 else f'{span} ago'})"


def describe_link(delay: float, loss: float, rate: float, cut_from: list[str]) -> str:
    cap = f"{rate / 1e6:,g} Mbit/s" if rate else "no rate cap"
    cut = {0: "", 1: f"CUT one way, from {''.join(cut_from)}; ", 2: "CUT; "}[len(cut_from)]
    return f"{cut}{delay * 1e3:g} ms round trip, {loss * 100:g}% loss, {cap}"


def print_table(headers: Sequence[str], rows: Iterable[Sequence["str | Text"]]) -> None:
    from rich import box  # These are slow to load, and a pipe may get no table.
    from rich.console import Console
    from rich.table import Table
    from rich.text import Text

    table = Table(box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False)
    for header in headers:
        table.add_column(Text(header), overflow="fold")
    for row in rows:
        table.add_row(*(cell if isinstance(cell, Text) else Text(printable(cell)) for cell in row))
    Console(width=None if sys.stdout.isatty() else UNWRAPPED).print(table)


def printable(text: str) -> str:
    """Names come from other people's data, and must not steer the terminal."""
    if text.isprintable():
        return text
    return "".join(c if c.isprintable() or c == "\n" else ascii(c)[1:-1] for c in text)


def warn_missing(missing: Sequence[Missing]) -> None:
    if missing:
        lines = [f"  {printable(str(each))}" for each in missing[:MISSING_SHOWN]]
        if len(missing) > MISSING_SHOWN:
            lines.append(f"  and {len(missing) - MISSING_SHOWN:,} more ranges")
        click.secho("\n".join(["PARTIAL answer. Missing:", *lines]), err=True, fg="yellow")
