"""A trial decode, for the packings that only ecCodes reads."""

import numpy as np
from numpy.typing import NDArray

from cubelake.errors import BadGrib
from cubelake.grib.codes import decode, library, opened
from cubelake.grib.grids.reading import read_grid
from cubelake.grib.isolation import Children
from cubelake.grib.messages.sections import (
    Sections,
    join_grib2,
    only_field,
    unsigned,
    without_values,
)
from cubelake.model.arrays import Buffer

MAX_DECODED_VALUES = 2**29  # 4 GiB

_IEEE = 4
_GROUPED = (2, 3, 50001, 50002)  # complex and second-order packing
_OTHER_END = b"\xc8" * 4  # '7777' with every bit flipped

_decoders = Children(size=4, time_limit=300)
start_decoder = _decoders.start


def validate(message: Buffer) -> None:
    """Raises BadGrib unless ecCodes decodes one value for every cell. Blocks; thread-safe."""
    only_field(message)
    # Not a PickleBuffer: Python crashes on collecting one that an error's traceback has kept.
    _decoders.call(_try_decoding, bytes(message))


def _try_decoding(message: Buffer) -> None:
    field = only_field(message)
    with opened(without_values(field)) as header:
        cells = read_grid(header, field).size
    with opened(message) as handle:
        count = library().codes_get_size(handle.raw, "values")
    if count > MAX_DECODED_VALUES:
        raise BadGrib(f"the field has {count} values; its packing's limit is {MAX_DECODED_VALUES}")
    if cells and count != cells:
        raise BadGrib(f"the field has {count} values for its {cells} cells")
    values = decode(message)
    if field.edition == 2 and _reads_past_its_data(field, values):
        raise BadGrib(f"{len(field.data) - 5} bytes of data are too few for the field's values")


def _reads_past_its_data(field: Sections, values: NDArray[np.float64]) -> bool:
    """For some packings ecCodes takes whatever follows short data for values, without a word."""
    packed, template = unsigned(field.representation[5:9]), unsigned(field.representation[9:11])
    if template == _IEEE:
        return len(field.data) - 5 < packed * (2 << field.representation[11])
    if template not in _GROUPED:
        return False
    length = (len(field.data) + len(_OTHER_END)).to_bytes(4, "big")
    padded = join_grib2(*field[1:8], length, field.data[4:], _OTHER_END)
    return not np.array_equal(values, decode(padded), equal_nan=True)
