"""Sorts an upload's fields into steps, in a memory that does not grow with their number."""

import contextlib
import os
import sqlite3
import threading
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path
from typing import Any

from cubelake.client.write.spool import FileRange, Kept, Readable
from cubelake.errors import TooLarge
from cubelake.model.arrays import Buffer

ROWS_AT_ONCE = 1024

_Holder = tuple[Path | Readable, os.stat_result | None] | Buffer  # a file, or one field in memory


class SortedFields:
    """A temporary SQLite table, which goes to a file once it outgrows a cache of 2 MB."""

    def __init__(self) -> None:
        self.count = 0
        self.streams: dict[str, int] = {}  # each one's number in the table
        self._holders: list[_Holder] = []
        self._waiting: list[tuple[int, ...]] = []
        self._lock = threading.Lock()
        self._table = sqlite3.connect("", check_same_thread=False)
        self._table.execute(
            "CREATE TABLE fields (stream, base, lead, turn, holder, start, length,"
            " PRIMARY KEY (stream, base, lead, turn)) WITHOUT ROWID"
        )

    def add(self, stream: str, base: int, lead: int, field: Kept) -> None:
        if isinstance(field, FileRange):
            last, where = self._holders[-1] if self._holders else None, (field.offset, field.length)
            if not (isinstance(last, tuple) and last[0] is field.file and last[1] is field.status):
                self._holders.append((field.file, field.status))
        else:
            self._holders.append(field)
            where = 0, 0
        number = self.streams.setdefault(stream, len(self.streams))
        self._waiting.append((number, base, lead, self.count, len(self._holders) - 1, *where))
        self.count += 1
        if len(self._waiting) >= ROWS_AT_ONCE:
            with self._turn():
                self._insert()

    def steps(self, stream: str) -> Iterator[list[Kept]]:
        """In time order, each with its fields as they were added. Any thread may call it."""
        for _, rows in groupby(self._rows(self.streams[stream]), lambda row: row[:2]):
            yield [self._field(*row[2:]) for row in rows]

    def close(self) -> None:
        self._table.close()

    def _rows(self, stream: int) -> Iterator[Any]:
        with self._turn():
            self._insert()
            found = self._table.execute(
                "SELECT base, lead, holder, start, length FROM fields WHERE stream = ?"
                " ORDER BY base, lead, turn",
                [stream],
            )
        while True:
            with self._turn():
                rows = found.fetchmany(ROWS_AT_ONCE)
            if not rows:
                return
            yield from rows

    def _field(self, holder: int, start: int, length: int) -> Kept:
        own = self._holders[holder]
        return FileRange(own[0], start, length, own[1]) if isinstance(own, tuple) else own

    def _insert(self) -> None:
        self._table.executemany("INSERT INTO fields VALUES (?, ?, ?, ?, ?, ?, ?)", self._waiting)
        self._waiting.clear()

    @contextlib.contextmanager
    def _turn(self) -> Iterator[None]:
        try:
            with self._lock:
                yield
        except sqlite3.OperationalError as error:
            raise TooLarge(f"cannot list the fields in a temporary file: {error}") from error
