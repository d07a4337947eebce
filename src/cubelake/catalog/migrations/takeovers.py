"""Which of a site's fields an attempt replaced in format 5, where uploads' claims hid too.

A field belongs to the attempt that its key belonged to when it was saved. It is hidden once the key
passes to a higher one, unless that only repeats its bytes. So no stored field says whose it is.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from cubelake.catalog.runs.field_attempts import ends, streams_reached, variables_of_run
from cubelake.catalog.runs.overtaking import apart_from, hide_for_attempt, supersede_expired
from cubelake.catalog.state.hiding_codes import WITHDRAWN, ranges_of
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Flags, Ints
from cubelake.runs import attempts
from cubelake.runs.attempts import NO_NUMBER, Claims, Ranks, claims_in
from cubelake.runs.ranking import Ranking
from cubelake.runs.record import FieldSelection, RunRecord
from cubelake.runs.scopes import Scope, Scopes


class _Reached(NamedTuple):
    """Some fields of a stream near new claims of one scope. The arrays go with `steps`."""

    stream: Stream
    member: int
    variables: list[int]
    steps: Ints
    scope: Scope
    before: Ranks  # of their keys
    last_changed: Ranks  # as in `Scope.repeats`
    claimed: Ranks  # by the new claims
    step_claimed: Ranks  # by those, for whichever variables

    @property
    def are_replaced(self) -> Flags:
        passed = self.claimed > np.maximum(self.before, 0)
        repeats = self.scope.repeats
        return passed & (self.last_changed != complex(*repeats)) if repeats else passed

    def selection(self, which: Flags) -> FieldSelection:
        steps = ranges_of(self.steps[which])
        return FieldSelection(self.stream.name, steps, frozenset(self.variables))


def overtaken(state: State, before: RunRecord, new: Claims, scopes: Scopes) -> list[FieldSelection]:
    """Returns the fields that new claims take from a lower attempt, even withdrawn ones."""
    selections, new = [], attempts.replacing(new)
    reached = list(_reached(state, before, new, scopes))
    halves = _half_taken(state, reached, new, scopes)
    for one in reached:
        selections.append(one.selection(one.are_replaced))
        # What was withdrawn from a replaced step must not come back beside the new attempt.
        left = one.steps[(one.step_claimed > np.maximum(one.before, 0)) & ~one.are_replaced]
        if times := halves.get(one.member):
            left = left[~np.isin(one.stream.moments(left).sortable(), times)]
        for alike in one.stream.alike(one.variables) if one.scope.replaces_step else ():
            withdrawn = ranges_of(one.stream.in_state(WITHDRAWN, alike[0], left))
            selections.append(FieldSelection(one.stream.name, withdrawn, frozenset(alike)))
    return [one for one in selections if one.steps]


def _half_taken(
    state: State, reached: list[_Reached], new: Claims, scopes: Scopes
) -> dict[int, list[complex]]:
    """Returns each member's times at which an upload that could not ask here lacks a field.

    It has not taken those steps over, whatever its own site found.
    """
    here, halves = state.tables.site, defaultdict[int, list[complex]](list)
    unasked = [one for one in reached if one.scope.replaces_step and here not in one.scope.counted]
    # This site's own claims name no site until they are stamped.
    for one in unasked if set(new["site"].tolist()) - {0, attempts.code_of(here)} else ():
        ranking = Ranking(new, scopes, one.stream.moments(one.steps))
        is_lower = one.step_claimed > np.maximum(one.before, 0)
        for alike in one.stream.alike(one.variables):
            each = (ranking.of(state.tables.variables[number].variable) for number in alike)
            for brought in {id(ranks): ranks for ranks in each}.values():
                steps = one.stream.readable(alike[0], one.steps[is_lower & (brought == NO_NUMBER)])
                halves[one.member] += one.stream.moments(steps).sortable().tolist()
    return halves


def keys_taken(
    state: State, before: RunRecord, new: Claims, scopes: Scopes
) -> list[FieldSelection]:
    """Returns those of the overtaken fields whose own keys the claims name."""
    selections = (one.selection(one.are_replaced) for one in _reached(state, before, new, scopes))
    return [one for one in selections if one.steps]


def _reached(state: State, before: RunRecord, new: Claims, scopes: Scopes) -> Iterator[_Reached]:
    for code in np.unique(new["scope"]).tolist():
        claims = attempts.chosen(new, attempts.has_scope(new, [code]))
        for stream in streams_reached(state, before.run, claims):
            steps = stream.without_withdrawals().unhidden(None, stream.steps_between(*ends(claims)))
            if not len(steps):
                continue
            moments = stream.moments(steps)
            old = Ranking(claims_in(before.claims), before.scopes, moments)
            rankings = old, old.by_last_change(), Ranking(claims, scopes, moments)
            groups, ranks = defaultdict[tuple[int, ...], list[int]](list), {}
            for number in variables_of_run(state, stream, before.run.name):
                variable = state.tables.variables[number].variable
                own = [ranking.of(variable) for ranking in rankings]
                groups[kind := (attempts.member_of(variable), *map(id, own))].append(number)
                ranks[kind] = own
            for kind, numbers in groups.items():
                (was, changed, claimed), scope = ranks[kind], scopes.get(code, Scope())
                of_steps = rankings[-1].of_steps(kind[0])
                yield _Reached(
                    stream, kind[0], numbers, steps, scope, was, changed, claimed, of_steps
                )


def hide_overtaken(
    state: State,
    before: RunRecord,
    new: Claims,
    scopes: Scopes,
    site: str,
    spared: Sequence[FieldSelection],
) -> list[FieldSelection]:
    """Takes one attempt's new claims, which `site` made. Returns what its restarts have taken."""
    verb = "restarted" if attempts.is_open_ended(new).any() else "replaced"
    reason = f"{verb} by attempt {new['number'].max()} at {site}"
    restarts = attempts.is_restart(new)
    restarted = overtaken(state, before, attempts.chosen(new, restarts), scopes)
    replaced = overtaken(state, before, attempts.chosen(new, ~restarts), scopes)
    hide_for_attempt(state, before, new, restarted + apart_from(replaced, spared), reason, site)
    supersede_expired(state, restarted, reason)
    return restarted
