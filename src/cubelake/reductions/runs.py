"""Where a share's rows are cut into runs: fields that may be reduced to one partial."""

import numpy as np

from cubelake.model.answer import Omission, Share
from cubelake.model.arrays import Ints
from cubelake.model.delivery import deliveries
from cubelake.model.reduction import Period
from cubelake.reductions.periods import period_of


def period_cuts(share: Share, period: Period) -> dict[str, Ints]:
    """By grid, the ascending rows that start a series or a period."""
    cuts: dict[str, list[Ints]] = {}
    known: dict[object, Ints] = {}
    for own in deliveries([share]):
        variable = own.series.variable
        dating = variable.key.get("timespan"), variable.key.get("fcmonth"), variable.step_type
        alike = own.series.timeline, variable.axes, dating
        if alike not in known:
            periods = period_of(variable, own.moments, period)
            known[alike] = np.flatnonzero(np.diff(periods, prepend=periods[0] - 1))
        cuts.setdefault(own.grid, []).append(own.series.row + known[alike])
    return {grid: np.concatenate(own) for grid, own in cuts.items()}


def omission_cuts(share: Share, omitted: list[Omission]) -> dict[str, bytes]:
    """By grid, int64 rows that set omitted fields apart, so that the client can drop them."""
    cuts: dict[str, bytes] = {}
    for omission in omitted:
        if omission.site == share.site and omission.rows:
            series, rows = share.series[omission.series], np.frombuffer(omission.rows, "<i8")
            grid, edges = series.variable.key["gridspec"], np.setxor1d(rows, rows + 1)
            cuts[grid] = cuts.get(grid, b"") + (series.row + edges).tobytes()
    return cuts
