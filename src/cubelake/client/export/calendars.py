"""Gives a Dataset's times their calendar.

A Dataset is laid out with the lake's own numbers as datetime64, whatever their calendar. That
needs no object for each time. Only Gregorian ones are dates as they stand.
"""

import numpy as np
import xarray as xr

from cubelake.client.results.times import NO_TIME, UNITS, as_cftime
from cubelake.model.calendars import CALENDAR_KEY, DAY, GREGORIAN, STANDARD, Calendar, calendar_at
from cubelake.model.field import key_for

# The same units everywhere, as CF asks of bounds.
TIME_ENCODING = {"units": UNITS, "dtype": "int64"}


def decoded(dataset: xr.Dataset) -> xr.Dataset:
    """With the times that xarray reads from a file in that calendar."""
    if not (stated := _stated(dataset)):
        return dataset
    times, is_numpys = _times_in(dataset), _calendar_of(dataset) == GREGORIAN
    for name, own in times.items():
        values = own.values if is_numpys else as_cftime(own.values.view(np.int64))
        times[name] = xr.Variable(own.dims, values, own.attrs, stated | TIME_ENCODING)
    return dataset.assign_coords(times)


def encoded(dataset: xr.Dataset) -> xr.Dataset:
    """Ready to be written. Times that are not NumPy's become numbers, with units and a calendar."""
    calendar, times = _calendar_of(dataset), _times_in(dataset)
    stated = _stated(dataset)
    bounds = {own.attrs.get("bounds") for own in times.values()}
    for name, own in times.items():
        fill = {"_FillValue": NO_TIME} if np.isnat(own.values).any() else {}
        if calendar == GREGORIAN:
            own.encoding |= TIME_ENCODING | stated | fill
            continue
        seconds = (own.values - np.timedelta64(calendar.origin * DAY, "s")).view(np.int64)
        about = {} if name in bounds else stated | {"units": UNITS}
        times[name] = xr.Variable(own.dims, seconds, own.attrs | about, own.encoding | fill)
    return dataset if calendar == GREGORIAN else dataset.assign_coords(times)


def _stated(dataset: xr.Dataset) -> dict[str, str]:
    """Times in `standard` may be NumPy's, and still keep that name."""
    is_standard = dataset.attrs.get(CALENDAR_KEY) == STANDARD.name
    return key_for(STANDARD if is_standard else _calendar_of(dataset))


def _times_in(dataset: xr.Dataset) -> dict[str, xr.Variable]:
    return {str(name): own for name, own in dataset.variables.items() if own.dtype.kind == "M"}


def _calendar_of(dataset: xr.Dataset) -> Calendar:
    if "time" not in dataset.variables:
        return GREGORIAN
    return calendar_at(dataset["time"].values.view(np.int64).max())
