"""A feature taken apart into its regions, and what an even scatter of points says of each."""

from collections.abc import Callable, Iterator

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.geometry.areas import Area
from cubelake.geometry.arrays import merge, owners
from cubelake.geometry.features import Circles, Feature, Points, Polygons, Trajectory
from cubelake.geometry.grids.base import Grid
from cubelake.geometry.limits import A_POINT, A_REGION
from cubelake.geometry.selection import area_of, is_line
from cubelake.geometry.sphere import EARTH_RADIUS, to_degrees, to_vectors
from cubelake.geometry.trajectory import sample_path
from cubelake.model.arrays import Flags, Floats, Ints, aranges, ramps
from cubelake.scheduling.effort import charge

Shape = Polygons | Circles | Trajectory
FINE, COARSE, PROBES = 256, 32, 12  # points across a region
Off = Callable[[Floats, Floats], Flags | None]  # which of these points are off a grid
CROPS = ("boundingbox", "frame")
_APART = 4096.0  # degrees between the spans of two parallels, when they are merged as one line


def region_count(feature: Shape) -> int:
    return len(feature.regions) if isinstance(feature, Polygons) and feature.regions else 1


def part_regions(feature: Shape) -> Ints:
    if not isinstance(feature, Polygons):
        return np.zeros(1, np.int64)
    if feature.regions:
        return integers(feature.part_regions)
    return np.zeros(integers(feature.ring_parts).max() + 1, np.int64)


def each_region(feature: Shape, which: Ints | None = None) -> Iterator[tuple[int, Shape]]:
    """Their numbers and shapes."""
    numbers = range(region_count(feature)) if which is None else which.tolist()
    if not isinstance(feature, Polygons) or not feature.regions:
        yield from ((0, feature) for _ in numbers)
        return
    charge(len(numbers) * A_REGION)
    lengths, parts = integers(feature.ring_lengths), integers(feature.ring_parts)
    starts, regions = lengths.cumsum() - lengths, part_regions(feature)[parts]
    order = regions.argsort(kind="stable")
    bounds = regions[order].searchsorted(np.arange(region_count(feature) + 1))
    for number in numbers:
        rings = order[bounds[number] : bounds[number + 1]]
        own = {
            "packed": feature.coordinates[aranges(starts[rings], lengths[rings])].tobytes(),
            "ring_lengths": lengths[rings].astype(np.int32).tobytes(),
            "ring_parts": parts[rings].astype(np.int32).tobytes(),
        }
        yield number, msgspec.structs.replace(feature, **own, regions=None, part_regions=b"")


def boxes(feature: Polygons) -> tuple[Floats, Floats]:
    """The least and the greatest [latitude, longitude] of each region."""
    lengths, regions = integers(feature.ring_lengths), part_regions(feature)
    regions, rings = regions[integers(feature.ring_parts)], lengths.cumsum() - lengths
    order = regions.argsort(kind="stable")
    starts = regions[order].searchsorted(np.arange(region_count(feature)))
    low, high = (
        best.reduceat(best.reduceat(feature.coordinates, rings)[order], starts)
        for best in (np.minimum, np.maximum)
    )
    return low, high


def integers(packed: bytes) -> Ints:
    return np.frombuffer(packed, np.int32).astype(np.int64)


def shares_on_grid(grid: Grid, feature: Shape, *, fractions: bool = False) -> Floats:
    """Of each region's area, to about a thousandth. It is 1 only if no point is off the grid.

    With `fractions`, a point must also lie on the ground of a cell.
    """
    shares = np.ones(region_count(feature))
    off: Off = grid.beyond_cells if fractions else lambda *at: grid.nearest(*at)[1]
    if grid.spans_the_globe or is_line(feature):
        return shares
    doubtful = None
    if isinstance(feature, Polygons):
        low, high = boxes(feature)
        if not _reach_beyond(off, low.min(axis=0)[None], high.max(axis=0)[None], FINE // 8):
            return shares
        doubtful = np.flatnonzero(_reach_beyond(off, low, high, PROBES))
    for number, shape in each_region(feature, doubtful):
        latitude, longitude, areas = scatter(area_of(shape), FINE if len(shares) < COARSE else 64)
        outside = off(latitude, longitude) if len(areas) else None
        if outside is not None and outside.any():
            shares[number] = _rounded(1 - areas[outside].sum() / areas.sum())
    return shares


def share_on_grid(grid: Grid, feature: Feature) -> float:
    """Of a whole shape. A box only crops a grid, and points are judged one by one."""
    if grid.spans_the_globe or isinstance(feature, Points) or feature.kind in CROPS:
        return 1.0
    if isinstance(feature, Polygons):
        feature = replace(feature, regions=None, part_regions=b"")
    elif isinstance(feature, Trajectory) and is_line(feature):
        outside = grid.nearest(*sample_path(feature, grid.spacing).T)[1]
        return 1.0 if outside is None or not outside.any() else _rounded(1 - outside.mean())
    return float(shares_on_grid(grid, feature)[0])


def _rounded(share: float) -> float:
    return float(np.clip(round(share, 3), 0.001, 0.999))


def centres(feature: Shape) -> tuple[Floats, Floats]:
    """Each region's latitude and longitude, in [0, 360)."""
    middles = []
    for _, shape in each_region(feature):
        vectors, areas = to_vectors(*shape.coordinates.T[:2]), None
        if not is_line(shape) and (points := scatter(area_of(shape), COARSE))[2].any():
            vectors, areas = to_vectors(*points[:2]), points[2]
        middles.append(np.average(vectors, axis=0, weights=areas))
    latitude, longitude = to_degrees(np.array(middles))
    return latitude.round(6) + 0.0, longitude.round(6) % 360


def _reach_beyond(off: Off, low: Floats, high: Floats, across: int) -> Flags:
    """For boxes, by their corners, whether a lattice of points in each finds one off the grid."""
    charge(A_POINT * len(low) * across**2)
    steps = np.indices((across, across)).reshape(2, -1).T / (across - 1)
    outside = off(*(low[:, None] + steps * (high - low)[:, None]).reshape(-1, 2).T)
    assert outside is not None
    return np.any(outside.reshape(len(low), -1), axis=1)


def scatter(area: Area, across: int) -> tuple[Floats, Floats, Floats]:
    """Points inside it, and the m² that each stands for."""
    south, north, west, east = area.bounds()
    south, north = max(south, -90), min(north, 90)
    parallels = south + (np.arange(across) + 0.5) * (north - south) / across
    spans = area.spans(parallels)
    starts, stops = merge(spans.west + spans.row * _APART, spans.east + spans.row * _APART)
    row = np.rint(starts / _APART).astype(np.int64)
    counts = np.ceil((stops - starts - 1e-6) * across / max(east - west, 1e-6)).astype(np.int64)
    charge(A_POINT * int((counts := counts.clip(0)).sum()))
    span = owners(counts)
    step = (stops - starts)[span] / counts[span]
    longitude = (starts - row * _APART)[span] + (ramps(counts) + 0.5) * step
    latitude = parallels[row[span]]
    height = (north - south) / across * np.radians(EARTH_RADIUS) ** 2
    return latitude, longitude, step * np.cos(np.radians(latitude)) * height
