"""Versions, which copies keep, and orders to hide or show them. Each order holds at every site.

An order names versions and not places, so it also reaches a copy that was still on its way. Of the
orders that name a field, the one with the highest name decides, in whatever sequence they arrive.
A field that is superseded stays so.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import xxhash

from cubelake.model.arrays import Flags, Ints
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments, ends_of

Kind = Literal["withdrawn", "reinstated", "superseded"]


class Origin(NamedTuple):
    """A log in which versions were first saved."""

    site: str
    log: str  # the simulation's name at that site
    era: int = 0  # of its catalog, since one that is restored uses its numbers again
    # Whether these are copies whose originals are not known, since a site was in format 4.
    untraced: bool = False


class Version(NamedTuple):
    """Fields with one key and one version have the same bytes."""

    origin: Origin
    number: int  # of the change that saved its step in that log


def code_of(variable: Variable) -> int:
    """A number for the variable that is the same at every site."""
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(variable.identity))


class Fields(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Some variables at some moments, in the versions that one log saved."""

    origin: Origin
    variables: frozenset[int]  # as from `code_of`
    packed_moments: bytes  # ascending
    packed_numbers: bytes  # of each moment's version, packed like the bases of moments

    @classmethod
    def of(
        cls, origin: Origin, variables: Iterable[int], moments: Moments, numbers: Ints
    ) -> "Fields":
        packed = Moments(numbers, np.zeros_like(numbers)).pack()
        return cls(origin, frozenset(variables), moments.pack(), packed)

    @property
    def moments(self) -> Moments:
        return Moments.unpack(self.packed_moments)

    @property
    def numbers(self) -> Ints:
        return Moments.unpack(self.packed_numbers).base

    @property
    def ends(self) -> tuple[Moment, Moment]:
        return ends_of(self.packed_moments)

    def reaches(self, first: Moment, last: Moment) -> bool:
        begins, ends = self.ends
        return begins <= last and first <= ends

    def only(self, variables: frozenset[int], steps: Flags) -> Iterator["Fields"]:
        """Yields that part of it, unless that is empty."""
        if variables and steps.any():
            yield Fields.of(self.origin, variables, self.moments[steps], self.numbers[steps])

    def without(self, other: "Fields") -> list["Fields"]:
        if self.origin != other.origin or not self.reaches(*other.ends):
            return [self]
        shared = np.isin(self.numbers, other.numbers) & bool(self.variables & other.variables)
        rest = self.variables - other.variables
        return [*self.only(self.variables, ~shared), *self.only(rest, shared)]


class OrderName(NamedTuple):
    rank: int  # above that of every order which the sites knew when its caller looked
    stamp: float  # in the run's record
    site: str  # that took it


class Order(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    kind: Kind
    fields: tuple[Fields, ...]
    reason: str = ""
    free_at: float = 0.0  # when steps that are left with no field expire. 0 keeps their expiry
    rank: int = 0
    stamp: float = 0.0  # The record gives it these two.
    site: str = ""
    as_of: tuple[tuple[str, int], ...] = ()  # each site's last entry that its caller saw
    answers: OrderName | None = None  # if a site gave it unasked. See late_withdrawals.py.
    eras: tuple[int, ...] = ()  # of the entries in `as_of`, from format 6 on
    attempt: tuple[float, float] | None = None  # the lowest rank that it spares, from format 6 on

    @property
    def name(self) -> OrderName:
        return OrderName(self.rank, self.stamp, self.site)

    @property
    def ends(self) -> tuple[Moment, Moment]:
        ends = [end for one in self.fields for end in one.ends]
        return min(ends, default=(0, 0)), max(ends, default=(0, 0))

    def having_seen(self, marks: Mapping[str, tuple[int, int]]) -> "Order":
        """Takes the entry and era of each site, by which one that is restored knows it for lost."""
        seen = sorted(marks.items())
        as_of = tuple((site, entry) for site, (entry, _) in seen)
        return msgspec.structs.replace(self, as_of=as_of, eras=tuple(era for _, (_, era) in seen))


def fields_of(versions: Iterable[tuple[Variable, Moment, Version]]) -> tuple[Fields, ...]:
    """Puts single fields together, as an order names them."""
    steps = defaultdict[tuple[Origin, int], set[tuple[Moment, int]]](set)
    for variable, moment, (origin, number) in versions:
        steps[origin, code_of(variable)].add((moment, number))
    alike = defaultdict[tuple[Origin, tuple[tuple[Moment, int], ...]], list[int]](list)
    for (origin, code), own in steps.items():
        alike[origin, tuple(sorted(own))].append(code)
    return tuple(
        Fields.of(origin, codes, Moments.of(at for at, _ in own), np.array([n for _, n in own]))
        for (origin, own), codes in alike.items()
    )


def apart_from(fields: Iterable[Fields], others: Iterable[Fields]) -> list[Fields]:
    left = list(fields)
    for other in others:
        left = [part for one in left for part in one.without(other)]
    return left


def hidden(orders: Iterable[Order], first: Moment, last: Moment) -> dict[Kind, list[Fields]]:
    """Returns the fields that the orders leave withdrawn and superseded, around those moments."""
    near = [(order, one) for order in orders for one in order.fields if one.reaches(first, last)]
    withdrawn = list[Fields]()
    for order, fields in sorted(near, key=lambda pair: pair[0].name):
        if order.kind == "withdrawn":
            withdrawn.append(fields)
        elif order.kind == "reinstated":
            withdrawn = apart_from(withdrawn, [fields])
    superseded = [fields for order, fields in near if order.kind == "superseded"]
    return {"withdrawn": apart_from(withdrawn, superseded), "superseded": superseded}
