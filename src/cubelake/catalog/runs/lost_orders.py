"""An order that a site lost in a restore, and has regained, spares what was sent again since.

Its entry numbers are of another history, so the site goes by the time. An upload after a
restore is in an era that began after the order was given.
An order that was merely held up spares the fields that have passed to an attempt which it did not
outrank, at whatever site.
"""

from collections.abc import Iterator

from cubelake.catalog.eras import ERAS_KEPT, Mark
from cubelake.catalog.runs import field_attempts
from cubelake.catalog.state.hiding_codes import ranges_of
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.runs.orders import Order
from cubelake.runs.record import FieldSelection, RunRecord


@revised
def note_repeat(state: State, now: float) -> None:
    tables = state.tables
    rows, era = tables.first_repeats, tables.eras[-1].start if tables.eras else 0
    if not rows or rows[-1][1] < era:
        tables.first_repeats = (*rows[1 - ERAS_KEPT :], (now, state.index))


def last_known_to(state: State, order: Order, *, is_regained: bool = False) -> int:
    """Returns an entry after which no repeat came before the order.

    Clocks can be wrong, so they count only for an order that is surely of a lost history: one of
    the site's own that it has `regained`, or one that saw an entry which the site has not passed.
    """
    site, marks = state.tables.site, zip(order.as_of, order.eras, strict=False)
    own = (Mark(entry, era) for (name, entry), era in marks if name == site)
    rows = state.tables.first_repeats if is_regained or not all(map(state.has_passed, own)) else ()
    return next((entry - 1 for at, entry in rows if at > order.stamp), state.index)


def spared_by(
    state: State, record: RunRecord, order: Order, named: list[FieldSelection], *, is_told: bool
) -> Iterator[FieldSelection]:
    """Yields fields that the order must not supersede. The record is from before it came."""
    is_regained = is_told and order.site == state.tables.site
    yield from _repeated_since(state, last_known_to(state, order, is_regained=is_regained), named)
    if is_told and order.attempt:
        for one in field_attempts.among(state, record, named):
            if (are_as_high := (one.last >= complex(*order.attempt)) & (one.last.imag >= 0)).any():
                yield one.only(are_as_high).selection


def _repeated_since(
    state: State, entry: int, named: list[FieldSelection]
) -> Iterator[FieldSelection]:
    for one in named if entry < state.index else ():
        repeats = state.tables.streams[one.stream].repeats
        for number in sorted(one.variables or ()):
            if len(steps := repeats.steps_since(entry, number)):
                yield FieldSelection(one.stream, ranges_of(steps), frozenset([number]))
