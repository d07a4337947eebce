"""How an order of format 3 or 4 reaches the copies that were on their way when it was given.

An order names fields by one site's own numbers, as its caller saw them. A copy may be saved at
another site just afterwards, so the order also has their keys. That site hides what `copy` has
saved under those keys by the time it hears of the order. From then on it saves no such copy.
"""

from typing import NamedTuple

import msgspec


class Keys(NamedTuple):
    """Some variables at some moments, as every site knows them."""

    variables: frozenset[int]  # as from `orders.code_of`
    moments: bytes


class Copies(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    keys: tuple[Keys, ...]
    marks: tuple[tuple[str, str], ...]  # by site. The caller has seen what was saved until then.
    sites: tuple[str, ...] | None = None  # that the order is for, or None for all
