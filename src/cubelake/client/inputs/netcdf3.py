"""The netCDF library reads the lost end of a NetCDF 3 file as zeros, and tells no offsets."""

import io
import math
from pathlib import Path
from typing import BinaryIO

from cubelake.errors import BadRequest
from cubelake.model.arrays import Buffer

_WIDTHS = {b"CDF\x01": (4, 4), b"CDF\x02": (4, 8), b"CDF\x05": (8, 8)}  # of counts and offsets
_TYPE_BYTES = dict(enumerate((1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8), 1))
_CUT = "the file is cut short"


def refuse_cut_file(given: Path | Buffer) -> None:
    """For a file that the library has opened, so that its header is well formed."""
    with given.open("rb") if isinstance(given, Path) else io.BytesIO(given) as file:
        widths = _WIDTHS.get(file.read(4))
        if widths and _Header(file, *widths).end_of_values() > file.seek(0, io.SEEK_END):
            raise BadRequest(_CUT)


class _Header:
    def __init__(self, file: BinaryIO, count_bytes: int, offset_bytes: int) -> None:
        self._file, self._count_bytes, self._offset_bytes = file, count_bytes, offset_bytes

    def end_of_values(self) -> int:
        records, lengths, ends, in_records = self._number(), [], [0], []
        for _ in self._list():
            self._skip()
            lengths.append(self._number())
        self._skip_attributes()
        for _ in self._list():
            self._skip()
            shape = [lengths[self._number()] for _ in range(self._number())]
            self._skip_attributes()
            size = _TYPE_BYTES[self._number(4)] * math.prod(filter(None, shape))
            self._number()  # its size with padding, which may have overflowed
            end = self._number(self._offset_bytes) + size
            if 0 not in shape:
                ends.append(end)
            elif records:
                in_records.append((end, size))
        stride = sum(size + -size % 4 * (len(in_records) > 1) for _, size in in_records)
        return max(ends + [end + (records - 1) * stride for end, _ in in_records])

    def _number(self, width: int = 0) -> int:
        width = width or self._count_bytes
        if len(word := self._file.read(width)) < width:
            raise BadRequest(_CUT)
        return int.from_bytes(word)

    def _list(self) -> range:
        self._number(4)  # what it is a list of
        return range(self._number())

    def _skip(self, item_bytes: int = 1) -> None:
        """A name, or an attribute's values."""
        size = self._number() * item_bytes
        self._file.seek(size + -size % 4, io.SEEK_CUR)

    def _skip_attributes(self) -> None:
        for _ in self._list():
            self._skip()
            self._skip(_TYPE_BYTES[self._number(4)])
