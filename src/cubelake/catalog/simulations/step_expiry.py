from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from cubelake.catalog.simulations import numbering
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import HIDDEN
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Floats, Ints, distinct
from cubelake.model.field import GRID_FILE_KEY
from cubelake.model.run_names import simulation_name
from cubelake.simulations.attempts import member_of

Member = tuple[int, str]  # on one grid
Tie = Member | str  # or a name


def share_expiry(state: State, stream: Stream, sequences: Ints) -> None:
    """Every stream's part of these steps gets the latest of their expiries."""
    share_within_name(state, stream, sequences)
    for name in stream.default_names if state.tables.format >= 6 else ():
        if len(state.by_default_name[name].sources) > 1:
            _share_between_names(state, stream, sequences, name)


def share_within_name(state: State, stream: Stream, sequences: Ints) -> None:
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
    """A member's step is one, whatever names its variables have. Another grid's is apart."""
    if not len(sequences := stream.readable(None, sequences)):
        return
    ends = stream.moment(int(sequences[0])), stream.moment(int(sequences[-1]))
    linked = _linked(state, stream, state.by_default_name[name].reaching(*ends, HIDDEN), name)
    if all(one.source == stream.source for one in linked):
        return
    moments = stream.moments(sequences).sortable()
    latest = defaultdict[Tie, Floats](lambda: np.zeros(len(moments)))  # by member and name
    parts = []
    for one in linked:
        for member, numbers in _members_in(state, one, name).items():
            own = _readable(one, numbers, one.steps_between(*ends))
            _, at, among = np.intersect1d(moments, one.moments(own).sortable(), True, True)
            expiries = one.expiry_array()[own[among] - one.first_kept]
            latest[member][at] = np.maximum(latest[member][at], expiries)
            parts.append((one, own[among], at, expiries, latest[member], latest[one.source]))
    is_settled = False
    while not is_settled:  # A name may join two members, and a member two names.
        is_settled = True
        for *_, at, _, of_member, of_name in parts:
            if (of_member[at] != of_name[at]).any():
                of_member[at] = of_name[at] = np.maximum(of_member[at], of_name[at])
                is_settled = False
    for one, own, at, expiries, of_member, _ in parts:
        if (expiries < of_member[at]).any():
            one.lengthen(own, of_member[at])
            state.note_change(one)
            share_within_name(state, one, own)


def _linked(state: State, stream: Stream, near: Iterable[Stream], name: str) -> list[Stream]:
    """Returns the streams that a chain of common members and names leads to."""
    having, ties = defaultdict[Tie, list[Stream]](list), dict[str, list[Tie]]()
    for one in near:
        ties[one.name] = [one.source, *_members_in(state, one, name)]
        for tie in ties[one.name]:
            having[tie].append(one)
    found, untried = dict[str, Stream](), list[Tie]([stream.source])
    while untried:
        for one in having.pop(untried.pop(), ()):
            if one.name not in found:
                found[one.name] = one
                untried += ties[one.name]
    return list(found.values())


def _members_in(state: State, stream: Stream, name: str) -> dict[Member, list[int]]:
    """Returns the stream's variables of that run, by ensemble member and grid."""
    if (members := state.members.get((stream.schema, name))) is None:
        members = state.members[stream.schema, name] = {}
        for number in stream.schema.variables.tolist():
            variable = state.tables.variables[number].variable
            if GRID_FILE_KEY not in variable.key and simulation_name(variable) == name:
                members.setdefault((member_of(variable), variable.key["gridspec"]), []).append(
                    number
                )
    return members


def _readable(stream: Stream, numbers: list[int], steps: Ints) -> Ints:
    each = (stream.readable(alike[0], steps) for alike in stream.alike(numbers))
    return distinct(np.concatenate([steps[:0], *each]))
