"""What a trajectory needs beyond the area that it sweeps on the map."""

import numpy as np

from cubelake.geometry.areas import TOLERANCE
from cubelake.geometry.arrays import owners
from cubelake.geometry.features import LAT, LON, OFF_MAP, ON_MAP, Trajectory
from cubelake.geometry.limits import A_POINT, MAX_VERTICES, check_limit
from cubelake.model.arrays import Flags, Floats, ramps

_SAMPLES_PER_CELL = 4


def sample_path(feature: Trajectory, spacing: float) -> Floats:
    """Points along the path, close enough together to visit each cell that it passes through."""
    starts, ends = (points[:, ON_MAP] for points in feature.segments())
    lengths = np.hypot(*(ends - starts).T) * _SAMPLES_PER_CELL / max(spacing, 1e-6)
    counts = np.ceil(lengths).astype(np.int64) + 2
    check_limit(int(counts.sum()), MAX_VERTICES, "quarter cells along its path", A_POINT)
    leg = owners(counts)
    share = ramps(counts) / (counts[leg] - 1)
    return starts[leg] + (ends - starts)[leg] * share[:, None]


def on_path(
    feature: Trajectory,
    latitude: Floats,
    longitude: Floats,
    *,
    levelist: float | None = None,
    step: float | None = None,
) -> Flags:
    """Which of the selected cells the trajectory sweeps at this level and step.

    An axis that the path lacks, or that is not given, rules nothing out.
    """
    given = {"levelist": levelist, "step": step}
    further = [i for i, axis in enumerate(feature.axes) if given.get(axis) is not None]
    if not further or feature.inflation is None:
        return np.ones(len(latitude), dtype=bool)
    columns = [LAT, LON, *further]
    place = np.array([given[feature.axes[i]] for i in further])
    half = np.array(feature.inflation)[columns] + 4 * TOLERANCE
    starts, ends = (points[:, columns] for points in feature.segments())
    lows, highs = np.minimum(starts, ends) - half, np.maximum(starts, ends) + half
    reaching = ((lows[:, OFF_MAP] <= place) & (place <= highs[:, OFF_MAP])).all(axis=1)

    swept = _within_ball if feature.inflate == "round" else _within_cube
    held = np.zeros(len(latitude), dtype=bool)
    for leg in np.flatnonzero(reaching):
        near = np.flatnonzero((lows[leg, LAT] <= latitude) & (latitude <= highs[leg, LAT]))
        west = lows[leg, LON]
        cells = np.empty((len(near), len(columns)))
        cells[:, LAT], cells[:, OFF_MAP] = latitude[near], place
        cells[:, LON] = west + (longitude[near] - west) % 360
        for _ in range(min(int((highs[leg, LON] - west) // 360), 8) + 1):
            held[near] |= swept((cells - starts[leg]) / half, (ends[leg] - starts[leg]) / half)
            cells[:, LON] += 360
    return held


def _within_ball(offsets: Floats, leg: Floats) -> Flags:
    share = np.clip(offsets @ leg / max(float(leg @ leg), 1e-300), 0, 1)
    return ((offsets - share[:, None] * leg) ** 2).sum(axis=1) <= 1


def _within_cube(offsets: Floats, leg: Floats) -> Flags:
    """Whether some moment of the leg is within 1 on every axis at once."""
    leg = np.where(leg == 0, 1e-100, leg)
    one, other = (offsets - 1) / leg, (offsets + 1) / leg
    enters = np.maximum(np.minimum(one, other).max(axis=1), 0)
    return enters <= np.minimum(np.maximum(one, other).min(axis=1), 1)
