"""What a site holds, as of one entry of its log. No I/O and no clock."""

from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark, contradicts, mark_at
from cubelake.catalog.records import STAGED_FIELD
from cubelake.catalog.state import checkpoints
from cubelake.catalog.state.extents import AT, IN_COLUMN, IN_VOLUME, LENGTH, sequences_of
from cubelake.catalog.state.hiding_codes import drawn
from cubelake.catalog.state.lookups import OrderSpans, Ranking, RestartedRuns
from cubelake.catalog.state.rows import VARIABLES_A_PAGE, Restarted, SimulationRow, Volume, Writer
from cubelake.catalog.state.schema import Schema
from cubelake.catalog.state.spans import HIDDEN, NO_STREAMS, Spans, Streams
from cubelake.catalog.state.stream import EXPIRED, Stream
from cubelake.catalog.state.tables import Tables
from cubelake.catalog.state.whereabouts import Whereabouts
from cubelake.model.arrays import Flags, Ints, aranges
from cubelake.model.field import Identity, Variable
from cubelake.model.moments import Moment
from cubelake.model.slices import Address, FieldList, expand, gather, table_of
from cubelake.node.calls import Vitals, digest_volumes
from cubelake.query import VariableIndex
from cubelake.runs.orders import OrderName
from cubelake.runs.record import RunName, RunRecord

REMEMBERED_MOMENTS = 1000
Choice = Callable[[Stream, Ints, Ints], Flags]  # among fields, by their variables and sequences


@dataclass(frozen=True, slots=True)
class Saved:
    """Where a key was committed."""

    stream: Stream
    sequence: int
    address: Address


class State:
    """The tables, and the indexes over them."""

    def __init__(self, generation: int = 0, index: int = 0, packed: bytes | None = None) -> None:
        self.generation, self.index = generation, index
        self.tables = tables = checkpoints.unpack(packed) if packed else Tables()
        self.older_rules: Mapping[object, Callable[..., Any]] = {}  # see revisions.py
        self.revoked_at = 0  # the index of the last entry that revoked or readmitted
        self.appended = 0  # the index of the last entry that added steps
        self.shrunk: dict[int, int] = {}  # by volume, the last entry that freed fields; in order
        streams = tables.streams.values()
        self.live_streams = Ranking((s.next_expiry, s.name) for s in streams if s.expiries)
        self.by_change = Ranking((stream.changed, stream.name) for stream in streams)

        self.numbers: dict[Identity, int] = {}
        self.searchable = VariableIndex()
        self.streams_of: list[Streams] = []  # by variable; equal ones are mostly one object
        self._key_pairs: dict[tuple[str, str], tuple[str, str]] = {}
        self._steps_at: dict[tuple[int, Moment, int], list[tuple[Stream, int]]] = {}
        for known in tables.variables:
            self.index_variable(known.variable)
        self.searchable.add_all({n: k.variable for n, k in enumerate(tables.variables) if k.latest})
        self.spans, self.order_spans = Spans(), OrderSpans()
        for _, name in self.by_change.above(-1):
            if (stream := tables.streams[name]).hidings and not stream.hiding_codes:
                stream.hiding_codes = drawn((), stream.hidings, 0)
            self.spans.note(stream)
        self.index_streams()
        self.by_default_name = self._grouped((n, s) for s in streams for n in s.default_names)
        rows = tables.simulations.values()
        self.by_simulation = self._grouped(
            (row.name, tables.streams[name]) for row in rows for name in row.streams if name
        )
        self.restarts_of: defaultdict[str, list[Restarted]] = defaultdict(list)  # by default name
        for restarted in tables.restarts:
            self.restarts_of[restarted.restart.name].append(restarted)
        self.recorded_projects = {run.project for run in tables.runs_changed}  # It only grows.
        recorded = (one for own in tables.runs.values() for one in own.values())
        self.was_told_of_projects = any(one.reserves_for_any_project for one in recorded)
        self.restarted = RestartedRuns(one for own in tables.runs.values() for one in own.values())
        self.by_project: dict[str, set[str]] = {}
        self.unpublished: dict[str, set[str]] = {}  # by project
        self.projects_changed = 0
        self.lapsed_spans: tuple[list[RunName], Ints] | None = None  # see forgetting.py
        self.scoped: dict[frozenset[str], frozenset[int]] = {}  # see projects.variables_behind
        self.private_grids: dict[str, frozenset[str]] | None = (
            None  # see projects.grid_files_behind
        )
        for simulation in tables.simulations.values():
            if simulation.project:
                self._index_project(simulation.name, None, simulation)

        self.open_volumes: set[int] = set()
        self.opened_by: defaultdict[Writer, set[int]] = defaultdict(set)
        self.volumes_on: defaultdict[str, set[int]] = defaultdict(set)
        self.by_holders: defaultdict[int, set[int]] = defaultdict(set)  # by number of disks
        self.unsealed: dict[int, None] = {}  # volumes with copies
        self.stripes_of: dict[int, set[int]] = {}  # by family
        self.empty_stripes: set[int] = set()
        self.shard_count = 0
        self.by_parity: Counter[int] = Counter()  # how many stripes with volumes have so much
        self._holdings: dict[str, int] = {}
        self._index_volumes(tables.volumes)
        self.whereabouts = Whereabouts(tables.volumes)

    def pack(self) -> bytes:
        return checkpoints.pack(self.snapshot())

    def snapshot(self) -> Tables:
        return replace(self.tables.snapshot(), packed_at=self.index)

    def mark(self, index: int | None = None) -> Mark:
        """The mark of the last entry, or of an earlier one."""
        return mark_at(self.tables.eras, self.index if index is None else index)

    def has_passed(self, mark: Mark) -> bool:
        """False if the mark was given out by a history that this one has lost."""
        return mark.entry <= self.index and not contradicts(self.tables.eras, mark)

    def disowns(self, vitals: Vitals) -> bool:
        """Whether the node's disk has served a history that parted from this one."""
        served = Mark(*vitals.history)
        if self.tables.rescued <= served.entry <= self.index and not self.has_passed(served):
            return True
        # Its last entry may never have been committed. Those before it were.
        reached = min(vitals.logged - 1, self.index)
        comparable = reached >= max(vitals.era_seen, self.tables.rescued)
        return comparable and not self.has_passed(Mark(reached, vitals.era))

    def index_variable(self, variable: Variable) -> None:
        pairs, axes = variable.identity
        shared = (*map(self._key_pairs.setdefault, pairs, pairs),)
        if variable.key:  # or else it was forgotten
            self.numbers[shared, axes] = len(self.streams_of)
        self.streams_of.append(NO_STREAMS)

    def streams_holding(self, variables: Iterable[int]) -> list[Stream]:
        """The streams that hold any of the variables, each once."""
        groups = {id(group): group for group in map(self.streams_of.__getitem__, variables)}
        return list({s.name: s for group in groups.values() for s in group}.values())

    def held_only_by(self, variables: Iterable[int], test: Callable[[str], bool]) -> list[int]:
        """Those of the variables whose simulations all pass the test."""
        passes: dict[int, bool] = {}
        held = [(variable, self.streams_of[variable]) for variable in variables]
        for _, streams in held:
            if id(streams) not in passes:
                passes[id(streams)] = all(map(test, streams.sources))
        return [variable for variable, streams in held if passes[id(streams)]]

    def file_under(self, index: dict[str, Streams], name: str, stream: Stream) -> None:
        index[name] = index.get(name, NO_STREAMS).plus([stream], self.spans)

    def add_streams(self, streams: Iterable[Stream], variables: Iterable[int]) -> None:
        """Notes that these streams now hold these variables."""
        self._regroup(variables, lambda before: before.plus(streams, self.spans))

    def remove_streams(self, streams: list[Stream]) -> list[int]:
        """Forgets them. Returns the variables that no stream holds any more."""
        names = {stream.name for stream in streams}
        for name in names:
            del self.tables.streams[name]
            self.by_change.put(name, None)

        def others(before: Streams) -> Streams:
            return Streams((one for one in before if one.name not in names), self.spans)

        defaults = {name for stream in streams for name in stream.default_names}
        sources = {stream.simulation for stream in streams}
        for index, keys in (self.by_default_name, defaults), (self.by_simulation, sources):
            for key in keys:
                if kept := others(index.pop(key)):
                    index[key] = kept
        schemas = {stream.schema for stream in streams}
        variables = sorted({number for schema in schemas for number in schema.variables.tolist()})
        self._regroup(variables, others)
        self.spans.forget(names)
        self._steps_at.clear()
        self._key_pairs.clear()
        return [variable for variable in variables if not self.streams_of[variable]]

    def put_simulation(self, name: str, simulation: SimulationRow | None) -> None:
        """Stores the row and indexes its project. None forgets the simulation."""
        before = self.tables.simulations.get(name)
        was, now = (one and (one.project, one.published) for one in (before, simulation))
        if was != now and any(one and one.project for one in (before, simulation)):
            self._index_project(name, before, simulation)
        if simulation:
            self.tables.simulations[name] = simulation
        else:
            del self.tables.simulations[name]

    def put_record(self, run: RunName, record: RunRecord | None) -> None:
        """Stores a simulation's record. None forgets it."""
        tables = self.tables
        others = {own: one for own, one in tables.runs.pop(run.name, {}).items() if one.run != run}
        tables.runs_changed.pop(run, None)
        if record:
            others[run.project], tables.runs_changed[run] = record, self.index
            self.recorded_projects.add(run.project)
            if record.reserves_for_any_project and not self.was_told_of_projects:
                self.was_told_of_projects, self.projects_changed = True, self.index
            self.restarted.note(record)
        if others:
            tables.runs[run.name] = others

    def _index_project(
        self, name: str, before: SimulationRow | None, now: SimulationRow | None
    ) -> None:
        self.scoped, self.private_grids, self.projects_changed = {}, None, self.index
        for index in self.by_project, self.unpublished:
            if before and before.project in index:
                index[before.project].discard(name)
                if not index[before.project]:
                    del index[before.project]
            if now and now.project and (index is self.by_project or not now.published):
                index.setdefault(now.project, set()).add(name)

    def note_change(self, stream: Stream) -> None:
        stream.changed = self.index
        self.spans.note(stream)
        self.by_change.put(stream.name, self.index)
        self.live_streams.put(stream.name, stream.next_expiry if stream.expiries else None)

    def note_reshaped(self, variables: Ints | list[int]) -> None:
        """Other sites must hear of these variables again, with the rest of their pages."""
        pages = np.unique(np.asarray(variables, np.int64) // VARIABLES_A_PAGE).tolist()
        self.tables.reshaped |= dict.fromkeys(pages, self.index)

    def note_new_steps(self) -> None:
        self.appended = self.index
        self._steps_at.clear()

    def note_shrunk(self, volumes: Iterable[int]) -> None:
        for number in sorted(self.tables.volumes.keys() & volumes):
            self.shrunk.pop(number, None)
            self.shrunk[number] = self.index

    def put_volume(self, number: int, volume: Volume | None) -> None:
        """Stores the row and indexes its disks and writer. None forgets the volume."""
        if before := self.tables.volumes.get(number):
            for disk in before.disks:
                self.volumes_on[disk].remove(number)
            self._unindex_layout(number, before)
            if before.writer:
                self.open_volumes.remove(number)
                self.opened_by[before.writer].remove(number)
                if not self.opened_by[before.writer]:
                    del self.opened_by[before.writer]
        for disk in self._holdings.keys() & (_holders(before) ^ _holders(volume)):
            self._holdings[disk] ^= digest_volumes([number])
        if volume:
            self.tables.volumes[number] = volume
            self._index_volumes({number: volume})
        else:
            del self.tables.volumes[number]
            self.shrunk.pop(number, None)
        self.whereabouts.note(number)

    def holdings(self, disk: str) -> int:
        """The digest of a disk's volumes. Once asked for, it is kept up to date."""
        if disk not in self._holdings:
            self._holdings[disk] = digest_volumes(self.volumes_on[disk])
        return self._holdings[disk]

    def locate(
        self,
        variable: int,
        moment: Moment,
        as_of: int | None = None,
        orders: Container[OrderName | None] = (),
        *,
        kept: bool = False,
    ) -> Saved | None:
        """The readable copy of a key, now or after the entry `as_of` and those later orders."""
        latest = self.tables.variables[variable].latest
        if latest is None or moment > latest:
            return None
        for stream, sequence in self._steps(self.streams_of[variable], moment, as_of is None):
            then = stream
            if as_of is not None and stream.changed > as_of:
                then = stream.as_of(as_of, orders, kept=kept)
            readable = sequence <= then.last and then.expiry(sequence) != EXPIRED
            address = readable and stream.address(variable, sequence)
            if address and not (then.hidings and then.is_hidden(variable, sequence)):
                return Saved(stream, sequence, address)
        return None

    def hidden_of(self, upload: int, variable: int, moment: Moment) -> tuple[str, int] | None:
        """The stream and sequence of a hidden field that an upload saved or repeated."""
        latest, streams = self.tables.variables[variable].latest, self.streams_of[variable]
        if latest is None or moment > latest:
            return None
        if (own := self._steps_at.get(key := (id(streams), moment, ~upload))) is None:
            steps = self._steps(streams, moment, False)
            own = self._steps_at[key] = [
                (stream, at)
                for stream, at in steps
                if stream.is_saved_by(upload, at) or stream.repeats.variables_of(upload, at)
            ]
        hidden = (step for step in own if step[0].is_hidden(variable, step[1]))
        return next(((s.name, at) for s, at in hidden if s.has_from(upload, variable, at)), None)

    def contents(
        self, number: int, *, staged: bool = True, released: bool = True, only: Choice | None = None
    ) -> tuple[Ints, Ints]:
        """The slices of a volume that must be kept, and those that have expired."""
        kept, expired = [np.zeros((2, 0), np.int64)], [np.zeros((2, 0), np.int64)]
        for name, first, last in self.tables.volumes[number].spans:
            stream = self.tables.streams[name]
            extents, tracks = stream.extents_around(first, last)
            own = extents[:, IN_VOLUME] == number
            extents = np.repeat(extents[own], stream.schema.sizes[tracks[own]], axis=0)
            extents[:, IN_COLUMN] += stream.schema.columns_on(tracks[own])
            lengths = extents[:, LENGTH]
            places = np.stack(
                [extents[:, IN_COLUMN].repeat(lengths), aranges(extents[:, AT], lengths)]
            )
            live = stream.are_live(sequences_of(extents))
            if only or (stream.hidings and not released):
                variables = stream.schema.variables[stream.schema.places_on(tracks[own])]
                fields = variables.repeat(lengths), sequences_of(extents)
                live &= only(stream, *fields) if only else True
                live &= released or ~stream.are_released(*fields)
            if lost := self.tables.given_up.get(number):
                live &= ~np.isin(places[0] + 1j * places[1], [complex(*place) for place in lost])
            kept.append(places[:, live])
            expired.append(places[:, ~live])
        if staged:
            kept.append(self.staged_in(number).T)
        return _slices(number, kept), _slices(number, expired)

    def discarded_in(self, number: int) -> Ints:
        """The slices of a closed volume that only parts had which have been dropped."""
        places = set(self.tables.discarded.get(number, ()))
        if not places or self.tables.volumes[number].writer:
            return table_of(b"")
        if len(named := np.concatenate(self.contents(number))):
            places -= {address[1:] for address in expand(named).addresses()}
        return _slices(number, [np.array(sorted(places), np.int64).reshape(-1, 2).T])

    def staged_in(self, number: int) -> Ints:
        """The column and position of each field that a volume holds of an unfinished step."""
        fields = self.staged_fields()
        own = fields[fields["volume"] == number]
        return np.column_stack([own["column"], own["position"]])

    def staged_fields(self) -> np.ndarray:
        """The fields of all unfinished steps, as rows of STAGED_FIELD."""
        steps = self.tables.staged.values()
        packed = b"".join(part.fields for step in steps for part in step.parts.values())
        return np.frombuffer(packed, STAGED_FIELD)

    def _steps(self, streams: Streams, moment: Moment, now: bool) -> list[tuple[Stream, int]]:
        """The streams' steps at a moment. Cached, as all of a step's variables ask alike."""
        flags = HIDDEN * now
        steps = self._steps_at.get((id(streams), moment, flags))
        if steps is None:
            if len(self._steps_at) >= REMEMBERED_MOMENTS:
                self._steps_at.clear()
            near = streams.reaching(moment, moment, flags)
            steps = [(stream, sequence) for stream in near if (sequence := stream.find(moment))]
            self._steps_at[id(streams), moment, flags] = steps
        return steps

    def _grouped(self, pairs: Iterable[tuple[str, Stream]]) -> dict[str, Streams]:
        groups: defaultdict[str, list[Stream]] = defaultdict(list)
        for name, stream in pairs:
            groups[name].append(stream)
        return {name: Streams(own, self.spans) for name, own in groups.items()}

    def index_streams(self) -> None:
        self.streams_of = [NO_STREAMS] * len(self.streams_of)
        by_schema: defaultdict[Schema, list[Stream]] = defaultdict(list)
        for stream in self.tables.streams.values():
            by_schema[stream.schema].append(stream)
        by_variables: defaultdict[bytes, list[Stream]] = defaultdict(list)
        for schema, streams in by_schema.items():
            by_variables[schema.variables.tobytes()] += streams
        for streams in by_variables.values():
            self.add_streams(tuple(streams), streams[0].schema.variables.tolist())

    def _regroup(self, variables: Iterable[int], change: Callable[[Streams], Streams]) -> None:
        """Changes the variables' streams. Those that shared one tuple go on sharing one."""
        self.scoped, self.private_grids = {}, None
        changed: dict[int, tuple[Streams, Streams]] = {}  # keeps the old alive, and so its id
        for variable in variables:
            before = self.streams_of[variable]
            if id(before) not in changed:
                changed[id(before)] = before, change(before)
            _, self.streams_of[variable] = changed[id(before)]

    def _unindex_layout(self, number: int, volume: Volume) -> None:
        if volume.stripe:
            self.stripes_of[volume.stripe.family].remove(number)
            if not self.stripes_of[volume.stripe.family]:
                del self.stripes_of[volume.stripe.family]
            self.shard_count -= len(volume.disks)
            self.by_parity[len(volume.disks) - volume.stripe.data_shards] -= any(
                volume.stripe.volumes
            )
            self.empty_stripes.discard(number)
        elif volume.disks:
            self.by_holders[len(volume.disks)].remove(number)
            del self.unsealed[number]

    def _index_volumes(self, volumes: dict[int, Volume]) -> None:
        on: defaultdict[str, list[int]] = defaultdict(list)  # Sets are slow to fill in turns.
        for number, volume in volumes.items():
            for disk in volume.disks:
                on[disk].append(number)
            if volume.stripe:
                self.stripes_of.setdefault(volume.stripe.family, set()).add(number)
                self.shard_count += len(volume.disks)
                if any(volume.stripe.volumes):
                    self.by_parity[len(volume.disks) - volume.stripe.data_shards] += 1
                else:
                    self.empty_stripes.add(number)
            elif volume.disks:
                self.by_holders[len(volume.disks)].add(number)
                self.unsealed[number] = None
            if volume.writer:
                self.open_volumes.add(number)
                self.opened_by[volume.writer].add(number)
        for disk, numbers in on.items():
            self.volumes_on[disk].update(numbers)


def _holders(volume: Volume | None) -> set[str]:
    return set(volume.disks if volume else ())


def _slices(volume: int, places: list[Ints]) -> Ints:
    columns, positions = np.concatenate(places, axis=1)
    if not len(columns):
        return table_of(b"")
    return gather(
        FieldList(np.full(len(columns), volume), columns, positions, np.arange(len(columns)))
    )
