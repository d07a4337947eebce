"""A view's dimensions and variables, in the words of STAC's datacube extension."""

from typing import Any

import numpy as np
import xarray as xr

MOST_LISTED = 200  # values of an axis
_AXES = {"longitude": "x", "x": "x", "rlon": "x", "latitude": "y", "y": "y", "rlat": "y"}


def dimensions_of(view: xr.Dataset) -> dict[str, dict[str, Any]]:
    names = dict.fromkeys(str(name) for own in view.data_vars.values() for name in own.dims)
    return {name: _dimension(view, name) for name in names}


def variables_of(view: xr.Dataset) -> dict[str, dict[str, Any]]:
    return {
        str(name): {"type": "data", "dimensions": own.dims, "description": own.attrs["long_name"]}
        | ({"unit": own.attrs["units"]} if "units" in own.attrs else {})
        for name, own in view.data_vars.items()
    }


def _dimension(view: xr.Dataset, name: str) -> dict[str, Any]:
    if name not in view.coords:
        return {"type": "index", "extent": [0, view.sizes[name] - 1]}
    values = view[name].values
    if values.dtype.kind == "M":
        ends = np.datetime_as_string(values[[0, -1]], "s", timezone="UTC").tolist()
        gaps = np.unique(np.diff(values) // np.timedelta64(1, "s")).tolist()
        return {
            "type": "temporal",
            "extent": ends,
            "step": _duration(*gaps) if len(gaps) == 1 else None,
        }
    if calendar := getattr(values[0], "calendar", ""):
        first, last = (own.isoformat() for own in values[[0, -1]])
        about = f"From {first} to {last}, in the calendar {calendar}"
        return {"type": "time", "extent": [0, len(values) - 1], "description": about}
    if name in _AXES:
        extent = [float(values.min()), float(values.max())]
        return {"type": "spatial", "axis": _AXES[name], "extent": extent}
    if values.dtype.kind == "m":
        hours = values / np.timedelta64(1, "h")
        return {"type": name, "extent": [float(hours.min()), float(hours.max())], "unit": "h"}
    if values.dtype.kind in "iuf" and len(values) > MOST_LISTED:
        return {"type": name, "extent": [values.min().item(), values.max().item()]}
    return {"type": name, "values": values.tolist()}


def _duration(seconds: int) -> str:
    days, hours = seconds / 86400, seconds / 3600
    return (
        f"P{days:.0f}D"
        if days.is_integer()
        else f"PT{hours:.0f}H"
        if hours.is_integer()
        else f"PT{seconds}S"
    )
