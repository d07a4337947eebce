"""Keeps a withdrawal from taking the fields that an upload repeated after it was called.

A withdrawal spares what is saved later, so it counts as having come first. The upload would then
have saved its unchanged fields anew. So the site that took the upload reinstates them, in the entry
that applies the withdrawal. No other site knows of them in time, and neither call has to wait.
"""

from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.runs import apply_orders, hiding, lost_orders
from cubelake.catalog.state.indexed import State
from cubelake.runs.orders import Fields, Order, apart_from
from cubelake.runs.record import RunName, RunRecord


def answer(state: State, run: RunName, order: Order) -> RunRecord | None:
    """Returns the orders, if any, with which this site answers one that it has just obeyed."""
    streams = apply_orders.streams_of_run(state, run.name).reaching(*order.ends, 0)
    if order.kind != "withdrawn" or not any(one.repeats.rows for one in streams):
        return None
    records, answers = state.tables.runs[run.name].values(), []
    known = [one for own in records for one in state.order_spans.reaching(own, *order.ends)]
    blank = Order("reinstated", (), rank=max(one.rank for one in known), answers=order.name)
    if taken := list(_repeated(state, run, order.fields, _mark_of(state, order), shown=False)):
        due = (fields for one in known for fields in _due(state, run, one, known))
        answers.append(replace(blank, fields=tuple(apart_from(taken, due))))
    # An answer to an earlier withdrawal may outrank this one, whose caller did see the upload.
    missed = _repeated(state, run, _due(state, run, order, known), 0, shown=True)
    answers.append(replace(order, fields=tuple(missed), rank=blank.rank, answers=order.name))
    given = tuple(one for one in answers if one.fields)
    return RunRecord(run, orders={state.tables.site: given}) if given else None


def _due(state: State, run: RunName, order: Order, known: list[Order]) -> list[Fields]:
    """Returns the fields that an order is to keep hidden, if it is a user's withdrawal."""
    if order.kind != "withdrawn" or order.answers:
        return []
    later = (one for one in known if one.name > order.name and not one.answers)
    undone = (fields for one in later if one.kind == "reinstated" for fields in one.fields)
    spared = _repeated(state, run, order.fields, _mark_of(state, order))
    return apart_from(order.fields, [*undone, *spared])


def _mark_of(state: State, order: Order) -> int:
    seen = dict(order.as_of).get(state.tables.site, state.index)
    return min(seen, lost_orders.last_known_to(state, order))


def _repeated(
    state: State, run: RunName, named: Iterable[Fields], since: int, *, shown: bool | None = None
) -> Iterator[Fields]:
    """Yields the named fields that were repeated here after that entry, and are so `shown`."""
    codes = apply_orders.VariableCodes(state.tables)
    for stream, alike, held in hiding.groups_in(
        state, apply_orders.held_of(state, run.name, named)
    ):
        steps = np.intersect1d(held, stream.repeats.steps_since(since, alike[0]))
        if shown is not None:
            steps = steps[np.isin(steps, stream.readable(alike[0], steps)) == shown]
        for origin, own, numbers in stream.versions_of(alike[0], steps):
            yield Fields.of(origin, map(codes.__getitem__, alike), stream.moments(own), numbers)
