"""Makes sure that a copy's cells lie where those of its original do."""

from cubelake.catalog.log.replica import Replica
from cubelake.errors import BadRequest, Conflict
from cubelake.gateway.other_sites.routes import Routes
from cubelake.gateway.reading.gridfiles import GridFiles
from cubelake.model.field import GridSpec
from cubelake.transport import Call
from cubelake.transport.server import Handlers


class DigestGridFile(Call[str | None]):
    """Asks for the digest of the site's newest file for the grid, or None if it has none."""

    grid: GridSpec


class GridFileComparer:
    def __init__(self, catalog: Replica, routes: Routes, files: GridFiles) -> None:
        self._catalog, self._routes, self._files = catalog, routes, files
        self.handlers: Handlers = {DigestGridFile: self._digest}

    async def has_alike(self, site: str, grid: GridSpec) -> bool:
        """Whether this site has a file for the grid. Raises Conflict if that site's differs."""
        call, here = DigestGridFile(grid), self._routes.here
        if not (own := await self._routes.ask(here, call, expected=2.0)):
            return False
        if await self._routes.ask(site, call, expected=2.0) not in (None, own):
            raise Conflict(
                f"{here} has another grid file for {grid.name} than {site}, and would place the"
                " copy's cells elsewhere. Give both the same one, with `cubelake ingest --grid FILE"
                " --replace-grid`"
            )
        return True

    async def _digest(self, call: DigestGridFile, body: memoryview) -> str | None:
        with self._catalog.pinned():
            await self._catalog.current()
            try:
                file = await self._files.find(call.grid, None, ())
            except BadRequest:
                return None
        return file.digest if file else None
