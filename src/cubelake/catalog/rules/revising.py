"""The rules by which stored fields get new names, times and grids after an upgrade."""

from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.records import Relabel, Relabelling
from cubelake.catalog.rules import scheduling
from cubelake.catalog.rules.forgetting import is_unused
from cubelake.catalog.state.extents import AT, EXTENT, IN_COLUMN, IN_VOLUME, LENGTH, sequences_of
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.rows import Known
from cubelake.catalog.state.schema import TRACK, VARIABLE, Schema
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import Ints, ramps, stride_starts
from cubelake.model.field import Variable
from cubelake.model.slices import table_of

FIELD = np.dtype([(name, np.int64) for name in ("sequence", "volume", "column", "position")])
Fields = np.ndarray  # of FIELD, by sequence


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


def fields_of(stream: Stream, variable: int) -> Fields:
    """The variable's fields, expired ones too. A dropped volume's are at (0, 0, 0)."""
    track, column = stream.schema.column_of(variable) or (None, 0)
    extents = table_of(b"" if track is None else stream.tracks[track])
    fields = np.zeros(extents[:, LENGTH].sum(), FIELD)
    each = np.repeat(extents, extents[:, LENGTH], axis=0)
    stored = each[:, IN_VOLUME] != 0
    fields["sequence"], fields["volume"] = sequences_of(extents), each[:, IN_VOLUME]
    fields["column"] = stored * (each[:, IN_COLUMN] + column)
    fields["position"] = stored * (each[:, AT] + ramps(extents[:, LENGTH]))
    return fields


def relabel(stream: Stream, changes: list[Relabelling], last: int) -> dict[int, Fields]:
    """Gives a stream's stored fields to other variables. Steps, addresses and expiries stay.

    Changes the steps up to `last`. Returns all the fields of each variable concerned.
    """
    held: dict[int, Fields] = {}

    def own(variable: int) -> Fields:
        return held[variable] if variable in held else fields_of(stream, variable)

    for change in changes:
        fields = own(change.variable)
        stretch = np.searchsorted(change.firsts, fields["sequence"], "right") - 1
        targets = np.array(change.becomes)[np.maximum(stretch, 0)]
        targets[fields["sequence"] > last] = change.variable
        stays = np.ones(len(fields), bool)
        for target in sorted(set(change.becomes) - {change.variable}):
            there = own(target)
            moves = (targets == target) & ~np.isin(fields["sequence"], there["sequence"])
            joined = np.concatenate([there, fields[moves]])
            held[target] = joined[np.argsort(joined["sequence"])]
            stays &= ~moves
        held[change.variable] = fields[stays]
    _reseat(stream, held)
    return held


def _reseat(stream: Stream, held: dict[int, Fields]) -> None:
    """Rebuilds the schema: equal extents share a track, and a variable with no field leaves."""
    table = stream.schema.table[:, ~np.isin(stream.schema.variables, list(held))].astype(np.int64)
    tracks = list(stream.tracks)
    numbers = {track: number for number, track in enumerate(tracks)}
    added = []
    for variable, fields in held.items():
        if len(fields):
            column = int(fields["column"][(fields["volume"] != 0).argmax()])
            track = _track(fields, column)
            if numbers.setdefault(track, len(tracks)) == len(tracks):
                tracks.append(track)
            added.append((variable, numbers[track], column))
    table = np.concatenate([table, np.array(added, np.int64).reshape(-1, 3).T], axis=1)
    used, table[TRACK] = np.unique(table[TRACK], return_inverse=True)
    stream.tracks = tuple(tracks[number] for number in used.tolist())
    stream.schema = Schema.of(table[:, np.argsort(table[VARIABLE])].astype("<i4").tobytes())


def _track(fields: Fields, column: int) -> bytes:
    volume, position = fields["volume"], fields["position"]
    continues = (np.diff(volume) == 0) & (np.diff(fields["column"]) == 0)
    continues &= np.diff(position) == (volume[1:] != 0)
    extents = []
    for start, stop in pairwise([0, *(np.flatnonzero(~continues) + 1).tolist(), len(fields)]):
        sequences: Ints = fields["sequence"][start:stop]
        for first, end in pairwise([*stride_starts(sequences).tolist(), len(sequences)]):
            sequence, number, own_column, at = fields[start + first].tolist()
            spacing = int(sequences[first + 1]) - sequence if end - first > 1 else 1
            relative = own_column - column if number else 0
            extents.append(EXTENT.pack(sequence, end - first, spacing, number, relative, at))
    return b"".join(extents)
