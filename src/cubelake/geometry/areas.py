"""Areas, each reduced to one idea: the spans of longitude that it covers on given parallels.

Longitudes here are unfolded, as the user wrote them. Grids take them modulo 360.
"""

from abc import ABC, abstractmethod
from typing import NamedTuple

import numpy as np

from cubelake.errors import TooLarge
from cubelake.geometry.arrays import owners
from cubelake.geometry.limits import A_CROSSING, MAX_CROSSINGS
from cubelake.geometry.sphere import haversine
from cubelake.model.arrays import Floats, Ints, aranges
from cubelake.scheduling.effort import charge

# A centre this many degrees from the boundary is on it: 0.1 mm, a thousand times the
# noise in computed coordinates and a thousandth of the finest angle that GRIB stores.
TOLERANCE = 1e-9


class Spans(NamedTuple):
    """Closed intervals of longitude, in any order and possibly overlapping."""

    row: Ints
    west: Floats
    east: Floats


class Box(NamedTuple):
    south: float
    north: float
    west: float
    east: float


class Area(ABC):
    @abstractmethod
    def spans(self, latitudes: Floats) -> Spans:
        """What the area covers of each parallel. `latitudes` ascend."""

    @abstractmethod
    def bounds(self) -> Box:
        """A box that holds the area, tolerance aside."""

    def spans_of_parts(self, latitudes: Floats) -> tuple[Spans, Ints]:
        """With the part that each span belongs to."""
        spans = self.spans(latitudes)
        return spans, np.zeros_like(spans.row)


class TooManyCrossings(TooLarge):
    """Fewer parallels at a time would pass."""


def _crossings(latitudes: Floats, south: Floats, north: Floats) -> tuple[Ints, Ints]:
    """Pairs of a piece and a row whose latitude is within the piece's."""
    first = latitudes.searchsorted(south - TOLERANCE)
    counts = latitudes.searchsorted(north + TOLERANCE, "right") - first
    if (total := int(counts.sum())) > MAX_CROSSINGS:
        raise TooManyCrossings(
            f"the feature's outline crosses the grid's rows {total:,} times; "
            f"the limit is {MAX_CROSSINGS:,}"
        )
    charge(total * A_CROSSING)
    return owners(counts), aranges(first, counts)


def _joined(*several: Spans) -> Spans:
    return Spans(*map(np.concatenate, zip(*several, strict=True)))


class Outline(Area):
    """A union of polygons, each filled by the even-odd rule, which needs no valid rings."""

    def __init__(self, vertices: Floats, ring_lengths: Ints, ring_parts: Ints) -> None:
        stops = ring_lengths.cumsum()
        following = np.arange(1, len(vertices) + 1)
        following[stops - 1] = stops - ring_lengths
        y, x = vertices.T
        next_y, next_x = y[following], x[following]
        # Edges point north, so that one shared by two rings gives both the same crossing.
        rising = y <= next_y
        self._south, self._north = np.minimum(y, next_y), np.maximum(y, next_y)
        self._from, self._to = np.where(rising, x, next_x), np.where(rising, next_x, x)
        self._part = ring_parts.repeat(ring_lengths)
        self._x = x

    def bounds(self) -> Box:
        return Box(self._south.min(), self._north.max(), self._x.min(), self._x.max())

    def spans(self, latitudes: Floats) -> Spans:
        return self.spans_of_parts(latitudes)[0]

    def spans_of_parts(self, latitudes: Floats) -> tuple[Spans, Ints]:
        edge, row = _crossings(latitudes, self._south, self._north)
        y, south, north = latitudes[row], self._south[edge], self._north[edge]
        start = self._from[edge]
        run, rise = self._to[edge] - start, np.maximum(north - south, 1e-100)

        def edge_at(offset: float) -> Floats:
            return start + run * np.clip((y - south + offset) / rise, 0, 1)

        below, above = edge_at(-2 * TOLERANCE), edge_at(2 * TOLERANCE)
        boundary = Spans(row, np.minimum(below, above), np.maximum(below, above))

        # Half-open, so that each ring crosses each parallel an even number of times.
        through = (south <= y) & (y < north)
        x, row = edge_at(0)[through], row[through]
        order = x.argsort()
        part = self._part[edge]
        line = part[through] * len(latitudes) + row
        order = order[line[order].argsort(kind="stable")]
        entering, leaving = order[::2], order[1::2]
        spans = _joined(Spans(row[entering], x[entering], x[leaving]), boundary)
        return spans, np.concatenate([part[through][entering], part])


class Discs(Area):
    """Everything within a great-circle distance of some centre."""

    def __init__(self, centres: Floats, radius: float) -> None:
        self._y, self._x = centres.T
        self._radius = min(radius + TOLERANCE, 180.0)

    def bounds(self) -> Box:
        polar = np.abs(self._y).max()
        reach = 180.0
        if polar + self._radius < 90:
            sine = np.sin(np.radians(self._radius)) / np.cos(np.radians(polar))
            reach = np.degrees(np.arcsin(min(sine, 1)))
        south, north = self._y.min() - self._radius, self._y.max() + self._radius
        return Box(south, north, self._x.min() - reach, self._x.max() + reach)

    def spans(self, latitudes: Floats) -> Spans:
        reach = self._radius - TOLERANCE  # _crossings adds it again
        disc, row = _crossings(latitudes, self._y - reach, self._y + reach)
        y, centre = latitudes[row], self._y[disc]
        spare = haversine(np.array(self._radius)) - haversine(y - centre)
        share = spare / (np.cos(np.radians(y)) * np.cos(np.radians(centre)))
        half = 2 * np.degrees(np.arcsin(np.sqrt(np.clip(share, 0, 1))))
        if self._radius == 180:
            half[:] = 180
        return Spans(row, self._x[disc] - half, self._x[disc] + half)


class Corridor(Area):
    """An ellipse or a box, flat in degrees, swept along straight legs."""

    def __init__(self, starts: Floats, ends: Floats, half: Floats, rounded: bool) -> None:
        self._stamps = np.concatenate([starts, ends])
        self._half = half = np.maximum(half, 1e-100)
        self._rounded = rounded
        # The sweep is the shape at both ends, and the band between its two outermost points.
        normal = (ends - starts)[:, ::-1] * [1, -1]
        if rounded:
            normal *= half
            side = half * normal / np.maximum(np.hypot(*normal.T), 1e-300)[:, None]
        else:
            side = np.copysign(half, normal)
        corners = np.stack([starts + side, ends + side, ends - side, starts - side], axis=1)
        legs = len(starts)
        self._bands = Outline(corners.reshape(-1, 2), np.full(legs, 4), np.arange(legs))

    def bounds(self) -> Box:
        south, west = self._stamps.min(axis=0) - self._half
        north, east = self._stamps.max(axis=0) + self._half
        return Box(south, north, west, east)

    def spans(self, latitudes: Floats) -> Spans:
        (y, x), (tall, wide) = self._stamps.T, self._half
        stamp, row = _crossings(latitudes, y - tall, y + tall)
        if self._rounded:
            height = np.minimum(np.abs(latitudes[row] - y[stamp]) / (tall + TOLERANCE), 1)
            wide = wide * np.sqrt(1 - height * height)
        return _joined(Spans(row, x[stamp] - wide, x[stamp] + wide), self._bands.spans(latitudes))
