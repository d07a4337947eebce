"""Reads one step of a large sheet: a kilobyte from each of thousands of chunks.

A fast disk skips what lies between them. One that allows few operations a second is quicker
reading through it. Each read finds out which, by trying both.
"""

import os
from dataclasses import dataclass

import numpy as np

from cubelake import sealed
from cubelake.host import buffers
from cubelake.model.arrays import Ints
from cubelake.node.copies.uncached import read_range
from cubelake.runtime import runtime

OFFSET, LENGTH = range(2)  # the columns of a table of ranges
BATCH = 256  # ranges that are read one way
FEWEST_RANGES = 32  # No more than this are not worth a choice.
QUICK_RANGE, QUICK_FILE = 2e-4, 2.0  # seconds. At such a pace a field is read in time anyway.
TRUSTED_FOR = 30.0  # seconds, in which further windows of a field go by what the first found
QUICK_BYTE = 0.3e-9
NEIGHBOURS = 8  # steps between two reads, up to which one follows the other
AHEAD_FROM = 3  # such reads in a row
AHEAD_BYTES = 32 << 10  # that each read of a slow disk then brings into the page cache
THROUGH_BYTES = 8 << 20  # read through at a time
WIDEST_GAP = 1 << 20  # that is read through. It takes a disk operation of its own.


@dataclass
class Costs:
    """What one read has found so far. It starts from hopeful guesses, so that each way is tried."""

    began: float
    quick_range: float
    ranges: int = 0
    skipping: float = 0.0  # seconds for those
    bytes: int = 0
    through: float = 0.0  # seconds for those

    @property
    def is_slow(self) -> bool:
        return self.skipping > self.ranges * self.quick_range

    def favour_through(self, ranges: int, spanned: int, steps: float) -> bool:
        """`steps` share the cost of skipping."""
        hoped = 2 * spanned + 1  # bytes, so that one slow batch does not end the trying
        a_byte = (self.through + hoped * QUICK_BYTE) / (self.bytes + hoped)
        return self.is_slow and self.skipping / self.ranges * ranges / steps > a_byte * spanned


class ScatteredReader:
    """Of one file. Waits for the disk count in its timings, whichever way it reads."""

    def __init__(self, fd: int, *, direct: bool) -> None:
        self._fd, self._direct = fd, direct
        self._last_start = self._in_a_row = 0
        self._was_slow = False  # for any of those in a row
        self._costs: Costs | None = None

    def read(self, ranges: Ints) -> memoryview:
        """Rows of offset and length, end to end. Raises OSError."""
        starts, lengths = ranges.T
        usual = float(lengths.mean())
        follows = abs(starts[0] - self._last_start) <= NEIGHBOURS * usual
        self._last_start = starts[0]
        self._in_a_row = in_a_row = self._in_a_row + 1 if follows else 1
        self._was_slow &= bool(follows)
        ahead = AHEAD_BYTES * (in_a_row >= AHEAD_FROM and self._was_slow)
        # Reading ahead also serves later steps. As many are expected as there have been.
        steps, costs = max(1, min(in_a_row, ahead / usual)), self._costs
        if follows or not costs or runtime().monotonic() > costs.began + TRUSTED_FOR:
            share = float(np.ptp(starts)) / len(ranges) / max(1, os.fstat(self._fd).st_size)
            costs = self._costs = Costs(runtime().monotonic(), min(QUICK_RANGE, QUICK_FILE * share))
        out = left = buffers.take(int(lengths.sum()))
        for batch in np.split(ranges, range(BATCH, len(ranges), BATCH)):
            size, spanned = int(batch[:, LENGTH].sum()), int(_gaps(batch).clip(0, WIDEST_GAP).sum())
            began = runtime().monotonic()
            if costs.favour_through(len(batch), size + spanned, steps):
                self._read_through(batch, left)
                costs.bytes += size + spanned
                costs.through += runtime().monotonic() - began
            else:
                sealed.read_ranges(self._fd, batch, left[:size], ahead)
                costs.ranges += len(batch)
                costs.skipping += runtime().monotonic() - began
            left = left[size:]
            self._was_slow |= costs.is_slow
        return out

    def _read_through(self, ranges: Ints, out: memoryview) -> None:
        gaps, done = _gaps(ranges), 0
        apart = (
            (gaps < 0) | (gaps > WIDEST_GAP) | (np.diff(ranges[:, OFFSET] // THROUGH_BYTES) != 0)
        )
        for span in np.split(ranges, np.flatnonzero(apart) + 1):
            first = int(span[0, OFFSET])
            data = read_range(self._fd, first, int(span[-1].sum()) - first, direct=self._direct)
            if data is None:
                raise OSError("the file is cut short or cannot be read")
            for start, length in (span - (first, 0)).tolist():
                out[done : done + length], done = data[start : start + length], done + length


def _gaps(ranges: Ints) -> Ints:
    starts, lengths = ranges.T
    return np.diff(starts) - lengths[:-1]
