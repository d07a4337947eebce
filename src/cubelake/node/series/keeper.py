"""Keeps a node's series copy up to date, behind its reads and writes."""

import asyncio
import contextlib
import os
import sys
from collections import Counter

from cubelake.config import Settings
from cubelake.model.arrays import Ints
from cubelake.model.pieces import PLAIN_COLUMN
from cubelake.node.disk import Disk
from cubelake.node.series.building import build, is_outdated
from cubelake.node.series.schedule import Schedule
from cubelake.node.series.segment import SEGMENT_STEPS, DamagedSegment, Slot
from cubelake.node.table import AT_COLUMN, AT_POSITION, LENGTH
from cubelake.node.uncached import are_large
from cubelake.process import Failures
from cubelake.runtime import runtime

TICK = 0.25
NICENESS = 10  # not the lowest priority, since a starved thread may be holding the GIL


def _yield_to_others() -> None:
    if sys.platform == "linux":  # Only there is this the calling thread's alone.
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, 0, NICENESS)


class Keeper:
    """Methods that are not coroutines may be called from any thread."""

    def __init__(self, disk: Disk, settings: Settings) -> None:
        self.failures = Failures()
        self._failed: set[Slot] = set()
        self._disk = disk
        self._settings = settings
        self._schedule = Schedule()
        self._building: set[Slot] = set()
        self._lock = runtime().lock()
        workers = max(1, settings.threads // 2)
        self._pool = runtime().thread_pool(workers, "series", _yield_to_others)
        for number in disk.series.volumes():
            if not (settings.series_copy and disk.holds(number)):
                disk.series.remove_volume(number)
        self._unreviewed = disk.numbers() if settings.series_copy else []
        disk.on_append = self._appended
        disk.series.on_loss = self._lost

    def gauges(self) -> dict[str, int]:
        with self._lock:
            unbuilt = self._building | self._failed
            backlog = len(self._schedule) + len(unbuilt) + len(self._unreviewed)
        return {"series_backlog": backlog, "series_bytes": self._disk.series.bytes}

    def review(self, number: int) -> None:
        """Asks for whichever of a volume's segments are out of date."""
        volume = self._disk.volume(number) if self._settings.series_copy else None
        if volume is None:
            return
        for column, positions in volume.column_lengths().items():
            for at in range(-(-positions // SEGMENT_STEPS)):
                if is_outdated(self._disk, volume, slot := Slot(number, column, at)):
                    with self._lock:
                        self._schedule.ask(slot, runtime().monotonic())
        for slot in self._disk.series.slots(number):
            if not slot.entries(volume).any():
                self._disk.series.remove(slot)

    def forget(self, volume: int) -> None:
        with self._lock:
            self._schedule.forget(volume)
            for slot in [slot for slot in self._failed if slot.volume == volume]:
                self._failed.remove(slot)
                self.failures.clear(slot)

    def close(self) -> None:
        self._pool.shutdown(wait=False, cancel_futures=True)
        self._disk.series.give_up(0)

    async def catch_up(self) -> None:
        """Once, for what the last run left undone."""
        while self._unreviewed:
            await asyncio.to_thread(self.review, self._unreviewed[-1])
            self._unreviewed.pop()

    async def tick(self) -> None:
        """Starts the builds that are due, and makes room if something else is filling the disk."""
        disk = self._disk
        if disk.series.bytes and (short := disk.headroom // 2 - disk.spare()) > 0:
            await asyncio.to_thread(disk.series.give_up, short)
        with self._lock:
            for slot in set(self._schedule.due(runtime().monotonic())) - self._building:
                self._schedule.take(slot)
                self._building.add(slot)
                self._pool.submit(self._refresh, slot)

    async def scrub(self) -> None:
        """One pass over the copy. It also finds what was given up and now has room again."""
        for number in self._disk.numbers():
            for slot in self._disk.series.slots(number):
                await self._scrub_segment(slot)
            await asyncio.to_thread(self.review, number)

    async def _scrub_segment(self, slot: Slot) -> None:
        segment = await asyncio.to_thread(self._disk.series.segment, slot, reopen=True)
        if segment is None:
            return
        parts = segment.verify()
        try:
            while size := await asyncio.to_thread(next, parts, 0):
                self._disk.counters["series_scrubbed_bytes"] += size
                await asyncio.sleep(size / self._settings.scrub_rate)
        except DamagedSegment:
            await asyncio.to_thread(self._disk.series.report_damage, slot, segment)

    def _appended(self, number: int, entries: Ints) -> None:
        if not self._settings.series_copy:
            return
        columns = entries[:, AT_COLUMN].tolist()
        numbers, offsets = divmod(entries[:, AT_POSITION], SEGMENT_STEPS)
        places = list(zip(columns, numbers.tolist(), strict=True))
        ended = {places[at] for at in (offsets == SEGMENT_STEPS - 1).nonzero()[0]}
        now, large = runtime().monotonic(), are_large(entries[:, LENGTH])
        with self._lock:
            for place, steps in Counter(places).items():
                if not place[0] & PLAIN_COLUMN:
                    slot = Slot(number, *place)
                    self._schedule.grew(slot, steps, now, to_its_end=place in ended, large=large)

    def _lost(self, slot: Slot) -> None:
        with self._lock:
            self._schedule.ask(slot, runtime().monotonic(), urgently=True)

    def _refresh(self, slot: Slot) -> None:
        steps, failed = 0, False
        try:
            volume = self._disk.volume(slot.volume)
            if volume and is_outdated(self._disk, volume, slot):
                steps = build(self._disk, volume, slot)
            self.failures.clear(slot)
        except Exception as error:  # Reads go on without it, and the next scrub asks again.
            self.failures.note(slot, "building the series copy", error)
            failed = True
        with self._lock:
            (self._failed.add if failed else self._failed.discard)(slot)
            self._building.discard(slot)
            if steps and self._disk.holds(slot.volume):
                self._schedule.built(slot, steps)
