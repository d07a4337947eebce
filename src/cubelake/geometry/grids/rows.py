"""Any grid whose cells lie evenly along parallels, as a table with one entry a row."""

from collections.abc import Callable

import numpy as np

from cubelake.geometry.areas import TOLERANCE, Area, Box
from cubelake.geometry.arrays import batches, merge
from cubelake.geometry.grids.base import Found, Grid
from cubelake.geometry.limits import MAX_CELLS, check_limit
from cubelake.geometry.sphere import EARTH_RADIUS, fold, haversine, tidy
from cubelake.model.arrays import Flags, Floats, Ints, aranges

_BATCH = 1 << 16  # cells worked on at once, which keeps temporaries in the CPU's cache
_FIRST_REACH = 2  # rows searched on each side of a point, until that proves too few


class RowGrid(Grid):
    """Rows count from the south and columns from the west. A row may be empty."""

    def __init__(
        self,
        latitude: Floats,
        count: Ints,
        west: Floats,
        step: Floats,
        storage: Callable[[Ints, Ints], Ints],
        weight: Floats,
        extent: Box | None,
    ) -> None:
        """`storage` gives the index of a row and column. `extent` is None on a global grid."""
        self.size = int(count.sum())
        gaps = np.diff(latitude)
        self.spacing = float(min(step.min(), gaps.min() if len(gaps) else 180))
        self._filled = filled = np.flatnonzero(count)
        self._latitude = tidy(latitude[filled])
        self._cosine = np.cos(np.radians(self._latitude))
        self._count, self._west, self._step = count[filled], west[filled], step[filled]
        self._width = (self._count - 1) * self._step
        # A span, what of it passes a row's first meridian, and what a second lap repeats.
        self._turns = (0, 360, -360) if self._width.max() >= 360 else (0, 360)
        self._start = self._count.cumsum() - self._count
        self._storage, self._weight, self._extent = storage, weight[filled], extent

    def _cells(self, row: Ints, column: Ints) -> Found:
        longitude = fold(self._west[row] + column * self._step[row])
        return Found(self._storage(self._filled[row], column), self._latitude[row], longitude)

    def everything(self) -> Found:
        return self._numbered(np.arange(self.size))

    def _numbered(self, ordinals: Ints) -> Found:
        """Cells by their place in the table, row after row."""
        found = Found(ordinals, np.empty(len(ordinals)), np.empty(len(ordinals)))
        for batch in batches(len(ordinals), _BATCH):
            row = self._start.searchsorted(ordinals[batch], "right") - 1
            cells = self._cells(row, ordinals[batch] - self._start[row])
            for whole, part in zip(found, cells, strict=True):
                whole[batch] = part
        return found

    def areas(self, cells: Found) -> Floats:
        return self.areas_at(cells.latitude)

    def areas_at(self, latitude: Floats) -> Floats:
        """The area of a cell in the row nearest to each latitude."""
        between = (self._latitude[1:] + self._latitude[:-1]) / 2
        return EARTH_RADIUS**2 * self._weight[between.searchsorted(latitude)]

    def inside(self, area: Area) -> Found:
        row, west, east = area.spans(self._latitude)
        low = (west - TOLERANCE - self._west[row]) % 360
        high = low + (east - west + 2 * TOLERANCE)
        step, count, start = self._step[row], self._count[row], self._start[row]
        starts, stops = [], []
        for turn in self._turns:
            first = np.maximum(np.ceil((low - turn) / step), 0)
            stop = np.minimum(np.floor((high - turn) / step) + 1, count)
            held = first < stop
            starts.append(start[held] + first[held].astype(np.int64))
            stops.append(start[held] + stop[held].astype(np.int64))
        first, stop = merge(np.concatenate(starts), np.concatenate(stops))
        check_limit(int((stop - first).sum()), MAX_CELLS, "cells on this grid")
        return self._numbered(aranges(first, stop - first))

    def nearest(self, latitude: Floats, longitude: Floats) -> tuple[Found, Flags | None]:
        row, column = self._search(latitude, longitude, _FIRST_REACH)
        cells = self._cells(row, column)
        if self._extent is None:
            return cells, None
        south, north, west, east = self._extent
        margin = self._step[row] / 2 + TOLERANCE
        beside = (longitude - west + margin) % 360 > east - west + 2 * margin
        return cells, beside | (latitude < south - TOLERANCE) | (latitude > north + TOLERANCE)

    def _search(self, latitude: Floats, longitude: Floats, reach: int) -> tuple[Ints, Ints]:
        """The best of each nearby row's nearest cell, looking further until none can be better."""
        rows = len(self._latitude)
        if len(latitude) > 1 and len(latitude) * reach > _BATCH:
            parts = [
                self._search(latitude[batch], longitude[batch], reach)
                for batch in batches(len(latitude), max(_BATCH // reach, 1))
            ]
            return np.concatenate([p[0] for p in parts]), np.concatenate([p[1] for p in parts])

        y = latitude[:, None]
        row = self._latitude.searchsorted(y) + np.arange(-reach, reach)
        row = np.minimum(np.maximum(row, 0), rows - 1)
        step, width = self._step[row], self._width[row]
        # Measured from the middle of the row, so that a point off its ends takes the nearer one.
        lead = 180 - width / 2
        along = (longitude[:, None] - self._west[row] + lead) % 360 - lead
        column = np.ceil(np.minimum(np.maximum(along, 0), width) / step - 0.5)
        across = haversine(self._latitude[row] - y)
        apart = across + self._cosine[row] * np.cos(np.radians(y)) * haversine(
            along - column * step
        )
        best = np.arange(len(row)), apart.argmin(axis=1)
        best_row, best_column = row[best], column[best].astype(np.int64)

        # A row beyond those searched is further in latitude alone than the last one searched.
        doubtful = apart[best] > np.minimum(across[:, 0], across[:, -1])
        if doubtful.any():
            doubtful &= ((row[:, 0] > 0) & (apart[best] > across[:, 0])) | (
                (row[:, -1] < rows - 1) & (apart[best] > across[:, -1])
            )
        if doubtful.any():
            further = self._search(latitude[doubtful], longitude[doubtful], reach * 4)
            best_row[doubtful], best_column[doubtful] = further
        return best_row, best_column
