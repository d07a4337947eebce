"""One 64-bit number for all the values of a series at a cell.

It is the sum, modulo 2**64, of each value's bits times an odd weight for its day. Sums of
separate days add up, so they can be taken while an archive is written, in any order. One wrong
value always changes the sum, and so, but for a fluke, do several, or values on the wrong days.
"""

import functools

import numpy as np
from numpy.typing import NDArray

Fingerprints = NDArray[np.uint64]
CHUNK_VALUES = 1 << 16  # so that the passes over a chunk stay in the processor's cache


def fingerprints(values: NDArray[np.float64], first_day: int = 0) -> Fingerprints:
    """Of each column of `values`, whose rows are consecutive days."""
    days, cells = values.shape
    weights = _weights(first_day + days)[first_day:]
    bits = values.view(np.uint64)
    total = np.zeros(cells, np.uint64)
    rows = max(1, CHUNK_VALUES // cells)
    for start in range(0, days, rows):
        chunk = bits[start : start + rows]
        # A product carries a change only upwards, where two flipped signs would cancel.
        folded = chunk >> np.uint64(32)
        folded ^= chunk
        total += np.einsum("d,dc->c", weights[start : start + rows], folded)
    return total


@functools.lru_cache(maxsize=8)
def _weights(days: int) -> NDArray[np.uint64]:
    return np.random.PCG64(0).random_raw(days) | np.uint64(1)
