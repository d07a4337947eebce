"""Refuses to cut values from a stored field whose reference value is NaN or infinite.

Before format 5 such a field was saved with 0 in its index, and so in its stripe's head.
Only the message tells it from a field whose reference value really is 0.
See journal/stored-nan-references.md.
"""

import contextlib
import re

import numpy as np

from cubelake import grib, kernel
from cubelake.errors import BadGrib
from cubelake.grib.messages.sections import only_field
from cubelake.grib.values.packing import has_bad_reference
from cubelake.kernel import sheets
from cubelake.model.arrays import Buffer, Flags, Ints, ramps
from cubelake.model.field import key_text
from cubelake.model.slices import COUNT, STRIDE, VOLUME, WIDTH, expand, gather, table_of
from cubelake.node.calls import Read
from cubelake.node.reads.reading import FoundFields, Reading
from cubelake.node.shards.file import Shard
from cubelake.node.shards.reading import Steps, fetching
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.disk import Disk
from cubelake.node.table import LENGTH
from cubelake.sealed.notes import FRAMES, decode_frames, frames_as_text, notes_of, read_notes
from cubelake.sealed.read.fetching import Served

NOTES_AT_ONCE = 32
# Every section 5 with such a value matches, and so may other bytes.
SUSPECT = re.compile(rb"\x05(?<=\0...\x05).{6}[\x7f\xff][\x80-\xff]", re.DOTALL)


class Screen:
    """Thread-safe. It looks through a stripe once, and at the fields of a copy with each read."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._clean: set[int] = set()  # stripes
        # Of other stripes, by field: which are still to be looked at, and why some are refused.
        self._unread: dict[int, Flags] = {}
        self._refusals: dict[int, dict[int, str]] = {}

    def is_needed(self, call: Read) -> bool:
        if call.screened or call.want != "values":
            return False
        return not self._clean.issuperset(memoryview(call.slices).cast("q")[VOLUME::WIDTH])

    def steps(self, call: Read) -> Steps[tuple[bytes, bytes]]:
        """Returns the slices that may be cut, and those whose messages could not be read."""
        slices, unread = table_of(call.slices), list[int]()
        numbers = set(slices[:, VOLUME].tolist()) - self._clean
        shards = ShardStore(self._disk).open_all(numbers) if call.holders else {}
        for stripe, shard in shards.items():
            yield from self._look_through(shard)
            if stripe not in self._clean:
                unread += self._check_sealed(shard, slices[slices[:, VOLUME] == stripe])
        copies = slices[np.isin(slices[:, VOLUME], list(numbers - shards.keys()))]
        for found in Reading(self._disk, call).find(copies):
            unread += _check_copies(found)
        if not unread:
            return call.slices, b""
        fields = expand(slices)
        is_unread = np.isin(fields.row, unread)
        return gather(fields[~is_unread]).tobytes(), gather(fields[is_unread]).tobytes()

    def _look_through(self, shard: Shard) -> Steps[None]:
        stripe, rows = shard.info.stripe, shard.sealed.head.rows
        zeros = (rows["reference"] == 0) & np.isin(rows["kind"], [sheets.SIMPLE, sheets.CCSDS])
        unread = self._unread.setdefault(stripe, zeros & _are_fields(shard))
        volumes = {stripe: shard.sealed}
        notes = notes_of(volumes, stripe, FRAMES)
        stops = [*(note.first_field for note in notes[1:]), len(rows)]
        fields = {n: slice(n.first_field, stop) for n, stop in zip(notes, stops, strict=False)}
        wanted = [note for note in notes if unread[fields[note]].any()]
        for at in range(0, len(wanted), NOTES_AT_ONCE):
            task = read_notes(volumes, wanted[at : at + NOTES_AT_ONCE], Served())
            for note, data in (yield from fetching(task, {stripe: shard})).items():
                for number, refusal in _refusals_in(data).items():
                    self._refusals.setdefault(stripe, {})[note.first_field + number] = refusal
                unread[fields[note]] = False
        if not (unread.any() or stripe in self._refusals):
            self._clean.add(stripe)
            self._unread.pop(stripe, None)

    def _check_sealed(self, shard: Shard, slices: Ints) -> list[int]:
        """Returns the rows of which it cannot tell."""
        stripe, (numbers, rows) = shard.info.stripe, _locate(shard, slices)
        refusals = self._refusals.get(stripe, {})
        unread = self._unread.get(stripe)
        unknown: list[int] = [] if unread is None else rows[unread[numbers]].tolist()
        if len(refused := np.intersect1d(numbers, list(refusals))):
            raise BadGrib(refusals[refused[0]])
        return unknown


def _locate(shard: Shard, slices: Ints) -> tuple[Ints, Ints]:
    """The fields' numbers in the stripe's head, and their rows of the answer."""
    parts = sheets.locate({shard.info.stripe: shard.sealed}, slices)
    parts = parts[parts[:, sheets.FATE] != sheets.ABSENT]
    first, stride = parts[:, [sheets.FIRST_FIELD, STRIDE]].repeat(parts[:, COUNT], axis=0).T
    return first + stride * ramps(parts[:, COUNT]), expand(parts).row


def _are_fields(shard: Shard) -> Flags:
    """A head's other rows are of block sums."""
    flags = np.zeros(len(shard.sealed.head.rows), bool)
    flags[_locate(shard, shard.sealed.slices(shard.info.stripe))[0]] = True
    return flags


def _refusals_in(note: Buffer) -> dict[int, str]:
    refusals = {}
    for at, frame in enumerate(decode_frames(note) if SUSPECT.search(frames_as_text(note)) else ()):
        if SUSPECT.search(frame.data):
            message = np.zeros(frame.outline.length, np.uint8).data  # Untouched pages cost nothing.
            frame.put_in(message)
            message[:1] = b"G"  # It may be hollow.
            if has_bad_reference(only_field(message)):
                refusals[at] = _refusal(message)
    return refusals


def _check_copies(found: FoundFields) -> list[int]:
    """Returns the rows that are damaged."""
    damaged = []
    for at in np.flatnonzero(_are_suspect(found.stored())):
        entry = found.entries[at]
        if (record := found.volumes[found.fields.volume[at]].read_record(entry)) is None:
            damaged.append(int(found.fields.row[at]))
        elif has_bad_reference(only_field(message := record[: entry[LENGTH]])):
            raise BadGrib(_refusal(message))
    return damaged


def _are_suspect(stored: kernel.StoredFields) -> Flags:
    """Those that count from 0, unless a section 5 of the usual length shows that they should."""
    headers, status = sheets.read_headers(stored)
    is_scaled = np.isin(headers["kind"], [sheets.SIMPLE, sheets.CCSDS])
    suspect: Flags = (status == kernel.OK) & is_scaled & (headers["reference"] == 0)
    if not suspect.any():
        return suspect
    own, fds, offsets = headers[suspect], stored.fds[suspect], stored.offsets[suspect]

    def read(starts: Ints, size: int) -> np.ndarray:
        ranges = np.column_stack([starts, np.full(len(starts), size)])
        data = sheets.read_ranges(fds.astype(np.int64), ranges)
        return np.frombuffer(data, np.uint8).reshape(-1, size)

    lengths = np.where(own["kind"] == sheets.CCSDS, 25, 21)
    ends = np.where(own["bitmap_offset"], own["bitmap_offset"] - 6, own["data_offset"] - 11)
    with contextlib.suppress(OSError):  # Reading them whole will tell why.
        is_grib1 = read(offsets + 7, 1)[:, 0] == 1  # Its floats are all finite.
        section = read(offsets + ends - lengths, 15)
        is_usual = (section[:, 3] == lengths) & (section[:, 4] == 5)
        suspect[suspect] = ~(is_grib1 | (is_usual & (section[:, 11] & 0x7F == 0)))
    return suspect


def _refusal(message: Buffer) -> str:
    header = grib.describe_stored(message)
    return (
        f"{key_text(header.variable.key_at(header.base, header.lead))} has no values, since its"
        " reference value is NaN or infinite. Leave it out, or have it replaced or withdrawn"
    )
