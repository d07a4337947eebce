"""One site's summaries so far, folded into what that site holds. No I/O."""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.catalog.records import Owner
from cubelake.catalog.rules.forgetting import forgotten_names, name_hash
from cubelake.catalog.summaries.times import TimeExtent, unpack_members
from cubelake.gateway.federation.summarizing import StreamReach, Summarize, Summary
from cubelake.gateway.runs.access import access_to
from cubelake.model.arrays import Floats
from cubelake.model.field import GRID_STREAM_PREFIX
from cubelake.protocol.api import Access, StreamListing
from cubelake.security.tokens import Projects, is_member


class Heard(msgspec.Struct):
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
