"""Decides whether a slot's segment is out of date, and builds it from the stored fields."""

import contextlib
import os

import numpy as np

from cubelake import kernel
from cubelake.kernel import StoredFields, segments
from cubelake.model.arrays import Ints
from cubelake.model.pieces import PLAIN_COLUMN
from cubelake.node.disk import Disk
from cubelake.node.files import write_at
from cubelake.node.series.restating import readable_fields
from cubelake.node.series.segment import STEP, Slot, encode_header, header_bytes
from cubelake.node.table import DIGEST, LENGTH
from cubelake.node.uncached import DirectWriter, Sweep, are_large, whole_pages
from cubelake.node.volume import Volume, address_keys
from cubelake.runtime import runtime

FEWEST_STEPS = 16  # fewer are read as fast through their byte indexes


def is_outdated(disk: Disk, volume: Volume, slot: Slot) -> bool:
    """True if the segment lacks a field that it could have, or has mostly released ones."""
    entries = slot.entries(volume)
    held = entries[:, LENGTH] > 0
    segment = disk.series.segment(slot)
    if held.sum() < FEWEST_STEPS or slot.column & PLAIN_COLUMN:
        return segment is not None
    if segment is None or segment.stored_cells != segments.stored_cells(segment.cells):
        return True
    usable = segment.built_from(entries, kernel.OK)
    lacking = held & ~usable & ~segment.built_from(entries, kernel.OPAQUE)
    lacking &= ~np.isin(address_keys(entries), list(disk.damage.get(volume.number, ())))
    built = (segment.steps["status"] == kernel.OK).sum()
    # Expiry would have large fields built twice over, on their way out.
    shrinkage = 8 if are_large(entries[:, LENGTH]) else 2
    return bool(lacking.any() or shrinkage * usable.sum() <= built)


def build(disk: Disk, volume: Volume, slot: Slot) -> int:
    """Replaces or removes the slot's segment. Returns the steps in the new one, if any."""
    entries = slot.entries(volume)
    with contextlib.ExitStack() as cleanup:
        fields = readable_fields(disk, volume, entries, cleanup)
        return _build(disk, volume, slot, entries, fields)


def _build(disk: Disk, volume: Volume, slot: Slot, entries: Ints, fields: StoredFields) -> int:
    survey = segments.survey(fields)
    taken = np.flatnonzero(survey.status == kernel.OK)
    if len(taken) < FEWEST_STEPS or slot.column & PLAIN_COLUMN:
        disk.series.remove(slot)
        return 0
    if disk.spare() - entries[:, LENGTH].sum() * 3 // 2 < disk.headroom:
        # No room for a second one. The old one goes too, if it mostly holds released fields.
        old = disk.series.segment(slot)
        if old and 2 * len(taken) <= len(old.steps):
            disk.series.remove(slot)
        return 0
    first, last = np.flatnonzero(entries[:, LENGTH])[[0, -1]].tolist()
    own = slice(first, last + 1)
    steps = np.zeros(last + 1 - first, STEP)
    steps["digest"], steps["scaling"] = entries[own, DIGEST:], survey.scalings[own]
    steps["status"] = survey.status[own]
    try:
        with disk.series.start_draft(slot).open("wb", buffering=0) as file:
            cells = int(survey.cells[taken].min())
            sources = StoredFields._make(column[own] for column in fields)
            if not _write(disk, slot, file.fileno(), sources, steps, first, cells):
                return 0
        disk.series.publish_draft(slot)
    finally:
        disk.series.drop_draft(slot)
    if not disk.holds(slot.volume):
        disk.series.remove(slot)
    damaged = (steps["status"] == kernel.DAMAGED) & (entries[own, LENGTH] > 0)
    if damaged.any():
        disk.report_damage(volume, entries[own][damaged])
    disk.counters["series_built"] += 1
    disk.counters["series_built_fields"] += len(taken)
    return len(taken)


def _write(
    disk: Disk,
    slot: Slot,
    fd: int,
    fields: StoredFields,
    steps: np.ndarray,
    skipped: int,
    cells: int,
) -> bool:
    """Marks the steps that turn out damaged. False if the draft was given up."""
    seed, directory = runtime().random.getrandbits(32), header_bytes(len(steps))
    entry_bytes = segments.RUN_ENTRY.itemsize
    end = directory + segments.count_runs(len(steps), segments.stored_cells(cells)) * entry_bytes
    large = are_large(fields.message_lengths)
    end = whole_pages(end) if large else end
    disk.series.grow_draft(slot, end)
    with DirectWriter(fd, end, direct=large) as runs:
        sweep = Sweep(fields)
        for band in segments.bands(fields, cells, seed, end):
            kept = disk.series.grow_draft(slot, len(band.runs))
            if not (kept and disk.holds(slot.volume)) or disk.spare() < disk.headroom:
                return False
            write_at(fd, band.entries.tobytes(), directory + band.place * entry_bytes)
            runs.write(band.runs)
            end += len(band.runs)
            steps["status"][band.status == kernel.DAMAGED] = kernel.DAMAGED
            if large:
                sweep.reach(band.stop / cells)
    os.ftruncate(fd, end)
    write_at(fd, encode_header(slot, seed, skipped, cells, steps), 0)
    runtime().fdatasync(fd)
    return True
