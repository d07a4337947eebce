"""The wind speeds that can be made, and their components."""

from collections.abc import Collection
from typing import NamedTuple


class Speed(NamedTuple):
    components: dict[str, str]  # the short name of each param
    param: str
    short_name: str
    long_name: str


SPEEDS = (
    Speed({"131": "u", "132": "v"}, "10", "ws", "Wind speed"),
    Speed({"165": "10u", "166": "10v"}, "207", "10si", "10 metre wind speed"),
    Speed({"228246": "100u", "228247": "100v"}, "228249", "100si", "100 metre wind speed"),
    Speed({"228239": "200u", "228240": "200v"}, "228241", "200si", "200 metre wind speed"),
    Speed(
        {"235131": "avg_u", "235132": "avg_v"}, "235097", "avg_ws", "Speed of the time-mean wind"
    ),
    Speed(
        {"235165": "avg_10u", "235166": "avg_10v"},
        "228005",
        "avg_10ws",
        "Speed of the time-mean 10 metre wind",
    ),
)
SPEED_OF = {param: speed for speed in SPEEDS for param in speed.components}
NEEDS_BOTH = "reduce: wind speed needs both components, as in param=10u/10v or u/v"


def are_paired(params: Collection[str]) -> bool:
    """Whether these ids or short names have both components of a wind, and no lone one."""
    each = ([not {*one}.isdisjoint(params) for one in speed.components.items()] for speed in SPEEDS)
    return {sum(named) for named in each} - {0} == {2}
