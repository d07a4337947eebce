"""Selects a grid's cells for an answer, and carries many of them without a copy.

Many cells are encoded where they are selected, and stay at their site until the entry gateway
asks for them. It asks only one of the sites that have the same. Their SiteResults hold a stand-in.
"""

from typing import NamedTuple

import msgspec
import xxhash

from cubelake import geometry
from cubelake.geometry.features import least_effort
from cubelake.geometry.grids.cache import Coordinates
from cubelake.geometry.interpolation import select_to_interpolate
from cubelake.geometry.regions.shapes import share_on_grid
from cubelake.geometry.targets import Interpolation
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.field import GridSpec
from cubelake.protocol.answer import PREFIX, Cells, PackedResult, frame_head
from cubelake.runtime import runtime
from cubelake.scheduling.effort import charge

MANY = 30_000  # cells. Within their SiteResult they would hold up the connection that points use.


class Encoded(NamedTuple):
    digest: bytes
    content: bytes


class Selected(NamedTuple):
    ranges: Ints
    cells: Cells
    encoded: Encoded | None = None  # With these, `cells` is the stand-in.


def select_cells(
    grid: GridSpec,
    feature: geometry.Feature,
    coordinates: Coordinates | None,
    how: Interpolation | None,
    partial: bool,
    apart: bool = False,
) -> Selected:
    """`apart` is whether the entry gateway knows how to ask for many cells."""
    charge(least_effort(feature))
    if how:
        selection, cells = select_to_interpolate(grid, feature, coordinates, how, partial)
    else:
        selection = geometry.select(grid, feature, coordinates, partial)
        cells = selection.described(grid)
    ranges, cells.share = selection.ranges, share_on_grid(selection.grid, feature)
    if not (apart and cells.count + (cells.blend.places.count if cells.blend else 0) >= MANY):
        return Selected(ranges, cells)
    del selection
    charge(cells.count)
    content = msgspec.msgpack.encode(cells)
    stand_in = Cells(cells.count, b"", b"", b"", strays=cells.strays, share=cells.share)
    return Selected(ranges, stand_in, Encoded(xxhash.xxh3_128_digest(content), content))


def result_frame(result: PackedResult, encoded: dict[str, Buffer]) -> list[Buffer]:
    """With these grids' cells in place of their stand-ins."""
    if not encoded:
        return [frame_head(result)]
    gap = runtime().random.randbytes(16)
    cells = {grid: msgspec.Raw(gap) if grid in encoded else c for grid, c in result.cells.items()}
    around = msgspec.msgpack.encode(msgspec.structs.replace(result, cells=cells)).split(gap)
    parts: list[Buffer] = [around[0]]
    for grid, after in zip(filter(encoded.__contains__, cells), around[1:], strict=True):
        parts += [encoded[grid], after]
    return [PREFIX.pack(sum(map(len, parts)), 0), *parts]
