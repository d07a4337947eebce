"""Any grid whose cells lie evenly along parallels, as a table with one entry a row."""

import bisect
import math
from typing import NamedTuple, Protocol, cast

import numpy as np

from cubelake.geometry.areas import TOLERANCE, Area, Box, Spans
from cubelake.geometry.arrays import batches, merge
from cubelake.geometry.grids.base import FoundCells, Grid, Lattice, Rectangle, rounded_areas
from cubelake.geometry.grids.scanning import Scan
from cubelake.geometry.grids.weights import between
from cubelake.geometry.limits import MAX_CELLS, check_limit
from cubelake.geometry.sphere import EARTH_RADIUS, fold, haversine, tidy
from cubelake.model.arrays import Flags, Floats, Ints, aranges
from cubelake.model.caching import cached_property
from cubelake.model.ranges import Segments, segments_of

_BATCH = 1 << 16  # cells worked on at once, which keeps temporaries in the CPU's cache
_CLEAR_LEAD = 1 + 1e-9  # which no rounding of a sine could undo
_FIRST_REACH = 2  # rows searched on each side of a point, until that proves too few


class Storage(Protocol):
    def __call__(self, row: Ints, column: Ints) -> Ints:
        """The cells' indices."""

    def locate(self, index: Ints) -> tuple[Ints, Ints]:
        """The inverse."""

    def ranges(self, region: Ints, row: Ints, first: Ints, stop: Ints) -> tuple[Ints, Ints, Ints]:
        """Spans of columns as [start, stop) of indices, each with its region."""


class Row(NamedTuple):
    """One lap of a row, without any cells that repeat its first ones."""

    latitude: float
    west: float
    step: float
    count: int  # type: ignore[assignment]  # hides tuple.count
    area: float  # m², of each cell

    @property
    def longitudes(self) -> Floats:
        return self.west + np.arange(float(self.count)) * self.step


class RowGrid(Grid):
    """Rows count from the south and columns from the west. A row may be empty."""

    def __init__(
        self,
        latitude: Floats,
        count: Ints,
        west: Floats,
        step: Floats,
        storage: Storage,
        weight: Floats,
        extent: Box | None,
        lattice: Lattice,
    ) -> None:
        """`extent` is None on a global grid."""
        self.is_global, self._lattice = extent is None, lattice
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
        # The columns of one lap. Any others repeat the first ones' ground.
        self._lap = np.minimum(np.ceil(360 / self._step - 1e-3), self._count).astype(np.int64)

    def cells(self, row: Ints, column: Ints) -> FoundCells:
        longitude = fold(self._west[row] + column * self._step[row])
        return FoundCells(self._storage(self._filled[row], column), self._latitude[row], longitude)

    @property
    def latitudes(self) -> Floats:
        return self._latitude

    def row(self, number: int) -> Row:
        facts = self._latitude[number], self._west[number], self._step[number], self._lap[number]
        return Row(*facts, self._weight[number] * EARTH_RADIUS**2)

    def index_in_row(self, number: int, columns: Ints) -> Ints:
        return self._storage(np.full(len(columns), self._filled[number]), columns)

    def locate(self, index: Ints) -> tuple[Ints, Ints]:
        row, column = self._storage.locate(index)
        return self._filled.searchsorted(row), column

    def corners(self, cells: FoundCells) -> tuple[Floats, Floats]:
        return self._lattice.outlines(cells.latitude, cells.longitude)

    def rectangle(self) -> Rectangle | None:
        uneven = any(np.ptp(own) for own in (self._count, self._west, self._step))
        if uneven or not isinstance(self._storage, Scan):
            return None
        stored = self._storage.stored_rows()
        rows = self._filled.searchsorted(stored[np.isin(stored, self._filled)])
        x = tidy(self._west[0] + np.arange(self._lap[0]) * self._step[0])
        return Rectangle(rows, self._latitude[rows], x, {})

    def around(self, latitude: Floats, longitude: Floats) -> tuple[Ints, Floats]:
        """Along the row on each side of a point, and then between the two."""
        row, across = between(self._latitude, latitude)
        step, lap, width = self._step[row], self._lap[row], self._width[row]
        closed = (lap + 0.5) * step > 360
        lead = np.where(closed, 0, 180 - width / 2)
        place = ((longitude[:, None] - self._west[row] + lead) % 360 - lead) / step
        # The gap that closes a circle need not be a whole step.
        beyond = np.maximum(place - (lap - 1), 0)
        gap = np.where(np.abs(lap * step - 360) < TOLERANCE, 1, 360 / step - (lap - 1))
        place = np.minimum(place - beyond + closed * beyond / gap, lap)
        column, along = between(np.arange(self._lap.max() + 1.0), place.T.ravel())
        column = column.reshape(2, -1, 2).swapaxes(0, 1)
        along = along.reshape(2, -1, 2).swapaxes(0, 1)
        index = self._storage(self._filled[row][:, :, None], column % lap[:, :, None])
        return index.reshape(-1, 4), (across[:, :, None] * along).reshape(-1, 4)

    def towards_poles(self, latitude: Floats) -> tuple[Floats, Ints]:
        shares, quarters = super().towards_poles(latitude)
        for row, pole in ((0, -90), (-1, 90)):
            last, lap = self._latitude[row], self._lap[row]
            is_reached = self._extent is None or pole in self._extent[:2]
            if last != pole and is_reached and (lap + 0.5) * self._step[row] > 360:
                share = (latitude - last) / (pole - last)
                shares[share > 0] = share[share > 0]
                ring = self._storage(self._filled[[row] * 4], np.arange(4) * lap // 4)
                quarters[share > 0] = ring
        return shares, quarters

    def everything(self) -> FoundCells:
        return self._numbered(np.arange(self.size))

    def _numbered(self, ordinals: Ints) -> FoundCells:
        """Cells by their place in the table, row after row."""
        found = FoundCells(ordinals, np.empty(len(ordinals)), np.empty(len(ordinals)))
        for batch in batches(len(ordinals), _BATCH):
            row = self._start.searchsorted(ordinals[batch], "right") - 1
            cells = self.cells(row, ordinals[batch] - self._start[row])
            for whole, part in zip(found, cells, strict=True):
                whole[batch] = part
        return found

    def lattice(self) -> Lattice:
        return self._lattice

    def areas(self, cells: FoundCells) -> Floats:
        areas = self.areas_at(cells.latitude)
        if len(wide := np.flatnonzero(self._lap < self._count)):
            beyond = self._count[wide] - self._lap[wide]
            repeats = self.cells(wide.repeat(beyond), aranges(self._lap[wide], beyond))
            areas[np.isin(cells.index, repeats.index)] = 0
        return areas

    def areas_at(self, latitude: Floats) -> Floats:
        """The area of a cell in the row nearest to each latitude."""
        edges = (self._latitude[1:] + self._latitude[:-1]) / 2
        return EARTH_RADIUS**2 * self._weight[edges.searchsorted(latitude)]

    def inside(self, area: Area) -> FoundCells:
        first, stop = self._ordinals(area.spans(self._latitude), 0, self._count)
        check_limit(int((stop - first).sum()), MAX_CELLS, "cells on this grid", 1)
        return self._numbered(aranges(first, stop - first))

    def count_inside(self, area: Area) -> int:
        first, stop = self._ordinals(area.spans(self._latitude), 0, self._count)
        return int((stop - first).sum())

    def spans_inside(self, area: Area, part_regions: Ints) -> tuple[Ints, Ints, Ints, Ints]:
        """Each span's region, its row, its first column and its stop."""
        spans, parts = area.spans_of_parts(self._latitude)
        rows = len(self._count)  # A gap after each row keeps its spans from the next one's.
        before = part_regions[parts] * (self.size + rows) + spans.row
        first, stop = self._ordinals(spans, before, self._lap)
        region, place = np.divmod(first, self.size + rows)
        row = (self._start + np.arange(rows)).searchsorted(place, "right") - 1
        column = place - self._start[row] - row
        return region, row, column, column + stop - first

    def segments_inside(self, area: Area, part_regions: Ints) -> Segments:
        """As `inside` with `weights`, for the region of each of the area's parts, in no order."""
        region, row, *columns = self.spans_inside(area, part_regions)
        weights = self._weight * EARTH_RADIUS**2
        if (weights == weights[0]).all():
            region, first, stop = self._storage.ranges(region, self._filled[row], *columns)
            return segments_of(region, first, stop, rounded_areas(weights[:1]))
        span, first, stop = self._storage.ranges(np.arange(len(row)), self._filled[row], *columns)
        return segments_of(region[span], first, stop, rounded_areas(weights)[row[span]])

    def _ordinals(self, spans: Spans, before: Ints | int, columns: Ints) -> tuple[Ints, Ints]:
        """Disjoint [start, stop) of places in the table, each plus its span's `before`."""
        row, west, east = spans
        low = (west - TOLERANCE - self._west[row]) % 360
        high = low + (east - west + 2 * TOLERANCE)
        step, count, start = self._step[row], columns[row], self._start[row] + before
        starts, stops = [], []
        for turn in self._turns:
            first = np.maximum(np.ceil((low - turn) / step), 0)
            stop = np.minimum(np.floor((high - turn) / step) + 1, count)
            held = first < stop
            starts.append(start[held] + first[held].astype(np.int64))
            stops.append(start[held] + stop[held].astype(np.int64))
        return merge(np.concatenate(starts), np.concatenate(stops))

    def nearest(self, latitude: Floats, longitude: Floats) -> tuple[FoundCells, Flags | None]:
        found = self._search_one(latitude.item(), longitude.item()) if len(latitude) == 1 else None
        row, column = found or self._search(latitude, longitude, _FIRST_REACH)
        cells = self.cells(row, column)
        if found:
            cells = FoundCells._make([np.array([number]) for number in cells])
        if self._extent is None:
            return cells, None
        south, north, west, east = self._extent
        margin = self._step[row] / 2 + TOLERANCE
        beside = (longitude - west + margin) % 360 > east - west + 2 * margin
        return cells, beside | (latitude < south - TOLERANCE) | (latitude > north + TOLERANCE)

    def beyond_cells(self, latitude: Floats, longitude: Floats) -> Flags | None:
        """The rows of a reduced grid's sub-area each end at their own longitudes."""
        if (outside := self.nearest(latitude, longitude)[1]) is None:
            return None
        row = ((self._latitude[1:] + self._latitude[:-1]) / 2).searchsorted(latitude)
        margin = self._step[row] / 2 + TOLERANCE
        along = (longitude - self._west[row] + margin) % 360
        return outside | (along > self._width[row] + 2 * margin)

    @cached_property
    def _rows(self) -> list[list[float]]:
        columns = self._latitude, self._cosine, self._west, self._step, self._width
        return np.column_stack(columns).tolist()

    def _search_one(self, y: float, x: float) -> tuple[Ints, Ints] | None:
        """As `_search`, at a fifth of the cost. None unless the nearest cell is clear."""
        rows, cosine, half = self._rows, math.cos(math.radians(y)), math.pi / 360
        above = bisect.bisect_left(rows, [y])
        if not _FIRST_REACH <= above <= len(rows) - _FIRST_REACH:
            return None
        candidates, acrosses = [], []
        for row in range(above - _FIRST_REACH, above + _FIRST_REACH):
            latitude, narrowing, west, step, width = rows[row]
            lead = 180 - width / 2
            along = (x - west + lead) % 360 - lead
            column = math.ceil(min(max(along, 0), width) / step - 0.5)
            acrosses.append(math.sin((latitude - y) * half) ** 2)
            beside = narrowing * cosine * math.sin((along - column * step) * half) ** 2
            candidates.append((acrosses[-1] + beside, row, column))
        (apart, row, column), second = sorted(candidates)[:2]
        if apart * _CLEAR_LEAD >= min(second[0], acrosses[0], acrosses[-1]):
            return None
        return cast("tuple[Ints, Ints]", (row, column))  # They index as arrays do, but quicker.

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
