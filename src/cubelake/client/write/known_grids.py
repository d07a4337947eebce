"""Chooses a grid's name where that depends on what the site holds already."""

from collections.abc import Mapping

import numpy as np

from cubelake import grib
from cubelake.client.cf.grids import Grid, listed
from cubelake.client.write.grids import GridStore, gridspec_of
from cubelake.grib.grids import gridfields
from cubelake.model.arrays import Floats

_SAME_AREA = 0.01  # Bounds in float32 give the areas of small cells no better.


class KnownGrids:
    """Serves one upload. A model stays on the grid that it has fields on, so no series splits."""

    def __init__(self, lake: GridStore, site: str) -> None:
        self._lake, self._site = lake, site
        self._areas: dict[str, list[Floats]] = {}  # in each version of each grid's file

    def choose(self, grid: Grid, model: Mapping[str, str]) -> Grid:
        """`model` has the keys that name it."""
        if grid.rounded_keys and self._has_fields(model, gridspec_of(grid.rounded_keys)):
            return grid._replace(keys=grid.rounded_keys)
        if not grid.may_share_file:
            return grid
        name, areas = gridspec_of(grid.keys), grid.columns[2]
        if name not in self._areas:
            self._areas[name] = self._saved_areas(name) or [areas]
        if any(np.allclose(own, areas, _SAME_AREA, 1) for own in self._areas[name]):
            return grid
        if self._has_fields(model, name):
            return grid
        return listed(grid.dimensions, *grid.columns, by_areas=True)._replace(placed=grid.placed)

    def _has_fields(self, model: Mapping[str, str], name: str) -> bool:
        return any(self._lake.keys({**model, "gridspec": name, "site": self._site}))

    def _saved_areas(self, name: str) -> list[Floats]:
        """A file without areas gives zeros."""
        selector, found = gridfields.selector(name) | {"site": self._site}, []
        for version in {key["step"] for key in self._lake.keys(selector)}:
            messages = self._lake.download(selector | {"param": "all", "step": version})
            latitude, _, *areas = gridfields.from_fields(grib.scan(messages))
            found.append(areas[0] if areas else np.zeros_like(latitude))
        return found
