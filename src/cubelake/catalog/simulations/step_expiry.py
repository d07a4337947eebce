"""A step expires as a whole, though its fields lie in several streams of one name."""

import numpy as np

from cubelake.catalog.simulations import numbering
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import HIDDEN, Streams
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Ints


def share_expiry(state: State, stream: Stream, sequences: Ints) -> None:
    """Every stream's part of these steps gets the latest of their expiries."""
    streams = _of_the_name(state, stream)
    if len(streams) < 2 or not len(sequences := stream.readable(None, sequences)):
        return
    ends = stream.moment(int(sequences[0])), stream.moment(int(sequences[-1]))
    moments, latest, parts = stream.moments(sequences).sortable(), np.zeros(len(sequences)), []
    for other in streams.reaching(*ends, HIDDEN):
        own = other.readable(None, other.steps_between(*ends))
        _, at, among = np.intersect1d(moments, other.moments(own).sortable(), True, True)
        expiries = other.expiry_array()[own[among] - other.first_kept]
        latest[at] = np.maximum(latest[at], expiries)
        parts.append((other, own[among], at, expiries))
    for other, own, at, expiries in parts:
        if (expiries < latest[at]).any():
            other.lengthen(own, latest[at])
            state.note_change(other)


def _of_the_name(state: State, stream: Stream) -> Streams:
    """From format 6 on, the streams in which a run went on after a rescue are among them."""
    own = numbering.streams_of(state, stream.simulation)
    first = numbering.without_side(stream.simulation)
    if state.tables.format < 6 or not numbering.streams_of(state, first).any_terminated:
        return own
    names = numbering.continuations(lambda name: numbering.streams_of(state, name), first)
    every = (one for name in names for one in numbering.streams_of(state, name))
    return Streams({one.name: one for one in (*own, *every)}.values())
