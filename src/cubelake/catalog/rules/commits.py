"""The rules by which steps are staged, committed, lengthened and expired."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from sys import intern

import numpy as np
from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.rules import filling, mirroring, revising, scheduling, staging
from cubelake.catalog.rules.forgetting import forgotten_steps
from cubelake.catalog.runs import (
    apply_orders,
    elsewhere,
    hiding,
    lost_orders,
    numbering,
    projects,
    recording,
    resaved,
    same_bytes,
    stamps,
)
from cubelake.catalog.runs.hiding import by_stream, steps_in, variables_in
from cubelake.catalog.runs.step_expiry import share_expiries
from cubelake.catalog.runs.twins import twins_of
from cubelake.catalog.state.extents import FIRST, IN_VOLUME, LENGTH, SPACING
from cubelake.catalog.state.hiding_codes import sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.stream import PART, SAVING, UPLOAD, Stream
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import distinct
from cubelake.model.field import UNDATED_AXES, UNDATED_KEY
from cubelake.model.moments import Moment, Moments
from cubelake.runs.record import FieldSelection

UPLOADS_KEPT = 10_000  # even if their steps have expired. Streams know the uploads of all others.
GIVEN_UP = "lost, and then saved again"
RESPITE = 30.0  # seconds for which a step that is due is kept, again and again


def lengthen(state: State, *records: r.Lengthen) -> bool:
    """Goes through each stream's expiries once, however many ranges of it are named."""
    ranges: defaultdict[tuple[str, float], list[tuple[int, int]]] = defaultdict(list)
    for record in records:
        if stream := state.tables.streams.get(record.stream):  # A rescue may have lost it.
            first, last = max(record.first, stream.first_kept), min(record.last, stream.last)
            ranges[stream.name, record.expires].append((first, max(last, first - 1)))
    lengthened = []
    for (name, expires), own in ranges.items():
        stream, sequences = state.tables.streams[name], distinct(sequences_in(tuple(own)))
        stream.lengthen(sequences, expires)
        state.note_change(stream)
        lengthened.append((stream, sequences))
    share_expiries(state, lengthened)
    return bool(ranges)


def expire(state: State, now: float) -> None:
    keep_due_steps(state, now)
    resaved.keep_due_steps(state, now)
    kept_since = min(
        (entry for _, entry in state.tables.kept_snapshots.values()), default=state.index
    )
    for _, name in state.live_streams.up_to(now):
        stream = state.tables.streams[name]
        stream.note_lifetimes(now, state.index, kept_since)
        stream.note_endings(now)
        state.note_shrunk(stream.expire(now))
        stream.expired_at = state.index
        state.note_change(stream)


def commit(state: State, record: r.Commit) -> bool:
    completed = [record.completes, *record.also_completes] if record.completes else []
    if is_allowed := may_commit(state, record, completed):
        save(state, record, completed)
    return is_allowed


@revised
def save(state: State, record: r.Commit, completed: list[tuple[str, float]]) -> None:
    tables = state.tables
    parts = [part for step, _ in completed for part in tables.staged[step].parts.values()]
    for step, begun in completed:
        staging.unstage(state, step, begun, is_saved=True)
    for added in record.facts:
        recording.add_facts(state, added)
    if record.given_up:
        _give_up(state, record)
    for append in record.appends:
        supersede_earlier_versions(state, append)
    newcomers = append_all(state, record)
    for append in record.appends if record.unasked else ():
        tables.streams[append.stream].note_unasked(append.after + 1, record.unasked)
    if record.correction:
        tables.corrections[record.correction.id] = record.correction
    resaved.note(state, record.resaved)
    _fill_volumes(state, record)
    add_to_simulations(state, record, parts, newcomers)
    for append in record.appends:
        for facts in apply_orders.saved_again(state, append):
            recording.add_facts(state, r.AddFacts(facts, tables.site, record.at))
    for rivals in record.uncompared:
        elsewhere.note_rivals(tables, rivals)
    for run, _ in record.records_seen if record.senders else ():
        elsewhere.note_copies(state, recording.record_here(state, run.name), record.senders)
    for run, _ in record.records_seen:
        recording.settle_doubts(state, run.name, after_commit=True)
    if record.at and record.appends:
        size = sum(record.sizes.values())
        filling.note_intake(tables, record.at, record.appends[0].expires[0], size)
    for step, _ in completed:
        revising.finish_staged(tables, step, [append.stream for append in record.appends])
    lengthen(state, *record.lengthen)
    staging.discard(state, record.unneeded)


def _give_up(state: State, record: r.Commit) -> None:
    """Hides the lost fields, and lets upkeep treat their places like those of expired ones."""
    tables, places = state.tables, defaultdict(set)
    epoch = recording.epoch_of(tables, [run for run, _ in record.records_seen])
    hiding.hide(state, record.given_up, "superseded", GIVEN_UP, epoch, record.at)
    for stream, alike, steps in hiding.groups_in(state, record.given_up):
        addresses = (stream.address(number, step) for number in alike for step in steps.tolist())
        for volume, column, position in filter(None, addresses):
            places[volume].add((column, position))
    for volume in sorted(places.keys() & tables.volumes):
        tables.given_up[volume] = tables.given_up.get(volume, frozenset()) | places[volume]
    state.note_shrunk(places)


@revised
def supersede_earlier_versions(state: State, append: r.Append) -> None:
    """A withdrawn field whose key is saved again stays hidden, even once the new one has gone."""
    moments, alike = Moments.unpack(append.moments), defaultdict(list)
    steps = moments.pairs()
    for variable, first, length, spacing in extents_of(append):
        latest, start = state.tables.variables[variable].latest, first - append.after - 1
        if latest is not None and steps[start] <= latest:
            alike[start, start + length * spacing, spacing].append(variable)
    for places, variables in alike.items():
        hiding.supersede_withdrawn(state, variables, moments[slice(*places)])


@revised
def add_to_simulations(
    state: State, record: r.Commit, parts: list[r.StagePart], newcomers: dict[str, list[int]]
) -> None:
    """Logs the new steps for subscribers, and gives new variables their owner and schedule."""
    tables = state.tables
    _log_steps(state, record)
    for append in record.appends:
        stream = tables.streams[append.stream]
        same_bytes.name_steps(state, stream, append.after, append.copies, state.mark().era)
    uploads = [*dict.fromkeys([record.upload, *(part.upload for part in parts)])]
    _remember_uploads(tables, uploads, record)
    _note_repeats(state, uploads, record.repeated, state.index)
    if record.repeated:
        lost_orders.note_repeat(state, record.at)
    _note_repeats(state, uploads, _merely_replayed(record), 0)
    for name, variables in newcomers.items():
        owner = (record.ownership or r.Ownership()).of_stream(name)
        projects.give(state, tables.streams[name], owner)
        scheduling.adopt(state, tables.streams[name], variables)


@revised
def may_commit(state: State, record: r.Commit, completed: list[tuple[str, float]]) -> bool:
    """Whether all that the proposer relied on still holds."""
    tables, streams = state.tables, [append.stream for append in record.appends]
    # Staged parts are kept through a volume's closing. Anything else in it may be gone.
    if not completed and not state.open_volumes.issuperset(record.sizes):
        return False
    if record.at and not all(_are_live(tables, one) for one in record.lengthen):
        return False  # The upload repeats a step that has expired meanwhile.
    if not all(
        len(stream.readable(alike[0], steps)) == len(steps)
        for stream, alike, steps in hiding.groups_in(state, record.replayed)
    ):
        return False  # It may have been released, to a site that keeps its old expiry.
    if record.mirror and not mirroring.still_holds(state, record.mirror):
        return False
    if record.mirrors_seen is not None and mirroring.any_ordered_since(tables, record.mirrors_seen):
        return False
    if record.asked and elsewhere.inquirers(tables, *record.asked):
        return False
    if any(tables.runs_changed.get(run, 0) != entry for run, entry in record.records_seen):
        return False
    if any(step not in tables.staged or tables.staged[step].begun != at for step, at in completed):
        return False
    leaving: defaultdict[str, list[FieldSelection]] = defaultdict(list)
    for selection in hidden_first(state, record):
        leaving[selection.stream].append(selection)
    return projects.allows(state, record.ownership or r.Ownership(), streams) and all(
        _may_append(state, append, leaving) for append in record.appends
    )


@revised
def hidden_first(state: State, record: r.Commit) -> list[FieldSelection]:
    """Returns the fields that the commit hides before it saves its own."""
    hidden = (recording.hidden_by(state, added.facts, added.spared) for added in record.facts)
    return [*record.given_up, *(selection for own in hidden for selection in own)]


def _are_live(tables: Tables, steps: r.Lengthen) -> bool:
    stream = tables.streams.get(steps.stream)
    return bool(stream and stream.are_live(np.arange(steps.first, steps.last + 1)).all())


def _log_steps(state: State, record: r.Commit) -> None:
    steps: defaultdict[str, list[tuple[Moment, Stream, int]]] = defaultdict(list)
    appended = []
    for append in record.appends:
        stream, moments = state.tables.streams[append.stream], Moments.unpack(append.moments)
        stream.savings += np.array((append.after + 1, state.index), SAVING).tobytes()
        numbered = enumerate(moments.pairs(), append.after + 1)
        steps[stream.simulation] += [(moment, stream, sequence) for sequence, moment in numbered]
        appended.append((stream, np.arange(append.after + 1, stream.last + 1)))
    share_expiries(state, appended)
    epoch = recording.epoch_of(state.tables, [run for run, _ in record.records_seen])
    for name, own in steps.items():
        before = state.tables.simulations[name].last
        state.put_simulation(name, stamps.begin(state.tables.simulations[name], epoch))
        numbering.log_saved(state, name, own)
        stamps.stamp(state, name, before, record.at, behind=record.behind)


def _remember_uploads(tables: Tables, uploads: list[int], record: r.Commit) -> None:
    """Lets a retry be recognised even if its steps have since expired or been withdrawn."""
    spans = [(one.stream, one.after + 1, one.after + len(one.expires)) for one in record.appends]
    again = record.repeated + _merely_replayed(record)
    repeated = [(one.stream, *ends) for one in again for ends in one.steps]
    for upload in filter(None, uploads):
        tables.uploads[upload] = (*tables.uploads.get(upload, ()), *spans, *repeated)
        for name, first, last in spans:
            tables.streams[name].uploads += np.array((first, last, upload), UPLOAD).tobytes()
    while len(tables.uploads) > UPLOADS_KEPT:
        del tables.uploads[next(iter(tables.uploads))]


def _merely_replayed(record: r.Commit) -> tuple[FieldSelection, ...]:
    is_known = record.upload and not (record.appends or record.repeated)
    return record.replayed if is_known else ()


def _note_repeats(
    state: State, uploads: list[int], fields: tuple[FieldSelection, ...], entry: int
) -> None:
    for one in fields:
        stream = state.tables.streams[one.stream]
        variables = variables_in(stream, one)
        stream.repeats = stream.repeats.plus(variables, one.steps, entry, uploads)
        state.note_change(stream)
        state.note_new_steps()


def _may_append(
    state: State,
    append: r.Append,
    leaving: dict[str, list[FieldSelection]],
) -> bool:
    """The stream has not moved on, and these keys are free once the fields `leaving` are hidden."""
    stream = state.tables.streams.get(append.stream)
    if (stream.last if stream else 0) != append.after:
        return False
    steps = Moments.unpack(append.moments).pairs()
    for variable, first, length, spacing in extents_of(append):
        known = state.tables.variables[variable]
        if not known.variable.key:  # forgotten during the upload
            return False
        latest, start = known.latest, first - append.after - 1
        for twin in twins_of(state, known.variable):
            if any(state.locate(twin, at) for at in steps[start::spacing][:length]):
                return False
        if latest is not None and steps[start] <= latest:
            for moment in steps[start : start + length * spacing : spacing]:
                if (saved := state.locate(variable, moment)) and not (
                    any(one.has(variable, saved.sequence) for one in leaving[saved.stream.name])
                ):
                    return False
    return True


def extents_of(append: r.Append) -> Iterator[tuple[int, int, int, int]]:
    """Each extent's variable, first sequence, length and spacing, without a list for each."""
    rows = np.frombuffer(append.extents, r.APPENDED_EXTENT)
    first, length, spacing = rows["extent"].T[[FIRST, LENGTH, SPACING]].tolist()
    return zip(rows["variable"].tolist(), first, length, spacing, strict=True)


@revised
def append_all(state: State, record: r.Commit) -> dict[str, list[int]]:
    owners = record.ownership or r.Ownership()
    return {append.stream: _append(state, append, owners) for append in record.appends}


def _append(state: State, append: r.Append, owners: r.Ownership) -> list[int]:
    """Returns the variables that are new to the stream."""
    if append.stream not in state.tables.streams:
        state.tables.streams[append.stream] = new = Stream(intern(append.stream))
        new.born = state.index
        project = owners.of_stream(new.name).project
        numbering.enter(state, new, forgotten_steps(state.tables, new.name, [project]))
    stream, moments = state.tables.streams[append.stream], Moments.unpack(append.moments)
    stream.add_steps(moments, append.expires, append.checksums, append.sizes)
    if append.parts:
        stream.parts += np.array(append.parts, PART).tobytes()
    state.note_new_steps()
    rows = np.frombuffer(append.extents, r.APPENDED_EXTENT)
    if newcomers := stream.add_extents(rows["variable"], rows["extent"]):
        _introduce(state, stream, newcomers)
    state.spans.note(stream)
    if newcomers or stream.last.bit_length() > append.after.bit_length():
        state.note_reshaped(stream.schema.variables)
    _note_schedules(state, stream, append)
    return newcomers


def _note_schedules(state: State, stream: Stream, append: r.Append) -> None:
    steps_of: defaultdict[int, list[tuple[int, int, int]]] = defaultdict(list)
    for number, first, length, spacing in extents_of(append):
        steps_of[number].append((first, length, spacing))
    together: defaultdict[tuple[tuple[int, int, int], ...], list[int]] = defaultdict(list)
    for number, extents in steps_of.items():
        together[tuple(extents)].append(number)
    for own, numbers in together.items():
        steps = [np.arange(first, first + length * gap, gap) for first, length, gap in own]
        scheduling.note_steps(state, stream, numbers, np.sort(np.concatenate(steps)))


def _introduce(state: State, stream: Stream, newcomers: list[int]) -> None:
    knowns = [state.tables.variables[number] for number in newcomers]
    if len(newcomers) == len(stream.schema.variables):
        stream.key, stream.axes = knowns[0].variable.key, knowns[0].variable.axes
    pairs = zip(newcomers, knowns, strict=True)
    state.searchable.add_all({n: known.variable for n, known in pairs if known.latest is None})
    for known in knowns:
        key, axes = known.variable.key, known.variable.axes
        if not stream.key.items() <= key.items():
            stream.key = {
                name: value for name, value in stream.key.items() if key.get(name) == value
            }
        if stream.axes != axes and UNDATED_KEY not in key:  # which would cost events their dates
            shared = axes if stream.axes == UNDATED_AXES else stream.axes
            stream.axes = tuple(axis for axis in shared if axis in axes)
    state.add_streams((stream,), newcomers)
    numbering.learn_names(state, stream, (known.variable for known in knowns))


def _fill_volumes(state: State, record: r.Commit) -> None:
    """Counts the new fields and bytes, for each volume and each stream."""
    volumes, streams = state.tables.volumes, state.tables.streams
    added = [(append, _fields_by_volume(append)) for append in record.appends]
    totals: Counter[int] = Counter()
    for _, counts in added:
        totals.update(counts)
    for append, counts in added:
        stream = streams[append.stream]
        for number, count in counts.items():
            volume, size = volumes[number], record.sizes[number] * count // totals[number]
            others = {name: (name, first, last) for name, first, last in volume.spans}
            _, first, _ = others.pop(stream.name, (stream.name, append.after + 1, 0))
            volumes[number] = replace(
                volume,
                spans=(*others.values(), (stream.name, first, stream.last)),
                fields=volume.fields + count,
                bytes=volume.bytes + size,
            )
            state.whereabouts.note(number)
            stream.live_fields += count
            stream.live_bytes += 0 if append.sizes else size
        stream.live_bytes += sum(append.sizes)
        state.note_change(stream)


def _fields_by_volume(append: r.Append) -> dict[int, int]:
    extents = np.frombuffer(append.extents, r.APPENDED_EXTENT)["extent"]
    counts: defaultdict[int, int] = defaultdict(int)
    for number, length in extents[:, [IN_VOLUME, LENGTH]].tolist():
        counts[number] += length
    return dict(sorted(counts.items()))


def keep_due_steps(state: State, now: float) -> None:
    """A correction does not expire until every site has said how long it kept the old fields.

    Those may have been extended after the correction asked for their expiries, and a cut may keep
    that news away for any time. See gateway/runs/correction_expiry.py.
    """
    fields = (one for own in state.tables.corrections.values() for one in own.fields)
    for stream, own in by_stream(state, fields):
        if stream.next_expiry <= now:
            steps = stream.unfreed(None, steps_in(own))
            are_due = stream.expiries_of(steps) <= now
            stream.lengthen(steps[are_due], now + RESPITE)
            state.note_change(stream)
            share_expiries(state, [(stream, steps[are_due])])
