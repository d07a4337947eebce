"""How each record changes the state. Deterministic: every gateway must come to the same result."""

import functools
from collections import Counter, defaultdict
from collections.abc import Iterator
from sys import intern

import numpy as np
from msgspec.structs import replace

from cubelake.catalog import (
    cursors,
    elsewhere,
    filling,
    hiding,
    projects,
    revising,
    simulations,
    stamps,
    stripes,
)
from cubelake.catalog import records as r
from cubelake.catalog.entries import decode_entry
from cubelake.catalog.eras import ERAS_KEPT, Era
from cubelake.catalog.forgetting import forget, forgotten_steps
from cubelake.catalog.runs import IN_VOLUME, LENGTH
from cubelake.catalog.state import State
from cubelake.catalog.stream import SAVING, Stream
from cubelake.catalog.tables import VARIABLES_A_PAGE, Known, Staged, Volume
from cubelake.errors import CubelakeError
from cubelake.membership.register import Enrolled
from cubelake.model.arrays import Ints
from cubelake.model.moments import Moment, Moments
from cubelake.model.pieces import table_of
from cubelake.query import Cadence
from cubelake.query.completeness.schedule import Schedule


class HalfApplied(CubelakeError):
    """A rule raised. The state may hold part of the entry, and must never be used again."""

    def __init__(self, index: int) -> None:
        super().__init__(f"entry {index} of the catalog cannot be applied")
        self.index = index


def apply_entry(state: State, entry: bytes) -> list[int]:
    """The outcome of each record: 0 if it was turned down, any new volume's number, else 1."""
    records = decode_entry(entry)
    state.index += 1
    try:
        return [int(apply(state, record)) for record in records]
    except Exception as error:
        raise HalfApplied(state.index) from error


def apply(state: State, record: r.AnyRecord) -> int:
    tables = state.tables
    match record:
        case r.Commit():
            return _commit(state, record)
        case r.Restart():
            return hiding.apply_restart(state, record)
        case r.Withdraw():
            hiding.apply_withdrawal(state, record)
        case r.Publish():
            projects.publish(state, record.simulations)
        case r.SetQuota():
            projects.set_quota(tables, record.project, record.bytes)
        case r.NoteWriter():
            elsewhere.note_writer(tables, record)
        case r.NoteRivals():
            elsewhere.note_rivals(tables, record)
        case r.Relabel():
            return revising.apply_relabel(state, record)
        case r.Stage():
            return _stage(state, record)
        case r.Open():
            return _open(state, record)
        case r.Place():
            return _place(state, record)
        case r.BeginStripe():
            return stripes.begin(state, record)
        case r.Seal():
            return stripes.seal(state, record)
        case r.Drop():
            return _drop(state, record.volume)
        case r.Abandon():
            return _abandon(state, record)
        case r.Identify():
            return _identify(state, record)
        case r.Enrol():
            return _enrol(state, record)
        case r.Define():
            _define(state, record)
        case r.Declare():
            _declare(state, record)
        case r.Expire():
            _expire(state, record.now)
        case r.Forget():
            forget(state, record.streams)
        case r.Close():
            _close(state, record.volumes)
        case r.Lengthen():
            return _lengthen(state, record)
        case r.MoveCursor():
            return cursors.move(tables, record)
        case r.DropCursor():
            return cursors.drop(tables, record)
        case r.Drain():
            (tables.draining.add if record.drain else tables.draining.discard)(record.node)
        case r.Revoke():
            for name, when in record.tokens.items():
                tables.revoked[name] = max(tables.revoked.get(name, 0.0), when)
        case r.Anchor():
            tables.anchored = record.generation
        case r.BeginEra():
            tables.eras = [*tables.eras[1 - ERAS_KEPT :], Era(state.index, record.name)]
        case r.Upgrade():
            if record.format > tables.format:
                revising.begin(tables)
                simulations.begin(state)
            tables.format = max(tables.format, record.format)
            cursors.drop_useless(tables)
    return True


def _identify(state: State, record: r.Identify) -> bool:
    if state.tables.lake:
        return False
    state.tables.lake, state.tables.site = record.lake, record.site
    return True


def _enrol(state: State, record: r.Enrol) -> bool:
    disks = state.tables.disks
    known = disks.get(record.serial)
    if known is None and any(one.name == record.name for one in disks.values()):
        return False
    if known and known.node == record.node:
        return False
    enrolled = Enrolled(known.name if known else record.name, record.node, state.index)
    state.tables.disks = disks | {record.serial: enrolled}
    return True


def _define(state: State, record: r.Define) -> None:
    for grid in record.grids:
        state.tables.grids.setdefault(grid.name, grid)
    for variable in record.variables:
        number = state.numbers.get(variable.identity)
        if number is None:
            state.tables.variables.append(Known(variable.with_shared_texts()))
            state.index_variable(variable)
        else:
            revising.redescribe(state, number, variable)


def _declare(state: State, record: r.Declare) -> None:
    schedule, variables = Schedule.unpack(record.schedule), state.tables.variables
    declared = functools.cache(lambda cadence: Cadence.unpack(cadence).declaring(schedule).pack())
    for number in record.variables:
        variables[number] = replace(variables[number], cadence=declared(variables[number].cadence))
        state.tables.reshaped[number // VARIABLES_A_PAGE] = state.index
    for stream in {s.name: s for n in record.variables for s in state.streams_of[n][-1:]}.values():
        state.note_change(stream)  # Other sites hear of a page only with a stream.


def _open(state: State, record: r.Open) -> int:
    number = state.tables.next_volume
    state.tables.next_volume += 1
    writer = (record.writer, record.incarnation)
    state.put_volume(number, Volume((*map(intern, record.disks),), state.index, writer))
    return number


def _place(state: State, record: r.Place) -> bool:
    volume = state.tables.volumes.get(record.volume)
    if volume is None or volume.writer or volume.placed != record.before:
        return False
    disks = (*map(intern, record.disks),)
    state.put_volume(record.volume, replace(volume, disks=disks, placed=state.index))
    return True


def _drop(state: State, number: int) -> bool:
    volume = state.tables.volumes.get(number)
    if volume is None or volume.writer or len(state.contents(number)[0]):
        return False
    if volume.stripe and any(volume.stripe.volumes):
        return False
    stripes.leave(state, volume)
    for name, first, last in volume.spans:
        state.tables.streams[name].forget_volume(number, first, last)
    state.put_volume(number, None)
    return True


def _stage(state: State, record: r.Stage) -> bool:
    if not state.open_volumes.issuperset(set(table_of(record.fields, 5)[:, 1].tolist()) - {0}):
        return False
    variables = table_of(record.fields, 5)[:, 0].tolist()
    if not all(state.tables.variables[number].variable.key for number in variables):
        return False  # One was forgotten during the upload.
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
    state.note_shrunk(set(volumes) - state.open_volumes)
    return volumes


def _abandon(state: State, record: r.Abandon) -> bool:
    volumes = _unstage(state, record.step, record.begun)
    _close(state, volumes or [])  # Only a closed volume gives up fields that no commit named.
    return volumes is not None


def _close(state: State, volumes: list[int]) -> None:
    for number in state.open_volumes.intersection(volumes):
        state.put_volume(number, replace(state.tables.volumes[number], writer=None))


def _lengthen(state: State, record: r.Lengthen) -> bool:
    stream = state.tables.streams.get(record.stream)
    if stream is None:  # Proposed before a rescue that lost the stream.
        return False
    sequences = np.arange(max(record.first, stream.first_kept), min(record.last, stream.last) + 1)
    stream.lengthen(sequences, record.expires)
    state.note_change(stream)
    if state.tables.format >= 2:
        simulations.share_expiry(state, stream, sequences)
    return True


def _expire(state: State, now: float) -> None:
    for _, name in state.live_streams.up_to(now):
        stream = state.tables.streams[name]
        state.note_shrunk(stream.expire(now))
        if state.tables.format >= 2:
            stream.expired_at = state.index
        state.note_change(stream)


def _commit(state: State, record: r.Commit) -> bool:
    # Staged parts are kept through a volume's closing. Anything else in it may be gone.
    if not record.completes and not state.open_volumes.issuperset(record.sizes):
        return False
    tables = state.tables
    if record.restarts_seen not in (None, len(tables.restarts)):
        return False
    if not all(_may_append(state, append, record.restarts) for append in record.appends):
        return False
    ownership = record.ownership or r.Ownership()
    if not projects.allows(state, ownership, [append.stream for append in record.appends]):
        return False
    completed = [record.completes, *record.also_completes] if record.completes else []
    if any(step not in tables.staged or tables.staged[step].begun != at for step, at in completed):
        return False
    for step, begun in completed:
        _unstage(state, step, begun)
    for restart in record.restarts:
        hiding.apply_restart(state, restart)
    for append in record.appends:
        _append(state, append)
    _fill_volumes(state, record)
    if tables.format >= 2:
        _log_steps(state, record)
        for append in record.appends:
            simulation = tables.streams[append.stream].simulation
            projects.give(state, simulation, ownership.of_stream(append.stream))
    if record.at and record.appends:
        size = sum(record.sizes.values())
        filling.note_intake(tables, record.at, record.appends[0].expires[0], size)
    for step, _ in completed:
        revising.finish_staged(tables, step, [append.stream for append in record.appends])
    for lengthen in record.lengthen:
        _lengthen(state, lengthen)
    return True


def _log_steps(state: State, record: r.Commit) -> None:
    steps: defaultdict[str, list[tuple[Moment, Stream, int]]] = defaultdict(list)
    for append in record.appends:
        stream, moments = state.tables.streams[append.stream], Moments.unpack(append.moments)
        stream.savings += SAVING.pack(append.after + 1, state.index)
        numbered = enumerate(moments.pairs(), append.after + 1)
        steps[stream.simulation] += [(moment, stream, sequence) for sequence, moment in numbered]
        simulations.share_expiry(state, stream, np.arange(append.after + 1, stream.last + 1))
    for name, own in steps.items():
        before = state.tables.simulations[name].last
        simulations.log_saved(state, name, own)
        stamps.stamp(state, name, before, record.at, behind=record.behind)


def _may_append(state: State, append: r.Append, restarts: list[r.Restart]) -> bool:
    """The stream has not moved on, and no stream of the site holds any of these keys."""
    stream = state.tables.streams.get(append.stream)
    if (stream.last if stream else 0) != append.after:
        return False
    steps = Moments.unpack(append.moments).pairs()
    for variable, first, length, spacing in _rows(append, 4):
        known = state.tables.variables[variable]
        if not known.variable.key:  # forgotten during the upload
            return False
        latest, start = known.latest, first - append.after - 1
        if latest is not None and steps[start] <= latest:
            for moment in steps[start : start + length * spacing : spacing]:
                replaces = any(hiding.supersedes(one, known.variable, moment) for one in restarts)
                if not replaces and state.locate(variable, moment):
                    return False
    return True


def _rows(append: r.Append, width: int) -> Iterator[tuple[int, ...]]:
    """The start of each row, without a list for each."""
    return zip(*table_of(append.runs, 7).T[:width].tolist(), strict=True)


def _append(state: State, append: r.Append) -> None:
    if append.stream not in state.tables.streams:
        state.tables.streams[append.stream] = new = Stream(intern(append.stream))
        if state.tables.format >= 2:
            new.born = state.index
            simulations.enter(state, new, forgotten_steps(state.tables, new.name))
    stream, moments = state.tables.streams[append.stream], Moments.unpack(append.moments)
    stream.add_steps(moments, append.expires)
    state.note_change(stream)
    state.note_new_steps()
    runs = table_of(append.runs, 7)
    if newcomers := stream.add_runs(runs):
        _introduce(state, stream, newcomers)
    if newcomers or stream.last.bit_length() > append.after.bit_length():
        pages = np.unique(stream.roster.variables // VARIABLES_A_PAGE).tolist()
        state.tables.reshaped |= dict.fromkeys(pages, state.index)
    _widen_cadences(state.tables.variables, append, moments)


def _widen_cadences(variables: list[Known], append: r.Append, moments: Moments) -> None:
    summaries: dict[tuple[object, ...], tuple[Moment, bytes]] = {}
    for number, first, length, spacing in _rows(append, 1 + IN_VOLUME):
        known = variables[number]
        alike = (known.latest, known.cadence, first, length, spacing)  # true of most in a step
        if alike not in summaries:
            start = first - append.after - 1
            own = moments[start : start + length * spacing : spacing]
            cadence = Cadence.unpack(known.cadence).merge(Cadence.of(own))
            latest = int(own.base[-1]), int(own.lead[-1])
            summaries[alike] = max(known.latest or latest, latest), cadence.pack()
        variables[number] = Known(known.variable, *summaries[alike])


def _introduce(state: State, stream: Stream, newcomers: list[int]) -> None:
    knowns = [state.tables.variables[number] for number in newcomers]
    if len(newcomers) == len(stream.roster.variables):
        stream.key, stream.axes = knowns[0].variable.key, knowns[0].variable.axes
    pairs = zip(newcomers, knowns, strict=True)
    state.searchable.add_all({n: known.variable for n, known in pairs if known.latest is None})
    for known in knowns:
        key, axes = known.variable.key, known.variable.axes
        if not stream.key.items() <= key.items():
            stream.key = {
                name: value for name, value in stream.key.items() if key.get(name) == value
            }
        if stream.axes != axes:
            stream.axes = tuple(axis for axis in stream.axes if axis in axes)
    state.enrol((stream,), newcomers)
    if state.tables.format >= 2:
        simulations.learn_names(state, stream, (known.variable for known in knowns))


def _fill_volumes(state: State, record: r.Commit) -> None:
    """Counts the new fields and bytes, for each volume and each stream."""
    volumes, streams = state.tables.volumes, state.tables.streams
    added = [(append, _fields_by_volume(table_of(append.runs, 7))) for append in record.appends]
    totals: Counter[int] = Counter()
    for _, counts in added:
        totals.update(counts)
    for append, counts in added:
        stream = streams[append.stream]
        for number, count in counts.items():
            volume, size = volumes[number], record.sizes[number] * count // totals[number]
            first = next(
                (f for name, f, _ in volume.spans if name == stream.name), append.after + 1
            )
            others = [span for span in volume.spans if span[0] != stream.name]
            volumes[number] = replace(
                volume,
                spans=(*others, (stream.name, first, stream.last)),
                fields=volume.fields + count,
                bytes=volume.bytes + size,
            )
            stream.live_fields += count
            stream.live_bytes += size


def _fields_by_volume(rows: Ints) -> dict[int, int]:
    numbers, which = np.unique(rows[:, 1 + IN_VOLUME], return_inverse=True)
    counts = np.bincount(which, rows[:, 1 + LENGTH]).astype(np.int64)
    return dict(zip(numbers.tolist(), counts.tolist(), strict=True))
