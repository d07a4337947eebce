"""The sums behind areas' means, of sealed fields: cell by cell, or with their block sums."""

from collections.abc import Mapping
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from cubelake import sealed
from cubelake.kernel import blocks, sheets
from cubelake.model.arrays import Floats, Ints, aranges, changes, ramps
from cubelake.model.ranges import Segments
from cubelake.model.slices import COUNT, ROW, STRIDE, VOLUME, picked
from cubelake.node.shards.file import Shard
from cubelake.node.shards.reading import Steps, fetching
from cubelake.reductions.aggregator import States
from cubelake.reductions.blocks import Split
from cubelake.reductions.exact import fewest_terms, products, sum_terms
from cubelake.sealed.write.planning import HIGHS, LARGE_MISSING, LOWS, MISSING, SUMS

_HIGH_BITS = -1 << 41  # of a float64: all but its last 41, which leaves 12 of a weight


class Summed(NamedTuple):
    rows: Ints  # ascending
    states: States


class Summer:
    """Fields that it cannot sum exactly are left out. `served` says which of them are damaged."""

    def __init__(self, shards: Mapping[int, Shard], regions: int) -> None:
        self._shards, self._regions = shards, regions
        self._volumes = {stripe: shard.sealed for stripe, shard in shards.items()}
        self.served = sealed.Served()

    def by_cells(self, slices: Ints, segments: Segments) -> Steps[Summed]:
        """`slices` are in row order."""
        rows = aranges(slices[:, ROW], slices[:, COUNT])
        terms = yield from self._sums(slices, segments)
        if (left_out := np.isnan(terms[0, 0])).any():
            rows, terms = rows[~left_out], terms[..., ~left_out]
        return _summed(rows, terms[:2], self._weights(segments, 1), terms[2:])

    def by_blocks(self, slices: Ints, split: Split) -> Steps[Summed]:
        rows, facts = packings_of(self._volumes, slices, SUMS)
        exact = blocks.are_exact(facts, facts["greatest"].astype(np.int64), facts["bits"] == 0)
        exact &= facts["kind"] < sheets.FLOATS
        if not exact.any():
            return Summed(rows[:0], {})
        rows, facts = rows[exact], facts[exact]
        slices, small = picked(slices, rows), split.small
        if facts["greatest"].max() * float(blocks.SMALL) >= 2.0**blocks.VALUE_BITS:
            small = np.tile(small, 2)  # A sum times a whole weight could be rounded.
            high = (split.small["weight"].view(np.int64) & _HIGH_BITS).view(np.float64)
            small["weight"] = np.concatenate([high, split.small["weight"] - high])
        integers = yield from self._planes(slices, {SUMS: small, LOWS: split.large})
        highs = yield from self._planes(slices, {HIGHS: split.large})
        missing = highs[:0]
        if facts["has_bitmap"].any():
            wanted = {MISSING: split.small, LARGE_MISSING: split.large}
            missing = yield from self._planes(slices, wanted)
        edges = yield from self._sums(slices, split.edges)
        integers = np.concatenate([integers, highs * 2**blocks.LOW_BITS])
        kept = ~np.isnan(np.concatenate([integers, missing, edges[:1]])[:, 0]).any(axis=0)
        if not kept.any():
            return Summed(rows[:0], {})
        integers, missing, edges = (own[..., kept] for own in (integers, missing, edges))
        facts = facts[kept]
        inner = [self._weights(split.small, blocks.SMALL), self._weights(split.large, blocks.LARGE)]
        present = [*fewest_terms(np.concatenate(inner)), *-missing]
        weighted = [*edges[:2], *integers * blocks.units_of(facts)]
        weighted += products(present, [facts["reference"]])
        weights = fewest_terms(np.concatenate([*inner, self._weights(split.edges, 1)]))
        absent = np.concatenate([edges[2:], missing])
        return _summed(rows[kept], fewest_terms(np.stack(weighted)), weights, absent)

    def _sums(self, slices: Ints, segments: Segments, plane: int = 0) -> Steps[Floats]:
        served = sealed.Served() if plane else self.served  # Cells can stand in for their sums.
        task = sealed.sums(self._volumes, slices, segments, self._regions, plane, served)
        terms = yield from fetching(task, self._shards)
        self.served.read_bytes += served.read_bytes if plane else 0
        return terms

    def _planes(self, slices: Ints, wanted: dict[int, Segments]) -> Steps[Floats]:
        """Terms whose total is that of the planes' integers times their weights."""
        terms = [np.zeros((0, self._regions, slices[:, COUNT].sum()))]
        for plane, segments in wanted.items():
            if len(segments):
                terms.append((yield from self._sums(slices, segments, plane))[:2])
        return np.concatenate(terms)

    def _weights(self, segments: Segments, cells_each: int) -> Floats:
        """[term, region, 1]. A weight has 24 bits, so these products are exact."""
        cells = (segments["stop"] - segments["start"]) * cells_each
        each = np.append(cells * segments["weight"], 0)
        add_up: Any = partial(np.bincount, np.append(segments["region"], self._regions - 1))
        return np.array(sum_terms(each, len(each), add_up))[..., None]


def _summed(rows: Ints, weighted: Floats, weights: Floats, absent: Floats) -> Summed:
    """From [term, region, row]."""
    weights = np.broadcast_to(weights, (*weights.shape[:2], len(rows)))
    if absent.any():
        weights = fewest_terms(np.concatenate([weights, -absent]))
    states = {"weighted": weighted, "weight": weights}
    return Summed(rows, {name: own.swapaxes(1, 2)[:, :, None] for name, own in states.items()})


def packings_of(
    volumes: Mapping[int, sealed.Sealed], slices: Ints, plane: int
) -> tuple[Ints, sheets.Records]:
    """The rows that have this plane, ascending, and how their fields are packed."""
    parts = sheets.locate(volumes, slices, plane)
    parts = parts[parts[:, sheets.FATE] == sheets.WAITING]
    parts = parts[parts[:, ROW].argsort()]
    counts = parts[:, COUNT]
    volume, first, stride = parts[:, [VOLUME, sheets.FIRST_FIELD, STRIDE]].repeat(counts, axis=0).T
    starts = changes(volume)
    fields = np.split(first + stride * ramps(counts), starts[1:])
    facts = [volumes[own].head.rows[at] for own, at in zip(volume[starts], fields, strict=False)]
    return aranges(parts[:, ROW], counts), np.concatenate(facts or [np.zeros(0, sheets.ROW)])
