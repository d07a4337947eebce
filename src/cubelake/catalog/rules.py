"""How each record changes the state. Deterministic: every gateway must come to the same result."""

import math

import numpy as np

from cubelake.catalog import records as r
from cubelake.catalog.state import Known, Staged, State, Volume
from cubelake.catalog.stream import IN_VOLUME, LENGTH, Stream, add_run
from cubelake.model.moments import Moments
from cubelake.model.pieces import table_of
from cubelake.query import Cadence


def apply_entry(state: State, entry: bytes) -> list[int]:
    """The outcome of each record: 0 if it was turned down, a volume's number for Open, else 1."""
    records = r.decode_entry(entry)
    state.index += 1
    return [int(apply(state, record)) for record in records]


def apply(state: State, record: r.AnyRecord) -> int:
    tables = state.tables
    match record:
        case r.Commit():
            return _commit(state, record)
        case r.Stage():
            return _stage(state, record)
        case r.Open():
            return _open(state, record)
        case r.Place():
            return _place(state, record)
        case r.Drop():
            return _drop(state, record.volume)
        case r.Abandon():
            return _abandon(state, record)
        case r.Define():
            _define(state, record)
        case r.Expire():
            _expire(state, record.now)
        case r.Close():
            _close(state, record.volumes)
        case r.Lengthen():
            tables.streams[record.stream].lengthen(record.first, record.last, record.expires)
            tables.streams[record.stream].changed = state.index
        case r.MoveCursor():
            cursors = tables.cursors.setdefault(record.stream, {})
            cursors[record.name] = max(cursors.get(record.name, 0), record.sequence)
        case r.Drain():
            (tables.draining.add if record.drain else tables.draining.discard)(record.node)
        case r.Revoke():
            for name, when in record.tokens.items():
                tables.revoked[name] = max(tables.revoked.get(name, 0.0), when)
        case r.Anchor():
            tables.anchored = record.generation
    return True


def _define(state: State, record: r.Define) -> None:
    for grid in record.grids:
        state.tables.grids.setdefault(grid.name, grid)
    for variable in record.variables:
        if variable.identity not in state.numbers:
            state.numbers[variable.identity] = len(state.tables.variables)
            state.tables.variables.append(Known(variable))


def _open(state: State, record: r.Open) -> int:
    number = state.tables.next_volume
    state.tables.next_volume += 1
    writer = (record.writer, record.incarnation)
    state.tables.volumes[number] = Volume(record.nodes, state.index, writer)
    state.open_volumes.add(number)
    for node in record.nodes:
        state.volumes_on[node].add(number)
    return number


def _place(state: State, record: r.Place) -> bool:
    volume = state.tables.volumes.get(record.volume)
    if volume is None or volume.writer or volume.placed != record.before:
        return False
    for node in volume.nodes:
        state.volumes_on[node].remove(record.volume)
    volume.nodes, volume.placed = record.nodes, state.index
    for node in volume.nodes:
        state.volumes_on[node].add(record.volume)
    return True


def _drop(state: State, number: int) -> bool:
    volume = state.tables.volumes.get(number)
    if volume is None or volume.writer or len(state.contents(number)[0]):
        return False
    for name in volume.streams:
        state.tables.streams[name].forget_volume(number, set(volume.variables))
    for node in volume.nodes:
        state.volumes_on[node].remove(number)
    del state.tables.volumes[number]
    return True


def _stage(state: State, record: r.Stage) -> bool:
    if not state.open_volumes.issuperset(set(table_of(record.fields, 5)[:, 1].tolist()) - {0}):
        return False
    staged = state.tables.staged.setdefault(record.step, Staged(record.at, {}))
    if record.part in staged.parts or any(p.of != record.of for p in staged.parts.values()):
        return False
    staged.parts[record.part] = record
    return True


def _unstage(state: State, step: str, begun: float) -> list[int] | None:
    """The volumes that its parts are in, or None if that step is no longer staged."""
    staged = state.tables.staged.get(step)
    if staged is None or staged.begun != begun:
        return None
    del state.tables.staged[step]
    fields = table_of(b"".join(part.fields for part in staged.parts.values()), 5)
    volumes = np.unique(fields[:, 1]).tolist()
    state.shrunk.update(set(volumes) - state.open_volumes)
    return volumes


def _abandon(state: State, record: r.Abandon) -> bool:
    volumes = _unstage(state, record.step, record.begun)
    _close(state, volumes or [])  # Only a closed volume gives up fields that no commit named.
    return volumes is not None


def _close(state: State, volumes: list[int]) -> None:
    for number in state.open_volumes.intersection(volumes):
        state.tables.volumes[number].writer = None
        state.open_volumes.remove(number)
        state.shrunk.add(number)


def _expire(state: State, now: float) -> None:
    for name in list(state.live_streams):
        stream = state.tables.streams[name]
        if stream.next_expiry > now:
            continue
        expired, stream.changed = stream.expire(now), state.index
        if stream.next_expiry == math.inf:
            state.live_streams.remove(name)
        for number, (first, last) in stream.volumes.items():
            if first > expired[-1]:
                break
            if last >= expired[0]:
                state.shrunk.add(number)


def _commit(state: State, record: r.Commit) -> bool:
    # Staged parts are kept through a volume's closing. Anything else in it may be gone.
    if not record.completes and not state.open_volumes.issuperset(record.sizes):
        return False
    if not all(_may_append(state, append) for append in record.appends):
        return False
    if record.completes and _unstage(state, *record.completes) is None:
        return False
    for append in record.appends:
        _append(state, append)
    for lengthen in record.lengthen:
        apply(state, lengthen)
    for number, size in record.sizes.items():
        state.tables.volumes[number].bytes += size
    return True


def _may_append(state: State, append: r.Append) -> bool:
    """The stream has not moved on, and no stream of the site holds any of these keys."""
    stream = state.tables.streams.get(append.stream)
    if (stream.last if stream else 0) != append.after:
        return False
    moments = Moments.unpack(append.moments)
    steps = list(zip(moments.base.tolist(), moments.lead.tolist(), strict=True))
    for variable, first, length, spacing, *_ in table_of(append.runs, 7).tolist():
        latest, start = state.tables.variables[variable].latest, first - append.after - 1
        if latest is not None and steps[start] <= latest:
            for moment in steps[start : start + length * spacing : spacing]:
                saved = state.locate(variable, moment)
                if saved and saved.address:
                    return False
    return True


def _append(state: State, append: r.Append) -> None:
    tables = state.tables
    stream = tables.streams.setdefault(append.stream, Stream(append.stream))
    moments = Moments.unpack(append.moments)
    stream.add_steps(moments, append.expires)
    state.live_streams.add(stream.name)
    stream.changed = state.appended = state.index
    if stream.last.bit_length() > append.after.bit_length():
        stream.reshaped = state.index
    runs = table_of(append.runs, 7)
    summaries: dict[tuple[object, ...], tuple[bytes, tuple[int, int]]] = {}
    for variable, *run in runs.tolist():
        known = tables.variables[variable]
        if variable not in stream.runs:
            _introduce(state, stream, variable)
        stream.runs[variable] = add_run(stream.runs.get(variable, b""), tuple(run))
        alike = (known.cadence, *run[:IN_VOLUME])  # Most variables of a step share the result.
        if alike not in summaries:
            start = run[0] - append.after - 1
            own = moments[start : start + run[1] * run[2] : run[2]]
            cadence = Cadence.of(own)
            if known.cadence:
                cadence = Cadence.unpack(known.cadence).merge(cadence)
            summaries[alike] = cadence.pack(), (int(own.base[-1]), int(own.lead[-1]))
        known.cadence, latest = summaries[alike]
        known.latest = max(known.latest or latest, latest)
    by_start = runs[np.argsort(runs[:, 1], kind="stable")]
    for number in dict.fromkeys(by_start[:, 1 + IN_VOLUME].tolist()):
        own_runs = by_start[by_start[:, 1 + IN_VOLUME] == number]
        volume = tables.volumes[number]
        volume.fields += int(own_runs[:, 1 + LENGTH].sum())
        volume.variables = sorted({*volume.variables, *own_runs[:, 0].tolist()})
        if number not in stream.volumes:
            volume.streams.append(stream.name)
        first = stream.volumes.get(number, (int(own_runs[0, 1]),))[0]
        stream.volumes[number] = (first, stream.last)


def _introduce(state: State, stream: Stream, variable: int) -> None:
    known = state.tables.variables[variable]
    key, axes = known.variable.key, known.variable.axes
    if not known.streams:
        state.searchable.add(variable, known.variable)
    known.streams.append(stream.name)
    if stream.runs:
        key = {name: value for name, value in stream.key.items() if key.get(name) == value}
        axes = tuple(axis for axis in stream.axes if axis in axes)
    stream.key, stream.axes, stream.reshaped = key, axes, state.index
