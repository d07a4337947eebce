"""Lets a sheet take the values of fields that only ecCodes decodes, such as JPEG 2000.

Each is restated in simple packing, and joins only if the kernel then gives ecCodes' values bit for
bit. Its message is kept whole as well.
"""

import numpy as np
import xxhash

from cubelake import kernel
from cubelake.errors import BadGrib
from cubelake.kernel import StoredFields
from cubelake.kernel.sheets import read_ranges
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.sealed.write.scratch import Scratch

FEWEST_STEPS = 16  # of a column. A read of fewer decodes them whole.
TRIES = 3  # if the first so many of a column all fail, it is left alone


def restate(
    fields: StoredFields, digests: Ints, columns: Ints, opaque: Flags, scratch: Scratch
) -> tuple[StoredFields, Ints]:
    """Where the kernel can read each field, and the digest of what lies there."""
    places, digests = np.array(fields, np.int64).T, digests.copy()
    numbers, counts = np.unique(columns[opaque], return_counts=True)
    for column in numbers[counts >= FEWEST_STEPS]:
        joined = False
        for tried, at in enumerate(np.flatnonzero(opaque & (columns == column)), 1):
            scratch.go_on()
            message = read_ranges(int(places[at, 0]), places[at, 1:3])
            is_intact = xxhash.xxh3_128_digest(message) == digests[at].tobytes()
            if found := is_intact and _restate(message, scratch):
                places[at], digests[at], joined = found[0], np.frombuffer(found[1], np.int64), True
            elif not joined and tried >= TRIES:
                break
    return StoredFields.of(*places.T), digests


def _restate(message: memoryview, scratch: Scratch) -> tuple[tuple[int, ...], bytes] | None:
    """A row of StoredFields, and a digest."""
    from cubelake.grib.values.repacking import repack  # ecCodes is slow to load.

    try:
        if (repacked := repack(message)) is None:
            return None
        data = repacked.data
        index = kernel.build_index(data, repacked.packing)
    except BadGrib:
        return None
    place = scratch.fd, scratch.append(data + index), len(data), len(index), kernel.seal(index)
    return (place, xxhash.xxh3_128_digest(data)) if _gives(place, repacked.values) else None


def _gives(place: tuple[int, ...], values: Floats) -> bool:
    found = kernel.extract(*StoredFields.of(*np.array([place]).T), np.array([[0, len(values)]]))
    if found.status[0] != kernel.OK:
        return False
    decoded = np.empty((1, len(values)))
    kernel.decode_tile(found.tile, decoded, np.array([[0, 1]]))
    return decoded.tobytes() == values.tobytes()
