"""Reading the layers of the stripes that are being merged. Every byte passes its checksum."""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.kernel.layers import TILE_CELLS, CodedLayer, read_cube_chunks, tiles_in
from cubelake.kernel.sheets import Slab
from cubelake.model.arrays import Buffer, Ints
from cubelake.sealed import notes
from cubelake.sealed.errors import LostBytes
from cubelake.sealed.head import Head, lay_out, runs_in
from cubelake.sealed.merge.arranging import OldLayer
from cubelake.sealed.notes import Frame, Note
from cubelake.sealed.read.fetching import FAILURES, LENGTH, MOST_FAILURES, Served, Task, ask
from cubelake.sealed.read.volume import Sealed
from cubelake.sealed.write.scratch import Scratch

LENGTH_BYTES = 2


class WantedCubes(NamedTuple):
    layers: Sequence[OldLayer]
    tiles: range


class _Chunks(NamedTuple):
    """Consecutive chunks of one old sheet, and the wanted layers in them."""

    stripe: int
    slab: Slab
    layers: list[OldLayer]
    tiles: range  # that are wanted, which the chunks may overlap


class OldStripes:
    """The lengths of cubes are kept in the scratch file, since a deep stripe has 50 million."""

    def __init__(self, heads: Mapping[int, Buffer], scratch: Scratch) -> None:
        self.heads = {number: Head.decode(head) for number, head in heads.items()}
        self.volumes = {number: Sealed(head) for number, head in heads.items()}
        self._chunk_starts = {n: lay_out(head).chunk_starts for n, head in self.heads.items()}
        self._scratch = scratch
        self._lengths_at: dict[OldLayer, int] = {}
        self._last_notes: dict[int, tuple[Note, memoryview]] = {}  # by kind

    def load_lengths(self, layer: OldLayer) -> Task[tuple[memoryview, NDArray[np.uint16]]]:
        """Returns the layer's note and the lengths in it, which `lengths` gives from then on."""
        sheets = self.heads[layer.stripe].sheets[: layer.sheet]
        number = int(runs_in(sheets[sheets["tile_order"] > 0]).sum()) + layer.number
        listed = notes.notes_of(self.volumes, layer.stripe, notes.LENGTHS)
        note = yield from self._note(listed[number], notes.LENGTHS)
        lengths = notes.decode_lengths(note)
        self._lengths_at[layer] = self._scratch.append(lengths.tobytes())
        return note, lengths

    def lengths(self, layers: Sequence[OldLayer], tiles: range) -> NDArray[np.uint16]:
        """[layer, tile]"""
        starts = np.array([self._lengths_at[layer] for layer in layers])
        sizes = np.full(len(layers), LENGTH_BYTES * len(tiles))
        stored = self._scratch.read(starts + LENGTH_BYTES * tiles.start, sizes)
        return np.frombuffer(stored, "<u2").reshape(len(layers), -1)

    def digests(self, layer: OldLayer) -> Task[bytes]:
        found = []
        for note, rows in self._notes_with(layer, notes.DIGESTS):
            data = yield from self._note(note, notes.DIGESTS)
            found.append(np.frombuffer(data, f"V{notes.DIGEST_BYTES}")[rows].tobytes())
        return b"".join(found)

    def frames(self, layer: OldLayer) -> Task[list[Frame]]:
        found = []
        for note, rows in self._notes_with(layer, notes.FRAMES):
            found += notes.decode_frames((yield from self._note(note, notes.FRAMES)), rows)
        return found

    def cubes(self, wanted: Sequence[WantedCubes]) -> Task[dict[OldLayer, CodedLayer]]:
        """All are asked for at once. Chunks that fail their checksums are asked for again."""
        left = [chunks for one in wanted for chunks in self._chunks_with(one)]
        found: dict[OldLayer, CodedLayer] = {}
        for failures in range(MOST_FAILURES + 1):
            if not left:
                break
            ranges = list(map(self._ranges_of, left))
            wants = np.concatenate(ranges)
            wants[:, FAILURES] = failures
            answer = yield from ask(wants)
            edges = pairwise([0, *np.cumsum([own[:, LENGTH].sum() for own in ranges]).tolist()])
            for chunks, (start, stop) in zip(left, edges, strict=True):
                found |= self._take_apart(chunks, answer[start:stop])
            left = [chunks for chunks in left if chunks.layers[0] not in found]
        if left:
            raise LostBytes
        return found

    def _chunks_with(self, wanted: WantedCubes) -> list[_Chunks]:
        by_sheet: dict[tuple[int, int], list[OldLayer]] = {}
        for layer in wanted.layers:
            by_sheet.setdefault((layer.stripe, layer.sheet), []).append(layer)
        found = []
        for (stripe, number), layers in by_sheet.items():
            head = self.heads[stripe]
            each = int(head.sheets["piece_cells"][number]) // TILE_CELLS
            first, stop = wanted.tiles.start // each, -(-wanted.tiles.stop // each)
            slab = Slab(head.sheets[number], head.seed, first, stop - first)
            found.append(_Chunks(stripe, slab, layers, wanted.tiles))
        return found

    def _ranges_of(self, chunks: _Chunks) -> Ints:
        """One for each band that the chunks are in, as a task asks for them."""
        first = int(chunks.slab.sheet["first_chunk"]) + chunks.slab.first_piece
        own = slice(first, first + chunks.slab.pieces)
        starts = self._chunk_starts[chunks.stripe][own]
        lengths = self.heads[chunks.stripe].chunk_lengths[own].astype(np.int64)
        firsts = np.flatnonzero(starts != np.append(-1, starts + lengths)[:-1])
        stripe, sizes = np.full(len(firsts), chunks.stripe), np.add.reduceat(lengths, firsts)
        return np.column_stack([stripe, starts[firsts], sizes, 0 * sizes])

    def _take_apart(self, chunks: _Chunks, data: memoryview) -> dict[OldLayer, CodedLayer]:
        """Returns nothing if the bytes are damaged."""
        slab, held = chunks.slab, tiles_in(chunks.slab)
        numbers = [layer.number for layer in chunks.layers]
        lengths = dict(zip(numbers, self.lengths(chunks.layers, held), strict=True))
        if (coded := read_cube_chunks(slab, data, lengths)) is None:
            return {}
        skipped, count = chunks.tiles.start - held.start, len(chunks.tiles)
        return {
            layer: coded[layer.number].split(skipped)[1].split(count)[0] for layer in chunks.layers
        }

    def _notes_with(self, layer: OldLayer, kind: int) -> list[tuple[Note, Ints]]:
        """The notes that have the layer's rows, each with the places of those rows in it."""
        listed = notes.notes_of(self.volumes, layer.stripe, kind)
        rows = layer.first_row + np.arange(layer.rows)
        which = np.searchsorted([note.first_field for note in listed], rows, "right") - 1
        return [
            (listed[at], rows[which == at] - listed[at].first_field)
            for at in np.unique(which).tolist()
        ]

    def _note(self, note: Note, kind: int) -> Task[memoryview]:
        """Consecutive layers mostly share a note, so the last of each kind is kept."""
        if kind not in self._last_notes or self._last_notes[kind][0] != note:
            if not (found := (yield from notes.read_notes(self.volumes, [note], Served()))):
                raise LostBytes
            self._last_notes[kind] = note, found[note]
        return self._last_notes[kind][1]
