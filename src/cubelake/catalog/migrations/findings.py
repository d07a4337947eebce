"""What a site finds when a higher attempt takes its fields' keys, and how format 5 took that.

Only the site that has a field can tell whether the bytes are the same, and the rest of the step may
be anywhere. So it states its findings in the run's record, as claims that take no key.
half_steps.py reads them.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from cubelake.catalog.migrations import half_steps, takeovers
from cubelake.catalog.records import Learn
from cubelake.catalog.runs import hiding, overtaking
from cubelake.catalog.state.hiding_codes import ranges_of, sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.model.field import Identity
from cubelake.model.moments import Moment, Moments
from cubelake.runs import attempts
from cubelake.runs.attempts import Attempt, Claims, claims_in
from cubelake.runs.record import FieldSelection, RunName, RunRecord
from cubelake.runs.scopes import Scope, Scopes, by_scope_and_attempt, variable_code

_LABELLED = np.dtype([("label", "<u8"), ("digest", "V16")])
_MOST_KEPT = 100_000 * _LABELLED.itemsize  # bytes


class Contest(NamedTuple):
    """Unexpired fields of this site, even withdrawn ones, whose keys a site's uploads take."""

    site: str
    attempt: Attempt
    scope: Scope
    fields: list[FieldSelection]


def contests(
    state: State, before: RunRecord, news: RunRecord, site: str, new: Claims
) -> Iterator[Contest]:
    """Takes the site's new claims. It leaves out the fields that a restart in the news hides."""
    scopes, told = before.scopes | news.scopes, claims_in(news.claims)
    for scope, attempt, claims in by_scope_and_attempt(new, scopes):
        if scope.variables and (taken := takeovers.keys_taken(state, before, claims, scopes)):
            restarts = attempts.chosen(told, attempts.is_open_ended(told))
            restarted = takeovers.overtaken(state, before, restarts, scopes)
            if fields := _unexpired(state, overtaking.apart_from(taken, restarted)):
                yield Contest(scope.uploader or site, attempt, scope, fields)


def _unexpired(state: State, selections: list[FieldSelection]) -> list[FieldSelection]:
    return [
        FieldSelection(stream.name, ranges_of(steps), frozenset(alike))
        for stream, alike, asked in hiding.groups_in(state, selections)
        if len(steps := stream.without_withdrawals().readable(alike[0], asked))
    ]


def stated(
    state: State, run: RunName, judged: Iterable[Contest], same: Sequence[FieldSelection]
) -> RunRecord:
    """Returns the findings as facts. Only the fields in `same` are known to be unchanged."""
    rows, scopes = list[Claims](), Scopes()

    def add(attempt: Attempt, member: int, moments: Moments, scope: Scope) -> None:
        scopes[code := scope.code] = scope
        rows.append(attempts.claim_steps(attempt, member, moments, code))

    for site, attempt, scope, fields in judged:
        if scope.changes:  # The uploading site has said so already.
            continue
        changed = overtaking.apart_from(fields, same)
        counted = tuple(sorted({site, *scope.counted}))
        for member, moments, _ in _by_member(state, changed):
            add(attempt, member, moments, Scope(changes=True, counted=counted))
        for member, moments, codes in _by_member(state, overtaking.apart_from(fields, changed)):
            add(attempt, member, moments, Scope(unchanged=codes))
    return RunRecord(run, claims=attempts.joined(rows).tobytes(), scopes=scopes)


def _by_member(
    state: State, selections: list[FieldSelection]
) -> Iterator[tuple[int, Moments, frozenset[int]]]:
    for one in selections:
        moments = state.tables.streams[one.stream].moments(sequences_in(one.steps))
        codes = defaultdict[int, set[int]](set)
        for number in sorted(one.variables or ()):
            variable = state.tables.variables[number].variable
            codes[attempts.member_of(variable)].add(variable_code(variable))
        yield from ((member, moments, frozenset(own)) for member, own in codes.items())


def contested(
    state: State, before: RunRecord, news: RunRecord, unheard: dict[str, Claims]
) -> list[Contest]:
    each = (contests(state, before, news, site, unheard[site]) for site in sorted(unheard))
    return [one for own in each for one in own]


def note_uncompared(state: State, judged: list[Contest], told: Learn) -> None:
    for one in judged if told.uncompared else ():
        left = hiding.readable_among(state, overtaking.apart_from(one.fields, told.same))
        half_steps.note_uncompared(state, one.attempt, left)


def keep_digests(by_run: dict[str, bytes], name: str, packed: bytes) -> None:
    """Adds a run's digests. The run that has the most gives up its oldest to make room."""
    by_run[name] = by_run.get(name, b"") + packed
    while (excess := sum(map(len, by_run.values())) - _MOST_KEPT) > 0:
        _, largest = max((len(own), run) for run, own in by_run.items())
        if rest := by_run.pop(largest)[excess:]:
            by_run[largest] = rest


def digests_brought(
    kept: bytes, attempt: Attempt, keys: list[tuple[Identity, Moment]]
) -> dict[int, bytes]:
    """Returns the attempt's digests among a run's kept ones, by their places among the keys."""
    labels = [xxhash.xxh3_64_intdigest(msgspec.msgpack.encode((*key, attempt))) for key in keys]
    rows = np.frombuffer(kept, _LABELLED)
    known = dict(rows[np.isin(rows["label"], np.array(labels, "<u8"))].tolist())
    return {at: known[label] for at, label in enumerate(labels) if label in known}
