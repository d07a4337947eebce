"""The rules by which stored fields get new names, times and grids after an upgrade."""

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.records import Relabel
from cubelake.catalog.rules import scheduling
from cubelake.catalog.rules.forgetting import is_unused
from cubelake.catalog.rules.relabelling import relabel
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables
from cubelake.catalog.state.variable_rows import Known
from cubelake.model.field import Variable


def finish_staged(tables: Tables, step: str, streams: list[str]) -> None:
    if step in tables.staged_by_older:
        tables.staged_by_older.remove(step)
        tables.unread |= {name: (0, tables.streams[name].last) for name in streams}


@revised
def may_be_described_anew(state: State, number: int) -> bool:
    return is_unused(state, number)


def redescribe(state: State, number: int, variable: Variable) -> None:
    """Replaces the description of an older release, and one that no saved field has."""
    tables, known = state.tables, state.tables.variables[number]
    if variable != known.variable and may_be_described_anew(state, number):
        tables.variables[number] = replace(known, variable=variable.with_shared_texts())
    if number in tables.outdated:
        tables.outdated.remove(number)
        tables.variables[number] = replace(known, variable=variable.with_shared_texts())
        if known.latest and variable != known.variable:
            state.searchable.remove_all({number: known.variable})
            state.searchable.add(number, variable)
            state.note_reshaped([number])
            for stream in state.streams_of[number]:
                state.note_change(stream)


def apply_relabel(state: State, record: Relabel) -> bool:
    tables = state.tables
    if tables.unread.get(record.stream) != record.unread:
        return False
    if not all(tables.variables[n].variable.key for own in record.changes for n in own.becomes):
        return False  # One was forgotten meanwhile.
    first, last = record.unread
    if record.next is None:
        del tables.unread[record.stream]
    else:
        tables.unread[record.stream] = record.next, last
    stream = tables.streams[record.stream]
    numbers = stream.schema.variables
    read = (numbers >= first) & (record.next is None or numbers < record.next)
    tables.outdated.difference_update(numbers[read].tolist())
    if record.changes:
        before = stream.schema
        held = relabel(stream, record.changes, last)
        for number, fields in held.items():
            if len(fields):
                _hold(state, stream, number, fields["sequence"], before.column_of(number) is None)
            elif before.column_of(number):
                _let_go(state, stream, number)
        state.note_reshaped(list(held))
        state.note_change(stream)
        state.note_new_steps()
    return True


def _hold(state: State, stream: Stream, number: int, sequences: np.ndarray, is_new: bool) -> None:
    known = state.tables.variables[number]
    if known.latest is None:
        state.searchable.add(number, known.variable)
    if is_new:
        state.add_streams((stream,), [number])
        key = known.variable.key
        stream.key = {name: value for name, value in stream.key.items() if key.get(name) == value}
    scheduling.note_steps(state, stream, [number], sequences)


def _let_go(state: State, stream: Stream, number: int) -> None:
    """Takes the variable out of the stream. If no other has it, searches no longer find it."""
    others = (own for own in state.streams_of[number] if own is not stream)
    state.streams_of[number] = Streams(others, state.spans)
    if not state.streams_of[number]:
        variable = state.tables.variables[number].variable
        state.searchable.remove_all({number: variable})
        state.tables.variables[number] = Known(variable)
