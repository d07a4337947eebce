"""Reads cells that lie in several shards: each one's node cuts its own, and the gateway joins them.

Otherwise one node would fetch the others' chunks, which are twice the size of the cells' values.
"""

import bisect
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise

import msgspec
import numpy as np

from cubelake import kernel
from cubelake.catalog.state.volume_rows import Volume
from cubelake.flow.tasks import all_of
from cubelake.gateway.locator import Locator
from cubelake.gateway.reading.fetching.fanout import Fanout, Fetched
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.slices import COUNT
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.sealed.head import WHOLE_GRID
from cubelake.transport import Reply

FEWEST_CELLS = 8  # Fewer travel as floats, which cannot be joined.


async def read_across(
    locator: Locator, slices: Ints, call: Read, fanout_of: Callable[[Read], Fanout]
) -> Fetched:
    """As `fanout_of(call).read(slices)`."""
    edges = memoryview(call.ranges).cast("q")
    if sum(edges[1::2]) - sum(edges[::2]) < FEWEST_CELLS:
        return await fanout_of(call).read(slices)
    located = locator.locate(slices)
    spread = [_shards(volume, edges, call) for volume in located.volumes]
    shards = sorted(set[int]().union(*spread))
    if len(shards) < 2:
        return await fanout_of(call).read(slices)
    is_sharded = np.array(list(map(bool, spread)))[located.which]
    sharded, others = slices[is_sharded], slices[~is_sharded]
    calls = [
        msgspec.structs.replace(call, shards=(own, *(n for n in shards if n != own)))
        for own in shards
    ]
    reads = [fanout_of(own).read(sharded) for own in calls]
    parts = await all_of([*reads, fanout_of(call).read(others)] if len(others) else reads)
    fetched = _joined(parts[: len(shards)], sharded) or await fanout_of(call).read(sharded)
    for part in parts[len(shards) :]:
        fetched += part
    return fetched


def calls_across(locator: Locator, slices: Ints, call: Read) -> list[Read]:
    """One for each shard that has any of the cells, or else the call itself."""
    edges, volumes = memoryview(call.ranges).cast("q"), locator.locate(slices).volumes
    shards = set[int]().union(*(_shards(volume, edges, call) for volume in volumes if edges))
    return [msgspec.structs.replace(call, shards=(own,)) for own in sorted(shards)] or [call]


def _shards(volume: Volume | None, edges: Sequence[int], call: Read) -> list[int]:
    """Those that have any of the ranges, if it is a stripe of several data shards."""
    if not (volume and volume.stripe and volume.stripe.cuts):
        return []
    firsts = [0, *(-(-cut * call.grid_cells // WHOLE_GRID) for cut in volume.stripe.cuts)]
    shards = []
    for shard, (start, stop) in enumerate(pairwise([*firsts, call.grid_cells])):
        at = bisect.bisect_right(edges, start)  # odd inside a range
        if at % 2 or (at < len(edges) and edges[at] < stop):
            shards.append(shard)
    return shards


def _joined(parts: list[Fetched], slices: Ints) -> Fetched | None:
    """None if any is short. The first has, whole, the fields that only ecCodes decodes."""
    tiles = [[tile for reply in part.replies for tile in tiles_of(reply)] for part in parts]
    strips = [tile for own in tiles for tile in own if kernel.has_strips(tile[0])]
    whole = [tile for tile in tiles[0] if not kernel.has_strips(tile[0])]
    if joined := kernel.join_tiles(strips):
        whole.append(joined)
    rows = sum(sum(memoryview(spans).cast("q")[1::2]) for _, spans in whole)
    if rows != sum(slices[:, COUNT].tolist()):
        return None
    replies = [Reply(Tiles([Tile(spans, len(tile))]), [tile]) for tile, spans in whole]
    replies[0].value.read_bytes = sum(r.value.read_bytes for part in parts for r in part.replies)
    return Fetched(replies)


def tiles_of(reply: Reply[Tiles]) -> Iterator[tuple[Buffer, bytes]]:
    at = 0
    for tile in reply.value.tiles:
        yield reply.body[at : at + tile.length], tile.spans
        at += tile.length
