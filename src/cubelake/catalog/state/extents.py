"""Extents: evenly spaced steps whose fields lie at consecutive positions of one column.

A track is packed extents, in order. Volume 0 stands for any that has been reclaimed.
"""

import bisect
import struct

import numpy as np

from cubelake.model.arrays import Ints, ramps
from cubelake.model.slices import table_of

EXTENT = struct.Struct("<6q")
FIRST, LENGTH, SPACING, IN_VOLUME, IN_COLUMN, AT = range(6)
SEQUENCE_BITS = 31


def add_extent(track: bytes, extent: tuple[int, ...]) -> bytes:
    """Appends an extent to a track, or lengthens the last where the new one continues it."""
    if track:
        first, length, spacing, volume, column, at = EXTENT.unpack_from(
            track, len(track) - EXTENT.size
        )
        gap = extent[FIRST] - first - (length - 1) * spacing
        even = (length == 1 or gap == spacing) and (extent[LENGTH] == 1 or gap == extent[SPACING])
        if even and extent[IN_VOLUME:] == (volume, column, at + length if volume else 0):
            joined = EXTENT.pack(first, length + extent[LENGTH], gap, volume, column, at)
            return track[: -EXTENT.size] + joined
    return track + EXTENT.pack(*extent)


def begun_by(track: bytes, sequence: int) -> int:
    """How many of the track's extents begin at or before a step."""
    return bisect.bisect_right(memoryview(track).cast("q")[FIRST::6], sequence)


def around(track: bytes, first: int, last: int) -> bytes:
    """The extents that may hold any of the steps `first` to `last`."""
    start = max(begun_by(track, first) - 1, 0)
    return track[start * EXTENT.size : begun_by(track, last) * EXTENT.size]


def without_volume(track: bytes, volume: int) -> bytes:
    held = np.flatnonzero(table_of(track)[:, IN_VOLUME] == volume)
    # One extent beyond, which may be a reclaimed one that now joins these.
    start, stop = held[0] * EXTENT.size, (held[-1] + 2) * EXTENT.size
    merged = track[:start]
    for extent in EXTENT.iter_unpack(track[start:stop]):
        merged = add_extent(
            merged, (*extent[:IN_VOLUME], 0, 0, 0) if extent[IN_VOLUME] == volume else extent
        )
    return merged + track[stop:]


def sequences_of(extents: Ints) -> Ints:
    lengths = extents[:, LENGTH]
    return np.repeat(extents[:, FIRST], lengths) + ramps(lengths) * np.repeat(
        extents[:, SPACING], lengths
    )


def count_held(extents: Ints, sequences: Ints) -> Ints:
    """How many of the sequences each extent holds."""
    counts = np.zeros(len(extents), np.int64)
    for spacing in set(extents[:, SPACING].tolist()):
        # Sorted by remainder first, an extent's steps are a range.
        own = extents[:, SPACING] == spacing
        keys = np.sort(sequences % spacing << SEQUENCE_BITS | sequences)
        start = extents[own, FIRST] % spacing << SEQUENCE_BITS | extents[own, FIRST]
        stop = start + extents[own, LENGTH] * spacing
        counts[own] = np.searchsorted(keys, stop) - np.searchsorted(keys, start)
    return counts
