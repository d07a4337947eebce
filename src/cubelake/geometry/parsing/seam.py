"""Outlines and paths that cross the meridian where longitudes start again, or go round a pole.

An edge from 177 to -178 is 355° long as written, and 5° long to most who write it.
"""

import functools
import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cubelake.errors import BadRequest
from cubelake.geometry.features import LAT, LON, X, Y
from cubelake.model.arrays import Floats

Counts = NDArray[np.integer]
_LONGEST_STEP = 60.0  # degrees of longitude, in a ring that plainly goes round
_LONGEST_GAP = 90.0  # by which a ring that may go round returns to its start
_SHORT_STEP = 5.0
_POLAR = 50.0  # A coarse ring that stays beyond this latitude may be meant to go round.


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


def goes_round(ring: Floats, what: str) -> bool:
    """Whether the ring is drawn around a pole. Raises BadRequest if it may or may not be.

    A wide triangle also goes round if each edge is taken the short way, but only by one long
    side. A ring around a pole returns to its start by a step like its others.
    """
    latitudes, longitudes = ring.T
    written = np.roll(longitudes, -1) - longitudes
    moves = (written != 0) | (np.roll(latitudes, -1) != latitudes)
    written, starts = written[moves], longitudes[moves]
    steps = np.where(np.abs(written) > 180, (written + 180) % 360 - 180, written)
    if round(abs(steps.sum()) / 360) != 1 or np.abs(latitudes).max() == 90:
        return False
    jump = np.abs(written).argmax()
    has_two_sides = not written[jump - 1] and not written[(jump + 1) % len(written)]
    if has_two_sides and abs(written[jump]) == 360:
        return False  # a band from one side of the map to the other
    longest = np.abs(np.delete(steps, jump)).max()
    is_even = abs(steps[jump]) <= max(2 * longest, _SHORT_STEP)
    if is_even and np.abs(steps).max() <= _LONGEST_STEP and not has_two_sides:
        return True
    is_polar = latitudes.min() >= _POLAR or latitudes.max() <= -_POLAR
    has_a_nearer_pole = latitudes.min() * latitudes.max() > 0
    closes = abs(steps[jump]) <= _LONGEST_GAP or (is_even and len(steps) > 3)
    if not (is_polar or (has_a_nearer_pole and closes and not has_two_sides)):
        return False
    first, second = starts[jump], starts[jump] + written[jump]
    raise BadRequest(
        f"{what} goes from longitude {first:g} to {second:g}, so its ring may or may not enclose"
        f" the pole. If it does, add vertices at latitude {math.copysign(90, latitudes[0]):g} for"
        f" both longitudes, or draw it more finely. If not, add one at {(first + second) / 2:g}"
    )


def around_a_pole(rings: list[Floats]) -> list[Any]:
    """A polygon and its holes as GeoJSON polygons, which are cut at the date line.

    The rings are closed rows of x and y, with their longitudes unwrapped. One that goes round
    the globe encloses the nearer pole.
    """
    import shapely

    def filled(ring: Floats) -> shapely.Geometry:
        if abs(ring[-1, X] - ring[0, X]) > 180:
            pole = math.copysign(90, ring[1:, Y] @ np.abs(np.diff(ring[:, X])))
            ring = np.vstack([ring, [ring[-1, X], pole], [ring[0, X], pole]])
        copies = [shapely.Polygon(ring + np.array([360 * turn, 0])) for turn in range(-3, 4)]
        whole = shapely.union_all(shapely.make_valid(copies, method="structure"), grid_size=1e-10)
        return whole.intersection(shapely.box(-180, -90, 180, 90))

    area = functools.reduce(shapely.symmetric_difference, map(filled, rings))
    return [part.__geo_interface__["coordinates"] for part in shapely.get_parts(area) if part.area]
