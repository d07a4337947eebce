"""One number a field for each statistic. Missing cells are left out; if all are, it is NaN."""

from functools import cached_property

import numpy as np

from cubelake.model.reduction import Statistic
from cubelake.reductions.exact import Floats, rounded, sum_terms

BLOCK_VALUES = 1 << 16  # so that the passes over them stay in a core's cache


class AreaReducer:
    def __init__(self, statistics: tuple[Statistic, ...], weights: Floats) -> None:
        self._statistics = statistics
        self._weights = weights

    def __call__(self, values: Floats) -> Floats:
        """From [field, cell] to [field, statistic]."""
        out = np.empty((len(values), len(self._statistics)))
        step = max(1, BLOCK_VALUES // values.shape[1])
        for start in range(0, len(values), step):
            found = self._reduce(values[start : start + step])
            for column, statistic in enumerate(self._statistics):
                out[start : start + step, column] = found[statistic]
        return np.where(np.isnan(out), np.nan, out + 0.0)

    def _reduce(self, block: Floats) -> dict[Statistic, Floats]:
        found: dict[Statistic, Floats] = {}
        if "min" in self._statistics:
            found["min"] = np.fmin.reduce(block, axis=1)
        if "max" in self._statistics:
            found["max"] = np.fmax.reduce(block, axis=1)
        if len(self._weights):
            with np.errstate(over="ignore", invalid="ignore"):
                weighted, area = block * self._weights, self._whole_area
                if (missing := np.isnan(block)).any():
                    weighted[missing] = 0.0
                    area = _row_sums(self._weights * ~missing)
                found["sum"] = np.where(area > 0, _row_sums(weighted), np.nan)
                found["mean"] = found["sum"] / area
        return found

    @cached_property
    def _whole_area(self) -> Floats:
        return _row_sums(self._weights[None])


def _row_sums(block: Floats) -> Floats:
    return rounded(sum_terms(block, block.shape[1], lambda part: part.sum(axis=1)))
