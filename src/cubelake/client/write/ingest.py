"""Sorts GRIB into whole steps, and sends them in batches."""

import contextlib
import os
import sqlite3
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import groupby
from pathlib import Path
from sys import intern
from typing import Any, TypeVar

from cubelake.client.net.connection import Endpoint
from cubelake.client.net.gateways import Endpoints
from cubelake.client.progress import Progress
from cubelake.client.write.options import WriteOptions
from cubelake.client.write.sources import flatten
from cubelake.client.write.spool import FileRange, Kept, Readable, Spool, size_of
from cubelake.client.write.survey import survey
from cubelake.client.write.upload import OutgoingUpload
from cubelake.errors import BadGrib, TooLarge
from cubelake.grib.naming.stated import holds_stated
from cubelake.model.arrays import Buffer
from cubelake.protocol.api import Receipt, RunSchedule

ROWS_AT_ONCE = 1024

_Holder = tuple[Path | Readable, os.stat_result | None] | Buffer  # a file, or one field in memory
T = TypeVar("T")
BATCH_BYTES = 64 << 20
BATCH_FIELDS = 2000
PARALLEL_STREAMS = 8
STATED_IN_MEMORY = 1 << 20  # Making a field from an array costs far more than writing it to a file.


class SortedFields:
    """Sorts an upload's fields into steps, in a memory that does not grow with their number.

    A temporary SQLite table, which goes to a file once it outgrows a cache of 2 MB.
    """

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


def ingest(
    gateways: Endpoints,
    options: WriteOptions,
    sources: Any,
    progress: Progress | None,
    once_read: Callable[[], None] = lambda: None,
) -> Receipt:
    """`once_read` is called when every source has been read, and nothing has been sent."""
    options.target("files")  # A bad option is refused before any file is read.
    spool, fields, has_stated = Spool(), SortedFields(), False

    def see(field: Buffer) -> None:
        nonlocal has_stated
        if has_stated := has_stated or holds_stated(field):
            spool.limit(STATED_IN_MEMORY)

    def note_rescued() -> None:
        nonlocal options
        options = replace(options, has_rescued=True)

    try:
        found = survey(flatten(sources), options.overrides, spool, see, note_rescued)
        for (name, base, lead), field in found:
            fields.add(options.stream or name, base, lead, field)
        if not fields.count:
            raise BadGrib("nothing to ingest: no file or message was given")
        once_read()
        return _Sending(gateways, options, fields, progress).run()
    finally:
        fields.close()
        spool.close()


def batches(steps: Iterable[tuple[Sequence[T], int]]) -> Iterator[list[T]]:
    """Joins steps, each given with its bytes. Only a batch of one step passes the limits."""
    batch: list[T] = []
    size = 0
    for fields, step_size in steps:
        if batch and (size + step_size > BATCH_BYTES or len(batch) + len(fields) > BATCH_FIELDS):
            yield batch
            batch, size = [], 0
        batch += fields
        size += step_size
    yield batch


def send_batch(
    gateways: Endpoints, options: WriteOptions, batch: Sequence[Kept], affinity: int
) -> Receipt:
    upload = OutgoingUpload(gateways, options.site, options.target("files"))

    def attempt(endpoint: Endpoint) -> Receipt:
        with upload.begin(endpoint) as exchange:
            upload.send(endpoint, exchange, batch)
            return upload.finish(exchange)

    receipt = gateways.call(attempt, site=options.site, affinity=affinity)
    for step in receipt.steps:  # Only these stay in memory, so they share their texts.
        step.stream = intern(step.stream)
        step.key = {intern(name): intern(text) for name, text in step.key.items()}
    return receipt


def _latest(schedules: list[RunSchedule]) -> list[RunSchedule]:
    """Each parameter's schedule as of the last batch that had it."""
    latest = {(one.simulation, param): one for one in schedules for param in one.params}
    params: dict[tuple[str, str, bool], list[str]] = {}
    for (name, param), one in sorted(latest.items()):
        params.setdefault((name, one.schedule, one.declared), []).append(param)
    return [
        RunSchedule(name, own, text, declared) for (name, text, declared), own in params.items()
    ]


class _Sending:
    """A stream's batches go one after another; streams go side by side."""

    def __init__(
        self,
        gateways: Endpoints,
        options: WriteOptions,
        fields: SortedFields,
        progress: Progress | None,
    ) -> None:
        self._gateways, self._options = gateways, options
        self._fields, self._progress = fields, progress
        self._saved = 0
        self._lock = threading.Lock()
        self._stopped = threading.Event()

    def run(self) -> Receipt:
        self._report(0)
        with ThreadPoolExecutor(PARALLEL_STREAMS, "cubelake-ingest") as threads:
            try:
                by_stream = list(threads.map(self._send_stream, sorted(self._fields.streams)))
            finally:
                self._stopped.set()
        receipts = [receipt for own in by_stream for receipt in own]
        whole = Receipt(self._options.site)
        whole.schedules = _latest([one for receipt in receipts for one in receipt.schedules])
        for receipt in receipts:
            whole.take(receipt)
            whole.fields, whole.bytes = whole.fields + receipt.fields, whole.bytes + receipt.bytes
        return whole

    def _send_stream(self, name: str) -> list[Receipt]:
        receipts, affinity = list[Receipt](), zlib.crc32(name.encode())
        steps = ((step, sum(map(size_of, step))) for step in self._fields.steps(name))
        for batch in batches(steps):
            if self._stopped.is_set():
                break
            try:
                receipts.append(send_batch(self._gateways, self._options, batch, affinity))
            except BaseException:
                self._stopped.set()
                raise
            self._report(len(batch))
        return receipts

    def _report(self, saved: int) -> None:
        with self._lock:
            self._saved += saved
            if self._progress:
                self._progress(self._saved, self._fields.count)
