"""The memory in which a node keeps unsealed fields, and which of them give way to others.

Each field is a read-only file in memory, which is cut and checked just as one on a disk is.
The file closes with its last reference, so no reader loses it. See journal/open-steps-in-memory.md.
"""

import fcntl
import io
import logging
import os
import resource
import weakref
from collections import Counter, deque
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from cubelake.host.buffers import PAGE
from cubelake.model.arrays import Buffer, Flags, Ints
from cubelake.node import table
from cubelake.node.table import AT_COLUMN, AT_POSITION, ENTRY_WIDTH, OFFSET
from cubelake.runtime import runtime

log = logging.getLogger(__name__)

# Python lacks these if it was built for an old C library, as conda-forge's is.
HAS_MEMORY_FILES = hasattr(os, "memfd_create") and hasattr(fcntl, "F_ADD_SEALS")
MOST_FILES = 1 << 14
PASSED_OVER = 0.75  # of its cuts, that a step keeps
MARGIN = 2.0  # A field displaces only those worth so many times less, so that equals never swap.


class Slot:
    """Room for one field. It is charged to the budget for as long as anything refers to it."""

    def __init__(self, charge: int) -> None:
        self.charge, self.fd = charge, -1

    def fill(self, parts: Sequence[Buffer]) -> None:
        self.fd = os.memfd_create("open step", os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING)
        weakref.finalize(self, os.close, self.fd).atexit = False
        with io.BufferedWriter(io.FileIO(self.fd, "w", closefd=False)) as file:
            file.writelines(parts)
        fcntl.fcntl(self.fd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE | fcntl.F_SEAL_SHRINK)


class Demand:
    """The fields of one volume that are asked for, a row each, in the order of their offsets."""

    def __init__(self, counters: Counter[str]) -> None:
        self.counters = counters  # of its disk
        self.entries = np.zeros((0, ENTRY_WIDTH), np.int64)
        self.cuts = np.zeros(0)  # of late
        self.expected = np.zeros(0)  # its series' cuts, for a new step that has had none yet
        self.last_requests = np.zeros(0, np.int64)  # their hashes
        self.slots = np.zeros(0, object)
        self.fds = np.zeros(0, np.int32)  # of the slots, or -1

    def rows_of(self, entries: Ints) -> Ints:
        """Adds those that are new."""
        rows = np.searchsorted(offsets := self.entries[:, OFFSET], entries[:, OFFSET])
        new = entries[np.append(offsets, -1)[rows] != entries[:, OFFSET]]
        if not len(new):
            return rows
        new = new[np.unique(new[:, OFFSET], return_index=True)[1]]
        at = np.searchsorted(offsets, new[:, OFFSET])
        self.entries = np.insert(self.entries, at, new, axis=0)
        self.cuts, self.expected = np.insert(self.cuts, at, 0), np.insert(self.expected, at, 0)
        self.slots, self.fds = np.insert(self.slots, at, 0), np.insert(self.fds, at, -1)
        self.last_requests = np.insert(self.last_requests, at, 0)
        return np.searchsorted(self.entries[:, OFFSET], entries[:, OFFSET])

    def count(self, rows: Ints, request: str) -> None:
        """Steps in between are served by another copy, whatever went round that one earlier."""
        if request:
            rows = rows[self.last_requests[rows] != hash(request)]
            self.last_requests[rows] = hash(request)
        if request and len(rows):
            columns, positions = self.entries[:, AT_COLUMN], self.entries[:, AT_POSITION]
            between = (positions > positions[rows].min()) & (positions < positions[rows].max())
            between &= np.isin(columns, columns[rows]) & (self.last_requests != hash(request))
            self.cuts[between] *= PASSED_OVER
        self.cuts[rows] += 1 + self.expected[rows]
        self.expected[rows] = 0

    def hold(self, row: int, slot: Slot) -> None:
        self.slots[row], self.fds[row] = slot, slot.fd
        self.counters["open_steps_bytes"] += slot.charge

    def let_go(self, rows: Ints) -> list[Slot]:
        """Freeing them is slow, so the caller keeps the slots until it has left the lock."""
        slots: list[Slot] = self.slots[rows[self.fds[rows] >= 0]].tolist()
        self.slots[rows], self.fds[rows] = 0, -1
        self.counters["open_steps_bytes"] -= sum(slot.charge for slot in slots)
        return slots

    def remove(self, which: Flags) -> list[Slot]:
        slots, rest = self.let_go(np.flatnonzero(which)), ~which
        self.entries, self.slots, self.fds = self.entries[rest], self.slots[rest], self.fds[rest]
        self.cuts, self.expected = self.cuts[rest], self.expected[rest]
        self.last_requests = self.last_requests[rest]
        return slots

    def most_in_columns(self, values: NDArray[np.float64], columns: Ints) -> NDArray[np.float64]:
        """For each of these columns, the greatest of its rows' values, or 0."""
        own = self.entries[:, AT_COLUMN]
        most = np.zeros(max(own.max(initial=0), columns.max(initial=0)) + 1)
        np.maximum.at(most, own, values)
        return most[columns]

    def age(self, share: float) -> None:
        """A step that readers have passed over for a later one is served by another copy."""
        columns, positions = self.entries[:, AT_COLUMN], self.entries[:, AT_POSITION]
        latest = self.most_in_columns(np.where(self.cuts > 0, positions, 0.0), columns)
        self.expected *= share * (positions >= latest)
        self.cuts *= share


class FieldMemory:
    """Shared by a node's disks. `lock` guards it and every Demand, and is never held for I/O."""

    def __init__(self, most_bytes: int, piece_scale: int = 1) -> None:
        if most_bytes and not HAS_MEMORY_FILES:
            log.warning("open steps are not kept in memory, since this Python lacks memfd_create")
            most_bytes = 0
        self.most_bytes, self.piece_scale = most_bytes, piece_scale
        self.lock = runtime().lock()
        self.demands: list[Demand] = []
        files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._least_charge = most_bytes // min(MOST_FILES, files // 8)
        self._taken = 0
        self._freed = deque[int]()  # by any thread at any moment, so without the lock

    def reserve(self, entries: Ints, cuts: NDArray[np.float64]) -> dict[int, Slot]:
        """Slots, by place, for those of the fields that save the most seeks for their size."""
        charges = self._charges(entries)
        worths = cuts / charges
        order = np.argsort(-worths, kind="stable")
        with self.lock:
            displaced = self._make_room(charges[order].tolist(), worths[order].tolist())
        del displaced
        slots = {}
        with self.lock:
            for at in order[charges[order].cumsum() <= self._left()].tolist():
                slots[at] = slot = Slot(int(charges[at]))
                self._taken += slot.charge
                weakref.finalize(slot, self._freed.append, slot.charge)
        return slots

    def _charges(self, entries: Ints) -> Ints:
        pages = -(-table.sizes(entries) * self.piece_scale // PAGE)
        return np.maximum(pages * PAGE, self._least_charge)

    def _left(self) -> int:
        while self._freed:
            self._taken -= self._freed.popleft()
        return self.most_bytes - self._taken

    def _make_room(self, charges: list[int], worths: list[float]) -> list[Slot]:
        """For as many as it can, in their order. Nothing goes for one that would still not fit."""
        left, held, displaced = self._left(), self._cheapest_first(), list[Slot]()
        for charge, worth in zip(charges, worths, strict=True):
            going = []
            while left < charge:
                if not (cheapest := next(held, None)) or cheapest[0] * MARGIN >= worth:
                    return displaced
                _, demand, row = cheapest
                going.append((demand, row))
                left += demand.slots[row].charge
            for demand, row in going:
                demand.counters["open_steps_displaced_bytes"] += demand.slots[row].charge
                displaced += demand.let_go(np.array([row]))
            left -= charge
        return displaced

    def _cheapest_first(self) -> Iterator[tuple[float, Demand, int]]:
        """The worth and the row of each field that is held."""
        parts = [np.zeros((0, 3))]
        for at, demand in enumerate(self.demands):
            if len(rows := np.flatnonzero(demand.fds >= 0)):
                worths = (demand.cuts + demand.expected)[rows] / self._charges(demand.entries[rows])
                parts.append(np.column_stack([worths, np.full(len(rows), at), rows]))
        held = np.concatenate(parts)
        for worth, owner, row in held[held[:, 0].argsort(kind="stable")]:
            yield worth, self.demands[int(owner)], int(row)
