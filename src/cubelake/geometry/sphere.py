"""Positions and distances on the unit sphere. Angles are degrees."""

import numpy as np

from cubelake.model.arrays import Floats

EARTH_RADIUS = 6_371_229.0  # metres: the sphere that GRIB2 usually assumes
KILOMETRES_PER_DEGREE = float(np.radians(EARTH_RADIUS / 1000))
_HALF_RADIAN = np.pi / 360


def haversine(angle: Floats) -> Floats:
    half = np.sin(angle * _HALF_RADIAN)
    return half * half


def separation(lat_a: Floats, lon_a: Floats, lat_b: Floats, lon_b: Floats) -> Floats:
    """The haversine of the great-circle distance, which grows with the distance."""
    narrowing = np.cos(np.radians(lat_a)) * np.cos(np.radians(lat_b))
    return haversine(lat_a - lat_b) + narrowing * haversine(lon_a - lon_b)


def degrees_apart(lat_a: Floats, lon_a: Floats, lat_b: Floats, lon_b: Floats) -> Floats:
    """Along the great circle."""
    return np.degrees(2 * np.arcsin(np.sqrt(separation(lat_a, lon_a, lat_b, lon_b).clip(0, 1))))


def to_vectors(latitude: Floats, longitude: Floats) -> Floats:
    phi, lam = np.radians(latitude), np.radians(longitude)
    radius = np.cos(phi)
    return np.stack([radius * np.cos(lam), radius * np.sin(lam), np.sin(phi)], axis=-1)


def to_degrees(vectors: Floats) -> tuple[Floats, Floats]:
    x, y, z = vectors.T
    return np.degrees(np.arctan2(z, np.hypot(x, y))), np.degrees(np.arctan2(y, x))


def tidy(degrees: Floats) -> Floats:
    """Without the noise of arithmetic, so that three steps of 0.1 read 0.3."""
    return np.rint(degrees * 1e12) / 1e12 + 0.0


def fold(longitude: Floats) -> Floats:
    """Tidy, and in [0, 360)."""
    return np.rint(longitude * 1e12) % 360e12 / 1e12


def running_on(longitude: Floats, west: float) -> Floats:
    """Negative west of Greenwich, if they cross it. Around the globe they start at `west`."""
    known = np.unique(longitude[np.isfinite(longitude)])
    if len(known) < 2:
        return longitude
    gaps = np.diff(known, prepend=known[-1] - 360)
    first = known.searchsorted(west % 360 - 1e-9) % len(known)
    # A step such as 0.7 degrees goes around the globe too, and leaves a short last gap.
    if 2 * gaps[first] <= gaps.max() and gaps.max() > 1.5 * np.median(gaps):
        first = gaps.argmax()
    return (
        np.where(longitude >= known[first], tidy(longitude - 360), longitude)
        if first
        else longitude
    )
