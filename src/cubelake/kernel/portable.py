"""Reads tiles with NumPy alone, where the kernel could not be built. The bits are the same.

docs/kernel.md has the formats. Each reader returns a tile's values, and where its bytes end.
"""

import functools
import math
import struct
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Buffer, Flags, Floats, Ints, aranges

HEADER = struct.Struct("<BII")  # encoding, rows, cells
ROW = struct.Struct("<BBhh")  # flags, width, binary scale, decimal scale
WIDE_REFERENCE, _BASE, MASK, _HOLES, CONSTANT, _FLOATS, _ALL_FLAGS = 1, 2, 4, 8, 16, 32, 63
_STRIP_CELLS, _STRIPS_PADDING = 16, 64
_MASKED, _ALL_MISSING = 3, 255  # a record's form, and the first byte of one without values
_BLOCK = struct.Struct("<Bbhd")  # width, decimal scale, binary scale, reference
_BLOCK_ROWS, _WIDEST_OFFSET, _PLAIN, _HAS_MISSING, _SERIES_PADDING = 128, 52, 64, 128, 8
_DAMAGED = "it is damaged"


def decode_tile(tile: Buffer, out: Floats, spans: Ints) -> None:
    """Raises ValueError, as the kernel does."""
    data = bytes(tile)
    try:
        encoding, rows, cells = HEADER.unpack_from(data)
        first, count = spans.T
        inside = (first >= 0) & (count >= 0) & (count <= len(out) - first)
        if not inside.all() or count.sum() != rows or cells != out.shape[1]:
            raise ValueError("its rows do not fit their places")
        if encoding not in _READERS:
            raise ValueError("its encoding is unknown")
        with np.errstate(all="ignore"):
            values, end = _READERS[encoding](data, rows, cells)
    except (struct.error, IndexError):
        raise ValueError(_DAMAGED) from None
    if end != len(data):
        raise ValueError(_DAMAGED)
    out[aranges(first, count)] = values


def _floats(data: bytes, rows: int, cells: int) -> tuple[Floats, int]:
    values = np.frombuffer(data, "<f8", rows * cells, HEADER.size)
    return values.reshape(rows, cells), HEADER.size + values.nbytes


def _packed(data: bytes, rows: int, cells: int) -> tuple[Floats, int]:
    present, at = np.ones((rows, cells), bool), HEADER.size
    factors, places = [], []
    for row in range(rows):  # A row's start follows from the one before it.
        flags, width, own, at = _scaling(data, at)
        base, count = 0, cells
        if flags & _BASE:
            (base,), at = struct.unpack_from("<I", data, at), at + 4
        if flags & MASK:
            mask = np.frombuffer(data, np.uint8, -(-cells // 8), at)
            present[row], at = np.unpackbits(mask, count=cells), at + len(mask)
        elif flags & _HOLES:
            holes = np.frombuffer(data, "<u2", data[at], at + 1)
            present[row, holes], at = False, at + 1 + holes.nbytes
        if flags & (MASK | _HOLES):
            count = int(np.count_nonzero(present[row]))
        factors.append(own)
        places.append((at, width, base))
        at += -(-count * width // 8)
    start, widths, bases = np.array(places, np.int64).reshape(-1, 3).T
    return _scaled(_integers(data, start, widths, bases, present), factors), at


def _strips(data: bytes, rows: int, cells: int) -> tuple[Floats, int]:
    (count,) = struct.unpack_from("<I", data, HEADER.size)
    widths = np.frombuffer(data, np.uint8, count, HEADER.size + 4).astype(np.int64)
    if widths.sum() != cells or (widths > _STRIP_CELLS).any():
        raise ValueError(_DAMAGED)
    at, factors, parts = HEADER.size + 4 + count, list[tuple[float, ...]](), []
    while len(factors) < rows:
        (length,) = struct.unpack_from("<I", data, at)
        sizes = np.frombuffer(data, "<u4", count, at + 4).astype(np.int64)
        at += 4 + 4 * count
        for _ in range(length):
            _, _, own, at = _scaling(data, at)
            factors.append(own)
        parts.append((length, at + sizes.cumsum() - sizes, at + sizes.cumsum()))
        at += int(sizes.sum())
    if len(factors) != rows:
        raise ValueError(_DAMAGED)
    if not rows:
        return np.empty((0, cells)), at + _STRIPS_PADDING
    records = _Records(data, np.tile(widths, rows), _record_starts(data, widths, parts).ravel())
    present = np.unpackbits(records.present.astype(">u2").view(np.uint8)).reshape(-1, 16) > 0
    integers = _integers(data, records.offsets, records.width, records.base, present)
    taken = (np.arange(_STRIP_CELLS) < widths[:, None]).ravel()
    return _scaled(integers.reshape(rows, -1)[:, taken], factors), at + _STRIPS_PADDING


def _series(data: bytes, rows: int, cells: int) -> tuple[Floats, int]:
    at, places, factors = HEADER.size, [], list[tuple[float, ...]]()
    counts = [min(_BLOCK_ROWS, rows - first) for first in range(0, rows, _BLOCK_ROWS)]
    for count in counts * cells:
        if data[at] == _PLAIN:
            width, absent, own, at = _PLAIN, -1, (1.0, 0.0, 1.0), at + 1
        else:
            flagged, decimal_scale, binary_scale, reference = _BLOCK.unpack_from(data, at)
            has_missing, width = divmod(flagged, _HAS_MISSING)
            if width > _WIDEST_OFFSET:
                raise ValueError(_DAMAGED)
            binary, decimal = _factors(binary_scale, decimal_scale)
            absent, own, at = (has_missing << width) - 1, (binary, reference, decimal), at + 12
        places.append((at, width, absent, count))
        factors.append(own)
        at += -(-count * width // 8)
    start, widths, absents, lengths = np.array(places, np.int64).reshape(-1, 4).T[:, :, None]
    used = np.arange(_BLOCK_ROWS) < lengths
    bit = 8 * start + np.arange(_BLOCK_ROWS) * used * widths
    word = _words(data, ">i8")[bit >> 3]
    offsets = word >> (64 - (bit & 7) - widths) & (1 << widths) - 1
    values = _scaled(np.where(offsets == absents, np.nan, offsets), factors)
    values = np.where(widths == _PLAIN, _words(data, "<i8")[bit >> 3].view(np.float64), values)
    return values[used].reshape(cells, rows).T, at + _SERIES_PADDING


def _record_starts(data: bytes, cells: Ints, parts: list[tuple[int, Ints, Ints]]) -> Ints:
    """[row, strip]. Every strip of every part is walked at once."""
    lengths, at, ends = map(np.array, zip(*parts, strict=True))
    first_rows = lengths.cumsum() - lengths
    starts = np.empty((lengths.sum(), len(cells)), np.int64)
    for step in range(lengths.max()):
        going = lengths > step
        starts[first_rows[going] + step] = at[going]
        at[going] = _Records(data, cells, at[going]).end
    if (at != ends).any():
        raise ValueError(_DAMAGED)
    return starts


class _Records:
    """Those that start `at` these bytes, and have so many cells."""

    def __init__(self, data: bytes, cells: Ints, at: Ints) -> None:
        word = _words(data, "<i8")[at]
        empty, form = word & 255 == _ALL_MISSING, word >> 6 & 3
        mask = (word >> 32 & 0xFF00 | word >> 48 & 0xFF) * ~empty
        self.width = (word & 63) * ~empty
        if (self.width > 32).any():
            raise ValueError(_DAMAGED)
        self.base = (word >> 8 & (256 << 8 * form) - 1) << 8 * (form == 0)
        self.present = 0xFFFF0000 >> cells & np.where(form == _MASKED, mask, 0xFFFF)
        self.offsets = at + np.where(empty, 1, np.where(form == _MASKED, 7, 2 + form))
        self.end = self.offsets + (np.bitwise_count(self.present) * self.width + 7) // 8


def _words(data: bytes, dtype: str) -> NDArray[np.int64]:
    """The eight bytes from each byte on."""
    return np.ndarray(max(len(data) - 7, 0), dtype, data, strides=(1,))


def _integers(data: bytes, start: Ints, width: Ints, base: Ints, present: Flags) -> Floats:
    """A row for each run of packed integers. A cell that is not present is NaN."""
    start, width, base = start[:, None], width[:, None], base[:, None]
    bit = 8 * start + (present.cumsum(axis=1) - 1).clip(0) * width
    word = _words(data + bytes(8), ">i8")[bit >> 3]
    number = word >> (64 - (bit & 7) - width) & (1 << width) - 1
    return np.where(present, (number + base) & 0xFFFFFFFF, np.nan)


def _scaled(integers: Floats, factors: list[tuple[float, ...]]) -> Floats:
    binary, reference, decimal = np.array(factors).reshape(-1, 3).T[:, :, None]
    values, floats = (integers * binary + reference) * decimal, np.isnan(binary[:, 0])
    values[floats] = np.nan_to_num(integers[floats]).astype(np.uint32).view(np.float32)
    return np.where(np.isnan(integers), np.nan, values)


def _scaling(data: bytes, at: int) -> tuple[int, int, tuple[float, ...], int]:
    """A row's flags, width and factors, and where they end. Floats have NaN as their first."""
    flags, width, binary_scale, decimal_scale = ROW.unpack_from(data, at)
    if flags > _ALL_FLAGS or width > 32:
        raise ValueError(_DAMAGED)
    form, size = ("<d", 8) if flags & WIDE_REFERENCE else ("<f", 4)
    (reference,) = struct.unpack_from(form, data, at + ROW.size)
    # A constant field is its reference, and adding -0.0 changes not even the sign of a zero.
    binary, decimal = (-0.0, 1.0) if flags & CONSTANT else _factors(binary_scale, decimal_scale)
    return (
        flags,
        width,
        (math.nan if flags & _FLOATS else binary, reference, decimal),
        at + ROW.size + size,
    )


@functools.lru_cache(1024)
def _factors(binary_scale: int, decimal_scale: int) -> tuple[float, float]:
    """Repeated division rounds differently from a power, and ecCodes divides."""
    decimal = 1.0
    for _ in range(abs(decimal_scale)):
        decimal = decimal / 10 if decimal_scale > 0 else decimal * 10
    return math.ldexp(1, binary_scale) if binary_scale < 1024 else math.inf, decimal


_READERS: dict[int, Callable[[bytes, int, int], tuple[Floats, int]]] = {
    1: _floats,
    2: _packed,
    3: _strips,
    4: _series,
    10: _packed,
    11: _strips,
}
