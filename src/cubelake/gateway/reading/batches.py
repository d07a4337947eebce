"""Decides how each grid of a plan is read, what that costs, and which rows travel together."""

import logging
from collections.abc import Callable
from itertools import pairwise
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake import geometry
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.errors import NodesSilent, TooLarge
from cubelake.gateway.locator import Located
from cubelake.gateway.reading.by_stripe import ByStripe
from cubelake.gateway.reading.calls import BatchEnd, OpenResult
from cubelake.gateway.reading.cells import Encoded, Selected, select_cells
from cubelake.gateway.reading.costs import Area, add_cold_cost
from cubelake.gateway.reading.fetching.fanout import Fetched
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.reading.gridfiles import GridFiles
from cubelake.gateway.reading.known_geometry import KnownGeometry
from cubelake.gateway.reading.maps import Blends, Boxes, columns_of, listed
from cubelake.gateway.reading.planning.plan import Plan
from cubelake.gateway.timing import Stopwatch
from cubelake.geometry.features import least_effort
from cubelake.geometry.grids.cache import Coordinates
from cubelake.geometry.interpolation import check_suits, places_of
from cubelake.geometry.regions.boxes import select_bands, select_boxes
from cubelake.geometry.regions.selection import Regions, in_columns, select_regions
from cubelake.geometry.regions.shapes import Shape, share_on_grid
from cubelake.geometry.selection import grids
from cubelake.geometry.targets import Interpolation
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.field import GridSpec
from cubelake.model.ranges import as_ranges, band_near, count_cells, ranges_between
from cubelake.model.reduction import UNCOVERED, Reduction, Stage
from cubelake.model.slices import COUNT, ROW, VOLUME
from cubelake.node.calls import Read
from cubelake.protocol.answer import BANDED_TILES, Cells, Reach, SiteResult
from cubelake.protocol.api import SiteCost
from cubelake.query.completeness.gaps import Gap
from cubelake.reductions.aggregator import seconds_a_value
from cubelake.reductions.blocks import may_use_blocks, split_segments
from cubelake.scheduling.compute_pool import Workshop
from cubelake.scheduling.effort import ALLOWANCE, charge
from cubelake.transport import Reply

log = logging.getLogger(__name__)
T = TypeVar("T")
BATCH_BYTES = 2 << 20
# Batches of values are so many times that, which saves calls. The first is asked for with the
# result, and holds a small basin. An answer that has no other is a short one.
GROWTH, FIRST_GROWTH = 4, 5
# Sealed messages are gathered from every piece of their grid, at one price for many neighbours.
SEALED_BATCH_BYTES = 8 << 20
BAND_ROWS = 256  # that a batch has of sealed fields, so that it shares few cubes with others
# About the seconds that a node takes, through its byte index.
A_FIELD, A_RANGE, A_CELL, A_MESSAGE_BYTE = 4e-6, 1e-6, 1e-8, 2e-9
A_HEADER = 3e-5
# And for many steps of sealed fields that it reduces.
A_SEALED_FIELD, A_SEALED_RANGE, A_SEALED_CELL, A_REGION = 1e-7, 3e-8, 5e-10, 2e-8
A_SUMMED_VALUE = 4.5e-9  # on an outline or in a block
BLOCK_BYTES = 4  # that are read for each stored block sum
A_BLEND = 1e-8  # for each value that it interpolates


class GridRead(msgspec.Struct, frozen=True):
    """What nodes are asked for one grid's rows, and about what each row takes."""

    call: Read  # without its slices
    seconds: float
    sent_bytes: int
    values: int
    sealed: float = 0.0  # the share of a reduction's fields that are
    regions: Regions | None = None  # of a reduction over an area
    by_blocks: "GridRead | None" = None  # what is left to read where there are block sums
    batch_bytes: int = 0  # if more than usual
    by_stripe: ByStripe | None = None  # the order in which its rows are sent, if not the plan's
    places: Boxes | Blends | None = None  # of a map that is made here
    band: int = 0  # the cells of one batch, if it has not all

    def bands(self) -> list[tuple[int, int] | None]:
        return (
            [*pairwise([*range(0, self.values, self.band), self.values])] if self.band else [None]
        )

    def of_columns(self, start: int, stop: int) -> "GridRead":
        ranges = ranges_between(as_ranges(self.call.ranges), start, stop).tobytes()
        seconds = self.seconds * (stop - start) / self.values
        return replace(self, call=replace(self.call, ranges=ranges), seconds=seconds)

    @property
    def expected(self) -> "GridRead":
        """For the average field. Those that are not sealed have no block sums."""
        if not (summed := self.by_blocks):
            return self
        seconds = summed.seconds + (1 - self.sealed) * self.seconds
        values = summed.values + round((1 - self.sealed) * self.values)
        return replace(self, seconds=seconds, values=values)


class RowRange(msgspec.Struct, frozen=True):
    """Rows [start, stop) of one grid's matrix, in the order in which they are sent."""

    grid: str
    start: int
    stop: int
    columns: tuple[int, int] | None = None


class Batches(msgspec.Struct, frozen=True):
    reads: dict[str, GridRead] = {}
    row_ranges: list[list[RowRange]] = []  # of each batch
    cost: SiteCost = msgspec.field(default_factory=SiteCost)
    gaps: list[Gap] = []  # the grids that the feature misses
    held_cells: dict[str, Encoded] = {}  # by grid

    @property
    def are_bulk(self) -> bool:
        is_large = self.cost.values > 0 and self.cost.answer_bytes > BATCH_BYTES
        return len(self.row_ranges) > 1 or is_large

    @property
    def fit_one_reply(self) -> bool:
        return not (self.are_bulk or self.held_cells) and bool(self.row_ranges)


class Batch(msgspec.Struct):
    frames: list[Buffer] = []
    read_bytes: int = 0
    gaps: list[Gap] = []

    def note(self, fetched: Fetched, grid: str, call: OpenResult, site: str) -> None:
        """Its bytes, and its gaps if the caller can bear them."""
        self.read_bytes += sum(reply.value.read_bytes for reply in fetched.replies)
        for reason, slices in fetched.gaps:
            if reason not in call.tolerated:
                raise NodesSilent(f"fields at {site} are {reason}")
            self.gaps.append(Gap(grid, slices[:, [ROW, COUNT]].tobytes(), reason))
        for reason in dict(fetched.gaps):
            count = sum(slices[:, COUNT].sum() for why, slices in fetched.gaps if why == reason)
            log.warning("%d fields of a read are %s", count, reason)

    def reply(self, watch: Stopwatch, disk_seconds: float = 0.0) -> Reply[BatchEnd]:
        return Reply(BatchEnd(self.read_bytes, self.gaps, watch.stop(), disk_seconds), self.frames)


class Batcher:
    def __init__(
        self,
        site_name: str,
        catalog: Replica,
        reader: FieldReader,
        settings: Settings,
        threads: Workshop,
    ) -> None:
        self._catalog, self._settings, self._threads = catalog, settings, threads
        self.grid_files = GridFiles(site_name, catalog, reader, settings, threads)
        self._reader, self._known = reader, KnownGeometry(threads)
        self._latest_grid = ""  # whose tables are therefore built

    async def divide(self, plan: Plan, call: OpenResult, as_of: int | None) -> Batches:
        """Also completes the plan's SiteResult with its cells. The catalog must be pinned."""
        site_result, request = plan.site_result, call.request
        reads, total, gaps, work = {}, SiteCost(whole_bytes=site_result.whole_bytes), [], 0
        held: dict[str, Encoded] = {}
        counts = site_result.rows
        if call.nearer:
            counts = {name: int(slices[:, COUNT].sum()) for name, slices in plan.slices.items()}
        for name, slices in plan.slices.items():
            grid, rows = self._catalog.view.grids[name], counts[name]
            try:
                reads[name] = read = await self._read_of(grid, plan, call, as_of, held)
            except geometry.OffGrid as error:
                if UNCOVERED not in call.tolerated:
                    raise
                site_result.off_grid[name] = str(error)
                gaps.append(Gap(name, np.array([0, site_result.rows[name]]).tobytes(), UNCOVERED))
                continue
            if rows < site_result.rows[name] and not read.by_stripe:  # A nearer site has the rest.
                in_stripes = Located(self._catalog.view, slices).slices
                reads[name] = read = replace(read, by_stripe=ByStripe(slices, in_stripes))
            own = replace(read.call, request=call.request_id, analyst=call.analyst)
            reads[name] = read = replace(read, call=replace(own, grid_cells=grid.size))
            total.values += rows * read.values
            work += rows * read.expected.values
            check_work(work, self._settings)
            total.fields += rows
            total.answer_bytes += rows * read.sent_bytes
            if call.want != "cost" or request.reduce:
                total.node_seconds += rows * read.expected.seconds
            if call.want == "cost":
                self._add_cold_cost(total, plan.slices[name], read, request.feature)
        sizes = [(name, counts[name], read) for name, read in reads.items()]
        return Batches(reads, [] if request.reduce else _fill_batches(sizes), total, gaps, held)

    def _add_cold_cost(
        self, cost: SiteCost, slices: Ints, read: GridRead, feature: geometry.Feature | None
    ) -> None:
        call, scale = read.call, self._settings.piece_scale
        cells = call.grid_cells if call.want == "messages" else max(1, read.expected.values)
        ranges = max(1, len(as_ranges(call.ranges)))
        if read.by_blocks and read.regions and len(read.regions.areas) > 1:
            # Regions that adjoin have outlines which the ranges do not show.
            edges = split_segments(read.regions.segments).edges
            blocks = read.by_blocks.values - int((edges["stop"] - edges["start"]).sum())
            ranges = max(ranges, len(edges))
            cost.disk_bytes += round(BLOCK_BYTES * blocks * read.sealed * slices[:, COUNT].sum())
        scattered = feature is not None and geometry.is_points(feature)
        scattered |= isinstance(read.places, Blends)  # the corners around a coarser grid's places
        area = Area(call.grid_cells, cells, ranges, scattered=scattered)
        add_cold_cost(cost, self._catalog.view, slices, area, scale, self._reader.seconds_a_read())

    async def _read_of(
        self,
        grid: GridSpec,
        plan: Plan,
        call: OpenResult,
        as_of: int | None,
        held: dict[str, Encoded],
    ) -> GridRead:
        site_result, feature, reduction = (
            plan.site_result,
            call.request.feature,
            call.request.reduce,
        )
        if feature is None:
            if call.request.format == "headers":
                return GridRead(Read("headers", b""), A_HEADER, 1024, 0)
            sealed = _sealed_share(self._catalog.view, plan.slices[grid.name])
            return _whole_fields(grid, site_result, sealed)
        sealed = _sealed_share(self._catalog.view, plan.slices[grid.name]) if reduction else 0.0
        with_blocks = bool(reduction and sealed and may_use_blocks(reduction, grid.size))
        file = await self.grid_files.find(grid, as_of, plan.past.names)
        coordinates = file.coordinates if file else None
        place = grid, feature, coordinates
        used = (file.step, file.digest) if file else None
        if reduction and reduction.area:
            if coordinates and reduction.area.fractions and call.size != "small":
                # Work on a grid file has no cap on its memory, so a child tries this part first.
                await self._work_on(None, plan, call, _try_redrawing, feature)
            facts = *place, reduction.area, with_blocks
            read = await self._work_on(coordinates, plan, call, _over_area, *facts)
            read = _reduced(read, reduction, sealed)
            site_result.reach[grid.name] = _reach_of(read, grid, used)
            return read
        if how := call.request.interpolation:
            _check_variables(site_result, grid, how)
        if how and reduction and reduction.is_mapped:
            more = reduction.at_sites, with_blocks, how, call.is_partial
            read, cells = await self._work_on(coordinates, plan, call, _mapped, *place, *more)
            read, site_result.cells[grid.name] = _reduced(read, reduction, sealed), cells
            # Without regions, the entry gateway asks again, for the client to interpolate.
            is_coarser = not reduction.at_sites or cells.count < read.values
            seconds = read.expected.seconds
            site_result.reach[grid.name] = Reach(
                cells.count, seconds, cells.count * is_coarser, b"", None, used, sealed > 0.5
            )
            return read
        selected = await self._select(grid, coordinates, plan, call)
        site_result.cells[grid.name] = selected.cells
        if selected.encoded:
            held[grid.name] = selected.encoded
        read = _values(selected.ranges)
        read.call.grid_cells = grid.size
        if reduction:
            read = _reduced(read, reduction, sealed)
            reach = Reach(read.values, read.seconds, grid=grid, is_sealed=sealed > 0.5)
            site_result.reach[grid.name] = reach
        elif (size := site_result.rows[grid.name] * read.sent_bytes) > BATCH_BYTES:
            slices = plan.slices[grid.name]
            is_wide = (
                call.newest_tiles >= BANDED_TILES and read.sent_bytes * BAND_ROWS > BATCH_BYTES
            )
            if is_wide or size > FIRST_GROWTH * BATCH_BYTES or len(plan.slices) > 1:
                in_stripes = self._catalog.view.into_stripes(slices)
                read = replace(read, by_stripe=ByStripe(slices, in_stripes))
            if is_wide:
                read = _in_bands(read, slices, _sealed_share(self._catalog.view, slices))
        return read

    async def _select(
        self, grid: GridSpec, coordinates: Coordinates | None, plan: Plan, call: OpenResult
    ) -> Selected:
        feature, how = call.request.feature, call.request.interpolation
        assert feature
        asked = grid, feature, coordinates, how, call.is_partial
        one_point = geometry.is_points(feature) and len(feature.coordinates) == 1
        if one_point and not how and coordinates is None and grid.name == self._latest_grid:
            return select_cells(*asked)  # It takes less than waking a thread does.
        found = await self._work_on(coordinates, plan, call, select_cells, *asked, True)
        if call.size == "small":
            self._latest_grid = grid.name
        return found

    async def _work_on(
        self,
        coordinates: Coordinates | None,
        plan: Plan,
        call: OpenResult,
        work: Callable[..., T],
        *arguments: object,
    ) -> T:
        """For one of the plan's grids, which share the request's allowance."""
        # A child would have to be sent a grid file, and build its search tree each time.
        run = self._known.run_as if coordinates is None else self._threads.run_here
        return await run(call.size, ALLOWANCE[call.size] / len(plan.slices), work, *arguments)


def _check_variables(site_result: SiteResult, grid: GridSpec, how: Interpolation) -> None:
    for series in site_result.series:
        if series.variable.key["gridspec"] == grid.name:
            check_suits(series.variable, how)


def _whole_fields(grid: GridSpec, site_result: SiteResult, sealed: float) -> GridRead:
    size = max(2 * grid.size, site_result.whole_bytes // sum(site_result.rows.values()))
    read = GridRead(Read("messages", b""), size * A_MESSAGE_BYTE, size, 0)
    return replace(read, batch_bytes=SEALED_BATCH_BYTES) if sealed else read


def _values(ranges: Ints) -> GridRead:
    cells = count_cells(ranges)
    size = min(8 * cells, 2 * cells + 16)  # as floats, or as packed integers and their scaling
    seconds = A_FIELD + A_RANGE * len(ranges) + A_CELL * cells
    return GridRead(Read("values", b"", ranges.tobytes()), seconds, size, cells)


def _in_bands(read: GridRead, slices: Ints, sealed: float) -> GridRead:
    """A batch of a few whole rows would read the cubes of all their neighbours too."""
    rows = min(BAND_ROWS, int(slices[:, COUNT].sum()))
    band = band_near(read.values * BATCH_BYTES / rows / read.sent_bytes, read.values)
    if sealed <= 0.5 or 2 * band > read.values:
        return read
    return replace(read, band=band, batch_bytes=min(2 * band * rows, SEALED_BATCH_BYTES))


def _sealed_share(view: View, slices: Ints) -> float:
    return float(np.average(view.are_sealed(slices[:, VOLUME]), weights=slices[:, COUNT]))


def _reduced(read: GridRead, reduction: Reduction, sealed: float) -> GridRead:
    """Its work is cut into portions by this estimate, so a far too high one costs many calls."""
    ranges, width = len(as_ranges(read.call.ranges)), read.values
    regions = len(read.regions.areas) if read.regions else 0
    seconds = A_SEALED_FIELD + A_SEALED_RANGE * ranges + A_SEALED_CELL * width
    seconds = sealed * seconds + (1 - sealed) * read.seconds + A_REGION * regions
    for stage in reduction.stages:
        seconds += width * seconds_a_value(stage)
        width = (width * regions // read.values if stage.over == "area" else width) * len(
            stage.statistics
        )
    seconds += A_BLEND * len(read.places) if isinstance(read.places, Blends) else 0
    summed = read.by_blocks and replace(read.by_blocks, sealed=sealed)
    return replace(read, seconds=seconds, sealed=sealed, by_blocks=summed)


def _reach_of(read: GridRead, grid: GridSpec, file: tuple[int, str] | None) -> Reach:
    regions = read.regions
    assert regions
    shares = regions.shares.tobytes() if (regions.shares < 1).any() else b""
    seconds, count = read.expected.seconds, len(regions.areas)
    return Reach(read.values, seconds, count, shares, grid, file, read.sealed > 0.5)


def _try_redrawing(feature: geometry.Polygons) -> None:
    from cubelake.geometry.regions import fractions  # shapely is slow to import

    fractions.try_redrawing(feature)


def _over_area(
    grid: GridSpec, feature: Shape, coordinates: Coordinates | None, area: Stage, with_blocks: bool
) -> GridRead:
    charge(least_effort(feature))
    if area.zonal:
        return _of_regions(select_bands(grid, feature, area.onto), with_blocks)
    return _of_regions(select_regions(grid, feature, coordinates, area), with_blocks)


def _mapped(
    grid: GridSpec,
    feature: geometry.Feature,
    coordinates: Coordinates | None,
    blended: bool,
    with_blocks: bool,
    how: Interpolation,
    partial: bool,
) -> tuple[GridRead, Cells]:
    if blended:
        ranges, stored, _ = select_cells(grid, feature, coordinates, how, partial)
        blends = Blends.of(stored)
        cells = columns_of(how.method, blends.blend.places, blends.order)
        cells = replace(cells, strays=stored.strays, share=stored.share)
        return replace(_values(ranges), places=blends), cells
    charge(least_effort(feature))
    places, target = places_of(feature, how)
    assert target
    regions, order = select_boxes(grid, feature, places, target)
    cells = columns_of(how.method, listed(places, target), order)
    cells.share = share_on_grid(grids.get(grid), feature)
    return replace(_of_regions(regions, with_blocks), places=Boxes.of(regions)), cells


def _of_regions(regions: Regions, with_blocks: bool) -> GridRead:
    read = replace(_values(in_columns(regions.segments)[0]), regions=regions)
    if with_blocks:
        split = split_segments(regions.segments)
        if 2 * split.values < read.values:
            seconds = A_SEALED_FIELD + A_SUMMED_VALUE * split.values + A_REGION * len(regions.areas)
            read = replace(read, by_blocks=replace(read, seconds=seconds, values=split.values))
    return read


def check_work(values: int, settings: Settings) -> None:
    if values > settings.most_values:
        raise TooLarge(f"the request reads over {settings.most_values:,} values at one site")


def _fill_batches(grids: list[tuple[str, int, GridRead]]) -> list[list[RowRange]]:
    """From each grid's name, rows and read. One passes its size only for a row or a stripe."""
    batches: list[list[RowRange]] = []
    room = 0
    bands = [(*grid, columns) for grid in grids for columns in grid[2].bands()]
    for name, rows, read, columns in bands:
        start, row_bytes = 0, 2 * (columns[1] - columns[0]) if columns else read.sent_bytes
        room = 0 if columns else room
        while start < rows:
            if room < row_bytes:
                growth = (GROWTH if batches else FIRST_GROWTH) if read.values else 1
                room = max(growth * BATCH_BYTES, read.batch_bytes, row_bytes)
                batches.append([])
            stop = min(rows, start + room // row_bytes)
            room -= (stop - start) * row_bytes
            if stop < rows and read.by_stripe:
                stop = read.by_stripe.near_edge(start, stop)
            batches[-1].append(RowRange(name, start, stop, columns))
            start = stop
    return batches
