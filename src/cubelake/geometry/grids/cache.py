"""Builds a grid from its GridSpec, and keeps the recently used ones."""

import threading
from collections import OrderedDict
from collections.abc import Sequence
from typing import Any

from cubelake.errors import BadRequest
from cubelake.geometry.grids.base import Grid
from cubelake.geometry.grids.healpix import healpix_grid
from cubelake.geometry.grids.parallels import parallels_grid
from cubelake.geometry.grids.rotated import RotatedGrid
from cubelake.geometry.grids.scattered import Once
from cubelake.geometry.grids.unstructured import UnstructuredGrid
from cubelake.geometry.limits import MAX_PLACED_CELLS
from cubelake.model.field import GridSpec

# Degrees of latitude and longitude for each cell in storage order, and optionally its area.
Coordinates = Sequence[Any]

_MAX_GRIDS = 64
_SPECTRAL = ("sh", "rotated_sh", "stretched_sh", "stretched_rotated_sh")


def needs_coordinates(grid: GridSpec) -> bool:
    """Whether the messages name a grid file in place of describing their cells."""
    return grid.kind == "unstructured_grid"


class _Entry:
    def __init__(self, spec: GridSpec, coordinates: Coordinates | None) -> None:
        self.spec, self.coordinates = spec, coordinates
        self.grid = Once(lambda: _build(spec, coordinates))
        tabular = "rotated" not in spec.kind and "projection" not in spec.parameters
        self.placed_cells = 0 if tabular and coordinates is None else spec.size

    def serves(self, spec: GridSpec, coordinates: Coordinates | None) -> bool:
        arrays = (list(map(id, given or ())) for given in (coordinates, self.coordinates))
        return (spec is self.spec or spec == self.spec) and next(arrays) == next(arrays)


class GridCache:
    """Bounded in grids, and in cells whose coordinates may be held."""

    def __init__(self) -> None:
        self._entries: OrderedDict[str, _Entry] = OrderedDict()
        self._lock = threading.Lock()

    def get(self, spec: GridSpec, coordinates: Coordinates | None = None) -> Grid:
        if not needs_coordinates(spec):
            coordinates = None
        with self._lock:
            entry = self._entries.get(spec.name)
            if entry is not None and entry.serves(spec, coordinates):
                self._entries.move_to_end(spec.name)
            else:
                self._entries.pop(spec.name, None)
                entry = self._entries[spec.name] = _Entry(spec, coordinates)
                self._evict()
        return entry.grid()

    def _evict(self) -> None:
        while len(self._entries) > _MAX_GRIDS:
            self._entries.popitem(last=False)
        placed = sum(entry.placed_cells for entry in self._entries.values())
        for name, entry in list(self._entries.items())[:-1]:
            if placed > MAX_PLACED_CELLS and entry.placed_cells:
                placed -= self._entries.pop(name).placed_cells


def _build(spec: GridSpec, coordinates: Coordinates | None) -> Grid:
    if spec.kind in _SPECTRAL or not spec.size:
        raise BadRequest(
            f"grid type {spec.kind} holds spectral coefficients, not cells, so nothing can be "
            "extracted from it; download the fields instead"
        )
    if needs_coordinates(spec):
        if coordinates is None:
            known = "".join(f", {name} {value}" for name, value in spec.parameters.items())
            raise BadRequest(
                f"grid {spec.name} (type {spec.kind}{known}) carries no coordinates: "
                "a grid file is needed to extract from it"
            )
        return UnstructuredGrid(spec.size, *coordinates)
    try:
        return described(spec)
    except ValueError as error:
        raise BadRequest(
            f"the cells of grid {spec.name} (type {spec.kind}) cannot be placed: {error}; "
            "download the fields instead"
        ) from error


def described(spec: GridSpec) -> Grid:
    """Raises ValueError, with the cause, if the description does not place the cells."""
    given = spec.parameters
    if not given:
        raise ValueError("there are no coordinates for this grid type")
    # Before any table is made, so that a damaged header cannot ask for a huge one.
    promised = 12 * given.get("nside", 0) ** 2 or given.get("ni", 0) * given.get("nj", 0)
    if ("nside" in given or "ni" in given) and promised != spec.size:
        raise ValueError(f"it describes {promised:,} cells and holds {spec.size:,}")
    if "nside" in given:
        return healpix_grid(given["nside"], given["order"])
    if "projection" in given:
        from cubelake.geometry.grids.projected import ProjectedGrid  # pyproj is slow to import

        return ProjectedGrid(given)
    rows = parallels_grid(given, spec.size)
    if "south_pole" in given:
        return RotatedGrid(rows, given["south_pole"], given["rotation"])
    return rows
