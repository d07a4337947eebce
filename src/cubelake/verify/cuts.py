"""Features to try on a grid, each with the cells it must take, worked out by brute force."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import shapely
from shapely.affinity import translate

from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.verify.reference import Centres

POINTS = 12


@dataclass(frozen=True)
class Probe:
    name: str
    feature: Any
    misplaced: Callable[[Ints], int]  # how many cells are wrong, given those taken


def arc(one: Centres, other: Centres) -> Floats:
    """Degrees along the great circle, by the haversine formula."""
    north, east, other_north, other_east = map(np.radians, (*one, *other))
    half = np.sin((north - other_north) / 2) ** 2
    half = half + np.cos(north) * np.cos(other_north) * np.sin((east - other_east) / 2) ** 2
    return np.degrees(2 * np.arcsin(np.sqrt(np.minimum(half, 1))))


def cuts(grid: Centres, slack: float, shapes: Mapping[str, shapely.Geometry]) -> Iterator[Probe]:
    """A cell within `slack` degrees of an edge, or of a tie, may go either way."""
    random = np.random.default_rng(len(grid.latitude))
    yield _points(grid, slack, random)
    middle = len(grid.latitude) // 2 + len(grid.latitude) // 7
    north, east = float(grid.latitude[middle]), float(grid.longitude[middle])
    reach = min(max(float(np.ptp(grid.latitude)) / 5, 0.01), 15.0)
    south_edge, north_edge = max(north - reach, -90), min(north + reach, 90)
    box = {
        "type": "boundingbox",
        "points": [[south_edge, east - reach], [north_edge, east + reach]],
    }
    outline = shapely.box(east - reach, south_edge, east + reach, north_edge)
    yield _area("box", box, outline, grid, slack)
    triangle = shapely.Polygon(
        [(east - reach, south_edge), (east + reach, north), (east, north_edge)]
    )
    yield _area("triangle", triangle, triangle, grid, slack)
    yield _circle(grid, slack, north, east, reach)
    for name, shape in shapes.items():
        yield _area(name, shape, shape, grid, slack)


def _points(grid: Centres, slack: float, random: np.random.Generator) -> Probe:
    """On the first and last cells, and part of the way from a cell to the next in storage."""
    size = len(grid.latitude)
    at = np.append([0, size - 1], random.integers(size, size=POINTS - 2))
    towards = np.minimum(at + 1, size - 1)
    north = grid.latitude[towards] - grid.latitude[at]
    east = (grid.longitude[towards] - grid.longitude[at] + 180) % 360 - 180
    adjacent = np.hypot(north, east) <= 2 * np.median(np.hypot(north, east))
    share = np.append([0, 0], random.random(POINTS - 2)) * adjacent
    points = np.stack([grid.latitude[at] + share * north, grid.longitude[at] + share * east], 1)

    def misplaced(taken: Ints) -> int:
        if len(taken) != len(points):
            return len(points)
        wrong = 0
        for point, cell in zip(points, taken, strict=True):
            here = Centres(*point)
            chosen = arc(here, Centres(grid.latitude[cell], grid.longitude[cell]))
            band = np.abs(grid.latitude - point[0]) <= chosen + slack
            rivals = arc(here, Centres(grid.latitude[band], grid.longitude[band]))
            wrong += bool(chosen > rivals.min() + 2 * slack)
        return wrong

    return Probe("points", {"type": "position", "points": points.tolist()}, misplaced)


def _circle(grid: Centres, slack: float, north: float, east: float, radius: float) -> Probe:
    beyond = arc(Centres(np.array(north), np.array(east)), grid) - radius
    feature = {"type": "circle", "center": [[north, east]], "radius": radius}
    return _region("circle", feature, beyond <= 0, lambda cells: np.abs(beyond[cells]) <= slack)


def _area(name: str, feature: Any, shape: shapely.Geometry, grid: Centres, slack: float) -> Probe:
    _, south, _, north = shape.bounds
    band = np.flatnonzero((grid.latitude >= south) & (grid.latitude <= north))
    turns = [translate(shape, turn) for turn in (-360, 0, 360)]
    inside = np.zeros(len(grid.latitude), bool)
    for turned in turns:
        shapely.prepare(turned)
        inside[band] |= shapely.intersects_xy(turned, grid.longitude[band], grid.latitude[band])

    def on_edge(cells: Ints) -> Flags:
        points = shapely.points(grid.longitude[cells], grid.latitude[cells])
        # `slack` is an arc, which spans more longitude away from the equator.
        near = slack / np.maximum(np.cos(np.radians(grid.latitude[cells])), 1e-3)
        return np.any([shapely.dwithin(turned.boundary, points, near) for turned in turns], axis=0)

    return _region(name, feature, inside, on_edge)


def _region(name: str, feature: Any, inside: Flags, on_edge: Callable[[Ints], Flags]) -> Probe:
    expected = np.flatnonzero(inside)

    def misplaced(taken: Ints) -> int:
        unordered = int((np.diff(taken) <= 0).sum())
        return unordered + int((~on_edge(np.setxor1d(taken, expected))).sum())

    return Probe(name, feature, misplaced)
