"""One smooth field on every kind of grid, so that any place has a known value."""

from datetime import datetime, timedelta
from functools import cache

import eccodes
import numpy as np

from cubelake.grib.synthetic import climate_field
from tests import gribs
from tests.geometry.grids import CONE, METRES, POLE, first, last

DAYS = [datetime(1990, 1, 1) + timedelta(day) for day in range(730)]
BOX = {"area": "56/-8/44/12"}
REGULAR = {"Ni": 180, "Nj": 91} | first(90, 0) | last(-90, 358)
REGULAR |= {"iDirectionIncrementInDegrees": 2, "jDirectionIncrementInDegrees": 2}
ROTATED = {"Ni": 61, "Nj": 61, "scanningMode": 64} | first(-30, -30) | last(30, 30) | POLE
ROTATED |= {"iDirectionIncrementInDegrees": 1, "jDirectionIncrementInDegrees": 1}
LAMBERT = {"gridDefinitionTemplateNumber": 30, "Nx": 60, "Ny": 50, "scanningMode": 64}
LAMBERT |= first(36, 345) | METRES | CONE | {"numberOfDataPoints": 3000}
# The `expver` of each, its sample and its keys.
GRIDS = {
    "regular": ("0001", "regular_ll", REGULAR | {"numberOfDataPoints": 180 * 91}),
    "gaussian": ("0002", "regular_gg", {}),
    "reduced": ("0003", "reduced_gg", {}),
    "rotated": ("0004", "rotated_ll", ROTATED | {"numberOfDataPoints": 61 * 61}),
    "lambert": ("0005", "regular_ll", LAMBERT),
    "healpix": ("0006", "healpix_nested", {"Nside": 32, "numberOfDataPoints": 12288}),
}
_TURNS = np.arange(12_000) + 0.5
SPIRAL = np.c_[np.degrees(np.arcsin(_TURNS / 6000 - 1)), _TURNS * 137.50776405 % 360]
EVERY = [*GRIDS, "unstructured"]


def smooth(latitude, longitude):
    north, east = np.radians(latitude), np.radians(longitude)
    return 280 + 20 * np.sin(north) + 10 * np.cos(north) * np.sin(east)


def centres(message):
    handle = eccodes.codes_new_from_message(bytes(message))
    try:
        return [eccodes.codes_get_array(handle, key) for key in ("latitudes", "longitudes")]
    finally:
        eccodes.codes_release(handle)


@cache
def field(name, param=167, step=0, of=smooth, edition=2, expver=None):
    if name == "unstructured":
        keys = {"gridDefinitionTemplateNumber": 101, "numberOfDataPoints": len(SPIRAL)}
        keys |= {"expver": "0007", "paramId": param, "step": step}
        values = of(*SPIRAL.T) + step
        return gribs.message(keys, values=values, bits=24)
    own, grid, keys = GRIDS[name]
    keys = {k: v for k, v in keys.items() if edition == 2 or k != "numberOfDataPoints"}
    keys |= {"expver": expver or own, "paramId": param, "step": step}
    size = keys.get("numberOfDataPoints") or (16380 if name == "regular" else None)
    blank = gribs.message(keys, grid=grid, edition=edition, values=size and np.arange(size))
    values = of(*centres(blank)) + step
    return gribs.message(keys, grid=grid, edition=edition, values=values, bits=24)


def request(name, **more):
    expver = GRIDS[name][0] if name in GRIDS else "0007"
    return {"class": "od", "expver": expver, "param": "167", "step": "0/6", **more}


def northerly(latitude, longitude):
    """From 350 through 0 to 10 degrees, across Greenwich."""
    return (10 * np.sin(np.radians(10 * longitude))) % 360


def stripes(latitude, longitude):
    return np.where(longitude % 4 < 1, 1.0, 7.0)


def sea(latitude, longitude):
    return np.where((longitude > 3) & (longitude < 180), np.nan, smooth(latitude, longitude))


@cache
def daily(model, param, day):
    nside = 8 if model == "icon" else 4
    return climate_field(model, param, DAYS[day], nside=nside)


def load(lake, folder):
    lake.ingest([field(name, step=step) for name in GRIDS for step in (0, 6)])
    fields = [field("unstructured", step=step) for step in (0, 6)]
    rows = np.c_[SPIRAL, np.full(len(SPIRAL), 4 * np.pi * 6_371_229**2 / len(SPIRAL))]
    np.savetxt(folder / "grid.csv", rows, delimiter=",", header="lat,lon,area", comments="")
    lake.ingest(fields, grid=folder / "grid.csv")
    kinds = {260260: northerly, 260015: stripes, 34: sea}  # 10wdir, ptype, sst
    lake.ingest([field("regular", param, of=of, expver="0010") for param, of in kinds.items()])
    lake.ingest([field(name, edition=1, expver=own) for name, own in GRIB1.items()])


GRIB1 = {"regular": "0011", "reduced": "0012"}
