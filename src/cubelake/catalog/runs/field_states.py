"""Moves one stream's fields between the states shown, withdrawn and superseded."""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.state.hiding_codes import (
    KINDS,
    SHOWN,
    SUPERSEDED,
    Hiding,
    ranges_of,
    sequences_in,
)
from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Ints, distinct
from cubelake.runs.record import FieldSelection

NO_STEPS = np.zeros(0, np.int64)


def change_fields(
    stream: Stream, selections: list[FieldSelection], were: int, blank: Hiding
) -> tuple[Hiding, ...]:
    """Hides, as `blank` says, those of the selected fields that are in the state `were`.

    Returns the new hidings. Each step is in just one, which names all that the step lost.
    """
    taken = [
        (frozenset(alike), own)
        for one in selections
        for alike in stream.alike(variables_in(stream, one))
        if len(own := stream.in_state(were, alike[0], sequences_in(one.steps)))
    ]
    if not taken:
        return ()
    steps, after = distinct(np.concatenate([own for _, own in taken])), replace(stream)
    after.hide(tuple(replace(blank, steps=ranges_of(own), variables=v) for v, own in taken))
    left, are_taken = states_of(after, steps), [np.isin(steps, own) for _, own in taken]
    groups, hidings = left, []
    for flags in are_taken:
        groups = np.unique(2 * groups + flags, return_inverse=True)[1]
    for group, first in enumerate(np.unique(groups, return_index=True)[1].tolist()):
        lost = (variables for (variables, _), on in zip(taken, are_taken, strict=True) if on[first])
        hidings.append(
            replace(
                blank,
                steps=ranges_of(steps[groups == group]),
                variables=frozenset[int]().union(*lost),
                leaves=int(left[first]),
                again=blank.again or were != SHOWN,
            )
        )
    stream.hide(tuple(hidings))
    return tuple(hidings)


def states_of(stream: Stream, steps: Ints) -> Ints:
    """Returns each step's state, as `Hiding.leaves` has it."""
    states = np.full(len(steps), SUPERSEDED)
    for alike in stream.alike(stream.schema.variables.tolist()):
        places = np.searchsorted(steps, own := stream.steps_of(alike[0], steps))
        states[places] = np.minimum(states[places], stream.codes_at(alike[0], own) % KINDS)
    return states


def variables_in(stream: Stream, selection: FieldSelection) -> frozenset[int]:
    if selection.variables is None:
        return frozenset(stream.schema.variables.tolist())
    return selection.variables


def steps_in(some: Iterable[FieldSelection | Hiding]) -> Ints:
    return distinct(np.concatenate([NO_STEPS, *(sequences_in(one.steps) for one in some)]))
