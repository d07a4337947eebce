"""Proof that a body gives every message back. It is read as any reader would, a slab at a time."""

from collections.abc import Callable, Sequence
from itertools import pairwise

import numpy as np
import xxhash

from cubelake.host import buffers
from cubelake.kernel import sheets
from cubelake.kernel.layers import ENCODER_BYTES
from cubelake.kernel.sheets import DESTINATION, SLACK, Records
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.slices import ROW
from cubelake.sealed.errors import BadScratch
from cubelake.sealed.notes import Frame
from cubelake.sealed.read.fetching import Served, run, until_served
from cubelake.sealed.read.values import values
from cubelake.sealed.read.volume import Sealed
from cubelake.sealed.write.sheets import Written

RECORDS_AT_ONCE = 1 << 16
SPARE_BYTES = 4096  # that an encoder may have held back from the last slab
NO_DIGEST = bytes(16)


def sheet_slices(volume: Sealed, sheet: int) -> Ints:
    """Its fields, each for the row of the answer that it has in the sheet."""
    own = volume.head.stretches["sheet"] == sheet
    slices = volume.slices(0)[own]
    slices[:, ROW] = volume.head.stretches["row"][own]
    return slices


class SheetCheck:
    def __init__(self, volume: Sealed, sheet: int, fetch: Callable[[Ints], Buffer]) -> None:
        self._volumes, self._fetch = {0: volume}, fetch
        self._planes = volume.head.sheets[sheet + 1 :][: volume.head.sheets["planes"][sheet]]
        self._slices = sheet_slices(volume, sheet)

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

    def read_planes(self) -> None:
        """A cell of each piece of block sums, which takes every run through its checksum."""
        for plane, sheet in enumerate(self._planes, 1):
            cells = np.arange(0, sheet["cells"], sheet["piece_cells"])
            for some in np.array_split(cells, -(-len(cells) * sheet["rows"] // RECORDS_AT_ONCE)):
                task = values(
                    self._volumes, self._slices, some[:, None] + [0, 1], sheets.Cutting(plane)
                )
                if len(run(task, self._fetch).damaged):
                    raise BadScratch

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
            places = [base + masks, base + data, base + data + data_bytes, first % 8, 0 * first]
            self._restore(np.column_stack(places).view(DESTINATION), cells)
            carried = view[data + data_bytes]
            starts, stops = (masks, data) if bitmaps else (data, data + data_bytes)
            for own, start, stop in zip(hashes, starts.tolist(), stops.tolist(), strict=True):
                own.update(room[start:stop])

    def _restore(self, to: Records, cells: tuple[int, int]) -> None:
        served = Served()
        task = until_served(
            lambda left, patches: sheets.restore(self._volumes, left, patches, to, cells),
            self._slices,
            served,
        )
        run(task, self._fetch)
        if len(served.damaged):
            raise BadScratch


class CubeProof:
    """Proof that a sheet of cubes gives every message back, a slab at a time."""

    def __init__(
        self, volume: Sealed, slices: Ints, fetch: Callable[[Ints], Buffer], headers: Records
    ) -> None:
        """`slices` have the sheet's rows, and `headers` are those of its messages' indexes."""
        self._volumes, self._slices, self._fetch = {0: volume}, slices, fetch
        self._bits, self._has_bitmap = (
            headers["bits"].astype(np.int64),
            headers["bitmap_offset"] > 0,
        )
        self._encoders = np.zeros((len(headers), ENCODER_BYTES), np.uint8)

    def digests(
        self, frames: Sequence[Frame], bitmap_of: Callable[[int], Buffer], cell_edges: list[int]
    ) -> list[bytes]:
        """Of the messages that the frames and the cubes make. One that cannot be made has none.

        A bitmap comes before the data in a message, but is restored beside them. So the original,
        from `bitmap_of`, goes into the digest, and the restored one must equal it.
        """
        hashes, bitmaps = [], []
        for row, frame in enumerate(frames):
            first, second, _ = frame.parts()
            bitmap = bitmap_of(row) if frame.outline.bitmap_bytes else b""
            hashes.append(xxhash.xxh3_128(b"".join([first, bitmap, second])))
            bitmaps.append(xxhash.xxh3_128_digest(bitmap))
        restored = [xxhash.xxh3_128() for _ in frames]
        left = np.array([frame.outline.data_bytes for frame in frames])
        edges = sorted({*(edge // 8 * 8 for edge in cell_edges[:-1]), cell_edges[-1]})
        for cells in pairwise(edges):
            for row, (bitmap, data) in enumerate(self._restore(cells, left)):
                restored[row].update(bitmap)
                hashes[row].update(data)
        for own, frame in zip(hashes, frames, strict=True):
            own.update(frame.parts()[-1])
        return [
            own.digest() if not rest and again.digest() == bitmap else NO_DIGEST
            for own, again, bitmap, rest in zip(hashes, restored, bitmaps, left, strict=True)
        ]

    def _restore(self, cells: tuple[int, int], left: Ints) -> list[tuple[Buffer, Buffer]]:
        """Each row's bytes of bitmap and of data. Those of data are taken off `left`."""
        count = cells[1] - cells[0]
        mask_bytes = count // 8 * self._has_bitmap
        sizes = mask_bytes + count * (self._bits + 4) // 8 + SPARE_BYTES
        room = buffers.take(int(sizes.sum()))
        masks = sizes.cumsum() - sizes
        data, base = masks + mask_bytes, sheets.address_of(room)
        to = np.zeros(len(sizes), DESTINATION)
        to["bitmap"], to["data"], to["limit"] = base + masks, base + data, base + masks + sizes
        to["encoder"] = self._encoders.ctypes.data + ENCODER_BYTES * np.arange(len(sizes))
        task = until_served(
            lambda some, patches: sheets.restore(self._volumes, some, patches, to, cells),
            self._slices,
            served := Served(),
        )
        run(task, self._fetch)
        if len(served.damaged):
            raise BadScratch
        left -= to["bits"] // 8
        edges = zip(masks.tolist(), data.tolist(), (data + to["bits"] // 8).tolist(), strict=True)
        return [(room[first:middle], room[middle:last]) for first, middle, last in edges]
