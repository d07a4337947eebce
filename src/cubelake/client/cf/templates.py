"""The grids that GRIB describes by a few keys. Each function returns None unless its grid fits."""

import math

import numpy as np
from numpy.typing import NDArray

from cubelake.geometry.grids.healpix import healpix_grid
from cubelake.geometry.sphere import degrees_apart
from cubelake.model.arrays import Floats

GridKeys = dict[str, int | float | str]

SAME_PLACE = 1e-4  # degrees. Files round a grid's coordinates, often to float32.
_GRIBS_PRECISION = 1e-6
_FINEST_GAUSSIAN = 4000


def rectangle(latitudes: NDArray, longitudes: NDArray) -> GridKeys | None:
    """Evenly spaced meridians from west to east, and even or Gaussian parallels."""
    if min(len(latitudes), len(longitudes)) < 2 or np.abs(latitudes).max() > 90:
        return None
    north, east = _as_meant(latitudes), np.unwrap(_as_meant(longitudes), period=360)
    if not (0 < east[-1] - east[0] <= 360 and _are_even(east)):
        return None
    # A few Gaussian parallels are nearly even too.
    if not _are_even(north, _GRIBS_PRECISION) and (n := _gaussian_number(north)):
        rows: GridKeys = {"gridType": "regular_gg", "N": n}
    elif _are_even(north):
        rows = {"gridType": "regular_ll", "jDirectionIncrement": _spacing(north)}
    else:
        return None
    return rows | {
        "Ni": len(east),
        "Nj": len(north),
        "jScansPositively": int(north[0] < north[-1]),
        "latitudeOfFirstGridPoint": _microdegrees(north[0]),
        "latitudeOfLastGridPoint": _microdegrees(north[-1]),
        "longitudeOfFirstGridPoint": _microdegrees(east[0] % 360),
        "longitudeOfLastGridPoint": _microdegrees(east[-1] % 360),
        "iDirectionIncrement": _spacing(east),
    }


def rotated(latitudes: NDArray, longitudes: NDArray, mapping: dict) -> GridKeys | None:
    keys = rectangle(latitudes, longitudes)
    if not keys or keys["gridType"] != "regular_ll" or mapping.get("north_pole_grid_longitude"):
        return None
    north, east = (
        float(str(mapping[f"grid_north_pole_{own}"])) for own in ("latitude", "longitude")
    )
    return keys | {
        "gridType": "rotated_ll",
        "latitudeOfSouthernPole": _microdegrees(-north),
        "longitudeOfSouthernPole": _microdegrees((east + 180) % 360),
    }


def healpix(size: int, order: str) -> GridKeys | None:
    nside = math.isqrt(size // 12)
    order = "nested" if order.startswith("nest") else order
    if size != 12 * nside**2 or order not in ("ring", "nested" * (nside.bit_count() == 1)):
        return None
    keys: GridKeys = {"gridType": "healpix", "Nside": nside, "orderingConvention": order}
    return keys | {"longitudeOfFirstGridPointInDegrees": 45} if order else None


def healpix_at(latitude: Floats, longitude: Floats) -> GridKeys | None:
    for order in "nested", "ring":
        if keys := healpix(len(latitude), order):
            cells = healpix_grid(int(keys["Nside"]), order).at(np.arange(len(latitude)))
            apart = degrees_apart(cells.latitude, cells.longitude, latitude, longitude)
            if (apart < SAME_PLACE).all():
                return keys
    return None


def _as_meant(degrees: NDArray) -> Floats:
    """A float32 of 28.1 means 28.1."""
    return (degrees.astype(str) if degrees.dtype.itemsize == 4 else degrees).astype(np.float64)


def _are_even(degrees: Floats, within: float = SAME_PLACE) -> bool:
    even, spacing = np.linspace(degrees[0], degrees[-1], len(degrees), retstep=True)
    return bool(np.abs(degrees - even).max() < min(within, abs(spacing) / 10))


def _gaussian_number(latitudes: Floats) -> int:
    """N, if these are successive parallels of that Gaussian grid. Else 0."""
    from scipy.special import roots_legendre

    own = latitudes if latitudes[0] < latitudes[-1] else latitudes[::-1]
    if (spacing := np.diff(own).max()) < 90 / _FINEST_GAUSSIAN:
        return 0
    about = round(90 / spacing - 0.25)
    for n in filter(lambda n: 2 * n >= len(own), (about, about - 1, about + 1)):
        parallels = np.degrees(np.arcsin(roots_legendre(2 * n)[0]))
        some = parallels[np.abs(parallels - own[0]).argmin() :][: len(own)]
        if len(some) == len(own) and np.abs(some - own).max() < SAME_PLACE:
            return n
    return 0


def _spacing(degrees: Floats) -> int:
    return _microdegrees(abs(degrees[-1] - degrees[0]) / (len(degrees) - 1))


def _microdegrees(degrees: float) -> int:
    return round(degrees * 1e6)
