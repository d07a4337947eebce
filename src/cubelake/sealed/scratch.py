"""The file in which a body's parts are made, in whatever order suits the making."""

from collections.abc import Callable

import numpy as np

from cubelake.kernel.sheets import new_workspace, read_ranges
from cubelake.model.answer import Buffer
from cubelake.model.arrays import Ints, aranges
from cubelake.runtime import runtime


class Scratch:
    def __init__(self, fd: int, go_on: Callable[[], object]) -> None:
        self.fd, self.go_on, self._end = fd, go_on, 0
        self.workspace = new_workspace()

    def append(self, data: Buffer) -> int:
        """Returns where it starts."""
        start, view = self._end, memoryview(data)
        while view:
            written = runtime().pwrite(self.fd, view, self._end)
            view, self._end = view[written:], self._end + written
        return start


class Scattered:
    """A body whose parts lie at `offsets` of a file."""

    def __init__(self, fd: int, starts: Ints, offsets: Ints, lengths: Ints) -> None:
        order = np.flatnonzero(lengths)
        order = order[starts[order].argsort()]
        shifts = (offsets - starts)[order]
        firsts = np.flatnonzero(np.diff(shifts, prepend=shifts[:1] - 1))
        self._fd, self._shifts = fd, shifts[firsts]
        self._edges = np.append(starts[order][firsts], lengths.sum())

    def read(self, ranges: Ints) -> memoryview:
        """Rows of start and length, end to end."""
        start, stop = ranges[:, 0], ranges[:, 0] + ranges[:, 1]
        first = self._edges.searchsorted(start, "right") - 1
        counts = (self._edges.searchsorted(stop) - first) * (stop > start)
        part = aranges(first, counts)
        low = np.maximum(self._edges[part], start.repeat(counts))
        high = np.minimum(self._edges[part + 1], stop.repeat(counts))
        return read_ranges(self._fd, np.column_stack([low + self._shifts[part], high - low]))
