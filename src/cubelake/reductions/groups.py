"""NumPy over groups of consecutive rows."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Floats, Ints

LOOP_FROM = 1024  # values in a group, from which `reduceat` is the slower way


def by_group(operation: np.ufunc, values: NDArray, starts: Ints) -> Floats:
    """Reduces values[starts[i]:starts[i + 1]] for each i."""
    if values[0].size == 1 or values.size < LOOP_FROM:
        return operation.reduceat(values, starts, dtype=np.float64)
    out = np.empty((len(starts), *values.shape[1:]))
    for which, block in equal_groups(values, starts, np.diff(starts, append=len(values))):
        out[which] = operation.reduce(block, axis=1)
    return out


def equal_groups(values: Floats, starts: Ints, counts: Ints) -> Iterator[tuple[Ints, Floats]]:
    """Some groups of one length, and their values as [group, input, ...]."""
    changes = np.flatnonzero(np.diff(counts, prepend=-1))
    if values.size >= LOOP_FROM * len(changes):  # Neighbours need no copy.
        for which in np.split(np.arange(len(starts)), changes[1:]):
            first, length = starts[which[0]], counts[which[0]]
            block = values[first : first + len(which) * length]
            yield which, block.reshape(len(which), length, *values.shape[1:])
    else:
        for length in np.unique(counts):
            which = np.flatnonzero(counts == length)
            yield which, values[starts[which, None] + np.arange(length)]
