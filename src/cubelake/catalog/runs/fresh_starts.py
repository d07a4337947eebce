"""Which variables a restart leaves with no unexpired step, so that their schedules start afresh.

A schedule is merged from all sites. If one forgot its part while another kept steps, the gaps
between those would no longer show. So the restart says what goes on at the other sites.
"""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from cubelake.catalog.rules import scheduling
from cubelake.catalog.runs import field_attempts
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import ALL_TIME, NO_STREAMS, SUPERSEDED
from cubelake.model.moments import Moment, Moments
from cubelake.runs.attempts import NO_NUMBER, Claims, claims_in, member_of
from cubelake.runs.ranking import Ranking
from cubelake.runs.record import FieldSelection, RunName, RunRecord
from cubelake.runs.scopes import Scopes, VariableSet, scopes_of, variable_code


def start_afresh(
    state: State, run: RunName, restarts: Claims, scopes: Scopes, taken: Iterable[FieldSelection]
) -> None:
    """Takes one attempt's restarts, and the fields that they have just superseded."""
    own = scopes_of(restarts, scopes).values()
    if any(site != state.tables.site for scope in own for site in scope.unasked):
        return

    def lasts_elsewhere(number: int) -> bool:
        variable = state.tables.variables[number].variable
        return any(one.has(variable) for scope in own for one in scope.lasting)

    numbers = {number for one in taken for number in one.variables or ()}
    ended = numbers and numbers - _lasting(state, run, restarts, scopes)
    scheduling.start_afresh(state, sorted(n for n in ended if not lasts_elsewhere(n)))


def reached_to_the_end(
    state: State, before: RunRecord, restarts: Claims, scopes: Scopes
) -> list[FieldSelection]:
    """Selects the variables whose last step the restarts take, even if the site has released it."""
    found, knowns = [], state.tables.variables
    for stream in state.by_default_name[before.run.name].of_each_kind():
        by_end = defaultdict[Moment, list[int]](list)
        if state.tables.simulations[stream.source].project == before.run.project:
            for number in field_attempts.variables_of_run(state, stream, before.run.name):
                if latest := knowns[number].latest:
                    by_end[latest].append(number)
        for latest, numbers in by_end.items():
            old = Ranking(claims_in(before.claims), before.scopes, end := Moments.of([latest]))
            new, each = Ranking(restarts, scopes, end), ((n, knowns[n].variable) for n in numbers)
            if own := [n for n, one in each if new.of(one)[0] > np.maximum(old.of(one)[0], 0)]:
                found.append(FieldSelection(stream.name, (), frozenset(own)))
    return found


def lasting_through(state: State, facts: RunRecord) -> list[VariableSet]:
    """Returns the run's variables that have an unexpired step here, outside a restart's range."""
    codes, members = defaultdict[int, set[int]](set), defaultdict[frozenset[int], set[int]](set)
    for number in sorted(_lasting(state, facts.run, claims_in(facts.claims), facts.scopes)):
        variable = state.tables.variables[number].variable
        codes[member_of(variable)].add(variable_code(variable))
    for member, own in codes.items():
        members[frozenset(own)].add(member)
    return [VariableSet(frozenset(own), variables) for variables, own in members.items()]


def _lasting(state: State, run: RunName, restarts: Claims, scopes: Scopes) -> set[int]:
    found = set[int]()
    for stream in state.by_default_name.get(run.name, NO_STREAMS).reaching(*ALL_TIME, SUPERSEDED):
        shown = stream.without_withdrawals()
        for alike in shown.alike(
            {*field_attempts.variables_of_run(state, stream, run.name)} - found
        ):
            if len(steps := shown.readable(alike[0], stream.all_steps())):
                ranks_of = Ranking(restarts, scopes, stream.moments(steps)).of
                ranks = {n: ranks_of(state.tables.variables[n].variable) for n in alike}
                found.update(n for n, own in ranks.items() if (own == NO_NUMBER).any())
    return found
