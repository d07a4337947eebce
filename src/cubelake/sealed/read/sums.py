"""Sums over regions, straight from the integers of sealed fields."""

from collections.abc import Mapping

import numpy as np

from cubelake.kernel import sheets
from cubelake.model.arrays import Floats, Ints, aranges
from cubelake.model.ranges import Segments
from cubelake.model.slices import COUNT, ROW, rows_of
from cubelake.sealed.read.fetching import Served, Task, until_served
from cubelake.sealed.read.volume import Sealed


def sums(
    volumes: Mapping[int, Sealed],
    slices: Ints,
    segments: Segments,
    regions: int,
    plane: int,
    served: Served,
) -> Task[Floats]:
    """[term, region, row]: two terms of value * weight, then two of the missing cells' weights.

    A row that was not summed has NaN as its very first. `slices` are in row order.
    """
    yield from until_served(
        lambda left, patches: sheets.sum_regions(volumes, left, patches, segments, regions, plane),
        slices,
        served,
    )
    rows = aranges(slices[:, ROW], slices[:, COUNT])
    whole = np.empty((sheets.SUM_TERMS, regions, len(rows)))
    whole[0, 0] = np.nan
    while served.parts:
        spans, [body], _ = served.parts.pop()
        own = rows_of(spans)
        terms = np.frombuffer(body).reshape(sheets.SUM_TERMS, regions, -1)[..., : len(own)]
        if np.array_equal(own, rows):
            return terms
        whole[..., rows.searchsorted(own)] = terms
    return whole
