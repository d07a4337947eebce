"""Which of this site's fields a restart hides. No other claim hides any."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from cubelake.catalog.runs import field_attempts, hiding, stamps
from cubelake.catalog.runs.field_attempts import Ranked, ends
from cubelake.catalog.runs.hiding import change_fields
from cubelake.catalog.state.hiding_codes import SHOWN, Hiding, ranges_of, sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.model.arrays import without
from cubelake.runs import attempts, fingerprints
from cubelake.runs.attempts import NO_NUMBER, Claims
from cubelake.runs.record import FieldSelection, RunName, RunRecord
from cubelake.runs.scopes import Scopes, scopes_of


class Comparison(NamedTuple):
    """Readable fields that a restart hides, unless their fingerprints are among its own."""

    fingerprints: frozenset[int]
    fields: list[FieldSelection]


def _below(state: State, before: RunRecord, claims: Claims, scopes: Scopes) -> list[Ranked]:
    restarts = attempts.chosen(claims, attempts.is_restart(claims))
    near = field_attempts.near_claims(state, before, restarts, scopes)
    return [one.only(ranks > np.maximum(one.last, 0)) for one, ranks in near]


def _selections(groups: Iterable[Ranked]) -> list[FieldSelection]:
    return [one.selection for one in groups if len(one.steps)]


def overtaken(state: State, before: RunRecord, new: Claims, scopes: Scopes) -> list[FieldSelection]:
    """Returns the fields that the restarts among new claims take, even withdrawn or expired."""
    return _selections(
        one.only(np.isin(one.steps, one.stream.without_withdrawals().unhidden(number, one.steps)))
        for one in _below(state, before, new, scopes)
        for number in one.variables[:1]
    )


def out_of_reach(
    state: State, before: RunRecord, new: Claims, scopes: Scopes
) -> list[FieldSelection]:
    """Returns the fields with no number that restarts name, and are too low to hide."""
    return _selections(
        one.only((ranks != NO_NUMBER) & (one.last.imag < 0) & (ranks <= np.maximum(one.last, 0)))
        for one, ranks in field_attempts.near_claims(state, before, new, scopes)
    )


def saved_ahead(
    state: State, before: RunRecord, new: Claims, scopes: Scopes
) -> list[FieldSelection]:
    """Returns the readable fields in the restarts' ranges that are of their attempt or a higher."""
    return _selections(
        one.only(one.are_readable & (ranks > 0) & (ranks <= one.last))
        for one, ranks in field_attempts.near_claims(state, before, new, scopes)
    )


def to_compare(state: State, before: RunRecord, new: Claims, scopes: Scopes) -> list[Comparison]:
    found = []
    for code, scope in scopes_of(new, scopes).items():
        own = attempts.chosen(new, attempts.has_scope(new, [code]))
        fields = _selections(
            one.only(one.are_readable & fingerprints.may_be_among(scope.unchanged, moments))
            for one in (_below(state, before, own, scopes) if scope.unchanged else ())
            for moments in [one.stream.moments(one.steps)]
        )
        found += [Comparison(scope.unchanged, fields)] if fields else []
    return found


def hide_restarted(
    state: State,
    before: RunRecord,
    restarts: Claims,
    scopes: Scopes,
    site: str,
    same: Sequence[FieldSelection],
) -> list[FieldSelection]:
    """Takes one attempt's new restarts, which `site` made. Returns what they have hidden.

    The fields in `same` have bytes that a restart carries. They stay, and pass to the attempt.
    """
    spared = same if any(one.unchanged for one in scopes_of(restarts, scopes).values()) else ()
    hidden = apart_from(taken := overtaken(state, before, restarts, scopes), spared)
    for one in list(field_attempts.among(state, before, spared and apart_from(taken, hidden))):
        passed = one._replace(last=np.full(len(one.steps), restarts["rank"][0]))
        field_attempts.note_as_ranked(state, passed)
    reason = f"restarted by attempt {restarts['number'].max()} at {site}"
    hide_for_attempt(state, before, restarts, hidden, reason, site)
    supersede_expired(state, hidden, reason)
    return hidden


def supersede_expired(state: State, selections: list[FieldSelection], reason: str) -> None:
    """Nothing older is due in a restarted range. Subscribers need not hear of what had expired."""
    blank = Hiding((), None, state.index, "superseded", reason, again=True)
    for stream, own in hiding.by_stream(state, selections):
        if change_fields(stream, own, SHOWN, blank):
            state.note_change(stream)


def hide_for_attempt(
    state: State,
    before: RunRecord,
    claims: Claims,
    selections: list[FieldSelection],
    reason: str,
    site: str,
) -> None:
    rank, restarts = claims["rank"][0], attempts.is_open_ended(claims).any()
    is_news = (selections or restarts) and site != state.tables.site
    late_for = _late_for(state, before.run, claims, rank) if is_news else []
    if selections:
        blank = Hiding((), None, state.index, "superseded", reason, attempt=int(rank.real))
        hiding.hide_as(state, selections, blank, rank)
    for simulation in map(state.tables.simulations.__getitem__, late_for):
        late = stamps.with_late(simulation, rank, claims["first"].min(), claims["last"].max())
        state.put_simulation(simulation.name, late)


def _late_for(state: State, run: RunName, claims: Claims, rank: np.complex128) -> list[str]:
    """Returns the simulations whose logs have gone past the place of these claims.

    A restart comes before every step of its own attempt too.
    """
    restarts, names = attempts.is_open_ended(claims).any(), []
    for name in sorted(state.by_default_name[run.name].sources):
        epoch = stamps.current(state.tables.simulations[name])
        is_late = rank <= epoch if restarts else rank < epoch
        if is_late and state.by_simulation[name].reaches(*ends(claims)):
            names.append(name)
    return names


def apart_from(
    selections: Iterable[FieldSelection], spared: Sequence[FieldSelection]
) -> list[FieldSelection]:
    """Returns the selected fields that are not spared. Every selection must name its variables."""
    found = []
    for one in selections:
        own, alike = [other for other in spared if other.stream == one.stream], defaultdict(list)
        if not own:
            found.append(one)
            continue
        for number in sorted(one.variables or ()):
            alike[tuple(s.steps for s in own if number in (s.variables or ()))].append(number)
        for kept, numbers in alike.items():
            steps = sequences_in(one.steps)
            for ranges in kept:
                steps = without(steps, sequences_in(ranges))
            if len(steps):
                found.append(FieldSelection(one.stream, ranges_of(steps), frozenset(numbers)))
    return found
