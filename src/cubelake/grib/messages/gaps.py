"""What may lie between two messages: padding, a transfer's headers and Fortran's record markers.

Anything else may stand where a message should have been, so it is refused.
"""

import re
from collections.abc import Iterator
from math import gcd

from cubelake.errors import BadGrib
from cubelake.grib.messages.files import READ_BYTES
from cubelake.grib.messages.sections import END

_SHORTEST_HOLE = 120  # GRIB1 may be padded to this, and hardly a message is shorter.
_ROUND = 100, 120, 128  # Each usual length of a block is a multiple of one of these.
# A rescue writes this before a field that may be private. It has the form of an HTTP boundary.
RESCUE_LABEL = b"--cubelake-rescued-give-its-project--\n"
_OTHER_FORMATS = {
    rb"\x1f\x8b\x08": "gzip data (decompress it, or ingest it as a file named *.gz)",
    rb"BZh[1-9]1AY": "bzip2 data (decompress it, or ingest it as a file named *.bz2)",
    rb"\xfd7zXZ": "xz data (decompress it, or ingest it as a file named *.xz)",
    rb"\x28\xb5\x2f\xfd": "Zstandard data (decompress it, or ingest it as a file named *.zst)",
    rb"PK\x03\x04": "a zip archive (unpack it, or ingest it as a file named *.zip)",
    rb"CDF[\x01\x02\x05]": "NetCDF",
    rb"\x89HDF": "NetCDF-4 or HDF5",
    rb"BUFR": "BUFR",
    rb"(?i)\s*<(!doc|html|head|\?xml)": "HTML or XML (a failed download?)",
    rb"version https": "a Git LFS pointer",
}
_ALLOWED = re.compile(
    rb"""(?: [\0\s\x03\x1e]
    | --[\w=.+-]+ (?:-- | (?i:\r\ncontent-(?:type|range):[\ -~]+)+)    # HTTP's, around byte ranges
    | \d{3}\ ?\r\r\n    # a bulletin's number, where a receiver has taken its start away
    | (?:\x01|ZCZC) (?:\s*\d{3,5})? | NNNN    # a bulletin's start, with its number, and its end
    | \d{8}0[01] | \*{4}\d+\*{4} | \#{4}\d+\#{4}    # its length, by the WMO's and NOAA's rules
    | [A-Z]{4}\d\d\ [A-Z0-9]{4}\ \d{6} (?:\ [A-Z]{3})? (?:\r\r\n[A-Z0-9\ ]{4,6}\r)?    # its heading
    )*+""",
    re.VERBOSE,
)
_PADDING = re.compile(rb"([\0 ])\1{7}\1++")
_KEPT_BYTES = 4096  # No gap that is allowed is as long, once its padding is shortened.
_MOST_PADDING = 1 << 15  # to the end of a block, or of a Fortran record


class Padding:
    """Tells padding from a message that a failed download has left as zeros.

    Padding fills a record or a block. So it ends at a round length, or where its neighbours' does.

    Of one file. A stride is a message with the gap after it.
    """

    def __init__(self) -> None:
        self._end = self._padded_to = 0  # of the last stride, and of the last with zeros
        self._stride = 0
        self._doubtful = 0  # zeros in the last stride, which only the next can explain
        self._in_blocks = 0, 0  # zeros that only a round length explains, and where they end
        self._is_lone_record = False  # A file of one record shows nothing of its length.

    def add(self, message: int, gap: int, *, is_zeros: bool) -> None:
        """Takes their lengths. The gap at a file's start has a message of length 0."""
        stride = message + gap
        record = gcd(stride, self._stride) if self._stride else 0
        if self._doubtful >= max(record, 1):
            raise self._error(self._doubtful, self._end)
        if record > self._in_blocks[0]:
            self._in_blocks = 0, 0
        self._end, self._stride, self._doubtful = self._end + stride, stride, 0
        if is_zeros and gap >= _SHORTEST_HOLE:
            lengths = stride, self._end, self._end - self._padded_to
            is_round = any(length % unit == 0 for length in lengths for unit in _ROUND)
            is_alone = self._end == stride and message > 0
            fits_messages = message > 0 and gap % message == 0
            if record <= gap and (fits_messages or not is_round):
                self._doubtful = gap
            elif record <= gap:
                self._in_blocks = gap, self._end
            self._is_lone_record = is_alone and not fits_messages
        if is_zeros and gap:
            self._padded_to = self._end

    def finish(self) -> None:
        if self._doubtful and not self._is_lone_record:
            raise self._error(self._doubtful, self._end)
        zeros, end = self._in_blocks
        if zeros and all((self._end - end) % unit for unit in _ROUND):  # The rest is in no blocks.
            raise self._error(zeros, end)

    def _error(self, zeros: int, end: int) -> BadGrib:
        return BadGrib(
            f"the {zeros} zeros before byte {end} fill no record or block, so they"
            " may stand for a message (a broken download?). If not, `grib_copy` removes them"
        )


def other_format(start: bytes) -> str | None:
    """What data that begin with these bytes are, if that is known."""
    return next((name for mark, name in _OTHER_FORMATS.items() if re.match(mark, start)), None)


class Gap:
    """The bytes before, between or after messages. `before` is the last message's length."""

    def __init__(self, before: int = 0) -> None:
        self.length = 0
        self._before = before
        self._start = b""
        self._tail = b""
        self._holds_an_end = False

    def extend(self, skipped: memoryview) -> None:
        self.length += len(skipped)
        for at in range(0, len(skipped), READ_BYTES):
            piece = bytes(skipped[at : at + READ_BYTES])
            self._holds_an_end |= END in self._tail + piece
            self._tail = (self._tail + piece)[-3:]
            if len(self._start) < _KEPT_BYTES:
                self._start = _PADDING.sub(rb"\1" * 8, self._start + piece)[:_KEPT_BYTES]

    @property
    def has_rescue_label(self) -> bool:
        return RESCUE_LABEL in self._start

    def add_to(self, padding: Padding) -> None:
        padding.add(self._before, self.length, is_zeros=not any(self._start))

    def fault(self, after: int = 0) -> str | None:
        """Why it may not be skipped. `after` is the length of the message that follows it."""
        if not self.length:
            return None
        readings = self._without_markers(after)
        if len(self._start) < _KEPT_BYTES and any(map(_ALLOWED.fullmatch, readings)):
            if self.length > _MOST_PADDING:
                return f"{self.length} blank bytes are too many for padding (a broken download?)"
            return None
        rest = _ALLOWED.sub(b"", self._start, count=1)
        if name := other_format(rest):
            return f"{self.length} bytes are not GRIB but {name}"
        if self._holds_an_end:
            return "a message's end has no 'GRIB' before it: its start is damaged"
        return f"{self.length} bytes are not GRIB, padding or a bulletin's header: {rest[:40]!r}"

    def _without_markers(self, after: int) -> Iterator[bytes]:
        """Yields the gap as it is, and without whatever may be a marker at either end.

        Fortran writes a record's length on both sides of it, in four bytes or eight.
        """
        whole = self._start
        padding = len(whole) - len(whole.lstrip(b"\0"))
        places = range(max(padding - 3, 0), padding + 1)
        ends = (at + 4 for at in places if _is_marker(whole[at : at + 4], self._before))
        for rest in (whole[end:] for end in (0, *ends)):
            yield rest
            for unpadded in rest, rest.removesuffix(bytes(4)):
                if _is_marker(unpadded[-4:], after):
                    yield unpadded[:-4]


def _is_marker(word: bytes, length: int) -> bool:
    stated = int.from_bytes(word, "little"), int.from_bytes(word, "big")
    return len(word) == 4 and any(0 < length <= own < length + _MOST_PADDING for own in stated)
