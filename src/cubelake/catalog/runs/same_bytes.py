"""The version that each saved field gets, and notes of versions that have the same bytes.

Two sites may save such versions unseen by each other.
Subscribers hear of only one of them. The note outlasts both, which can then no longer be compared.
"""

import functools
from collections import defaultdict
from collections.abc import Iterable
from sys import intern

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.records import CopiedFields, NoteSameBytes, SameBytes
from cubelake.catalog.runs.numbering import numbers_of, streams_of
from cubelake.catalog.state.hiding_codes import Variables, sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.stream import Stream
from cubelake.model.moments import Moments
from cubelake.runs.orders import Origin, Version, code_of

Pair = tuple[int, Version, Version]  # a variable's hash, the version here, and the other


def hash_for(code: int) -> int:
    """Turns a variable's code, as orders have it, into the hash by which subscribers know it."""
    return int.from_bytes(code.to_bytes(8, "big"), "little")


def is_named(origin: tuple[str | int, ...], noted: tuple[str | int, ...]) -> bool:
    """Whether a note names that origin. One of format 5 names its log in every era."""
    return origin[: len(noted)] == noted


def grouped(pairs: Iterable[Pair]) -> tuple[SameBytes, ...]:
    steps = defaultdict[tuple[Version, Version], set[int]](set)
    for variable, own, other in pairs:
        if own != other and not (own.origin.untraced or other.origin.untraced):
            steps[own, other].add(variable)
    return joined(
        SameBytes(frozenset(variables), own[:3], other[:3], Moments.of([(number, theirs)]).pack())
        for ((own, number), (other, theirs)), variables in steps.items()
    )


def joined(*groups: Iterable[SameBytes]) -> tuple[SameBytes, ...]:
    """Returns one note for each set of variables and pair of logs."""
    numbers = defaultdict[SameBytes, set[tuple[int, int]]](set)
    for one in (one for group in groups for one in group):
        numbers[replace(one, numbers=b"")].update(Moments.unpack(one.numbers).pairs())
    return tuple(
        replace(one, numbers=Moments.of(sorted(own)).pack()) for one, own in numbers.items()
    )


class Notes:
    """Looks versions up, and unpacks each note only once."""

    def __init__(self) -> None:
        self._pairs = functools.cache(lambda packed: set(Moments.unpack(packed).pairs()))

    def are_equal(self, known: Iterable[SameBytes], variable: int, *versions: Version) -> bool:
        """Whether two versions of a field are one, or are noted to have the same bytes."""
        return versions[0] == versions[1] or any(
            (own.number, other.number) in self._pairs(one.numbers)
            for one in known
            for own, other in (versions, versions[::-1])
            if is_named(own.origin, one.own) and is_named(other.origin, one.other)
            if variable in one.variables
        )


def note(state: State, record: NoteSameBytes) -> None:
    """Leaves out what an attempt has hidden meanwhile: subscribers have taken that for a rival."""
    if row := state.tables.simulations.get(record.name):
        known = joined(row.same_bytes, *(_unhidden(state, row.name, one) for one in record.found))
        state.put_simulation(record.name, replace(row, same_bytes=known))


def _unhidden(state: State, name: str, found: SameBytes) -> list[SameBytes]:
    hidden, knowns = set[int](), state.tables.variables
    for stream in streams_of(state, name):
        for hiding in (one for one in stream.hidings if one.attempt is not None):
            codes = {one: code_of(knowns[one].variable) for one in sorted(hiding.variables or ())}
            noted = [one for one, code in codes.items() if hash_for(code) in found.variables]
            for alike in stream.alike(noted) if noted else ():
                for origin, _, numbers in stream.versions_of(alike[0], sequences_in(hiding.steps)):
                    hidden.update(numbers.tolist() if is_named(origin, found.own) else ())
    pairs = [pair for pair in Moments.unpack(found.numbers).pairs() if pair[0] not in hidden]
    return [replace(found, numbers=Moments.of(pairs).pack())] if pairs else []


@revised
def name_steps(
    state: State, stream: Stream, after: int, copies: Iterable[CopiedFields], era: int
) -> None:
    """Names the steps after that sequence. They must be in their simulation's log already."""
    steps = np.arange(after + 1, stream.last + 1)
    logged = numbers_of(state.tables.simulations[stream.source], stream.name, steps)
    numbers = dict(zip(steps.tolist(), logged.tolist(), strict=True))
    own = Origin(state.tables.site, intern(stream.source), era)
    untraced = own._replace(untraced=True)
    versions: dict[tuple[int, Variables], Version] = {
        (step, None): Version(own, number) for step, number in numbers.items()
    }
    for step, variables, version in copies:
        versions[step, variables] = version or Version(untraced, numbers[step])
    stream.versions = stream.versions.plus((*place, one) for place, one in versions.items())
