"""The schedules that writers have declared for a simulation, as its record holds them."""

from itertools import product

import msgspec

from cubelake.errors import TooLarge
from cubelake.model.field import Variable
from cubelake.query.parse.schedules import SchedulePart, declarations_for, fits
from cubelake.query.parse.spelling import LAST_DAY
from cubelake.query.schedules.declared import Declarations, covers
from cubelake.query.selection import KeyValues

MOST_ORDERS = 20_000  # of one simulation. A further one is refused.
TICK = 0.001  # seconds by which an order follows the last, if the clock is behind that


class Order(msgspec.Struct, frozen=True, array_like=True):
    """One schedule, for those of the simulation's variables that have these keys."""

    issued: float
    keys: dict[str, KeyValues]
    parts: list[SchedulePart]

    def for_variable(self, variable: Variable) -> Declarations:
        if not fits(self.keys, variable):
            return Declarations()
        return declarations_for(self.parts, variable, self.issued)

    @property
    def packed_keys(self) -> bytes:
        return msgspec.msgpack.encode(self.keys, order="deterministic")

    @property
    def is_for_good(self) -> bool:
        return any(part.output.meets(LAST_DAY, LAST_DAY) for part in self.parts)

    def replaces(self, earlier: "Order") -> bool:
        """Whether it speaks for all the variables and dates that the earlier one did."""
        filters = [part.filters for part in (*self.parts, *earlier.parts)]
        is_alike = self.keys == earlier.keys and filters.count(filters[0]) == len(filters)
        later, before = (tuple(part.output for part in own.parts) for own in (self, earlier))
        return is_alike and covers(later, before)


def orders_in(packed: bytes) -> list[Order]:
    return msgspec.msgpack.decode(packed, type=list[Order]) if packed else []


def pack(orders: list[Order]) -> bytes:
    return msgspec.msgpack.encode(orders, order="deterministic")


def next_issue(packed: bytes, now: float) -> float:
    return max([now, *(order.issued + TICK for order in orders_in(packed))])


def check_room(packed: bytes, news: list[Order]) -> None:
    count = len(orders_in(merge(packed, pack(news))))
    if count > MOST_ORDERS and count > len(orders_in(packed)):
        raise TooLarge(
            f"the schedule is not recorded, since its run has {MOST_ORDERS:,} already."
            " Give one for a wider range of dates, which replaces those within it"
        )


def merge(one: bytes, other: bytes) -> bytes:
    """The orders of both, without those that later ones replace. Their order does not matter."""
    if one == other or not (one and other):
        return one or other
    ours, theirs = ({(o.issued, pack([o])): o for o in orders_in(own)} for own in (one, other))
    # Neither holds an order that another of its own replaces.
    only_ours, only_theirs = ours.keys() - theirs.keys(), theirs.keys() - ours.keys()
    both, pairs = ours | theirs, map(sorted, product(only_ours, only_theirs))
    replaced = {earlier for earlier, later in pairs if both[later].replaces(both[earlier])}
    return pack([both[rank] for rank in sorted(both.keys() - replaced)])
