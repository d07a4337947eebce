"""A volume's table: where each field lies in the data file, and how to check it.

The file is a run of int64 rows, appended and never changed. A later row for an
address replaces an earlier one, and a row of length 0 erases it.
"""

import struct
from typing import NamedTuple

import numpy as np
import xxhash

from cubelake import grib, kernel
from cubelake.grib.messages.sections import only_field
from cubelake.grib.values.packing import check_reference
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.field import Packing
from cubelake.model.slices import COUNT

# An entry. DIGEST takes two columns. A row on disk is an entry and its checksum.
ENTRY_WIDTH = 9
AT_COLUMN, AT_POSITION, OFFSET, LENGTH, INDEX_LENGTH, SEAL, INDEX_CHECK, DIGEST = range(8)
ROW_BYTES = (ENTRY_WIDTH + 1) * 8
FEW_ENTRIES = 32  # are quicker to take one by one than to sort by column
_NO_ENTRIES = np.zeros((0, ENTRY_WIDTH), np.int64)
_MIXERS = np.arange(1, 2 * ENTRY_WIDTH, 2, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)


def digest(message: Buffer) -> bytes:
    return xxhash.xxh3_128_digest(message)


def checks(message_digest: bytes, index: Buffer) -> tuple[int, ...]:
    """The INDEX_CHECK and DIGEST columns."""
    return struct.unpack("<3q", xxhash.xxh3_64_digest(index) + message_digest)


class FieldSummary(NamedTuple):
    """What a gateway needs of a field in order to place it."""

    digest: bytes
    columns: list[int]  # of its entry, from LENGTH on

    @property
    def size(self) -> int:
        return self.columns[0]

    def entry(self, column: int, position: int) -> tuple[int, ...]:
        """With no OFFSET: the node that saves the field sets that."""
        return column, position, 0, *self.columns


def summarize(message: Buffer, index: Buffer) -> FieldSummary:
    own = digest(message)
    return FieldSummary(own, [len(message), len(index), kernel.seal(index), *checks(own, index)])


def index_field(
    message: Buffer, packing: Packing, is_decoded: bool = False
) -> tuple[bytes, FieldSummary]:
    """Raises BadGrib unless its values can be read. `is_decoded`: it has passed `grib.validate`."""
    check_reference(only_field(message))
    if packing.kind == "other" and not is_decoded:
        grib.validate(message)
    index = kernel.build_index(message, packing)
    return index, summarize(message, index)


def is_intact(entry: Ints, record: memoryview) -> bool:
    """Whether these bytes are the entry's message followed by its index."""
    return matches(entry, record[: entry[LENGTH]], record[entry[LENGTH] :])


def matches(entry: Ints, message: Buffer, index: Buffer) -> bool:
    return checks(digest(message), index) == tuple(entry[INDEX_CHECK:].tolist())


def sizes(entries: Ints) -> Ints:
    return entries[:, LENGTH] + entries[:, INDEX_LENGTH]


def _checksums(entries: Ints, volume: int) -> Ints:
    mixed = entries.view(np.uint64) * _MIXERS
    return (mixed ^ mixed >> np.uint64(29)).sum(axis=1).view(np.int64) + volume


def encode_rows(entries: Ints, volume: int) -> bytes:
    return np.concatenate([entries, _checksums(entries, volume)[:, None]], axis=1).tobytes()


def decode_rows(stored: bytes, volume: int) -> tuple[Ints, bool]:
    """The good entries, and whether that is all of them."""
    count = len(stored) // ROW_BYTES
    rows = np.frombuffer(stored, "<i8", count * (ENTRY_WIDTH + 1)).reshape(count, ENTRY_WIDTH + 1)
    good = rows[:, -1] == _checksums(np.ascontiguousarray(rows[:, :-1]), volume)
    return rows[good, :-1], bool(good.all())


class FieldTable:
    """The entries in memory, a dense array a column, so that a slice needs no search."""

    def __init__(self) -> None:
        self.columns: dict[int, Ints] = {}

    def put(self, entries: Ints) -> None:
        if len(entries) <= FEW_ENTRIES:
            for entry, (number, position, *_) in zip(entries, entries.tolist(), strict=True):
                self._column(number, position + 1)[position] = entry
            return
        entries = entries[np.argsort(entries[:, AT_COLUMN], kind="stable")]
        for group in np.split(entries, np.flatnonzero(np.diff(entries[:, AT_COLUMN])) + 1):
            positions = group[:, AT_POSITION]
            self._column(int(group[0, AT_COLUMN]), int(positions.max()) + 1)[positions] = group

    def _column(self, number: int, needed: int) -> Ints:
        """With room for so many entries."""
        column = self.columns.get(number, _NO_ENTRIES)
        if len(column) < needed:
            room = np.zeros((max(needed - len(column), len(column)), ENTRY_WIDTH), np.int64)
            column = self.columns[number] = np.concatenate([column, room])
        return column

    def entries_at(self, column: int, first: int, count: int, stride: int) -> Ints:
        """A view of one slice's entries. It stops short where the column does."""
        return self.columns.get(column, _NO_ENTRIES)[first : first + count * stride : stride]

    def look_up(self, slices: Ints) -> Ints:
        """An entry for each field of the slices, all zero where there is none."""
        rows, at = slices.tolist(), 0
        found = np.zeros((sum([row[COUNT] for row in rows]), ENTRY_WIDTH), np.int64)
        for _, number, first, count, stride, *_ in rows:
            held = self.entries_at(number, first, count, stride)
            found[at : at + len(held)] = held
            at += count
        return found

    def entries(self) -> Ints:
        held = [column[column[:, LENGTH] > 0] for column in self.columns.values()]
        return np.concatenate(held) if held else np.zeros((0, ENTRY_WIDTH), np.int64)
