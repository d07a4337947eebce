"""The order of series in a result: by key, with numbers by size, and then by time."""

from functools import lru_cache
from operator import attrgetter, itemgetter

from cubelake.client.results.ledger import Fragment
from cubelake.model.field import SOFT_KEYS, Identity, Variable

Ranks = list[tuple[int, ...]] | None
_latest: tuple[list[Variable], Ranks] = [], None  # The next place asked for has the same series.


def first_moment(fragment: Fragment) -> tuple[int, int]:
    return moment_at(fragment, 0)


def moment_at(fragment: Fragment, row: int) -> tuple[int, int]:
    return fragment.moments.base.item(row), fragment.moments.lead.item(row)


@lru_cache(maxsize=4096)  # an ensemble asks about the same few values thousands of times
def natural(value: str) -> tuple[int, float, str]:
    """Sorts numbers by size, before words."""
    digits = value.removeprefix("-").replace(".", "", 1)
    return (0, float(value), value) if digits.isdecimal() else (1, 0.0, value)


@lru_cache(maxsize=4096)  # and equal ranks that are one object compare at once
def _rank_of_pair(pair: tuple[str, str]) -> tuple | None:
    return None if pair[0] in SOFT_KEYS else (pair[0], natural(pair[1]))


def rank_of(identity: Identity, first: Fragment) -> tuple:
    return (*filter(None, map(_rank_of_pair, identity[0])),), moment_at(first, 0), identity


def ranks_at_once(variables: list[Variable]) -> Ranks:
    """For each variable, numbers that sort as its key does, found a column at a time.

    None unless all have the same keys and axes, and agree on the soft keys.
    """
    global _latest
    if (latest := _latest)[0] != variables:
        latest = _latest = variables, _rank_by_columns(variables)
    return latest[1]


def _rank_by_columns(variables: list[Variable]) -> Ranks:
    keys = list(map(attrgetter("key"), variables))
    axes = set(map(attrgetter("axes"), variables))
    if len(axes) != 1 or len(set(map(len, keys))) != 1 or len(keys[0]) < 2:
        return None
    names, places = sorted(keys[0]), [[0] * len(keys)]
    try:
        columns = zip(*map(itemgetter(*names), keys), strict=True)
    except KeyError:
        return None
    for name, column in zip(names, columns, strict=True):
        if column.count(column[0]) < len(column):
            if name in SOFT_KEYS:
                return None
            order = {value: at for at, value in enumerate(sorted(set(column), key=natural))}
            places.append(list(map(order.__getitem__, column)))
    return list(zip(*places, strict=True))
