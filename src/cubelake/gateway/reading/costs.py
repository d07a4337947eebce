"""What a read would take of the nodes if nothing were cached, from how its fields are stored.

The gateway has no stripe's head, so it works out the size of chunks as sealing would have.
"""

import math

import numpy as np

from cubelake.catalog.state.rows import Volume
from cubelake.catalog.view import View
from cubelake.kernel.layers import LAYER_ROWS
from cubelake.kernel.sheets import MOST_ROWS
from cubelake.model.arrays import Ints
from cubelake.model.slices import COLUMN, COUNT, STRIDE, VOLUME
from cubelake.protocol.api import SiteCost
from cubelake.scheduling.disk_queue import BYTES_A_READ, SLOW_READ, TRANSFER_BYTES
from cubelake.sealed import piece_cells

CPU_A_READ, CPU_A_DECODED_VALUE = 1e-4, 1e-9  # seconds
PAGE, INDEXED_FROM = 4096, 1 << 18  # bytes. A larger field's index is read in parts.


class Area:
    """The cells that are read of each field of a grid."""

    def __init__(self, grid_cells: int, cells: int, ranges: int, *, scattered: bool) -> None:
        self.grid_cells, self.cells, self._ranges = grid_cells, cells, ranges
        self._scattered = scattered

    def pieces(self, size: int) -> tuple[float, float]:
        """Of so many neighbouring cells: those that it touches, and the runs that they make.

        An area's ranges tell the length of its outline, along which pieces are only partly wanted.
        """
        cut = self._ranges - 1 if self._scattered else 1.3 * (self._ranges - 1) / math.sqrt(size)
        pieces = min(max(1, self.cells / size) + cut, math.ceil(self.grid_cells / size))
        return pieces, min(1 + (cut if self._scattered else cut / 2), pieces)


def add_cold_cost(
    cost: SiteCost, view: View, slices: Ints, area: Area, scale: int, seconds_a_read: float
) -> None:
    """`scale` is the setting `piece_scale`."""
    slices = view.into_stripes(slices)
    slices = slices[slices[:, VOLUME].argsort(kind="stable")]
    reads = size = 0.0
    for own in np.split(slices, np.flatnonzero(np.diff(slices[:, VOLUME])) + 1):
        if not ((volume := view.volumes.get(int(own[0, VOLUME]))) and volume.fields):
            continue
        if volume.stripe:
            found = _of_stripe(volume, own, area, scale, slow=seconds_a_read > SLOW_READ)
        else:
            found = _of_copies(int(own[:, COUNT].sum()), volume.bytes / volume.fields, area)
        reads, size = reads + found[0], size + found[1]
        cost.node_seconds += CPU_A_READ * found[0] + CPU_A_DECODED_VALUE * found[2]
    cost.disk_reads += math.ceil(reads)
    cost.disk_bytes += math.ceil(size)
    cost.disk_seconds += (reads + size / BYTES_A_READ) * seconds_a_read


def _of_stripe(
    volume: Volume, slices: Ints, area: Area, scale: int, *, slow: bool
) -> tuple[float, float, float]:
    """The reads, their bytes, and the values that are decoded."""
    stripe = volume.stripe
    assert stripe
    depth = min(volume.fields, stripe.depth or MOST_ROWS, MOST_ROWS)
    a_value = stripe.shard_bytes * stripe.data_shards / volume.fields / area.grid_cells
    piece = piece_cells(area.grid_cells, depth, a_value, scale, cubes=stripe.cubes)
    spanned = int(((slices[:, COUNT] - 1) * slices[:, STRIDE] + 1).sum())
    sheets = max(len(set(slices[:, COLUMN].tolist())), math.ceil(spanned / depth))
    sheets = min(sheets, math.ceil(volume.fields / depth))
    rows = min(depth, math.ceil(spanned / sheets / LAYER_ROWS) * LAYER_ROWS)
    pieces, runs = area.pieces(piece)
    size = pieces * piece * depth * a_value
    reads = max(runs, size / TRANSFER_BYTES)
    if 2 * rows <= depth and pieces > runs and not slow:
        reads, size = pieces, size * rows / depth
    return sheets * reads, sheets * size, sheets * rows * pieces * piece


def _of_copies(fields: int, size: float, area: Area) -> tuple[float, float, float]:
    if area.cells == area.grid_cells or size < INDEXED_FROM:
        return fields * math.ceil(size / TRANSFER_BYTES), fields * size, fields * area.cells
    pieces, runs = area.pieces(PAGE // 2)
    return fields * (1 + 2 * runs), fields * PAGE * (1 + runs + pieces), fields * pieces * PAGE / 2
