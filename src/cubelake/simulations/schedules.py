"""The schedules that writers have declared for a simulation, as its record holds them."""

from collections import defaultdict
from itertools import chain

import msgspec

from cubelake.model.field import Variable
from cubelake.query.parse.schedules import SchedulePart, declarations_for, fits
from cubelake.query.parse.spelling import LAST_DAY
from cubelake.query.schedules.declared import Declarations, covers
from cubelake.query.selection import KeyValues

MOST_ORDERS = 256  # The variables that exist by then keep what older ones gave them.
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


def merge(one: bytes, other: bytes, site_format: int = 4) -> bytes:
    """The orders of both, without those that later ones replace. Their order does not matter.

    The last `MOST_ORDERS` stay, and from format 4 on also the last so many that have no end.
    """
    if one == other or not (one and other):
        return one or other
    distinct = {(order.issued, pack([order])): order for order in orders_in(one) + orders_in(other)}
    ranked = [order for _, order in sorted(distinct.items())]
    by_keys: defaultdict[bytes, list[int]] = defaultdict(list)
    for at, order in enumerate(ranked):
        alike = by_keys[order.packed_keys]
        alike[:] = [*(earlier for earlier in alike if not order.replaces(ranked[earlier])), at]
    kept = [ranked[at] for at in sorted(chain(*by_keys.values()))]
    lasting = [at for at, order in enumerate(kept) if site_format >= 4 and order.is_for_good]
    places = {*range(len(kept))[-MOST_ORDERS:], *lasting[-MOST_ORDERS:]}
    return pack([kept[at] for at in sorted(places)])
