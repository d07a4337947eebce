"""Which of an archive's fields a site has already, going by their keys."""

import re
from collections import defaultdict
from collections.abc import Callable, Mapping

import numpy as np
from numpy.typing import NDArray

from cubelake.client.imports.listing import Listing, by_variable
from cubelake.client.read.frames import Keys
from cubelake.errors import BadRequest, NotFound
from cubelake.model.arrays import Flags
from cubelake.model.field import GRID_FILE_KEY, Identity, Variable

_PLAIN = re.compile(r"[\w.-]+")  # Any other value could be read as a list or a range.


def are_stored(
    keys: Callable[[Mapping[str, str]], Keys], site: str, listing: Listing, rows: NDArray
) -> Flags:
    """One call serves all the runs that have the same keys, such as a forecast's starts."""
    by_selector = defaultdict[tuple[tuple[str, str], ...], list[NDArray]](list)
    for own in np.split(np.arange(len(rows)), np.flatnonzero(np.diff(rows["run"])) + 1):
        if variables := [listing.variables[one] for one in np.unique(rows["variable"][own])]:
            by_selector[_shared_keys(variables)].append(own)
    is_stored = np.zeros(len(rows), bool)
    for selector, runs in by_selector.items():
        times, places = _times_at(keys, dict(selector, site=site)), np.concatenate(runs)
        for number, own, moments in by_variable(rows[places]):
            if held := times.get(listing.variables[number].identity):
                is_stored[places[own]] = np.isin(moments.sortable(), np.concatenate(held))
    return is_stored


def _shared_keys(variables: list[Variable]) -> tuple[tuple[str, str], ...]:
    shared = set.intersection(*(set(one.key.items()) for one in variables))
    plain = {name: value for name, value in shared if _PLAIN.fullmatch(value)}
    if any(GRID_FILE_KEY in one.key for one in variables):
        plain.setdefault(GRID_FILE_KEY, "all")
    return tuple(sorted(plain.items()))


def _times_at(
    keys: Callable[[Mapping[str, str]], Keys], selector: Mapping[str, str]
) -> dict[Identity, list[NDArray]]:
    times = defaultdict[Identity, list[NDArray]](list)
    try:
        for fragment in keys(selector).ledger.fragments():
            times[fragment.variable.identity].append(fragment.moments.sortable())
    except (NotFound, BadRequest):  # The latter, if no stored field has one of the keys.
        return {}
    return times
