"""Lets the series copy take fields that only ecCodes decodes, such as complex or JPEG packing.

Each is restated in simple packing, in a scratch file that lasts for one build. The kernel must
give back ecCodes' values from it bit for bit, or the field stays out of the copy.
"""

from contextlib import ExitStack

import numpy as np

from cubelake import kernel
from cubelake.errors import BadGrib
from cubelake.kernel import StoredFields, segments
from cubelake.model.arrays import Floats, Ints
from cubelake.node.disk import Disk
from cubelake.node.files import write_at
from cubelake.node.table import LENGTH
from cubelake.node.volume import Volume

TRIES = 3  # if the first so many all fail, the column is left alone


def readable_fields(disk: Disk, volume: Volume, entries: Ints, cleanup: ExitStack) -> StoredFields:
    """Where the kernel can read each entry: in its volume, or in a file that `cleanup` ends."""
    stored = volume.stored_fields(entries)
    opaque = np.flatnonzero(segments.survey(stored).status == kernel.OPAQUE).tolist()
    if not opaque:
        return stored
    scratch = cleanup.enter_context(disk.series.scratch_file())
    places, end = np.array(stored, np.int64).T, 0
    for tried, at in enumerate(opaque, 1):
        if place := _restate(volume, entries[at], scratch.fileno(), end):
            places[at] = place
            end += place[2] + place[3]
        elif not end and tried >= TRIES:
            break
        needed = 2 * end * len(opaque) // tried  # for the scratch file and the segment
        if disk.spare() - needed < disk.headroom or not disk.holds(volume.number):
            return stored
    return StoredFields.of(*places.T)


def _restate(volume: Volume, entry: Ints, fd: int, offset: int) -> tuple[int, ...] | None:
    """A row of StoredFields."""
    from cubelake.grib.values.repacking import repack  # ecCodes is slow to load.

    record = volume.read_record(entry)
    try:
        repacked = None if record is None else repack(record[: entry[LENGTH]])
        if repacked is None:
            return None
        index = kernel.build_index(repacked.data, repacked.packing)
    except BadGrib:
        return None
    write_at(fd, repacked.data + index, offset)
    place = fd, offset, len(repacked.data), len(index), kernel.seal(index)
    return place if _gives(place, repacked.values) else None


def _gives(place: tuple[int, ...], values: Floats) -> bool:
    found = kernel.extract(*StoredFields.of(*np.array([place]).T), np.array([[0, len(values)]]))
    if found.status[0] != kernel.OK:
        return False
    decoded = np.empty((1, len(values)))
    kernel.decode_tile(found.tile, decoded, np.array([[0, 1]]))
    return decoded.tobytes() == values.tobytes()
