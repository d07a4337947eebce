"""How much one feature may ask for. Each is checked before the memory is spent."""

from cubelake.errors import TooLarge
from cubelake.scheduling.effort import charge

MAX_POINTS = 100_000  # stations, circle centres or a trajectory's points
MAX_VERTICES = 1_000_000
MAX_CELLS = 20_000_000
MAX_TARGETS = 4_000_000  # points of a grid that is interpolated to
MAX_CROSSINGS = 2_000_000  # of an outline with a grid's rows
MAX_SCATTERED_SPANS = 100_000_000  # where each cell lies on a parallel of its own
MAX_PLACED_CELLS = 30_000_000  # of a grid whose coordinates must all be held to cut an area
MAX_LONGITUDE = 720.0
# The effort of each, where listing a cell is 1.
A_VERTEX, A_CROSSING, A_POINT, A_TARGET, A_REGION = 4, 3, 8, 4, 1000


def check_limit(count: int, limit: int, what: str, effort_each: float = 0) -> None:
    if count > limit:
        raise TooLarge(f"the feature has {count:,} {what}; the limit is {limit:,}")
    charge(count * effort_each)
