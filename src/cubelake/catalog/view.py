"""The one way to read the catalog. Its tables and indexes are known only inside this folder."""

import copy
import itertools
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.records import MoveCursor, NoteRivals, Owner, Restart
from cubelake.catalog.rules import filling, forgetting, scheduling
from cubelake.catalog.simulations import changes, cursors, hiding, numbering, projects, recording
from cubelake.catalog.simulations.bookmarks import CursorPart
from cubelake.catalog.simulations.changes import Change, WholeLog
from cubelake.catalog.simulations.stamps import Stamps
from cubelake.catalog.state.indexed import Saved, State, Streams
from cubelake.catalog.state.stream import EXPIRED, Stream
from cubelake.catalog.state.tables import VARIABLES_A_PAGE, Known, Restarted, SimulationRow
from cubelake.catalog.storage_view import StorageView
from cubelake.geometry import needs_coordinates
from cubelake.grib.naming.streams import simulation_name
from cubelake.model.arrays import Ints
from cubelake.model.field import GRID_STREAM_PREFIX, GridSpec, Identity, Variable
from cubelake.model.moments import Moment, Moments
from cubelake.query import Request
from cubelake.simulations.record import RunName, RunRecord


class Match(NamedTuple):
    number: int
    known: Known
    streams: Streams  # equal ones are mostly one object


class View(StorageView):
    """What the site holds. `Replica.sync` gives one that misses nothing acknowledged."""

    def __init__(self, state: State) -> None:
        super().__init__(state)
        self.as_of: int | None = None  # the last entry that counts, for `match` and `locate`
        self._projects: Collection[str] | None = None
        self.whole = self  # the view that it was narrowed from

    def narrowed(
        self, member_of: Collection[str] | None = None, as_of: int | None = None
    ) -> "View":
        """The view of a reader in only these projects, or as of an earlier entry."""
        view = copy.copy(self)
        view._projects, view.as_of = member_of, as_of
        return view

    @property
    def numbers(self) -> Mapping[Identity, int]:
        """The number of each variable."""
        return self._state.numbers

    @property
    def grids(self) -> Mapping[str, GridSpec]:
        return self._tables.grids

    @property
    def revoked(self) -> Mapping[str, float]:
        return self._tables.revoked

    @property
    def unread(self) -> Mapping[str, tuple[int, int]]:
        """The streams whose fields an older release named. See revising.py."""
        return self._tables.unread

    def needs_defining(self, variable: Identity) -> bool:
        number = self._state.numbers.get(variable)
        return number is None or number in self._tables.outdated

    def mark(self, index: int | None = None) -> Mark:
        return self._state.mark(self.as_of if index is None else index)

    def has_passed(self, mark: Mark) -> bool:
        return self._state.has_passed(mark)

    # Fields

    def variable(self, number: int) -> Variable:
        return self._tables.variables[number].variable

    def cadence(self, number: int) -> bytes:
        return self._tables.variables[number].cadence

    def match(self, request: Request) -> list[Match]:
        """The variables that its keys select, whatever its times."""
        knowns, streams = self._tables.variables, self._state.streams_of
        found = [Match(n, knowns[n], streams[n]) for n in self._state.searchable.match(request)]
        return found if self.as_of is None and not self.closed else self._narrow(found)

    def values_of(self, key: str) -> tuple[str, ...]:
        """The stored values of a key, including those that the reader may not see."""
        return self._state.searchable.values_of(key)

    def version_of(self, variables: list[int]) -> object:
        """A value that stays equal while `match` and `alternatives` would give the same again."""
        knowns, streams = self._tables.variables.__getitem__, self._state.streams_of.__getitem__
        edition = self._state.searchable.edition + self._state.projects_changed
        return edition, list(map(knowns, variables)), list(map(streams, variables))

    def alternatives(self, request: Request) -> dict[str, list[str]]:
        hidden = projects.variables_behind(self._state, self.closed) if self.closed else frozenset()
        return self._state.searchable.alternatives(request, hidden)

    def locate(self, variable: int, moment: Moment) -> Saved | None:
        saved = self._state.locate(variable, moment, self.as_of)
        return saved if saved and self.may_see(saved.stream.source) else None

    def saved_by(self, upload: int, variable: int, moment: Moment) -> tuple[str, int] | None:
        """The stream and sequence in which a recent upload saved a key, even if it has gone."""
        for name, first, last in self._tables.uploads.get(upload, ()):
            stream = self.stream(name)
            sequence = stream.find(moment) if stream and stream.roster.seat(variable) else None
            if sequence and first <= sequence <= last:
                return name, sequence
        return None

    def is_mixable(self, step: str) -> bool:
        """Whether the step was last made of parts that may be of two jobs."""
        return step in self._tables.mixable

    # Simulations

    def record(self, run: RunName) -> RunRecord:
        """The site's copy of a simulation's record, as it is now. It is empty if there is none."""
        return recording.record_of(self._tables, run)

    def records_changed_since(self, index: int) -> list[RunName]:
        changed = self._tables.runs_changed
        return list(itertools.takewhile(lambda run: changed[run] > index, reversed(changed)))

    def may_see(self, simulation: str) -> bool:
        if self._projects is None or not (known := self._tables.simulations.get(simulation)):
            return True
        return not known.project or known.published or known.project in self._projects

    def simulation(self, name: str) -> SimulationRow | None:
        """The name of a side stream, which format 1 showed, gives that stream alone."""
        if simulation := self._tables.simulations.get(name):
            return simulation if self.may_see(name) else None
        stream = self._tables.streams.get(name)
        return numbering.of_one_stream(stream) if stream and self.may_see(stream.source) else None

    def select(self, request: Request) -> list[str]:
        """The simulations that have a variable which its keys select."""
        groups = {id(match.streams): match.streams for match in self.match(request)}
        allowed = (s for group in groups.values() for s in group if is_asked(request, s))
        return sorted({stream.source for stream in allowed})

    def streams_in(self, simulation: SimulationRow) -> list[Stream]:
        return numbering.streams_of(self._tables, simulation)

    def streams_by_default_name(self, name: str) -> list[Stream]:
        """The streams with variables whose keys give that name, apart from any run's time."""
        return [s for s in self._state.by_default_name.get(name, ()) if self.may_see(s.source)]

    def is_terminated(self, name: str) -> bool:
        simulation = self.simulation(name)
        return simulation is not None and numbering.is_terminated(self._tables, simulation)

    def last_change(self, name: str) -> int:
        """The number of a simulation's last change, or 0 if the site has never had it."""
        if simulation := self.simulation(name):
            return simulation.last
        hidden = name in self._tables.simulations or name in self._tables.streams
        return 0 if hidden else forgetting.forgotten_steps(self._tables, name)

    def changes(self, name: str, numbers: Ints) -> list[Change]:
        return changes.read(self._tables, self._logged(name), numbers)

    def last_withdrawal(self, name: str) -> int:
        return changes.last_withdrawal(self._logged(name))

    def whole_log(self, name: str) -> WholeLog:
        return WholeLog(self._tables, self._logged(name))

    def _logged(self, name: str) -> SimulationRow:
        return self.simulation(name) or SimulationRow(name, last=self.last_change(name))

    def stamps(self, name: str) -> Stamps:
        return Stamps(simulation.stamps if (simulation := self.simulation(name)) else b"")

    def last_of_series(
        self, variables: Sequence[Variable], first: Moment, last: tuple[float, float]
    ) -> list[Moment | None]:
        """Each variable's latest readable moment within those bounds, on whatever grid."""
        numbers, knowns = self._state.numbers, self._tables.variables
        names = {simulation_name(variable) for variable in variables}
        streams = (stream for name in names for stream in self.streams_by_default_name(name))
        rosters = {s.roster for s in streams if first <= s.ends and s.begins <= last}
        held = {number for roster in rosters for number in roster.variables.tolist()}
        grids = sorted({knowns[number].variable.key["gridspec"] for number in held})
        series = [
            [numbers.get(replace(own, key=own.key | {"gridspec": grid}).identity) for grid in grids]
            for own in variables
        ]
        asked = sorted(held.intersection(number for own in series for number in own))
        latest = self._last_readable(asked, first, last)
        return [max((latest[n] for n in own if n in latest), default=None) for own in series]

    def _last_readable(
        self, variables: Iterable[int], first: Moment, last: tuple[float, float]
    ) -> dict[int, Moment]:
        """The latest readable moment within those bounds, of each variable that has one."""
        knowns, found = self._tables.variables, dict[int, Moment]()
        reaching = [n for n in variables if (latest := knowns[n].latest) and latest >= first]
        for stream in self.streams_holding(reaching):
            steps = stream.steps_between(first, last)
            for alike in stream.alike(reaching if len(steps) else ()):
                if len(readable := stream.readable(alike[0], steps)):
                    moment = stream.moment(int(readable[-1]))
                    found |= {number: max(moment, found.get(number, moment)) for number in alike}
        return found

    # Projects. But for `closed`, these are the same for every reader.

    @property
    def closed(self) -> frozenset[str]:
        """The projects with simulations that this reader may not see."""
        if self._projects is None:
            return frozenset()
        return frozenset(self._state.unpublished).difference(self._projects)

    @property
    def has_projects(self) -> bool:
        return bool(self._state.by_project)

    @property
    def quotas(self) -> Mapping[str, int]:
        return self._tables.quotas

    def count_by_project(self) -> dict[str, int]:
        """How many simulations each project has."""
        return {project: len(names) for project, names in self._state.by_project.items()}

    def owner_by_name(self, stream: str) -> Owner | None:
        return projects.owner_by_name(self._tables, stream)

    def project_by_keys(self, default_name: str) -> str | None:
        return projects.project_by_keys(self._state, default_name)

    def projects_accepting(self, grid_file_version: str) -> tuple[str, ...] | None:
        """None if all do."""
        return self._tables.grid_files.get(grid_file_version)

    def projects_placed_by(self, source: str) -> set[str]:
        """If that is a grid file, saved or not: the projects that have live fields on its grid."""
        name = source.removeprefix(GRID_STREAM_PREFIX)
        grid = self._tables.grids.get(name) if name != source else None
        if not (grid and needs_coordinates(grid)):
            return set()
        knowns = enumerate(self._tables.variables)
        on_it = [number for number, one in knowns if one.variable.key.get("gridspec") == name]
        sources = (one.source for one in self.streams_holding(on_it) if one.live_fields)
        return {self._tables.simulations[source].project for source in sources}

    def use_of(self, project: str) -> int:
        return projects.use(self._state, project)

    def has_quota_for(self, project: str, more: int) -> bool:
        return projects.has_room(self._state, project, more)

    # Filling up

    def live_bytes(self) -> int:
        return sum(self._tables.streams[name].live_bytes for name in self._state.live_streams)

    def intake(self, now: float) -> float:
        return sum(filling.rates(self._tables, now).values())

    def full_at(self, now: float, room: float) -> float | None:
        return filling.full_at(self._state, now, room)

    # Other sites

    @property
    def restarts(self) -> Sequence[Restarted]:
        """The restarts of every site, in the order in which this one applied them."""
        return self._tables.restarts

    def restarts_of(self, default_name: str, project: str | None = None) -> list[Restarted]:
        known = self._state.restarts_of.get(default_name, [])
        known = known if project is None else [r for r in known if r.restart.project == project]
        return [one for one in known if self.as_of is None or one.entry <= self.as_of]

    def knows_of(self, restart: Restart) -> bool:
        return hiding.is_known(self._state, restart)

    def is_written_at(self, default_name: str, site: str) -> bool:
        return (default_name, site) in self._tables.writers

    @property
    def rivals(self) -> Mapping[tuple[str, str], bytes]:
        """By default name and site, the packed moments at which that site has other bytes."""
        return self._tables.rivals

    def has_noted(self, rivals: NoteRivals) -> bool:
        noted = Moments.unpack(self._tables.rivals.get((rivals.name, rivals.site), b""))
        return bool(np.isin(Moments.unpack(rivals.found).sortable(), noted.sortable()).all())

    # Streams

    def stream(self, name: str) -> Stream | None:
        return self._tables.streams.get(name)

    def streams_of(self, variable: int) -> Streams:
        return self._state.streams_of[variable]

    def streams_holding(self, variables: Iterable[int]) -> list[Stream]:
        return self._state.streams_holding(variables)

    def count_streams(self) -> int:
        """How many simulations the reader may see."""
        hidden = sum(len(self._state.unpublished[project]) for project in self.closed)
        return len(self._tables.simulations or self._tables.streams) - hidden

    def count_live_steps(self) -> int:
        streams = map(self._tables.streams.__getitem__, self._state.live_streams)
        shown = (s for s in streams if self.may_see(s.source)) if self.closed else streams
        expiries = np.frombuffer(b"".join(stream.expiries for stream in shown), "<f8")
        return int(np.count_nonzero(expiries != EXPIRED))

    # Cursors

    def cursor(self, subject: str, stream: str, name: str) -> CursorPart:
        return cursors.position(self._tables, subject, stream, name)

    def streams_with_cursor(self, subject: str, name: str) -> list[str]:
        return [s for s, own in self._tables.own_cursors.get(subject, {}) if own == name]

    def has_room_for(self, cursor: MoveCursor) -> bool:
        return cursors.has_room(self._tables, cursor)

    # For summaries

    def streams_changed_since(self, index: int) -> list[Stream]:
        """The streams that a later entry has changed, in the order of their last changes."""
        return [self._tables.streams[name] for _, name in self._state.by_change.above(index)]

    @property
    def page_changes(self) -> Mapping[int, int]:
        """By page of variables, the last entry that is worth telling other sites."""
        return self._tables.reshaped

    def page(self, number: int) -> dict[int, Known]:
        """The page's variables that have had a field, and that the reader may see."""
        first = number * VARIABLES_A_PAGE
        knowns = enumerate(self._tables.variables[first : first + VARIABLES_A_PAGE], first)
        page = {n: known for n, known in knowns if known.latest}
        if not self.closed:
            return page
        shown = self._state.held_only_by(page, lambda stream: self.may_see(stream.source))
        return {number: page[number] for number in shown}

    @property
    def forgotten(self) -> bytes:
        """The traces of forgotten streams, which only grow. See forgetting.py."""
        return self._tables.forgotten

    def _narrow(self, matches: list[Match]) -> list[Match]:
        """The matches as if what the reader may not see, or came later, was never saved."""
        groups: dict[int, list[Match]] = {}
        for match in matches:
            groups.setdefault(id(match.streams), []).append(match)
        narrowed = []
        for group in groups.values():
            if not (streams := tuple(s for s in group[0].streams if self.may_see(s.source))):
                continue
            sees_all = len(streams) == len(group[0].streams)
            if self.as_of is not None and any(s.changed > self.as_of for s in streams):
                streams = tuple(then for s in streams if (then := s.as_of(self.as_of)).last)
            elif sees_all:
                narrowed += group
                continue
            numbers = [match.number for match in group]
            held = {n for s in streams for own in s.alike(numbers) if _has_any(s, own) for n in own}
            recorded = {number: known.cadence for number, known, _ in group if number in held}
            cadences = scheduling.as_it_was(recorded, streams, sees_all)
            narrowed += [
                Match(number, replace(known, cadence=cadences[number]), streams)
                for number, known, _ in group
                if number in held
            ]
        return sorted(narrowed, key=lambda match: match.number)


def is_asked(request: Request, stream: Stream) -> bool:
    """Whether the request's `source`, if it has one, names the stream or its simulation."""
    names = request.streams
    return names is None or stream.source in names or stream.name in names


def _has_any(stream: Stream, alike: list[int]) -> bool:
    return len(stream.steps_of(alike[0], stream.all_steps())) > 0
