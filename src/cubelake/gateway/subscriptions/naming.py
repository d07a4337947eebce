"""Selectors that name some of a step's fields, and none of its others."""

import functools
import struct
import weakref
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from operator import attrgetter

import msgspec
import xxhash
from cachetools import LRUCache

from cubelake.catalog.runs.changes import Numbers
from cubelake.catalog.runs.same_bytes import hash_for
from cubelake.catalog.view import View
from cubelake.gateway.subscriptions.key_table import Key, KeyTable
from cubelake.model.caching import cached_property
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import TIME_AXES
from cubelake.query import Request, Timing
from cubelake.query.parse.only import only_text
from cubelake.query.selection import ALL
from cubelake.runs.orders import code_of

Keys = dict[int, Key]  # of variables, by their hashes
VARIABLES_KEPT = 200_000  # in all the sets that are remembered


@dataclass
class VariableSet:
    """What subscribers are told of some variables."""

    numbers: list[int]
    variables: list[Variable]
    hash_by_number: Callable[[int], int]
    _timings: dict[bool, dict[Timing, Numbers]] = field(default_factory=dict)

    @cached_property
    def keys(self) -> list[Key]:
        return [variable.key for variable in self.variables]

    @cached_property
    def table(self) -> KeyTable:
        return KeyTable(self.keys)

    @cached_property
    def hashes(self) -> list[int]:
        """They stand for the variables between sites, whose catalogs number them differently."""
        return [*map(self.hash_by_number, self.numbers)]

    @cached_property
    def packed_hashes(self) -> bytes:
        return struct.pack(f"<{len(self.hashes)}Q", *self.hashes)

    @cached_property
    def packed_keys(self) -> bytes:
        keys = dict(zip(self.hashes, self.keys, strict=True))
        return zlib.compress(msgspec.msgpack.encode(keys), zlib.Z_BEST_SPEED)

    @cached_property
    def name(self) -> str:
        return xxhash.xxh3_64_hexdigest(self.packed_hashes)

    @cached_property
    def shared(self) -> Key:
        """The keys that they all have alike."""
        return _shared(self.table)

    @cached_property
    def listed(self) -> Key:
        return listed(self.table)

    @cached_property
    def varying(self) -> tuple[str, ...]:
        """The keys that a request must leave free to have them all."""
        return varying(self.table)

    @cached_property
    def listing(self) -> Key:
        return listing(self.table)

    @cached_property
    def is_mixed(self) -> bool:
        return len(set(map(attrgetter("axes"), self.variables))) > 1

    @cached_property
    def axes(self) -> tuple[str, ...]:
        """Enough to tell the steps of each apart. A date says the year and the month too."""
        axes = set[str]().union(*set(map(attrgetter("axes"), self.variables)))
        implied = ("year", "month") if "date" in axes and self.is_mixed else ()
        return tuple(axis for axis in TIME_AXES if axis in axes and axis not in implied)

    def by_timing(self, request: Request) -> dict[Timing, Numbers]:
        if request.by_valid_time not in self._timings:
            groups = defaultdict(list)
            for number, variable in zip(self.numbers, self.variables, strict=True):
                groups[request.timing(variable)].append(number)
            self._timings[request.by_valid_time] = {t: Numbers(own) for t, own in groups.items()}
        return self._timings[request.by_valid_time]


class _Known:
    """Subscribers who follow different parts of a step share its variables' hashes."""

    def __init__(self, view: View) -> None:
        self.hash = functools.lru_cache(VARIABLES_KEPT)(lambda one: hash_of(view.variable(one)))
        self.sets = LRUCache[Numbers, VariableSet](
            VARIABLES_KEPT, lambda one: min(len(one.numbers) + 10, VARIABLES_KEPT)
        )


_known = weakref.WeakKeyDictionary[View, _Known]()


def variable_set(view: View, numbers: Numbers) -> VariableSet:
    if (known := _known.get(view.whole)) is None:
        known = _known[view.whole] = _Known(weakref.proxy(view.whole))
    if (found := known.sets.get(numbers)) is None:
        ordered = sorted(numbers)
        found = known.sets[numbers] = VariableSet(ordered, view.variables(ordered), known.hash)
    return found


def hash_of(variable: Variable) -> int:
    return hash_for(code_of(variable))


def unpack_keys(packed: bytes) -> Keys:
    return msgspec.msgpack.decode(zlib.decompress(packed), type=Keys)


def _shared(table: KeyTable) -> Key:
    first = table.keys[0].items()
    return {n: v for n, v in first if n not in table.differing and n not in SOFT_KEYS}


def listed(table: KeyTable) -> Key:
    """Their parameters and members, if a list asks for no others. Their step may gain more."""
    names = ("param", "number")
    return {n: table.joined(n) for n in names if table.all_have(n) and table.is_crossed(n)}


def varying(table: KeyTable) -> tuple[str, ...]:
    """Returns the names that tell the variables apart."""
    hard = table.differing.keys() - set(SOFT_KEYS)
    return tuple(sorted(hard if table.count(hard) == len(table.keys) else table.differing))


def listing(table: KeyTable) -> Key:
    """Returns keys that name exactly these variables. One that no list can give is `all`."""
    names = varying(table)
    found = {n: v for n, v in table.keys[0].items() if n not in names and n not in SOFT_KEYS}
    for name in names:
        found[name] = table.joined(name) if table.is_crossed(name) else ALL
    # With `only`, a request may still have a feature with levels of its own.
    if apart := [name for name in names if found[name] == ALL or name == "levelist"]:
        rows = (zip(apart, row, strict=True) for row in table.rows(apart))
        rests = [{name: value for name, value in row if value is not None} for row in rows]
        found["only"] = only_text(_products(dict(enumerate(rests)), apart))
    return found


def _products(keys: Keys, names: list[str]) -> list[dict[str, list[str]]]:
    """Parts keys into sets that each have every combination of their values."""
    if choices := [parts for name in names if len(parts := _parts_by(name, keys)) > 1]:
        return [one for part in min(choices, key=len) for one in _products(part, names)]
    first = next(iter(keys.values()))
    return [{name: [*dict.fromkeys(key[name] for key in keys.values())] for name in first}]


def narrowed(key: Key, own: KeyTable, others: Iterable[Key]) -> Key:
    """Fits a selector to those variables, and adds the keys that leave out the others."""
    key, left = dict(key), list(others)
    for name in sorted(own.keys[0], key=SOFT_KEYS.__contains__):
        if _can_list(name, own):
            values = set(own.values[name])
            named = [other for other in left if other.get(name) in values]
            if name in key or len(named) < len(left) or (len(values) < 2 and name not in SOFT_KEYS):
                key[name], left = own.joined(name), named
    return key | listed(own)


def split(own: Keys, spared: Sequence[Key]) -> list[Keys]:
    """Parts variables, so that a selector for each part leaves out those that are to be spared."""
    table = KeyTable([*own.values()])
    names = sorted(table.values)
    values = {name: set(table.values[name]) for name in names if _can_list(name, table)}
    spared = [key for key in spared if all(key.get(name) in values[name] for name in values)]
    choices = [parts for name in names if spared and len(parts := _parts_by(name, own)) > 1]
    if not choices:
        return [own]
    return [some for part in min(choices, key=len) for some in split(part, spared)]


def _can_list(name: str, table: KeyTable) -> bool:
    """Whether a selector for these variables may list their values of one key.

    A request that lists two grids asks for each variable on both, so each must be on both.
    """
    return table.all_have(name) and (name not in SOFT_KEYS or table.is_crossed(name))


def _parts_by(name: str, keys: Keys) -> list[Keys]:
    """Groups variables by one key. Values that come with the same other keys stay together."""
    by_value = defaultdict[str | None, Keys](dict)
    for code, key in keys.items():
        by_value[key.get(name)][code] = key
    if len(by_value) < 2:
        return list(by_value.values())
    parts, others = defaultdict[object, Keys](dict), set[str]().union(*keys.values()) - {name}
    for value, own in by_value.items():
        rests = frozenset(tuple(map(key.get, others)) for key in own.values())
        parts[value and rests] |= own
    return list(parts.values())
