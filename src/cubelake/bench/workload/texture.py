"""Pictures that are as rough as real fields at 5 km, from which the benchmark cuts its own.

journal/true-size-benchmark.md compares them with real ones. Only arithmetic that IEEE 754 defines
exactly is used besides the Fourier transform, so that every machine draws the same pictures.
"""

from functools import cache
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from cubelake.model.arrays import Floats

Texture = Literal["smooth", "rain", "noisy"]
SIDE = 1024
BITS = 24
SPAN = 3 << (BITS - 2)  # No value of a picture is larger, and a field's least is 0.
LONGEST_WAVE = 256  # cells


@cache
def picture(texture: Texture) -> NDArray[np.int32]:
    """A square that repeats at its edges, laid out two by two so that no window has to wrap."""
    rng = np.random.default_rng(0)
    # Real fields are calm in some places and rough in others, such as over sea and mountains.
    roughness = 1 + _waves(rng, steeper=True) / 8
    for _ in range(3):
        roughness *= roughness
    weather = _waves(rng, steeper=False) * roughness
    if texture == "rain":
        share = 0.05 * weather
    elif texture == "noisy":
        share = 0.1 + 0.004 * weather + 0.8 * rng.random(weather.shape)
    else:
        share = 0.5 + 0.03 * weather
    return np.tile((share.clip(0, 1) * SPAN).astype(np.int32), (2, 2))


@cache
def land() -> NDArray[np.bool_]:
    """Three cells in ten, in continents and islands."""
    height = _waves(np.random.default_rng(1), steeper=True)
    return np.asarray(height > np.quantile(height, 0.7))


def _waves(rng: np.random.Generator, *, steeper: bool) -> Floats:
    """Noise of unit variance whose amplitude falls with the wavenumber to the power 1.75 or 2.5."""
    squared = np.square(np.fft.fftfreq(SIDE))[:, None] + np.square(np.fft.rfftfreq(SIDE))
    wavenumber = np.sqrt(squared + 1 / LONGEST_WAVE**2)
    root = np.sqrt(wavenumber)
    falling = wavenumber * root * (wavenumber if steeper else np.sqrt(root))
    damped = falling * (1 + 3 * squared)  # A model smooths the shortest waves.
    waves = np.fft.irfft2(np.fft.rfft2(rng.random((SIDE, SIDE)) - 0.5) / damped)
    waves -= waves.mean()
    return waves / waves.std()
