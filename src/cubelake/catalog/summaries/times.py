"""Which of a stream's variables hold which of its live steps. Listings rest on this."""

import zlib

import msgspec
import numpy as np

from cubelake.catalog.state.extents import LENGTH, sequences_of
from cubelake.catalog.state.stream import EXPIRED, Stream
from cubelake.model.arrays import Ints
from cubelake.model.moments import Moment, Moments
from cubelake.model.slices import table_of
from cubelake.runs.attempts import Times

MOST_BREAKS = 16


class TimeExtent(msgspec.Struct, frozen=True, array_like=True):
    """Variables that have the same live steps, within one stream and one operational run."""

    members: bytes  # their numbers, packed
    corners: tuple[Moment, ...]  # the first and last by base, by valid time and by lead
    steps: int
    first_expiry: float
    last_expiry: float
    breaks: tuple[tuple[Moment, Moment], ...] = ()  # the steps around those that are hidden
    moments: bytes = b""  # all of them, packed. Without these they are evenly spaced.
    furthest: tuple[Moment, ...] = ()  # the last step of an operational run, even if it is hidden


def pack_members(numbers: Ints) -> bytes:
    return zlib.compress(np.diff(numbers, prepend=0).astype("<i4").tobytes(), 1)


def unpack_members(members: bytes) -> Ints:
    return np.frombuffer(zlib.decompress(members), "<i4").cumsum()


def is_uniform(stream: Stream, live: Times) -> bool:
    """Whether every variable has every live step, and those are evenly spaced."""
    is_full = stream.live_fields == len(live) * len(stream.schema.variables)
    return (
        is_full
        and not (stream.hidings or np.diff(live, 2).any())
        and ("step" not in stream.axes or stream.begins[0] == stream.ends[0])
    )


def extents_of(stream: Stream, by_run: bool) -> list[TimeExtent]:
    expiries = stream.expiry_array()
    is_live = expiries != EXPIRED
    live, expiries = np.flatnonzero(is_live) + stream.first_kept, expiries[is_live]
    moments, extents = stream.moments(live), []
    for packed, numbers in _variables_by_steps(stream, live).items():
        held = np.frombuffer(packed, np.int64) if packed is not None else np.arange(len(live))
        members = pack_members(numbers)
        runs = np.split(held, np.flatnonzero(np.diff(moments.base[held])) + 1) if by_run else [held]
        for steps in filter(len, runs):
            ends = float(expiries[steps].min()), float(expiries[steps].max())
            breaks = _breaks(moments, steps) if stream.hidings else ()
            own = moments[steps]
            end = np.searchsorted(moments.base, own.base[-1], "right")
            furthest = tuple(moments[end - 1 : end].pairs()) if by_run and stream.hidings else ()
            told = *ends, breaks, own.pack(), furthest
            extents.append(TimeExtent(members, _corners(own), len(own), *told))
    return extents


def _breaks(moments: Moments, steps: Ints) -> tuple[tuple[Moment, Moment], ...]:
    """The longest stretches of the stream's steps that are not among these."""
    leaps = np.diff(steps)
    longest = np.argsort(-leaps, kind="stable")[:MOST_BREAKS]
    before = np.sort(longest[leaps[longest] > 1])
    ends = (moments[steps[at]] for at in (before, before + 1))
    first, last = (zip(own.base.tolist(), own.lead.tolist(), strict=True) for own in ends)
    return tuple(zip(first, last, strict=True))


def _variables_by_steps(stream: Stream, live: Ints) -> dict[bytes | None, Ints]:
    """Groups the variables by the places in `live` of their steps. None stands for all."""
    alike: dict[bytes | None, list[int]] = {}
    if stream.hidings:
        for numbers in stream.alike(stream.schema.variables.tolist()):
            places = np.searchsorted(live, stream.readable(numbers[0], live))
            alike.setdefault(places.tobytes(), []).extend(numbers)
        return {places: np.sort(numbers) for places, numbers in alike.items()}
    for number, track in enumerate(stream.tracks):
        extents, held = table_of(track), None
        if extents[:, LENGTH].sum() < stream.last:
            held = np.flatnonzero(np.isin(live, sequences_of(extents))).tobytes()
        alike.setdefault(held, []).append(number)
    schema = stream.schema
    return {held: schema.variables[np.isin(schema.tracks, own)] for held, own in alike.items()}


def _corners(moments: Moments) -> tuple[Moment, ...]:
    valid = moments.base + moments.lead
    extremes = [int(pick(own)) for own in (valid, moments.lead) for pick in (np.argmin, np.argmax)]
    rows = [0, -1, *extremes]
    return tuple(dict.fromkeys((moments.base.item(row), moments.lead.item(row)) for row in rows))
