"""One site's summaries so far, folded into what it holds, and searches in that. No I/O."""

import asyncio
import functools
import math
import zlib

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.catalog.records import Owner
from cubelake.catalog.rules.forgetting import forgotten_names, name_hash
from cubelake.catalog.summaries.listing import TimeExtent, unpack_members
from cubelake.gateway.federation.summarizing import StreamReach, Summarize, Summary
from cubelake.gateway.runs.access import access_to
from cubelake.model.arrays import Floats
from cubelake.model.calendars import Calendar
from cubelake.model.field import GRID_STREAM_PREFIX
from cubelake.protocol.api import Access, LastKnownVariable, StreamListing
from cubelake.query import Request, Schedule, VariableIndex
from cubelake.security.tokens import Projects, is_member

Variables = dict[int, LastKnownVariable]  # by their numbers at the site
_decode_page = msgspec.msgpack.Decoder(Variables).decode


class Heard(msgspec.Struct):
    """One site's summaries so far, folded into what that site holds. No I/O."""

    generation: int = 0
    index: int = 0
    forgotten: int = 0
    when: float | None = None
    unfinished: bool = False  # it stopped part of the way to the site's head
    streams: dict[str, StreamListing] = {}
    members: dict[str, bytes] = {}
    last_known: dict[int, bytes] = {}
    extents: dict[str, list[TimeExtent]] = {}
    simulation_of: dict[str, str] = {}
    wholes: dict[str, StreamListing] = {}
    projects: dict[str, Owner] = {}
    reaches: dict[str, StreamReach] = {}
    pages_taken: int = 0  # It rises whenever `last_known` changes.
    own_entry: int = 0  # that the hearing site's catalog had come to when it last asked
    has_projects: bool = False  # as in Summary

    def take(self, call: Summarize, summary: Summary) -> None:
        if summary.generation not in (self.generation, call.generation):
            # It starts from the beginning, and a rescued catalog may lack what the last one had.
            self.generation, self.index, self.reaches = summary.generation, 0, {}
            self.pages_taken += 1
            self.streams, self.members, self.last_known, self.extents = {}, {}, {}, {}
            self.forgotten, self.simulation_of, self.wholes, self.projects = 0, {}, {}, {}
        if summary.generation == self.generation and summary.index >= self.index:
            self.index, self.unfinished = summary.index, summary.more
            start = call.forgotten if call.generation == summary.generation else 0
            self._forget(summary.forgotten[self.forgotten - start :])
            self.streams |= {stream.name: stream for stream in summary.streams}
            self.simulation_of |= summary.simulation_of
            for stream in summary.streams:  # One that was saved in doubt may turn out to be open.
                self.projects.pop(stream.name, None)
            self.projects |= summary.projects
            self.has_projects = summary.has_projects
            self.wholes |= {whole.name: whole for whole in summary.wholes}
            self.members |= summary.members
            self.extents |= {s.name: summary.extents.get(s.name, []) for s in summary.streams}
            self.last_known |= summary.last_known
            self.reaches |= summary.reaches
            self.pages_taken += len(summary.last_known)

    def _forget(self, traces: bytes) -> None:
        if traces:
            self.forgotten += len(traces)
            gone = forgotten_names(traces)
            for name in [name for name in self.streams if name_hash(name) in gone]:
                del self.streams[name], self.members[name], self.extents[name]
                self.simulation_of.pop(name, None)
                self.projects.pop(name, None)
                self.reaches.pop(name, None)
            kept = set(self.simulation_of.values())
            self.wholes = {name: one for name, one in self.wholes.items() if name in kept}

    def hidden_from(self, projects: Projects) -> set[str]:
        """The names of the streams that a reader in these projects may not see."""
        closed = ((name, owner) for name, owner in self.projects.items() if not owner.published)
        hidden = {name for name, owner in closed if not is_member(projects, owner.project)}
        is_guarded = hidden or (self.has_projects and projects is not None)
        return hidden | self._grid_files_behind(hidden) if is_guarded else hidden

    def _grid_files_behind(self, hidden: set[str]) -> set[str]:
        """The streams of the grid files that place none but these streams."""
        files = {name for name in self.streams if name.startswith(GRID_STREAM_PREFIX)}
        shown = {
            GRID_STREAM_PREFIX + grid
            for name in (self.streams.keys() - hidden - files if files else ())
            for grid in self.streams[name].keys.get("gridspec", ())
        }
        return {name for name in files if self.simulation_of.get(name, name) not in shown}

    def last_bases(self, numbers: list[int]) -> Floats:
        """The latest base that each variable may be live at, or minus infinity if there is none."""
        by_schema: dict[bytes, float] = {}
        for name in (name for name, stream in self.streams.items() if stream.steps):
            reach = self.reaches.get(name)
            last = reach.live[1][0] if reach and reach.live else math.inf
            by_schema[self.members[name]] = max(last, by_schema.get(self.members[name], last))
        lasts = np.full(len(numbers), -math.inf)
        for members, last in by_schema.items():
            held = np.isin(numbers, unpack_members(members))
            lasts[held] = np.maximum(lasts[held], last)
        return lasts

    def as_users_see(self, projects: Projects) -> list[StreamListing]:
        shown = self.streams.keys() - self.hidden_from(projects)
        names = sorted({self.simulation_of.get(name, name) for name in shown})
        listed = (self.wholes.get(name) or self.streams[name] for name in names)
        access, no_project = self.access(projects), Access()
        return [replace(one, access=access.get(one.name, no_project)) for one in listed]

    def access(self, projects: Projects) -> dict[str, Access]:
        """Of each simulation that has a project."""
        owners = self.projects.items()
        return {self.simulation_of.get(n, n): access_to(owner, projects) for n, owner in owners}


def read_page(page: bytes) -> Variables:
    return _decode_page(zlib.decompress(page))


class SummarySearch:
    """Its index is large, and so is built only when a site is silent."""

    def __init__(self, heard: Heard) -> None:
        self.heard = heard
        self._pages_taken = -1
        self._index: asyncio.Future[tuple[VariableIndex, Variables]]

    async def known(self, request: Request, projects: Projects) -> Variables:
        heard = self.heard
        if self._pages_taken != heard.pages_taken:
            work = asyncio.to_thread(_index_of, list(heard.last_known.values()))
            self._pages_taken, self._index = heard.pages_taken, asyncio.ensure_future(work)
        index, last_known = await asyncio.shield(self._index)
        schemas = {heard.members[stream] for stream in heard.hidden_from(projects)}
        hidden = {number for members in schemas for number in unpack_members(members).tolist()}
        # A variable can come in an earlier reply than the stream that would hide it.
        known = (
            {n for own in set(heard.members.values()) for n in unpack_members(own).tolist()}
            if heard.unfinished
            else last_known
        )
        return {n: last_known[n] for n in index.match(request) if n in known and n not in hidden}

    async def live(self, request: Request, projects: Projects) -> list[LastKnownVariable]:
        """Those that had live steps. Their schedules go on to the last of those.

        A site tells a growing run's schedule only now and then, but its last step at once.
        """

        @functools.cache
        def lengthened(cadence: bytes, last: float, calendar: Calendar) -> bytes:
            schedule, asked = Schedule.unpack(cadence), next(request.in_each([calendar]), None)
            last = max(schedule.last, min(last, asked.base_bounds()[1])) if asked else schedule.last
            return cadence if schedule.empty else replace(schedule, last=int(last)).pack()

        found = await self.known(request, projects)
        lasts = self.heard.last_bases(list(found)).tolist() if found else []
        return [
            LastKnownVariable(one.variable, lengthened(one.cadence, last, one.variable.calendar))
            for one, last in zip(found.values(), lasts, strict=True)
            if last > -math.inf
        ]


def _index_of(pages: list[bytes]) -> tuple[VariableIndex, Variables]:
    index = VariableIndex()
    last_known = {
        number: LastKnownVariable(seen.variable.with_shared_texts(), seen.cadence)
        for page in pages
        for number, seen in read_page(page).items()
    }
    index.add_all({number: seen.variable for number, seen in last_known.items()})
    return index, last_known
