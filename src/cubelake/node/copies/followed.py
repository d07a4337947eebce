"""Keeps in memory those of a disk's unsealed fields that analysts follow.

A point seeks to each unsealed field, so a few requests a second for a running simulation would
fill its hard disks. A field is read whole once its seeks have taken as long as that does, and its
series' new steps are kept as they arrive. Only values are cut from memory: whatever checks, copies
or seals a field reads the disk. See journal/open-steps-in-memory.md.
"""

import logging
from collections import Counter
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from cubelake import kernel
from cubelake.errors import Unavailable
from cubelake.kernel import StoredFields
from cubelake.model.arrays import Buffer, Flags, Ints
from cubelake.model.ranges import as_ranges
from cubelake.node import table
from cubelake.node.calls import Read
from cubelake.node.copies.memory import Demand, FieldMemory, Slot
from cubelake.node.copies.volume import VolumeCopy, address_keys
from cubelake.node.storage.sharing import has_caller_left
from cubelake.node.table import AT_COLUMN, AT_POSITION, LENGTH, OFFSET
from cubelake.scheduling.disk_queue import BYTES_A_READ, longest_wait, seek_seconds

log = logging.getLogger(__name__)

HALF_LIFE = 300.0  # seconds, of a field's count of cuts
FOLLOWED_FROM, FORGOTTEN_BELOW = 4.0, 0.5  # cuts
SEEKS_A_CUT = 2  # to the index, and to the values
OVERLOADED_FROM = 0.5  # seconds for which small answers wait for a turn
LOADED_AT_ONCE = 256 << 20  # bytes. A disk that hangs keeps no more than that reserved.
FIELDS_AT_ONCE, MOST_PORTIONS = 8, 8  # of a cut that seeks


class FollowedFields:
    """Thread-safe."""

    def __init__(self, memory: FieldMemory, counters: Counter[str]) -> None:
        self._memory, self._counters = memory, counters
        self._demands: dict[int, Demand] = {}  # by volume
        self._is_on, self._sealed = True, set[int]()
        self.in_demand: list[int] = []  # the volumes with a followed field, as of the last `age`

    def cut(
        self, volumes: Ints, entries: Ints, on_disk: StoredFields, call: Read
    ) -> Iterator[tuple[Flags, kernel.Extracted]]:
        """As `kernel.extract`, for some of the fields at a time.

        A crowded hard disk takes seconds over a few. By then others may be in memory, or the
        caller may have left.
        """
        ranges, left = as_ranges(call.ranges), np.ones(len(entries), bool)
        if not ((seeks := seek_seconds() > 0) or self._demands):
            yield left, kernel.extract(*on_disk, ranges)
            return
        self._count(volumes, entries, call.request, seeks=seeks)
        at_once = max(FIELDS_AT_ONCE, len(entries) // MOST_PORTIONS) if seeks else len(entries)
        while left.any():
            if has_caller_left.get()():
                raise Unavailable("the caller has left")
            stored, held, slots = self._redirect(volumes, entries, on_disk)
            which = left & (held | ((left & ~held).cumsum() <= at_once))
            rows, left = np.flatnonzero(which), left & ~which
            result = kernel.extract(*stored.some(rows), ranges)
            del slots
            if len(spoilt := rows[held[rows] & (result.status == kernel.DAMAGED)]):
                log.warning("%d fields were damaged in memory", len(spoilt))
                for number in np.unique(volumes[spoilt]).tolist():
                    self.forget(number, entries[spoilt[volumes[spoilt] == number]])
                result = kernel.extract(*on_disk.some(rows), ranges)
            else:
                self._counters["fields_from_memory"] += int(np.count_nonzero(held[rows]))
            yield which, result

    def _count(self, volumes: Ints, entries: Ints, request: str, *, seeks: bool) -> None:
        """A request counts once, however often it cuts a field, so a scan follows nothing."""
        with self._memory.lock:
            for number in sorted(set(volumes.tolist())):
                is_new = number not in self._demands and number not in self._sealed
                if seeks and self._is_on and is_new:
                    self._demands[number] = Demand(self._counters)
                    self._memory.demands.append(self._demands[number])
                if demand := self._demands.get(number):
                    demand.count(demand.rows_of(entries[volumes == number]), request)

    def _redirect(
        self, volumes: Ints, entries: Ints, on_disk: StoredFields
    ) -> tuple[StoredFields, Flags, list[object]]:
        """The same fields, but in memory if they are there; which those are; and what keeps them.

        The entries come from the disk's tables, and memory serves only one that is the same in
        every column, the digest included.
        """
        stored = on_disk._replace(fds=on_disk.fds.copy(), offsets=on_disk.offsets.copy())
        which, slots = np.zeros(len(entries), bool), list[object]()
        with self._memory.lock:
            for number in set(volumes.tolist()).intersection(self._demands):
                demand, own = self._demands[number], np.flatnonzero(volumes == number)
                rows = demand.rows_of(wanted := entries[own])
                held = (demand.fds[rows] >= 0) & (demand.entries[rows] == wanted).all(axis=1)
                own, rows = own[held], rows[held]
                stored.fds[own], stored.offsets[own], which[own] = demand.fds[rows], 0, True
                slots.append(demand.slots[rows])
        return stored, which, slots

    def appended(
        self, volume: VolumeCopy, entries: Ints, records: memoryview, index: Buffer
    ) -> None:
        """These fields have been checked and synced, and replace any at their addresses."""
        with self._memory.lock:
            if not (demand := self._demands.get(volume.number)):
                return
            expected = demand.most_in_columns(demand.cuts, entries[:, AT_COLUMN])
            replaced = demand.remove(np.isin(address_keys(demand.entries), address_keys(entries)))
            followed = np.flatnonzero(expected >= FOLLOWED_FROM)
            rows = demand.rows_of(entries[followed])
            demand.expected[rows] = expected[followed]
        del replaced
        if len(followed):
            edges = np.append(0, table.sizes(entries).cumsum())
            for place, slot in self._memory.reserve(entries[followed], expected[followed]).items():
                at = followed[place]
                self._keep(volume, entries[at], slot, [records[edges[at] : edges[at + 1]], index])

    def forget(self, number: int, entries: Ints | None = None) -> None:
        """The fields at these entries' addresses, or the whole volume."""
        if entries is None:
            self._sealed.discard(number)
            self._remove(number, lambda demand: np.ones(len(demand.entries), bool))
        else:
            keys = address_keys(entries[entries[:, LENGTH] > 0])
            self._remove(number, lambda demand: np.isin(address_keys(demand.entries), keys))

    def give_up(self, number: int) -> None:
        """Leaves a sealed volume's room to the steps that new requests need."""
        self.forget(number)
        self._sealed.add(number)

    def close(self) -> None:
        with self._memory.lock:
            self._is_on = False
        for number in self.volumes():
            self.forget(number)

    def volumes(self) -> list[int]:
        """Those that have been cut of late."""
        return list(self._demands)

    def age(self, seconds: float) -> None:
        """Lets old cuts count for less, and forgets the series that nobody asks for any more."""

        def forgotten(demand: Demand) -> Flags:
            demand.age(0.5 ** (seconds / HALF_LIFE))
            columns = demand.entries[:, AT_COLUMN]
            return demand.most_in_columns(demand.cuts, columns) < FORGOTTEN_BELOW

        for number in self.volumes():
            self._remove(number, forgotten)
        with self._memory.lock:
            demands = sorted(self._demands.items())
            self.in_demand = [n for n, one in demands if one.cuts.max(initial=0) >= FOLLOWED_FROM]

    def due(self, number: int) -> list[tuple[Ints, Slot]]:
        """Entries of that volume that are now worth reading whole, and room for each.

        On an overloaded disk every followed one is, since most of its requests are being refused.
        """
        is_overloaded = longest_wait() > OVERLOADED_FROM
        with self._memory.lock:
            if not (demand := self._demands.get(number)):
                return []
            sizes = table.sizes(demand.entries) * self._memory.piece_scale
            enough = np.maximum(FOLLOWED_FROM, sizes / BYTES_A_READ / SEEKS_A_CUT)
            is_due = demand.cuts >= (FOLLOWED_FROM if is_overloaded else enough)
            rows = np.flatnonzero((demand.fds < 0) & is_due)
            if not len(rows):
                return []
            rows = rows[np.argsort(-demand.cuts[rows] / sizes[rows], kind="stable")]
            rows = rows[: max(1, np.count_nonzero(sizes[rows].cumsum() <= LOADED_AT_ONCE))]
            entries, cuts = demand.entries[rows], demand.cuts[rows]
        return [(entries[at], slot) for at, slot in self._memory.reserve(entries, cuts).items()]

    def load(self, volume: VolumeCopy, entry: Ints, slot: Slot) -> bool:
        """False if the disk has not the field's bytes."""
        if (record := volume.read_record(entry)) is not None:
            self._counters["open_steps_loaded_bytes"] += len(record)
            self._keep(volume, entry, slot, [record])
        return record is not None

    def _keep(self, volume: VolumeCopy, entry: Ints, slot: Slot, parts: Sequence[Buffer]) -> None:
        """Unless the field has been removed or replaced meanwhile, or the system has no room."""
        try:
            slot.fill(parts)
        except OSError as error:
            log.warning("a field cannot be kept in memory: %s", error)
            return self.forget(volume.number, entry[None])
        with self._memory.lock:
            if demand := self._demands.get(volume.number):
                for row in np.flatnonzero(demand.entries[:, OFFSET] == entry[OFFSET]).tolist():
                    if demand.fds[row] < 0 and (demand.entries[row] == entry).all():
                        demand.hold(row, slot)
        stored = volume.entries_at(entry[AT_COLUMN], entry[AT_POSITION], 1, 1)
        if not np.array_equal(stored, entry[None]):
            self.forget(volume.number, entry[None])

    def _remove(self, number: int, choose: Callable[[Demand], Flags]) -> None:
        with self._memory.lock:
            if not (demand := self._demands.get(number)):
                return
            slots = demand.remove(chosen) if (chosen := choose(demand)).any() else []
            if not len(demand.entries):
                self._memory.demands.remove(self._demands.pop(number))
        del slots
