"""Decides how each grid of a plan is read, what that costs, and which rows travel together."""

from collections.abc import Iterable
from dataclasses import dataclass, field

import msgspec
import numpy as np

from cubelake import geometry
from cubelake.errors import TooLarge
from cubelake.gateway.reading.calls import OpenShare
from cubelake.gateway.reading.gridfiles import GridFiles
from cubelake.gateway.reading.plan import Plan
from cubelake.gateway.site import Site
from cubelake.model.answer import Cells, Share
from cubelake.model.api import SiteCost
from cubelake.model.arrays import Ints
from cubelake.model.field import GridSpec
from cubelake.model.reduction import Reduction
from cubelake.node.calls import Read
from cubelake.reductions.runs import period_cuts

BATCH_BYTES = 2 << 20
SHRINKING = 8  # a batch may read this many times its size, if its results are that small
# About the seconds that a node takes, through its byte index.
A_FIELD, A_RANGE, A_CELL, A_REDUCED_CELL, A_MESSAGE_BYTE = 4e-6, 1e-6, 1e-8, 3e-9, 2e-9
NO_CUTS = np.zeros(0, np.int64)


@dataclass(frozen=True, slots=True)
class GridRead:
    """What nodes are asked for one grid's rows, and about what each row takes."""

    call: Read  # without its pieces
    seconds: float
    sent_bytes: int
    batch_bytes: int
    cuts: Ints | None = None  # for a reduction: the rows that start a series or a period

    def call_for(self, part: "Slice", further_cuts: bytes) -> Read:
        if self.cuts is None:
            return self.call
        cuts = self.cuts[slice(*self.cuts.searchsorted([part.start, part.stop]))]
        if further_cuts:
            cuts = np.union1d(cuts, np.frombuffer(further_cuts, "<i8"))
        return msgspec.structs.replace(self.call, cuts=cuts.tobytes())


@dataclass(frozen=True, slots=True)
class Slice:
    """Rows [start, stop) of one grid's matrix."""

    grid: str
    start: int
    stop: int


@dataclass(frozen=True, slots=True)
class Batches:
    reads: dict[str, GridRead] = field(default_factory=dict)
    slices: list[list[Slice]] = field(default_factory=list)  # of each batch
    cost: SiteCost = field(default_factory=SiteCost)


class Batcher:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._grid_files = GridFiles(site)
        self._latest_grid = ""  # whose tables are therefore built

    async def divide(self, plan: Plan, call: OpenShare) -> Batches:
        """Also completes the plan's Share with its cells. The catalog must be pinned."""
        site, share, request = self._site, plan.share, call.request
        share.reduction = reduction = request.reduce
        cuts = await site.compute(period_cuts, share, request.period) if request.period else {}
        reads, total = {}, SiteCost(whole_bytes=share.whole_bytes)
        for name in plan.pieces:
            grid, rows = site.state.tables.grids[name], share.rows[name]
            if request.feature is None:
                read = _whole_fields(grid, share, call.request_id)
            else:
                selection = await self._select(grid, request.feature)
                share.cells[name] = cells = selection.cells()
                total.values += rows * cells.count
                read = _values(selection, call.request_id)
                if reduction:
                    if reduction.weighs_cells:
                        cells.weights = (await site.compute(selection.weights)).tobytes()
                    read = _reduced(read, reduction, rows, cells, cuts.get(name, NO_CUTS))
            if total.values > site.settings.most_values:
                raise TooLarge(f"the answer has over {site.settings.most_values:,} values")
            reads[name] = read
            total.fields += rows
            total.answer_bytes += rows * read.sent_bytes
            total.node_seconds += rows * read.seconds
        sizes = [(name, share.rows[name], read.batch_bytes) for name, read in reads.items()]
        return Batches(reads, _fill_batches(sizes), total)

    async def _select(self, grid: GridSpec, feature: geometry.Feature) -> geometry.Selection:
        coordinates = await self._grid_files.coordinates(grid)
        one_point = geometry.is_points(feature) and len(feature.coordinates) == 1
        if one_point and coordinates is None and grid.name == self._latest_grid:
            return geometry.select(grid, feature)  # It takes less than waking a thread does.
        selection = await self._site.compute(geometry.select, grid, feature, coordinates)
        self._latest_grid = grid.name
        return selection


def _whole_fields(grid: GridSpec, share: Share, request_id: str) -> GridRead:
    size = max(2 * grid.size, share.whole_bytes // sum(share.rows.values()))
    return GridRead(Read("messages", b"", request=request_id), size * A_MESSAGE_BYTE, size, size)


def _values(selection: geometry.Selection, request_id: str) -> GridRead:
    cells, ranges = len(selection.index), selection.ranges
    size = min(8 * cells, 2 * cells + 16)  # as floats, or as packed integers and their scaling
    seconds = A_FIELD + A_RANGE * len(ranges) + A_CELL * cells
    return GridRead(Read("values", b"", ranges.tobytes(), request_id), seconds, size, size)


def _reduced(read: GridRead, reduction: Reduction, rows: int, cells: Cells, cuts: Ints) -> GridRead:
    results = len(cuts) * (len(reduction.time) + 1) if reduction.time else rows
    sent_bytes = -(-8 * reduction.width(cells.count) * results // rows)
    return GridRead(
        msgspec.structs.replace(read.call, reduce=reduction, weights=cells.weights or b""),
        read.seconds + A_REDUCED_CELL * cells.count,
        sent_bytes,
        max(sent_bytes, read.batch_bytes // SHRINKING),
        cuts,
    )


def _fill_batches(grids: Iterable[tuple[str, int, int]]) -> list[list[Slice]]:
    """From each grid's name, rows and bytes a row. Only a batch of one row passes the size."""
    batches: list[list[Slice]] = []
    room = 0
    for name, rows, row_bytes in grids:
        start = 0
        while start < rows:
            if room < row_bytes:
                batches.append([])
                room = max(BATCH_BYTES, row_bytes)
            stop = min(rows, start + room // row_bytes)
            batches[-1].append(Slice(name, start, stop))
            room, start = room - (stop - start) * row_bytes, stop
    return batches
