"""Reductions whose columns are the places of a map, which are made from the stored cells here.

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
from cubelake.geometry.regions.selection import Regions, in_columns
from cubelake.model.arrays import Ints, distinct
from cubelake.model.field import GridSpec, Variable
from cubelake.model.meaning import meaning_of
from cubelake.model.ranges import count_cells
from cubelake.protocol.answer import Blend, Cells
from cubelake.reductions.cascade import Ground


class Band(NamedTuple):
    """Some consecutive places. Nodes fold the boxes of `ground`, and a gateway blends."""

    ranges: Ints  # of the cells that are read
    ground: Ground | None = None
    blender: Blender | None = None


@dataclass(frozen=True, slots=True)
class Boxes:
    regions: Regions
    bounds: Ints  # the first segment of each box, and the end of the last
    _bands: dict[tuple[int, int], Band] = field(
        default_factory=dict
    )  # the latest, of each box once

    @classmethod
    def of(cls, regions: Regions) -> "Boxes":
        numbers = np.arange(len(regions.areas) + 1)
        return cls(regions, regions.segments["region"].searchsorted(numbers))

    def __len__(self) -> int:
        return len(self.regions.areas)

    def band(self, start: int, stop: int, variable: Variable) -> Band:
        if not (band := self._bands.get((start, stop))):
            ranges, own = in_columns(self.regions.segments[self.bounds[start] : self.bounds[stop]])
            own["region"] -= start
            band = Band(ranges, Ground(count_cells(ranges), self.regions.areas[start:stop], own))
            if sum(end - first for first, end in list(self._bands)) + stop - start > len(self):
                self._bands.clear()
            self._bands[start, stop] = band
        return band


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
