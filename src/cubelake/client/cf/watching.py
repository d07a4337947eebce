"""What a variable's values show, step after step, that its attributes do not."""

import numpy as np
from numpy.typing import NDArray

from cubelake.errors import BadRequest

_SAMPLED_CELLS = 1024
_NOISE = 1e-3  # of the largest value. Packing moves a running total by less.
_FEW_FALLS = 0.02  # of a step's rises
_LONGEST_MORNING = 12  # steps in which the hourly amounts of sunshine may all rise


class Amounts:
    """Of one series. Each step's own amounts fall as often as they rise, in some cell or other."""

    def __init__(self, name: str) -> None:
        self._name, self._rising, self._falling = name, 0, 0
        self._last: tuple[int, NDArray] | None = None

    def see(self, start: int, values: NDArray) -> None:
        sizes = np.abs(values[:: 1 + values.size // _SAMPLED_CELLS].astype(np.float32))
        if self._last and self._last[1].shape == sizes.shape:
            change = (sizes - self._last[1]) * np.sign(start - self._last[0])
            change = change[np.abs(change) > _NOISE * np.fmax.reduce(np.fmax(sizes, self._last[1]))]
            falls, rises = -change[change < 0].sum(), change[change > 0].sum()
            self._rising += falls < _FEW_FALLS * rises
            self._falling += falls > _FEW_FALLS * rises
        self._last = start, sizes

    def check(self) -> None:
        if self._rising > max(_LONGEST_MORNING, 2 * self._falling):
            raise BadRequest(
                f"{self._name} rises everywhere at {self._rising} steps and falls at"
                f" {self._falling}, so it is a running total, as ERA5-Land's are, and not the"
                " amount of each `timespan`. Subtract each step from the next, or ingest the GRIB."
                " If they are such amounts, give the time bounds"
            )


class Records:
    """Of a file that can grow. A record that has not been written reads as missing values."""

    def __init__(self, name: str, count: int, has_code: bool) -> None:
        self._name, self._last = name, count - 1
        self._has_values = {True: False, False: count == 1 and not has_code}  # last, and earlier

    def see(self, record: int, values: NDArray) -> None:
        if not self._has_values[is_last := record == self._last]:
            self._has_values[is_last] = not np.isnan(values).all()

    def check(self) -> None:
        if self._has_values[False] and not self._has_values[True]:
            raise BadRequest(
                f"{self._name} has no value at its last time, so its writer may not have finished."
                " Ingest it when it has, or open it with xarray and ingest the times that are whole"
            )
