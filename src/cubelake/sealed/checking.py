"""Proof that a body gives every message back. It is read as any reader would, a slab at a time."""

from collections.abc import Callable, Sequence
from itertools import pairwise

import numpy as np
import xxhash

from cubelake import buffers
from cubelake.kernel import sheets
from cubelake.kernel.sheets import DESTINATION, SLACK, Records
from cubelake.model.answer import Buffer
from cubelake.model.arrays import Ints
from cubelake.sealed.fetching import Served, run, until_served
from cubelake.sealed.notes import Frame
from cubelake.sealed.volume import Sealed
from cubelake.sealed.writing import Written


class SheetCheck:
    def __init__(self, volume: Sealed, sheet: int, fetch: Callable[[Ints], Buffer]) -> None:
        self._volumes, self._fetch = {0: volume}, fetch
        own = volume.head.stretches["sheet"] == sheet
        self._pieces = volume.pieces(0)[own]
        self._pieces[:, -1] = volume.head.stretches["row"][own]

    def digests(self, frames: Sequence[Frame], written: Written) -> list[bytes]:
        """Of the messages that these frames and the sheet's records make."""
        parts = [frame.parts() for frame in frames]
        hashes = [xxhash.xxh3_128(first) for first, _, _ in parts]
        masked = np.array([frame.outline.bitmap_bytes > 0 for frame in frames])
        if masked.any():  # A bitmap comes before the data, so it takes a pass of its own.
            self._add(hashes, written, masked, bitmaps=True)
        for own, (_, second, _) in zip(hashes, parts, strict=True):
            own.update(second)
        self._add(hashes, written, masked, bitmaps=False)
        for own, (_, _, last) in zip(hashes, parts, strict=True):
            own.update(last)
        return [own.digest() for own in hashes]

    def _add(
        self, hashes: Sequence[xxhash.xxh3_128], written: Written, masked: Ints, *, bitmaps: bool
    ) -> None:
        carried = np.zeros(len(hashes), np.uint8)  # each row's unfinished byte
        for cells, (first, last) in zip(
            pairwise(written.cell_edges), pairwise(written.bit_edges), strict=True
        ):
            mask_bytes, data_bytes = (cells[1] - cells[0]) // 8 * masked, last // 8 - first // 8
            sizes = mask_bytes + data_bytes + SLACK
            room = buffers.take(int(sizes.sum()))
            view, masks = np.frombuffer(room, np.uint8), sizes.cumsum() - sizes
            data, base = masks + mask_bytes, sheets.address_of(room)
            view[data] = carried
            places = [base + masks, base + data, base + data + data_bytes, first % 8]
            self._restore(np.column_stack(places).view(DESTINATION), cells)
            carried = view[data + data_bytes]
            starts, stops = (masks, data) if bitmaps else (data, data + data_bytes)
            for own, start, stop in zip(hashes, starts.tolist(), stops.tolist(), strict=True):
                own.update(room[start:stop])

    def _restore(self, to: Records, cells: tuple[int, int]) -> None:
        task = until_served(
            lambda left, patches: sheets.restore(self._volumes, left, patches, to, cells, 0),
            self._pieces,
            Served(),
        )
        run(task, self._fetch)
