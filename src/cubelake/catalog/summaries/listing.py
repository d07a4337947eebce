"""A stream, or all those of a simulation, as people see it: what it holds, and until when."""

from collections import defaultdict
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

import numpy as np

from cubelake.catalog.state.stream import STRETCH_ROW, Stream
from cubelake.catalog.view import View
from cubelake.model.arrays import distinct, without
from cubelake.model.moments import Moment, time_key
from cubelake.protocol.api import StreamListing
from cubelake.runs.attempts import Times

StreamKeys = tuple[dict[str, list[str]], dict[str, str]]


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
    expiries, fields = stream.expiry_array()[live - stream.first_kept], _readable_fields(stream)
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
