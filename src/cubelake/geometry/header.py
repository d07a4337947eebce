"""Reads what places a grid's cells from an ecCodes handle.

The result is small and canonical: longitudes are folded into [0, 360), and a
Gaussian grid is told by its row numbers, since the editions round latitudes differently.
"""

from typing import Any

import eccodes
import numpy as np

from cubelake.geometry.grids.scanning import ALTERNATING, BY_COLUMNS, NORTHWARD, WESTWARD

Parameters = dict[str, Any]

_SCAN_FLAGS = {
    "iScansNegatively": WESTWARD,
    "jScansPositively": NORTHWARD,
    "jPointsAreConsecutive": BY_COLUMNS,
    "alternativeRowScanning": ALTERNATING,
}
_SOUTH_POLE_ON_PLANE = 128
_WHOLE_CIRCLE = 315  # degrees at least; reduced grids often misstate their last longitude
_SIGN_BIT_DEGREES = 2**31 / 1e6


def grid_parameters(kind: str, handle: Any) -> Parameters:
    """`GridSpec.parameters` for a message. Empty for a grid whose cells cannot be placed."""
    reader = _READERS.get(kind.replace("rotated_", ""))
    if reader is None:
        return {}
    keys = _Keys(handle)
    try:
        found = reader(keys) | (_rotation(keys) if "rotated" in kind else {})
        return found | ({"contrary": True} if "width" in found and _is_contrary(keys) else {})
    except eccodes.CodesInternalError:
        # The field can still be stored and downloaded. Extraction names the grid type.
        return {}


class _Keys:
    def __init__(self, handle: Any) -> None:
        self.handle = handle

    def has(self, key: str) -> bool:
        return bool(eccodes.codes_is_defined(self.handle, key))

    def integer(self, key: str) -> int:
        return int(eccodes.codes_get_long(self.handle, key))

    def number(self, key: str) -> float:
        return round(float(eccodes.codes_get_double(self.handle, key)), 9) + 0.0

    def degrees(self, key: str) -> float:
        return self.number(key + "InDegrees")

    def longitude(self, key: str) -> float:
        return round(self.degrees(key) % 360, 9)

    def text(self, key: str) -> str:
        return str(eccodes.codes_get_string(self.handle, key))

    def row_lengths(self) -> list[int]:
        return [int(length) for length in eccodes.codes_get_long_array(self.handle, "pl")]

    def scan(self) -> int:
        return sum(bit for key, bit in _SCAN_FLAGS.items() if self.has(key) and self.integer(key))


def _healpix(keys: _Keys) -> Parameters:
    return {"nside": keys.integer("Nside"), "order": keys.text("orderingConvention")}


def _longitudes(keys: _Keys) -> Parameters:
    west = keys.degrees("longitudeOfFirstGridPoint")
    east = keys.degrees("longitudeOfLastGridPoint")
    if keys.scan() & WESTWARD:
        west, east = east, west
    width = east - west if east >= west else (east - west) % 360
    return {"west": round(west % 360, 9), "width": round(width, 9), "scan": keys.scan()}


def _latitudes(keys: _Keys) -> tuple[float, float]:
    first = keys.degrees("latitudeOfFirstGridPoint")
    last = keys.degrees("latitudeOfLastGridPoint")
    return min(first, last), max(first, last)


def _is_contrary(keys: _Keys) -> bool:
    """Whether the rows run north by the first and last points, and south by the scanning mode."""
    rise = keys.degrees("latitudeOfLastGridPoint") - keys.degrees("latitudeOfFirstGridPoint")
    return keys.integer("Nj") > 1 and (rise < 0 if keys.scan() & NORTHWARD else rise > 0)


def _columns(keys: _Keys) -> Parameters:
    found = {"ni": keys.integer("Ni")} | _longitudes(keys)
    if found["ni"] > 1 and found["width"] == 0:
        found["width"] = 360.0  # the first meridian is repeated as the last
    return found


def _regular_latlon(keys: _Keys) -> Parameters:
    south, north = _latitudes(keys)
    return _columns(keys) | {"nj": keys.integer("Nj"), "south": south, "north": north}


def _reduced_latlon(keys: _Keys) -> Parameters:
    south, north = _latitudes(keys)
    return _longitudes(keys) | {"pl": keys.row_lengths(), "south": south, "north": north}


def _gaussian_rows(keys: _Keys) -> Parameters:
    n = keys.integer("N")
    # Row j from the north pole lies within 2% of a row of colatitude (j + 3/4) / (2N + 1/2).
    top = round((90 - _latitudes(keys)[1]) / 180 * (2 * n + 0.5) - 0.75)
    rows = keys.integer("Nj")
    return {"n": n, "nj": rows, "top_row": 0 if rows == 2 * n else max(top, 0)}


def _regular_gaussian(keys: _Keys) -> Parameters:
    found = _gaussian_rows(keys) | _columns(keys)
    count = max(found["ni"], 1)
    if abs(found["width"] + 360 / count - 360) < 2e-3:  # whole circles, rounded in the header
        found["width"] = 360 - 360 / count
    return found


def _reduced_gaussian(keys: _Keys) -> Parameters:
    found = _gaussian_rows(keys) | _longitudes(keys)
    lengths = keys.row_lengths()
    around = found["width"] >= _WHOLE_CIRCLE or not found["width"]  # or back at its first meridian
    if around and sum(lengths) == keys.integer("numberOfDataPoints"):
        found["width"] = 360.0
    rows = found["top_row"] + np.arange(len(lengths))
    octahedral = (20 + 4 * np.minimum(rows, 2 * found["n"] - 1 - rows)).tolist()
    from_north = lengths[::-1] if found["scan"] & NORTHWARD else lengths
    return found | ({"octahedral": True} if from_north == octahedral else {"pl": lengths})


def _rotation(keys: _Keys) -> Parameters:
    pole = [keys.degrees("latitudeOfSouthernPole"), keys.longitude("longitudeOfSouthernPole")]
    return {"south_pole": pole, "rotation": keys.degrees("angleOfRotation")}


def _plane(keys: _Keys, projection: Parameters, dx: str, dy: str) -> Parameters:
    if keys.integer("earthIsOblate"):
        earth = {
            "a": keys.number("earthMajorAxisInMetres"),
            "b": keys.number("earthMinorAxisInMetres"),
        }
    else:
        earth = {"R": keys.number("radius")}
    across, along = ("Nx", "Ny") if keys.has("Nx") else ("Ni", "Nj")
    return {
        "projection": projection | earth,
        "ni": keys.integer(across),
        "nj": keys.integer(along),
        "dx": keys.number(dx),
        "dy": keys.number(dy),
        "scan": keys.scan(),
    }


def _first_point(keys: _Keys) -> Parameters:
    latitude = keys.degrees("latitudeOfFirstGridPoint")
    return {"first": [latitude, keys.longitude("longitudeOfFirstGridPoint")]}


def _conic(keys: _Keys, name: str) -> Parameters:
    first, second = keys.degrees("Latin1"), keys.degrees("Latin2")
    projection = {"proj": name, "lon_0": keys.longitude("LoV"), "lat_1": first, "lat_2": second}
    dx, dy = ("DxInMetres", "DyInMetres") if keys.has("DxInMetres") else ("Dx", "Dy")
    found = _plane(keys, projection | {"lat_0": first}, dx, dy) | _first_point(keys)
    if dx == "Dx":  # millimetres
        found |= {"dx": found["dx"] / 1000, "dy": found["dy"] / 1000}
    return found


def _polar_stereographic(keys: _Keys) -> Parameters:
    sign = -1 if keys.integer("projectionCentreFlag") & _SOUTH_POLE_ON_PLANE else 1
    projection = {
        "proj": "stere",
        "lat_0": sign * 90.0,
        "lat_ts": sign * abs(keys.degrees("LaD")),
        "lon_0": keys.longitude("orientationOfTheGrid"),
    }
    return _plane(keys, projection, "DxInMetres", "DyInMetres") | _first_point(keys)


def _mercator(keys: _Keys) -> Parameters:
    # Centred on the grid, so that the projection's seam lies outside it.
    edges = _longitudes(keys)
    centre = round((edges["west"] + edges["width"] / 2) % 360, 9)
    projection = {"proj": "merc", "lat_ts": keys.degrees("LaD"), "lon_0": centre}
    return _plane(keys, projection, "DiInMetres", "DjInMetres") | _first_point(keys)


def _azimuthal_equal_area(keys: _Keys) -> Parameters:
    projection = {
        "proj": "laea",
        "lat_0": keys.degrees("standardParallel"),
        "lon_0": keys.longitude("centralLongitude"),
    }
    steps = "xDirectionGridLengthInMetres", "yDirectionGridLengthInMetres"
    return _plane(keys, projection, *steps) | _first_point(keys)


def _transverse_mercator(keys: _Keys) -> Parameters:
    meridian = keys.degrees("longitudeOfReferencePoint")
    if meridian < -360:  # GDAL has written this in two's complement
        meridian = -_SIGN_BIT_DEGREES - meridian
    projection = {
        "proj": "tmerc",
        "lat_0": keys.degrees("latitudeOfReferencePoint"),
        "lon_0": round(meridian % 360, 9),
        "k_0": round(keys.number("scaleFactorAtReferencePoint"), 7),  # a float32
        "x_0": keys.number("XRInMetres"),
        "y_0": keys.number("YRInMetres"),
    }
    origin = [keys.integer("X1") / 100, keys.integer("Y1") / 100]
    return _plane(keys, projection, "DiInMetres", "DjInMetres") | {"origin": origin}


def _unstructured(keys: _Keys) -> Parameters:
    return {
        "uuid": keys.text("uuidOfHGrid"),
        "number": keys.integer("numberOfGridUsed"),
        "position": keys.integer("numberOfGridInReference"),
    }


_READERS = {
    "healpix": _healpix,
    "regular_ll": _regular_latlon,
    "ll": _regular_latlon,
    "reduced_ll": _reduced_latlon,
    "regular_gg": _regular_gaussian,
    "gg": _regular_gaussian,
    "reduced_gg": _reduced_gaussian,
    "lambert": lambda keys: _conic(keys, "lcc"),
    "lambert_lam": lambda keys: _conic(keys, "lcc"),
    "albers": lambda keys: _conic(keys, "aea"),
    "polar_stereographic": _polar_stereographic,
    "mercator": _mercator,
    "lambert_azimuthal_equal_area": _azimuthal_equal_area,
    "transverse_mercator": _transverse_mercator,
    "unstructured_grid": _unstructured,
}
