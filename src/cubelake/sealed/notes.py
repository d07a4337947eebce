"""Notes: what a body keeps of some fields beside their values. One kind has their digests,
another their frames, which are the messages without their bitmaps and coded values, and the third
the lengths of their cubes.

From format 5 on, a note of the first two kinds is `packed` by `alike` wherever that is shorter.
A packed note of digests has tiny messages themselves, from which a reader works their digests out.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import islice, pairwise
from struct import Struct
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.kernel.sheets import read_ranges
from cubelake.model.arrays import Buffer, Ints
from cubelake.sealed import alike
from cubelake.sealed.head import table_in, transposed, zstd
from cubelake.sealed.read.fetching import LENGTH, MOST_FAILURES, Served, Task, ask
from cubelake.sealed.read.volume import Sealed

DIGEST_BYTES = 16
DIGESTS, FRAMES, LENGTHS = range(3)  # the kinds of note, in their order in a body
DIGESTS_A_NOTE = 512
FRAMES_A_NOTE, FRAMES_A_PACKED_NOTE = 128, 512
FRAME_NOTE_BYTES = 1 << 18  # at which a note ends early
TINY_BYTES = 64  # of a message's values. With more, it seldom packs into less than its digest.
_PACKED = b"\1"  # starts a packed note of frames. Zstandard's magic number starts any other.
_OUTLINE = Struct("<5q")

# What gives a field's digest: its message, or else the digest itself. An unused row's is empty.
Witness = Buffer


class MessageOutline(NamedTuple):
    """Of a message. A section's bytes are those that the frame lacks."""

    length: int
    bitmap_offset: int = 0
    bitmap_bytes: int = 0
    data_offset: int = 0
    data_bytes: int = 0

    @property
    def framing(self) -> list[tuple[int, int]]:
        """The three ranges of the message that its frame has."""
        return [
            (0, self.bitmap_offset),
            (self.bitmap_offset + self.bitmap_bytes, self.data_offset),
            (self.data_offset + self.data_bytes, self.length),
        ]


class Frame(NamedTuple):
    outline: MessageOutline
    data: Buffer

    @property
    def has_gaps(self) -> bool:
        """Whether a bitmap or coded values belong between its parts."""
        return len(self.data) < self.outline.length

    @property
    def is_hollow(self) -> bool:
        return self.data[:1] != b"G"

    def parts(self) -> list[Buffer]:
        first, second, _ = (stop - start for start, stop in self.outline.framing)
        return [self.data[:first], self.data[first : first + second], self.data[first + second :]]

    def put_in(self, message: memoryview) -> None:
        at = 0
        for start, stop in self.outline.framing:
            message[start:stop] = self.data[at : (at := at + stop - start)]


def digest_of(witness: Witness) -> bytes:
    if len(witness) > DIGEST_BYTES:
        return xxhash.xxh3_128_digest(witness)
    return bytes(witness).ljust(DIGEST_BYTES, b"\0")


def digest_notes(witnesses: Iterable[Witness], *, packed: bool) -> Iterator[tuple[int, bytes]]:
    """Each note after its first row. A packed one has an odd length."""
    first, left = 0, iter(witnesses)
    while some := list(islice(left, DIGESTS_A_NOTE)):
        note = b"".join(map(digest_of, some))
        if packed and max(map(len, some)) > DIGEST_BYTES:
            other = alike.pack(some)
            note = min(note, (b"\2\0" if len(other) % 2 else b"\1") + other, key=len)
        yield first, note
        first += len(some)


def decode_witnesses(note: memoryview, which: Ints | slice = slice(None)) -> Sequence[Witness]:
    if len(note) % 2:  # Its first byte says where the rest starts.
        return alike.unpack(note[note[0] :], which)
    return list(np.frombuffer(note, f"V{DIGEST_BYTES}")[which].tolist())


def frame_notes(frames: Iterable[Frame], *, packed: bool) -> Iterator[tuple[int, bytes]]:
    """Each note after its first row."""
    most, encode = (FRAMES_A_PACKED_NOTE, _shortest) if packed else (FRAMES_A_NOTE, encode_frames)
    first, some, size = 0, [], 0
    for frame in frames:
        some.append(frame)
        size += len(frame.data)
        if len(some) == most or size >= FRAME_NOTE_BYTES:
            yield first, encode(some)
            first, some, size = first + len(some), [], 0
    if some:
        yield first, encode(some)


def _shortest(frames: Sequence[Frame]) -> bytes:
    note = encode_frames(frames)
    if max(len(frame.data) for frame in frames) > alike.LONGEST:
        return note
    strings = [_OUTLINE.pack(*frame.outline) + frame.data for frame in frames]
    return min(note, _PACKED + alike.pack(strings), key=len)


def encode_frames(frames: Sequence[Frame]) -> bytes:
    outlines = np.array([frame.outline for frame in frames], "<i8").T.tobytes()
    count = len(frames).to_bytes(4, "little")
    return zstd.compress(b"".join([count, outlines, *(frame.data for frame in frames)]))


def decode_frames(note: Buffer, which: Ints | slice = slice(None)) -> list[Frame]:
    if note[:1] == _PACKED:
        return [
            Frame(MessageOutline._make(_OUTLINE.unpack_from(one)), one[_OUTLINE.size :])
            for one in alike.unpack(note[1:], which)
        ]
    plain = memoryview(zstd.decompress(note))
    count, width = int.from_bytes(plain[:4], "little"), len(MessageOutline._fields)
    table = np.frombuffer(plain, "<i8", count * width, 4).reshape(width, count)
    lengths, _, bitmap_bytes, _, data_bytes = table
    sizes = lengths - bitmap_bytes - data_bytes
    stops = 4 + table.nbytes + sizes.cumsum()
    chosen = (column[which].tolist() for column in (table.T, stops - sizes, stops))
    return [
        Frame(MessageOutline._make(outline), plain[start:stop])
        for outline, start, stop in zip(*chosen, strict=True)
    ]


def frames_as_text(note: Buffer) -> bytes:
    """Bytes among which each of its frames occurs, for a quick search."""
    return b"".join(alike.unpack(note[1:])) if note[:1] == _PACKED else zstd.decompress(note)


def encode_lengths(lengths: NDArray[np.uint16]) -> bytes:
    """Those of one layer's cubes, by which a merge lays out its result before it reads any."""
    return zstd.compress(transposed(lengths), 1)


def decode_lengths(note: Buffer) -> NDArray[np.uint16]:
    return table_in(zstd.decompress(note), np.dtype("<u2"))


def checksum(note: Buffer) -> int:
    return xxhash.xxh3_64_intdigest(note)


class Note(NamedTuple):
    volume: int
    start: int
    length: int
    checksum: int
    first_field: int


def notes_of(volumes: Mapping[int, Sealed], number: int, kind: int) -> list[Note]:
    head, starts = volumes[number].head, volumes[number].note_starts
    tables = head.digest_notes, head.frame_notes, head.length_notes
    table, starts = tables[kind], starts[sum(map(len, tables[:kind])) :].tolist()
    return [
        Note(number, start, length, check, first)
        for start, (first, length, check) in zip(starts, table.tolist(), strict=False)
    ]


def read_notes(
    volumes: Mapping[int, Sealed], notes: Sequence[Note], served: Served
) -> Task[dict[Note, memoryview]]:
    """Those that pass their checksums."""
    found: dict[Note, memoryview] = {}
    failures = dict.fromkeys(notes, 0)

    def consider(note: Note, data: memoryview | None) -> None:
        served.read_bytes += note.length
        if data is not None and checksum(data) == note.checksum:
            found[note] = data
        else:
            failures[note] += 1

    for note in failures:
        volume = volumes[note.volume]
        if volume.start <= note.start <= volume.stop - note.length:
            consider(note, _read_locally(volume, note))
    while left := [n for n, count in failures.items() if n not in found and count <= MOST_FAILURES]:
        wants = np.array([(note.volume, note.start, note.length, failures[note]) for note in left])
        answer = yield from ask(wants)
        for note, (start, stop) in zip(
            left, pairwise([0, *wants[:, LENGTH].cumsum()]), strict=True
        ):
            consider(note, answer[start:stop])
    return found


def _read_locally(volume: Sealed, note: Note) -> memoryview | None:
    offset = note.start - volume.start + volume.offset
    try:
        return read_ranges(volume.fd, np.array([offset, note.length]))
    except OSError:
        return None
