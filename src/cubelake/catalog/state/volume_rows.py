"""The catalog's rows for volumes and stripes."""

import msgspec

Writer = tuple[str, int]  # gateway and incarnation
Span = tuple[str, int, int]  # a stream, and the first and last of its steps


class Stripe(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """What makes a volume a stripe: see stripes.py."""

    data_shards: int
    family: int  # the lowest variable of its volumes. Those of one family merge, and share disks.
    volumes: tuple[int, ...] = ()  # by slot; 0 for one that has left
    cuts: tuple[int, ...] = ()  # where on a grid each data shard but the first begins
    shard_bytes: int = 0  # 0 until it is sealed
    mark: int = 0  # in the header of each of its shards
    successors: tuple[int, ...] = ()  # the stripes that volumes have left it for
    cubes: bool = False  # These two are as in its shards' ShardInfo.
    depth: int = 0
    # For each cut, where the shards before it end: see sealed/zones.py. Empty until that is known.
    ends: tuple[int, ...] = ()


class Volume(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """Fields that one gateway appended to the same few disks. Any of them may lack some."""

    disks: tuple[str, ...]
    placed: int  # the index of the entry that last changed `disks`
    writer: Writer | None  # None once closed
    spans: tuple[Span, ...] = ()  # the steps that have fields in it
    fields: int = 0
    bytes: int = 0
    sealed_in: int = 0  # a stripe. It then has disks only after a lost field was restored.
    slot: int = 0  # in that stripe
    stripe: Stripe | None = None  # if it is one
    replaced: tuple[str, ...] = ()  # the disks of its copies when sealed, or of a moved shard
