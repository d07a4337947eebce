"""A feature taken apart into its regions."""

from collections.abc import Iterator

import msgspec
import numpy as np

from cubelake.geometry.features import Circles, Polygons, Trajectory
from cubelake.geometry.limits import A_REGION
from cubelake.model.arrays import Floats, Ints, aranges
from cubelake.scheduling.effort import charge

Shape = Polygons | Circles | Trajectory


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
