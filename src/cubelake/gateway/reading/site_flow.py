"""A flow of a reduction as one site reads it, and how its portions are cut into calls."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import pairwise, takewhile

import msgspec
import numpy as np

from cubelake.gateway.reading.batches import GridRead
from cubelake.gateway.reading.maps import Blends, Boxes, RegionBands
from cubelake.geometry.regions.selection import Regions
from cubelake.kernel.layers import LAYER_ROWS
from cubelake.model.arrays import Ints, distinct
from cubelake.model.field import Variable
from cubelake.model.ranges import count_cells
from cubelake.model.reduction import POOLED
from cubelake.model.slices import expand, picked
from cubelake.reductions.aggregator import seconds_a_value
from cubelake.reductions.cascade import (
    SHEET_STEPS,
    Columns,
    Program,
    side_by_side,
)
from cubelake.reductions.planning.portions import Portion, run_of

PORTION_SECONDS = 0.1  # of work, after which other analysts get their turn
SHORTEST_PORTION = 0.005
# Of a portion, however few its steps. Their cubes then take 32 MB, and mostly lie in one shard.
MOST_SEALED_CELLS = 1 << 19
MOST_SEGMENTS = 40_000  # of regions, in one call. The event loop encodes their 0.5 MB.
MOST_BOX_SEGMENTS = 250_000  # More, since narrow bands would read too many cubes twice.
MOST_BLENDED_CELLS = 1 << 16  # of a band. A layer of their values takes 16 MB.
MANY_REGIONS = 64  # With fewer, the sums that wait for other cells are little beside the values.
MOST_REGION_STEPS = 1 << 20  # in one stretch of a portion. Each has a few unfinished sums.
MOST_INPUTS = 1 << 18  # of one call. Each takes about 50 bytes, here and at its node.


@dataclass(frozen=True, slots=True)
class SiteFlow:
    grid: str
    program: Program
    ranges: Ints  # of the cells that are read
    columns: int
    variable: Variable  # one of its series', which are all interpolated alike
    reads: GridRead
    bands: RegionBands | None = None

    @property
    def widest(self) -> int:
        """The columns that one call may take, by the segments that it would carry."""
        segments = len(self.program.ground.segments) if self.program.ground else 0
        return max(1, self.columns * MOST_SEGMENTS // max(segments, MOST_SEGMENTS))

    def band(self, places: Boxes | Blends, start: int, stop: int) -> "SiteFlow":
        """For these of the places, whose columns it counts from 0."""
        ranges, ground, blender = places.band(start, stop, self.variable)
        cells = count_cells(ranges)

        def scaled(way: GridRead) -> GridRead:
            summed = way.by_blocks and scaled(way.by_blocks)
            seconds = way.seconds * cells / self.columns
            return msgspec.structs.replace(way, seconds=seconds, by_blocks=summed)

        if (means := self.program.means) and self.bands:
            means = side_by_side([means], self.bands.order.argsort())
        means = means and means.narrowed(start, stop).moved(-start)
        program = replace(self.program, ground=ground, means=means, blender=blender)
        return SiteFlow(self.grid, program, ranges, cells, self.variable, scaled(self.reads))

    def most_columns(self, way: GridRead) -> int:
        """Of one call, by its segments and its cubes."""
        cells = MOST_SEALED_CELLS * self.reads.values // max(1, way.values)
        return min(self.widest, cells) if self.reads.sealed > 0.5 else self.widest

    def fits_one_call(self, way: GridRead, rows: int) -> bool:
        """Whether it has many regions, and a call can take all their cells for enough steps."""
        regions = len(self.program.ground.areas) if self.program.ground else 0
        seconds = way.seconds * min(rows, SHEET_STEPS // 4)
        is_narrow = self.columns <= self.most_columns(way) and seconds <= PORTION_SECONDS
        return regions >= MANY_REGIONS and is_narrow and bool(self.program.steps)

    @property
    def pools_regions(self) -> bool:
        """Whether it joins such as all Januaries of its areas. Those have no cubes in common."""
        first, *later = (step.stage for step in self.program.steps)
        return first.over == "area" and any(stage.period in POOLED for stage in later[:1])

    def run(self, rows: Ints) -> int:
        """The inputs that one call should take."""
        if self.reads.sealed <= 0.5:
            return 1
        steps = 2 * SHEET_STEPS + 8 * sum(own.stage.window for own in self.program.steps)
        return max(steps, run_of(rows)) if len(rows) > steps else len(rows)

    def a_value(self, way: GridRead) -> float:
        """The seconds for one column of one input, which further windows may take too."""
        first = self.program.steps[0].stage if self.program.steps else None
        again = (first.window - 1) * seconds_a_value(first) if first and first.window else 0
        return way.seconds / self.columns + again

    def seconds(self, way: GridRead, part: Portion) -> float:
        return self.a_value(way) * len(part.rows) * (part.columns[1] - part.columns[0])

    def in_bands_of(self, regions: Regions, mask: Ints | None, rows: int) -> "SiteFlow":
        """As it is, unless its regions are many and one call cannot take all their cells."""
        way, is_zonal = (
            self.reads.by_blocks or self.reads,
            any(s.stage.zonal for s in self.program.steps),
        )
        steps = min(rows, SHEET_STEPS) if self.reads.sealed > 0.5 else 1
        cells = min(self.most_columns(way), PORTION_SECONDS / self.a_value(way) / steps)
        if len(regions.areas) < MANY_REGIONS or cells >= self.columns or is_zonal:
            return self  # A zonal mean's rows share their cubes.
        cells *= (regions.segments["stop"] - regions.segments["start"]).sum() / self.columns
        return replace(self, bands=RegionBands.of(regions, mask, cells, MOST_SEGMENTS))

    def cut(self, part: Portion, way: GridRead, slices: Ints, most: float) -> Iterator[Portion]:
        """Into calls of about `most` seconds. `slices` are those of the site's plan."""
        is_narrow = self.fits_one_call(way, len(part.rows))
        if self.reads.places or (is_narrow and self.pools_regions):  # A call has all their cells.
            rows = int(PORTION_SECONDS / way.seconds)
            return _by_layers(part, slices, rows, self.reads.sealed > 0)
        part = part._replace(band=min(part.band, self.most_columns(way)))
        most = min(max(most, SHORTEST_PORTION), PORTION_SECONDS)
        pace = (PORTION_SECONDS, 1) if is_narrow else (most, self.run(part.rows))
        stretches = _stretches(part, self.program)
        return (own for one in stretches for own in _smaller(one, self.a_value(way), *pace))


def _stretches(portion: Portion, program: Program) -> Iterator[Portion]:
    """Every region's sums for a step wait until all its cells are in, so few steps go at a time.

    What a stage before the area joins stays together.
    """
    most = max(1, MOST_REGION_STEPS // len(program.ground.areas)) if program.ground else math.inf
    if len(portion.inputs) <= most:
        yield portion
        return
    edges, groups = np.arange(len(portion.inputs)), portion.inputs
    for step in takewhile(lambda step: step.stage.over != "area", program.steps):
        groups, opens = step.groups_among(groups)
        edges = edges[opens]
    for first, end in pairwise([*edges[:: int(most)].tolist(), len(portion.inputs)]):
        yield portion._replace(inputs=portion.inputs[first:end], rows=portion.rows[first:end])


def _smaller(portion: Portion, a_value: float, most: float, run: int) -> Iterator[Portion]:
    """Each is about `most` seconds of work, and has `run` inputs or more if it can.

    Sealed fields are cut by cells, since they are read in runs of steps. Others are cut by rows,
    since some packings can only be decoded whole.
    """
    (start, stop), count = portion.columns, len(portion.rows)
    values = most / a_value
    band = max(1, min(portion.band, int(values / min(count, run, MOST_INPUTS))))
    edges = np.linspace(start, stop, math.ceil((stop - start) / band) + 1).astype(int).tolist()
    parts = math.ceil(count / min(max(1, values // (edges[1] - edges[0])), MOST_INPUTS))
    for columns in pairwise(edges):
        for first, end in pairwise(np.linspace(0, count, parts + 1).astype(int).tolist()):
            inputs, rows = portion.inputs[first:end], portion.rows[first:end]
            yield portion._replace(inputs=inputs, rows=rows, columns=columns)


def bands_of_map(read: GridRead, start: int, stop: int) -> Iterator[Columns]:
    """Of a map's places, each of which one call can take."""
    assert read.places
    shares = [read.expected.values / (MOST_SEALED_CELLS if read.regions else MOST_BLENDED_CELLS)]
    if read.regions:
        shares.append(len(read.regions.segments) / MOST_BOX_SEGMENTS)
    count = min(stop - start, math.ceil(max(shares) * (stop - start) / len(read.places)))
    return pairwise(np.linspace(start, stop, count + 1).astype(int).tolist())


def _by_layers(portion: Portion, slices: Ints, most: int, sealed: bool) -> Iterator[Portion]:
    """Of about so many rows each. Sealed rows that share their cubes stay together."""
    rows = distinct(portion.rows)
    fields = expand(picked(slices, rows))
    layer = fields.volume, fields.column, fields.position // (LAYER_ROWS if sealed else 1)
    _, which, counts = np.unique(layer, axis=1, return_inverse=True, return_counts=True)
    parts = ((counts.cumsum() - counts) // max(1, most))[which.ravel()]
    parts = parts[rows.searchsorted(portion.rows)]
    for number in distinct(parts):
        own = parts == number
        yield portion._replace(inputs=portion.inputs[own], rows=portion.rows[own])
