"""The fast way to the sums behind an area's mean."""

import numpy as np
from numpy.typing import NDArray

from cubelake.kernel import _native


def weighted_sums(values: NDArray[np.float64], weights: NDArray[np.float64]) -> NDArray[np.float64]:
    """For each row, `math.fsum` of value * weight and of the weights, where the value is not NaN.

    A sum is NaN where its terms are not finite, or span more than about 90 bits.
    """
    values, weights = (np.require(each, np.float64, ("C", "A")) for each in (values, weights))
    if values.ndim != 2 or values.shape[1:] != weights.shape or not weights.size:
        raise ValueError("there must be a weight for each column, and at least one")
    out = np.empty((len(values), 2))
    _native.weighted_sums(values, weights, np.empty(len(weights) + 1), out)
    return out
