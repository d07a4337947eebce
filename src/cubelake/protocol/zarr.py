"""What a client sends for the address of a Zarr store, and what it gets."""

import msgspec

from cubelake.protocol.api import Query

ZARR_PATH = "/v1/zarr"
Chunks = str | dict[str, int]  # `series`, `maps`, or sizes by dimension


class StoreOrder(msgspec.Struct, forbid_unknown_fields=True):
    """`request` is as for a lazy view: a key that it leaves out means `all`."""

    query: Query
    chunks: Chunks = "series"


class StoreAddress(msgspec.Struct):
    path: str  # at any gateway. Whoever has it can read this selection, and nothing else.
    snapshot: str | None
    expires: float
