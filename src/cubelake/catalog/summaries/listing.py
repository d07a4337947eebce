"""A stream, or all those of a simulation, as people see it: what it holds, and until when.

That rests on extents of time, which say which of its variables hold which of its live steps.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.catalog.state.extents import LENGTH, sequences_of
from cubelake.catalog.state.stream import EXPIRED, STRETCH_ROW, Stream
from cubelake.catalog.view import View
from cubelake.model.arrays import Ints, distinct, without
from cubelake.model.moments import Moment, Moments, time_key
from cubelake.model.slices import table_of
from cubelake.protocol.api import StreamListing
from cubelake.runs.attempts import Times

StreamKeys = tuple[dict[str, list[str]], dict[str, str]]
MOST_BREAKS = 16


def termination_notice(name: str, last: int) -> str:
    return (
        f"the stream {name!r} ends at step {last}, since any later ones were lost"
        " with the site's catalog: new steps go in another stream"
    )


def keys_of(view: View, numbers: Iterable[int]) -> StreamKeys:
    """The values of each key, and the short name of each param."""
    variables = [view.variable(number) for number in numbers]
    pairs: dict[tuple[str, str], object] = {}
    for variable in variables:
        pairs |= dict.fromkeys(variable.key.items())
    keys = defaultdict(list)
    for name, value in pairs:
        keys[name].append(value)
    return dict(keys), {one.key["param"]: one.short_name for one in variables}


class Tally(NamedTuple):
    """What one stream adds to a listing."""

    changed: int  # the stream's, when it was counted
    axes: tuple[str, ...]
    span: tuple[Moment, Moment]
    shown: Times  # the steps that can be read
    expired: Times
    expiries: tuple[float, ...]  # the first and the last, if any step can be read
    fields: int
    bytes: int  # estimated from the mean, where steps are gone
    longest_lead: int


def tally(stream: Stream) -> Tally:
    live = stream.readable(None, np.arange(stream.first_kept, stream.last + 1))
    expiries, fields = stream.expiries_of(live), _readable_fields(stream)
    return Tally(
        stream.changed,
        stream.axes,
        (stream.begins, stream.ends),
        stream.moments(live).sortable(),
        _expired_moments(stream),
        (float(expiries.min()), float(expiries.max())) if len(live) else (),
        fields,
        stream.live_bytes * fields // stream.live_fields if fields else 0,
        _longest_lead(stream),
    )


def list_streams(name: str, last: int, tallies: list[Tally], keys: StreamKeys) -> StreamListing:
    """Returns the streams of these tallies as one listing."""
    _, axes, spans, shown, expired, expiries, fields, sizes, leads = zip(*tallies, strict=True)
    steps, gone = shown[0], expired[0]
    if len(tallies) > 1:
        steps = distinct(np.concatenate(shown))
        gone = without(np.concatenate(expired), steps)
    ends = [(int(at.real), int(at.imag)) for at in (*steps[:1], *steps[-1:])]
    ends = ends or [*chain.from_iterable(spans)]
    shared = tuple(axis for axis in axes[0] if all(axis in own for own in set(axes)))
    values, short_names = keys
    return StreamListing(
        name=name,
        keys=values,
        names=short_names,
        first=time_key(shared, *min(ends)),
        last=time_key(shared, *max(ends)),
        steps=len(steps),
        expired_steps=len(gone),
        sequence=last,
        fields=sum(fields),
        bytes=sum(sizes),
        first_expiry=min(chain.from_iterable(expiries), default=None),
        last_expiry=max(chain.from_iterable(expiries), default=None),
        longest_lead=max(leads),
    )


def _expired_moments(stream: Stream) -> np.ndarray:
    sequences = stream.all_steps()
    return stream.moments(sequences[~stream.are_live(sequences)]).sortable()


def _readable_fields(stream: Stream) -> int:
    if not stream.hidings:
        return stream.live_fields
    kept = np.arange(stream.first_kept, stream.last + 1)
    groups = stream.alike(stream.schema.variables.tolist())
    return sum(len(alike) * len(stream.readable(alike[0], kept)) for alike in groups)


def _longest_lead(stream: Stream) -> int:
    """Leads are evenly spaced within a stretch, so the longest is at the end of one."""
    firsts = np.frombuffer(stream.stretches, STRETCH_ROW)["first"]
    ends = np.concatenate([firsts, firsts[1:] - 1, [stream.last]])
    return int(stream.moments(ends).lead.max())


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
