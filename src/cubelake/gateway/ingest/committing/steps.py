"""Which stream takes each new step, and what the writer is told. No I/O."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Sequence

import numpy as np

from cubelake.catalog.records import Append, Lengthen
from cubelake.catalog.runs.changes import step_key
from cubelake.catalog.runs.numbering import (
    continued_by,
    has_step,
    numbers_of,
    side_stream_name,
)
from cubelake.catalog.state.extents import EXTENT, add_extent
from cubelake.catalog.state.hiding_codes import ranges_of
from cubelake.catalog.state.spans import FEW, HIDDEN
from cubelake.catalog.state.stream import EXPIRED, Stream
from cubelake.catalog.summaries.listing import termination_notice
from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.ingest.fields import Sorting, Terms, UploadedField, key_of
from cubelake.gateway.runs.checksums import checksum_of
from cubelake.model.moments import Moment, Moments, time_key
from cubelake.model.run_names import simulation_name
from cubelake.protocol.api import StepReceipt
from cubelake.runs.attempts import member_of

Step = tuple[str, int]  # stream and sequence


def is_there(view: View, name: str, moment: Moment, like: Sequence[UploadedField] = ()) -> bool:
    """Whether the step can be read: any of it, or a field of the same ensemble member as these."""
    return any(_is_in(view, own, moment, like) for own in view.continuations(name))


def is_saved(view: View, step: Sequence[UploadedField]) -> bool:
    """Whether these fields' step can be read under their name, or any of them under another."""
    first = step[0]
    return is_there(view, first.stream, first.moment, step) or any(
        view.locate(*one.key) for one in step
    )


def _is_in(view: View, name: str, moment: Moment, like: Sequence[UploadedField]) -> bool:
    streams = view.streams_in(name).reaching(moment, moment, HIDDEN)
    if not (has_any := has_step(streams, moment)) or not like:
        return has_any
    members = {member_of(view.variable(one.variable)) for one in like}
    for stream in streams:
        numbers, at = stream.schema.variables.tolist(), stream.steps_between(moment, moment)
        own = (number for number in numbers if member_of(view.variable(number)) in members)
        if len(at) and any(len(stream.readable(alike[0], at)) for alike in stream.alike(own)):
            return True
    return False


def number_steps(
    view: View, new: list[UploadedField], terms: Terms, replacing: Container[tuple[int, Moment]]
) -> dict[Step, list[UploadedField]]:
    """Gives each step a stream and a sequence. The keys `replacing` begin their steps anew."""
    groups: defaultdict[str, defaultdict[Moment, list[UploadedField]]] = defaultdict(
        lambda: defaultdict(list)
    )
    for one in new:
        groups[one.stream][one.moment].append(one)
    steps: dict[Step, list[UploadedField]] = {}
    for asked, by_moment in sorted(groups.items()):
        name = _unterminated(view, asked, terms)
        if terms.stream and terms.writer and (owner := continued_by(asked)) != asked:
            _refuse_another_run(view, owner, asked, itertools.chain(*by_moment.values()))
        chosen: Stream | None = None
        added = Counter[str]()
        for moment, members in sorted(by_moment.items()):
            first, adding = members[0], [one for one in members if one.key not in replacing]
            if terms.running and adding and is_there(view, name, moment, adding):
                raise Conflict(
                    f"{key_of(view, adding[0])} is new, but {name!r} already has that step: send a"
                    " step in parts, or add variables with `ingest`"
                )
            # Staying with one stream keeps its steps evenly spaced.
            chosen = chosen or _stream_for(view, name, first)
            added[chosen.name] += 1
            steps[chosen.name, chosen.last + added[chosen.name]] = members
    return steps


def is_ended(view: View, name: str, terms: Terms) -> bool:
    """Whether a rescue has ended the stream for this writer. Other uploads go on beside it."""
    return bool(terms.stream or terms.running) and view.is_terminated(name)


def _unterminated(view: View, asked: str, terms: Terms) -> str:
    if is_ended(view, asked, terms):
        raise Conflict(termination_notice(asked, view.last_before_rescue(asked)))
    return view.continuations(asked)[-1]


def _refuse_another_run(view: View, owner: str, name: str, fields: Iterable[UploadedField]) -> None:
    """Whatever is saved under a name like that of a side stream counts as its owner's."""
    streams = *view.streams_in(owner), *view.streams_in(name)
    runs = {run for stream in streams for run in stream.default_names}
    for one in fields:
        if simulation_name(view.variable(one.variable)) not in runs:
            raise Conflict(
                f"the name {one.stream!r} would make {key_of(view, one)} a part of {owner!r}."
                " Nothing was saved: give a `stream` that does not end in `.side` and a number"
            )


def _stream_for(view: View, name: str, first: UploadedField) -> Stream:
    """Of the streams that end earlier, the latest, preferring one that has the variable."""
    streams = view.streams_in(name)
    earlier = itertools.islice(streams.ending_before(first.moment), 4 * FEW)
    fitting = None
    for stream in (one for one in earlier if not one.terminated):
        if stream.schema.column_of(first.variable):
            return stream
        fitting = fitting or stream
    if fitting:
        return fitting
    if not streams and not view.stream(name):
        return Stream(name)
    simulation = view.simulation(name)
    numbers = itertools.count(len(simulation.streams) if simulation else 1)
    names = (side_stream_name(name, number) for number in numbers)
    return Stream(next(side for side in names if not view.stream(side)))


def appends_for(
    steps: dict[Step, list[UploadedField]], expires: float, apart: dict[Step, float] | None = None
) -> list[Append]:
    """The steps `apart` have expiries of their own."""
    by_stream: defaultdict[str, list[int]] = defaultdict(list)
    for name, sequence in steps:
        by_stream[name].append(sequence)
    appends = []
    for name, sequences in by_stream.items():
        extents: defaultdict[int, bytes] = defaultdict(bytes)
        for sequence in sequences:
            for one in steps[name, sequence]:
                assert one.address
                extents[one.variable] = add_extent(
                    extents[one.variable], (sequence, 1, 1, *one.address)
                )
        rows = [
            (v, *extent) for v, packed in extents.items() for extent in EXTENT.iter_unpack(packed)
        ]
        moments = Moments.of(steps[name, sequence][0].moment for sequence in sequences).pack()
        table = np.array(rows, "<i8").tobytes()
        expiries = [(apart or {}).get((name, sequence), expires) for sequence in sequences]
        appends.append(Append(name, sequences[0] - 1, moments, expiries, table))
    return appends


def add_checksums_and_sizes(appends: list[Append], steps: dict[Step, list[UploadedField]]) -> None:
    for append in appends:
        sequences = range(append.after + 1, append.after + 1 + len(append.expires))
        own = [steps[append.stream, sequence] for sequence in sequences]
        append.checksums = [checksum_of(one.digest for one in fields) for fields in own]
        append.sizes = [sum(one.size for one in fields) for fields in own]


def add_parts(
    appends: list[Append], steps: dict[Step, list[UploadedField]], parts: list[list[UploadedField]]
) -> None:
    """Gives each step the checksums of the parts that it was sent in."""
    places = {one.key: place for place, part in enumerate(parts) for one in part}
    for append in appends if places else ():
        for sequence in range(append.after + 1, append.after + 1 + len(append.expires)):
            digests = defaultdict(list)
            for one in steps[append.stream, sequence]:
                digests[places.get(one.key)].append(one.digest)
            append.parts += [(sequence, checksum_of(own)) for own in digests.values()]


def lengthenings(view: View, replayed: Iterable[Step], expires: float) -> list[Lengthen]:
    records = []
    for stream, sequences in _by_stream(view, replayed):
        short = [at for at in sequences if EXPIRED < stream.expiry(at) < expires]
        records += [Lengthen(stream.name, *ends, expires) for ends in ranges_of(np.array(short))]
    return records


def receipts(
    view: View, counts: Counter[Step], saved: Container[Step], gone: Container[Step]
) -> list[StepReceipt]:
    """One receipt for each step of a simulation, however many streams hold its fields."""
    found: dict[tuple[str, Moment], StepReceipt] = {}
    for stream, sequences in _by_stream(view, counts):
        simulation = view.simulation(stream.source)
        assert simulation
        numbers = numbers_of(simulation, stream.name, np.array(sequences)).tolist()
        for sequence, number in zip(sequences, numbers, strict=True):
            step = stream.name, sequence
            expiry = EXPIRED if step in gone else stream.expiry(sequence)
            own = StepReceipt(
                simulation.name,
                step_key(stream, sequence),
                "expired" if expiry == EXPIRED else "saved" if step in saved else "replayed",
                counts[step],
                number,
                expiry or None,
            )
            other = found.setdefault((simulation.name, stream.moment(sequence)), own)
            if other is not own:
                other.fields += own.fields
                other.key = dict(sorted(other.key.items() & own.key.items()))
                if own.status == "saved" or (step in gone and other.status == "replayed"):
                    other.status, other.sequence = own.status, own.sequence
    return [found[step] for step in sorted(found)]


def planned_receipts(view: View, sorting: Sorting) -> list[StepReceipt]:
    """Returns the receipts of a dry run."""
    fields = [*sorting.new, *(one for one, _ in sorting.replayed)]
    counts = Counter((one.stream, one.moment) for one in fields)
    axes = {(one.stream, one.moment): view.variable(one.variable).axes for one in fields}
    new = {(one.stream, one.moment) for one in sorting.new}
    return [
        StepReceipt(
            step[0], time_key(axes[step], *step[1]), "planned" if step in new else "replayed", count
        )
        for step, count in sorted(counts.items())
    ]


def _by_stream(view: View, steps: Iterable[Step]) -> list[tuple[Stream, list[int]]]:
    grouped = itertools.groupby(sorted(steps), lambda step: step[0])
    streams = ((view.stream(name), [sequence for _, sequence in own]) for name, own in grouped)
    return [(stream, sequences) for stream, sequences in streams if stream]
