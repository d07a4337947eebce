"""What a node is told of a reduction, and what describes the partial results that come back.

`reductions/wire.py` makes these, and `reductions/cascade.py` explains their parts.
"""

import msgspec

from cubelake.model.meaning import Quantity
from cubelake.model.reduction import Stage


class JobStep(msgspec.Struct, array_like=True):
    stage: Stage
    starts: bytes  # paired with zeros, and packed as `Job.inputs` are
    factors: dict[str, bytes]  # float64
    first_group: int
    first_input: int


class JobGround(msgspec.Struct, array_like=True):
    columns: int
    areas: bytes  # float64
    counts: bytes  # int32 segments of each region
    edges: bytes  # uint32 starts of the segments, and then their stops
    weights: bytes  # float32 if that is exact, else float64


class JobBlend(msgspec.Struct, array_like=True):
    nearest: bytes  # int64
    corners: bytes
    weights: bytes  # float64
    quantity: Quantity


class Job(msgspec.Struct):
    steps: list[JobStep]
    direction: bool
    ground: JobGround | None
    inputs: bytes  # pairs of a row of the read and its number as an input of the first step
    first_column: int  # that of the first cell of the read's ranges
    # Read block sums for the inside of the regions. Fields without any are left out, and a second
    # tile lists their rows, since they are far more work than the gateway has allowed for.
    by_blocks: bool = False
    means: bytes = b""  # from `wire.pack_means`
    blend: JobBlend | None = None


class PartialHead(msgspec.Struct, array_like=True):
    """Its arrays follow each other in a body of float64."""

    level: int
    columns: tuple[int, int]
    inputs: bytes  # pairs of a first input and a count
    shapes: dict[str, tuple[int, ...]]
