"""Compares the site's grid files with another site's, and with a writer's cell areas."""

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AcceptGridFile
from cubelake.errors import BadRequest, Conflict
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.reading.gridfiles import GridFile, GridFiles
from cubelake.grib.grids.gridfields import stream_of, version_name
from cubelake.model.field import GridSpec
from cubelake.protocol.areas import OwnAreas, sampled, weigh_otherwise
from cubelake.transport import Call
from cubelake.transport.server import Handlers


class DigestGridFile(Call[str | None]):
    """Asks for the digest of the site's newest file for the grid, or None if it has none."""

    grid: GridSpec
    runs: list[str] = []  # by their default names. Their projects must have accepted the file.


class GridFileComparer:
    def __init__(self, catalog: Replica, routes: Routes, files: GridFiles) -> None:
        self._catalog, self._routes, self._files = catalog, routes, files
        self.handlers: Handlers = {DigestGridFile: self._digest}

    async def adopt(self, site: str, grid: GridSpec, project: str) -> bool:
        """Lets the project use this site's file for the grid. False if it has none, or has lost it.

        Raises Conflict if that site's differs.
        """
        call, here = DigestGridFile(grid), self._routes.here
        if not (own := await self._find(call)):
            return False
        if (theirs := await self._routes.ask(site, call, expected=2.0)) not in (None, own.digest):
            raise Conflict(
                f"{here} has another grid file for {grid.name} than {site}, and would place the"
                " copy's cells elsewhere. Give both the same one, with `cubelake ingest --grid FILE"
                " --replace-grid`"
            )
        version = version_name(stream_of(grid.name), own.step * 3600)
        accepting = self._catalog.view.projects_accepting(version)
        if theirs and project and accepting is not None and project not in accepting:
            await self._catalog.propose(AcceptGridFile(version, [project]))
        return True

    async def has_other_areas(self, own: OwnAreas) -> bool:
        """It answers for a hidden file too, which a writer gets by saving a field on its grid."""
        with self._catalog.pinned():
            await self._catalog.current()
            grid = self._catalog.view.grids.get(own.gridspec)
            try:
                file = grid and await self._files.find(grid, None, ())
            except BadRequest:  # It has no file.
                return False
        if not file or len(file.coordinates) < 3:
            return False
        saved = sampled(file.coordinates[2])
        return len(saved) != len(own.areas) or weigh_otherwise(np.array(own.areas), saved)

    async def _digest(self, call: DigestGridFile, body: memoryview) -> str | None:
        return file.digest if (file := await self._find(call)) else None

    async def _find(self, call: DigestGridFile) -> GridFile | None:
        with self._catalog.pinned():
            await self._catalog.current()
            return await self._files.usable(call.grid, None, call.runs)
