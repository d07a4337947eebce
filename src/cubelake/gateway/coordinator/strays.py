"""Lists the points of a partial answer that are off a regional grid."""

import numpy as np

from cubelake.errors import Missing
from cubelake.flow.effort import charge
from cubelake.geometry import Feature, Points
from cubelake.model.reduction import UNCOVERED
from cubelake.protocol.answer import Omission, SiteResult
from cubelake.protocol.delivery import deliveries
from cubelake.query.limits import A_SERIES


def stray_points(
    feature: Feature | None, results: list[SiteResult], omitted: list[Omission]
) -> list[Missing]:
    """An entry for each such point and grid. Grids that deliver no field do not count."""
    numbers = {
        grid: np.frombuffer(cells.strays.order, "<i8").tolist()
        for result in results
        for grid, cells in result.cells.items()
        if cells.strays and cells.strays.order
    }
    if not numbers or not isinstance(feature, Points):
        return []
    charge(A_SERIES * sum(map(len, numbers.values())))
    delivering = {delivery.grid for delivery in deliveries(results, omitted)}
    return [
        Missing({"gridspec": grid} | feature.labels(number), UNCOVERED)
        for grid in sorted(delivering & numbers.keys())
        for number in numbers[grid]
    ]


def lacks_fields(missing: list[Missing]) -> bool:
    """Whether more is missing than points off a grid, which leave the other points whole."""
    return any(entry.reason != UNCOVERED or "point" not in entry.key for entry in missing)
