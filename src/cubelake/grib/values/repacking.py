"""Recovers the integers behind a compressed field, and packs them as the kernel reads them."""

from functools import cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.grib.codes import decode, library, new_message, opened
from cubelake.grib.messages.sections import only_field, unsigned
from cubelake.grib.values.packing import read_packing, read_scaling
from cubelake.model.arrays import Buffer, Floats, Ints
from cubelake.model.field import Packing

_SCALED_INTEGERS = (2, 3, 40, 41, 50001, 50002)  # complex, JPEG 2000, PNG and second order
_GRIB1_SPECTRAL = 0x80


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
