"""Made-up but plausible values on nested HEALPix: climate, seasons, warming and weather."""

import math
from datetime import datetime
from functools import lru_cache
from random import Random
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cubelake.grib.codes import library, new_message

Floats = NDArray[np.float32]

WARMING_PER_CENTURY = {"icon": 3.4, "ifs-nemo": 2.7, "ifs-fesom": 3.0}  # K, global mean

_FINEST_PATTERN = 256  # finer grids repeat each of its cells, then add their own noise
_WAVES = 6
_NOISE_POOL = 1 << 20


class _Patterns(NamedTuple):
    sine: Floats  # of latitude
    polar: Floats  # sine squared
    land: Floats  # 0 at sea to 1 inland
    cos_longitude: Floats
    sin_longitude: Floats
    waves: Floats  # [2 * _WAVES, cells]


def values(
    model: str, param: str, when: datetime, nside: int, level: float, series: str
) -> NDArray[np.float64]:
    """`series` is any text: each one has its own weather."""
    at = _patterns(min(nside, _FINEST_PATTERN))
    days = (when.replace(tzinfo=None) - datetime(1990, 1, 1)).total_seconds() / 86400
    winter = math.cos(2 * math.pi * (days - 20) / 365.2425)  # 1 in the northern winter
    storms = _storms(at, days, series + param)
    noise = _noise(12 * nside**2, Random(f"{series}{param}{days}"))

    def detailed(field: NDArray[np.floating], roughness: float) -> NDArray[np.float64]:
        rough = noise * roughness
        rough.reshape(len(field), -1)[:] += field[:, None]
        return rough

    if param == "avg_tprate":
        wetness = storms + 1.3 * np.exp(-40 * (at.sine + 0.1 * winter) ** 2) - 0.4 * at.land
        return np.maximum(detailed(wetness, 0.12), 0) ** 2 * 5e-5
    if param == "tcc":
        return np.clip(detailed(50 + 30 * storms + 20 * at.polar, 2.0), 0, 100)
    if param == "msl":
        belts = 1800 * at.polar * (1 - 1.5 * at.polar) + 500 * winter * at.sine * at.land
        return detailed(101200 + belts + storms * (200 + 1100 * at.polar), 15.0)
    if param in ("10u", "10v"):
        westerlies = 36 * at.polar * (1 - at.polar) - 5 if param == "10u" else -2 * at.sine
        return detailed((westerlies + 4 * storms) * (1 - 0.5 * at.land), 0.07)

    warming = WARMING_PER_CENTURY[model] * days / 36524
    sun = 2 * math.pi * (days - 14 / 24)  # warmest at 14:00 local time
    daytime = math.cos(sun) * at.cos_longitude - math.sin(sun) * at.sin_longitude
    daily_range = {"skt": 7, "2t": 4, "2d": 1}.get(param, 0)
    kelvin = (299.5 + 0.7 * warming) + at.polar * (0.9 * warming - 35 + 4 * storms) + storms
    kelvin += at.land * (daily_range * daytime - 9 * winter * at.sine) - 7 * winter * at.sine
    if param == "2d":
        kelvin -= 3 + 5 * at.land
    if param == "t":
        kelvin *= (max(level, 200) / 1013) ** 0.19  # the standard atmosphere, up to the tropopause
    return detailed(kelvin, 0.12)


def _storms(at: _Patterns, days: float, series: str) -> Floats:
    """Travelling waves of about unit variance, so neighbours in space and time are alike."""
    weights = [
        (0.8 + 0.4 * math.sin(swell * days + phase)) * part(speed * days + phase)
        for speed, phase, swell in _wave_motions(series)
        for part in (math.cos, math.sin)
    ]
    return np.einsum("w,wc->c", np.array(weights, np.float32), at.waves)  # BLAS would use threads


@lru_cache(maxsize=1024)
def _wave_motions(series: str) -> list[tuple[float, float, float]]:
    draw = Random(series).uniform
    return [(draw(0.2, 1.3), draw(0, 2 * math.pi), draw(0.01, 0.1)) for _ in range(_WAVES)]


def _noise(cells: int, random: Random) -> NDArray[np.float64]:
    """Stretches of one pool, because drawing afresh would cost more than all the rest."""
    pool, stretch = _noise_pool(), min(cells, _NOISE_POOL // 2)
    starts = [random.randrange(_NOISE_POOL - stretch) for _ in range(-(-cells // stretch))]
    return np.concatenate([pool[start : start + stretch] for start in starts])[:cells]


@lru_cache(maxsize=1)
def _noise_pool() -> NDArray[np.float64]:
    return np.random.default_rng(0).standard_normal(_NOISE_POOL)


@lru_cache(maxsize=4)
def _patterns(nside: int) -> _Patterns:
    sine, longitude = _cell_centres(nside)
    latitude, cosine = np.arcsin(sine), np.sqrt(1 - sine**2)
    continents = np.sin(2 * longitude + 1) * np.cos(3 * latitude) + np.sin(3 * longitude + latitude)
    waves = [
        part((3 + 2 * wave) * longitude + wave * latitude)
        * np.sin((4 + 3 * wave) * latitude + wave)
        * np.sqrt(cosine)
        for wave in range(_WAVES)
        for part in (np.cos, np.sin)
    ]
    land = 0.5 + 0.5 * np.tanh(2 * continents * cosine - 0.5)
    fields = sine, sine**2, land, np.cos(longitude), np.sin(longitude), waves
    return _Patterns(*(np.array(field, np.float32) for field in fields))


def _cell_centres(nside: int) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """The sine of each cell's latitude, and its longitude in radians."""
    with new_message() as handle:
        for key, value in healpix_keys(nside).items():
            handle.set(key, value)
        latitude = library().codes_get_double_array(handle.raw, "latitudes")
        longitude = library().codes_get_double_array(handle.raw, "longitudes")
    return np.sin(np.radians(latitude)), np.radians(longitude)


def healpix_keys(nside: int) -> dict[str, int | str]:
    return {
        "gridType": "healpix",
        "Nside": nside,
        "orderingConvention": "nested",
        "longitudeOfFirstGridPointInDegrees": 45,
        "numberOfDataPoints": 12 * nside**2,
        "numberOfValues": 12 * nside**2,
    }
