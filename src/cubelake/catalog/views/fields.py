"""The catalog's variables: which a request selects, and where their fields were saved."""

import functools
from collections.abc import Iterator, Mapping, Sequence
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.catalog.rules import forgetting, scheduling
from cubelake.catalog.runs import (
    apply_orders,
    hiding,
    projects,
    twins,
)
from cubelake.catalog.runs.numbering import continued_by
from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.variable_rows import Known
from cubelake.catalog.views.streams import StreamView
from cubelake.model.field import GridSpec, Identity, Variable
from cubelake.model.moments import Moment
from cubelake.query import Request
from cubelake.runs.record import FieldSelection
from cubelake.security.tokens import is_member


class Match(NamedTuple):
    number: int
    known: Known
    streams: Streams  # equal ones are mostly one object


class FieldView(StreamView):
    @property
    def numbers(self) -> Mapping[Identity, int]:
        """The number of each variable."""
        return self._state.numbers

    @property
    def grids(self) -> Mapping[str, GridSpec]:
        return self._tables.grids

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
