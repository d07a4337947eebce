"""The right values: each whole field decoded by ecCodes, and cut by brute force."""

import math
from functools import lru_cache
from typing import Any

import eccodes
import numpy as np
import shapely
from numpy.typing import NDArray

from checks.promises.record import digest_values

Floats = NDArray[np.float64]
EARTH_RADIUS = 6_371_229.0


class Oracle:
    def __init__(self) -> None:
        self._decoded = lru_cache(8192)(self._decode)
        self._decoded_large = lru_cache(16)(self._decode)
        self._grids: dict[str, tuple[Floats, Floats]] = {}
        self._areas: dict[str, Floats] = {}

    def digests(
        self, messages: list[bytes], feature: dict[str, Any], reduce: str | None = None
    ) -> list[int]:
        return [digest_values(cut) for _, cut in self.cuts(messages, feature, reduce)]

    def cuts(
        self, messages: list[bytes], feature: dict[str, Any], reduce: str | None = None
    ) -> list[tuple[str, Floats]]:
        """Each message's grid, and its values at the feature or their reduction."""
        fields = [(self._decoded_large if len(m) >> 20 else self._decoded)(m) for m in messages]
        cells = {grid: _select(*self._grids[grid], feature) for grid in {g for g, _ in fields}}
        cuts = [(grid, values[cells[grid]]) for grid, values in fields]
        if reduce:
            cuts = [(g, _reduce(cut, self._areas[g][cells[g]], reduce)) for g, cut in cuts]
        return cuts

    def grid(self, message: bytes) -> str:
        return self._decoded(message)[0]

    def _decode(self, message: bytes) -> tuple[str, Floats]:
        handle = eccodes.codes_new_from_message(message)
        grid = eccodes.codes_get(handle, "md5GridSection")
        if grid not in self._grids:
            self._grids[grid] = (
                eccodes.codes_get_array(handle, "latitudes"),
                eccodes.codes_get_array(handle, "longitudes") % 360,
            )
            self._areas[grid] = _cell_areas(handle, self._grids[grid][0])
        values = eccodes.codes_get_values(handle)
        if eccodes.codes_get(handle, "bitmapPresent"):
            values[eccodes.codes_get_array(handle, "bitmap") == 0] = np.nan
        eccodes.codes_release(handle)
        return grid, values


def _cell_areas(handle: int, latitude: Floats) -> Floats:
    """In square metres, rounded to float32. The workload's other grid is regular and global."""
    if eccodes.codes_get(handle, "gridType") == "healpix":
        shares = np.ones_like(latitude)
    else:
        shares = np.cos(np.radians(latitude))
    areas = 4 * np.pi * EARTH_RADIUS**2 * shares / shares.sum()
    return areas.astype(np.float32).astype(np.float64)


def _reduce(values: Floats, areas: Floats, word: str) -> Floats:
    present = ~np.isnan(values)
    if not present.any():
        return np.array([np.nan])
    values, areas = values[present], areas[present]
    total = math.fsum(values * areas)
    results = {
        "area-mean": total / math.fsum(areas),
        "area-sum": total,
        "area-min": values.min(),
        "area-max": values.max(),
    }
    return np.array([results[word]])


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
