"""Giving sealed fields back as the messages that they were."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from itertools import groupby, islice
from typing import NamedTuple

import numpy as np
import xxhash

from cubelake import kernel
from cubelake.host import buffers
from cubelake.kernel import sheets
from cubelake.kernel.sheets import ABSENT, DESTINATION, FATE, FIRST_FIELD, SLACK
from cubelake.model.arrays import Buffer, Ints, ramps
from cubelake.model.slices import (
    COUNT,
    STRIDE,
    VOLUME,
    FieldList,
    expand,
    gather,
    rows_of,
    slices_at,
    spans_of,
)
from cubelake.sealed.notes import DIGEST_BYTES, Frame, Note, decode_frames, notes_of, read_notes
from cubelake.sealed.read.fetching import Part, Served, Task, until_served
from cubelake.sealed.read.volume import Sealed

NOTE_BYTES = 16 << 20  # read at a time
FILL_CELLS = 1 << 23  # decoded at a time
ALL_CELLS = (0, 1 << 32)

Volumes = Mapping[int, Sealed]


class _Field(NamedTuple):
    volume: int
    column: int
    position: int
    row: int  # of the answer
    number: int  # in its volume's table
    digest_note: Note
    frame_note: Note


class _Noted(NamedTuple):
    field: _Field
    digest: Buffer
    frame: Frame


def messages(volumes: Volumes, slices: Ints) -> Task[Served]:
    served, found = Served(), dict[int, Buffer]()
    yield from each_message(volumes, slices, served, found.__setitem__)
    return _with(served, found)


def digests(volumes: Volumes, slices: Ints) -> Task[Served]:
    served = Served()
    fields = _locate(volumes, slices, served)
    notes = yield from read_notes(volumes, [field.digest_note for field in fields], served)
    _give_up(served, [field for field in fields if field.digest_note not in notes])
    if fields := [field for field in fields if field.digest_note in notes]:
        joined = b"".join([_digest_of(field, notes) for field in fields])
        served.parts.append(Part(spans_of(np.array([field.row for field in fields])), [joined]))
    return served


def headers(volumes: Volumes, slices: Ints) -> Task[Served]:
    """Messages without their values."""
    from cubelake.grib.messages.skimming import header_of

    served, found = Served(), dict[int, Buffer]()
    for fields in _in_turn(_locate(volumes, slices, served)):
        for field, _, frame in (yield from _read_notes(volumes, fields, served)):
            message = np.zeros(frame.outline.length, np.uint8).data  # Untouched pages cost nothing.
            frame.put_in(message)
            message[:1] = b"G"  # It may be hollow.
            found[field.row] = header_of(message)
    return _with(served, found)


def each_message(
    volumes: Volumes, slices: Ints, served: Served, take: Callable[[int, memoryview], None]
) -> Task[None]:
    """`take` gets the row and the message of each field that gives its digest."""
    for fields in _in_turn(_locate(volumes, slices, served)):
        noted = yield from _read_notes(volumes, fields, served)
        rooms = [buffers.take(frame.outline.length + SLACK) for _, _, frame in noted]
        yield from _restore(volumes, noted, rooms, served)
        for (_, _, frame), room in zip(noted, rooms, strict=True):
            frame.put_in(room)
        pairs = zip(noted, rooms, strict=True)
        if hollow := {one.field: room[:-SLACK] for one, room in pairs if room[:1] != b"G"}:
            yield from _fill(volumes, hollow, served)
        damaged = []
        for (field, digest, _), room in zip(noted, rooms, strict=True):
            if xxhash.xxh3_128_digest(room[:-SLACK]) == digest:
                take(field.row, room[:-SLACK])
            else:
                damaged.append(field)
        _give_up(served, damaged)


def _restore(
    volumes: Volumes, noted: Sequence[_Noted], rooms: Sequence[memoryview], served: Served
) -> Task[None]:
    """Fills in what the frames lack. What fails is left to the digests."""
    places, addresses = [], []
    for (field, _, (outline, _)), room in zip(noted, rooms, strict=True):
        if outline.bitmap_bytes or outline.data_bytes:
            start = sheets.address_of(room)
            data = start + outline.data_offset
            places.append((start + outline.bitmap_offset, data, data + outline.data_bytes, 0))
            addresses.append((field.volume, field.column, field.position))
    if places:
        own, to = Served(), np.array(places, DESTINATION)
        yield from until_served(
            lambda left, patches: sheets.restore(volumes, left, patches, to, ALL_CELLS),
            slices_at(addresses),
            own,
        )
        served.read_bytes += own.read_bytes


def _fill(volumes: Volumes, hollow: Mapping[_Field, memoryview], served: Served) -> Task[None]:
    """Puts back the values that these were kept without. What fails is left to the digests."""
    from cubelake.grib.values import hollowing

    grids = {field: hollowing.cells_of(message) for field, message in hollow.items()}
    for cells, alike in groupby(grids, grids.__getitem__):
        while fields := list(islice(alike, max(1, FILL_CELLS // cells))):
            own, cut = (
                Served(),
                partial(
                    sheets.cut_tile, volumes, ranges=np.array([[0, cells]]), how=sheets.Cutting()
                ),
            )
            yield from until_served(cut, slices_at([field[:3] for field in fields]), own)
            served.read_bytes += own.read_bytes
            for part in own.parts:
                rows = rows_of(part.spans).tolist()
                values = np.empty((len(rows), cells))
                kernel.decode_tile(part.buffers[0], values, [0, len(rows)])
                for row, own_values in zip(rows, values, strict=True):
                    hollowing.fill(hollow[fields[row]], own_values)


def _locate(volumes: Volumes, slices: Ints, served: Served) -> list[_Field]:
    parts = sheets.locate(volumes, slices)
    served.lack(absent=parts[parts[:, FATE] == ABSENT])
    parts, fields = parts[parts[:, FATE] != ABSENT], list[_Field]()
    for volume in np.unique(parts[:, VOLUME]).tolist():
        own, head = parts[parts[:, VOLUME] == volume], volumes[volume].head
        first, stride = own[:, [FIRST_FIELD, STRIDE]].repeat(own[:, COUNT], axis=0).T
        numbers = first + stride * ramps(own[:, COUNT])
        each = expand(own)
        columns = [
            one.tolist() for one in (each.volume, each.column, each.position, each.row, numbers)
        ]
        for frames, table in enumerate([head.digest_notes, head.frame_notes]):
            notes = notes_of(volumes, volume, bool(frames))
            places = table["first_field"].searchsorted(numbers, "right") - 1
            columns.append([notes[place] for place in places.tolist()])
        fields += map(_Field._make, zip(*columns, strict=True))
    return fields


def _in_turn(fields: Sequence[_Field]) -> Iterator[Sequence[_Field]]:
    """A frame may be a whole message, so only so many are read at a time."""
    start = size = 0
    for at, field in enumerate(fields):
        if not at or field.frame_note != fields[at - 1].frame_note:
            if size >= NOTE_BYTES:
                yield fields[start:at]
                start, size = at, 0
            size += field.frame_note.length
    yield fields[start:]


def _read_notes(volumes: Volumes, fields: Sequence[_Field], served: Served) -> Task[list[_Noted]]:
    wanted = dict.fromkeys(field.frame_note for field in fields)
    notes = yield from read_notes(volumes, [*wanted, *(f.digest_note for f in fields)], served)
    frames = {note: decode_frames(notes[note]) for note in wanted if note in notes}
    noted, damaged = [], []
    for field in fields:
        if field.frame_note in frames and field.digest_note in notes:
            frame = frames[field.frame_note][field.number - field.frame_note.first_field]
            noted.append(_Noted(field, _digest_of(field, notes), frame))
        else:
            damaged.append(field)
    _give_up(served, damaged)
    return noted


def _digest_of(field: _Field, notes: Mapping[Note, memoryview]) -> memoryview:
    start = (field.number - field.digest_note.first_field) * DIGEST_BYTES
    return notes[field.digest_note][start : start + DIGEST_BYTES]


def _give_up(served: Served, fields: Sequence[_Field]) -> None:
    if fields:
        places = [(one.volume, one.column, one.position, one.row) for one in fields]
        served.lack(damaged=gather(FieldList(*np.array(places).T)))


def _with(served: Served, found: Mapping[int, Buffer]) -> Served:
    if found:
        rows = sorted(found)
        lengths = np.array([len(found[row]) for row in rows], np.int64).tobytes()
        served.parts.append(Part(spans_of(np.array(rows)), [found[row] for row in rows], lengths))
    return served
