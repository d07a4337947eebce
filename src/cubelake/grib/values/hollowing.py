"""Recovers the integers behind a compressed field, and takes values out of a message and back.

In complex packing, the values and the tables of groups predict the bits. One exclusive or with that
prediction leaves zeros, which compress to nothing, and a second gives the message back. So a
prediction that is wrong costs only space. Stored data depends on it, so it must never change.
"""

from functools import cache
from struct import Struct
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.grib.codes import decode, library, new_message, opened
from cubelake.grib.messages.sections import NO_BITMAP, only_field, signed, unsigned
from cubelake.grib.values.packing import read_packing, read_scaling
from cubelake.kernel.groups import WIDEST, toggle
from cubelake.model.arrays import Buffer, Floats, Ints
from cubelake.model.field import Packing

WHOLE, HOLLOW = b"Gg"  # the first byte of a message
_COMPLEX, _DIFFERENCED = 2, 3
_SECTION_5 = Struct(">5xIH8xB11xIBBIBIBBB")
_SCALED_INTEGERS = (2, 3, 40, 41, 50001, 50002)  # complex, JPEG 2000, PNG and second order
_GRIB1_SPECTRAL = 0x80


class _Groups(NamedTuple):
    """As section 5 describes them."""

    values: int
    template: int
    reference_bits: int
    groups: int
    least_width: int
    width_bits: int
    least_length: int
    length_step: int
    last_length: int
    length_bits: int
    order: int  # of the differences
    start_bytes: int  # of each number that the differences start from


def hollowed(message: Buffer, values: Floats) -> memoryview | None:
    """None unless that clears at least a quarter of its bytes."""
    copy = np.frombuffer(message, np.uint8).copy()
    before = np.count_nonzero(copy)
    try:
        is_clear = _toggle(copy.data, values)
    except (ValueError, OverflowError):
        return None
    copy[0] = HOLLOW
    return copy.data if is_clear and np.count_nonzero(copy) < 0.75 * before else None


def cells_of(hollow: memoryview) -> int:
    """Also gives it its first byte back, so that its header can be read."""
    hollow[0] = WHOLE
    return unsigned(only_field(hollow).grid[6:10])


def fill(hollow: memoryview, values: Floats) -> None:
    hollow[0] = WHOLE
    _toggle(hollow, values)


def _toggle(message: memoryview, values: Floats) -> bool:
    """Raises ValueError if the message is of no kind that can be predicted."""
    field = only_field(message)
    groups = _Groups(*_SECTION_5.unpack_from(bytes(field.representation).ljust(49, b"\0")))
    if groups.template not in (_COMPLEX, _DIFFERENCED) or not 0 < groups.groups <= len(values):
        raise ValueError("it is not in complex packing")
    if unsigned(field.grid[6:10]) != len(values) or groups.order > 2:
        raise ValueError("its cells or its differences are unusual")
    at = 5 + (groups.order + 1) * groups.start_bytes
    least = signed(field.data[at - groups.start_bytes : at]) if groups.start_bytes else 0
    tables = []
    for bits in (groups.reference_bits, groups.width_bits, groups.length_bits):
        tables.append(_unpack(field.data[at:], groups.groups, bits))
        at += -(-groups.groups * bits // 8)
    references, widths, lengths = tables
    lengths = groups.least_length + groups.length_step * lengths
    lengths[-1] = groups.last_length
    if field.bitmap[5] != NO_BITMAP:
        values = values[np.unpackbits(np.frombuffer(field.bitmap[6:], "B"), count=len(values)) > 0]
    table = np.column_stack([references, groups.least_width + widths, lengths])
    return toggle(field.data[at:], values, table, read_scaling(field), (least, groups.order))


def _unpack(data: Buffer, count: int, bits: int) -> Ints:
    if bits > WIDEST or count * bits > 8 * len(data):
        raise ValueError("a table of groups is cut short")
    padded = bytes(data[: -(-count * bits // 8)]) + bytes(8)
    words, starts = np.ndarray(len(padded) - 7, ">i8", padded, 0, 1), np.arange(count) * bits
    return np.asarray(words[starts >> 3] >> (64 - bits - (starts & 7)) & (1 << bits) - 1, np.int64)


class Repacked(NamedTuple):
    data: bytes  # not a message: a zero, any bitmap, then the coded integers
    packing: Packing
    values: Floats  # as ecCodes decodes the original


def repack(message: Buffer, packing_type: str = "grid_ccsds") -> Repacked | None:
    """None unless the packing is of scaled integers. The caller must compare the values."""
    field = only_field(message)
    if field.edition == 1 and field.data[3] & _GRIB1_SPECTRAL:
        return None
    if field.edition == 2 and unsigned(field.representation[9:11]) not in _SCALED_INTEGERS:
        return None
    values, scaling = decode(message), read_scaling(field)
    present = ~np.isnan(values)
    known = values[present]
    coded, packing = b"", Packing("simple", 0)
    if (known != scaling[0]).any():  # A constant field ignores its scales.
        integers = _integers_of(known, scaling)
        if integers.min() < 0 or not 0 < integers.max() < 2**32:
            return None
        coded, packing = _code(integers, packing_type)
    bitmap = b"" if present.all() else np.packbits(present).tobytes()
    packing = replace(
        packing,
        cells=len(values),
        count=len(known),
        reference=scaling[0],
        binary_scale=scaling[1],
        decimal_scale=scaling[2],
        data_offset=1 + len(bitmap),
        data_length=len(coded),
        bitmap_offset=1 if bitmap else -1,  # The kernel takes 0 for none.
    )
    return Repacked(b"\0" + bitmap + coded, packing, values)


def _integers_of(values: Floats, scaling: tuple[float, int, int]) -> Ints:
    reference, binary_scale, decimal_scale = scaling
    with np.errstate(all="ignore"):
        unscaled = values * np.float64(10) ** decimal_scale - reference
        return np.rint(np.ldexp(unscaled, -binary_scale)).astype(np.int64)


@cache
def _blank(packing_type: str) -> bytes:
    """A row of cells in that packing. Making one takes as long as coding 50,000 values."""
    with new_message() as handle:
        handle.set("packingType", packing_type)
        handle.set("Nj", 1)
        return bytes(library().codes_get_message(handle.raw))


def _code(integers: Ints, packing_type: str) -> tuple[bytes, Packing]:
    """By ecCodes. A zero at the end, which no reader gets to, keeps it from shifting them."""
    with opened(_blank(packing_type)) as handle:
        handle.set("bitsPerValue", int(integers.max()).bit_length())
        handle.set("Ni", len(integers) + 1)
        library().codes_set_values(handle.raw, np.append(integers, 0.0))
        field = only_field(library().codes_get_message(handle.raw))
    return bytes(field.data[5:]), read_packing(field, len(integers) + 1)
