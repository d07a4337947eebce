from collections import defaultdict

import numpy as np

from cubelake.catalog.simulations import numbering
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import HIDDEN
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Ints, distinct
from cubelake.model.field import GRID_FILE_KEY
from cubelake.model.run_names import simulation_name
from cubelake.simulations.attempts import member_of


def share_expiry(state: State, stream: Stream, sequences: Ints) -> None:
    """Every stream's part of these steps gets the latest of their expiries."""
    _share_within_name(state, stream, sequences)
    for name in stream.default_names if state.tables.format >= 6 else ():
        if len(state.by_default_name[name].sources) > 1:
            _share_between_names(state, stream, sequences, name)


def _share_within_name(state: State, stream: Stream, sequences: Ints) -> None:
    streams = numbering.streams_of(state, stream.simulation)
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


def _share_between_names(state: State, stream: Stream, sequences: Ints, name: str) -> None:
    """A member's step is one, whatever names its variables have. Other members' are apart."""
    if not len(sequences := stream.readable(None, sequences)):
        return
    ends = stream.moment(int(sequences[0])), stream.moment(int(sequences[-1]))
    members = _members_in(state, stream, name)
    for other in state.by_default_name[name].reaching(*ends, HIDDEN):
        theirs = _members_in(state, other, name) if other.source != stream.source else {}
        for member in sorted(members.keys() & theirs.keys()):
            own = _readable(stream, members[member], sequences)
            near = _readable(other, theirs[member], other.steps_between(*ends))
            times = stream.moments(own).sortable(), other.moments(near).sortable()
            _, at, among = np.intersect1d(*times, True, True)
            pair = (stream, own[at]), (other, near[among])
            expiries = [one.expiry_array()[steps - one.first_kept] for one, steps in pair]
            latest = np.maximum(*expiries)
            for (one, steps), until in zip(pair, expiries, strict=True):
                if (are_short := until < latest).any():
                    one.lengthen(steps[are_short], latest[are_short])
                    state.note_change(one)
                    share_expiry(state, one, steps[are_short])


def _members_in(state: State, stream: Stream, name: str) -> dict[int, list[int]]:
    """Returns the stream's variables of that run, by ensemble member."""
    members, is_alone = defaultdict(list), len(stream.default_names) == 1
    for number in stream.schema.variables.tolist():
        variable = state.tables.variables[number].variable
        if GRID_FILE_KEY not in variable.key and (is_alone or simulation_name(variable) == name):
            members[member_of(variable)].append(number)
    return members


def _readable(stream: Stream, numbers: list[int], steps: Ints) -> Ints:
    each = (stream.readable(alike[0], steps) for alike in stream.alike(numbers))
    return distinct(np.concatenate([steps[:0], *each]))
