"""Outlines and paths that cross the meridian where their longitudes start again.

An edge from 177 to -178 is 355° long as written, and 5° long to most who write it.
"""

import numpy as np
from numpy.typing import NDArray

from cubelake.errors import BadRequest
from cubelake.geometry.features import LAT, LON
from cubelake.model.arrays import Floats

Counts = NDArray[np.integer]


def across_seam(table: Floats, lengths: Counts, closed: bool, what: str) -> None:
    """Unwraps the rings or lines of `table` that plainly cross, in place. Refuses doubtful ones."""
    starts = lengths.cumsum() - lengths
    longitudes = table[:, LON]
    widths = np.maximum.reduceat(longitudes, starts) - np.minimum.reduceat(longitudes, starts)
    for start, length in zip(starts[widths > 180], lengths[widths > 180], strict=True):
        own = table[start : start + length]
        path = np.vstack([own, own[:1]]) if closed else own
        own[:, LON] = _as_meant(path[:, LAT], path[:, LON], closed, what)[:length]


def _as_meant(latitudes: Floats, longitudes: Floats, closed: bool, what: str) -> Floats:
    west, east = longitudes.min(), longitudes.max()
    seam = 180.0 if west < 0 else 0.0
    if west < -180 or east > 360 - seam:
        return longitudes  # whoever writes 190 beside -10 has unwrapped them
    spans = np.abs(np.diff(longitudes))
    at_pole = np.abs(latitudes) == 90
    jumps = np.flatnonzero((spans > 180) & ~(at_pole[1:] & at_pole[:-1]))
    if not (spans[jumps] < 360).any():
        return longitudes
    unwrapped = longitudes + 360 * np.round((np.unwrap(longitudes, period=360) - longitudes) / 360)
    if closed and unwrapped[0] != unwrapped[-1]:
        return longitudes  # one long side, as a wide triangle has: the short way leaves it open
    if 2 * (360 - spans[jumps].min()) <= np.ptp(unwrapped) < (360 if closed else np.inf):
        return unwrapped  # the jumps are small steps of a larger drawing
    on_seam = longitudes % 360 == seam
    for jump in jumps[~(on_seam[jumps] | on_seam[jumps + 1])][:1]:
        raise either_way(longitudes[jump], longitudes[jump + 1], what, "add a vertex at {middle}")
    return longitudes


def either_way(first: float, second: float, what: str, remedy: str) -> BadRequest:
    low, high = sorted((first, second))
    meridian = "the date line" if low < 0 else "Greenwich"
    return BadRequest(
        f"{what} goes from longitude {first:g} to {second:g}, which could be either way round. "
        f"For the {360 - high + low:g}° across {meridian}, write {low + 360:g} for {low:g}; "
        f"for the other {high - low:g}°, " + remedy.format(middle=f"{(low + high) / 2:g}")
    )


def holes_into_place(table: Floats, lengths: Counts, parts: Counts, written: Floats) -> None:
    """Where a part was unwrapped, moves its further rings by whole turns to lie by the first."""
    starts = lengths.cumsum() - lengths
    moved = np.logical_or.reduceat(table[:, LON] != written, starts)
    wests = np.minimum.reduceat(table[:, LON], starts)
    turns = np.floor((wests - wests[parts.searchsorted(parts)]) / 360)
    table[:, LON] -= 360 * (turns * np.isin(parts, parts[moved])).repeat(lengths)
