"""Shows that a merged stripe gives each field from the right place.

Cubes are copied under their checksums, so what could still go wrong is the tables. Both stripes are
therefore read as a request would read them: every field's digest, and a few cells of every field.
"""

import numpy as np

from cubelake import kernel
from cubelake.kernel.sheets import Cutting
from cubelake.model.arrays import Ints
from cubelake.model.slices import COUNT, FieldList, gather, rows_of
from cubelake.sealed.errors import BadScratch, LostBytes
from cubelake.sealed.merge.body import Merged
from cubelake.sealed.notes import DIGEST_BYTES
from cubelake.sealed.read.fetching import FAILURES, START, Served, Task
from cubelake.sealed.read.messages import digests
from cubelake.sealed.read.values import values
from cubelake.sealed.read.volume import Sealed


def check_merged(merged: Merged) -> Task[None]:
    arranged, olds, new = merged.arranged, merged.old.volumes, {0: Sealed(merged.head)}
    for number in np.unique(arranged.stretches["sheet"]).tolist():
        sheet = arranged.sheets[number]
        rows = arranged.old.row - sheet["first_row"]
        own = (rows >= 0) & (rows < sheet["rows"])
        old, order = arranged.old[own], np.arange(own.sum())
        before = gather(FieldList(old.volume, old.column, old.position, order))
        after = gather(FieldList(0 * order, old.column, arranged.new_positions[own], order))
        expected = _digests_in((yield from digests(olds, before)), before)
        if _digests_in((yield from _from(merged, digests(new, after))), after) != expected:
            raise BadScratch
        for plane in range(1 + sheet["planes"]):
            cells = int(arranged.sheets["cells"][number + plane])
            ranges = np.unique([0, cells * 5 // 13, cells - 1])[:, None] + [0, 1]
            how = Cutting(plane, words=True)
            was = yield from values(olds, before, ranges, how)
            now = yield from _from(merged, values(new, after, ranges, how))
            if _values_in(now, after, len(ranges)) != _values_in(was, before, len(ranges)):
                raise BadScratch


def _from(merged: Merged, task: Task[Served]) -> Task[Served]:
    """Runs a read of the merged stripe, by making each range that it asks for."""
    try:
        wants = next(task)
        while True:
            parts = []
            for start, length in wants[:, START:FAILURES].tolist():
                parts.append((yield from merged.read(start, length)))
            wants = task.send(b"".join(parts))
    except StopIteration as end:
        served: Served = end.value
        return served


def _digests_in(served: Served, slices: Ints) -> bytes:
    found = b"".join(data for part in served.parts for data in part.buffers)
    if len(found) != DIGEST_BYTES * slices[:, COUNT].sum():
        raise LostBytes
    return found


def _values_in(served: Served, slices: Ints, cells: int) -> bytes:
    if len(served.absent) or len(served.damaged):
        raise LostBytes
    found = np.zeros((slices[:, COUNT].sum(), cells))
    for part in served.parts:
        rows = rows_of(part.spans)
        kernel.decode_tile(part.buffers[0], own := np.empty((len(rows), cells)), [0, len(rows)])
        found[rows] = own
    return found.tobytes()
