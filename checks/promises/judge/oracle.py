"""The right values: each whole field decoded by ecCodes, and cut by brute force."""

from functools import lru_cache
from typing import Any

import eccodes
import numpy as np
import shapely
from numpy.typing import NDArray

from checks.promises.record import digest_values

Floats = NDArray[np.float64]


class Oracle:
    def __init__(self) -> None:
        self._decoded = lru_cache(8192)(self._decode)
        self._grids: dict[str, tuple[Floats, Floats]] = {}

    def digests(self, messages: list[bytes], feature: dict[str, Any]) -> list[int]:
        fields = [self._decoded(message) for message in messages]
        cells = {grid: _select(*self._grids[grid], feature) for grid in {g for g, _ in fields}}
        return [digest_values(values[cells[grid]]) for grid, values in fields]

    def _decode(self, message: bytes) -> tuple[str, Floats]:
        handle = eccodes.codes_new_from_message(message)
        grid = eccodes.codes_get(handle, "md5GridSection")
        if grid not in self._grids:
            self._grids[grid] = (
                eccodes.codes_get_array(handle, "latitudes"),
                eccodes.codes_get_array(handle, "longitudes") % 360,
            )
        values = eccodes.codes_get_values(handle)
        if eccodes.codes_get(handle, "bitmapPresent"):
            values[eccodes.codes_get_array(handle, "bitmap") == 0] = np.nan
        eccodes.codes_release(handle)
        return grid, values


def _select(latitude: Floats, longitude: Floats, feature: dict[str, Any]) -> NDArray[np.intp]:
    """The workload's areas never cross the meridian."""
    if feature["type"] == "timeseries":
        nearness = _unit(*np.transpose(feature["points"])) @ _unit(latitude, longitude).T
        return nearness.argmax(axis=1)
    if feature["type"] == "boundingbox":
        area = shapely.box(*feature["points"][0], *feature["points"][1])
    else:
        area = shapely.Polygon(feature["shape"])
    return np.flatnonzero(shapely.intersects_xy(area, latitude, longitude))


def _unit(latitude: Floats, longitude: Floats) -> Floats:
    phi, lam = np.radians(latitude), np.radians(longitude)
    return np.stack([np.cos(phi) * np.cos(lam), np.cos(phi) * np.sin(lam), np.sin(phi)], axis=1)
