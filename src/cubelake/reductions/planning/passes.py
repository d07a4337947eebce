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
    reaches = (
        (own, grid, reach) for own in basis.site_results for grid, reach in own.reach.items()
    )
    values = sum(own.rows[grid] * reach.columns for own, grid, reach in reaches)
    return anomaly_at_sites(basis.reduction) is not None and 8 * values > LEAST_SAVED


def with_cheaper_passes(basis: Basis) -> Basis:
    """With bands, if two passes send so much less that it pays to read the baseline twice."""
    if not may_take_two_passes(basis):
        return basis
    reach = {grid: own for result in basis.site_results for grid, own in result.reach.items()}
    flows = plan_reduction(msgspec.structs.replace(basis, bands=1)).distributed
    if not (means := sum(means_bytes(flow, reach[flow.grid].columns) for flow in flows)):
        return basis
    banded = msgspec.structs.replace(basis, bands=math.ceil(means / BAND_BYTES))
    again = sum(len(own.leaves) * reach[own.grid].seconds for f in flows if (own := f.baseline))
    price = LEAST_SAVED + BYTES_A_SECOND * again + means * len(basis.site_results)
    return banded if _bytes_sent(banded) + price < _bytes_sent(basis) else basis


def _bytes_sent(basis: Basis) -> int:
    passes = passes_of(plan_reduction(basis), basis)
    return sum(work.answer_bytes for one in passes for own in one for work in own.values())
