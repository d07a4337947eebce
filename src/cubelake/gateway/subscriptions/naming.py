"""Selectors that name some of a step's fields, and none of its others."""

import weakref
import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import msgspec
import xxhash
from cachetools import LRUCache

from cubelake.catalog.runs.altered import Numbers
from cubelake.catalog.runs.same_bytes import hash_for
from cubelake.catalog.view import View
from cubelake.model.caching import cached_property
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import TIME_AXES
from cubelake.query.parse.only import only_text
from cubelake.query.selection import ALL
from cubelake.runs.orders import code_of

Key = dict[str, str]
Keys = dict[int, Key]  # of variables, by their hashes
VARIABLES_KEPT = 200_000  # in all the sets that are remembered


@dataclass
class VariableSet:
    """What subscribers are told of some variables."""

    variables: list[Variable]
    is_prepared: bool = False

    def prepare(self) -> None:
        """Works out all that takes long. Any thread may."""
        _ = self.name, self.packed_keys, self.shared, self.listed, self.varying, self.listing
        _ = self.axes, self.is_mixed
        self.is_prepared = True

    @cached_property
    def keys(self) -> list[Key]:
        return [variable.key for variable in self.variables]

    @cached_property
    def hashes(self) -> list[int]:
        """They stand for the variables between sites, whose catalogs number them differently."""
        return [*map(hash_of, self.variables)]

    @cached_property
    def packed_hashes(self) -> bytes:
        return b"".join(one.to_bytes(8, "little") for one in self.hashes)

    @cached_property
    def packed_keys(self) -> bytes:
        return zlib.compress(msgspec.msgpack.encode(dict(zip(self.hashes, self.keys, strict=True))))

    @cached_property
    def name(self) -> str:
        return xxhash.xxh3_64_hexdigest(self.packed_hashes)

    @cached_property
    def shared(self) -> Key:
        """The keys that they all have alike."""
        pairs = set(self.keys[0].items()).intersection(*(key.items() for key in self.keys))
        return {n: v for n, v in self.keys[0].items() if (n, v) in pairs and n not in SOFT_KEYS}

    @cached_property
    def listed(self) -> Key:
        return listed(self.keys)

    @cached_property
    def varying(self) -> tuple[str, ...]:
        """The keys that a request must leave free to have them all."""
        return varying(self.keys)

    @cached_property
    def listing(self) -> Key:
        return listing(self.keys)

    @cached_property
    def is_mixed(self) -> bool:
        return len({variable.axes for variable in self.variables}) > 1

    @cached_property
    def axes(self) -> tuple[str, ...]:
        """Enough to tell the steps of each apart. A date says the year and the month too."""
        axes = {axis for variable in self.variables for axis in variable.axes}
        implied = ("year", "month") if "date" in axes and self.is_mixed else ()
        return tuple(axis for axis in TIME_AXES if axis in axes and axis not in implied)


_sets = weakref.WeakKeyDictionary[View, LRUCache[Numbers, VariableSet]]()


def variable_set(view: View, numbers: Numbers) -> VariableSet:
    if (known := _sets.get(view.whole)) is None:
        known = LRUCache(VARIABLES_KEPT, lambda one: min(len(one.variables) + 10, VARIABLES_KEPT))
        _sets[view.whole] = known
    if (found := known.get(numbers)) is None:
        found = known[numbers] = VariableSet([*map(view.variable, sorted(numbers))])
    return found


def hash_of(variable: Variable) -> int:
    return hash_for(code_of(variable))


def unpack_keys(packed: bytes) -> Keys:
    return msgspec.msgpack.decode(zlib.decompress(packed), type=Keys)


def listed(keys: Sequence[Key]) -> Key:
    """Their parameters and members, if a list asks for no others. Their step may gain more."""
    return {
        name: "/".join(dict.fromkeys(key[name] for key in keys))
        for name in ("param", "number")
        if all(name in key for key in keys) and len(_parts_by(name, dict(enumerate(keys)))) < 2
    }


def varying(keys: Sequence[Key]) -> tuple[str, ...]:
    """Returns the names that tell the variables apart."""
    names = {name for key in keys for name in key}
    differing = {name for name in names if len({key.get(name) for key in keys}) > 1}
    hard = sorted(differing.difference(SOFT_KEYS))
    is_enough = len({tuple(map(key.get, hard)) for key in keys}) == len(keys)
    return tuple(hard if is_enough else sorted(differing))


def listing(keys: Sequence[Key]) -> Key:
    """Returns keys that name exactly these variables. One that no list can give is `all`."""
    names, by_place = varying(keys), dict(enumerate(keys))
    found = {n: v for n, v in keys[0].items() if n not in names and n not in SOFT_KEYS}
    for name in names:
        values = dict.fromkeys(key.get(name, ALL) for key in keys)
        found[name] = "/".join(values) if len(_parts_by(name, by_place)) < 2 else ALL
    # With `only`, a request may still have a feature with levels of its own.
    if apart := [name for name in names if found[name] == ALL or name == "levelist"]:
        rests = {tuple((name, key[name]) for name in apart if name in key): None for key in keys}
        found["only"] = only_text(_products(dict(enumerate(map(dict, rests))), apart))
    return found


def _products(keys: Keys, names: list[str]) -> list[dict[str, list[str]]]:
    """Parts keys into sets that each have every combination of their values."""
    if choices := [parts for name in names if len(parts := _parts_by(name, keys)) > 1]:
        return [one for part in min(choices, key=len) for one in _products(part, names)]
    first = next(iter(keys.values()))
    return [{name: [*dict.fromkeys(key[name] for key in keys.values())] for name in first}]


def narrowed(key: Key, own: Sequence[Key], others: Iterable[Key]) -> Key:
    """Fits a selector to those variables, and adds the keys that leave out the others."""
    key, left = dict(key), list(others)
    for name in sorted(own[0], key=SOFT_KEYS.__contains__):
        if _can_list(name, own):
            values = dict.fromkeys(one[name] for one in own)
            named = [other for other in left if other.get(name) in values]
            if name in key or len(named) < len(left) or (len(values) < 2 and name not in SOFT_KEYS):
                key[name], left = "/".join(values), named
    return key | listed(own)


def split(own: Keys, spared: Sequence[Key]) -> list[Keys]:
    """Parts variables, so that a selector for each part leaves out those that are to be spared."""
    names = sorted({name for key in own.values() for name in key})
    values = {name: {key.get(name) for key in own.values()} for name in names}
    shared = [name for name in names if _can_list(name, [*own.values()])]
    spared = [key for key in spared if all(key.get(name) in values[name] for name in shared)]
    choices = [parts for name in names if spared and len(parts := _parts_by(name, own)) > 1]
    if not choices:
        return [own]
    return [some for part in min(choices, key=len) for some in split(part, spared)]


def _can_list(name: str, keys: Sequence[Key]) -> bool:
    """Whether a selector for these variables may list their values of one key.

    A request that lists two grids asks for each variable on both, so each must be on both.
    """
    values = {key.get(name) for key in keys}
    if None in values:
        return False
    is_plain = name not in SOFT_KEYS or len(values) < 2
    return is_plain or len(_parts_by(name, dict(enumerate(keys)))) < 2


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
