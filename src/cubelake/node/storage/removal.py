"""The one place where fields leave a disk.

Fields that the caller names as expired, or as replaced by a stripe that it has just checked, are
freed at once. Any others are logged and moved into the folder `aside`, where they stay for
`keep_aside`. A spare copy stays only until one of its fields expires, if that is sooner.
A clean-up that grows unusually large stops until an operator lets it go on.
tests/node/test_removal.py holds the rest of the code to this.
"""

import contextlib
import logging
import re
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from cubelake.config import Settings
from cubelake.errors import Conflict, Unavailable
from cubelake.model.arrays import Ints
from cubelake.model.slices import VOLUME, table_of
from cubelake.node import table
from cubelake.node.calls import Delete, KeptAside, Release
from cubelake.node.copies.repairing import batches
from cubelake.node.copies.volume import VolumeCopy, address_keys
from cubelake.node.storage.disk import Disk, shard_file
from cubelake.node.storage.files import UNREADABLE, sync_folder
from cubelake.node.table import DIGEST, LENGTH
from cubelake.runtime import runtime

log = logging.getLogger(__name__)

ASIDE = "aside"
DAY = 86400.0
TIME_IS_NEWS_FOR = 60.0
USUAL_VOLUMES = 16  # a day, which never stop a clean-up, whatever share of the disk they are
PERMIT_LAPSES = 3600.0  # after the last thing that it let through
AT_ONCE = ("expired", "replaced")
# Since when it is kept, its volume, the reason, a random name, and perhaps until when.
FOLDER_NAME = re.compile(r"(\d+)-(\d+)-([a-z]+)-[0-9a-f]+(?:-(\d+))?")


def is_unusual(lately: Sequence[KeptAside], field_bytes: int, share: float) -> bool:
    """Whether so much has gone aside that an operator should look. A drain was their own order."""
    unasked = [one for one in lately if one.reason != "drained"]
    size = sum(one.bytes for one in unasked)
    volumes = {one.volume for one in unasked}
    return len(volumes) >= USUAL_VOLUMES and size > share * (field_bytes + size)


def list_aside(root: Path) -> dict[Path, KeptAside]:
    """What the disk keeps aside, by folder, the oldest first."""
    found = {}
    for folder in sorted((root / ASIDE).glob("*")):
        if name := FOLDER_NAME.fullmatch(folder.name):
            since, until = int(name[1]), int(name[4]) if name[4] else None
            found[folder] = KeptAside(
                int(name[2]), name[3], since, _stored_bytes(folder), until, folder.name
            )
    return found


def sound_fields(volume: VolumeCopy, entries: Ints) -> Iterator[tuple[Ints, list[memoryview]]]:
    """In batches: the entries that pass their checksums, and their records."""
    for batch in batches(entries):
        records = [volume.read_record(entry) for entry in batch]
        if sound := [record for record in records if record is not None]:
            yield batch[[record is not None for record in records]], sound


@contextlib.contextmanager
def _unavailable_on_failure() -> Iterator[None]:
    """Even freeing space needs a little of it. After this error the janitor asks again."""
    try:
        yield
    except OSError as error:
        raise Unavailable(f"the node cannot free space: {error.strerror}") from error


class Remover:
    """Thread-safe."""

    def __init__(self, disk: Disk, settings: Settings) -> None:
        self.held: set[int] = set()  # volumes at which the clean-up has stopped
        self._disk = disk
        self._settings = settings
        self._aside = list_aside(disk.root)
        self._seen_at = dict.fromkeys(self._aside, runtime().monotonic())
        self._site_time: float | None = None
        self._told_at = 0.0  # that time, by the monotonic clock
        self._permitted_until = 0.0
        self._lock = runtime().reentrant_lock()
        disk.aside_bytes = sum(one.bytes for one in self._aside.values())

    def kept(self) -> list[KeptAside]:
        with self._lock:
            return list(self._aside.values())

    def note_time(self, passed_by_most: float) -> None:
        """The site's clocks say when something has been kept long enough, not this node's alone."""
        self._site_time, self._told_at = passed_by_most, runtime().monotonic()

    @_unavailable_on_failure()
    def release(self, call: Release) -> None:
        volume = self._disk.volume(call.volume)
        if volume is None:
            return
        named = volume.look_up(table_of(call.slices))
        # Where a row of the table is lost, bytes that seem unused may be a live field's.
        table_is_sound = call.volume not in self._disk.damage
        if call.others:
            table_is_sound &= bool(named[:, LENGTH].all())
            expired = volume.look_up(table_of(call.expired))
            self.release_fields(volume, expired, unused_too=table_is_sound)
            unnamed = _without(volume.entries(), named)
            if len(copied := self._copy_aside(volume, unnamed)):
                self.release_fields(volume, copied, unused_too=table_is_sound)
        else:
            self.release_fields(volume, named, unused_too=table_is_sound)
        self._disk.recount(volume)

    def release_fields(self, volume: VolumeCopy, entries: Ints, *, unused_too: bool) -> None:
        """From the disk, and from memory."""
        try:
            volume.release(entries, unused_too=unused_too)
        finally:
            self._disk.followed.forget(volume.number, entries)

    @_unavailable_on_failure()
    def delete(self, number: int, call: Delete) -> bool:
        """Frees the volume or puts it aside. False if the clean-up has stopped, and it stays."""
        reason = "unnamed" if call.reason in AT_ONCE else call.reason
        try:
            volume, slices = self._disk.volume(number), table_of(call.expired)
        except OSError as error:
            if error.errno not in UNREADABLE:
                raise
            return self._move_aside(number, reason, call.until)  # Its fields are unknown.
        if self._disk.has_shard(number) and call.reason not in AT_ONCE:
            return self._move_aside(number, call.reason, call.until)
        if volume is not None:
            expired = volume.look_up(slices[slices[:, VOLUME] == number])
            if call.reason not in AT_ONCE or len(_without(volume.entries(), expired)):
                if len(expired):
                    self.release_fields(volume, expired, unused_too=False)
                    self._disk.recount(volume)
                return self._move_aside(number, reason, call.until)
        if volume is not None and call.cached and number not in self._disk.cached.numbers():
            self._disk.detach(number, self._disk.cached.move_in)
            self._disk.cached.trim(number, call.cached)
            self._disk.measure_spare()
        else:
            self._disk.detach(number, lambda path: path.unlink(missing_ok=True))
        self.held.discard(number)
        return True

    def clear_series_copy(self) -> None:
        """Deletes the first release's time-ordered copy, which holds nothing unique."""
        shutil.rmtree(self._disk.root / "series", ignore_errors=True)

    def go_on(self) -> None:
        """Lets a stopped clean-up continue. The janitor checks again before anything goes."""
        log.warning("an operator lets the clean-up go on")
        self._permitted_until = runtime().monotonic() + PERMIT_LAPSES
        self.held.clear()

    def restore(self) -> None:
        """Puts back all that was kept aside. The janitor uses it, or puts it aside again."""
        unread = set()
        with self._lock:
            for folder, kept in reversed(list(self._aside.items())):
                if (shard := shard_file(folder, kept.volume)).exists():
                    if self._disk.holds(kept.volume):
                        continue  # It may be another of the stripe's shards, so both stay.
                    self._disk.attach_shard(kept.volume, shard, set())
                    sync_folder(self._disk.folder)
                elif not (
                    self._disk.attach(kept.volume, folder)
                    or self._merge(VolumeCopy(folder, kept.volume))
                ):
                    unread.add(kept.volume)
                    continue
                log.warning("volume %d: brought back from %s", kept.volume, folder.resolve())
                self._free(folder)
        if unread:
            raise Unavailable(
                f"not all is restored: what was kept of volume {min(unread)} cannot all be read,"
                " so it stays aside. Check the disk, and try again"
            )

    def free(self, *, early: bool = False, only: Sequence[str] | None = None) -> None:
        """Deletes what has been kept aside for long enough, or with `early`, all of it.

        `only` names the folders to which `early` applies.
        """
        with self._lock:
            for folder, kept in list(self._aside.items()):
                if (early and (only is None or folder.name in only)) or self._is_due(folder):
                    log.info("volume %d: freed what was kept in %s", kept.volume, folder.resolve())
                    self._free(folder)

    def _is_due(self, folder: Path) -> bool:
        kept, stay = self._aside[folder], self._settings.keep_aside
        if kept.since > self._now():  # A wrong clock dated it, so the stay is timed here.
            return self._seen_at[folder] + stay < runtime().monotonic()
        return kept.due(stay) < (self._site_time or 0)

    def _move_aside(self, number: int, reason: str, until: int | None) -> bool:
        with self._lock:
            if not self._may_go(number, reason):
                return False
            with self._new_folder(number, reason, until) as folder:
                self._disk.detach(number, lambda path: _move(path, folder))
        return True

    def _copy_aside(self, volume: VolumeCopy, entries: Ints) -> Ints:
        """Returns the entries that it has copied: those that can be read, if there is room."""
        if all(volume.read_record(entry) is None for entry in entries):
            return entries[:0]
        with self._lock:
            fits = (size := int(table.sizes(entries).sum())) < self._disk.measure_spare(size)
            if not (fits and self._may_go(volume.number, "unnamed")):
                return entries[:0]
            with self._new_folder(volume.number, "unnamed") as folder:
                try:
                    copy = VolumeCopy(folder, volume.number)
                    for sound, records in sound_fields(volume, entries):
                        copy.append(sound, memoryview(b"".join(records)))
                except OSError:
                    shutil.rmtree(folder)  # or each attempt would leave half a copy
                    raise
        return entries[np.isin(address_keys(entries), address_keys(copy.entries()))]

    def _may_go(self, number: int, reason: str) -> bool:
        if runtime().monotonic() < self._permitted_until:
            self._permitted_until = runtime().monotonic() + PERMIT_LAPSES
        elif reason != "drained":
            lately = [one for one in self._aside.values() if one.since + DAY > self._now()]
            if self.held or is_unusual(
                lately, self._disk.field_bytes, self._settings.cleanup_share
            ):
                if not self.held:
                    log.error("the clean-up is unusually large, and stops: see `cubelake cleanup`")
                self.held.add(number)
                return False
        self.held.discard(number)
        return True

    @contextlib.contextmanager
    def _new_folder(self, number: int, reason: str, until: int | None = None) -> Iterator[Path]:
        since = int(self._now())
        name = f"{since}-{number}-{reason}-{runtime().random_name(4)}"
        folder = self._disk.root / ASIDE / (name if until is None else f"{name}-{until}")
        folder.mkdir(parents=True)
        for parent in (folder.parent, self._disk.root):
            sync_folder(parent)
        yield folder
        kept = self._aside[folder] = KeptAside(
            number, reason, since, _stored_bytes(folder), until, folder.name
        )
        self._seen_at[folder] = runtime().monotonic()
        self._disk.aside_bytes += kept.bytes
        place = folder.resolve()  # The disk's anchor means nothing outside this process.
        log.warning("volume %d: %d bytes (%s) are kept in %s", number, kept.bytes, reason, place)
        sync_folder(folder)

    def _merge(self, kept: VolumeCopy) -> bool:
        """Returns whether the volume now has every field that was kept."""
        volume = self._disk.volume(kept.number)
        entries, present = kept.entries(), volume.entries() if volume else kept.entries()[:0]
        _, mine, theirs = np.intersect1d(
            address_keys(entries), address_keys(present), return_indices=True
        )
        if (entries[mine, DIGEST:] != present[theirs, DIGEST:]).any():
            raise Conflict(
                f"what was kept of volume {kept.number} is of another history: save it as GRIB"
            )
        damaged = list(self._disk.damage.get(kept.number, ()))
        wanted = _without(entries, present[~np.isin(address_keys(present), damaged)])
        lacking = len(wanted)
        for sound, records in sound_fields(kept, wanted):
            self._disk.append(kept.number, sound, memoryview(b"".join(records)))
            lacking -= len(sound)
        return kept.table_is_whole and not lacking

    def _free(self, folder: Path) -> None:
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(folder)
        self._disk.aside_bytes -= self._aside.pop(folder).bytes
        del self._seen_at[folder]

    def _now(self) -> float:
        """Without news of the site's time it errs late, so that nothing is freed too soon."""
        if self._site_time is None:
            return runtime().wall_time()
        age = runtime().monotonic() - self._told_at
        if age < TIME_IS_NEWS_FOR:
            return self._site_time
        return max(self._site_time + age, runtime().wall_time())


def _without(entries: Ints, others: Ints) -> Ints:
    others = others[others[:, LENGTH] > 0]
    return entries[~np.isin(address_keys(entries), address_keys(others))]


def _move(path: Path, folder: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        path.rename(folder / path.name)


def _stored_bytes(folder: Path) -> int:
    return sum(path.stat().st_blocks * 512 for path in folder.glob("*"))
