"""Reads the block sums of the series copy."""

from collections.abc import Iterator

import numpy as np

from cubelake import kernel
from cubelake.kernel import blocks, segments
from cubelake.model.arrays import Floats, Ints
from cubelake.node.disk import Disk
from cubelake.node.series.reading import divide
from cubelake.node.series.segment import SEGMENT_STEPS, Segment
from cubelake.reductions.blocks import Blocks, Split, Summed


class Summing:
    def __init__(self, disk: Disk, split: Split) -> None:
        self._disk, self._split = disk, split
        self.read_bytes = 0

    def run(self, pieces: Ints) -> Iterator[Summed]:
        for slot, part in (part for piece in pieces.tolist() for part in divide(*piece)):
            segment = self._disk.series.segment(slot)
            volume = self._disk.volume(slot.volume) if segment else None
            if not (volume and segment and segment.has_sums):
                continue
            _, _, position, count, stride, row = part
            places = position % SEGMENT_STEPS + stride * np.arange(count)
            if len(usable := np.flatnonzero(segment.cover(volume).usable[places])):
                span = np.arange(usable[0], usable[-1] + 1)
                steps = places[span] - segment.skipped
                try:
                    summed = self._read(segment, steps, usable - usable[0], row + span)
                except _Damaged:
                    self._disk.series.report_damage(slot, segment)
                    continue
                if len(summed.rows):
                    self._disk.counters["summed_fields"] += len(summed.rows)
                    yield summed

    def _read(self, segment: Segment, steps: Ints, usable: Ints, rows: Ints) -> Summed:
        """`steps` are evenly spaced, and `usable` says which of them may be served."""
        planes, small, large = blocks.planes_of(segment.cells), self._split.small, self._split.large
        greatest, gaps = self._integers(segment, steps, np.array([[0, 2]]) + planes.summary).T
        scalings = segment.steps["scaling"][steps].view(blocks.SCALING)
        kept = usable[
            blocks.are_exact(scalings, greatest.astype(np.int64), scalings["constant"])[usable]
        ]

        def totals(plane: int, some: Blocks) -> Floats:
            if not (len(some.ranges) and len(kept)):
                return np.zeros((len(kept), len(self._split.inner)))
            return some.totals(self._integers(segment, steps, some.ranges + plane))[kept]

        sums = totals(planes.sums, small) + totals(planes.lows, large)
        sums += totals(planes.highs, large) * 2**blocks.LOW_BITS
        missing = np.zeros_like(sums)
        if gaps[kept].any():
            missing = totals(planes.missing, small) + totals(planes.large_missing, large)
        scalings = scalings[kept]
        return Summed(rows[kept], sums, missing, blocks.units_of(scalings), scalings["reference"])

    def _integers(self, segment: Segment, steps: Ints, ranges: Ints) -> Floats:
        unscaled = segment.stored._replace(scalings=bytes(len(segment.stored.scalings)))
        stride = int(steps[1] - steps[0]) if len(steps) > 1 else 1
        strips = segments.strips_of(ranges)
        got = segments.gather([(unscaled, int(steps[0]), len(steps), stride)], strips)
        self.read_bytes += got.read_bytes
        if got.status[0] != kernel.OK:
            raise _Damaged
        integers = np.empty((len(steps), strips.cells))
        kernel.decode_tile(got.tile, integers, [0, len(steps)])
        return integers


class _Damaged(Exception):
    pass
