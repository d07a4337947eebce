"""Reductions whose columns are the places of a map, or many regions, and not the stored cells.

The places are numbered in the order in which their cells are stored. A band of them then reads a
stretch of the grid that few other bands touch, and goes through all the stages by itself.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.geometry.arrays import to_ranges
from cubelake.geometry.blending import Blender
from cubelake.geometry.grids.base import FoundCells
from cubelake.geometry.regions.selection import Regions, in_columns, only_within
from cubelake.model.arrays import Floats, Ints, aranges, changes, distinct
from cubelake.model.field import GridSpec, Variable
from cubelake.model.meaning import meaning_of
from cubelake.model.ranges import Segments, count_cells
from cubelake.protocol.answer import Blend, Cells
from cubelake.reductions.cascade import Columns, Ground

LARGE = 1 / 4  # of a band, from which a region goes into the last


class Band(NamedTuple):
    """Some consecutive places. Nodes make them by folding the `ground`, or by blending."""

    ranges: Ints  # of the cells that are read
    ground: Ground | None = None
    blender: Blender | None = None


def ground_of(segments: Segments, areas: Floats, mask: Ints | None) -> tuple[Ints, Ground]:
    """With the ranges that are read. All sites read the same, whatever the mask leaves of them."""
    kept = segments[:0] if mask is None else only_within(segments, mask)
    ranges, own = in_columns(np.concatenate([kept, segments]) if len(kept) else segments)
    return ranges, Ground(count_cells(ranges), areas, own if mask is None else own[: len(kept)])


@dataclass(frozen=True, slots=True)
class Boxes:
    regions: Regions
    bounds: Ints  # the first segment of each box, and the end of the last
    mask: Ints | None = None
    _bands: dict[Columns, Band] = field(default_factory=dict)  # the latest, of each box once

    @classmethod
    def of(cls, regions: Regions, mask: Ints | None = None) -> "Boxes":
        numbers = np.arange(len(regions.areas) + 1)
        return cls(regions, regions.segments["region"].searchsorted(numbers), mask)

    def __len__(self) -> int:
        return len(self.regions.areas)

    def band(self, start: int, stop: int, variable: Variable) -> Band:
        if not (band := self._bands.get((start, stop))):
            own = self.regions.segments[self.bounds[start] : self.bounds[stop]].copy()
            own["region"] -= start
            band = Band(*ground_of(own, self.regions.areas[start:stop], self.mask))
            if sum(end - first for first, end in list(self._bands)) + stop - start > len(self):
                self._bands.clear()
            self._bands[start, stop] = band
        return band


class RegionBands(NamedTuple):
    """Many regions as boxes, so that a call sums only those that it has all the cells of."""

    boxes: Boxes
    order: Ints  # the region that each box is
    edges: list[int]  # of the bands

    @classmethod
    def of(cls, regions: Regions, mask: Ints | None, cells: int, segments: int) -> "RegionBands":
        """Of at most so many cells and segments. The last has all the regions that are large.

        Those may overlap the others, as a basin does its tributaries', and are then read once more.
        """
        every, bounds = regions.segments, Boxes.of(regions).bounds
        counts, before = np.diff(bounds), np.append(0, (every["stop"] - every["start"]).cumsum())
        loads = np.maximum(np.diff(before[bounds]) / cells, counts / segments)
        firsts = np.append(every["start"], 0)[bounds[:-1]]
        order = np.lexsort([firsts, is_large := loads > LARGE])
        own = every[aranges(bounds[order], counts[order])]
        own["region"] = np.arange(len(order)).repeat(counts[order])
        bands = np.where(
            is_large[order], -1, (loads[order].cumsum() / (1 - LARGE)).astype(np.int64)
        )
        filled = np.flatnonzero(counts[order])  # A band needs a cell to read.
        edges = [0, *filled[changes(bands[filled])[1:]].tolist(), len(order)]
        return cls(Boxes.of(Regions(own, regions.areas[order], regions.shares), mask), order, edges)


@dataclass(frozen=True, slots=True)
class Blends:
    index: Ints  # of the cells that the blend's columns are
    blend: Blend
    order: Ints  # the places that are on the grid

    @classmethod
    def of(cls, cells: Cells) -> "Blends":
        assert cells.blend
        nearest = np.frombuffer(cells.blend.nearest, "<i4")
        order = nearest.argsort(kind="stable")[int((nearest < 0).sum()) :]
        return cls(np.frombuffer(cells.index, "<i8"), cells.blend, order)

    def __len__(self) -> int:
        return len(self.order)

    def band(self, start: int, stop: int, variable: Variable) -> Band:
        whole = Blender.of(self.blend, variable, meaning_of(variable).quantity)
        places = self.order[start:stop]
        nearest, corners = whole.nearest[places], whole.corners[places]
        used = distinct(np.append(nearest, corners))
        own = used.searchsorted(nearest), used.searchsorted(corners), whole.weights[places]
        return Band(to_ranges(self.index[used]), blender=Blender(*own, whole.quantity))


def listed(places: FoundCells, target: GridSpec) -> Cells:
    index, latitude, longitude = (column.tobytes() for column in places)
    return Cells(len(places.index), index, latitude, longitude, grid=target)


def columns_of(method: str, places: Cells, order: Ints) -> Cells:
    """Tells the client which column each place is. It can locate a grid's places by itself."""
    columns = np.full(places.count, -1, "<i4")
    columns[order] = np.arange(len(order))
    if places.grid and "n" not in places.grid.parameters:  # Gaussian rows would need an extra.
        places = msgspec.structs.replace(places, latitude=b"", longitude=b"")
    blend = Blend(method, places, columns.tobytes(), b"", b"")
    return Cells(len(order), b"", b"", b"", blend=blend)
