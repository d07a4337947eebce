"""A stream, or all those of a simulation, as people see it: what it holds, and until when."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from cubelake.catalog.state.stream import STRETCH_ROW, Stream
from cubelake.catalog.view import View
from cubelake.model.arrays import distinct, without
from cubelake.model.moments import time_key
from cubelake.protocol.api import StreamListing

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


def list_streams(name: str, last: int, streams: list[Stream], keys: StreamKeys) -> StreamListing:
    """The streams as one listing. Where steps are gone, bytes are estimated from the mean."""
    live = [s.readable(None, np.arange(s.first_kept, s.last + 1)) for s in streams]
    pairs = list(zip(streams, live, strict=True))
    expiries = np.concatenate([s.expiry_array()[own - s.first_kept] for s, own in pairs])
    ends = [s.moment(int(at)) for s, own in pairs if len(own) for at in own[[0, -1]]]
    ends = ends or [moment for stream in streams for moment in (stream.begins, stream.ends)]
    steps = len(expiries)
    expired = streams[0].last - int(np.count_nonzero(streams[0].expiry_array()))
    if len(streams) > 1:
        shown = distinct(np.concatenate([s.moments(own).sortable() for s, own in pairs]))
        gone = np.concatenate([_expired_moments(stream) for stream in streams])
        steps, expired = len(shown), len(without(gone, shown))
    axes = tuple(axis for axis in streams[0].axes if all(axis in s.axes for s in streams))
    fields = [_readable_fields(stream) for stream in streams]
    sizes = (s.live_bytes * n // s.live_fields for s, n in zip(streams, fields, strict=True) if n)
    values, short_names = keys
    return StreamListing(
        name=name,
        keys=values,
        names=short_names,
        first=time_key(axes, *min(ends)),
        last=time_key(axes, *max(ends)),
        steps=steps,
        expired_steps=expired,
        sequence=last,
        fields=sum(fields),
        bytes=sum(sizes),
        first_expiry=float(expiries.min()) if steps else None,
        last_expiry=float(expiries.max()) if steps else None,
        longest_lead=max(map(_longest_lead, streams)),
    )


def _expired_moments(stream: Stream) -> np.ndarray:
    sequences = stream.all_steps()
    return stream.moments(sequences[~stream.are_live(sequences)]).sortable()


def _readable_fields(stream: Stream) -> int:
    if not stream.hidings:
        return stream.live_fields
    kept = np.arange(stream.first_kept, stream.last + 1)
    groups = stream.alike(stream.roster.variables.tolist())
    return sum(len(alike) * len(stream.readable(alike[0], kept)) for alike in groups)


def _longest_lead(stream: Stream) -> int:
    """Leads are evenly spaced within a stretch, so the longest is at the end of one."""
    firsts = np.frombuffer(stream.stretches, STRETCH_ROW)["first"]
    ends = np.concatenate([firsts, firsts[1:] - 1, [stream.last]])
    return int(stream.moments(ends).lead.max())
