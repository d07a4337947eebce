"""GRIB's scanning modes: where the cell of a given row and column is stored."""

import numpy as np

from cubelake.geometry.arrays import owners
from cubelake.model.arrays import Ints, aranges

WESTWARD = 128
NORTHWARD = 64
BY_COLUMNS = 32
ALTERNATING = 16


class Scan:
    """Rows count from the south and columns from the west, whatever the mode."""

    def __init__(self, mode: int, counts: Ints) -> None:
        self._mode = mode
        self._counts = counts
        stored_row = np.arange(len(counts))
        if mode & NORTHWARD:
            start = np.cumsum(counts) - counts
        else:
            stored_row = stored_row[::-1]
            start = counts.sum() - np.cumsum(counts)
        backward = np.full(len(counts), bool(mode & WESTWARD))
        if mode & ALTERNATING:
            backward ^= stored_row % 2 == 1
        self._stored_row = stored_row
        self._western = np.where(backward, start + counts - 1, start)
        self._direction = np.where(backward, -1, 1)

    def __call__(self, row: Ints, column: Ints) -> Ints:
        if not self._mode & BY_COLUMNS:
            return self._western[row] + self._direction[row] * column
        rows = len(self._counts)
        i = self._counts[row] - 1 - column if self._mode & WESTWARD else column
        j = self._stored_row[row]
        if self._mode & ALTERNATING:
            j = np.where(i % 2 == 1, rows - 1 - j, j)
        return i * rows + j

    def locate(self, index: Ints) -> tuple[Ints, Ints]:
        if not self._mode & BY_COLUMNS:
            ends = self._counts[self._stored_row].cumsum()
            row = self._stored_row[ends.searchsorted(index, "right")]
            return row, (index - self._western[row]) * self._direction[row]
        rows = len(self._counts)
        i, j = np.divmod(index, rows)
        if self._mode & ALTERNATING:
            j = np.where(i % 2 == 1, rows - 1 - j, j)
        return self._stored_row[j], self._counts[0] - 1 - i if self._mode & WESTWARD else i

    def stored_rows(self) -> Ints:
        return self._stored_row

    def ranges(self, region: Ints, row: Ints, first: Ints, stop: Ints) -> tuple[Ints, Ints, Ints]:
        """Spans of columns as [start, stop) of indices, in no order, each with its region."""
        if self._mode & BY_COLUMNS:
            span = owners(stop - first)
            index = self(row[span], aranges(first, stop - first))
            return region[span], index, index + 1
        ends = self(row, first), self(row, stop - 1)
        return region, np.minimum(*ends), np.maximum(*ends) + 1
