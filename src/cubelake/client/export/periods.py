"""The period that an accumulation, mean or extreme covers."""

import numpy as np
from numpy.typing import NDArray

from cubelake.client.series import Series


def period_bounds(series: Series) -> NDArray[np.datetime64] | None:
    """[time, 2] of each field's start and end. None for instants."""
    return None
