"""Decides who takes an anomaly: the client from all its inputs, or the nodes in a second pass.

The first pass gives the baseline's means, which the entry gateway merges and hands back to the
sites. Both passes take one band of cells at a time, so that the means stay small.
"""

import math
from typing import NamedTuple

import msgspec

from cubelake.protocol.answer import Basis
from cubelake.reductions.planning.flows import ReductionPlan, anomaly_at_sites
from cubelake.reductions.planning.kept import plan_reduction
from cubelake.reductions.planning.portions import Work, means_bytes, work_of

BAND_BYTES = 4 << 20  # of means
MOST_REGION_BYTES = 16 << 20  # of those of regions, which cannot be taken in bands of cells
LEAST_SAVED = 2 << 20  # bytes, which take about as long as another round trip between sites
BYTES_A_SECOND = 10e6  # that must be saved for each second of the nodes' further work


class Pass(NamedTuple):
    """One band's work, by site."""

    of_means: dict[str, Work]
    of_results: dict[str, Work]


def passes_of(plan: ReductionPlan, basis: Basis) -> list[Pass]:
    def at_sites(band: int, *, of_means: bool) -> dict[str, Work]:
        return {own.site: work_of(plan, own, band, of_means=of_means) for own in basis.site_results}

    return [
        Pass(at_sites(band, of_means=True), at_sites(band, of_means=False))
        for band in range(max(1, plan.bands))
    ]


def may_take_two_passes(basis: Basis) -> bool:
    """Without planning."""
    if (at := anomaly_at_sites(basis.reduction)) is None:
        return False
    of_regions = basis.reduction.area in basis.reduction.stages[:at]
    reaches = (
        (own, grid, reach) for own in basis.site_results for grid, reach in own.reach.items()
    )
    values = sum(
        own.rows[grid] * (reach.regions if of_regions else reach.columns)
        for own, grid, reach in reaches
    )
    return 8 * values > LEAST_SAVED


def with_cheaper_passes(basis: Basis) -> Basis:
    """With bands, if two passes send so much less that it pays to read the baseline twice."""
    if not may_take_two_passes(basis):
        return basis
    reach = {grid: own for result in basis.site_results for grid, own in result.reach.items()}
    flows = plan_reduction(msgspec.structs.replace(basis, bands=1)).distributed
    means = sum(means_bytes(own, reach[own.grid].columns, reach[own.grid].regions) for own in flows)
    needs_all_cells = not basis.reduction.is_mapped and any(
        own.baseline.over_area for own in flows if own.baseline
    )
    if not 0 < means <= (MOST_REGION_BYTES if needs_all_cells else math.inf):
        return basis
    bands = 1 if needs_all_cells else math.ceil(means / BAND_BYTES)
    banded = msgspec.structs.replace(basis, bands=bands)
    again = sum(len(own.leaves) * reach[own.grid].seconds for f in flows if (own := f.baseline))
    price = LEAST_SAVED + BYTES_A_SECOND * again + means * len(basis.site_results)
    return banded if _bytes_sent(banded) + price < _bytes_sent(basis) else basis


def _bytes_sent(basis: Basis) -> int:
    passes = passes_of(plan_reduction(basis), basis)
    return sum(work.answer_bytes for one in passes for own in one for work in own.values())
