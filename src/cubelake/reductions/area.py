"""One number a field for each statistic. Missing cells are left out; if all are, it is NaN."""

import numpy as np

from cubelake.kernel.sums import weighted_sums
from cubelake.model.arrays import Floats
from cubelake.model.reduction import Statistic
from cubelake.reductions.exact import canonical, rounded, sum_terms

EXTREMES: dict[Statistic, np.ufunc] = {"min": np.fmin, "max": np.fmax}


def over_area(values: Floats, statistics: tuple[Statistic, ...], weights: Floats) -> Floats:
    """From [field, cell] to [field, statistic]. Only means and sums need `weights`."""
    found = {name: EXTREMES[name].reduce(values, axis=1) for name in EXTREMES.keys() & statistics}
    if len(found) < len(statistics):
        with np.errstate(over="ignore", invalid="ignore"):
            total, area = _sums(values, weights).T
            found["sum"] = np.where(area > 0, total, np.nan)
            found["mean"] = found["sum"] / area
    return canonical(np.stack([found[statistic] for statistic in statistics], axis=1))


def row_sums(block: Floats) -> Floats:
    return rounded(sum_terms(block, block.shape[1], lambda part: part.sum(axis=1)))


def _sums(values: Floats, weights: Floats) -> Floats:
    sums = weighted_sums(values, weights)
    if (hard := np.isnan(sums).any(axis=1)).any():
        present = ~np.isnan(rest := values[hard])
        sums[hard, 0] = row_sums(np.where(present, rest * weights, 0.0))
        sums[hard, 1] = row_sums(weights * present)
    return sums
