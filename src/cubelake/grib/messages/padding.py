"""Tells padding from a message that a failed download has left as zeros.

Padding fills a record or a block. So it ends at a round length, or where its neighbours' does.
"""

from math import gcd

from cubelake.errors import BadGrib

_SHORTEST_HOLE = 120  # GRIB1 may be padded to this, and hardly a message is shorter.
_ROUND = 100, 120, 128  # Each usual length of a block is a multiple of one of these.


class Padding:
    """Of one file. A stride is a message with the gap after it."""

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
