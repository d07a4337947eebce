"""Giving sealed fields back as the messages that they were."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import compress, groupby, islice, pairwise
from operator import eq
from typing import NamedTuple

import numpy as np
import xxhash

from cubelake import kernel
from cubelake.host import buffers
from cubelake.kernel import sheets
from cubelake.kernel.sheets import ABSENT, DESTINATION, FATE, FIRST_FIELD, SLACK
from cubelake.model.arrays import Buffer, Ints, changes, ramps
from cubelake.model.slices import (
    COUNT,
    STRIDE,
    VOLUME,
    FieldList,
    expand,
    gather,
    rows_of,
    spans_of,
)
from cubelake.sealed.notes import (
    Frame,
    Note,
    decode_frames,
    decode_witnesses,
    digest_of,
    notes_of,
    read_notes,
)
from cubelake.sealed.read.fetching import Part, Served, Task, until_served
from cubelake.sealed.read.layers import PlainRow, recode, values_in
from cubelake.sealed.read.volume import Sealed

NOTE_BYTES = 16 << 20  # read at a time
FILL_CELLS = 1 << 23  # decoded at a time
ALL_CELLS = (0, 1 << 32)

Volumes = Mapping[int, Sealed]


class _Group(NamedTuple):
    """Fields that share their notes."""

    fields: FieldList
    numbers: Ints  # in their volume's table
    digest_note: Note
    frame_note: Note

    def digests(self, notes: Mapping[Note, memoryview]) -> list[bytes]:
        rows = self.numbers - self.digest_note.first_field
        return list(map(digest_of, decode_witnesses(notes[self.digest_note], rows)))


class Noted(NamedTuple):
    fields: FieldList
    numbers: Ints  # in their volumes' tables
    digests: list[bytes]
    frames: list[Frame]


def messages(volumes: Volumes, slices: Ints) -> Task[Served]:
    served, found = Served(), dict[int, Buffer]()
    yield from each_message(volumes, slices, served, found.__setitem__)
    return _with(served, found)


def read_frames(volumes: Volumes, slices: Ints, served: Served) -> Task[Noted]:
    return (yield from _read_notes(volumes, _locate(volumes, slices, served), served))


def from_plain_rows(volume: Sealed, noted: Noted, plain: Mapping[int, PlainRow]) -> Served:
    """As `messages`, if the cubes have been decoded already. `plain` is by each field's number."""
    served, made = Served(), _room_for(noted.frames)
    for number, frame, message in zip(noted.numbers.tolist(), noted.frames, made, strict=True):
        row = volume.head.rows[number]
        if frame.has_gaps:
            recode(row, plain[number], frame.outline, message)
        frame.put_in(message)
        if frame.is_hollow:
            from cubelake.grib.values import hollowing

            hollowing.fill(message, values_in(row, plain[number]))
    return _with(served, dict(_sound(noted, made, served)))


def digests(volumes: Volumes, slices: Ints) -> Task[Served]:
    served, found = Served(), dict[int, bytes]()
    groups = _locate(volumes, slices, served)
    notes = yield from read_notes(volumes, [group.digest_note for group in groups], served)
    for group in groups:
        if group.digest_note in notes:
            found.update(zip(group.fields.row.tolist(), group.digests(notes), strict=True))
        else:
            served.lack(damaged=gather(group.fields))
    if rows := sorted(found):
        served.parts.append(
            Part(spans_of(np.array(rows)), [b"".join(map(found.__getitem__, rows))])
        )
    return served


def headers(volumes: Volumes, slices: Ints) -> Task[Served]:
    """Messages without their values."""
    from cubelake.grib.messages.skimming import header_of

    served, found = Served(), dict[int, Buffer]()
    for groups in _in_turn(_locate(volumes, slices, served)):
        noted = yield from _read_notes(volumes, groups, served)
        for row, frame in zip(noted.fields.row.tolist(), noted.frames, strict=True):
            message = np.zeros(frame.outline.length, np.uint8).data  # Untouched pages cost nothing.
            frame.put_in(message)
            message[:1] = b"G"  # It may be hollow.
            found[row] = header_of(message)
    return _with(served, found)


def each_message(
    volumes: Volumes, slices: Ints, served: Served, take: Callable[[int, memoryview], None]
) -> Task[None]:
    """`take` gets the row and the message of each field that gives its digest."""
    for groups in _in_turn(_locate(volumes, slices, served)):
        fields, _, _, frames = noted = yield from _read_notes(volumes, groups, served)
        if not frames:
            continue
        made = _room_for(frames)
        yield from _restore(volumes, fields, frames, made, served)
        for frame, message in zip(frames, made, strict=True):
            frame.put_in(message)
        if hollow := {at: made[at] for at, frame in enumerate(frames) if frame.is_hollow}:
            yield from _fill(volumes, fields, hollow, served)
        for row, message in _sound(noted, made, served):
            take(row, message)


def _sound(
    noted: Noted, made: Sequence[memoryview], served: Served
) -> Iterator[tuple[int, memoryview]]:
    """The rows and the messages that give their digests. The others count as damaged."""
    sound = list(map(eq, map(xxhash.xxh3_128_digest, made), noted.digests))
    if not all(sound):
        served.lack(damaged=gather(noted.fields[np.logical_not(sound)]))
    return compress(zip(noted.fields.row.tolist(), made, strict=True), sound)


def _room_for(frames: Sequence[Frame]) -> list[memoryview]:
    """For each message, with SLACK after it."""
    lengths = np.array([frame.outline.length for frame in frames])
    stops = (lengths + SLACK).cumsum()
    starts, room = stops - lengths - SLACK, buffers.take(int(stops[-1]))
    return [room[a:b] for a, b in zip(starts.tolist(), (starts + lengths).tolist(), strict=True)]


def _restore(
    volumes: Volumes,
    fields: FieldList,
    frames: Sequence[Frame],
    made: Sequence[memoryview],
    served: Served,
) -> Task[None]:
    """Puts in what each frame lacks. What fails is left to the digests."""
    lengths, bitmap_at, bitmap_bytes, data_at, data_bytes = np.array([f.outline for f in frames]).T
    if (coded := bitmap_bytes + data_bytes > 0).any():
        own, to = Served(), np.zeros(len(fields), DESTINATION)
        addresses = sheets.address_of(made[0]) + (lengths + SLACK).cumsum() - lengths - SLACK
        to["bitmap"], to["data"] = addresses + bitmap_at, addresses + data_at
        to["limit"] = to["data"] + data_bytes
        yield from until_served(
            lambda left, patches: sheets.restore(volumes, left, patches, to, ALL_CELLS),
            gather(replace(fields, row=np.arange(len(fields)))[coded]),
            own,
        )
        served.read_bytes += own.read_bytes


def _fill(
    volumes: Volumes, fields: FieldList, hollow: Mapping[int, memoryview], served: Served
) -> Task[None]:
    """Puts back the values that these were kept without. What fails is left to the digests."""
    from cubelake.grib.values import hollowing

    grids = {at: hollowing.cells_of(message) for at, message in hollow.items()}
    for cells, alike in groupby(grids, grids.__getitem__):
        while some := list(islice(alike, max(1, FILL_CELLS // cells))):
            own, ranges = Served(), np.array([[0, cells]])
            cut = partial(sheets.cut_tile, volumes, ranges=ranges, how=sheets.Cutting())
            slices = gather(replace(fields[np.array(some)], row=np.arange(len(some))))
            yield from until_served(cut, slices, own)
            served.read_bytes += own.read_bytes
            for part in own.parts:
                rows = rows_of(part.spans).tolist()
                values = np.empty((len(rows), cells))
                kernel.decode_tile(part.buffers[0], values, [0, len(rows)])
                for row, own_values in zip(rows, values, strict=True):
                    hollowing.fill(hollow[some[row]], own_values)


def _locate(volumes: Volumes, slices: Ints, served: Served) -> list[_Group]:
    parts = sheets.locate(volumes, slices)
    served.lack(absent=parts[parts[:, FATE] == ABSENT])
    parts, groups = parts[parts[:, FATE] != ABSENT], list[_Group]()
    for volume in np.unique(parts[:, VOLUME]).tolist():
        own, head = parts[parts[:, VOLUME] == volume], volumes[volume].head
        first, stride = own[:, [FIRST_FIELD, STRIDE]].repeat(own[:, COUNT], axis=0).T
        numbers = first + stride * ramps(own[:, COUNT])
        order = numbers.argsort(kind="stable")
        fields, numbers = expand(own)[order], numbers[order]
        digest_notes, frame_notes = (notes_of(volumes, volume, kind) for kind in (False, True))
        digest_note, frame_note = (
            table["first_field"].searchsorted(numbers, "right") - 1
            for table in (head.digest_notes, head.frame_notes)
        )
        groups += [
            _Group(
                fields[a:b], numbers[a:b], digest_notes[digest_note[a]], frame_notes[frame_note[a]]
            )
            for a, b in pairwise([*changes(digest_note, frame_note).tolist(), len(numbers)])
        ]
    return groups


def _in_turn(groups: Sequence[_Group]) -> Iterator[Sequence[_Group]]:
    """A frame may be a whole message, so only so many are read at a time."""
    start = size = 0
    for at, group in enumerate(groups):
        if size >= NOTE_BYTES:
            yield groups[start:at]
            start, size = at, 0
        size += group.frame_note.length
    yield groups[start:]


def _read_notes(volumes: Volumes, groups: Sequence[_Group], served: Served) -> Task[Noted]:
    wanted = [*(group.frame_note for group in groups), *(group.digest_note for group in groups)]
    notes = yield from read_notes(volumes, wanted, served)
    columns, digests, frames = [np.zeros((5, 0), np.int64)], [], []
    for group in groups:
        own, numbers, digest_note, frame_note = group
        if frame_note in notes and digest_note in notes:
            columns.append(np.array([own.volume, own.column, own.position, own.row, numbers]))
            digests += group.digests(notes)
            frames += decode_frames(notes[frame_note], numbers - frame_note.first_field)
        else:
            served.lack(damaged=gather(own))
    table = np.hstack(columns)
    return Noted(FieldList(*table[:4]), table[4], digests, frames)


def _with(served: Served, found: Mapping[int, Buffer]) -> Served:
    if found:
        rows = sorted(found)
        lengths = np.array([len(found[row]) for row in rows], np.int64).tobytes()
        served.parts.append(Part(spans_of(np.array(rows)), [found[row] for row in rows], lengths))
    return served
