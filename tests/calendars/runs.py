"""Small runs in any calendar, as xarray has them and as fields."""

import numpy as np
import xarray as xr

from cubelake.grib import FieldWriter

CALENDARS = ["proleptic_gregorian", "noleap", "all_leap", "360_day", "julian", "standard"]
GRID = {
    "gridType": "regular_ll",
    "Ni": 3,
    "Nj": 2,
    "latitudeOfFirstGridPointInDegrees": 50.0,
    "latitudeOfLastGridPointInDegrees": 48.0,
    "longitudeOfFirstGridPointInDegrees": 0.0,
    "longitudeOfLastGridPointInDegrees": 4.0,
    "iDirectionIncrementInDegrees": 2.0,
    "jDirectionIncrementInDegrees": 2.0,
}
POINT = {"type": "timeseries", "points": [[48, 2]]}
CELL = 4  # of that point


def drawn(calendar, start="2019-12-01", periods=430, freq="D", seed=0):
    """[time, cell], with each period's end as the coordinate `end`."""
    times = xr.date_range(start, periods=periods + 1, freq=freq, calendar=calendar, use_cftime=True)
    values = np.random.default_rng(seed).uniform(1, 2, (periods, 6)).astype(np.float32)
    return xr.DataArray(values, {"time": times[:-1], "end": ("time", times[1:])}, ("time", "cell"))


def fields(run, name="tas", units="K", method="mean", **keys):
    about = {"calendar": run.time.dt.calendar, "units": units, "cell_methods": f"time: {method}"}
    writer = FieldWriter(name, GRID, keys, **about)
    ends = [None] * len(run) if method == "point" else run.end.values
    return b"".join(map(writer.field, run.values, run.time.values, ends))


def texts(times):
    """The same for cftime's times and NumPy's."""
    return [str(one).replace(" ", "T")[:19] for one in np.ravel(times)]
