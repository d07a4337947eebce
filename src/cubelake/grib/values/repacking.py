"""Recovers the integers behind a compressed field, and lays them out as simple packing does."""

from typing import NamedTuple

import numpy as np

from cubelake.grib.codes import decode
from cubelake.grib.messages.sections import only_field, unsigned
from cubelake.grib.values.packing import read_scaling
from cubelake.model.arrays import Buffer, Floats
from cubelake.model.field import Packing

_SCALED_INTEGERS = (2, 3, 40, 41, 50001, 50002)  # complex, JPEG 2000, PNG and second order
_GRIB1_SPECTRAL = 0x80


class Repacked(NamedTuple):
    data: bytes  # not a message: a zero, any bitmap, then the integers
    packing: Packing
    values: Floats  # as ecCodes decodes the original


def repack(message: Buffer) -> Repacked | None:
    """None unless the packing is of scaled integers. The caller must compare the values."""
    field = only_field(message)
    if field.edition == 1 and field.data[3] & _GRIB1_SPECTRAL:
        return None
    if field.edition == 2 and unsigned(field.representation[9:11]) not in _SCALED_INTEGERS:
        return None
    values, scaling = decode(message), read_scaling(field)
    reference, binary_scale, decimal_scale = scaling
    present = ~np.isnan(values)
    known = values[present]
    if (known == reference).all():  # A constant field ignores its scales.
        integers, bits = b"", 0
    else:
        with np.errstate(all="ignore"):
            unscaled = known * np.float64(10) ** decimal_scale - reference
            codes = np.rint(np.ldexp(unscaled, -binary_scale))
        if not 0 <= codes.min() <= codes.max() < 2**32:
            return None
        bits = 16 if codes.max() < 2**16 else 32
        integers = codes.astype(f">u{bits // 8}").tobytes()
    bitmap = b"" if present.all() else np.packbits(present).tobytes()
    packing = Packing(
        "simple",
        len(values),
        len(known),
        bits,
        *scaling,
        data_offset=1 + len(bitmap),
        data_length=len(integers),
        bitmap_offset=1 if bitmap else -1,  # The kernel takes 0 for none.
    )
    return Repacked(b"\0" + bitmap + integers, packing, values)
