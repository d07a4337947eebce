"""One volume on one disk: a data file of messages with their indexes, and its table."""

import contextlib
import io
import os
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from cubelake.errors import Unavailable
from cubelake.host.buffers import PAGE
from cubelake.model.arrays import Buffer, Ints
from cubelake.node import table
from cubelake.node.copies.uncached import DirectWriter, are_large, read_range, whole_pages
from cubelake.node.storage.files import open_shared, punch_hole, sync_data, sync_folder, write_at
from cubelake.node.table import (
    AT_COLUMN,
    AT_POSITION,
    LENGTH,
    OFFSET,
    ROW_BYTES,
    FieldTable,
)
from cubelake.runtime import runtime


def volume_files(folder: Path, number: int) -> tuple[Path, Path]:
    return folder / f"{number}.data", folder / f"{number}.table"


@contextlib.contextmanager
def _synced(file: io.FileIO) -> Iterator[None]:
    """Linux reports a failed write-back once a descriptor, so writers must not share theirs."""
    with io.FileIO(f"/proc/self/fd/{file.fileno()}", "r+") as own:
        yield
        sync_data(own.fileno())


def address_keys(entries: Ints) -> Ints:
    return entries[:, AT_COLUMN] << 32 | entries[:, AT_POSITION]


class VolumeCopy:
    """Thread-safe. The files close with the last reference, so no reader loses its descriptor."""

    def __init__(self, folder: Path, number: int) -> None:
        self.number = number
        self._folder = folder
        self._data, self._rows = (
            open_shared(path, os.O_CREAT) for path in volume_files(folder, number)
        )
        self.fd: int = self._data.fileno()
        stored = self._rows.readall()
        entries, self.table_is_whole = table.decode_rows(stored, number)
        self._table = FieldTable()
        self._table.put(entries)
        self._rows_end = len(stored) - len(stored) % ROW_BYTES
        # If the data file was cut, rows point past it. That space is never used again.
        claimed = int((entries[:, OFFSET] + table.sizes(entries)).max(initial=0))
        self._data_end = max(os.fstat(self.fd).st_size, claimed)
        self._being_written: dict[int, int] = {}
        self._name_is_synced = False
        self._lock = runtime().lock()

    def look_up(self, slices: Ints) -> Ints:
        with self._lock:
            return self._table.look_up(slices)

    def entries_at(self, column: int, first: int, count: int, stride: int) -> Ints:
        with self._lock:
            return self._table.entries_at(column, first, count, stride).copy()

    def entries(self) -> Ints:
        with self._lock:
            return self._table.entries()

    @property
    def table_bytes(self) -> int:
        return self._rows_end

    def stored_bytes(self) -> int:
        return os.fstat(self.fd).st_blocks * 512

    def append(self, entries: Ints, records: memoryview, index: Buffer = b"") -> Ints:
        """Returns their entries once the fields are synced. A lone field's index may be apart."""
        sizes = table.sizes(entries)
        starts = sizes.cumsum() - sizes
        for entry, start, size in zip(entries, starts, sizes, strict=True):
            record, cut = records[start : start + size], entry[LENGTH]
            if not table.matches(entry, record[:cut], index or record[cut:]):
                raise Unavailable("a field was damaged on its way to the node")
        large = are_large(entries[:, LENGTH])
        rounded = whole_pages if large else int  # A direct write shares no page with another.
        with self._lock:
            offset = rounded(self._data_end)
            self._data_end = self._being_written[offset] = rounded(offset + int(sizes.sum()))
        try:
            placed = entries.copy()
            placed[:, OFFSET] = offset + starts
            with _synced(self._data):  # First, since repair takes a row for a good copy.
                if large:
                    with DirectWriter(self.fd, offset) as writer:
                        writer.write(records)
                        writer.write(index)
                else:
                    write_at(self.fd, records, offset)
                    write_at(self.fd, index, offset + len(records))
            self._save_rows(placed)
            if not self._name_is_synced:
                sync_folder(self._folder)
                self._name_is_synced = True
            with self._lock:
                self._table.put(placed)
            return placed
        finally:
            with self._lock:
                del self._being_written[offset]

    def read_record(self, entry: Ints) -> memoryview | None:
        """The message and its index, or None if they are damaged."""
        size, large = int(table.sizes(entry[None])[0]), are_large(entry[LENGTH, None])
        record = read_range(self.fd, int(entry[OFFSET]), size, direct=large)
        return record if record is not None and table.is_intact(entry, record) else None

    def reread(self, entries: Ints) -> list[memoryview | None]:
        """Each entry's record as the disk itself has it, or None if it is damaged there."""
        stops = entries[:, OFFSET] + table.sizes(entries)
        gaps = entries[1:, OFFSET] - stops[:-1]
        runs = np.split(entries, np.flatnonzero((gaps < 0) | (gaps > PAGE)) + 1)
        return [record for run in runs if len(run) for record in self._reread_run(run)]

    def _reread_run(self, run: Ints) -> list[memoryview | None]:
        """Neighbours are read together, and one by one only if that fails."""
        starts, sizes = run[:, OFFSET] - run[0, OFFSET], table.sizes(run)
        data = read_range(self.fd, int(run[0, OFFSET]), int(starts[-1] + sizes[-1]), direct=True)
        if data is None:
            return [self._reread_run(one[None])[0] if len(run) > 1 else None for one in run]
        records = [data[start : start + size] for start, size in zip(starts, sizes, strict=True)]
        pairs = zip(run, records, strict=True)
        return [record if table.is_intact(entry, record) else None for entry, record in pairs]

    def release(self, entries: Ints, *, unused_too: bool = True) -> None:
        """Forget these fields and free their pages, and any others that no field uses.

        In a page that another field still uses, their bytes become zeros.
        Only removal.py may call it, and cached.py for its own copies.
        """
        erased = entries[entries[:, LENGTH] > 0]
        starts, stops = erased[:, OFFSET], erased[:, OFFSET] + table.sizes(erased)
        # Neighbours make one hole, or the page that they share would stay.
        holes = list(zip(np.setdiff1d(starts, stops), np.setdiff1d(stops, starts), strict=True))
        erased[:, OFFSET:] = 0
        with self._lock:
            self._table.put(erased)
            if unused_too:
                holes += self._unused_pages()
        try:  # Rows first, or a power loss would leave the holes looking like damage.
            self._save_rows(erased)
            saved = True
        except OSError:  # A full disk has room for them only afterwards.
            saved = False
        for start, stop in holes:
            punch_hole(self.fd, int(start), int(stop - start))
        if not saved:
            self._save_rows(erased)

    def is_in_place(self) -> bool:
        """False if its files were removed while they were open, and would not outlast the node."""
        return all(os.fstat(file.fileno()).st_nlink for file in (self._data, self._rows))

    def table_matches_disk(self) -> bool:
        """Whether a restart would find every field that is known now."""
        with self._lock:
            rows_end, known = self._rows_end, self._table.entries()
        stored = read_range(self._rows.fileno(), 0, rows_end, direct=True)
        on_disk = FieldTable()
        on_disk.put(table.decode_rows(bytes(stored or b""), self.number)[0])
        return bool(np.isin(known[:, OFFSET], on_disk.entries()[:, OFFSET]).all())

    def write_table_again(self) -> None:
        with _synced(self._rows), self._lock:
            self._write_rows(self._table.entries())

    def _unused_pages(self) -> list[tuple[int, int]]:
        """The start and stop of each run of them. The lock must be held."""
        kept = self._table.entries()
        ends = kept[:, OFFSET] + table.sizes(kept)
        starts = np.sort(np.append(ends, [0, *self._being_written.values()]))
        stops = np.sort(np.append(kept[:, OFFSET], [*self._being_written, self._data_end]))
        runs = np.column_stack([-(-starts // PAGE) * PAGE, stops // PAGE * PAGE])
        return [(start, stop) for start, stop in runs[runs[:, 0] < runs[:, 1]].tolist()]

    def _save_rows(self, entries: Ints) -> None:
        if len(entries):
            with _synced(self._rows), self._lock:
                self._write_rows(entries)

    def _write_rows(self, entries: Ints) -> None:
        rows = table.encode_rows(entries, self.number)
        write_at(self._rows.fileno(), rows, self._rows_end)
        self._rows_end += len(rows)
