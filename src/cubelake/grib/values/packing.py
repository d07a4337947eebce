"""How a field's values are packed, read from its sections the way ecCodes reads them."""

import math
from struct import Struct

import numpy as np

from cubelake.errors import BadGrib
from cubelake.grib.messages.sections import GRIB1_NOT_SIMPLE, NO_BITMAP, Sections, signed, unsigned
from cubelake.model.field import Packing

_SIMPLE, _IEEE, _CCSDS, _RUN_LENGTH = 0, 4, 42, 200
_FLOATS, _DOUBLES = b"\1", b"\2"  # precisions
_WIDEST = 32  # bits a value that the kernel reads
_PADDED = 11 + 128  # GRIB1's data section beyond its values: a header, and rounding to 120 bytes
_COUNT_AND_TEMPLATE = Struct(">5xIH")
_CCSDS_OPTIONS = Struct(">21xBBH")


def read_packing(field: Sections, cells: int) -> Packing:
    packing = _grib2(field, cells) if field.edition == 2 else _grib1(field, cells)
    if packing.kind == "simple" and packing.count * packing.bits > 8 * packing.data_length:
        raise BadGrib(
            f"{packing.data_length} bytes of data cannot hold "
            f"{packing.count} values of {packing.bits} bits"
        )
    return packing


def read_scaling(field: Sections) -> tuple[float, int, int]:
    """The reference value and the binary and decimal scales, of any packing of integers."""
    if field.edition == 2:
        octets = field.representation
        return _ieee(unsigned(octets[11:15])), signed(octets[15:17]), signed(octets[17:19])
    return _ibm(unsigned(field.data[6:10])), signed(field.data[4:6]), signed(field.product[26:28])


def has_bad_reference(field: Sections) -> bool:
    """Whether the value from which all the field's values count is no number."""
    section = field.representation
    has_one = field.edition == 2 and unsigned(section[9:11]) not in (_IEEE, _RUN_LENGTH)
    return has_one and (unsigned(section[11:15]) >> 23) & 0xFF == 0xFF


def check_reference(field: Sections) -> None:
    if has_bad_reference(field):
        raise BadGrib("the field's reference value is NaN or infinite: has the model blown up?")


def _grib2(field: Sections, cells: int) -> Packing:
    section = field.representation
    count, template = _COUNT_AND_TEMPLATE.unpack_from(section)
    if not cells:
        return Packing("other", 0)
    has_bitmap = field.bitmap[5] != NO_BITMAP
    if has_bitmap and field.bitmap[5]:
        raise BadGrib(f"the field uses its centre's bitmap {field.bitmap[5]} without holding it")
    present = _present(field.bitmap, cells) if has_bitmap else cells
    if template == _IEEE and count == present:
        return _unpacked(field, cells, count, has_bitmap)
    if template not in (_SIMPLE, _CCSDS) or has_bad_reference(field):
        return Packing("other", cells)
    if len(section) < (25 if template == _CCSDS else 21):
        raise BadGrib("section 5 is too short for its packing")
    bits = section[19]
    if bits > _WIDEST:
        return Packing("other", cells)
    if count != present and (bits or not has_bitmap):
        raise BadGrib(f"the field packs {count} values for {present} cells that are present")
    flags, block, rsi = _CCSDS_OPTIONS.unpack_from(section) if template == _CCSDS else (0, 0, 0)
    reference, binary_scale, decimal_scale = read_scaling(field)
    return Packing(
        kind="ccsds" if template == _CCSDS else "simple",
        cells=cells,
        count=present,
        bits=bits,
        reference=reference,
        binary_scale=binary_scale,
        decimal_scale=decimal_scale,
        data_offset=field.data_offset + 5,
        data_length=len(field.data) - 5,
        bitmap_offset=_bitmap_offset(field) if has_bitmap else -1,
        ccsds_flags=flags,
        ccsds_block_size=block,
        ccsds_rsi=rsi,
    )


def _unpacked(field: Sections, cells: int, count: int, has_bitmap: bool) -> Packing:
    """IEEE floats. Whatever is unusual is left to ecCodes, as are doubles with a bitmap."""
    precision = field.representation[11:12]
    bits = 32 if precision == _FLOATS else 64 if precision == _DOUBLES and not has_bitmap else 0
    if not 0 < count * bits == 8 * (len(field.data) - 5):
        return Packing("other", cells)
    return Packing(
        kind="floats" if bits == 32 else "doubles",
        cells=cells,
        count=count,
        bits=bits,
        data_offset=field.data_offset + 5,
        data_length=len(field.data) - 5,
        bitmap_offset=_bitmap_offset(field) if has_bitmap else -1,
    )


def _grib1(field: Sections, cells: int) -> Packing:
    section = field.data
    if field.bitmap and (number := unsigned(field.bitmap[4:6])):
        raise BadGrib(f"the field uses its centre's bitmap {number} without holding it")
    if not cells or section[3] & GRIB1_NOT_SIMPLE or section[10] > _WIDEST:
        return Packing("other", cells)
    # GRIB1 states no count, so only this shows a header that describes too small a grid.
    if section[10] and not field.bitmap and len(section) - cells * section[10] // 8 > _PADDED:
        held = 8 * (len(section) - 11) // section[10]
        raise BadGrib(f"the field packs {held} values for its {cells} cells")
    reference, binary_scale, decimal_scale = read_scaling(field)
    return Packing(
        kind="simple",
        cells=cells,
        count=_present(field.bitmap, cells) if field.bitmap else cells,
        bits=section[10],
        reference=reference,
        binary_scale=binary_scale,
        decimal_scale=decimal_scale,
        data_offset=field.data_offset + 11,
        data_length=len(section) - 11,
        bitmap_offset=_bitmap_offset(field) if field.bitmap else -1,
    )


def _bitmap_offset(field: Sections) -> int:
    return field.data_offset - len(field.bitmap) + 6


def _present(section: memoryview, cells: int) -> int:
    bitmap = section[6:]
    if 8 * len(bitmap) < cells:
        raise BadGrib(f"the bitmap has {8 * len(bitmap)} bits for {cells} cells")
    words = cells // 64
    ones = int(np.bitwise_count(np.frombuffer(bitmap, np.uint64, words)).sum())
    rest = unsigned(bitmap[8 * words : (cells + 7) // 8]) >> (-cells % 8)
    return ones + rest.bit_count()


def _ieee(word: int) -> float:
    """Unlike IEEE, ecCodes gives subnormals a leading 1, and reads -0 as 0."""
    exponent, mantissa = (word >> 23) & 0xFF, word & 0x7FFFFF
    if not (exponent or mantissa):
        return 0.0
    magnitude = math.ldexp(mantissa | 0x800000, max(exponent, 1) - 150)
    return -magnitude if word >> 31 else magnitude


def _ibm(word: int) -> float:
    exponent, mantissa = (word >> 24) & 0x7F, word & 0xFFFFFF
    if exponent == 0 and mantissa <= 1:
        return 0.0
    magnitude = math.ldexp(mantissa, 4 * (exponent - 70))
    return -magnitude if word >> 31 else magnitude
