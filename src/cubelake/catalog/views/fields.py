"""The catalog's streams and variables: which a reader may see and selects, and where they lie."""

import functools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.rules import forgetting, scheduling
from cubelake.catalog.runs import apply_orders, hiding, projects, twins
from cubelake.catalog.runs.numbering import continued_by
from cubelake.catalog.runs.projects import grid_files_behind, with_secrets
from cubelake.catalog.state.indexed import Saved, State
from cubelake.catalog.state.rows import Known
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import EXPIRED, Stream
from cubelake.catalog.storage_view import StorageView, from_state, from_tables
from cubelake.model.field import GRID_STREAM_PREFIX, GridSpec, Identity, Variable
from cubelake.model.moments import Moment
from cubelake.query import Request
from cubelake.runs.orders import OrderName
from cubelake.runs.record import FieldSelection
from cubelake.security.tokens import Projects, is_member


class StreamView(StorageView):
    """The catalog's streams, and which of them a reader may see."""

    def __init__(self, state: State) -> None:
        super().__init__(state)
        self.as_of: int | None = None  # the last entry that counts, for `match` and `locate`
        self.later_orders: frozenset[OrderName] = frozenset()  # that count all the same
        self.is_kept = False  # whether steps that have expired since `as_of` can still be read
        self._projects: Projects = None
        self._named_files: frozenset[str] = frozenset()  # grid files that show all the same

    def mark(self, index: int | None = None) -> Mark:
        return self._state.mark(self.as_of if index is None else index)

    def has_passed(self, mark: Mark) -> bool:
        return self._state.has_passed(mark)

    def may_see(self, simulation: str) -> bool:
        if self._projects is None or not (known := self._tables.simulations.get(simulation)):
            return True
        if simulation.startswith(GRID_STREAM_PREFIX) and simulation in self.hidden_grid_files:
            return False
        return known.published or is_member(self._projects, known.project)

    def _visible(self, streams: Streams) -> Streams:
        return streams.of_sources(filter(self.may_see, streams.sources)) if self.closed else streams

    @property
    def closed(self) -> frozenset[str]:
        """The projects with simulations or grid files that this reader may not see."""
        if self._projects is None:
            return frozenset()
        owners = with_secrets(self._state)
        return frozenset(one for one in owners if not is_member(self._projects, one))

    @property
    def hidden_grid_files(self) -> frozenset[str]:
        """Those that place no simulation which this reader may see, in a lake with projects."""
        if not (closed := self.closed):
            return frozenset()
        return grid_files_behind(self._state, closed) - self._named_files

    def stream(self, name: str) -> Stream | None:
        return self._tables.streams.get(name)

    def streams_of(self, variable: int) -> Streams:
        return self._state.streams_of[variable]

    def streams_holding(self, variables: Iterable[int]) -> list[Stream]:
        return self._state.streams_holding(variables)

    def count_streams(self) -> int:
        """How many simulations the reader may see."""
        hidden = sum(len(self._state.unpublished.get(project, ())) for project in self.closed)
        return (
            len(self._tables.simulations or self._tables.streams)
            - hidden
            - len(self.hidden_grid_files)
        )

    def count_live_steps(self) -> int:
        streams = map(self._tables.streams.__getitem__, self._state.live_streams)
        shown = (s for s in streams if self.may_see(s.source)) if self.closed else streams
        expiries = np.frombuffer(b"".join(stream.expiries for stream in shown), "<f8")
        return int(np.count_nonzero(expiries != EXPIRED))


class Match(NamedTuple):
    number: int
    known: Known
    streams: Streams  # equal ones are mostly one object


class FieldView(StreamView):
    # The number of each variable.
    numbers: Mapping[Identity, int] = from_state("numbers")
    grids: Mapping[str, GridSpec] = from_tables("grids")

    def needs_defining(self, variable: Identity) -> bool:
        number = self._state.numbers.get(variable)
        return number is None or number in self._tables.outdated

    def variable(self, number: int) -> Variable:
        return self._tables.variables[number].variable

    def variables(self, numbers: list[int]) -> list[Variable]:
        return [*map(attrgetter("variable"), map(self._tables.variables.__getitem__, numbers))]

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

    def twins_of(self, variable: Variable) -> list[int]:
        return twins.twins_of(self._state, variable)

    def values_of(self, key: str) -> tuple[str, ...]:
        """The stored values of a key, including those that the reader may not see."""
        return self._state.searchable.values_of(key)

    @property
    def version_of_keys(self) -> object:
        """It stays equal while `numbers_matching` and `alternatives` would give the same again."""
        return self._state.searchable.edition, self._state.projects_changed

    def version_of(self, variables: list[int]) -> object:
        """It stays equal while their schedules, their streams and all that those hold do."""
        knowns, streams = self._tables.variables.__getitem__, self._state.streams_of.__getitem__
        groups = list(map(streams, variables))
        changed = max((group.last_changed for group in set(groups)), default=0)
        return list(map(knowns, variables)), groups, changed

    def alternatives(self, request: Request) -> dict[str, list[str]]:
        hidden = projects.variables_behind(self._state, self.closed) if self.closed else frozenset()
        return self._state.searchable.alternatives(request, hidden)

    def locate(self, variable: int, moment: Moment) -> Saved | None:
        saved = self._state.locate(
            variable, moment, self.as_of, self.later_orders, kept=self.is_kept
        )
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

    def readable_among(self, selections: list[FieldSelection]) -> list[FieldSelection]:
        return hiding.readable_among(self._state, selections)

    def variable_codes(self) -> apply_orders.VariableCodes:
        return apply_orders.VariableCodes(self._tables)

    def stream_of(self, selection: FieldSelection) -> Stream:
        return self._tables.streams[selection.stream]

    def forgotten_since(self, request: Request) -> Iterator[dict[str, str]]:
        """The keys of what the request may have had as of this view, and the site has forgotten."""
        may_see = functools.partial(is_member, self._projects)
        return forgetting.lapsed_since(self._state, self.as_of or 0, request, may_see)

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
        streams = streams.as_of(self.as_of, self.later_orders, kept=self.is_kept)
        if not sees_all:
            return _held_by(streams, group)
        alike = {n: known.cadence for n, known, _ in group if known.rescheduled <= self.as_of}
        cadences = alike and scheduling.before_going_on(
            alike, streams, self._tables.spaced, is_amended=group[0].streams.any_amended
        )
        went_on = [
            Match(number, replace(known, cadence=cadences[number]), streams)
            for number, known, _ in group
            if number in cadences
        ]
        changed = [match for match in group if match.known.rescheduled > self.as_of]
        if not changed:
            return went_on
        then = scheduling.recorded_at(self.as_of, self._tables.rescheduled)
        return went_on + _held_by(streams, changed, then)


def is_asked(request: Request, stream: Stream) -> bool:
    """Whether the request's `source`, if it has one, names the stream or its simulation."""
    if (names := request.streams) is None:
        return True
    return stream.source in names or stream.name in names or continued_by(stream.source) in names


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
