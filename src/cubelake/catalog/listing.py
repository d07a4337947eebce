"""A stream as people see it: what it holds, and until when."""

from collections import defaultdict

import numpy as np

from cubelake.catalog.stream import EXPIRED, LONG_AGO, Stream
from cubelake.catalog.view import View
from cubelake.model.api import StreamListing
from cubelake.model.field import SOFT_KEYS
from cubelake.model.moments import time_key
from cubelake.model.pieces import table_of

Shape = tuple[dict[str, list[str]], dict[str, str]]


def step_key(stream: Stream, sequence: int) -> dict[str, str]:
    """A selector for the step's fields."""
    if stream.moment(sequence) == LONG_AGO:
        return {"source": stream.name}
    shared = {name: value for name, value in stream.key.items() if name not in SOFT_KEYS}
    return shared | time_key(stream.axes, *stream.moment(sequence))


def sealed_notice(stream: Stream) -> str:
    return (
        f"the stream {stream.name!r} ends at step {stream.last}, since any later ones were lost"
        " with the site's catalog: new steps go in another stream"
    )


def describe_shape(view: View, stream: Stream) -> Shape:
    """The values of each key, and the short name of each param."""
    variables = [view.variable(n) for n in stream.roster.variables.tolist()]
    pairs: dict[tuple[str, str], object] = {}
    for variable in variables:
        pairs |= dict.fromkeys(variable.key.items())
    keys = defaultdict(list)
    for name, value in pairs:
        keys[name].append(value)
    return dict(keys), {variable.key["param"]: variable.short_name for variable in variables}


def list_stream(stream: Stream, keys: dict[str, list[str]], names: dict[str, str]) -> StreamListing:
    """Where steps have expired, its bytes take every field at the stream's mean size."""
    expiries = stream.expiry_array()
    live = np.flatnonzero(expiries != EXPIRED)
    first = stream.first_from((LONG_AGO[0] + 1, 0))
    ends = (live[[0, -1]] + stream.first_kept).tolist() if len(live) else [first, stream.last]
    return StreamListing(
        name=stream.name,
        keys=keys,
        names=names,
        first=time_key(stream.axes, *stream.moment(ends[0])),
        last=time_key(stream.axes, *stream.moment(ends[1])),
        steps=len(live),
        expired_steps=stream.last - len(live),
        sequence=stream.last,
        fields=stream.live_fields,
        bytes=stream.live_bytes,
        first_expiry=stream.next_expiry if len(live) else None,
        last_expiry=float(expiries.max()) if len(live) else None,
        longest_lead=_longest_lead(stream),
    )


def _longest_lead(stream: Stream) -> int:
    """Leads are evenly spaced within a stretch, so the longest is at the end of one."""
    firsts = table_of(stream.stretches, 5)[:, 0]
    ends = np.concatenate([firsts, firsts[1:] - 1, [stream.last]])
    return int(stream.moments(ends).lead.max())
