"""Tiles: rows of values as they travel from a node to a client."""

import struct
from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from cubelake.errors import CubelakeError
from cubelake.host import buffers
from cubelake.kernel import _native, portable
from cubelake.model.arrays import Buffer

_FLOAT, _PACKED, _STRIPS, SERIES = 1, 2, 3, 4
_WITH_FLOATS, _KNOWS_FLOATS = 8, 5  # added to an encoding, and the `newest` that reads those
_FEWEST_SERIES_ROWS = 8
_WIDTHS_AT, _STRIPS_PADDING = portable.HEADER.size + 4, 64  # in a tile of strips


def float_tile(values: NDArray[np.float64]) -> bytes:
    """A tile of values that are decoded already, one row a field."""
    rows, cells = values.shape
    header = portable.HEADER.pack(_FLOAT, rows, cells)
    return b"".join((header, np.ascontiguousarray(values, "<f8").data))


def packed_tile(
    cells: int, data: Buffer, bits: int, has_mask: bool, binary: int, decimal: int, reference: float
) -> bytes:
    """A tile of one row, from any mask and the packed integers, and their scaling."""
    flags = portable.WIDE_REFERENCE | portable.MASK * has_mask | portable.CONSTANT * (not bits)
    row = portable.ROW.pack(flags, bits, binary, decimal), np.float64(reference).tobytes()
    return b"".join([portable.HEADER.pack(_PACKED, 1, cells), *row, data])


def room_for_floats(size: int) -> memoryview:
    """For a tile whose values can then be used where they lie."""
    skipped = -portable.HEADER.size % 8
    return buffers.take(skipped + size)[skipped:]


def values_of(tile: Buffer) -> NDArray[np.float64]:
    """[row, cell]. It may share the tile's memory."""
    encoding, rows, cells = portable.HEADER.unpack_from(tile)
    if encoding == _FLOAT:
        values = np.frombuffer(tile, "<f8", rows * cells, portable.HEADER.size)
        return np.require(values.reshape(rows, cells), requirements="A")
    values = np.frombuffer(buffers.take(8 * rows * cells)).reshape(rows, cells)
    decode_tile(tile, values, [0, rows])
    return values


def compact_tile(tile: Buffer, newest: int) -> Buffer:
    """The same values in as few bytes as a reader of encodings up to `newest` can take."""
    encoding, rows, cells = portable.HEADER.unpack_from(tile)
    is_whole = len(tile) == portable.HEADER.size + 8 * rows * cells
    if newest < SERIES or encoding != _FLOAT or rows < _FEWEST_SERIES_ROWS or not is_whole:
        return tile
    return min(tile, _native.series_tile(tile), key=len)


def readable_tile(pieces: Sequence[Buffer], newest: int) -> Sequence[Buffer]:
    """The same values for a client that may be too old for rows of float32."""
    if newest < _KNOWS_FLOATS and pieces[0][0] & _WITH_FLOATS:
        return [float_tile(values_of(buffers.joined(pieces)))]
    return pieces


def doubles_of(words: Buffer) -> bytes:
    """The tile of some cells of 64-bit fields, from that of their words: cells 2n and 2n + 1."""
    pairs = values_of(words).astype(">u4")
    return float_tile(pairs.view(">f8").astype(np.float64))


def has_strips(tile: Buffer) -> bool:
    return tile[0] & ~_WITH_FLOATS == _STRIPS


def join_tiles(
    tiles: Sequence[tuple[Buffer, bytes]], most_bytes: int = 1 << 31
) -> list[tuple[list[Buffer], bytes]] | None:
    """Tiles of about that size and their spans, from those that may each have only some strips.

    Each is in pieces, of which the long ones are not copied. None if the strips make no whole.
    """
    if not (outcome := _native.join_tiles(tuple(tiles), most_bytes)):
        return None
    (copied, excerpts, spans), pieces, at, joined = outcome, list[Buffer](), 0, []
    for after, tile, start, stop in struct.iter_unpack("Nn2N", excerpts):
        pieces.append(copied[at:after])
        at = after
        if tile >= 0:
            pieces.append(memoryview(tiles[tile][0])[start:stop])
        else:
            joined.append((pieces, spans[start:stop]))
            pieces = []
    return joined


def side_by_side(tiles: Sequence[Buffer]) -> Buffer:
    """One tile from those of consecutive cells, which were cut from the same rows of one sheet."""
    if len(tiles) == 1:
        return tiles[0]
    if not has_strips(tiles[0]):
        return float_tile(np.hstack(list(map(values_of, tiles))))
    widths, lengths, records, cells = [], [], [], 0
    for tile in [memoryview(one) for one in tiles]:
        _, rows, own_cells = portable.HEADER.unpack_from(tile)
        count, rest = int.from_bytes(tile[portable.HEADER.size :][:4], "little"), tile[_WIDTHS_AT:]
        widths.append(rest[:count])
        lengths.append(rest[count + 4 :][: 4 * count])
        stop = len(rest) - _STRIPS_PADDING
        start = stop - int(np.frombuffer(lengths[-1], "<u4").sum())
        records.append(rest[start:stop])
        scalings, cells = rest[5 * count + 4 : start], cells + own_cells
    strips = sum(map(len, widths)).to_bytes(4, "little")
    head: list[Buffer] = [
        portable.HEADER.pack(tiles[0][0], rows, cells),
        strips,
        *widths,
        rows.to_bytes(4, "little"),
    ]
    return buffers.joined([*head, *lengths, scalings, *records, bytes(_STRIPS_PADDING)])


def decode_tile(
    tile: Buffer, out: NDArray[np.float64], spans: ArrayLike, band: tuple[int, int] | None = None
) -> None:
    """Write a tile's rows to `out`, at `spans`: pairs of first row and count.

    Threads may fill different rows of one matrix at once, or different bands of its columns.
    """
    if out.ndim != 2 or out.dtype != np.float64 or not out.flags.carray:
        raise ValueError("out must be a writable, C-contiguous float64 matrix")
    pairs = np.require(spans, np.int64, ("C", "A")).reshape(-1, 2)
    rows, width = out.shape
    start, stop = band or (0, width)
    try:
        if not 0 <= start <= stop <= width:
            raise ValueError("its band lies outside the answer")
        if _native:
            _native.decode_tile(tile, out, rows, width, start, stop, pairs)
        else:
            portable.decode_tile(tile, out[:, start:stop], pairs)
    except ValueError as error:
        raise CubelakeError(f"a tile of values cannot be read: {error}") from error
