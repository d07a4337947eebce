"""Small GRIB messages made by ecCodes alone, on several grids and in several packings."""

import threading
from functools import cache

import eccodes
import numpy as np

from checks.promises.record import Key, date_text

PARAMS = (167, 151, 165)
EXTRA_PARAM = 166
PAIRS_GENERATION = 0  # holds the keys that are written twice, and no others
SHARED_KEYS = {
    "class": "d1",
    "dataset": "climate-dt",
    "activity": "scenariomip",
    "experiment": "ssp3-7.0",
    "model": "icon",
    "resolution": "standard",
    "type": "fc",
    "stream": "clte",
    "levtype": "sfc",
    "time": "0000",
}
SMALL_GRIDS = ("nested", "ring", "regular")
GRIDSPECS = {"h8-nested": "nested", "h8-ring": "ring"}  # as many cells, so easy to mistake
BULKY_GRID = "bulky"  # enough to fill socket buffers, so that a slow reader holds the lake up
MERGING_GRID = "merging"  # On a smaller one, headers are too much of a stripe for it to be copied.
LARGE_GRID = "large"  # over 8 MiB without a bitmap, from where the lake takes other paths
PACKINGS = (
    *["grid_ccsds"] * 4,
    *["grid_simple"] * 3,
    "grid_complex_spatial_differencing",
    "grid_ieee",
    "grid_jpeg",
)
MISSING = 9.0e20
_eccodes = threading.Lock()


def make_field(
    expver: str, key: Key, grid: str, packing: str, random: np.random.Generator
) -> bytes:
    """Noise on a wave, so no two fields agree. Some have a bitmap, and a few are constant."""
    if packing == "grid_jpeg" and grid != "regular":  # ecCodes needs rows for an image
        packing = "grid_ccsds"
    with _eccodes:
        template, cells = _template(expver, key.param, grid, packing)
        values = 280 + 20 * np.sin(np.arange(cells) / 40) + random.normal(size=cells)
        if packing in ("grid_simple", "grid_ccsds") and random.random() < 0.05:
            values[:] = values[0]
        handle = eccodes.codes_new_from_message(template)
        try:
            eccodes.codes_set(handle, "generation", key.generation)
            eccodes.codes_set(handle, "realization", key.realization)
            eccodes.codes_set(handle, "dataDate", int(date_text(key.day)))
            if packing != "grid_ieee":
                bits = 26 if grid == LARGE_GRID else int(random.choice([11, 16, 16, 22]))
                eccodes.codes_set(handle, "bitsPerValue", bits)
            if random.random() < 0.3:
                eccodes.codes_set(handle, "missingValue", MISSING)
                eccodes.codes_set(handle, "bitmapPresent", 1)
                values[random.random(cells) < 0.3] = MISSING
            eccodes.codes_set_values(handle, values)
            return eccodes.codes_get_message(handle)
        finally:
            eccodes.codes_release(handle)


def as_member(message: bytes, number: int) -> bytes:
    with _eccodes:
        handle = eccodes.codes_new_from_message(message)
        try:
            eccodes.codes_set(handle, "productDefinitionTemplateNumber", 1)
            eccodes.codes_set(handle, "perturbationNumber", number)
            return eccodes.codes_get_message(handle)
        finally:
            eccodes.codes_release(handle)


@cache
def _template(expver: str, param: int, grid: str, packing: str) -> tuple[bytes, int]:
    layout, cells = _layout(grid)
    settings = {
        "tablesVersion": 32,
        "productionStatusOfProcessedData": 12,
        "setLocalDefinition": 1,
        "grib2LocalSectionNumber": 1,
        "class": "d1",
        "dataset": "climate-dt",
        "activity": "ScenarioMIP",
        "experiment": "SSP3-7.0",
        "model": "ICON",
        "resolution": "standard",
        "type": "fc",
        "stream": "clte",
        "expver": expver,
        "dataTime": 0,
        "paramId": param,
    }
    handle = eccodes.codes_grib_new_from_samples("GRIB2")
    try:
        for name, value in (settings | layout).items():
            eccodes.codes_set(handle, name, value)
        eccodes.codes_set(handle, "bitsPerValue", 16)
        eccodes.codes_set_values(handle, np.arange(cells, dtype=float))
        eccodes.codes_set(handle, "packingType", packing)
        return eccodes.codes_get_message(handle), cells
    finally:
        eccodes.codes_release(handle)


def _layout(grid: str) -> tuple[dict[str, object], int]:
    if grid == "regular":  # without the poles, where a row of cells would be equally near
        return {
            "Ni": 36,
            "Nj": 18,
            "latitudeOfFirstGridPointInDegrees": 85,
            "latitudeOfLastGridPointInDegrees": -85,
            "longitudeOfFirstGridPointInDegrees": 0,
            "longitudeOfLastGridPointInDegrees": 350,
            "iDirectionIncrementInDegrees": 10,
            "jDirectionIncrementInDegrees": 10,
        }, 36 * 18
    nside = {MERGING_GRID: 16, BULKY_GRID: 64, LARGE_GRID: 512}.get(grid, 8)
    return {
        "gridType": "healpix",
        "Nside": nside,
        "orderingConvention": "ring" if grid == "ring" else "nested",
        "longitudeOfFirstGridPointInDegrees": 45,
        "numberOfDataPoints": 12 * nside**2,
    }, 12 * nside**2
