"""One file of the series copy: a header, a directory of runs, and the runs."""

import io
import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake import kernel
from cubelake.kernel import segments
from cubelake.kernel.blocks import planes_of
from cubelake.kernel.index import opaque_index_length
from cubelake.model.arrays import Flags, Ints
from cubelake.node.files import read_into
from cubelake.node.table import DIGEST, INDEX_LENGTH, LENGTH
from cubelake.node.volume import Volume
from cubelake.runtime import runtime

SEGMENT_STEPS = 1024
MAGIC = b"series\x00\x01"  # ends with the format's version
MAGIC_WITH_SUMS = b"series\x00\x02"
FACTS = struct.Struct("<8s7q")  # magic, volume, column, slot number, seed, skipped, steps, cells
STEP = np.dtype([("digest", "<i8", 2), ("scaling", segments.SCALING), ("status", "u1")])
CHECK_BYTES = 8
SCRUB_RUNS = 1024


class Slot(NamedTuple):
    """The positions of a column that one segment may cover."""

    volume: int
    column: int
    number: int

    def entries(self, volume: Volume) -> Ints:
        piece = [self.volume, self.column, self.number * SEGMENT_STEPS, SEGMENT_STEPS, 1, 0]
        return volume.look_up(np.array([piece]))


class DamagedSegment(Exception):
    pass


def header_bytes(steps: int) -> int:
    return FACTS.size + steps * STEP.itemsize + CHECK_BYTES


def encode_header(
    slot: Slot, seed: int, skipped: int, cells: int, steps: NDArray[np.void]
) -> bytes:
    """`skipped` positions of the slot come before the first step."""
    magic = MAGIC_WITH_SUMS if segments.stored_cells(cells) > cells else MAGIC
    body = FACTS.pack(magic, *slot, seed, skipped, len(steps), cells) + steps.tobytes()
    return body + xxhash.xxh3_64_digest(body)


class Cover(NamedTuple):
    """The positions of a slot that a segment can serve, as of one version of the column."""

    version: int
    usable: Flags
    unbroken: int  # every position from the first step up to this one is usable
    restated: bool  # most are in a packing that the byte index cannot read


class Segment:
    """The file closes with the last reference, so no reader loses its descriptor."""

    def __init__(self, path: Path, slot: Slot) -> None:
        self.slot = slot
        self._file = io.FileIO(path)
        fd = self._file.fileno()
        if hasattr(os, "posix_fadvise"):  # The kernel announces just what it will read.
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
        header = runtime().pread(fd, header_bytes(SEGMENT_STEPS), 0)
        magic, *named, seed, skipped, steps, cells = FACTS.unpack_from(header.ljust(FACTS.size))
        end = header_bytes(steps) - CHECK_BYTES
        checksum = xxhash.xxh3_64_digest(header[:end])
        sound = (tuple(named), header[end : end + CHECK_BYTES]) == (slot, checksum)
        if not sound or magic not in (MAGIC, MAGIC_WITH_SUMS):
            raise DamagedSegment
        self.has_sums: bool = magic == MAGIC_WITH_SUMS
        self.stored_cells: int = planes_of(cells).stop if self.has_sums else cells
        self.skipped: int = skipped
        self.cells: int = cells
        self.steps = np.frombuffer(header[FACTS.size : end], STEP)
        self.stored = segments.Stored(fd, seed, end + CHECK_BYTES, self.steps["scaling"].tobytes())
        self._cover: Cover | None = None

    def built_from(self, entries: Ints, status: int) -> Flags:
        """Which of its slot's entries are the very fields that had this status in the build."""
        own = slice(self.skipped, self.skipped + len(self.steps))
        same = (entries[own, DIGEST:] == self.steps["digest"]).all(axis=1)
        found = np.zeros(SEGMENT_STEPS, bool)
        found[own] = same & (self.steps["status"] == status) & (entries[own, LENGTH] > 0)
        return found

    def cover(self, volume: Volume) -> Cover:
        cover, version = self._cover, volume.version(self.slot.column)
        if cover is None or cover.version != version:
            entries = self.slot.entries(volume)
            usable = self.built_from(entries, kernel.OK)
            opaque = entries[usable, INDEX_LENGTH] == opaque_index_length()
            unbroken = self.skipped + int(np.append(usable[self.skipped :], False).argmin())
            cover = self._cover = Cover(version, usable, unbroken, 2 * opaque.sum() > len(opaque))
        return cover

    def verify(self) -> Iterator[int]:
        """Rereads the whole file, and yields the bytes of each part. Raises DamagedSegment."""
        total = segments.count_runs(len(self.steps), self.stored_cells)
        size = os.fstat(self.stored.fd).st_size
        for place in range(0, total, SCRUB_RUNS):
            entry_bytes = segments.RUN_ENTRY.itemsize
            at, count = self.stored.directory + place * entry_bytes, min(SCRUB_RUNS, total - place)
            entries = np.frombuffer(self._read(at, count * entry_bytes), segments.RUN_ENTRY)
            # Each band's block sums lie after it, between the others' runs.
            ends = entries["offset"] + entries["length"]
            firsts = np.flatnonzero(np.append(True, entries["offset"][1:] != ends[:-1])).tolist()
            for first, own in zip(firsts, np.split(entries, firsts[1:]), strict=True):
                start, length = int(own["offset"][0]), int(own["length"].sum())
                if start + length > size:
                    raise DamagedSegment
                runs = self._read(start, length)
                if not segments.runs_are_intact(self.stored.seed, place + first, own, runs):
                    raise DamagedSegment
            yield entries.nbytes + int(entries["length"].sum())

    def _read(self, offset: int, length: int) -> memoryview:
        view = np.empty(length, np.uint8).data
        if not read_into(self.stored.fd, view, offset):
            raise DamagedSegment
        return view
