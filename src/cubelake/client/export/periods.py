"""The period that an accumulation, mean or extreme covers."""

import numpy as np
from numpy.typing import NDArray

from cubelake.client.results.series import Series
from cubelake.reductions.periods import covered, start_of


def period_bounds(series: Series) -> NDArray[np.datetime64] | None:
    """[time, 2] of each field's or reduced period's start and end. None for instants."""
    moments, period = series.moments, series.reduced and series.reduced.asked.period
    if period:
        return np.stack([moments.base, start_of(moments.base, period, 1)], 1).astype("M8[s]")
    own = covered(series.variable, moments)
    return None if own is None else np.stack(own, axis=1).astype("M8[s]")
