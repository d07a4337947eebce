"""Makes a stripe by copying layers of cubes from other stripes, a window at a time."""

from collections.abc import Callable
from concurrent.futures import Executor
from typing import TypeVar

import msgspec

from cubelake import sealed
from cubelake.errors import Conflict, Unavailable
from cubelake.flow.tasks import all_of
from cubelake.model.arrays import Buffer
from cubelake.model.slices import POSITION, VOLUME, table_of
from cubelake.node.calls import NOT_WHOLE_LAYERS, BuildStripe
from cubelake.node.shards.file import BLOCK
from cubelake.node.shards.gathering import Gatherer, Peers
from cubelake.node.shards.reading import drive, wanting
from cubelake.node.shards.sending import SEND_BYTES, NewStripe
from cubelake.node.storage.disk import writing

T = TypeVar("T")
# A window takes this much from each old stripe, so a hard disk does not only seek.
READ_BYTES = 512 << 10


async def merged(
    call: BuildStripe,
    peers: Peers,
    pool: Executor,
    scratch_fd: int,
    go_on: Callable[[], object],
    piece_scale: int,
) -> NewStripe:
    found = await all_of([peers.fetch_head(holders, mark) for holders, mark in call.copy_from])
    infos, heads = {info.stripe: info for info, _ in found}, {i.stripe: head for i, head in found}
    holders = msgspec.msgpack.encode([holders for holders, _ in call.copy_from])

    async def run(task: sealed.Task[T]) -> T:
        gatherer = Gatherer(peers, holders, bulk=False, upkeep=True)
        try:
            with writing():
                return await drive(wanting(task, infos), pool, gatherer)
        except sealed.NotWholeLayers:
            raise Conflict(NOT_WHOLE_LAYERS) from None
        except sealed.LostBytes:
            raise Unavailable("some cubes can be neither read nor rebuilt") from None

    members = [table_of(member.slices).copy() for member in call.members]
    for slices, member in zip(members, call.members, strict=True):
        slices[:, VOLUME] = member.origins[-1].volume
        slices[:, POSITION] += member.origins[-1].shift
    body = await run(sealed.merge(heads, members, scratch_fd, go_on, piece_scale))
    await run(sealed.check_merged(body))

    async def read(starts: list[int], length: int) -> list[Buffer]:
        return await all_of([run(body.read(start, length)) for start in starts])

    # Chunks are read whole, so a window is smaller if it leaves out some of their layers.
    kept = body.length / sum(info.length * info.data_shards for info in infos.values())
    window = min(max(SEND_BYTES, READ_BYTES * len(infos)), 2 * SEND_BYTES) * min(kept + 0.1, 1)
    return NewStripe(body, read, body.fields, body.grib_bytes, int(window) // BLOCK * BLOCK)
