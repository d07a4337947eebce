"""The steps that a forecast is due to have, inferred from those that have been saved."""

from functools import lru_cache

import numpy as np

from cubelake.model.arrays import Ints, distinct
from cubelake.model.moments import DAY, ROW, Moments
from cubelake.query.selection import Axis

REPEATS = 4  # A spacing has shown itself after this many intervals.
LAST_WIDENING = 16 * DAY  # Forecasts thin out within this lead. Later, fewer steps are a gap.


def pack_set(values: Ints) -> bytes:
    values = distinct(values)
    if len(values) == 1:
        return values.astype("<i8").tobytes()
    return Moments(values, np.zeros_like(values)).pack()


def unpack_set(packed: bytes) -> Ints:
    return np.frombuffer(packed, "<i8") if len(packed) <= 8 else Moments.unpack(packed).base


def unite(a: bytes, b: bytes) -> bytes:
    """The union of two packed sets. Adding the next value of a long run unpacks nothing."""
    if a == b:
        return a
    if len(a) > 8 == len(b):
        count, first, stride, _, _ = ROW.unpack(a[-ROW.size :])
        if count > 1 and first + count * stride == unpack_set(b)[0]:
            return a[: -ROW.size] + ROW.pack(count + 1, first, stride, 0, 0)
    return pack_set(np.concatenate([unpack_set(a), unpack_set(b)]))


@lru_cache(256)
def inferred_steps(packed: bytes, cautious: bool) -> Axis:
    """The saved leads, with the gaps between them filled.

    Forecasts thin out with lead: hourly, then 3-hourly, then 6-hourly. So a distance is a gap only
    if a narrower one comes later, or if it is wider than the one before and is not repeated.
    A few scattered leads show no spacing, and then only a `cautious` reading fills their gaps.
    """
    if len(packed) <= 8:
        return Axis(tuple((lead, lead, 1) for lead in unpack_set(packed).tolist() or [0]))
    starts, distances, repeats = _distances(packed)
    strides = _strides(starts, distances, repeats)
    if cautious and repeats.sum() == 1 and distances[0] > DAY:
        strides = np.gcd(distances, DAY)
    has_shown = repeats[distances == distances.min()].sum() >= REPEATS
    if not (cautious or has_shown or (repeats * distances // strides).sum() < 2 * repeats.sum()):
        strides = distances
    opens = np.flatnonzero(np.diff(strides, prepend=0))
    lasts = np.append(starts[opens[1:]], starts[-1] + distances[-1] * repeats[-1])
    firsts = starts[opens] + strides[opens] * (opens > 0)
    return Axis(tuple(zip(firsts.tolist(), lasts.tolist(), strides[opens].tolist(), strict=True)))


def finest_stride(steps: Axis) -> int:
    return min(stride for _, _, stride in steps.progressions)


def least_distance(steps: Axis) -> int:
    """From one step to the next, or 0 if there is only one."""
    firsts, lasts, strides = steps.columns
    return min([*strides[firsts < lasts].tolist(), *(firsts[1:] - lasts[:-1]).tolist()], default=0)


def _distances(packed: bytes) -> tuple[Ints, Ints, Ints]:
    """Each stretch of equally distant leads: where it starts, the distance, and its repeats."""
    counts, firsts, strides = np.frombuffer(packed, "<i8").reshape(-1, 5).T[:3]
    lasts, to_next = firsts + (counts - 1) * strides, np.append(np.ones_like(counts[1:]), 0)
    pairs = [(firsts, lasts), (strides, np.roll(firsts, -1) - lasts), (counts - 1, to_next)]
    starts, distances, repeats = (np.stack(pair, axis=1).ravel() for pair in pairs)
    return starts[repeats > 0], distances[repeats > 0], repeats[repeats > 0]


def _strides(starts: Ints, distances: Ints, repeats: Ints) -> Ints:
    strides = np.minimum.accumulate(distances[::-1])[::-1].copy()
    is_lone = (repeats == 1) & (np.diff(strides, append=0) != 0)
    for at in np.flatnonzero(is_lone & (np.diff(strides, prepend=strides[0]) > 0)):
        strides[at] = strides[at - 1]
    last_early = max(int(starts.searchsorted(LAST_WIDENING, "right")) - 1, 0)
    strides[last_early:] = strides[last_early]
    return np.where(distances % strides, distances, strides)
