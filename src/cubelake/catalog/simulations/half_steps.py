"""Finds the steps that another site's upload replaced only in part, since it could not ask here.

That upload would have been refused. It has been acknowledged, and so has the rest of the step, so
neither is hidden. The rest is noted as left over, until the attempt brings it too.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.simulations import hiding, overtaking
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.leftovers import Leftover
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.veils import ranges_of, sequences_in
from cubelake.model.arrays import Flags, Ints
from cubelake.model.field import Variable
from cubelake.simulations import attempts
from cubelake.simulations.attempts import NO_NUMBER, Attempt, Claims, Ranks, Times, claims_in
from cubelake.simulations.ranking import Ranking
from cubelake.simulations.record import FieldSelection, RunRecord
from cubelake.simulations.scopes import variable_code


def note_leftovers(
    state: State, before: RunRecord, after: RunRecord, new: Claims, spared: Sequence[FieldSelection]
) -> None:
    """Takes another site's new claims, before they have hidden anything."""
    new = attempts.chosen(new := attempts.replacing(new), new["rank"] > 0)
    for code, rank in dict.fromkeys(zip(new["scope"].tolist(), new["rank"].tolist(), strict=True)):
        scope = after.scopes.get(code)
        if not (scope and scope.variables) or state.tables.site in scope.counted:
            continue
        claims = attempts.chosen(new, attempts.has_scope(new, [code]) & (new["rank"] == rank))
        if streams := overtaking.streams_reached(state, after.run, claims):
            upload = _Upload(state, before, after, claims, spared)
            for stream in streams:
                if found := tuple(upload.leftovers_in(stream)):
                    stream.leftovers += found
                    state.note_change(stream)


def end_leftovers(state: State, record: RunRecord, new: Claims) -> None:
    """Takes any site's new claims, which the record has by now."""
    for stream in overtaking.streams_reached(state, record.run, new):
        if all(one.ended for one in stream.leftovers):
            continue
        now = tuple(own for one in stream.leftovers for own in _split(state, record, stream, one))
        if now != stream.leftovers:
            stream.leftovers = now
            state.note_change(stream)


def _split(state: State, record: RunRecord, stream: Stream, one: Leftover) -> list[Leftover]:
    """Parts the fields whose keys have passed to the higher attempt from the others."""
    if one.ended:
        return [one]
    steps, parts = sequences_in(one.steps), []
    for _, variables, ranks in _ranked(state, record, stream, sorted(one.variables), steps):
        passed = ranks >= one.attempt.rank
        for own, ended in (steps[passed], state.index), (steps[~passed], 0):
            if len(own):
                parts.append(replace(one, steps=ranges_of(own), variables=variables, ended=ended))
    return parts if any(part.ended for part in parts) else [one]


def _ranked(
    state: State, record: RunRecord, stream: Stream, numbers: Iterable[int], steps: Ints
) -> Iterator[tuple[int, frozenset[int], Ranks]]:
    """Yields each member's variables that have the same claims, with their ranks at the steps."""
    ranking = Ranking(claims_in(record.claims), record.scopes, stream.moments(steps))
    groups, ranks = defaultdict[tuple[int, int], list[int]](list), {}
    for number in numbers:
        own = ranking.of(variable := state.tables.variables[number].variable)
        groups[kind := (attempts.member_of(variable), id(own))].append(number)
        ranks[kind] = own
    return ((kind[0], frozenset(own), ranks[kind]) for kind, own in groups.items())


def _held(state: State, selections: list[FieldSelection]) -> Iterator[tuple[list[Variable], Times]]:
    """Yields the selected fields that were saved here and are not superseded."""
    for stream, alike, asked in hiding.groups_in(state, selections):
        steps = stream.without_withdrawals().unhidden(alike[0], stream.steps_of(alike[0], asked))
        if len(steps):
            variables = [state.tables.variables[number].variable for number in alike]
            yield variables, stream.moments(steps).sortable()


class _Upload:
    """New claims of one attempt and one scope."""

    def __init__(
        self,
        state: State,
        before: RunRecord,
        after: RunRecord,
        claims: Claims,
        spared: Sequence[FieldSelection],
    ) -> None:
        self._state, self._record, self._claims = state, after, claims
        self._attempt, code = Attempt.of(claims[0]), int(claims["scope"][0])
        self._scope, known = after.scopes[code], claims_in(before.claims)
        self._known = attempts.chosen(known, attempts.has_scope(known, [code]))
        self._hidden = defaultdict[int, list[Times]](list)  # the steps that lose a field, by member
        overtaken = overtaking.overtaken(state, before, claims, after.scopes)
        for variables, times in _held(state, overtaking.apart_from(overtaken, spared)):
            for member in set(map(attempts.member_of, variables)):
                self._hidden[member].append(times)
        here = {variable_code(one) for own, _ in _held(state, overtaken) for one in own}
        absent = set[int]() if self._scope.repeats else self._scope.variables - here
        codes = [own for own, one in after.scopes.items() if not absent.isdisjoint(one.variables)]
        rows = attempts.replacing(claims_in(after.claims))
        are_lower = attempts.has_scope(rows, codes) & (rows["rank"] < self._attempt.rank)
        self._elsewhere = attempts.chosen(rows, are_lower)  # on keys that a third site may lose

    def leftovers_in(self, stream: Stream) -> Iterator[Leftover]:
        state, rank, shown = self._state, self._attempt.rank, stream.without_withdrawals()
        steps = shown.readable(None, stream.steps_between(*overtaking.ends(self._claims)))
        if not len(steps):
            return
        times = stream.moments(steps).sortable()
        numbers = overtaking.variables_of_run(state, stream, self._record.run.name)
        for member, variables, ranks in _ranked(state, self._record, stream, numbers, steps):
            left = steps[(ranks < rank) & self._replaces(member, times, ranks.imag >= 0)]
            for alike in stream.alike(sorted(variables)) if len(left) else ():
                if len(own := shown.readable(alike[0], left)):
                    yield Leftover(ranges_of(own), frozenset(alike), self._attempt, state.index)

    def _replaces(self, member: int, times: Times, are_numbered: Flags) -> Flags:
        """Whether it replaces a field in each step: here, at its own site, or perhaps at a third.

        The last is not held against a field with no number, which may be a second writer's.
        """
        claimed, known, elsewhere = (
            attempts.ranks_at(claims, member, times, NO_NUMBER)
            for claims in (self._claims, self._known, self._elsewhere)
        )
        here = np.isin(times, np.concatenate([times[:0], *self._hidden[member]]))
        there = self._scope.replaces_step | (are_numbered & (elsewhere != NO_NUMBER))
        return here | (there & (claimed > known))
