"""A disk's cache: copies of whole fields that a stripe has replaced, and second copies of shards.

Nothing depends on them, so any trouble with one just drops it. See journal/cached-copies.md and
journal/second-copies.md.
"""

import contextlib
import logging
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import numpy as np

from cubelake import sealed
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.slices import table_of
from cubelake.node import table
from cubelake.node.calls import (
    SECOND_COPIES,
    ReadCached,
    cache_limit,
    digest_volumes,
    original_of,
    second_copy,
)
from cubelake.node.copies.uncached import are_large, read_range
from cubelake.node.copies.volume import VolumeCopy, address_keys, volume_files
from cubelake.node.shards.file import DamagedShard, Shard
from cubelake.node.table import LENGTH, OFFSET, FieldTable
from cubelake.runtime import runtime
from cubelake.transport import Reply

log = logging.getLogger(__name__)
FOLDER = "cached"


class CachedCopies:
    """One disk's cache. It is thread-safe, and its reads take no lock."""

    def __init__(
        self, root: Path, counters: Counter[str], serve: Callable[[int, Shard | None], None]
    ) -> None:
        """`serve` offers a second copy to readers by its number, or takes it from them."""
        self._folder, self._counters, self._serve = root / FOLDER, counters, serve
        self._share: float | None = None  # Until it is set, the disk may be another lake's.
        self._lock = runtime().reentrant_lock()
        self._sizes: dict[int, int] = {}
        self.bytes = self.holdings = 0
        for stem in sorted({path.stem.rpartition("-")[2] for path in self._folder.glob("*")}):
            if stem.isdecimal():
                self._count(int(stem), self._stored(int(stem)))

    def numbers(self) -> list[int]:
        return list(self._sizes)

    def limit_to(self, share: float) -> None:
        self._share = share

    def give_way(self, disk_size: int, room: int) -> None:
        """Drops the oldest copies until it is within its limit. Second copies go first, since
        they can be made again. The `room` is what the disk would have free without it.
        """
        if self._share is None:
            return
        most, sizes = cache_limit(self._share, disk_size, room), self._sizes
        if sizes and self.bytes > most:
            with self._lock:
                for number in sorted(sizes, key=lambda n: (sizes[n] <= most, n < SECOND_COPIES, n)):
                    if self.bytes > most:
                        self._counters["cached_displaced_bytes"] += sizes[number]
                        self._drop(number)

    def take_shard(self, number: int, draft: Path) -> None:
        """Moves a second copy in. Raises OSError."""
        with self._lock:
            self._folder.mkdir(exist_ok=True)
            draft.rename(*self._files(number))
            self._count(number, self._stored(number))
            self.open_shard(number)

    def open_shard(self, number: int) -> Shard | None:
        """Readers find a second copy only while it is open. One that cannot be opened goes."""
        with self._lock:
            if number not in self._sizes:
                return None
            with contextlib.suppress(DamagedShard, sealed.BadHead, OSError):
                info = (shard := Shard(self._files(number)[0], original_of(number))).info
                if second_copy(info.stripe, info.index, info.mark) == number:
                    self._serve(number, shard)
                    return shard
            self.drop_damaged_shard(number)
            return None

    def drop_damaged_shard(self, number: int) -> None:
        log.warning("a second copy of stripe %d is damaged, and is dropped", original_of(number))
        with self._lock:
            self._counters["cached_damaged_shards"] += 1
            self._drop(number)

    def move_in(self, path: Path) -> None:
        """Takes one of a replaced copy's files, or else deletes it. `trim` must follow."""
        try:
            self._folder.mkdir(exist_ok=True)
            path.rename(self._folder / path.name)
        except OSError:
            path.unlink(missing_ok=True)

    def trim(self, number: int, slices: bytes) -> None:
        """Frees all of the copy but these slices."""
        with self._lock:
            if number >= SECOND_COPIES:
                return self._drop(number)
            held = self._table_of(number)
            entries, wanted = held.entries(), held.look_up(table_of(slices))
            stays = np.isin(address_keys(entries), address_keys(wanted[wanted[:, LENGTH] > 0]))
            return self._free(number, entries[~stays], is_all=not stays.any())

    def read(self, call: ReadCached) -> Reply[list[int]]:
        entries = self._table_of(call.volume).look_up(table_of(call.slices))
        messages = list[Buffer]()
        for entry, digest in zip(entries, call.digests, strict=True):
            message = self._message(call.volume, entry) if entry[LENGTH] else b""
            if entry[LENGTH] and table.digest(message) != digest:
                message = b""
                self._free_damaged(call.volume, entry)
            messages.append(message)
        self._counters["cached_fields_read"] += sum(map(bool, messages))
        return Reply(list(map(len, messages)), list(filter(None, messages)))

    def _table_of(self, number: int) -> FieldTable:
        found = FieldTable()
        with contextlib.suppress(OSError):
            rows = volume_files(self._folder, number)[1].read_bytes()
            found.put(table.decode_rows(rows, number)[0])
        return found

    def _message(self, number: int, entry: Ints) -> Buffer:
        place, is_large = (int(entry[OFFSET]), int(entry[LENGTH])), are_large(entry[LENGTH, None])
        try:
            with volume_files(self._folder, number)[0].open("rb", buffering=0) as file:
                return read_range(file.fileno(), *place, direct=is_large) or b""
        except OSError:
            return b""

    def _free_damaged(self, number: int, entry: Ints) -> None:
        """A field that was freed while it was being read is not damaged."""
        with self._lock:
            entries = self._table_of(number).entries()
            if (own := entries[:, OFFSET] == entry[OFFSET]).any():
                log.warning("a cached field of volume %d is damaged, and is dropped", number)
                self._counters["cached_damaged_fields"] += 1
                self._free(
                    number, entries[own], is_all=bool(own.all()) or self._is_cut(number, entry)
                )

    def _is_cut(self, number: int, entry: Ints) -> bool:
        """Whether its file ends before that field does, and so lacks others too."""
        try:
            size = volume_files(self._folder, number)[0].stat().st_size
        except OSError:
            return True
        return bool(size < entry[OFFSET] + entry[LENGTH])

    def _free(self, number: int, entries: Ints, *, is_all: bool) -> None:
        with contextlib.suppress(OSError):
            if not is_all and volume_files(self._folder, number)[0].exists():
                if len(entries):
                    volume = VolumeCopy(self._folder, number)
                    volume.release(entries)
                return self._count(number, self._stored(number))
        return self._drop(number)

    def _files(self, number: int) -> tuple[Path, ...]:
        if number >= SECOND_COPIES:
            return (self._folder / f"{original_of(number)}-{number}.second",)
        return volume_files(self._folder, number)

    def _drop(self, number: int) -> None:
        if number >= SECOND_COPIES:
            self._serve(number, None)
        for path in self._files(number):
            with contextlib.suppress(OSError):  # What is left is found again at the next start.
                path.unlink()
        self._count(number, None)

    def _stored(self, number: int) -> int:
        size = 0
        for path in self._files(number):
            with contextlib.suppress(OSError):
                size += path.stat().st_blocks * 512
        return size

    def _count(self, number: int, size: int | None) -> None:
        """A size of None means that the copy is gone."""
        is_news = (number in self._sizes) == (size is None)
        self.bytes += (size or 0) - self._sizes.get(number, 0)
        if size is None:
            self._sizes.pop(number, None)
        else:
            self._sizes[number] = size
        if is_news:
            self.holdings ^= digest_volumes([number])
        self._counters["cached_bytes"] = self.bytes
