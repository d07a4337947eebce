"""The one way to read the catalog. Its tables and indexes are known only inside this folder."""

import copy
import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import product
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from cachetools import LRUCache
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.frozen import migration
from cubelake.catalog.records import MoveCursor, NoteRivals, Owner, Reach
from cubelake.catalog.rules import filling, forgetting, scheduling
from cubelake.catalog.simulations import (
    changes,
    cursors,
    elsewhere,
    hiding,
    numbering,
    obeying,
    overtaking,
    projects,
    recording,
)
from cubelake.catalog.simulations.bookmarks import CursorPart
from cubelake.catalog.simulations.changes import Change
from cubelake.catalog.simulations.findings import Contest, contests
from cubelake.catalog.simulations.publications import SingleRun, runs_in
from cubelake.catalog.simulations.stamps import Stamps
from cubelake.catalog.simulations.whole_log import WholeLog
from cubelake.catalog.state.indexed import Saved, State
from cubelake.catalog.state.spans import NO_STREAMS, Streams
from cubelake.catalog.state.stream import EXPIRED, Stream
from cubelake.catalog.state.tables import VARIABLES_A_PAGE, Known, SimulationRow
from cubelake.catalog.storage_view import StorageView
from cubelake.geometry import needs_coordinates
from cubelake.membership.editions import Edition
from cubelake.model.arrays import Ints
from cubelake.model.calendars import BY_NAME, CALENDAR_KEY, GREGORIAN
from cubelake.model.field import GRID_STREAM_PREFIX, GridSpec, Identity, Variable
from cubelake.model.moments import Moment, Moments
from cubelake.model.run_names import simulation_name
from cubelake.query import Request
from cubelake.security import tokens
from cubelake.security.tokens import Projects, is_member
from cubelake.simulations import doubt
from cubelake.simulations.attempts import claims_in
from cubelake.simulations.orders import Order, OrderName
from cubelake.simulations.record import FieldSelection, RunName, RunRecord, Versions

CHANGES_KEPT = 1_000_000  # of the logs that subscribers merge, at about 100 bytes each


class Match(NamedTuple):
    number: int
    known: Known
    streams: Streams  # equal ones are mostly one object


class View(StorageView):
    """What the site holds. `Replica.sync` gives one that misses nothing acknowledged."""

    def __init__(self, state: State) -> None:
        super().__init__(state)
        self.as_of: int | None = None  # the last entry that counts, for `match` and `locate`
        self.later_orders: frozenset[OrderName] = frozenset()  # that count all the same
        self._projects: Projects = None
        self.whole = self  # the view that it was narrowed from
        self._whole_logs = LRUCache[tuple, WholeLog](
            CHANGES_KEPT, lambda log: min(log.last + 1000, CHANGES_KEPT)
        )

    def narrowed(self, member_of: Projects = None, as_of: int | None = None) -> "View":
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
    def issued_tokens(self) -> list[tokens.Identity]:
        return list(self._tables.tokens.values())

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

    def waiting_variables(self) -> set[int]:
        """Those in parts of unfinished steps."""
        return set(self._state.staged_fields()["variable"].tolist())

    def match(self, request: Request) -> list[Match]:
        """The variables that its keys select, whatever its times."""
        return self.matches(self.numbers_matching(request))

    def numbers_matching(self, request: Request) -> list[int]:
        """Ascending, and including those that the reader may not see."""
        return self._state.searchable.match(request)

    def matches(self, numbers: list[int]) -> list[Match]:
        """Those of the variables that this view shows."""
        knowns, streams = self._tables.variables, self._state.streams_of
        found = [Match(number, knowns[number], streams[number]) for number in numbers]
        return found if self.as_of is None and not self.closed else self._narrow(found)

    def groups_of(self, numbers: list[int]) -> set[Streams]:
        """The streams of `matches`. For thousands it is quicker."""
        if self.as_of is not None or self.closed:
            return {one.streams for one in self.matches(numbers)}
        return set(map(self._state.streams_of.__getitem__, numbers))

    def kinds_among(self, numbers: list[int]) -> list[Match]:
        """At least one of `matches` for each schedule in the same streams."""
        if self.as_of is not None or self.closed:
            return self.matches(numbers)
        knowns, streams = self._tables.variables.__getitem__, self._state.streams_of.__getitem__
        cadences = map(attrgetter("cadence"), map(knowns, numbers))
        kinds = zip(map(id, map(streams, numbers)), cadences, strict=True)
        some = dict(zip(kinds, numbers, strict=True)).values()
        return [Match(number, knowns(number), streams(number)) for number in some]

    def values_of(self, key: str) -> tuple[str, ...]:
        """The stored values of a key, including those that the reader may not see."""
        return self._state.searchable.values_of(key)

    def version_of(self, variables: list[int]) -> object:
        """A value that stays equal while `match` and `alternatives` would give the same again.

        That includes all that their streams hold.
        """
        knowns, streams = self._tables.variables.__getitem__, self._state.streams_of.__getitem__
        edition = self._state.searchable.edition + self._state.projects_changed
        groups = list(map(streams, variables))
        changed = max((group.last_changed for group in set(groups)), default=0)
        return edition, list(map(knowns, variables)), groups, changed

    def alternatives(self, request: Request) -> dict[str, list[str]]:
        hidden = projects.variables_behind(self._state, self.closed) if self.closed else frozenset()
        return self._state.searchable.alternatives(request, hidden)

    def locate(self, variable: int, moment: Moment) -> Saved | None:
        saved = self._state.locate(variable, moment, self.as_of, self.later_orders)
        return saved if saved and self.may_see(saved.stream.source) else None

    def saved_by(self, upload: int, variable: int, moment: Moment) -> tuple[str, int] | None:
        """The stream and sequence in which an upload saved or repeated a key, even a hidden one.

        Once the step has expired, only a recent upload is known.
        """
        near = None
        for name, first, last in self.steps_of_upload(upload):
            stream = self.stream(name)
            sequence = stream.find(moment) if stream and stream.schema.column_of(variable) else None
            if stream and sequence and first <= sequence <= last:
                if stream.has_from(upload, variable, sequence):
                    return name, sequence
                near = near or (name, sequence)
        return near or (self._state.hidden_of(upload, variable, moment) if upload else None)

    def steps_of_upload(self, upload: int) -> Sequence[tuple[str, int, int]]:
        """Each stream with a recent upload's fields, and their first and last sequences."""
        return self._tables.uploads.get(upload, ())

    def hidden_by(
        self, facts: RunRecord, spared: Sequence[FieldSelection] = ()
    ) -> list[FieldSelection]:
        return recording.hidden_by(self._state, facts, spared)

    def contested_by(self, news: RunRecord) -> list[Contest]:
        return recording.contested_by(self._state, self.record(news.run), news)

    def contested_here(self, facts: RunRecord) -> list[Contest]:
        """Takes the facts of an upload to this site."""
        before, new = self.record(facts.run), claims_in(facts.claims)
        return list(contests(self._state, before, facts, self._tables.site, new))

    def kept_digests(self, default_name: str) -> bytes:
        return self._tables.kept_digests.get(default_name, b"")

    def out_of_reach(self, facts: RunRecord) -> list[FieldSelection]:
        before, new = self.record(facts.run), claims_in(facts.claims)
        return overtaking.out_of_reach(self._state, before, new, facts.scopes)

    def variables_of_run(self, stream: Stream, default_name: str) -> list[int]:
        return overtaking.variables_of_run(self._state, stream, default_name)

    def readable_among(self, selections: list[FieldSelection]) -> list[FieldSelection]:
        return hiding.readable_among(self._state, selections)

    def variable_codes(self) -> obeying.VariableCodes:
        return obeying.VariableCodes(self._tables)

    def stream_of(self, selection: FieldSelection) -> Stream:
        return self._tables.streams[selection.stream]

    def forgotten_since(self, request: Request) -> Iterator[dict[str, str]]:
        """The keys of what the request may have had as of this view, and the site has forgotten."""
        may_see = functools.partial(is_member, self._projects)
        return forgetting.lapsed_since(self._state, self.as_of or 0, request, may_see)

    # Simulations

    def record(self, run: RunName) -> RunRecord:
        """The site's copy of a simulation's record, as it is now. It is empty if there is none."""
        return recording.record_of(self._tables, run)

    def orders(self, default_name: str) -> Iterator[Order]:
        """Those about a run, whichever project it was taken to be of."""
        return obeying.orders_in(self._tables.runs.get(default_name, {}).values())

    def orders_applied(self, run: RunName, entry: int) -> Versions:
        return obeying.applied(self._tables, run, entry)

    def streams_of_run(self, name: str) -> Streams:
        return obeying.streams_of_run(self._state, name)

    def record_changed(self, run: RunName) -> int:
        """The entry that last changed the record, or 0."""
        return self._tables.runs_changed.get(run, 0)

    def has_records(self, seen: list[tuple[RunName, int]]) -> bool:
        return all(self.record_changed(run) == entry for run, entry in seen)

    def heeded(self, run: RunName, entry: int | None = None) -> Versions:
        """The last urgent facts of the record that the site had applied, now or by that entry."""
        return recording.heeded(self._tables, run, entry)

    def restarted_runs(self, request: Request) -> list[RunName]:
        """The restarted runs that the request may reach at any site, as far as their names tell."""
        if not (restarted := self._state.restarted):
            return []
        listed = {key: own.listed for key, own in request.keys.items() if not own.spans}
        return [run for run in restarted.fitting(listed) if run in self._tables.runs_changed]

    @property
    def last_stamp(self) -> float:
        """The stamp of the last urgent fact that was stated here. For a snapshot it is unknown."""
        return self._tables.last_stamp if self.as_of is None and self.format >= 3 else math.inf

    def records_changed_since(self, index: int) -> list[RunName]:
        changed = self._tables.runs_changed
        return list(itertools.takewhile(lambda run: changed[run] > index, reversed(changed)))

    def may_see(self, simulation: str) -> bool:
        if self._projects is None or not (known := self._tables.simulations.get(simulation)):
            return True
        return known.published or is_member(self._projects, known.project)

    def simulation(self, name: str) -> SimulationRow | None:
        """The name of a side stream, which format 1 showed, gives that stream alone."""
        if simulation := self._tables.simulations.get(name):
            return simulation if self.may_see(name) else None
        stream = self._tables.streams.get(name)
        return numbering.of_one_stream(stream) if stream and self.may_see(stream.source) else None

    def select(self, request: Request) -> list[str]:
        """The simulations that have a variable which its keys select."""
        groups = {id(match.streams): match.streams for match in self.match(request)}
        return sorted({name for own in groups.values() for name in asked_of(request, own).sources})

    def streams_in(self, name: str) -> Streams:
        """A simulation's streams, if the reader may see it."""
        streams = numbering.streams_of(self._state, name)
        return streams if streams and self.may_see(streams[0].source) else NO_STREAMS

    def streams_by_default_name(self, name: str) -> Streams:
        """The streams with variables whose keys give that name, apart from any run's time."""
        return self._visible(self._state.by_default_name.get(name, NO_STREAMS))

    def _visible(self, streams: Streams) -> Streams:
        return streams.of_sources(filter(self.may_see, streams.sources)) if self.closed else streams

    def is_terminated(self, name: str) -> bool:
        return self.streams_in(name).any_terminated

    def last_change(self, name: str) -> int:
        """The number of a simulation's last change, or 0 if the site has never had it."""
        if simulation := self.simulation(name):
            return simulation.last
        hidden = name in self._tables.simulations or name in self._tables.streams
        projects = self._state.recorded_projects if self._projects is None else self._projects
        return 0 if hidden else forgetting.forgotten_steps(self._tables, name, projects)

    def forgotten_withdrawals(self, names: set[str]) -> dict[str, int]:
        """The number of the last one, for each of these simulations that has any."""
        projects = self._state.recorded_projects if self._projects is None else self._projects
        return forgetting.forgotten_withdrawals(self._tables, names, projects)

    def changes(self, name: str, numbers: Ints) -> list[Change]:
        return changes.read(self._tables, self._logged(name), self.streams_in(name), numbers)

    def whole_log(self, name: str) -> tuple[WholeLog, bool]:
        """Reads on in a simulation's log, and also says whether that has reached its end."""
        simulation, logs = self._logged(name), self.whole._whole_logs
        # It starts anew if a stream is forgotten. Before format 3, epochs are worked out each time.
        key = name, len(self._tables.forgotten), self.format, len(self._tables.restarts)
        log = logs.get(key) or WholeLog(self._state)
        is_read = log.catch_up(simulation)
        logs[key] = log
        return log, is_read

    def _logged(self, name: str) -> SimulationRow:
        simulation = self.simulation(name) or SimulationRow(name, last=self.last_change(name))
        return (
            migration.with_epochs(self._state, simulation) if self._tables.restarts else simulation
        )

    def stamps(self, name: str) -> Stamps:
        return Stamps(simulation.stamps if (simulation := self.simulation(name)) else b"")

    def last_of_series(
        self, variables: Sequence[Variable], first: tuple[float, float], last: tuple[float, float]
    ) -> list[Moment | None]:
        """Each variable's latest readable moment within those bounds, on whatever grid."""
        numbers, knowns = self._state.numbers, self._tables.variables
        names = sorted({simulation_name(variable) for variable in variables})
        kinds = (one for name in names for one in self.streams_by_default_name(name).of_each_kind())
        schemas = {stream.schema for stream in kinds}
        held = {number for schema in schemas for number in schema.variables.tolist()}
        grids = sorted({knowns[number].variable.key["gridspec"] for number in held})
        series = [
            [numbers.get(replace(own, key=own.key | {"gridspec": grid}).identity) for grid in grids]
            for own in variables
        ]
        asked = sorted(held.intersection(number for own in series for number in own))
        latest = self._last_readable(asked, first, last)
        return [max((latest[n] for n in own if n in latest), default=None) for own in series]

    def _last_readable(
        self, variables: Iterable[int], first: tuple[float, float], last: tuple[float, float]
    ) -> dict[int, Moment]:
        """The latest readable moment within those bounds, of each variable that has one."""
        knowns, found = self._tables.variables, dict[int, Moment]()
        groups: defaultdict[Streams, list[int]] = defaultdict(list)
        for number in variables:
            if (latest := knowns[number].latest) and latest >= first:
                groups[self._state.streams_of[number]].append(number)
        for streams, numbers in groups.items():
            for stream in streams.latest_first(first, last):
                if all(n in found and found[n] >= stream.ends for n in numbers):
                    break
                steps = stream.steps_between(first, last)
                for alike in stream.alike(numbers):
                    if len(readable := stream.readable(alike[0], steps)):
                        moment = stream.moment(int(readable[-1]))
                        found |= {n: max(moment, found.get(n, moment)) for n in alike}
        return found

    # Projects. But for `closed`, these are the same for every reader.

    @property
    def closed(self) -> frozenset[str]:
        """The projects with simulations that this reader may not see."""
        if self._projects is None:
            return frozenset()
        return frozenset(
            one for one in self._state.unpublished if not is_member(self._projects, one)
        )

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
        return projects.owner_by_name(self._state, stream)

    def runs_under(self, name: str) -> set[SingleRun]:
        return runs_in(self._state, numbering.streams_of(self._state, name))

    def names_of(self, project: str, run: SingleRun) -> set[str]:
        """The names under which the site has had steps of that project's run."""
        streams = self._state.by_default_name.get(run.name, NO_STREAMS)
        if self.project_by_keys(run.name) != project:
            return set()
        if run.base is None:
            return set(streams.sources)
        ends = (run.base, -math.inf), (run.base, math.inf)
        return {one.source for one in streams.reaching(*ends, 0) if len(one.steps_between(*ends))}

    def is_published(self, project: str, run: SingleRun) -> bool:
        return run.is_published(self.record(RunName(run.name, project)))

    def closed_runs(self, request: Request) -> list[tuple[str, SingleRun]]:
        """The runs that the request reaches under names which this reader may not see."""
        if not (closed := self.closed):
            return []
        stored = {GREGORIAN, *(BY_NAME.get(one, GREGORIAN) for one in self.values_of(CALENDAR_KEY))}
        bounds = [own.base_bounds() for own in request.in_each(sorted(stored))]
        groups, found = self.whole.groups_of(self.numbers_matching(request)), []
        for project, (first, last) in product(sorted(closed), bounds):
            names = self._state.unpublished[project]
            streams = [
                stream
                for group in groups
                if not names.isdisjoint(group.sources)
                for stream in group.reaching((first, -math.inf), (last, math.inf))
                if stream.source in names and stream.expiries and is_asked(request, stream)
            ]
            found += [(project, run) for run in runs_in(self._state, streams, first, last)]
        return found

    def recorded_owners(self, default_name: str) -> list[str]:
        """The projects that have saved steps under these keys, as far as records have come here."""
        records = self._tables.runs.get(default_name, {}).values()
        return [r.run.project for r in records if r.sites and not doubt.is_stand_in(r.run.project)]

    def former_projects(self, default_name: str) -> set[str]:
        """As `recorded_owners`, but only projects, and with those whose run was forgotten here."""
        return {*self.recorded_owners(default_name), *self.forgotten_projects(default_name)} - {""}

    def forgotten_projects(self, default_name: str) -> set[str]:
        owners = (run.project for run in self._tables.lapsed if run.name == default_name)
        return {one for one in owners if one and not doubt.is_stand_in(one)}

    def is_surely_open(self, default_name: str) -> bool:
        return recording.is_surely_open(self._tables, default_name)

    @property
    def projects_known(self) -> list[str]:
        """Those that have a simulation here, or whose records have come here."""
        return sorted({*self._state.by_project, *self._state.recorded_projects} - {""})

    @property
    def is_new(self) -> bool:
        """Whether the lake may have had projects before this site could be told of them."""
        return self._tables.is_new

    @property
    def may_lack_runs(self) -> bool:
        """Whether a rescue may have lost all trace of a project's run."""
        return self._tables.may_lack_runs

    @property
    def found_by_rescues(self) -> bytes:
        return self._tables.found

    @property
    def editions(self) -> Mapping[str, Edition]:
        return self._tables.editions

    def runs_in_doubt(self) -> list[RunName]:
        stand_ins = sorted(filter(doubt.is_stand_in, self._state.by_project))
        names = ((name, one) for one in stand_ins for name in self._state.by_project[one])
        kinds = (
            (s, one) for name, one in names for s in self._state.by_simulation[name].of_each_kind()
        )
        return sorted(
            {RunName(name, one) for stream, one in kinds for name in stream.default_names}
        )

    def project_by_keys(self, default_name: str) -> str | None:
        return projects.project_by_keys(self._state, default_name)

    def projects_accepting(self, grid_file_version: str) -> tuple[str, ...] | None:
        """None if all do."""
        return self._tables.grid_files.get(grid_file_version)

    def projects_placed_by(self, source: str) -> set[str]:
        return {run.project for run in self.runs_placed_by(source)}

    def runs_placed_by(self, source: str) -> set[RunName]:
        """If that is a grid file, saved or not: the runs that have live fields on its grid."""
        name = source.removeprefix(GRID_STREAM_PREFIX)
        grid = self._tables.grids.get(name) if name != source else None
        if not (grid and needs_coordinates(grid)):
            return set()
        knowns = enumerate(self._tables.variables)
        on_it = [number for number, one in knowns if one.variable.key.get("gridspec") == name]
        names = {simulation_name(self.variable(number)) for number in on_it}
        live = (one for one in self.streams_holding(on_it) if one.live_fields)
        held = names.intersection(name for stream in live for name in stream.default_names)
        return {RunName(name, self.project_by_keys(name) or "") for name in held}

    def use_of(self, project: str) -> int:
        return projects.use(self._state, project)

    # Filling up

    def live_bytes(self) -> int:
        return sum(self._tables.streams[name].live_bytes for name in self._state.live_streams)

    def intake(self, now: float) -> float:
        return sum(filling.rates(self._tables, now).values())

    def full_at(self, now: float, room: float) -> float | None:
        return filling.full_at(self._state, now, room)

    # Other sites

    def inquirers(self, since: int, reaches: list[Reach]) -> set[str]:
        return elsewhere.inquirers(self._tables, since, reaches)

    def waiting_sites(self, now: float, reaches: list[Reach]) -> dict[str, float]:
        return elsewhere.waiting_sites(self._tables, now, reaches)

    def format_of(self, site: str) -> int:
        """The format that another site may still be in."""
        return elsewhere.format_of(self._tables, site)

    @property
    def writers(self) -> Mapping[tuple[str, str], None]:
        """The latest default names that other sites have begun to write, each with its site."""
        return self._tables.writers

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

    def cursors(self) -> list[tuple[str, str, str, CursorPart]]:
        return list(cursors.parts(self._tables))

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
        shown = self._state.held_only_by(page, self.may_see)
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
        narrowed = [match for group in groups.values() for match in self._narrow_group(group)]
        return sorted(self._as_declared_then(narrowed), key=lambda match: match.number)

    def _as_declared_then(self, matches: list[Match]) -> list[Match]:
        if self.as_of is None or not self._tables.redeclared:
            return matches
        now = {number: known.cadence for number, known, _ in matches}
        then = scheduling.declared_by(self.as_of, self._tables.redeclared, now)
        return [
            Match(number, replace(known, cadence=then[number]) if number in then else known, own)
            for number, known, own in matches
        ]

    def _narrow_group(self, group: list[Match]) -> list[Match]:
        """Narrows matches that have the same streams."""
        if not (streams := self._visible(group[0].streams)):
            return []
        sees_all = len(streams) == len(group[0].streams)
        if self.as_of is None or streams.last_changed <= self.as_of:
            return group if sees_all else _held_by(streams, group)
        streams = streams.as_of(self.as_of, self.later_orders)
        if not sees_all:
            return _held_by(streams, group)
        # Only a schedule that has changed since then must be worked out again.
        as_now = [m._replace(streams=streams) for m in group if m.known.rescheduled <= self.as_of]
        changed = [match for match in group if match.known.rescheduled > self.as_of]
        if not changed:
            return as_now
        then = scheduling.recorded_at(self.as_of, self._tables.rescheduled)
        return as_now + _held_by(streams, changed, then)


def is_asked(request: Request, stream: Stream) -> bool:
    """Whether the request's `source`, if it has one, names the stream or its simulation."""
    names = request.streams
    return names is None or stream.source in names or stream.name in names


def asked_of(request: Request, streams: Streams) -> Streams:
    """Those of the streams that the request's `source` allows."""
    if request.streams is None or streams.sources.issubset(request.streams):
        return streams
    return Streams(stream for stream in streams if is_asked(request, stream))


def _held_by(
    streams: Streams, matches: list[Match], kept: dict[int, bytes] | None = None
) -> list[Match]:
    """Returns the matches that these streams have fields of, with the schedules that those give."""
    numbers = [match.number for match in matches]
    held = {n for s in streams for own in s.alike(numbers) if _has_any(s, own) for n in own}
    recorded = {number: known.cadence for number, known, _ in matches if number in held}
    cadences = scheduling.as_it_was(recorded, streams, kept or {})
    return [
        Match(number, replace(known, cadence=cadences[number]), streams)
        for number, known, _ in matches
        if number in held
    ]


def _has_any(stream: Stream, alike: list[int]) -> bool:
    return len(stream.steps_of(alike[0], stream.all_steps())) > 0
