"""A merged stripe's body, which is never stored in one place.

The notes of cube lengths give the whole layout beforehand. Any range of the body can then be made
by itself, from the few chunks of the old stripes that cover the same cells.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.host import buffers
from cubelake.kernel.layers import (
    LAYER_ROWS,
    RUN_HEADER_BYTES,
    TILE_CELLS,
    copy_cubes,
    padded,
    tiles_in,
)
from cubelake.kernel.sheets import Slab, address_of
from cubelake.model.arrays import Buffer, Ints
from cubelake.sealed import notes
from cubelake.sealed.errors import BadScratch
from cubelake.sealed.head import NOTE, Head, lay_out, pieces_in
from cubelake.sealed.merge.arranging import Arrangement, arrange
from cubelake.sealed.merge.old_stripes import OldStripes, WantedCubes
from cubelake.sealed.read.fetching import Task
from cubelake.sealed.write.scratch import NO_MEMORY, Scratch

NO_FRAME = notes.Frame(notes.MessageOutline(0), b"")


class _Part(NamedTuple):
    start: int  # in the body
    data: Buffer


class _SavedNote(NamedTuple):
    first_field: int
    length: int
    checksum: int
    offset: int  # in the scratch space


class Merged:
    """Valid while its scratch file and memory are. Several threads may read it at once."""

    def __init__(
        self,
        old: OldStripes,
        arranged: Arrangement,
        head: Head,
        scratch: Scratch,
        saved: Sequence[_SavedNote],
        grib_bytes: int,
    ) -> None:
        self.old, self.arranged, self.head = old, arranged, head.encode()
        self.layout = lay_out(head)
        self.length = int(self.layout.note_starts[-1])
        self.fields, self.grib_bytes = len(arranged.old), grib_bytes
        self._tables, self._scratch, self._notes = head, scratch, saved
        bands = -(-pieces_in(head.sheets) // head.sheets["band_pieces"])
        self._first_bands = np.append(0, bands.cumsum()).tolist()

    def read(self, start: int, length: int) -> Task[Buffer]:
        yield from self.read_into(start, out := buffers.take(length))
        return out

    def read_into(self, start: int, out: memoryview) -> Task[None]:
        """Zeros past the body's end."""
        self._scratch.go_on()
        stop, layers = start + len(out), self.arranged.layers
        slabs = {n: slab for n in range(len(layers)) if (slab := self._slab(n, start, stop)).pieces}
        wanted = [WantedCubes(layers[n], tiles_in(slab)) for n, slab in slabs.items()]
        found = yield from self.old.cubes(wanted)
        parts = self._notes_in(start, stop)
        for slab, cubes, addresses in zip(slabs.values(), wanted, found.addresses, strict=True):
            parts += self._make_chunks(slab, cubes, addresses, start, out)
        for number in range(len(layers)):
            parts += self._tables_in(number, start, stop)
        parts.append(_Part(end := min(max(start, self.length), stop), bytes(stop - end)))
        for at, data in parts:
            own = memoryview(data)[max(0, start - at) : stop - at]
            out[max(0, at - start) :][: len(own)] = own

    def _slab(self, number: int, start: int, stop: int) -> Slab:
        """The pieces of a sheet whose chunks have any of these bytes."""
        sheet = self._tables.sheets[number]
        own = slice(sheet["first_chunk"], sheet["first_chunk"] + pieces_in(sheet))
        some = _overlapping(
            self.layout.chunk_starts[own], self._tables.chunk_lengths[own], start, stop
        )
        return Slab(sheet, self._tables.seed, some.start, len(some))

    def _make_chunks(
        self, slab: Slab, cubes: WantedCubes, addresses: Ints, start: int, out: memoryview
    ) -> list[_Part]:
        """Makes them where they belong in `out`. Returns those that reach over one of its ends."""
        first = int(slab.sheet["first_chunk"]) + slab.first_piece
        starts = self.layout.chunk_starts[first : first + slab.pieces] - start
        lengths = self._tables.chunk_lengths[first : first + slab.pieces].astype(np.int64)
        chunks, parts = np.column_stack([address_of(out) + starts, lengths]), []
        for at in np.flatnonzero((starts < 0) | (starts + lengths > len(out))):
            parts.append(_Part(start + int(starts[at]), buffers.take(int(lengths[at]))))
            chunks[at, 0] = address_of(parts[-1].data)
        if not copy_cubes(slab, addresses, self.old.lengths(*cubes), chunks):
            raise BadScratch
        return parts

    def _tables_in(self, number: int, start: int, stop: int) -> list[_Part]:
        """The tables of runs of a sheet's bands."""
        sheet, parts = self._tables.sheets[number], []
        own = slice(*self._first_bands[number : number + 2])
        starts, each = self.layout.table_starts[own], int(sheet["band_pieces"])
        for band in _overlapping(starts, self.layout.table_lengths[own], start, stop):
            tiles = tiles_in(Slab(sheet, 0, band * each, each))
            ends = _run_bytes(sheet, self.old.lengths(self.arranged.layers[number], tiles)).cumsum(
                0
            )
            chunk_lengths = self._tables.chunk_lengths[sheet["first_chunk"] + band * each :]
            if not np.array_equal(padded(ends[-1]), chunk_lengths[: ends.shape[1]]):
                raise BadScratch
            parts.append(_Part(int(starts[band]), ends[:-1].astype("<u4").tobytes()))
        return parts

    def _notes_in(self, start: int, stop: int) -> list[_Part]:
        starts, parts = self.layout.note_starts, []
        for number in _overlapping(starts[:-1], np.diff(starts), start, stop):
            note = self._notes[number]
            data = self._scratch.read(np.array([note.offset]), np.array([note.length]))
            parts.append(_Part(int(starts[number]), data))
        return parts


def merge(
    heads: Mapping[int, Buffer],
    members: Sequence[Ints],
    scratch_fd: int,
    go_on: Callable[[], object] = lambda: None,
    piece_scale: int = 1,
    memory: memoryview = NO_MEMORY,
    packed_notes: bool = True,
) -> Task[Merged]:
    """Lays out a stripe of these members: slices of the old stripes, for each new slot.

    Raises NotWholeLayers unless the members' fields fill whole layers of cubes.
    """
    scratch = Scratch(scratch_fd, memory, go_on, uncached=False)
    old = OldStripes(heads, scratch)
    arranged = arrange(old.heads, members, piece_scale)

    def save(first_field: int, note: Buffer) -> _SavedNote:
        go_on()
        return _SavedNote(first_field, len(note), notes.checksum(note), scratch.append(note))

    digests = np.zeros(len(arranged.rows), f"V{notes.DIGEST_BYTES}")
    digest_notes, frame_notes, length_notes, chunk_lengths, grib_bytes = [], [], [], [], 0
    for number, (sheet, layers) in enumerate(zip(arranged.sheets, arranged.layers, strict=True)):
        chunk_lengths.append(np.zeros(pieces_in(sheet), np.uint32))
        first, frames = int(sheet["first_row"]), [NO_FRAME] * int(sheet["rows"])
        witnesses: list[notes.Witness] = [b""] * len(frames)
        is_plane = number not in arranged.stretches["sheet"]
        for row, layer in zip(range(0, len(frames), LAYER_ROWS), layers, strict=True):
            note, lengths = yield from old.load_lengths(layer)
            length_notes.append(save(first + row, note))
            chunk_lengths[-1] += _run_bytes(sheet, lengths)
            if not is_plane:
                witnesses[row : row + layer.rows] = yield from old.witnesses(layer)
                frames[row : row + layer.rows] = yield from old.frames(layer)
        if not is_plane:
            digests[first:][: len(frames)] = list(map(notes.digest_of, witnesses))
            for row, made in notes.digest_notes(witnesses, packed=packed_notes):
                digest_notes.append(save(first + row, made))
            for row, made in notes.frame_notes(frames, packed=packed_notes):
                frame_notes.append(save(first + row, made))
            grib_bytes += sum(frame.outline.length for frame in frames)
    saved = digest_notes, frame_notes, length_notes
    digest_table, frame_table, length_table = (
        np.array([note[:-1] for note in own], NOTE) for own in saved
    )
    head = Head(
        xxhash.xxh32_intdigest(digests.tobytes()),
        arranged.stretches,
        arranged.sheets,
        arranged.rows,
        padded(np.concatenate(chunk_lengths)),
        digest_table,
        frame_table,
        length_table,
        arranged.tile_tables,
    )
    return Merged(old, arranged, head, scratch, [note for own in saved for note in own], grib_bytes)


def _run_bytes(sheet: np.void, lengths: NDArray[np.uint16]) -> NDArray[np.uint32]:
    """Of each piece, from the lengths of its cubes, which are along the last axis."""
    firsts = np.arange(0, lengths.shape[-1], sheet["piece_cells"] // TILE_CELLS)
    return np.add.reduceat(lengths, firsts, axis=-1, dtype=np.uint32) + np.uint32(RUN_HEADER_BYTES)


def _overlapping(starts: Ints, lengths: NDArray[np.integer], start: int, stop: int) -> range:
    """Those of some ascending parts that have any of these bytes."""
    first = int(starts.searchsorted(start, "right"))
    first -= bool(first and starts[first - 1] + lengths[first - 1] > start)
    return range(first, int(starts.searchsorted(stop)))
