"""A node's data folder: its volumes, its room, and the damage found in it."""

import contextlib
import errno
import logging
import os
import weakref
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import numpy as np

from cubelake.errors import BadRequest, StorageFull, Unavailable
from cubelake.model.arrays import Buffer, Ints
from cubelake.node import budgets
from cubelake.node.calls import digest_volumes
from cubelake.node.copies.cached import CachedCopies
from cubelake.node.copies.followed import FollowedFields
from cubelake.node.copies.memory import FieldMemory
from cubelake.node.copies.volume import VolumeCopy, address_keys, volume_files
from cubelake.node.shards.file import Shard
from cubelake.node.storage.files import LOCK, lock_folder, sync_folder
from cubelake.node.storage.recent import BUDGET, Recent, announce
from cubelake.node.storage.room import Largest
from cubelake.node.table import OFFSET
from cubelake.protocol.formats import FIRST_FORMAT, FORMAT
from cubelake.runtime import runtime

log = logging.getLogger(__name__)

LAYOUT = "v1"  # Each later format adds an empty folder beside it, which older releases refuse.
RESERVE_BYTES = 32 << 20  # left for the journal, so that a full disk can still record expiry
MOST_OPEN_SHARDS = 1 << 17  # Each may have two descriptors.


@contextlib.contextmanager
def writing() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        kind = StorageFull if error.errno in (errno.ENOSPC, errno.EDQUOT) else Unavailable
        raise kind(f"the node cannot write: {error.strerror}") from error


def shard_file(folder: Path, stripe: int) -> Path:
    return folder / f"{stripe}.shard"


class Disk:
    """Holds copies and shards. A shard's stripe counts as a volume, but `volume` gives None."""

    def __init__(
        self,
        data: Path,
        capacity: int | None,
        disks: int = 1,
        head_memory: int = budgets.LEAST,
        field_memory: FieldMemory | None = None,
    ) -> None:
        """`disks` share the node's descriptors, and its memory for shards' heads and open steps."""
        readable = {f"v{number}": number for number in range(FIRST_FORMAT, FORMAT + 1)}
        layouts = [path.name for path in data.glob("v[0-9]*")]
        if others := [name for name in layouts if name not in readable]:
            raise BadRequest(
                f"{data.resolve()} has the layout {others[0]}; this release reads up to v{FORMAT}"
            )
        self.format = max((readable[name] for name in layouts), default=FIRST_FORMAT)
        self.root = data / LAYOUT
        self.folder = self.root / "volumes"
        self.folder.mkdir(parents=True, exist_ok=True)
        for parent in (self.root, data):
            sync_folder(parent)
        with contextlib.suppress(PermissionError):  # Then someone else made the folder, long ago.
            sync_folder(data.resolve().parent)
        if (claim := lock_folder(self.root)) is None:
            raise BadRequest(f"another node is using {data.resolve()}")
        self._claim = claim
        self._capacity = capacity
        # A power cut can leave either file of a volume without the other.
        self._sizes = {int(path.stem): 0 for path in self.folder.glob("[0-9]*.table")}
        self._sizes |= {int(path.stem): _stored(path) for path in self.folder.glob("[0-9]*.data")}
        shards = {int(path.stem): _stored(path) for path in self.folder.glob("[0-9]*.shard")}
        self._stripes, self._sizes = set(shards), self._sizes | shards
        # Of each copy, and of the whole stripe of each shard that was opened.
        self.largest_job = Largest({n: size for n, size in self._sizes.items() if n not in shards})
        self.largest_in_parts = Largest({})  # of those stripes
        self.shard_changes = 0
        self._open_shards: Recent[int, Shard] = Recent()
        self.opened_shards = self._open_shards.values  # to look at without the lock
        self.holdings = digest_volumes(self._sizes)
        self.field_bytes = sum(self._sizes.values())
        self.aside_bytes = 0
        self.counters: Counter[str] = Counter()
        self.followed = FollowedFields(field_memory or FieldMemory(0), self.counters)
        self.cached = CachedCopies(self.root, self.counters, self._serve_second_copy)
        self.damage: dict[int, set[int]] = {}  # address keys by volume
        self.finished: set[int] = set()  # volumes that a late writer must not add to
        self.whole: set[int] = set()  # closed volumes in which a Fill left nothing lacking
        self._open: weakref.WeakValueDictionary[int, VolumeCopy] = weakref.WeakValueDictionary()
        self._recent: Recent[int, VolumeCopy] = Recent()
        self._head_memory = head_memory
        self.share_among(disks)
        self._lock = runtime().lock()
        self.restoring = runtime().lock()
        self._size = 0  # what it uses and may use, as last measured
        self.measure_spare()

    def share_among(self, disks: int) -> None:
        """Keeps to its part of the memory and descriptors of a node with so many disks."""
        self._open_shards.resize(self._head_memory // disks, MOST_OPEN_SHARDS, 1 / 4 / disks)
        self._recent.resize(BUDGET // disks, share=1 / 8 / disks)

    def is_in(self, data: Path) -> bool:
        """Whether that folder still has this disk."""
        try:
            there, own = os.stat(data / LAYOUT / LOCK), os.fstat(self._claim.fileno())
        except OSError:
            return False
        return os.path.samestat(there, own)

    def close(self) -> None:
        """Lets go of its files, so that it can be unmounted or opened again."""
        with self._lock:
            last_references = self._recent, self._open_shards
            self._recent, self._open_shards = Recent(), Recent()
            self.opened_shards = self._open_shards.values
        del last_references
        self.followed.close()
        self._claim.close()

    def upgrade(self, newer: int) -> None:
        """Marks the disk as one that may hold what that format adds."""
        with contextlib.suppress(OSError):  # A full disk stays as it is, and is asked again.
            (self.root.parent / f"v{newer}").mkdir(exist_ok=True)
            sync_folder(self.root.parent)
            self.format = max(self.format, newer)

    def numbers(self) -> list[int]:
        return list(self._sizes)

    def unsettled(self) -> list[int]:
        copies = [number for number in self.numbers() if number not in self._stripes]
        return [n for n in copies if n not in self.whole or n not in self.finished]

    def damaged(self) -> list[int]:
        """A reader may report a volume just after its deletion, and no repair would clear that."""
        return [number for number in list(self.damage) if number in self._sizes]

    def has_shard(self, stripe: int) -> bool:
        return stripe in self._stripes

    def holds(self, number: int) -> bool:
        return number in self._sizes

    @property
    def used(self) -> int:
        return self.field_bytes + self.aside_bytes

    def spare(self) -> int:
        """Bytes that nothing takes. Negative if it is overfull. It never waits for the disk."""
        return self._size - self.used

    def measure_spare(self, needed: int = 0) -> int:
        """As `spare`, for a thread. Something else may have filled the file system.

        Cached copies count as spare, so they make room here for the bytes that are `needed` next.
        """
        size = self.used + self.cached.bytes + runtime().disk_space(self.root).free - RESERVE_BYTES
        self._size = size if self._capacity is None else min(size, self._capacity)
        self.cached.give_way(self._size, self.spare() - needed)
        return self.spare()

    def volume(self, number: int) -> VolumeCopy | None:
        with self._lock:
            is_copy = number in self._sizes and number not in self._stripes
            return self._load(number) if is_copy else None

    def open_shards(self, numbers: Iterable[int]) -> tuple[dict[int, Shard], list[int]]:
        """The open shards of these stripes, and the stripes whose shards are not open."""
        with self._lock:
            found = {n: self._open_shards.use(n) for n in self._stripes.intersection(numbers)}
        closed = sorted(stripe for stripe, shard in found.items() if shard is None)
        return {stripe: shard for stripe, shard in found.items() if shard}, closed

    @property
    def has_room_for_heads(self) -> bool:
        return not self._open_shards.has_overflowed

    def keep_shard_open(self, stripe: int, shard: Shard, changes: int) -> None:
        """Caches it, unless a shard file was replaced since `shard_changes` was `changes`."""
        with self._lock:
            if changes == self.shard_changes:
                self._open_shards.put(stripe, shard, shard.sealed.memory)
                self.largest_job.note(stripe, shard.info.sealing_bytes)
                self.largest_in_parts.note(stripe, shard.info.room_in_parts)

    def _serve_second_copy(self, number: int, shard: Shard | None) -> None:
        self.close_shard(number)
        if shard:
            with self._lock:
                self._open_shards.put(number, shard, shard.sealed.memory)

    def close_shard(self, stripe: int) -> None:
        with self._lock:
            last_reference = self._open_shards.pop(stripe)
        del last_reference

    def reopen_shard(self, stripe: int, fd: int) -> None:
        """That file has changed its size. It may have been deleted or replaced meanwhile."""
        grown = os.fstat(fd)
        with self._lock, contextlib.suppress(FileNotFoundError):
            if os.path.samestat(grown, shard_file(self.folder, stripe).stat()):
                self._set_size(stripe, grown.st_blocks * 512)
                self.shard_changes += 1
                self._open_shards.pop(stripe)

    def attach_shard(self, stripe: int, path: Path, damaged: set[int]) -> None:
        """Moves that file in. The caller syncs the folder."""
        size = _stored(path)
        with self._lock:
            path.rename(shard_file(self.folder, stripe))
            self._set_size(stripe, size)
            self._stripes.add(stripe)
            self.shard_changes += 1
            self._open_shards.pop(stripe)
            self.damage.pop(stripe, None)
            if damaged:
                self.damage[stripe] = damaged

    def announce(self, numbers: Iterable[int]) -> None:
        """Starts reading the tables of volumes that will be opened next."""
        closed = [number for number in numbers if number not in self._recent]
        announce([volume_files(self.folder, number)[1] for number in closed])

    def append(self, number: int, entries: Ints, records: memoryview, index: Buffer = b"") -> None:
        if (size := len(records) + len(index)) > self.measure_spare(size):
            raise StorageFull("the node's disk is full")
        with writing():
            with self._lock:
                try:
                    volume = self._load(number)
                finally:  # If that failed it may yet have made files, which must be freed one day.
                    if number not in self._sizes:
                        self._set_size(number, 0)
            placed = volume.append(entries, records, index)
        self.recount(volume)
        self.counters["written_bytes"] += size
        self.followed.appended(volume, placed, records, index)

    def recount(self, volume: VolumeCopy) -> None:
        with self._lock:
            if volume.number in self._sizes:
                self._set_size(volume.number, volume.stored_bytes())
                self.largest_job.note(volume.number, self._sizes[volume.number])
            if self._open.get(volume.number) is volume:
                self._keep_open(volume)

    def attach(self, number: int, folder: Path) -> bool:
        """Moves in the volume's files from that folder, unless the disk has such a volume."""
        with self._lock:
            files = volume_files(folder, number)
            if number in self._sizes or not all(path.exists() for path in files):
                return False
            size = _stored(files[0])
            for path in files:
                path.rename(self.folder / path.name)
            sync_folder(self.folder)
            self._set_size(number, size)
            self.largest_job.note(number, size)
            self.finished.discard(number)  # so that the janitor finds it unsettled
        return True

    def detach(self, number: int, dispose: Callable[[Path], None]) -> None:
        """Forgets a volume, and hands over each of its files. Only removal.py may call it."""
        with self._lock:
            shard = [shard_file(self.folder, number)] if number in self._stripes else []
            for path in shard or reversed(volume_files(self.folder, number)):
                dispose(path)
            self._stripes.discard(number)
            self.largest_job.note(number, 0)
            self.largest_in_parts.note(number, 0)
            self.shard_changes += 1
            self.finished.add(number)
            self.whole.discard(number)
            if number in self._sizes:
                self.field_bytes -= self._sizes.pop(number)
                self.holdings ^= digest_volumes([number])
            if shard and (data := volume_files(self.folder, number)[0]).exists():
                self._set_size(number, _stored(data))  # The shard hid a copy with its number.
            self.damage.pop(number, None)
            self._open.pop(number, None)
            last_reference = self._recent.pop(number), self._open_shards.pop(number)
        del last_reference  # Closing frees the blocks, which is too slow to do under the lock.
        self.followed.forget(number)

    def report_damage(self, volume: VolumeCopy, entries: Ints) -> None:
        """Notes damaged fields, but not those released or replaced since they were read."""
        self.followed.forget(volume.number, entries)
        current = np.isin(entries[:, OFFSET], volume.entries()[:, OFFSET])
        keys = set(address_keys(entries[current]).tolist())
        if new := keys.difference(self.damage.get(volume.number, ())):
            log.warning("volume %d has %d damaged fields", volume.number, len(new))
            self.counters["damaged_fields"] += len(new)
            self.damage.setdefault(volume.number, set()).update(new)

    def _set_size(self, number: int, size: int) -> None:
        """Counts a volume in, or counts it anew. The lock must be held."""
        if number not in self._sizes:
            self.holdings ^= digest_volumes([number])
        self.field_bytes += size - self._sizes.get(number, 0)
        self._sizes[number] = size

    def _load(self, number: int) -> VolumeCopy:
        if volume := self._recent.use(number):
            return volume
        volume = self._open.get(number)
        if volume is None:
            files = volume_files(self.folder, number)
            vanished = number in self._sizes and not all(path.exists() for path in files)
            volume = self._open[number] = VolumeCopy(self.folder, number)
            if vanished or not volume.table_is_whole:
                self.damage.setdefault(number, set())
        self._keep_open(volume)
        return volume

    def _keep_open(self, volume: VolumeCopy) -> None:
        """Caches the volume. Its table takes about as much memory as disk."""
        self._recent.put(volume.number, volume, volume.table_bytes)


def _stored(path: Path) -> int:
    return path.stat().st_blocks * 512
