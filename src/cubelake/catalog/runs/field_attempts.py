"""Which attempts each of this site's fields belongs to.

Mostly the claims on its key say so. But a claim may be of an upload that never saw the field, and
had other bytes. The field's stream then notes the field's own attempts.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from cubelake.catalog.state.hiding_codes import ranges_of, sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import NO_STREAMS, SUPERSEDED, Bound
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Flags, Ints
from cubelake.model.field import GRID_FILE_KEY, Variable
from cubelake.model.run_names import simulation_name
from cubelake.runs import attempts
from cubelake.runs.attempts import Claims, Ranks, Senders, claims_in, rank_from
from cubelake.runs.ranking import Ranking
from cubelake.runs.record import FieldSelection, RunName, RunRecord, SentFields
from cubelake.runs.scopes import Scopes, scopes_of, variable_code


class Ranked(NamedTuple):
    """One member's variables in a stream that have the same attempts. The ranks go with `steps`."""

    stream: Stream
    variables: list[int]
    sample: Variable  # one of them
    steps: Ints
    first: Ranks  # These two are as in Senders.
    last: Ranks

    @property
    def member(self) -> int:
        return attempts.member_of(self.sample)

    @property
    def are_readable(self) -> Flags:
        return np.isin(self.steps, self.stream.readable(self.variables[0], self.steps))

    @property
    def selection(self) -> FieldSelection:
        return FieldSelection(self.stream.name, ranges_of(self.steps), frozenset(self.variables))

    def only(self, which: Flags) -> "Ranked":
        steps, first, last = self.steps[which], self.first[which], self.last[which]
        return self._replace(steps=steps, first=first, last=last)

    def standing(self) -> "Ranked":
        """Keeps the fields that are readable, or withdrawn and not expired."""
        steps = self.stream.without_withdrawals().readable(self.variables[0], self.steps)
        return self.only(np.isin(self.steps, steps))

    def by_senders(self) -> Iterator[tuple[Senders, "Ranked"]]:
        for first, last in dict.fromkeys(zip(self.first.tolist(), self.last.tolist(), strict=True)):
            senders = Senders(rank_from(first), rank_from(last))
            yield senders, self.only((self.first == first) & (self.last == last))


def ranked(
    state: State, record: RunRecord, stream: Stream, steps: Ints, *also: Ranking
) -> Iterator[Ranked]:
    """Yields the run's fields in these steps, hidden or not. Each group is alike in `also` too."""
    if not len(steps):
        return
    by_last = Ranking(claims_in(record.claims), record.scopes, stream.moments(steps))
    by_first, knowns = by_last.by_last_change(), state.tables.variables
    notes = [(one, np.isin(steps, sequences_in(one.fields.steps))) for one in stream.senders]
    notes = [(one, are_noted) for one, are_noted in notes if are_noted.any()]
    groups = defaultdict[tuple[int, ...], list[int]](list)
    for number in variables_of_run(state, stream, record.run.name):
        variable = knowns[number].variable
        claimed = (id(ranking.of(variable)) for ranking in (by_first, by_last, *also))
        noted = (number in (one.fields.variables or ()) for one, _ in notes)
        groups[attempts.member_of(variable), *claimed, *noted].append(number)
    for numbers in groups.values():
        sample = knowns[numbers[0]].variable
        first, last = by_first.of(sample), by_last.of(sample)
        for one, are_noted in notes:
            if numbers[0] in (one.fields.variables or ()):
                first = np.where(are_noted, complex(*one.senders.first), first)
                last = np.where(are_noted, complex(*one.senders.last), last)
        for alike in stream.alike(numbers):
            if (are_there := np.isin(steps, stream.steps_of(alike[0], steps))).any():
                yield Ranked(stream, alike, sample, steps, first, last).only(are_there)


def near_claims(
    state: State, record: RunRecord, claims: Claims, scopes: Scopes
) -> Iterator[tuple[Ranked, Ranks]]:
    """Yields the fields around some claims, each group with the ranks of those on its keys."""
    return in_streams(state, record, claims, scopes, streams_reached(state, record.run, claims))


def near_claimed_keys(
    state: State, record: RunRecord, uploads: Claims, scopes: Scopes
) -> Iterator[tuple[Ranked, Ranks]]:
    """As `near_claims`, but leaves out the streams that have none of the uploads' variables."""
    codes = {code for one in scopes_of(uploads, scopes).values() for code in one.variables}
    knowns = state.tables.variables
    streams = (
        one
        for one in streams_reached(state, record.run, uploads)
        if any(variable_code(knowns[n].variable) in codes for n in one.schema.variables.tolist())
    )
    return in_streams(state, record, uploads, scopes, streams)


def in_streams(
    state: State, record: RunRecord, claims: Claims, scopes: Scopes, streams: Iterable[Stream]
) -> Iterator[tuple[Ranked, Ranks]]:
    for stream in streams:
        if len(steps := stream.steps_between(*ends(claims))):
            ranking = Ranking(claims, scopes, stream.moments(steps))
            for one in ranked(state, record, stream, steps, ranking):
                yield one, ranking.of(one.sample)[steps.searchsorted(one.steps)]


def among(
    state: State, record: RunRecord, selections: Iterable[FieldSelection]
) -> Iterator[Ranked]:
    """Every selection must name its variables."""
    for selection in selections:
        if stream := state.tables.streams.get(selection.stream):
            for one in ranked(state, record, stream, sequences_in(selection.steps)):
                if own := [n for n in one.variables if n in (selection.variables or ())]:
                    yield one._replace(variables=own)


def note(state: State, notes: Iterable[SentFields]) -> None:
    for one in notes:
        stream = state.tables.streams[one.fields.stream]
        stream.senders = (*(old for old in stream.senders if old.fields != one.fields), one)
        state.note_change(stream)


def note_as_ranked(state: State, fields: Ranked) -> None:
    note(state, (SentFields(own.selection, senders) for senders, own in fields.by_senders()))


def share(state: State, record: RunRecord, equal: Iterable[SentFields]) -> None:
    """Takes fields of this site, each with the attempts that have sent the same bytes elsewhere."""
    for found in equal:
        for one in list(among(state, record, [found.fields])):
            for senders, own in one.by_senders():
                if (joined := senders.joined(found.senders)) != senders:
                    note(state, [SentFields(own.selection, joined)])


def ends(claims: Claims) -> tuple[Bound, Bound]:
    first, last = complex(claims["first"].min()), complex(claims["last"].max())
    return (first.real, first.imag), (last.real, last.imag)


def streams_reached(state: State, run: RunName, claims: Claims) -> list[Stream]:
    streams = state.by_default_name.get(run.name, NO_STREAMS)
    near = streams.reaching(*ends(claims), SUPERSEDED) if len(claims) else []
    return [one for one in near if state.tables.simulations[one.source].project == run.project]


def variables_of_run(state: State, stream: Stream, name: str) -> list[int]:
    """Leaves out grid files, and other runs that were saved under the same name."""
    knowns, is_alone = state.tables.variables, len(stream.default_names) == 1
    return [
        number
        for number in stream.schema.variables.tolist()
        if (is_alone or simulation_name(knowns[number].variable) == name)
        and GRID_FILE_KEY not in knowns[number].variable.key
    ]
