"""The coordinates of unstructured grids, read from a snapshot's newest grid file and kept."""

import asyncio
import contextlib
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from cubelake import geometry
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.errors import BadRequest, Unavailable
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
from cubelake.query.completeness.gaps import LOST
from cubelake.scheduling.threads import Threads


class GridFileLost(Unavailable):
    """Its disks may return, or it may be sent again."""


class GridFile(NamedTuple):
    coordinates: Coordinates
    step: int  # in hours, which numbers its version
    digest: str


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
        self._kept: dict[bytes, GridFile] = {}  # by where its fields lie, oldest use first
        self._reading = asyncio.Lock()

    async def find(
        self, grid: GridSpec, as_of: int | None, simulations: Iterable[str]
    ) -> GridFile | None:
        """For fields of these default names. None for a grid that its messages describe.

        The catalog must be pinned.
        """
        if not geometry.needs_coordinates(grid):
            return None
        view = self._catalog.view  # A snapshot from before the first file gets today's.
        newest = self._newest(view.narrowed(as_of=as_of), grid) or self._newest(view, grid)
        if not newest:
            known = ", ".join(f"{name} {value}" for name, value in grid.parameters.items())
            raise BadRequest(
                f"{self._site_name} has no grid file for the unstructured grid {grid.name}"
                f" ({known}); add it with `cubelake ingest --grid FILE`"
            )
        lead, plan = newest
        self._require_accepted(grid, lead, simulations)
        place = plan.slices[grid.name].tobytes()
        if place not in self._kept:
            async with self._reading:
                if place not in self._kept:
                    self._kept[place] = await self._read(plan, grid, lead // 3600)
        self._kept[place] = found = self._kept.pop(place)
        for other in list(self._kept)[:-1]:
            if sum(len(own.coordinates[0]) for own in self._kept.values()) > MAX_PLACED_CELLS:
                del self._kept[other]
        return found

    async def usable(
        self, grid: GridSpec, as_of: int | None, simulations: Iterable[str]
    ) -> GridFile | None:
        """As `find`, but None if the site has no file for them, or has lost it."""
        with contextlib.suppress(BadRequest, GridFileLost):
            return await self.find(grid, as_of, simulations)
        return None

    def _require_accepted(self, grid: GridSpec, lead: int, simulations: Iterable[str]) -> None:
        """Someone outside a project may have given the file before the project's fields came."""
        view, stream = self._catalog.view, gridfields.stream_of(grid.name)
        accepting = view.projects_accepting(gridfields.version_name(stream, lead))
        if accepting is None or not view.has_projects:
            return
        others = {view.project_by_keys(name) or "" for name in simulations} - {"", *accepting}
        if others and (others := others & view.projects_placed_by(stream)):
            raise BadRequest(
                f"{self._site_name}'s grid file for {grid.name} was given by someone outside the"
                f" project {min(others)}. A member or an admin must send it too, or replace it:"
                " `cubelake ingest --grid FILE`"
            )

    def _newest(self, view: View, grid: GridSpec) -> tuple[int, Plan] | None:
        """The lead that numbers the version, and where its fields lie."""
        selector = gridfields.selector(grid.name)
        timelines = self._plan(view, selector).site_result.timelines
        leads = {int(lead) for own in timelines if own for lead in Moments.unpack(own).lead}
        for lead in sorted(leads, reverse=True):  # Withdrawn versions are among them.
            plan = self._plan(view, selector | {"step": str(lead // 3600)})
            if grid.name in plan.slices:
                return lead, plan
        return None

    def _plan(self, view: View, selector: dict[str, str]) -> Plan:
        request = parse_request(selector)
        return Planner(view, self._site_name, request, self._settings.most_fields).plan()

    async def _read(self, plan: Plan, grid: GridSpec, step: int) -> GridFile:
        fanout = self._reader.fanout(Read("messages", b""), grid.size * 2e-8, bulk=True)
        messages: list[Buffer] = []
        fetched = (await fanout.read(plan.slices[grid.name])).insist(LOST)
        if fetched.gaps:
            raise GridFileLost(
                f"{self._site_name} has lost its grid file for {grid.name}: send it again with"
                " `cubelake ingest --grid FILE`"
            )
        for reply in fetched.replies:
            lengths = np.frombuffer(b"".join(tile.lengths for tile in reply.value.tiles), "<i8")
            messages += [
                reply.body[end - n : end] for n, end in zip(lengths, lengths.cumsum(), strict=True)
            ]
        columns = await self._threads.run(gridfields.from_fields, messages)
        return GridFile(columns, step, await self._threads.run(gridfields.digest_of, columns))
