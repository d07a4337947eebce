"""A merged stripe's body, which is never stored in one place.

The notes of cube lengths give the whole layout beforehand. Any range of the body can then be made
by itself, from the few chunks of the old stripes that cover the same cells.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.kernel.layers import (
    LAYER_ROWS,
    RUN_HEADER_BYTES,
    TILE_CELLS,
    padded,
    tiles_in,
    write_cube_chunks,
)
from cubelake.kernel.sheets import Slab
from cubelake.model.arrays import Buffer, Ints
from cubelake.sealed import notes
from cubelake.sealed.errors import BadScratch
from cubelake.sealed.head import NOTE, Head, lay_out, pieces_in
from cubelake.sealed.merge.arranging import Arrangement, arrange
from cubelake.sealed.merge.old_stripes import OldStripes, WantedCubes
from cubelake.sealed.read.fetching import Task
from cubelake.sealed.write.scratch import Scratch

NO_FRAME = notes.Frame(notes.MessageOutline(0), b"")


class _Part(NamedTuple):
    start: int  # in the body
    data: Buffer


class _SavedNote(NamedTuple):
    first_field: int
    length: int
    checksum: int
    offset: int  # in the scratch file


class Merged:
    """Valid while the scratch file is open. Several threads may read it at once."""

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
        """Zeros past the body's end."""
        self._scratch.go_on()
        stop, layers = start + length, self.arranged.layers
        slabs = {n: slab for n in range(len(layers)) if (slab := self._slab(n, start, stop)).pieces}
        wanted = [WantedCubes(layers[n], tiles_in(slab)) for n, slab in slabs.items()]
        cubes = yield from self.old.cubes(wanted)
        parts = self._notes_in(start, stop)
        for number, slab in slabs.items():
            chunks = write_cube_chunks(slab, [cubes.pop(layer) for layer in layers[number]])
            parts += self._bands_of(slab, chunks.data)
        for number in range(len(layers)):
            parts += self._tables_in(number, start, stop)
        return _cut_out(parts, start, stop)

    def _slab(self, number: int, start: int, stop: int) -> Slab:
        """The pieces of a sheet whose chunks have any of these bytes."""
        sheet = self._tables.sheets[number]
        own = slice(sheet["first_chunk"], sheet["first_chunk"] + pieces_in(sheet))
        some = _overlapping(
            self.layout.chunk_starts[own], self._tables.chunk_lengths[own], start, stop
        )
        return Slab(sheet, self._tables.seed, some.start, len(some))

    def _bands_of(self, slab: Slab, data: memoryview) -> list[_Part]:
        """The slab's chunks adjoin in the body only within a band."""
        first = int(slab.sheet["first_chunk"]) + slab.first_piece
        starts = self.layout.chunk_starts[first : first + slab.pieces]
        lengths = self._tables.chunk_lengths[first : first + slab.pieces].astype(np.int64)
        if lengths.sum() != len(data):
            raise BadScratch
        firsts = np.flatnonzero(starts != np.append(-1, starts + lengths)[:-1])
        edges = np.append((lengths.cumsum() - lengths)[firsts], len(data)).tolist()
        places = zip(starts[firsts].tolist(), edges, edges[1:], strict=False)
        return [_Part(place, data[low:high]) for place, low, high in places]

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
) -> Task[Merged]:
    """Lays out a stripe of these members: slices of the old stripes, for each new slot.

    Raises NotWholeLayers unless the members' fields fill whole layers of cubes.
    """
    scratch = Scratch(scratch_fd, go_on, uncached=False)
    old = OldStripes(heads, scratch)
    arranged = arrange(old.heads, members, piece_scale)

    def save(first_field: int, note: Buffer) -> _SavedNote:
        go_on()
        return _SavedNote(first_field, len(note), notes.checksum(note), scratch.append(note))

    digests = np.zeros(len(arranged.rows), f"V{notes.DIGEST_BYTES}")
    frame_notes, length_notes, chunk_lengths, grib_bytes = [], [], [], 0
    for number, (sheet, layers) in enumerate(zip(arranged.sheets, arranged.layers, strict=True)):
        chunk_lengths.append(np.zeros(pieces_in(sheet), np.uint32))
        first, frames = int(sheet["first_row"]), [NO_FRAME] * int(sheet["rows"])
        is_plane = number not in arranged.stretches["sheet"]
        for row, layer in zip(range(0, len(frames), LAYER_ROWS), layers, strict=True):
            note, lengths = yield from old.load_lengths(layer)
            length_notes.append(save(first + row, note))
            chunk_lengths[-1] += _run_bytes(sheet, lengths)
            if not is_plane:
                own = np.frombuffer((yield from old.digests(layer)), digests.dtype)
                digests[first + row :][: layer.rows] = own
                frames[row : row + layer.rows] = yield from old.frames(layer)
        if not is_plane:
            frame_notes += [save(first + row, note) for row, note in notes.frame_notes(frames)]
            grib_bytes += sum(frame.outline.length for frame in frames)
    digest_notes = [save(*made) for made in notes.digest_notes(digests)]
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


def _cut_out(parts: Sequence[_Part], start: int, stop: int) -> Buffer:
    own = [
        memoryview(data)[max(0, start - at) : stop - at] for at, data in sorted(parts, key=_start)
    ]
    if len(own) == 1 and len(own[0]) == stop - start:
        return own[0]
    return b"".join([*own, bytes(stop - start - sum(map(len, own)))])


def _start(part: _Part) -> int:
    return part.start
