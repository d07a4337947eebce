"""Takes the values out of a message in complex packing, and puts them back.

The values and the message's tables of groups predict its packed bits. One exclusive or with that
prediction leaves zeros, which compress to nothing, and a second gives the message back. So a
prediction that is wrong costs only space. Stored data depends on it, so it must never change.
"""

from struct import Struct
from typing import NamedTuple

import numpy as np

from cubelake.grib.messages.sections import NO_BITMAP, only_field, signed, unsigned
from cubelake.grib.values.packing import read_scaling
from cubelake.kernel.groups import WIDEST, toggle
from cubelake.model.arrays import Buffer, Floats, Ints

WHOLE, HOLLOW = b"Gg"  # the first byte of a message
_COMPLEX, _DIFFERENCED = 2, 3
_SECTION_5 = Struct(">5xIH8xB11xIBBIBIBBB")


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
