"""An order that a site lost in a restore, and has regained, spares what was sent again since.

Its entry numbers are of another history, so the site goes by the time. An upload after a
restore is in an era that began after the order was given.
"""

from collections.abc import Iterator

from cubelake.catalog.eras import ERAS_KEPT, Mark
from cubelake.catalog.state.hiding_codes import ranges_of
from cubelake.catalog.state.indexed import State
from cubelake.simulations.orders import Order
from cubelake.simulations.record import FieldSelection


def note_repeat(state: State, now: float) -> None:
    tables = state.tables
    rows, era = tables.first_repeats, tables.eras[-1].start if tables.eras else 0
    if not rows or rows[-1][1] < era:
        tables.first_repeats = (*rows[1 - ERAS_KEPT :], (now, state.index))


def last_known_to(state: State, order: Order) -> int:
    """Returns an entry after which no repeat came before the order."""
    rows = state.tables.first_repeats if _may_be_lost(state, order) else ()
    return next((entry - 1 for at, entry in rows if at > order.stamp), state.index)


def _may_be_lost(state: State, order: Order) -> bool:
    """Another site's clock is trusted only if its order is surely of a lost history."""
    site, marks = state.tables.site, zip(order.as_of, order.eras, strict=False)
    own = (Mark(entry, era) for (name, entry), era in marks if name == site)
    return order.site == site or not all(map(state.has_passed, own))


def repeated_since(
    state: State, order: Order, named: list[FieldSelection]
) -> Iterator[FieldSelection]:
    entry = last_known_to(state, order)
    for one in named if entry < state.index else ():
        repeats = state.tables.streams[one.stream].repeats
        for number in sorted(one.variables or ()):
            if len(steps := repeats.steps_since(entry, number)):
                yield FieldSelection(one.stream, ranges_of(steps), frozenset([number]))
