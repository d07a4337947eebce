"""What a reduced answer lacks, as entries of its `missing` list."""

from collections.abc import Iterator

import numpy as np

from cubelake.errors import Missing
from cubelake.model.moments import DAY
from cubelake.model.reduction import INCOMPLETE, SHARE_COVERED, UNCOVERED
from cubelake.protocol.answer import Basis
from cubelake.reductions.planning.calendar import date_text
from cubelake.reductions.planning.flows import ReductionPlan
from cubelake.reductions.planning.tracks import Times


def incomplete_results(plan: ReductionPlan) -> Iterator[Missing]:
    """An entry for each series and each range of days whose results lack steps or members."""
    known: dict[Times, list[str]] = {}
    for track in plan.results:
        if track.times not in known:
            known[track.times] = _short_days(track.times)
        for days in known[track.times]:
            yield Missing(track.variable.key | {"date": days}, INCOMPLETE, note=track.times.cause)


def uncovered_regions(
    plan: ReductionPlan, basis: Basis, names: list[str] | None
) -> Iterator[Missing]:
    """An entry for each region that a grid covers only in part, with the share that it does."""
    reach = {grid: own for result in basis.site_results for grid, own in result.reach.items()}
    for grid in dict.fromkeys(flow.grid for flow in plan.distributed):
        shares = np.frombuffer(reach[grid].shares)
        for region in np.flatnonzero(shares < 1).tolist()[: None if names else 1]:
            key = {"gridspec": grid} | ({"region": names[region]} if names else {})
            yield Missing(key | {SHARE_COVERED: f"{shares[region]:g}"}, UNCOVERED)


def _short_days(times: Times) -> list[str]:
    if times.whole.all():
        return []
    first = np.sort(times.begin[~times.whole] // DAY)
    last = np.sort(np.maximum(times.end - 1, times.begin)[~times.whole] // DAY)
    apart = first[1:] > last[:-1] + 1
    ranges = np.stack([first[np.append(True, apart)], last[np.append(apart, True)]], axis=1)
    return ["/to/".join(dict.fromkeys(map(date_text, pair))) for pair in (ranges * DAY).tolist()]
