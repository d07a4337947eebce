"""Sealing a volume's fields."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import xxhash

from cubelake import kernel
from cubelake.errors import BadGrib
from cubelake.host import buffers
from cubelake.kernel import StoredFields, sheets
from cubelake.kernel.layers import LAYER_ROWS
from cubelake.kernel.sheets import OPAQUE, ROW, Records, read_ranges
from cubelake.model.arrays import Buffer, Ints
from cubelake.sealed import alike, notes
from cubelake.sealed.errors import BadScratch, NotReproduced, Unsealable
from cubelake.sealed.head import NOTE, Body, Head, lay_out
from cubelake.sealed.notes import Frame, MessageOutline
from cubelake.sealed.read.fetching import FAILURES, START, Served, run
from cubelake.sealed.read.volume import Sealed
from cubelake.sealed.write.checking import CubeProof, SheetCheck, sheet_slices
from cubelake.sealed.write.cubes import write_cube_sheet
from cubelake.sealed.write.planning import Cubing, SheetPlan, plan
from cubelake.sealed.write.restating import Stored, restate
from cubelake.sealed.write.scratch import NO_MEMORY, Scattered, Scratch
from cubelake.sealed.write.sheets import SheetWriter, Written, write_sheet
from cubelake.sealed.write.tiles import Tiles, in_line, tiles_of

UNCACHED_FROM = 1 << 27  # bytes of fields, whose scratch file the cache would write all at once


@dataclass(frozen=True)
class Built:
    """Valid while its scratch file and memory are."""

    head: bytes
    length: int  # of the body
    layout: Body
    _scattered: Scattered

    def read(self, start: int, length: int) -> Buffer:
        self.read_into(start, out := buffers.take(length))
        return out

    def read_into(self, start: int, out: memoryview) -> None:
        """Zeros past the body's end."""
        held = max(0, min(len(out), self.length - start))
        parts = self._scattered.read_apart(np.array([[min(start, self.length), held]]))
        zeros = np.zeros(len(out) - held, np.uint8)
        np.concatenate([*map(np.asarray, parts), zeros], out=np.asarray(out))


def build(
    fields: StoredFields,
    addresses: Ints,
    digests: Ints,
    scratch_fd: int,
    go_on: Callable[[], object] = lambda: None,
    piece_scale: int = 1,
    cubes: bool = False,
    memory: memoryview = NO_MEMORY,
    spare: memoryview = NO_MEMORY,
    packed_notes: bool = True,
) -> Built:
    """Returns once every message has come back with its digest. `go_on` may raise to stop it.

    `addresses` are rows of column and position, and `digests` rows of two int64. With `cubes`,
    each column is stored as those if its messages can be encoded again, and otherwise as records.
    The body stays in `memory`, as far as it fits. `spare` is pages that are free again afterwards.
    """
    if not len(addresses):
        raise ValueError("there is nothing to seal")
    is_large = bool(fields.message_lengths.sum() >= UNCACHED_FROM)
    scratch, digests = (
        Scratch(scratch_fd, memory, go_on, uncached=is_large, spare=spare),
        np.ascontiguousarray(digests, np.int64),
    )
    headers, status = sheets.read_headers(fields)
    if (status == kernel.DAMAGED).any():
        raise Unsealable(np.flatnonzero(status == kernel.DAMAGED))
    opaque, (columns, _) = status == kernel.OPAQUE, addresses.T
    restated = restate(Stored(fields, digests), columns, opaque, scratch, cubes=cubes)
    if opaque.any():
        headers = sheets.read_headers(restated[0].fields)[0]
    end = scratch.tell()
    as_records = np.full(len(columns), not cubes)
    while True:
        cubing = Cubing(~as_records, lambda at: _tiles_of(fields, at, int(headers["cells"][at])))
        planned = plan(addresses, headers, cubing, piece_scale)
        order = planned.order
        coded, kept = (_Messages(own.fields.some(order), own.digests[order]) for own in restated)
        builder = _Builder(scratch, digests[order], kept, coded, headers[order], opaque[order])
        try:
            return builder.run(planned, packed_notes=packed_notes)
        except Unsealable as error:
            raise Unsealable(order[error.fields]) from None
        except NotReproduced as error:
            as_records |= np.isin(columns, columns[order[error.fields]])
            scratch.rewind(end)


def _tiles_of(fields: StoredFields, at: int, cells: int) -> Tiles:
    from cubelake.grib.messages.skimming import sections_in  # Few nodes need the rest of `grib`.

    try:
        where = fields.fds[at], fields.offsets[at], fields.message_lengths[at]
        sections = sections_in(*map(int, where))
    except (BadGrib, OSError):  # Any tiles will do, and the digests find any damage.
        return in_line(cells)
    return tiles_of(sections.edition, bytes(sections.grid), cells)


@dataclass(frozen=True)
class _Messages:
    fields: StoredFields
    digests: Ints

    def frame(self, row: int, outline: MessageOutline) -> Frame:
        offset = int(self.fields.offsets[row])
        ranges = np.array([(offset + start, stop - start) for start, stop in outline.framing])
        try:
            return Frame(outline, read_ranges(int(self.fields.fds[row]), ranges))
        except (OSError, ValueError):
            raise Unsealable(np.array([row])) from None

    def bitmap(self, row: int, outline: MessageOutline) -> Buffer:
        where = self.fields.offsets[row] + outline.bitmap_offset, outline.bitmap_bytes
        try:
            return read_ranges(int(self.fields.fds[row]), np.array(where))
        except (OSError, ValueError):
            raise Unsealable(np.array([row])) from None

    def wrong(self, rows: Sequence[int], digests: Sequence[bytes]) -> Ints:
        """Those of the rows whose messages do not have these digests."""
        found = np.frombuffer(b"".join(digests), np.int64).reshape(-1, 2)
        return np.array(rows)[(found != self.digests[rows]).any(axis=1)]

    def verify(self, rows: Sequence[int], digests: Sequence[bytes]) -> None:
        if len(wrong := self.wrong(rows, digests)):
            raise Unsealable(wrong)


class _Builder:
    """Sheets take `coded`, and frames come from `kept`. They differ only for opaque fields."""

    def __init__(
        self,
        scratch: Scratch,
        digests: Ints,
        kept: _Messages,
        coded: _Messages,
        headers: Records,
        opaque: Ints,
    ) -> None:
        self._scratch, self._digests, self._kept, self._coded = scratch, digests, kept, coded
        self._headers, self._opaque = headers, opaque
        self._seed = xxhash.xxh32_intdigest(digests.tobytes())
        self._rows = np.zeros(len(headers), ROW)
        for name in set(ROW.names or ()) & set(headers.dtype.names or ()):
            self._rows[name] = headers[name]
        self._rows["has_bitmap"] = headers["bitmap_offset"] > 0
        self._data_bytes = np.zeros(len(headers), np.int64)
        self._note_offsets: list[int] = []

    def run(self, planned: SheetPlan, *, packed_notes: bool) -> Built:
        stretches, shapes = planned.stretches, planned.sheets
        writers = [SheetWriter(self._scratch, shape, self._seed) for shape in shapes]
        numbers = [n for n in np.unique(stretches["sheet"]).tolist() if shapes["cells"][n]]
        written = {
            n: self._write(writers[n : n + 1 + shapes["planes"][n]], planned.tiles.get(n))
            for n in numbers
        }
        chunk_lengths = np.concatenate([writer.chunk_lengths for writer in writers])
        digests = self._save(notes.digest_notes(self._witnesses(), packed=packed_notes))
        frames = self._save(notes.frame_notes(self._frames(), packed=packed_notes))
        lengths = self._save(_length_notes(writers))
        tables = chunk_lengths, digests, frames, lengths, planned.tile_tables
        head = Head(self._seed, stretches, shapes, self._rows, *tables)
        body = lay_out(head)
        offsets = [writer.chunk_offsets for writer in writers]
        offsets += [np.array(writer.table_offsets, np.int64) for writer in writers]
        scattered = Scattered(
            self._scratch,
            np.concatenate([body.chunk_starts, body.table_starts, body.note_starts[:-1]]),
            np.concatenate([*offsets, self._note_offsets]),
            np.concatenate([chunk_lengths, body.table_lengths, np.diff(body.note_starts)]),
        )
        built = Built(head.encode(), int(body.note_starts[-1]), body, scattered)
        self._check(Sealed(built.head), scattered, written)
        return built

    def _write(self, writers: Sequence[SheetWriter], tiles: Tiles | None) -> Written:
        own = _rows_of(writers[0].sheet)
        rest = self._coded.fields.some(own), self._headers[own], self._scratch
        written = write_cube_sheet(writers, tiles, *rest) if tiles else write_sheet(writers, *rest)
        self._data_bytes[own] = written.bit_edges[-1] // 8
        self._rows["greatest"][own] = written.greatest
        return written

    def _outline(self, row: int) -> MessageOutline:
        """Of the message that the sheet took."""
        header = self._headers[row]
        bitmap = int(header["bitmap_offset"])
        return MessageOutline(
            int(header["message_length"]),
            bitmap,
            int(header["cells"]) // 8 if bitmap else 0,
            int(header["data_offset"]),
            int(self._data_bytes[row]),
        )

    def _witnesses(self) -> Iterator[notes.Witness]:
        lengths = self._kept.fields.message_lengths
        tiny = (self._headers["data_length"] <= notes.TINY_BYTES) & (lengths <= alike.LONGEST)
        for row, is_tiny in enumerate((tiny & ~self._opaque).tolist()):
            witness: notes.Witness = self._digests[row].tobytes()
            if is_tiny:
                witness = self._kept.frame(row, MessageOutline(int(lengths[row]))).data
                self._kept.verify([row], [notes.digest_of(witness)])
            yield witness

    def _frames(self) -> Iterator[Frame]:
        for row, length in enumerate(self._kept.fields.message_lengths.tolist()):
            outline = MessageOutline(length) if self._opaque[row] else self._outline(row)
            yield self._kept.frame(row, outline)

    def _save(self, made: Iterable[tuple[int, bytes]]) -> Records:
        table = []
        for first, note in made:
            self._scratch.go_on()
            self._note_offsets.append(self._scratch.append(note))
            table.append((first, len(note), notes.checksum(note)))
        return np.array(table, NOTE)

    def _check(self, volume: Sealed, body: Scattered, written: dict[int, Written]) -> None:
        def fetch(wants: Ints) -> Buffer:
            self._scratch.go_on()
            return body.read(wants[:, START:FAILURES])

        def read(note: notes.Note) -> memoryview:
            if not (found := run(notes.read_notes({0: volume}, [note], Served()), fetch)):
                raise BadScratch
            return found[note]

        def each_frame() -> Iterator[Frame | None]:
            """None for an opaque message, which is its own frame and is verified here."""
            for note in notes.notes_of({0: volume}, 0, notes.FRAMES):
                for row, frame in enumerate(notes.decode_frames(read(note)), note.first_field):
                    if self._opaque[row]:
                        self._kept.verify([row], [xxhash.xxh3_128_digest(frame.data)])
                    yield None if self._opaque[row] else frame

        for note in notes.notes_of({0: volume}, 0, notes.DIGESTS):
            noted = list(map(notes.digest_of, notes.decode_witnesses(read(note))))
            if b"".join(noted) != self._digests[note.first_field :][: len(noted)].tobytes():
                raise BadScratch
        stored, unlike = each_frame(), list[int]()
        for number in np.unique(volume.head.stretches["sheet"]).tolist():
            rows = range(len(self._rows))[_rows_of(volume.head.sheets[number])]
            own = [next(stored) for _ in rows]
            if self._headers["kind"][rows[0]] != OPAQUE:
                frames = [
                    frame or self._coded.frame(row, self._outline(row))
                    for row, frame in zip(rows, own, strict=True)
                ]
                check = SheetCheck(volume, number, fetch)
                check.read_planes()
                if volume.head.sheets["tile_order"][number]:
                    unlike += self._prove(volume, number, fetch, frames, written[number]).tolist()
                else:
                    self._coded.verify(rows, check.digests(frames, written[number]))
        if unlike:
            raise NotReproduced(np.array(unlike))

    def _prove(
        self,
        volume: Sealed,
        sheet: int,
        fetch: Callable[[Ints], Buffer],
        frames: Sequence[Frame],
        written: Written,
    ) -> Ints:
        """Returns the rows of a sheet of cubes that do not come back."""
        rows = range(len(self._rows))[own := _rows_of(volume.head.sheets[sheet])]
        proof = CubeProof(volume, sheet_slices(volume, sheet), fetch, self._headers[own])
        digests = proof.digests(
            frames, lambda at: self._coded.bitmap(rows[at], frames[at].outline), written.cell_edges
        )
        return self._coded.wrong(rows, digests)


def _length_notes(writers: Sequence[SheetWriter]) -> Iterator[tuple[int, bytes]]:
    for writer in writers:
        for layer, lengths in enumerate(writer.cube_lengths):
            yield int(writer.sheet["first_row"]) + layer * LAYER_ROWS, notes.encode_lengths(lengths)


def _rows_of(sheet: np.void) -> slice:
    return slice(int(sheet["first_row"]), int(sheet["first_row"] + sheet["rows"]))
