"""Passes over tables of slices, by which a gateway plans and routes each read."""

from collections.abc import Iterable, Sequence

import numpy as np

from cubelake.kernel import _native
from cubelake.model.arrays import Ints
from cubelake.model.slices import INT64, table_of

Taker = tuple[bytes, int, int]  # a series' extents, its column among theirs, and its first row


def of_extents(takers: Sequence[Taker]) -> Ints:
    return table_of(_native.slices_of_extents(tuple(takers)))


def moved(slices: Ints, volumes: Ints, facts: np.ndarray) -> Ints:
    """At the addresses where they are read, by the facts of these ascending volumes."""
    return table_of(_native.move_slices(np.ascontiguousarray(slices, INT64), volumes, facts))


def weight(slices: Ints, volumes: Ints, facts: np.ndarray) -> float:
    """Their bytes, by the mean size of a field in those facts."""
    return _native.weigh_slices(np.ascontiguousarray(slices, INT64), volumes, facts)


def count_fields(slices: Ints) -> dict[int, int]:
    """By volume, in ascending order."""
    return _native.count_fields(np.ascontiguousarray(slices, INT64))


def deal(
    slices: Ints, shares: Sequence[Iterable[int]], numbers: dict[int, int] | None = None
) -> list[Ints]:
    """The slices of each share's volumes, in their order. Some volumes may get other `numbers`."""
    places = {volume: place for place, volumes in enumerate(shares) for volume in volumes}
    table = np.ascontiguousarray(slices, INT64)
    return list(map(table_of, _native.deal_slices(table, places, len(shares), numbers or {})))
