"""What a variable's values show, step after step, that its attributes do not."""

import zlib

import numpy as np
from numpy.typing import NDArray

from cubelake.errors import BadRequest

_SAMPLED_CELLS = 1024
_NOISE = 1e-3  # of the largest value. Packing moves a running total by less.
_FEW_FALLS = 0.02  # of a step's rises
_LONGEST_MORNING = 12  # steps in which the hourly amounts of sunshine may all rise
_LEVELS, _MANY_LEVELS = 50, 5  # up to the largest value, and of those at which cells stand still
_COMPARED = 3  # the last record and those before it


class Amounts:
    """Of one series. Each step's own amounts fall as often as they rise, in some cell or other.

    Nor do they stay just as they were, as a running total does wherever the rain has stopped.
    """

    def __init__(self, name: str) -> None:
        self._name, self._rising, self._falling, self._keeping = name, 0, 0, 0
        self._last: tuple[int, NDArray] | None = None

    def see(self, start: int, values: NDArray) -> None:
        sizes = np.abs(values[:: 1 + values.size // _SAMPLED_CELLS].astype(np.float32))
        if self._last and self._last[1].shape == sizes.shape:
            change = (sizes - self._last[1]) * np.sign(start - self._last[0])
            largest = np.fmax.reduce(np.fmax(sizes, self._last[1]))
            unchanged = sizes[np.abs(change) <= _NOISE * largest]
            change = change[np.abs(change) > _NOISE * largest]
            falls, rises = -change[change < 0].sum(), change[change > 0].sum()
            self._rising += falls < _FEW_FALLS * rises
            self._falling += falls > _FEW_FALLS * rises
            if rises and not falls:
                self._keeping += len(np.unique(unchanged * _LEVELS // largest)) > _MANY_LEVELS
        self._last = start, sizes

    def check(self) -> None:
        if self._keeping > self._falling or self._rising > max(_LONGEST_MORNING, 2 * self._falling):
            raise BadRequest(
                f"{self._name} rises everywhere at {self._rising} steps and falls at"
                f" {self._falling}, so it is a running total, as ERA5-Land's are, and not the"
                " amount of each `timespan`. Subtract each step from the next, or ingest the GRIB."
                " If they are such amounts, give the time bounds"
            )


class Records:
    """Of a file that can grow. What has not been written reads as missing values.

    A variable's latest records may lie in the call's earlier files.
    """

    def __init__(self, name: str) -> None:
        self._name, self._count, self._expects_values = name, 0, False
        self._present: list[dict[tuple[int, ...], bytes]] = []  # cells, by record and level

    def begin(self, count: int, *, has_code: bool) -> None:
        """Of the next file."""
        self._count, self._expects_values = count, count == 1 and not has_code
        self._present = [*self._present, *({} for _ in range(min(count, _COMPARED)))][-_COMPARED:]

    def see(self, place: tuple[int, ...], values: NDArray) -> None:
        record, level = place[0] - self._count, place[1:]
        if record < -1 and not self._expects_values:
            self._expects_values = not np.isnan(values).all()
        if record >= -_COMPARED:
            self._present[record][level] = zlib.compress(np.packbits(~np.isnan(values)).data, 1)

    def check(self) -> None:
        *earlier, last = map(_joined, self._present)
        if self._expects_values and not last.any():
            fault = "has no value at its last time"
        elif earlier and np.array_equal(earlier[0], earlier[-1]) and _breaks_off(last, earlier[0]):
            fault = "breaks off within its last time"
        else:
            return
        raise BadRequest(
            f"{self._name} {fault}, so its writer may not have finished. Ingest it when it has,"
            " or open it with xarray and ingest the times that are whole"
        )


def _joined(levels: dict[tuple[int, ...], bytes]) -> NDArray:
    return np.frombuffer(b"".join(zlib.decompress(levels[at]) for at in sorted(levels)), np.uint8)


def _breaks_off(last: NDArray, earlier: NDArray) -> bool:
    """Whether it has just the earlier record's cells up to some point, and then none of them."""
    if last.shape != earlier.shape or not last.any():
        return bool(last.shape == earlier.shape and earlier.any())
    end = np.flatnonzero(last)[-1]
    own, theirs = int(last[end]), int(earlier[end])
    rest = (own & -own) - 1  # the bits that follow its last cell
    is_alike = (last[:end] == earlier[:end]).all() and own == theirs & ~rest
    return bool(is_alike and (theirs & rest or earlier[end + 1 :].any()))
