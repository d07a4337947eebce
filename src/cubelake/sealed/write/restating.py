"""Lets a sheet take the values of fields that only ecCodes decodes, such as JPEG 2000.

Each is restated in CCSDS packing, or in simple packing for cubes, which compress it themselves. It
joins only if the kernel then gives ecCodes' values bit for bit. Its message is kept as well:
without those values if it is in complex packing, or else whole.
"""

from typing import NamedTuple

import numpy as np
import xxhash

from cubelake import kernel
from cubelake.errors import BadGrib
from cubelake.kernel import StoredFields
from cubelake.kernel.sheets import read_ranges
from cubelake.model.arrays import Buffer, Flags, Floats, Ints
from cubelake.sealed.write.scratch import Scratch

FEWEST_STEPS = 16  # of a column. A read of fewer decodes them whole.
TRIES = 3  # if the first so many of a column all fail, it is left alone
FD, OFFSET, LENGTH, DIGEST = 0, 1, 2, 5  # in a row of StoredFields, followed by the digest


class Stored(NamedTuple):
    """Where messages lie, and their digests."""

    fields: StoredFields
    digests: Ints


def restate(
    originals: Stored, columns: Ints, opaque: Flags, scratch: Scratch, *, cubes: bool
) -> tuple[Stored, Stored]:
    """What the kernel reads of each field, and what is kept of each message."""
    table = np.column_stack([*originals.fields, originals.digests])
    coded, kept = table.copy(), table.copy()
    numbers, counts = np.unique(columns[opaque], return_counts=True)
    for column in numbers[counts >= FEWEST_STEPS]:
        joined = False
        for tried, at in enumerate(np.flatnonzero(opaque & (columns == column)), 1):
            scratch.go_on()
            message = read_ranges(int(table[at, FD]), table[at, OFFSET : LENGTH + 1])
            is_intact = xxhash.xxh3_128_digest(message) == originals.digests[at].tobytes()
            if found := is_intact and _restate(message, scratch, cubes):
                coded[at], hollow = found
                kept[at], joined = hollow or kept[at], True
            elif not joined and tried >= TRIES:
                break
    return _stored(coded), _stored(kept)


def _stored(table: Ints) -> Stored:
    return Stored(StoredFields.of(*table[:, :DIGEST].T), table[:, DIGEST:].copy())


def _restate(
    message: memoryview, scratch: Scratch, cubes: bool
) -> tuple[list[int], list[int] | None] | None:
    """The values, and the message if it can be kept without them."""
    from cubelake.grib.values import hollowing

    try:
        if (
            repacked := hollowing.repack(message, "grid_simple" if cubes else "grid_ccsds")
        ) is None:
            return None
        coded = _save(scratch, repacked.data, kernel.build_index(repacked.data, repacked.packing))
    except BadGrib:
        return None
    if not _gives(coded[:DIGEST], repacked.values):
        return None
    hollow = hollowing.hollowed(message, repacked.values)
    return coded, _save(scratch, hollow) if hollow else None


def _save(scratch: Scratch, data: Buffer, index: bytes = b"") -> list[int]:
    """A row of StoredFields, and then the digest."""
    start, seal = (
        scratch.append(b"".join([data, index]), in_file=True),
        kernel.seal(index) if index else 0,
    )
    digest = np.frombuffer(xxhash.xxh3_128_digest(data), np.int64).tolist()
    return [scratch.fd, start, len(data), len(index), seal, *digest]


def _gives(place: list[int], values: Floats) -> bool:
    found = kernel.extract(*StoredFields.of(*np.array([place]).T), np.array([[0, len(values)]]))
    if found.status[0] != kernel.OK:
        return False
    decoded = np.empty((1, len(values)))
    kernel.decode_tile(found.tile, decoded, np.array([[0, 1]]))
    return decoded.tobytes() == values.tobytes()
