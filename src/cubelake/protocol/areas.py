"""How a run's cell areas are compared with those of a site's grid file."""

from typing import Annotated

import msgspec
import numpy as np

from cubelake.model.arrays import Floats

AREAS_PATH = "/v1/ingest/areas"
MOST_SAMPLED = 20_000
_SAME_WEIGHTS = 0.01  # of all weight, by which the areas of one grid's files may differ
_GOLDEN_RATIO = (1 + 5**0.5) / 2  # Its multiples fall evenly, and follow no row or column.


class OwnAreas(msgspec.Struct, forbid_unknown_fields=True):
    """The areas of a grid's cells, or of a fixed sample if it has over 20,000."""

    gridspec: str
    areas: Annotated[list[float], msgspec.Meta(max_length=MOST_SAMPLED)]


class ComparedAreas(msgspec.Struct):
    differ: bool


def sampled(areas: Floats) -> Floats:
    if len(areas) > MOST_SAMPLED:
        areas = areas[(np.arange(MOST_SAMPLED) * _GOLDEN_RATIO % 1 * len(areas)).astype(int)]
    return np.nan_to_num(areas, posinf=0)


def weigh_otherwise(areas: Floats, others: Floats) -> bool:
    """Masked cells do not count, and nor does the radius of the Earth."""
    both = (areas > 0) & (others > 0)
    one, other = (own[both] / own[both].sum() for own in (areas, others))
    return bool(np.abs(one - other).sum() > _SAME_WEIGHTS)
