"""Keeps on flash those parts of deep shards through which analysts go step by step.

A layer has a kilobyte in each chunk, so a hard disk reads its whole sheet for any 32 steps. What it
sweeps is copied to flash, which can skip. Readers check those bytes as they do any others, and then
ask the hard disk. The files have no names, so a crash leaves nothing. See journal/flash-tier.md.
"""

import contextlib
import logging
import os
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import IO, TypeVar

import numpy as np

from cubelake import sealed
from cubelake.model.arrays import Buffer, Ints
from cubelake.node.copies.uncached import read_range, write_range
from cubelake.node.shards.file import Shard
from cubelake.node.storage.disk import Disk
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import (
    BYTES_A_READ,
    DiskQueue,
    DiskUser,
    analyst,
    disk_user,
    seek_seconds,
)

log = logging.getLogger(__name__)
T = TypeVar("T")
STRETCH = 8 << 20  # bytes of a shard's file that are kept together
KEPT_FOR = 3600.0  # seconds after a shard's last sweep
TRIM_EVERY = 10.0
PATIENCE, AVOIDED_FOR = 2.0, 60.0  # seconds. Flash that hangs must not hold up a hard disk.
THREADS = 4


@dataclass(eq=False)
class _Copy:
    """Of some stretches of one shard, at the same offsets."""

    used: float
    kept: set[int] = field(default_factory=set)
    file: IO[bytes] | None = None


class SweptShards:
    """What one flash disk keeps for its node's hard disks. Thread-safe."""

    def __init__(self, disk: Disk, queue: DiskQueue, share: float) -> None:
        """It takes at most that share of the disk, and no more than is left free."""
        self._disk, self._queue, self._share = disk, queue, share
        self._copies: dict[tuple[int, int, int], _Copy] = {}
        self._lock, self._avoided_until = runtime().lock(), 0.0
        self._threads = runtime().thread_pool(THREADS, "swept")

    def read(self, shard: Shard, ranges: Ints) -> Buffer | None:
        """On a thread of the shard's disk. None if that must read these ranges of its file.

        Checks name no analyst, and must see the disk itself.
        """
        starts, lengths = ranges.T
        stretches = set(np.union1d(starts // STRETCH, (starts + lengths - 1) // STRETCH).tolist())
        is_sweep = len(ranges) * BYTES_A_READ > len(stretches) * STRETCH
        is_sweep &= 2 * int(lengths.sum()) < np.ptp(starts)  # Else it leaves little for later.
        now = runtime().monotonic()
        if not (is_sweep and analyst() and seek_seconds()) or now < self._avoided_until:
            return None
        with self._lock:
            key = shard.info.stripe, shard.info.mark, shard.info.index
            copy = self._copies.setdefault(key, _Copy(now))
            copy.used, lacking = now, sorted(stretches - copy.kept)
            if lacking and len(lacking) * STRETCH > self._room():
                return None
        try:
            if not all(self._keep(copy, shard, stretch) for stretch in lacking):
                return None
            data = self._on_flash(lambda: sealed.read_ranges(self._file_of(copy), ranges))
        except OSError as error:  # A timeout is one too.
            log.warning("flash keeps no swept shards for a while: %r", error)
            self._avoided_until = runtime().monotonic() + AVOIDED_FOR
            return None
        self._disk.counters["swept_read_bytes"] += len(data)
        return data

    def trim(self, kept_for: float = KEPT_FOR) -> None:
        """On a thread of the flash disk. It also leaves room for the next shard to be swept."""
        since, dropped = runtime().monotonic() - kept_for, []
        with self._lock:
            for key, copy in sorted(self._copies.items(), key=lambda item: item[1].used):
                if copy.used <= since or (copy.kept and self._room() < self._kept_bytes() // 8):
                    dropped.append(self._copies.pop(key))
            self._disk.counters["swept_bytes"] = self._kept_bytes()
        del dropped  # Each file closes with its last reference, so no reader loses it.

    def _kept_bytes(self) -> int:
        return STRETCH * sum(len(copy.kept) for copy in self._copies.values())

    def _room(self) -> int:
        spare = self._disk.spare()
        return int(min(self._share * (self._disk.used + spare), spare / 2)) - self._kept_bytes()

    def _keep(self, copy: _Copy, shard: Shard, stretch: int) -> bool:
        """False if the hard disk cannot read it."""
        offset, data = stretch * STRETCH, None
        with contextlib.suppress(OSError):
            size = min(STRETCH, os.fstat(shard.fd).st_size - offset)
            data = read_range(shard.fd, offset, size, direct=True) if size > 0 else None
        if data is not None:
            self._on_flash(lambda: write_range(self._file_of(copy), data, offset))
            with self._lock:
                copy.kept.add(stretch)
        return data is not None

    def _file_of(self, copy: _Copy) -> int:
        if not copy.file:
            new = tempfile.TemporaryFile(dir=self._disk.root, buffering=0)  # noqa: SIM115
            with self._lock:
                copy.file = copy.file or new
        return copy.file.fileno()

    def _on_flash(self, work: Callable[[], T]) -> T:
        name = analyst()

        def in_its_queue() -> T:
            disk_user.set(DiskUser(self._queue, name))
            return work()

        return self._threads.submit(in_its_queue).result(PATIENCE)
