"""The files that a restart sent before it opened its attempt, which that attempt must not hide."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from cubelake.catalog.records import NoteSent
from cubelake.catalog.state.tables import Tables
from cubelake.catalog.state.veils import ranges_of, sequences_in
from cubelake.model.arrays import distinct, without
from cubelake.simulations.record import FieldSelection

JOBS_KEPT = 10_000


def note_sent(tables: Tables, record: NoteSent) -> None:
    earlier = tables.sent.pop(record.job, ())
    if record.fields:
        tables.sent[record.job] = _joined(earlier + record.fields)
    if len(tables.sent) > JOBS_KEPT:
        del tables.sent[next(iter(tables.sent))]


def _joined(selections: Iterable[FieldSelection]) -> tuple[FieldSelection, ...]:
    alike = defaultdict(list)
    for one in selections:
        alike[one.stream, one.variables].append(sequences_in(one.steps))
    return tuple(
        FieldSelection(stream, ranges_of(distinct(np.concatenate(steps))), variables)
        for (stream, variables), steps in alike.items()
    )


def apart_from(
    selections: Iterable[FieldSelection], spared: Sequence[FieldSelection]
) -> list[FieldSelection]:
    """Returns the selected fields that are not spared. Every selection must name its variables."""
    found = []
    for one in selections:
        own, alike = [other for other in spared if other.stream == one.stream], defaultdict(list)
        if not own:
            found.append(one)
            continue
        for number in sorted(one.variables or ()):
            alike[tuple(s.steps for s in own if number in (s.variables or ()))].append(number)
        for kept, numbers in alike.items():
            steps = sequences_in(one.steps)
            for ranges in kept:
                steps = without(steps, sequences_in(ranges))
            if len(steps):
                found.append(FieldSelection(one.stream, ranges_of(steps), frozenset(numbers)))
    return found
