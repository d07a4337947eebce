"""The coordinates of unstructured grids, read from the site's newest grid file and kept."""

import asyncio

import numpy as np

from cubelake import geometry
from cubelake.catalog.log.replica import Replica
from cubelake.config import Settings
from cubelake.errors import BadRequest
from cubelake.flow.threads import Threads
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.reading.planning.plan import Plan, Planner
from cubelake.geometry.grids.cache import Coordinates
from cubelake.geometry.limits import MAX_PLACED_CELLS
from cubelake.grib.grids import gridfields
from cubelake.model.arrays import Buffer
from cubelake.model.field import GridSpec
from cubelake.model.moments import Moments
from cubelake.node.calls import Read
from cubelake.query import parse_request


class GridFiles:
    def __init__(
        self,
        site_name: str,
        catalog: Replica,
        reader: FieldReader,
        settings: Settings,
        threads: Threads,
    ) -> None:
        self._site_name, self._catalog, self._reader = site_name, catalog, reader
        self._settings, self._threads = settings, threads
        self._kept: dict[str, tuple[int, Coordinates]] = {}  # with its version, oldest use first
        self._reading = asyncio.Lock()

    async def coordinates(self, grid: GridSpec) -> Coordinates | None:
        """None for a grid that its messages describe. The catalog must be pinned."""
        if not geometry.needs_coordinates(grid):
            return None
        selector = gridfields.selector(grid.name)
        version = self._newest_version(selector)
        if version < 0:
            known = ", ".join(f"{name} {value}" for name, value in grid.parameters.items())
            raise BadRequest(
                f"{self._site_name} has no grid file for the unstructured grid {grid.name}"
                f" ({known}); add it with `cubelake ingest --grid FILE`"
            )
        if self._kept.get(grid.name, (-1,))[0] < version:
            async with self._reading:
                if self._kept.get(grid.name, (-1,))[0] < version:
                    plan = self._plan(selector | {"step": str(version)})
                    self._kept[grid.name] = version, await self._read(plan, grid)
        self._kept[grid.name] = newest = self._kept.pop(grid.name)
        for name in list(self._kept)[:-1]:
            if sum(len(columns[0]) for _, columns in self._kept.values()) > MAX_PLACED_CELLS:
                del self._kept[name]
        return newest[1]

    def _newest_version(self, selector: dict[str, str]) -> int:
        leads = [
            Moments.unpack(own).lead[-1]
            for own in self._plan(selector).site_result.timelines
            if own
        ]
        return int(max(leads)) // 3600 if leads else -1

    def _plan(self, selector: dict[str, str]) -> Plan:
        return Planner(
            self._catalog.view, self._site_name, parse_request(selector), self._settings.most_fields
        ).plan()

    async def _read(self, plan: Plan, grid: GridSpec) -> Coordinates:
        fanout = self._reader.fanout(Read("messages", b""), grid.size * 2e-8, bulk=True)
        messages: list[Buffer] = []
        for reply in (await fanout.read(plan.slices[grid.name])).insist().replies:
            lengths = np.frombuffer(b"".join(tile.lengths for tile in reply.value.tiles), "<i8")
            messages += [
                reply.body[end - n : end] for n, end in zip(lengths, lengths.cumsum(), strict=True)
            ]
        return await self._threads.run(gridfields.from_fields, messages)
