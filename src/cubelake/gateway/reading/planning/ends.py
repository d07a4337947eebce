"""Each variable's first and last live step, between which a gap is a hole."""

from collections.abc import Iterable

import numpy as np

from cubelake.catalog.state.spans import ALL_TIME, HIDDEN, Streams
from cubelake.catalog.state.stream import Stream
from cubelake.model.moments import ROW, Moment

FIRST_LOOK = 16  # steps at an end of a stream. Each further look takes that many times more.


def live_ends(streams: Streams, variables: list[int]) -> dict[int, tuple[Moment, Moment]]:
    """The two moments of those variables that have a live step in the streams."""
    firsts = _outermost(streams.earliest_first(), variables, latest=False)
    lasts = _outermost(streams.latest_first(*ALL_TIME), variables, latest=True)
    return {number: (firsts[number], last) for number, last in lasts.items()}


def reach_beyond(streams: Streams, first: Moment, last: Moment) -> bool:
    """Whether they may have a live step of any variable outside these two."""
    early = (one for one in streams.reaching(ALL_TIME[0], first, HIDDEN) if one.expiries)
    late = (one for one in streams.reaching(last, ALL_TIME[1], HIDDEN) if one.expiries)
    begins_earlier = any(one.moment(one.first_kept) < first for one in early)
    return begins_earlier or any(one.ends > last for one in late)


def packed_ends(ends: tuple[Moment, Moment] | None) -> bytes:
    if not ends:
        return b""
    (base, lead), (last_base, last_lead) = ends
    return ROW.pack(2, base, last_base - base, lead, last_lead - lead)


def _outermost(
    streams: Iterable[Stream], variables: list[int], *, latest: bool
) -> dict[int, Moment]:
    """`streams` come outermost first, so the first of them nearly always settles it."""
    found: dict[int, Moment] = {}
    outer, inner = (max, min) if latest else (min, max)
    for stream in (one for one in streams if one.expiries):
        if len(found) == len(variables):
            reached = inner(found.values())
            if outer(reached, stream.ends if latest else stream.begins) == reached:
                break
        for alike in stream.alike(variables):
            if end := _end_of(stream, alike[0], latest):
                found |= {number: outer(end, found.get(number, end)) for number in alike}
    return found


def _end_of(stream: Stream, variable: int, latest: bool) -> Moment | None:
    first, last = stream.first_kept, stream.last
    edge = last if latest else first
    if not stream.hidings and stream.expiry(edge) and stream.address(variable, edge):
        return stream.moment(edge)  # the usual case
    count = 1
    while count <= last - first or count == 1:
        count *= FIRST_LOOK
        near = np.arange(min(count, last + 1 - first))
        if len(steps := stream.readable(variable, last - near[::-1] if latest else first + near)):
            return stream.moment(int(steps[-1 if latest else 0]))
    return None
