"""Runs: evenly spaced steps whose fields lie at consecutive positions of one column.

A track is packed runs, in order. Volume 0 stands for any that has been reclaimed.
"""

import bisect
import struct

import numpy as np

from cubelake.model.arrays import Ints, ramps
from cubelake.model.pieces import table_of

RUN = struct.Struct("<6q")
FIRST, LENGTH, SPACING, IN_VOLUME, IN_COLUMN, AT = range(6)
SEQUENCE_BITS = 31


def add_run(track: bytes, run: tuple[int, ...]) -> bytes:
    """Lengthens the last run where the new one continues it."""
    if track:
        first, length, spacing, volume, column, at = RUN.unpack_from(track, len(track) - RUN.size)
        gap = run[FIRST] - first - (length - 1) * spacing
        even = (length == 1 or gap == spacing) and (run[LENGTH] == 1 or gap == run[SPACING])
        if even and run[IN_VOLUME:] == (volume, column, at + length if volume else 0):
            joined = RUN.pack(first, length + run[LENGTH], gap, volume, column, at)
            return track[: -RUN.size] + joined
    return track + RUN.pack(*run)


def begun_by(track: bytes, sequence: int) -> int:
    """How many of its runs begin at or before a step."""
    return bisect.bisect_right(memoryview(track).cast("q")[FIRST::6], sequence)


def around(track: bytes, first: int, last: int) -> bytes:
    """The runs that may hold any of the steps `first` to `last`."""
    start = max(begun_by(track, first) - 1, 0)
    return track[start * RUN.size : begun_by(track, last) * RUN.size]


def without_volume(track: bytes, volume: int) -> bytes:
    held = np.flatnonzero(table_of(track)[:, IN_VOLUME] == volume)
    # One run beyond, which may be a reclaimed one that now joins these.
    start, stop = held[0] * RUN.size, (held[-1] + 2) * RUN.size
    merged = track[:start]
    for run in RUN.iter_unpack(track[start:stop]):
        merged = add_run(merged, (*run[:IN_VOLUME], 0, 0, 0) if run[IN_VOLUME] == volume else run)
    return merged + track[stop:]


def sequences_of(runs: Ints) -> Ints:
    lengths = runs[:, LENGTH]
    return np.repeat(runs[:, FIRST], lengths) + ramps(lengths) * np.repeat(
        runs[:, SPACING], lengths
    )


def count_held(runs: Ints, sequences: Ints) -> Ints:
    """How many of the sequences each run holds."""
    counts = np.zeros(len(runs), np.int64)
    for spacing in set(runs[:, SPACING].tolist()):
        # Sorted by remainder first, a run's steps are a range.
        own = runs[:, SPACING] == spacing
        keys = np.sort(sequences % spacing << SEQUENCE_BITS | sequences)
        start = runs[own, FIRST] % spacing << SEQUENCE_BITS | runs[own, FIRST]
        stop = start + runs[own, LENGTH] * spacing
        counts[own] = np.searchsorted(keys, stop) - np.searchsorted(keys, start)
    return counts
