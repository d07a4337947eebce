"""Takes the inside of regions from stored block sums, so that only their edges are read."""

from typing import NamedTuple

import numpy as np

from cubelake.geometry.regions.selection import in_columns
from cubelake.kernel.blocks import FEWEST_CELLS, LARGE, SMALL
from cubelake.model.arrays import Floats, Ints
from cubelake.model.reduction import Reduction
from cubelake.model.regions import Segments, segments_of
from cubelake.reductions.aggregator import States
from cubelake.reductions.exact import products, sum_terms


class Blocks(NamedTuple):
    """Those of one size that some segments hold whole."""

    ranges: Ints  # of the blocks to read
    starts: Ints  # [part, segment] among those
    stops: Ints

    @property
    def size(self) -> int:
        return int(np.diff(self.ranges).sum())

    def totals(self, stored: Floats) -> Floats:
        """[row, segment], from whole numbers [row, block]."""
        before = np.zeros((len(stored), stored.shape[1] + 1))
        np.cumsum(stored, axis=1, out=before[:, 1:])
        return (before[:, self.stops] - before[:, self.starts]).sum(axis=1)


class Split(NamedTuple):
    edge_ranges: Ints  # the cells that must be read all the same
    edges: Segments  # by their places in those
    inner: Segments  # in cells, and all of whole blocks
    small: Blocks
    large: Blocks

    @property
    def values(self) -> int:
        """How many numbers are read of each field."""
        return int(np.diff(self.edge_ranges).sum()) + self.small.size + 2 * self.large.size


class Summed(NamedTuple):
    """The inner segments of some fields that have exact sums."""

    rows: Ints
    integers: Floats  # [row, segment]
    missing: Floats
    units: Floats
    references: Floats
    read_bytes: int = 0


def may_use_blocks(reduction: Reduction, cells: int) -> bool:
    first = reduction.stages[0]
    return cells >= FEWEST_CELLS and first.over == "area" and {*first.statistics} <= {"mean", "sum"}


def split_segments(segments: Segments) -> Split:
    """`segments` are in cells."""
    start, stop = -(-segments["start"] // SMALL), segments["stop"] // SMALL
    whole = start < stop
    inner = segments[whole]
    inner["start"], inner["stop"] = start[whole] * SMALL, stop[whole] * SMALL
    sides = segments.repeat(2)
    sides["stop"][::2] = np.where(whole, start * SMALL, segments["stop"])
    sides["start"][1::2] = np.where(whole, stop * SMALL, segments["stop"])
    start, stop, each = start[whole], stop[whole], LARGE // SMALL
    first, end = -(-start // each), stop // each
    first, end = np.where(first < end, [first, end], 0)
    left, right = np.where(first < end, [first * each, end * each], stop)
    small = _blocks(np.stack([start, right]), np.stack([left, stop]))
    edge_ranges, edges = in_columns(sides[sides["start"] < sides["stop"]])
    return Split(edge_ranges, edges, inner, small, _blocks(first[None], end[None]))


def fold_blocks(inner: Segments, regions: int, summed: Summed) -> States:
    _, integers, missing, units, references, _ = summed
    alike = (np.diff(inner["region"]) == 0) & (np.diff(inner["weight"]) == 0)
    firsts = np.flatnonzero(np.append(True, ~alike))
    present = np.add.reduceat(inner["stop"] - inner["start"] - missing, firsts, axis=1)
    values = [np.add.reduceat(integers, firsts, axis=1) * units[:, None]]
    values += products([present], [references[:, None]])
    weights, owners = inner["weight"][firsts], inner["region"][firsts]
    bounds = np.flatnonzero(np.diff(owners, prepend=-1))

    def by_region(terms: list[Floats]) -> Floats:
        def add_up(part: Floats) -> Floats:
            return np.add.reduceat(part.sum(axis=0), bounds, axis=1)

        exact = sum_terms(np.stack(terms), len(terms) * len(weights), add_up)
        out = np.zeros((len(exact), len(units), 1, regions))
        out[:, :, 0, owners[bounds]] = exact
        return out

    weighted = by_region(products(values, [weights]))
    return {"weighted": weighted, "weight": by_region(products([present], [weights]))}


def _blocks(starts: Ints, stops: Ints) -> Blocks:
    some = starts < stops
    ranges, placed = in_columns(segments_of(0, starts[some], stops[some], 1.0))
    starts, stops = np.zeros((2, *some.shape), np.int64)
    starts[some], stops[some] = placed["start"], placed["stop"]
    return Blocks(ranges, starts, stops)
