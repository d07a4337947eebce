"""Grids whose cells follow no parallel. Cutting an area needs all their coordinates."""

import threading
from abc import abstractmethod
from collections.abc import Callable
from typing import Any, Generic, TypeVar

import numpy as np

from cubelake.errors import TooLarge
from cubelake.geometry.areas import TOLERANCE, Area, Box, TooManyCrossings
from cubelake.geometry.grids.base import FoundCells, Grid
from cubelake.geometry.limits import MAX_CELLS, MAX_PLACED_CELLS, MAX_SCATTERED_SPANS, check_limit
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.scheduling.effort import charge

_BATCH = 1 << 15
_SMALLEST_BATCH = 1 << 11
_PROBES = 128  # parallels tried first, to refuse a hopeless outline at once
_Value = TypeVar("_Value")


class Once(Generic[_Value]):
    """A costly value, made on first use by one thread while the others wait."""

    def __init__(self, make: Callable[[], _Value]) -> None:
        self._make = make
        self._lock = threading.Lock()
        self._value: Any = None

    def __call__(self) -> _Value:
        with self._lock:
            if self._value is None:
                self._value = self._make()
            return self._value


class ScatteredGrid(Grid):
    def __init__(self, size: int, spacing: float) -> None:
        self.size, self.spacing = size, spacing
        self._by_latitude = Once(self._sorted)

    @abstractmethod
    def everything(self) -> FoundCells:
        """All cells, in any order."""

    def _sorted(self) -> FoundCells:
        if self.size > MAX_PLACED_CELLS:
            raise TooLarge(
                f"areas can be cut from grids of this type up to {MAX_PLACED_CELLS:,} cells, "
                f"and this one has {self.size:,}"
            )
        cells = self.everything()
        return cells.take(cells.latitude.argsort())

    def bounds(self) -> Box:
        """A box that holds every cell whole."""
        _, latitude, longitude = self._by_latitude()
        known, margin = np.isfinite(latitude), 3 * self.spacing
        latitude, longitude = latitude[known], longitude[known]
        south, north = max(latitude[0] - margin, -90), min(latitude[-1] + margin, 90)
        middle = longitude[len(longitude) // 2]
        east_of = (longitude - middle + 180) % 360 - 180
        margin /= max(np.cos(np.radians(max(-south, north))), 1e-9)
        west, east = max(east_of.min() - margin, -180), min(east_of.max() + margin, 180)
        return Box(south, north, middle + west, middle + east)

    def inside(self, area: Area) -> FoundCells:
        cells = self._by_latitude()
        south, north, west, east = area.bounds()
        margin = 4 * TOLERANCE
        start, stop = cells.latitude.searchsorted([south - margin, north + margin])
        charge((stop - start) / 8)
        along = (cells.longitude[start:stop] - (west - margin)) % 360
        near = start + np.flatnonzero(along <= east - west + 2 * margin)
        held = _covered(area, cells.latitude[near], cells.longitude[near])
        check_limit(int(held.sum()), MAX_CELLS, "cells on this grid", 1)
        return cells.take(near[held])


def _covered(area: Area, latitude: Floats, longitude: Floats) -> Flags:
    """Each cell is a row of its own, so the edge rule is the same as on any grid."""
    if len(latitude) > _SMALLEST_BATCH:
        stride = len(latitude) // _PROBES
        expected = len(area.spans(latitude[::stride]).row) * stride
        check_limit(expected, MAX_SCATTERED_SPANS, "spans to test against this grid's cells")
    held = np.zeros(len(latitude), dtype=bool)
    start, size = 0, _BATCH
    while start < len(latitude):
        try:
            row, west, east = area.spans(latitude[start : start + size])
        except TooManyCrossings:
            if size <= _SMALLEST_BATCH:
                raise
            size //= 4
            continue
        cell: Ints = start + row
        held[cell[(longitude[cell] - west + TOLERANCE) % 360 <= east - west + 2 * TOLERANCE]] = True
        start += size
    return held
