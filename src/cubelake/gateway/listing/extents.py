"""Where on Earth each grid lies. A summary has only a grid's name, so its site is asked once."""

import contextlib
from collections.abc import Mapping

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.errors import BadRequest, Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.reading.gridfiles import GridFiles
from cubelake.geometry import needs_coordinates
from cubelake.geometry.grids.cache import Coordinates
from cubelake.geometry.selection import grids
from cubelake.geometry.sphere import running_on
from cubelake.model.field import GRID_STREAM_PREFIX, GridSpec
from cubelake.protocol.simulations import GLOBE, Box
from cubelake.scheduling.tasks import all_of
from cubelake.scheduling.threads import Threads
from cubelake.transport import Call
from cubelake.transport.server import Handlers

SAMPLED_CELLS = 100_003


class FindExtents(Call[dict[str, Box]]):
    grids: list[str]


class Extents:
    def __init__(
        self, catalog: Replica, routes: Routes, threads: Threads, files: GridFiles
    ) -> None:
        self._catalog, self._routes, self._threads, self._files = catalog, routes, threads, files
        self.known: dict[str, Box] = {}  # by the grid's name, which stands for its cells for good
        self.handlers: Handlers = {FindExtents: self._find}

    async def learn(self, by_site: Mapping[str, set[str]]) -> None:
        async def ask(site: str) -> None:
            if unknown := sorted(by_site[site] - self.known.keys()):
                with contextlib.suppress(Unavailable):
                    found = await self._routes.ask(site, FindExtents(unknown), expected=3.0)
                    self.known = self.known | found  # A thread may be reading the old one.

        await all_of(list(map(ask, by_site)))

    async def _find(self, call: FindExtents, body: memoryview) -> dict[str, Box]:
        """Every reader is shown the outcome, so it uses no grid file that some may not see."""
        view, found = self._catalog.view, {}
        for spec in filter(None, map(view.grids.get, call.grids)):
            if not needs_coordinates(spec):
                found[spec.name] = await self._threads.run(extent_of, spec)
            elif GRID_STREAM_PREFIX + spec.name not in view.narrowed(()).hidden_grid_files:
                with self._catalog.pinned(), contextlib.suppress(Unavailable):
                    if file := await self._files.usable(spec, None, ()):
                        found[spec.name] = await self._threads.run(
                            extent_of, spec, file.coordinates
                        )
        return found


def extent_of(spec: GridSpec, coordinates: Coordinates | None = None) -> Box:
    """To about a cell."""
    try:
        if (grid := grids.get(spec, coordinates)).spans_the_globe:
            return GLOBE
    except BadRequest:
        return GLOBE
    _, latitude, longitude = grid.at(np.linspace(0, spec.size - 1, SAMPLED_CELLS).astype(int))
    longitude, margin = running_on(longitude, 0), grid.spacing / 2
    south, north = np.nanmin(latitude) - margin, np.nanmax(latitude) + margin
    west, east = float(np.nanmin(longitude)) - margin, float(np.nanmax(longitude)) + margin
    if east - west > 350:
        west, east = -180, 180
    else:
        west, east = (west + 180) % 360 - 180, 180 - (180 - east) % 360
    west, south, east, north = np.round([west, max(south, -90), east, min(north, 90)], 3).tolist()
    return west, south, east, north


def overlap(one: Box, other: Box) -> bool:
    def reaches(box: Box, longitude: float) -> bool:
        width = box[2] - box[0]
        return (longitude - box[0]) % 360 <= (width if width >= 0 else width % 360)

    is_level = one[1] <= other[3] and other[1] <= one[3]
    return is_level and (reaches(one, other[0]) or reaches(other, one[0]))
