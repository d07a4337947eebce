"""Finds the steps that another site's upload replaced only in part, since it could not ask here.

That upload would have been refused. It has been acknowledged, and so has the rest of the step, so
neither is hidden. The rest is noted as left over, until the attempt brings it too.

Only the run's record says whether a step was changed, wherever the changed field lay: see
findings.py.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.runs import field_attempts
from cubelake.catalog.runs.mixing import add_mark, put_marks
from cubelake.catalog.state.hiding_codes import Leftover, ranges_of, sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Flags, Ints
from cubelake.runs import attempts
from cubelake.runs.attempts import NO_NUMBER, Attempt, Claims, Ranks, Times, claims_in
from cubelake.runs.ranking import Ranking
from cubelake.runs.record import FieldSelection, RunRecord
from cubelake.runs.scopes import Scope, by_scope_and_attempt


def note_leftovers(state: State, record: RunRecord, new: Claims) -> None:
    """Takes any sites' new claims and findings, which the record has by now."""
    of_uploads = attempts.has_scope(new, [c for c, one in record.scopes.items() if one.variables])
    for scope, attempt, claims in _unasked(state, record, new):
        uploads = attempts.chosen(new, of_uploads & (new["rank"] == attempt.rank))
        for stream in field_attempts.streams_reached(state, record.run, claims):
            shown = stream.without_withdrawals()
            steps = shown.readable(None, stream.steps_between(*field_attempts.ends(claims)))
            numbers = field_attempts.variables_of_run(state, stream, record.run.name)
            for fields in _ranked(state, record, stream, numbers, steps) if len(steps) else ():
                if scope.changes:
                    are_left = fields.are_older(attempt, uploads)
                else:
                    are_left = fields.may_be_left(record, scope, attempt)
                left = steps[are_left & fields.are_in(claims)]
                for alike in stream.alike(sorted(fields.variables)) if len(left) else ():
                    if own := ranges_of(shown.readable(alike[0], left)):
                        one = Leftover(own, frozenset(alike), attempt, state.index)
                        add_mark(state, stream, replace(one, is_presumed=not scope.changes))


def note_uncompared(state: State, attempt: Attempt, selections: list[FieldSelection]) -> None:
    """Takes fields that the attempt may have replaced. It has their keys, and cannot mend them."""
    mender = Attempt(attempt.number + 1, attempt.number + 1)
    for one in selections:
        leftover = Leftover(one.steps, one.variables or frozenset(), mender, state.index)
        add_mark(state, state.tables.streams[one.stream], leftover)


def end_leftovers(state: State, record: RunRecord, new: Claims) -> None:
    """Takes any sites' new claims and findings, which the record has by now."""
    for stream in field_attempts.streams_reached(state, record.run, new):
        parts = [own for one in stream.leftovers for own in _split(state, record, stream, one)]
        put_marks(state, stream, parts)


def _split(state: State, record: RunRecord, stream: Stream, one: Leftover) -> list[Leftover]:
    """Parts the fields that are still left over from the others."""
    if one.ended:
        return [one]
    steps, parts, claims = sequences_in(one.steps), [], claims_in(record.claims)
    suspects = attempts.chosen(claims, (claims["rank"] == one.attempt.rank) & one.is_presumed)
    for fields in _ranked(state, record, stream, sorted(one.variables), steps):
        stays = (fields.ranks < one.attempt.rank) & (not one.is_presumed)
        for scope, attempt, rows in _unasked(state, record, suspects):
            stays |= fields.are_in(rows) & fields.may_be_left(record, scope, attempt)
        for own, ended in (steps[~stays], state.index), (steps[stays], 0):
            if len(own):
                part = replace(one, steps=ranges_of(own), variables=fields.variables)
                parts.append(replace(part, ended=ended))
    return parts if any(part.ended for part in parts) else [one]


def _unasked(
    state: State, record: RunRecord, claims: Claims
) -> Iterator[tuple[Scope, Attempt, Claims]]:
    """Yields the claims that may tell of a change by an upload which did not count this site."""
    here = state.tables.site
    for scope, attempt, own in by_scope_and_attempt(claims, record.scopes):
        may_change = scope.changes or (scope.variables and not scope.repeats)
        if may_change and here not in scope.counted:
            is_own_upload = (own["site"] == attempts.code_of(here)) & bool(scope.variables)
            yield scope, attempt, attempts.chosen(own, ~is_own_upload)


class _Fields:
    """One member's variables that have the same claims, at some steps."""

    def __init__(self, member: int, variables: frozenset[int], times: Times, ranks: Ranks) -> None:
        self._member, self.variables, self._times, self.ranks = member, variables, times, ranks

    def _highest(self, claims: Claims) -> Ranks:
        return attempts.ranks_at(claims, self._member, self._times, NO_NUMBER)

    def are_in(self, claims: Claims) -> Flags:
        return self._highest(claims) != NO_NUMBER

    def are_older(self, attempt: Attempt, unheard: Claims) -> Flags:
        """Whether each ranks below the attempt, and is not a second writer's addition to its step.

        A finding may come long after the upload. `unheard` are the uploads that are news too.
        """
        added = (self.ranks == attempts.just_below(attempt).rank) & ~self.are_in(unheard)
        return (self.ranks < attempt.rank) & ~added

    def may_be_left(self, record: RunRecord, scope: Scope, attempt: Attempt) -> Flags:
        """Whether the attempt took a key from theirs, which no site has found to be unchanged."""
        claims, times = attempts.replacing(claims_in(record.claims)), self._times
        is_near = (claims["first"] <= times.max()) & (claims["last"] >= times.min())
        near = attempts.chosen(claims, is_near & attempts.is_for(claims, self._member))
        lower = attempts.chosen(near, near["rank"] < attempt.rank)
        found = attempts.chosen(near, near["rank"] == attempt.rank)
        scopes = {code: record.scopes.get(code, Scope()) for code in set(near["scope"].tolist())}
        kinds = {
            (
                tuple(code for code, one in scopes.items() if variable in one.variables),
                tuple(code for code, one in scopes.items() if variable in one.unchanged),
            )
            for variable in (scope.variables if len(lower) else ())
        }
        are_left = np.zeros(len(times), bool)
        for saving, clearing in kinds:
            loser = self._highest(attempts.chosen(lower, attempts.has_scope(lower, [*saving])))
            is_same = self.are_in(attempts.chosen(found, attempts.has_scope(found, [*clearing])))
            are_left |= (self.ranks <= loser) & ~is_same
        return are_left & (self.ranks.imag >= 0)


def _ranked(
    state: State, record: RunRecord, stream: Stream, numbers: Iterable[int], steps: Ints
) -> Iterator[_Fields]:
    moments = stream.moments(steps)
    ranking, times = Ranking(claims_in(record.claims), record.scopes, moments), moments.sortable()
    groups, ranks = defaultdict[tuple[int, int], list[int]](list), {}
    for number in numbers:
        own = ranking.of(variable := state.tables.variables[number].variable)
        groups[kind := (attempts.member_of(variable), id(own))].append(number)
        ranks[kind] = own
    return (_Fields(kind[0], frozenset(own), times, ranks[kind]) for kind, own in groups.items())
