"""Marks the fields that may stand beside a higher attempt's new bytes, and ends such marks.

The run's record shows only that they may. Those bytes can turn out to be a copy, or be withdrawn,
which gateway/runs/mixed_steps.py finds out from the sites.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from cubelake.catalog.records import EndMixed
from cubelake.catalog.runs import field_attempts, hiding, overtaking
from cubelake.catalog.runs.field_attempts import Ranked
from cubelake.catalog.state.hiding_codes import Leftover, ranges_of
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.runs import attempts
from cubelake.runs.attempts import NO_NUMBER, Claims, claims_in
from cubelake.runs.record import FieldSelection, RunRecord
from cubelake.runs.scopes import by_scope_and_attempt, of_uploads, variable_code


def follow_claims(state: State, record: RunRecord, new: Claims) -> None:
    """Takes any sites' new claims, which the record has by now."""
    uploads = attempts.replacing(of_uploads(new, record.scopes))
    streams = field_attempts.streams_reached(state, record.run, uploads)
    if streams and not _has_lower_claims(record, uploads):
        streams = [one for one in streams if one.senders]
    near = field_attempts.in_streams(state, record, uploads, record.scopes, streams)
    for fields, _ in list(near):
        _mark(state, record, uploads, fields)
    end_mended(state, record, field_attempts.streams_reached(state, record.run, new))


def _has_lower_claims(record: RunRecord, uploads: Claims) -> bool:
    claims, first, last = claims_in(record.claims), uploads["first"].min(), uploads["last"].max()
    is_lower = (claims["rank"].imag >= 0) & (claims["rank"] < uploads["rank"].max())
    return bool((is_lower & (claims["first"] <= last) & (claims["last"] >= first)).any())


def mark_reinstated(state: State, record: RunRecord, streams: Iterable[Stream]) -> None:
    """An upload may have raced the order that has just brought fields of these streams back."""
    back = [
        FieldSelection(stream.name, one.steps, one.variables)
        for stream in streams
        for one in stream.hidings_made_by(state.index)
        if one.kind == "reinstated"
    ]
    mark(state, record, back)


def mark(state: State, record: RunRecord, selections: Iterable[FieldSelection]) -> None:
    """Takes fields that could not be mixed when the record's claims arrived."""
    for fields in list(field_attempts.among(state, record, selections)):
        _mark(state, record, of_uploads(claims_in(record.claims), record.scopes), fields)


def _mark(state: State, record: RunRecord, uploads: Claims, fields: Ranked) -> None:
    is_lower = (fields.last.imag >= 0) & (fields.last < uploads["rank"].max(initial=0))
    if not len((fields := fields.only(is_lower & fields.are_readable)).steps):
        return
    stream, knowns = fields.stream, state.tables.variables
    times = stream.moments(fields.steps).sortable()
    codes = {number: variable_code(knowns[number].variable) for number in fields.variables}
    for scope, attempt, claims in by_scope_and_attempt(uploads, record.scopes):
        are_below = fields.last < attempts.ranks_at(claims, fields.member, times, NO_NUMBER)
        beside = frozenset(number for number, code in codes.items() if scope.variables != {code})
        mark = Leftover(ranges_of(fields.steps[are_below]), beside, attempt, state.index, 0, True)
        if mark.steps and beside and not scope.repeats:
            add_mark(state, stream, mark)


def add_mark(state: State, stream: Stream, mark: Leftover) -> None:
    if mark not in stream.leftovers:
        put_marks(state, stream, [*stream.leftovers, mark])


def end_mended(state: State, record: RunRecord, streams: Iterable[Stream]) -> None:
    """Ends the marks of the fields that have come to belong to the higher attempt."""
    for stream in (own for own in streams if not all(one.ended for one in own.leftovers)):
        parts = []
        for one in stream.leftovers:
            marked = field_attempts.among(state, record, [one.of(stream.name)] * (not one.ended))
            mended = [own.only(own.last >= one.attempt.rank).selection for own in marked]
            parts += _split(state, stream, one, mended)
        put_marks(state, stream, parts)


def end_marks(state: State, told: EndMixed) -> None:
    for stream, whole in hiding.by_stream(state, told.fields):
        parts = []
        for one in stream.leftovers:
            is_meant = one.is_presumed and not one.ended and one.entry <= told.seen
            parts += _split(state, stream, one, whole * is_meant)
        put_marks(state, stream, parts)


def _split(
    state: State, stream: Stream, mark: Leftover, ending: list[FieldSelection]
) -> list[Leftover]:
    staying = overtaking.apart_from([marked := mark.of(stream.name)], ending)
    if not (ended := ending and overtaking.apart_from([marked], staying)):
        return [mark]
    return [
        replace(mark, steps=one.steps, variables=one.variables or frozenset(), ended=entry)
        for own, entry in ((ended, state.index), (staying, 0))
        for one in own
    ]


def put_marks(state: State, stream: Stream, marks: list[Leftover]) -> None:
    if tuple(marks) != stream.leftovers:
        stream.leftovers = tuple(marks)
        state.note_change(stream)
