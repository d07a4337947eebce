"""A parameter's names, and what ecCodes' tables and the grid say of its values."""

import re
from functools import lru_cache

from cubelake.grib.codes import Handle, library, new_message

_COMPONENT = re.compile(r"\b[uv]\b(?! grid)|eastward|northward|zonal|meridional")
_ALONG_THE_GRID = {
    "eastward_wind": "x_wind",
    "northward_wind": "y_wind",
    "eastward_sea_water_velocity": "sea_water_x_velocity",
    "northward_sea_water_velocity": "sea_water_y_velocity",
    "eastward_sea_ice_velocity": "sea_ice_x_velocity",
    "northward_sea_ice_velocity": "sea_ice_y_velocity",
    "surface_downward_eastward_stress": "surface_downward_x_stress",
    "surface_downward_northward_stress": "surface_downward_y_stress",
}
# Grids whose axes point east and north, or that have no axes.
_UNTURNED = re.compile(r"(regular|reduced|irregular)_(ll|gg)|mercator|healpix|sh|unstructured_grid")
_UNASSIGNED = re.compile(r"[0-9]*|(?i:reserved|missing|unknown).*")
_ACCUMULATION = 1
_RELATIVE_TO_GRID = 8


def param_names(handle: Handle, param: str) -> dict[str, str]:
    def known(key: str) -> str:
        text = handle.text(key) or ""
        return "" if text in ("unknown", "~") else text

    names = {
        "short_name": known("shortName") or param,
        "long_name": known("name"),
        "units": known("units"),
        "standard_name": known("cfName"),
    }
    if handle.integer("edition") == 1:  # ecCodes has few of CF's names for this edition.
        if param.isdigit() and not names["standard_name"]:
            names["standard_name"] = look_up(param)[1]["standard_name"]
    elif not names["long_name"] and not _UNASSIGNED.fullmatch(name := known("parameterName")):
        # It has no id, but the WMO's table says what it is.
        names |= {"long_name": name, "units": known("parameterUnits")}
    return names


def is_along_grid(handle: Handle, grid_kind: str, long_name: str) -> bool:
    """Whether the field is a vector's component in another direction than east or north."""
    flags = handle.integer("resolutionAndComponentFlags") or 0
    turned = flags & _RELATIVE_TO_GRID and not _UNTURNED.fullmatch(grid_kind)
    return bool(turned and _COMPONENT.search(long_name.lower()))


def names_along_grid(names: dict[str, str]) -> dict[str, str]:
    return names | {
        "long_name": f"{names['long_name']}, along the grid",
        "standard_name": _ALONG_THE_GRID.get(names["standard_name"], ""),
    }


@lru_cache(maxsize=4096)
def is_total(param: int) -> bool:
    """Whether GRIB2 defines the parameter as an accumulation."""
    with new_message() as handle:
        found = _set_param(handle, str(param))
        return found and handle.integer("typeOfStatisticalProcessing") == _ACCUMULATION


@lru_cache(maxsize=256)
def look_up(param: str) -> tuple[str, dict[str, str]]:
    """The id and names of a parameter given by id or short name. An unknown one names itself."""
    with new_message() as handle:
        if not _set_param(handle, param):
            return param, {"short_name": param, "long_name": "", "standard_name": ""}
        found = param if param.isdigit() else str(handle.param)
        return found, param_names(handle, found)


def _set_param(handle: Handle, param: str) -> bool:
    handle.set("tablesVersion", handle.integer("tablesVersionLatest") or 4)
    try:
        if param.isascii() and param.isdigit():
            handle.set("paramId", int(param))
        else:
            handle.set("shortName", param)
    except (library().CodesInternalError, OverflowError, ValueError):
        return False
    return True
