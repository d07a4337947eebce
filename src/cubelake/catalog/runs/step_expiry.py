"""A step expires as a whole, though its fields lie in several streams of one name."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from cubelake.catalog.runs import numbering
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.spans import HIDDEN, Streams
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Ints


@revised
def share_expiries(state: State, steps: Iterable[tuple[Stream, Ints]]) -> None:
    """Every stream's part of these steps gets the latest of their expiries.

    It goes through each simulation's streams once, however many of them are given.
    """
    by_name: defaultdict[str, list[tuple[Stream, Ints]]] = defaultdict(list)
    for stream, sequences in steps:
        by_name[stream.simulation].append((stream, sequences))
    for given in by_name.values():
        if len(streams := of_the_name(state, given[0][0])) > 1:
            readable = ((one, one.readable(None, sequences)) for one, sequences in given)
            if chosen := [(one, sequences) for one, sequences in readable if len(sequences)]:
                _share(state, streams, chosen)


def _share(state: State, streams: Streams, chosen: list[tuple[Stream, Ints]]) -> None:
    ends = (
        min(one.moment(int(sequences[0])) for one, sequences in chosen),
        max(one.moment(int(sequences[-1])) for one, sequences in chosen),
    )
    moments = np.unique(np.concatenate([one.moments(own).sortable() for one, own in chosen]))
    latest, parts = np.zeros(len(moments)), []
    for other in streams.reaching(*ends, HIDDEN):
        own = other.readable(None, other.steps_between(*ends))
        _, at, among = np.intersect1d(moments, other.moments(own).sortable(), True, True)
        expiries = other.expiries_of(own[among])
        latest[at] = np.maximum(latest[at], expiries)
        parts.append((other, own[among], at, expiries))
    for other, own, at, expiries in parts:
        if (expiries < latest[at]).any():
            other.lengthen(own, latest[at])
            state.note_change(other)


@revised
def of_the_name(state: State, stream: Stream) -> Streams:
    """The streams in which a run went on after a rescue are among them."""
    own = numbering.streams_of(state, stream.simulation)
    first = numbering.continued_by(stream.simulation)
    if not numbering.streams_of(state, first).any_terminated:
        return own
    names = numbering.continuations(lambda name: numbering.streams_of(state, name), first)
    every = (one for name in names for one in numbering.streams_of(state, name))
    return Streams({one.name: one for one in (*own, *every)}.values())
