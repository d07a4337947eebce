"""The folder of segments: which exist, how large they are, and those that are open."""

import contextlib
import itertools
import logging
import os
import re
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import BinaryIO
from weakref import WeakKeyDictionary

from cubelake.node.recent import Recent, announce
from cubelake.node.series.segment import SEGMENT_STEPS, DamagedSegment, Segment, Slot, header_bytes
from cubelake.runtime import runtime

log = logging.getLogger(__name__)

DRAFT = ".draft"


class Shelf:
    """Thread-safe. Any file may be given up at any time, since the fields themselves remain."""

    def __init__(self, folder: Path, counters: Counter[str]) -> None:
        self.bytes = 0
        self.on_loss: Callable[[Slot], None] = lambda slot: None
        self._folder = folder
        self._counters = counters
        self._sizes: dict[int, dict[Slot, int]] = {}  # by volume
        self._drafts: dict[Slot, int] = {}
        self._editions: dict[Slot, object] = {}  # new for each file that a slot has had
        self._opened_as: WeakKeyDictionary[Segment, object] = WeakKeyDictionary()
        self._open: Recent[Slot, Segment] = Recent()
        self._erasures = itertools.count()
        self._lock = runtime().lock()
        for path in folder.glob("*"):
            if re.fullmatch(r"\d+-\d+-\d+", path.name):
                slot, size = Slot(*map(int, path.name.split("-"))), path.stat().st_size
                self._sizes.setdefault(slot.volume, {})[slot] = size
                self.bytes += size
            elif path.suffix == DRAFT:
                path.unlink()

    def volumes(self) -> list[int]:
        return list(self._sizes)

    def slots(self, volume: int) -> list[Slot]:
        return list(self._sizes.get(volume, ()))

    def segment(self, slot: Slot, *, reopen: bool = False) -> Segment | None:
        """`reopen` notices a file that was removed or changed while it was open."""
        with self._lock:
            if slot not in self._sizes.get(slot.volume, ()):
                return None
            if not reopen and (segment := self._open.use(slot)):
                return segment
            edition = self._editions.setdefault(slot, object())
        try:
            segment = Segment(self._path(slot), slot)
        except (OSError, DamagedSegment):
            self._discard(slot, edition)
            return None
        with self._lock:
            self._opened_as[segment] = edition
            if self._editions.get(slot) is edition:
                self._open.put(slot, segment, segment.steps.nbytes + len(segment.stored.scalings))
        return segment

    def announce(self, slots: Iterable[Slot]) -> None:
        """That these segments will be opened next, where they exist."""
        closed = [s for s in slots if s not in self._open and s in self._sizes.get(s.volume, ())]
        announce([self._path(slot) for slot in closed], header_bytes(SEGMENT_STEPS))

    def report_damage(self, slot: Slot, segment: Segment) -> None:
        """A segment that was replaced or given up while it was being read is no damage."""
        self._discard(slot, self._opened_as[segment])

    def scratch_file(self) -> BinaryIO:
        self._folder.mkdir(exist_ok=True)
        return tempfile.TemporaryFile(suffix=DRAFT, dir=self._folder)

    def start_draft(self, slot: Slot) -> Path:
        self._folder.mkdir(exist_ok=True)
        with self._lock:
            self._drafts[slot] = 0
        return self._path(slot, DRAFT)

    def grow_draft(self, slot: Slot, size: int) -> bool:
        """False if the draft has been given up."""
        with self._lock:
            if slot in self._drafts:
                self._drafts[slot] += size
                self.bytes += size
            return slot in self._drafts

    def publish_draft(self, slot: Slot) -> None:
        self.remove(slot)
        with self._lock:
            if slot in self._drafts:
                self._path(slot, DRAFT).rename(self._path(slot))
                self._sizes.setdefault(slot.volume, {})[slot] = self._drafts.pop(slot)

    def drop_draft(self, slot: Slot) -> None:
        with self._lock:
            self.bytes -= self._drafts.pop(slot, 0)
        _erase(self._path(slot, DRAFT))

    def remove(self, slot: Slot, edition: object = None) -> bool:
        """With an `edition`, only if the slot still has that file."""
        with self._lock:
            sizes = self._sizes.get(slot.volume, {})
            if slot not in sizes or edition not in (None, self._editions.get(slot)):
                return False
            self.bytes -= sizes.pop(slot)
            if not sizes:
                del self._sizes[slot.volume]
            self._open.pop(slot)
            self._editions.pop(slot, None)
            doomed = self._path(slot, f".{next(self._erasures)}{DRAFT}")
            with contextlib.suppress(OSError):  # Its name must be free before a successor takes it.
                self._path(slot).rename(doomed)
        _erase(doomed)
        return True

    def remove_volume(self, number: int) -> None:
        for slot in self.slots(number):
            self.remove(slot)

    def give_up(self, size: int) -> None:
        """Frees at least this much if it can: drafts first, then the oldest volumes' segments."""
        target = self.bytes - size
        for slot in list(self._drafts):
            self.drop_draft(slot)
        for number in sorted(self._sizes):
            for slot in self.slots(number):
                if self.bytes <= target:
                    return
                self._counters["series_given_up"] += self.remove(slot)

    def _discard(self, slot: Slot, edition: object) -> None:
        if self.remove(slot, edition):
            log.warning("the series copy %s is lost or damaged", self._path(slot).name)
            self._counters["series_damaged"] += 1
            self.on_loss(slot)

    def _path(self, slot: Slot, suffix: str = "") -> Path:
        return self._folder / ("-".join(map(str, slot)) + suffix)


def _erase(path: Path) -> None:
    """Truncated first, so that the space comes back even while a reader has the file open."""
    with contextlib.suppress(OSError):
        os.truncate(path, 0)
        path.unlink()
