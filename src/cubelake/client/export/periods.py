"""The period that an accumulation, mean or extreme covers."""

import numpy as np
from numpy.typing import NDArray

from cubelake.client.series import Series
from cubelake.query.spelling import FROM_START, parse_duration

_MONTHS = {"1mo": 1, "1y": 12}


def period_bounds(series: Series) -> NDArray[np.datetime64] | None:
    """[time, 2] of each field's start and end. None for instants.

    A period ends at its `step`. Without that axis, it starts at its date and time.
    """
    axes, times = series.variable.axes, series.times
    span = series.key.get("timespan", "1mo" if "month" in axes else "")
    direction = -1 if "step" in axes else 1
    if span == FROM_START:
        other = series.moments.base.astype("datetime64[s]")
    elif span in _MONTHS:
        months = times.astype("datetime64[M]")
        other = months + np.timedelta64(direction * _MONTHS[span], "M") + (times - months)
    elif span and (seconds := parse_duration(span)) is not None:
        other = times + np.timedelta64(direction * seconds, "s")
    else:
        return None
    return np.sort(np.stack([times, other], axis=1), axis=1)
