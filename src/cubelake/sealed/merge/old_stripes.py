"""Reading the layers of the stripes that are being merged. Every byte passes its checksum."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.kernel.layers import TILE_CELLS, find_cubes
from cubelake.kernel.sheets import Slab, address_of
from cubelake.model.arrays import Buffer, Ints
from cubelake.sealed import notes
from cubelake.sealed.errors import LostBytes
from cubelake.sealed.head import Head, lay_out, runs_in
from cubelake.sealed.merge.arranging import OldLayer
from cubelake.sealed.notes import Frame, Note
from cubelake.sealed.read.fetching import MOST_FAILURES, Served, Task, ask_each
from cubelake.sealed.read.volume import Sealed
from cubelake.sealed.write.scratch import Scratch

LENGTH_BYTES = 2
WIDEST_GAP = 256 << 10  # between two chunks of one read, and at most an eighth of a stripe's part
PLACE_BITS = 48  # of a place, for the byte in a body. The higher bits say which stripe's.


class WantedCubes(NamedTuple):
    layers: Sequence[OldLayer]
    tiles: range


class FoundCubes(NamedTuple):
    addresses: list[Ints]  # [layer, tile], for each that was wanted
    memory: list[memoryview]  # in which they lie


class _Chunks(NamedTuple):
    """Consecutive chunks of one old sheet, and the wanted cubes in them."""

    slab: Slab
    places: Ints
    lengths: NDArray[np.uint32]
    tiles: range  # which the chunks may overlap
    addresses: dict[int, Ints]  # by layer, to be filled in


class OldStripes:
    """The lengths of cubes are kept in the scratch space, since a deep stripe has 50 million."""

    def __init__(self, heads: Mapping[int, Buffer], scratch: Scratch) -> None:
        self.heads = {number: Head.decode(head) for number, head in heads.items()}
        self.volumes = {number: Sealed(head) for number, head in heads.items()}
        self._chunk_places = {
            number: lay_out(head).chunk_starts + (at << PLACE_BITS)
            for at, (number, head) in enumerate(self.heads.items())
        }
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

    def witnesses(self, layer: OldLayer) -> Task[list[notes.Witness]]:
        found: list[notes.Witness] = []
        for note, rows in self._notes_with(layer, notes.DIGESTS):
            found += notes.decode_witnesses((yield from self._note(note, notes.DIGESTS)), rows)
        return found

    def frames(self, layer: OldLayer) -> Task[list[Frame]]:
        found = []
        for note, rows in self._notes_with(layer, notes.FRAMES):
            found += notes.decode_frames((yield from self._note(note, notes.FRAMES)), rows)
        return found

    def cubes(self, wanted: Sequence[WantedCubes]) -> Task[FoundCubes]:
        """All are asked for at once. Chunks that fail their checksums are asked for again."""
        found = FoundCubes([np.zeros((len(a), len(b)), np.int64) for a, b in wanted], [])
        left = [one for own in map(self._chunks_with, wanted, found.addresses) for one in own]
        for failures in range(MOST_FAILURES + 1):
            if left:
                fetched = yield from self._fetch(left, failures, found.memory)
                left = [
                    one
                    for one, chunks in zip(left, fetched, strict=True)
                    if not find_cubes(one.slab, chunks, one.tiles, one.addresses)
                ]
        if left:
            raise LostBytes
        return found

    def _chunks_with(self, wanted: WantedCubes, addresses: Ints) -> list[_Chunks]:
        by_sheet: dict[tuple[int, int], dict[int, Ints]] = {}
        for layer, own in zip(wanted.layers, addresses, strict=True):
            by_sheet.setdefault((layer.stripe, layer.sheet), {})[layer.number] = own
        found = []
        for (stripe, number), layers in by_sheet.items():
            sheet = (head := self.heads[stripe]).sheets[number]
            each, base = int(sheet["piece_cells"]) // TILE_CELLS, int(sheet["first_chunk"])
            first, stop = wanted.tiles.start // each, -(-wanted.tiles.stop // each)
            slab, some = (
                Slab(sheet, head.seed, first, stop - first),
                slice(base + first, base + stop),
            )
            where = self._chunk_places[stripe][some], head.chunk_lengths[some]
            found.append(_Chunks(slab, *where, wanted.tiles, layers))
        return found

    def _fetch(
        self, wanted: Sequence[_Chunks], failures: int, memory: list[memoryview]
    ) -> Task[list[Ints]]:
        """Adds to `memory`, and returns rows of each chunk's address and length.

        The chunks of all sheets for one region lie close together, so they take one long read.
        """
        places = np.concatenate([one.places for one in wanted])
        lengths = np.concatenate([one.lengths for one in wanted], dtype=np.int64)
        starts, stops = np.sort(places), np.sort(places + lengths)
        gap = 0 if failures else min(WIDEST_GAP, lengths.sum() // len(self.heads) // 8)
        apart = starts[1:] > stops[:-1] + gap
        starts, stops = starts[np.append(True, apart)], stops[np.append(apart, True)]
        which, offsets = np.divmod(starts, 1 << PLACE_BITS)
        columns = np.array([*self.heads])[which], offsets, stops - starts, 0 * which + failures
        memory += (answers := (yield from ask_each(np.column_stack(columns))))
        shifts = np.array([address_of(one) for one in answers]) - starts
        addresses = places + shifts[starts.searchsorted(places, "right") - 1]
        edges = np.cumsum([len(one.places) for one in wanted])[:-1]
        return np.split(np.column_stack([addresses, lengths]), edges)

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
