"""How many steps of a series lie together, where fields are sealed as cubes.

Large fields are sealed as soon as they fill a layer of cubes, so that a running simulation has
few unsealed steps. Such shallow stripes then merge once, into one of a whole sheet's depth.
"""

from cubelake.kernel.layers import LAYER_ROWS
from cubelake.kernel.sheets import MOST_ROWS
from cubelake.node.calls import SHARD_ROOM

DEEP_STEPS = MOST_ROWS
WORTH_A_STRIPE = 1 / 64  # of `volume_bytes`
SHARED_LANE = 1 / 80  # of `volume_bytes`: by default, four fields of 100 MB
LARGE_STEP_BYTES = 16 << 20  # of a lane
MOST_EXCESS = 5  # times the size to which small disks have lowered `volume_bytes`


def is_whole_layers(steps: int, size: int, volume_bytes: int) -> bool:
    """Whether an open volume is large enough to seal, and its last layer is full."""
    return steps % LAYER_ROWS == 0 and size >= WORTH_A_STRIPE * volume_bytes


def room_for_a_layer(step_bytes: int, lowered: int, volume_bytes: int) -> int:
    """The size at which a volume closes. On small disks, large steps may still fill a layer."""
    layer = LAYER_ROWS * step_bytes if step_bytes >= LARGE_STEP_BYTES else 0
    return max(lowered, min(layer * 5 // 4, MOST_EXCESS * lowered, volume_bytes))


def shared_lane_bytes(volume_bytes: int, data_shards: int) -> int:
    """The most of a step that large variables may share a lane with, and still merge fully."""
    return int(volume_bytes * min(SHARED_LANE, SHARD_ROOM * data_shards / DEEP_STEPS))
