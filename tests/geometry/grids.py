"""Small GRIB grids of every kind, with coordinates that owe nothing to cubelake."""

from functools import cache
from typing import NamedTuple

import eccodes
import numpy as np

from cubelake.geometry import parse_feature, select
from cubelake.geometry.header import grid_parameters
from cubelake.model.field import GridSpec

WORLD = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}


class Case(NamedTuple):
    spec: GridSpec
    latitude: np.ndarray
    longitude: np.ndarray

    def select(self, raw):
        return select(self.spec, parse_feature(raw)[0])

    def distances(self, latitude, longitude):
        """Degrees of arc to every cell, by Vincenty's formula."""
        a, b = np.radians(latitude), np.radians(self.latitude)
        turn = np.radians(self.longitude - longitude)
        north = np.cos(a) * np.sin(b) - np.sin(a) * np.cos(b) * np.cos(turn)
        along = np.sin(a) * np.sin(b) + np.cos(a) * np.cos(b) * np.cos(turn)
        return np.degrees(np.arctan2(np.hypot(np.cos(b) * np.sin(turn), north), along))


def build(sample, size=None, placed=True, **keys):
    handle = eccodes.codes_grib_new_from_samples(sample)
    for key, value in keys.items():
        setter = eccodes.codes_set_array if isinstance(value, list) else eccodes.codes_set
        setter(handle, key, value)
    if size is not None:
        if eccodes.codes_get(handle, "edition") == 2:
            eccodes.codes_set(handle, "numberOfDataPoints", size)
        eccodes.codes_set_values(handle, np.arange(size, dtype=float))
    kind = eccodes.codes_get(handle, "gridType")
    parameters = grid_parameters(kind, handle)
    cells = 0 if kind == "sh" else eccodes.codes_get(handle, "numberOfDataPoints")
    spec = GridSpec(f"{kind}-{hash(repr(parameters)):x}", kind, cells, parameters)
    names = ("latitudes", "longitudes")
    coordinates = [eccodes.codes_get_array(handle, name) if placed else None for name in names]
    eccodes.codes_release(handle)
    return Case(spec, *coordinates)


def first(latitude, longitude):
    return {
        "latitudeOfFirstGridPointInDegrees": float(latitude),
        "longitudeOfFirstGridPointInDegrees": float(longitude),
    }


def last(latitude, longitude):
    return {
        "latitudeOfLastGridPointInDegrees": float(latitude),
        "longitudeOfLastGridPointInDegrees": float(longitude),
    }


def latlon(south, north, west, east, di, dj=None, mode=0, sample="GRIB2", **keys):
    dj = dj or di
    ni, nj = round((east - west) / di) + 1, round((north - south) / dj) + 1
    x = (east, west) if mode & 128 else (west, east)
    y = (south, north) if mode & 64 else (north, south)
    keys |= {"iDirectionIncrementInDegrees": float(di), "jDirectionIncrementInDegrees": float(dj)}
    keys |= first(y[0], x[0]) | last(y[1], x[1])
    return build(sample, ni * nj, Ni=ni, Nj=nj, scanningMode=mode, **keys)


def healpix(nside, order):
    keys = {"Nside": nside, "orderingConvention": order, "longitudeOfFirstGridPointInDegrees": 45}
    return build("GRIB2", 12 * nside**2, gridType="healpix", **keys)


def octahedral(n, top=0, rows=None, west=0, east=None):
    rows = rows or 2 * n
    latitudes = list(eccodes.codes_get_gaussian_latitudes(n))[top : top + rows]
    pl = [20 + 4 * min(j, 2 * n - 1 - j) for j in range(top, top + rows)]
    east = 360 - 360 / max(pl) if east is None else east
    size = sum(east * count // 360 + (-west * count // 360) + 1 for count in pl)
    size = sum(pl) if rows == 2 * n else int(size)
    keys = first(latitudes[0], west) | last(latitudes[-1], east)
    return build("reduced_gg_pl_32_grib2", size, N=n, Nj=rows, pl=pl, **keys)


def reduced_latlon(pl, south, north, west, east):
    keys = first(north, west) | last(south, east)
    keys["jDirectionIncrementInDegrees"] = (north - south) / (len(pl) - 1)
    return build("reduced_ll_sfc_grib2", sum(pl), Nj=len(pl), pl=pl, **keys)


def plane(template, start, mode=64, **keys):
    keys = {"Nx": 30, "Ny": 20, "scanningMode": mode} | first(*start) | keys
    return build("GRIB2", 600, gridDefinitionTemplateNumber=template, **keys)


METRES = {"DxInMetres": 90_000, "DyInMetres": 60_000}
CONE = {"LoVInDegrees": 5, "LaDInDegrees": 45, "Latin1InDegrees": 40, "Latin2InDegrees": 50}
POLE = {"latitudeOfSouthernPoleInDegrees": -40, "longitudeOfSouthernPoleInDegrees": 10}


def mercator():
    keys = {"Ni": 30, "Nj": 20, "LaDInDegrees": 20, "DiInMetres": 90_000, "DjInMetres": 90_000}
    keys |= first(10, 170) | last(25.6, 195) | {"scanningMode": 64}
    return build("GRIB2", 600, gridDefinitionTemplateNumber=10, **keys)


GLOBAL = {
    "healpix-nested": lambda: healpix(8, "nested"),
    "healpix-nested-1": lambda: healpix(1, "nested"),
    "healpix-ring": lambda: healpix(8, "ring"),
    "healpix-ring-odd": lambda: healpix(5, "ring"),
    "latlon": lambda: latlon(-90, 90, 0, 355, 5),
    "latlon-from-180": lambda: latlon(-90, 90, -180, 175, 5),
    "latlon-repeated-meridian": lambda: latlon(-90, 90, 0, 360, 10, sample="GRIB1"),
    "latlon-wide-cells": lambda: latlon(-89.5, 89.5, 0, 300, 60, 1),
    "gaussian": lambda: build("regular_gg_sfc_grib2"),
    "reduced-gaussian": lambda: build("reduced_gg_pl_32_grib1"),
    "octahedral": lambda: octahedral(16),
    "reduced-latlon": lambda: reduced_latlon([2, 6, 14, 24, 14, 0, 3], -90, 90, 0, 345),
    "reduced-rotated": lambda: build("reduced_rotated_gg_pl_32_grib2", **POLE),
}
REGIONAL = {
    "over-greenwich": lambda: latlon(35, 60, -12, 20, 0.4, 0.5, mode=64),
    "over-date-line": lambda: latlon(-30, 10, 160, 200, 2, mode=128),
    "one-row": lambda: latlon(10, 10, 0, 20, 2),
    "octahedral-part": lambda: octahedral(32, 8, 14, -20, 40),
    "wave": lambda: reduced_latlon([0, 6, 14, 24, 0, 0, 0], -90, 90, 0, 345),
    "reduced-latlon-part": lambda: reduced_latlon([5, 7, 9, 11], 0, 30, 10, 50),
    "rotated": lambda: latlon(-10, 12, -15, 11, 1, sample="rotated_ll_sfc_grib2", **POLE),
    "lambert": lambda: plane(30, (38, 350), **METRES, **CONE),
    "polar": lambda: plane(20, (77, 200), LaDInDegrees=60, orientationOfTheGrid=255e6, **METRES),
    "mercator": mercator,
    "equal-area": lambda: build(
        "GRIB2",
        600,
        gridDefinitionTemplateNumber=140,
        numberOfPointsAlongXAxis=30,
        numberOfPointsAlongYAxis=20,
        standardParallelInDegrees=52,
        centralLongitudeInDegrees=10,
        xDirectionGridLengthInMillimetres=50_000_000,
        yDirectionGridLengthInMillimetres=50_000_000,
        scanningMode=64,
        **first(45, 2),
    ),
}
EVERY = GLOBAL | REGIONAL


@cache
def case(name):
    return EVERY[name]()


@cache
def placed(name):
    """With cubelake's own coordinates, since ecCodes rounds those of rotated grids to float32."""
    cells = case(name).select(WORLD)
    return Case(case(name).spec, cells.latitude, cells.longitude)
