"""What a reduction changes in the way a site reads one grid's rows."""

from dataclasses import dataclass

import msgspec
import numpy as np

from cubelake.model.arrays import Ints
from cubelake.model.reduction import Reduction
from cubelake.node.calls import Read

COST_A_CELL = 3e-9  # seconds, on top of reading it
SHRINKING = 8  # a batch may read this many times its size, if its results are that small
NO_CUTS = np.zeros(0, np.int64)


@dataclass(frozen=True, slots=True)
class GridReduction:
    reduction: Reduction
    weights: bytes
    cuts: Ints  # the rows that start a series or a period

    def row_bytes(self, rows: int, cells: int) -> int:
        """About what is sent for each field."""
        reduction = self.reduction
        runs = len(self.cuts) * (len(reduction.time) + 1) if reduction.time else rows
        return -(-8 * reduction.width(cells) * runs // rows)

    def call(self, read: Read, start: int, stop: int, further_cuts: bytes) -> Read:
        """For rows [start, stop)."""
        cuts = self.cuts[slice(*self.cuts.searchsorted([start, stop]))]
        if further_cuts:
            cuts = np.union1d(cuts, np.frombuffer(further_cuts, "<i8"))
        return msgspec.structs.replace(
            read, reduce=self.reduction, weights=self.weights, cuts=cuts.tobytes()
        )
