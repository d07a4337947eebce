"""Lists the points and the parts of a shape that are off a regional grid."""

import numpy as np

from cubelake.errors import Missing
from cubelake.geometry import Feature, Points
from cubelake.model.reduction import SHARE_COVERED, UNCOVERED, is_of_a_place
from cubelake.protocol.answer import Cells, Omission, SiteResult
from cubelake.protocol.delivery import deliveries
from cubelake.query.limits import A_SERIES
from cubelake.scheduling.effort import charge


def stray_places(
    feature: Feature | None, results: list[SiteResult], omitted: list[Omission]
) -> list[Missing]:
    """An entry for each such point or shape, and grid. Grids that deliver no field do not count."""
    short = {
        grid: cells
        for result in results
        for grid, cells in result.cells.items()
        if cells.strays or cells.share < 1
    }
    if not short:
        return []
    delivering = {delivery.grid for delivery in deliveries(results, omitted)}
    return [
        Missing({"gridspec": grid} | labels, UNCOVERED)
        for grid in sorted(delivering & short.keys())
        for labels in _labels(feature, short[grid])
    ]


def _labels(feature: Feature | None, cells: Cells) -> list[dict[str, str]]:
    if not (isinstance(feature, Points) and cells.strays):
        return [{SHARE_COVERED: f"{cells.share:g}"}]
    charge(A_SERIES * cells.strays.count)
    return list(map(feature.labels, np.frombuffer(cells.strays.order or b"", "<i8").tolist()))


def lacks_fields(missing: list[Missing]) -> bool:
    """Whether more is missing than places off a grid, which leave the other places whole."""
    return not all(map(is_of_a_place, missing))
