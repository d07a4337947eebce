"""Layouts for covjsonkit, which keeps only the last coverage at a place, level and member.

Coverages can be twins in that sense: two grids may share a cell, and a field without levels or
members is written with 0 for them. Each twin is given the others' values, so that none is lost.
"""

from functools import cached_property

import numpy as np

from cubelake.frontends.covjson.layout import Arrangement, GridLevel
from cubelake.model.arrays import Floats


class AreaLayout(Arrangement):
    """One coverage holds every level and grid, so only members can be twins."""

    def read(self, name: str, number: str, layer: GridLevel, when: slice) -> Floats:
        if number in ("", "0") and not self.holds(name, number, layer):
            number = "" if number else "0"
        return super().read(name, number, layer, when)


class PointLayout(AreaLayout):
    NAMED_IF_OVERLAPPING = ("gridspec",)

    def read(self, name: str, number: str, layer: GridLevel, when: slice) -> Floats:
        block = super().read(name, number, layer, when)
        for twin in self._at_height[layer.height]:
            if twin != layer:
                columns = self._columns[twin.grid]
                found = np.array([columns.get(place, -1) for place in self._places[layer.grid]])
                theirs = super().read(name, number, twin, when)[:, found]
                block = np.where(np.isnan(block) & (found >= 0), theirs, block)
        return block

    @cached_property
    def _at_height(self) -> dict[float, list[GridLevel]]:
        layers: dict[float, list[GridLevel]] = {}
        for layer in self.layers:
            layers.setdefault(layer.height, []).append(layer)
        return layers

    @cached_property
    def _places(self) -> dict[str, list[tuple[float, float]]]:
        return {
            grid: list(zip(cells.latitude.tolist(), cells.longitude.tolist(), strict=True))
            for grid, cells in self.grids.items()
        }

    @cached_property
    def _columns(self) -> dict[str, dict[tuple[float, float], int]]:
        return {grid: {at: n for n, at in enumerate(own)} for grid, own in self._places.items()}
