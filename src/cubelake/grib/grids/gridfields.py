"""A grid file as ordinary fields, so that it is copied, repaired and checked like any other.

Latitudes, longitudes and areas are three messages on the very grid that they describe, in
64-bit IEEE packing. Each version of the file is a step of a stream of its own.
"""

from collections.abc import Iterable, Sequence
from struct import pack

import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.grib.codes import library, new_message
from cubelake.grib.messages.sections import NO_BITMAP, join_grib2, only_field
from cubelake.model.arrays import Buffer
from cubelake.model.field import GRID_FILE_KEY, GRID_STREAM_PREFIX

Column = NDArray[np.float64]

MARK = {GRID_FILE_KEY: "coordinates"}
FOR_GOOD = "9999-01-01T00:00:00Z"  # its expiry
# In category 191 of GRIB2's code table 4.2. There is none for an area, so it takes a local one.
_LATITUDE, _LONGITUDE, _AREA = 1, 2, 200
_NUMBER_OCTET = 10
_IEEE, _DOUBLE = 4, 2


def stream_of(gridspec: str) -> str:
    return GRID_STREAM_PREFIX + gridspec


def version_name(stream: str, lead: int) -> str:
    return f"{stream} {lead}"


def selector(gridspec: str) -> dict[str, str]:
    return MARK | {"gridspec": gridspec, "source": stream_of(gridspec)}


def to_fields(like: Buffer, columns: Sequence[Column]) -> list[bytes]:
    """On the grid of the message `like`. A file without areas gets zeros."""
    with new_message() as handle:
        handle.set("deleteLocalDefinition", 1)
        handle.set("dataDate", 20000101)
        handle.set("parameterCategory", 191)
        blank = only_field(library().codes_get_message(handle.raw))
    size, grid, messages = len(columns[0]), only_field(like).grid, []
    padded = [*columns, np.zeros(size)]
    for number, column in zip((_LATITUDE, _LONGITUDE, _AREA), padded, strict=False):
        product = bytearray(blank.product)
        product[_NUMBER_OCTET] = number
        packing = pack(">IBIHB", 12, 5, size, _IEEE, _DOUBLE), pack(">IBB", 6, 6, NO_BITMAP)
        data = pack(">IB", 5 + 8 * size, 7), column.astype(">f8").tobytes()
        head = blank.indicator, blank.identification, grid, product
        messages.append(join_grib2(*head, *packing, *data))
    return messages


def digest_of(columns: Sequence[Column]) -> str:
    digest = xxhash.xxh3_64()
    for column in columns:
        digest.update(column.data)
    return digest.hexdigest()


def from_fields(messages: Iterable[Buffer]) -> tuple[Column, ...]:
    fields = sorted(map(only_field, messages), key=lambda field: field.product[_NUMBER_OCTET])
    *places, area = (np.frombuffer(field.data[5:], ">f8").astype(np.float64) for field in fields)
    return (*places, area) if area.any() else (*places,)
