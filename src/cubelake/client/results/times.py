"""The lake's times, as users get them."""

import numpy as np
from numpy.typing import NDArray

from cubelake.host.extras import naming_extras
from cubelake.model.arrays import Ints
from cubelake.model.calendars import DAY, GREGORIAN, calendar_at, calendars_among, dates_of

UNITS = "seconds since 1970-01-01"
NO_TIME = np.iinfo(np.int64).min  # NumPy's NaT


def are_gregorian(times: Ints) -> bool:
    return not times.size or calendar_at(times.max()) == GREGORIAN


@naming_extras()
def as_cftime(times: Ints) -> NDArray[np.object_]:
    """Each in its own calendar, with None for NO_TIME. Equal times share one object."""
    import cftime

    distinct, places = np.unique(times.ravel(), return_inverse=True)
    dates, known = np.full(len(distinct), None, object), distinct != NO_TIME
    for calendar in calendars_among(distinct[known]):
        own = known & calendar.holds(distinct)
        dates[own] = cftime.num2date(distinct[own] - calendar.origin * DAY, UNITS, calendar.name)
    return dates[places].reshape(times.shape)


def as_text(times: Ints, separator: str = "T") -> NDArray[np.str_]:
    """Such as 2030-02-30T12:00:00, in any calendar. NO_TIME is empty."""
    known = times != NO_TIME
    days, seconds = np.divmod(times * known, DAY)
    parts = (*dates_of(days), seconds // 3600, seconds // 60 % 60, seconds % 60)
    text = np.strings.zfill(parts[0].astype("U6"), 4)
    for mark, part in zip(("-", "-", separator, ":", ":"), parts[1:], strict=True):
        text = text + np.array([f"{mark}{number:02}" for number in range(60)])[part]
    return np.where(known, text, "")
