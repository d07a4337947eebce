"""Finds the cells that a list of cells has twice, as NEMO's grids do at their sides and fold."""

import numpy as np

from cubelake.model.arrays import Flags, Floats

_SAME = 5e-5  # degrees, which is what float32 tells apart
_MOST_REPEATS = 4  # More cells with one centre lie at a pole, or have a fill value for it.


def repeated_cells(latitude: Floats, longitude: Floats, area: Floats) -> Flags:
    """Flags all but one of the cells that have the same centre and area."""
    north, east = latitude.round(5), (longitude + _SAME) % 360
    order = np.lexsort((east, north))
    order = order[(area[order] > 0) & (np.abs(north[order]) < 90 - _SAME)]
    is_new = (np.diff(north[order], prepend=np.inf) != 0) | (
        np.diff(east[order], prepend=0) > _SAME
    )
    place = is_new.cumsum()
    count = np.bincount(place)[place]
    shared = (count > 1) & (count <= _MOST_REPEATS)
    cells, place = order[shared], place[shared]
    cells = cells[np.lexsort((cells, place))]
    cells = cells[np.lexsort((_in_side_columns(cells, place, len(area)), place))]
    kept, repeated = cells[place.searchsorted(place)], np.zeros(len(area), bool)
    repeated[cells] = (cells != kept) & np.isclose(area[cells], area[kept], rtol=0.01)
    return repeated


def _in_side_columns(cells: np.ndarray, place: np.ndarray, size: int) -> Flags:
    """Models may leave those blank. Each repeats the cell that is a row less two cells away."""
    distances, counts = np.unique(np.diff(cells)[np.diff(place) == 0], return_counts=True)
    width = distances[counts.argmax()] + 2 if len(counts) else size
    return np.isin(cells % width, (0, width - 1)) & (2 * counts.max(initial=0) * width > size)
