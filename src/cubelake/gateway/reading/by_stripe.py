"""Orders a large answer's rows so that each stripe's chunks are read by one batch.

Two batches that share a stripe would each have a disk seek to its chunks. A series' rows may go
to and fro between stripes, which are made of volumes in the order in which those were written.
"""

import bisect

import numpy as np

from cubelake.model.arrays import Ints
from cubelake.model.slices import COLUMN, COUNT, ROW, VOLUME, cut

MOST_EXCESS = 1 / 4  # of a batch, to take in the rest of a stripe


class ByStripe:
    """A row's turn is its place in the new order."""

    def __init__(self, slices: Ints, in_stripes: Ints) -> None:
        stripes = in_stripes[:, VOLUME]
        groups = np.where(stripes == slices[:, VOLUME], 0, stripes << 20 ^ slices[:, COLUMN])
        _, firsts, which = np.unique(groups, return_index=True, return_inverse=True)
        order = firsts[which].argsort(kind="stable")
        self._slices = own = slices[order]
        turns = own[:, COUNT].cumsum() - own[:, COUNT]
        self._shifts, own[:, ROW] = own[:, ROW] - turns, turns
        self._edges: list[int] = turns[np.flatnonzero(np.diff(which[order])) + 1].tolist()
        self._edges.append(int(own[:, COUNT].sum()))

    def near_edge(self, start: int, stop: int) -> int:
        """The turn at which to end a batch that has room up to `stop`."""
        edges, at = self._edges, bisect.bisect_left(self._edges, stop)
        if edges[at] <= stop + (stop - start) * MOST_EXCESS:
            return edges[at]
        return edges[at - 1] if at and edges[at - 1] > start else stop

    def slices(self, start: int, stop: int) -> Ints:
        """Those of these turns, in row order."""
        part, first = cut(self._slices, start, stop), self._slices[:, ROW].searchsorted(start + 1)
        part[:, ROW] += self._shifts[first - 1 :][: len(part)]
        return part[part[:, ROW].argsort()]
