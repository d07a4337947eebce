"""A series may go on from one grid to a twin, whose coordinates differ only by rounding."""

from itertools import combinations

import numpy as np

from cubelake.model.arrays import distinct
from cubelake.model.field import GridSpec
from cubelake.protocol.answer import Basis, SiteResult
from cubelake.reductions.planning.tracks import InputSeries, without_keys

_SAME_PLACE = 1e-4  # degrees. Files round a grid's coordinates, often to float32.


def twin_grids(results: list[SiteResult]) -> dict[str, str]:
    """For each grid that is the twin of an earlier one, the name of that."""
    grids = {name: own.grid for result in results for name, own in result.reach.items()}
    pairs = combinations(sorted(grids, reverse=True), 2)
    return {name: other for name, other in pairs if _are_twins(grids[name], grids[other])}


def twin_series(basis: Basis, tracks: list[InputSeries]) -> list[list[InputSeries]]:
    """The parts of each such series, which hold other times than each other."""
    families: dict[object, list[InputSeries]] = {}
    for track in (track for track in tracks if basis.twins and track.times.changes_grid):
        families.setdefault(without_keys(track.variable, {"gridspec"}).identity, []).append(track)

    def is_one_series(parts: list[InputSeries]) -> bool:
        begins = np.concatenate([part.times.begin for part in parts])
        grids = {basis.twins.get(part.grid, part.grid) for part in parts}
        return len(parts) > 1 == len(grids) and len(distinct(begins)) == len(begins)

    return list(filter(is_one_series, families.values()))


def _are_twins(one: GridSpec | None, other: GridSpec | None) -> bool:
    if not (one and other and (one.kind, one.size) == (other.kind, other.size)):
        return False
    pairs = [
        (one.parameters.get(name), other.parameters.get(name))
        for name in one.parameters | other.parameters
    ]
    return one.kind in ("regular_ll", "regular_gg", "rotated_ll") and all(
        a == b or (isinstance(a, float) and isinstance(b, float) and abs(a - b) < _SAME_PLACE)
        for a, b in pairs
    )
