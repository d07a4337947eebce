"""The period that an accumulation, mean or extreme covers."""

import numpy as np
from numpy.typing import NDArray

from cubelake.client.results.series import Series


def period_bounds(series: Series) -> NDArray[np.datetime64] | None:
    """[time, 2] of each field's or reduced period's start and end. None for instants.

    They count as `Series.seconds` do, and so are dates only if the series is Gregorian.
    """
    own = series.reduced.bounds if series.reduced else None
    own = own or series.meaning.dating.periods(series.moments)
    return None if own is None else series.as_shown(np.stack(own, axis=1)).astype("M8[s]")
