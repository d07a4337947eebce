"""Makes a stripe by copying layers of cubes from other stripes, a window at a time."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Executor
from typing import TypeVar

import msgspec

from cubelake import sealed
from cubelake.errors import Conflict, Unavailable
from cubelake.model.slices import POSITION, VOLUME, table_of
from cubelake.node.calls import NOT_WHOLE_LAYERS, BuildStripe, Holders
from cubelake.node.shards.gathering import Gatherer, Peers
from cubelake.node.shards.reading import drive, wanting
from cubelake.node.shards.sending import SEND_BYTES, NewStripe
from cubelake.node.storage.disk import writing
from cubelake.scheduling.tasks import all_of

T = TypeVar("T")
READ_BYTES = 4 << 20  # that a window takes from each old stripe, or a hard disk would mostly seek
LARGEST_WINDOW = 32 * READ_BYTES
STRIPES_A_CALL = 4  # to a disk that has the same shard of each
SHARDS_AT_ONCE = 2  # whose old cubes are being fetched


def longest_window(call: BuildStripe) -> int:
    """Of each data shard."""
    return min(max(SEND_BYTES, READ_BYTES * len(call.copy_from)), LARGEST_WINDOW)


def _by_disks(stripes: list[Holders]) -> list[Holders]:
    """Those that lie alike are read together."""
    groups: list[Holders] = []
    for one in stripes:
        alike = (own for own in groups if (own.sources, own.slow) == (one.sources, one.slow))
        if group := next((own for own in alike if len(own.stripes) < STRIPES_A_CALL), None):
            group.stripes += one.stripes
        else:
            groups.append(Holders([*one.stripes], one.sources, one.slow))
    return groups


async def merged(
    call: BuildStripe,
    peers: Peers,
    pool: Executor,
    scratch_fd: int,
    memory: memoryview,
    go_on: Callable[[], object],
    piece_scale: int,
) -> NewStripe:
    found = await all_of([peers.fetch_head(holders, mark) for holders, mark in call.copy_from])
    infos, heads = {info.stripe: info for info, _ in found}, {i.stripe: head for i, head in found}
    holders = msgspec.msgpack.encode(_by_disks([holders for holders, _ in call.copy_from]))
    turns = asyncio.Semaphore(SHARDS_AT_ONCE)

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
    how = go_on, piece_scale, memory
    body = await run(sealed.merge(heads, members, scratch_fd, *how))
    await run(sealed.check_merged(body))

    async def read_into(start: int, out: memoryview) -> None:
        async with turns:
            await run(body.read_into(start, out))

    # Chunks are read whole, so a window is smaller if it leaves out some of their layers.
    kept = body.length / sum(info.length * info.data_shards for info in infos.values())
    window = int(longest_window(call) * min(kept + 0.1, 1))
    return NewStripe(body, read_into, body.fields, body.grib_bytes, window)
