"""How many steps of a series lie together, where fields are sealed as cubes.

Large fields are sealed as soon as they fill a layer of cubes, so that a running simulation has
few unsealed steps. Such shallow stripes then merge once, into one of a whole sheet's depth.
"""

from cubelake.kernel.layers import LAYER_ROWS
from cubelake.kernel.sheets import MOST_ROWS

LAYERS_A_STRIPE = MOST_ROWS // LAYER_ROWS
WORTH_A_STRIPE = 1 / 64  # of `volume_bytes`


def is_whole_layers(steps: int, size: int, volume_bytes: int) -> bool:
    """Whether an open volume is large enough to seal, and its last layer is full."""
    return steps % LAYER_ROWS == 0 and size >= WORTH_A_STRIPE * volume_bytes
