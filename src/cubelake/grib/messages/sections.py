"""Where a message ends and where its sections lie, read from the bytes alone."""

from collections.abc import Iterator
from struct import Struct
from typing import NamedTuple

import numpy as np

from cubelake.errors import BadGrib
from cubelake.model.arrays import Buffer

MAX_MESSAGE_BYTES = 2**31
END = b"7777"
NO_BITMAP, PREVIOUS_BITMAP = 255, 254

_SECTION_START = Struct(">IB")
_SHORTEST = {1: 21, 2: 5, 3: 14, 4: 11, 5: 11, 6: 6, 7: 5}
_MAY_FOLLOW = {0: (1,), 1: (2, 3), 2: (3,), 3: (4,), 4: (5,), 5: (6,), 6: (7,), 7: (2, 3, 4)}
_HAS_GRID, _HAS_BITMAP = 0x80, 0x40
_LARGE = 0x800000
GRIB1_NOT_SIMPLE = 0xD0  # spectral, second order, or with further flags
_GRIB1_GAUSSIAN = (4, 14)  # plain and rotated
_ABSENT = memoryview(b"")


class Sections(NamedTuple):
    """One field's sections, by role. A section that the message lacks is empty."""

    edition: int
    indicator: memoryview
    identification: memoryview  # GRIB1 has only `product`, which holds all three
    local: memoryview
    grid: memoryview
    product: memoryview
    representation: memoryview  # GRIB1 keeps this at the start of `data`
    bitmap: memoryview
    data: memoryview
    data_offset: int


def unsigned(octets: Buffer) -> int:
    return int.from_bytes(octets, "big")


def signed(octets: Buffer) -> int:
    """GRIB's signed numbers are sign and magnitude."""
    value, sign = int.from_bytes(octets, "big"), 1 << (8 * len(octets) - 1)
    return sign - value if value & sign else value


def message_length(start: Buffer) -> int | None:
    """The length of the message that begins with `start`, or None if that takes more bytes."""
    if len(start) < 16:
        return None
    if start[:4] != b"GRIB":
        raise BadGrib("the message does not start with 'GRIB'")
    if start[7] == 2:
        length = unsigned(start[8:16])
    elif start[7] == 1:
        length = unsigned(start[4:7])
        if length & _LARGE:
            # Past 16 MB, the length counts units of 120 bytes and the data section's
            # length holds a correction, which is below 120 where a true length cannot be.
            data = _grib1_starts(start)[-1]
            if len(start) < data + 3:
                return None
            if (correction := unsigned(start[data : data + 3])) < 120:
                length = (length - _LARGE) * 120 - correction + 4
    else:
        raise BadGrib(f"the message is of GRIB edition {start[7]}; only 1 and 2 are read")
    if length > MAX_MESSAGE_BYTES:
        raise BadGrib(f"the message claims {length} bytes, and the limit is 2 GiB")
    if length < 48:
        raise BadGrib(f"the message claims {length} bytes, too few for its sections")
    return length


def fields_of(message: Buffer) -> list[Sections]:
    """The sections of each field in one whole message."""
    view = memoryview(message)
    length = message_length(view)
    if length != len(view):
        claim = f" of its {length}" if length else ""
        raise BadGrib(f"not one whole message: it has {len(view)}{claim} bytes")
    if view[-4:] != END:
        raise BadGrib("the message does not end in '7777': it is cut or its length is wrong")
    return [_grib1_field(view)] if view[7] == 1 else list(_grib2_fields(view))


def only_field(message: Buffer) -> Sections:
    fields = fields_of(message)
    if len(fields) > 1:
        raise BadGrib(f"the message holds {len(fields)} fields; split it with scan() first")
    return fields[0]


def standalone(message: Buffer) -> list[Buffer]:
    """The message itself if it holds one field, else a rebuilt message for each field."""
    fields = fields_of(message)
    if len(fields) == 1:
        return [message]
    rebuilt_bytes = sum(len(part) for field in fields for part in field[1:-1])
    if rebuilt_bytes > 2 * MAX_MESSAGE_BYTES:
        raise BadGrib(f"the message's {len(fields)} fields take over 4 GiB apart, the limit")
    return [join_grib2(*field[1:-1]) for field in fields]


def without_values(field: Sections) -> bytes:
    """A small valid message with the same product and grid, so ecCodes need not copy the data."""
    if field.edition == 2:
        simple = b"\0\0\0\x15\x05" + bytes(field.grid[6:10]) + bytes(12)
        rest = simple + b"\0\0\0\x06\x06\xff" + b"\0\0\0\x05\x07"
        return join_grib2(*field[1:6], rest)
    product = bytearray(field.product)
    product[7] &= ~_HAS_BITMAP
    cells = cells_told_by_data(field)  # then each gets one bit
    octets = -(-cells // 8) or 1
    data = (11 + octets).to_bytes(3, "big") + bytes([8 * octets - cells, *bytes(6), cells > 0])
    body = b"".join([product, field.grid, data, bytes(octets), END])
    return b"GRIB" + (len(body) + 8).to_bytes(3, "big") + b"\x01" + body


def cells_told_by_data(field: Sections) -> int:
    """The size of a reduced Gaussian or predefined grid in GRIB1, if the data show it. Else 0.

    That edition states no size, and producers differ on which cells lie at a sub-area's edge.
    """
    grid, bitmap, data = field.grid, field.bitmap, field.data
    if field.edition != 1:
        return 0
    if grid and (grid[5] not in _GRIB1_GAUSSIAN or grid[6:8] != b"\xff\xff"):
        return 0
    if bitmap:
        cells = 8 * (len(bitmap) - 6) - bitmap[3]
    elif data[10] and not data[3] & GRIB1_NOT_SIMPLE:
        cells = (8 * (len(data) - 11) - (data[3] & 15)) // data[10]
    else:
        return 0
    if grid:
        circles = grid[grid[4] - 1 + 4 * grid[3] :][: 2 * unsigned(grid[8:10])]
        cells = min(cells, int(np.frombuffer(circles, ">u2", len(circles) // 2).sum()))
    return cells if 0 < cells < 7 * _LARGE else 0


def join_grib2(indicator: Buffer, *sections: Buffer) -> bytes:
    length = 20 + sum(map(len, sections))
    return b"".join([indicator[:8], length.to_bytes(8, "big"), *sections, END])


def _grib1_starts(message: Buffer) -> tuple[int, int, int]:
    """The offsets of the grid, bitmap and data sections; past the end if the bytes run out."""
    flags = message[15]
    grid = 8 + unsigned(message[8:11])
    bitmap = grid + (unsigned(message[grid : grid + 3]) if flags & _HAS_GRID else 0)
    data = bitmap + (unsigned(message[bitmap : bitmap + 3]) if flags & _HAS_BITMAP else 0)
    return grid, bitmap, data


def _grib1_field(view: memoryview) -> Sections:
    grid, bitmap, data = _grib1_starts(view)
    room = len(view) - 4 - data
    length = unsigned(view[data : data + 3])
    if view[4] & 0x80 and length < 120:
        length = room
    if (
        grid < 8 + 28
        or (view[15] & _HAS_GRID and bitmap - grid < 32)
        or (view[15] & _HAS_BITMAP and data - bitmap < 6)
        or not 11 <= length <= room
        or any(view[data + length : -4])  # some encoders pad with zeros before the end
    ):
        raise BadGrib("the section lengths do not add up to the message's length")
    return Sections(
        edition=1,
        indicator=view[:8],
        identification=_ABSENT,
        local=_ABSENT,
        grid=view[grid:bitmap],
        product=view[8:grid],
        representation=_ABSENT,
        bitmap=view[bitmap:data],
        data=view[data : data + length],
        data_offset=data,
    )


def _grib2_fields(view: memoryview) -> Iterator[Sections]:
    latest = [view[:16]] + [_ABSENT] * 7
    last_bitmap = None
    offset, end, previous = 16, len(view) - 4, 0
    while offset < end:
        length, number = _SECTION_START.unpack_from(view, offset)
        if number not in _MAY_FOLLOW[previous]:
            raise BadGrib(f"section {previous} is not followed by a valid section: broken lengths")
        if not _SHORTEST[number] <= length <= end - offset:
            raise BadGrib(f"section {number} claims an impossible length of {length} bytes")
        section = view[offset : offset + length]
        if number == 6 and section[5] == PREVIOUS_BITMAP:
            if last_bitmap is None:
                raise BadGrib("a field reuses the previous bitmap, and there is none")
            section = last_bitmap
        elif number == 6 and section[5] != NO_BITMAP:
            last_bitmap = section
        latest[number] = section
        if number == 7:
            yield Sections._make((2, *latest, offset))
        offset, previous = offset + length, number
    if previous != 7:
        raise BadGrib(f"the message ends after section {previous}, without its data")
