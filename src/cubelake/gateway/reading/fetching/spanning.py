"""Reads cells that lie in several shards: each one's node cuts its own, and the gateway joins them.

Otherwise one node would fetch the others' chunks. Even one cell lies in two shards, for different
fields, where their zones overlap: see sealed/zones.py.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from cubelake import kernel
from cubelake.gateway.locator import Located, Locator
from cubelake.gateway.reading.fetching.fanout import Fanout, Fetched
from cubelake.host import buffers
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.slices import table_of
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.scheduling.tasks import all_of
from cubelake.sealed.head import WHOLE_GRID
from cubelake.transport import Reply

JOINED_BYTES = 1 << 20  # The client decodes one tile while the next arrives, but pays for each.
LONGEST_TILE = 5 << 20  # A longer one is divided, though it needs no join.


async def read_across(
    locator: Locator, slices: Ints, call: Read, fanout_of: Callable[[Read], Fanout]
) -> Fetched:
    """As `fanout_of(call).read(slices)`."""
    if len(calls := calls_across(located := locator.locate(slices), call)) == 1:
        fetched = await fanout_of(call).read(located.slices, located=located)
        is_long = call.ranges and any(len(one.body) > LONGEST_TILE for one in fetched.replies)
        return (is_long and _joined([fetched], sum(located.fields.values()))) or fetched
    parts = await all_of([fanout_of(own).read(at.slices, located=at) for own, at in calls])
    return _joined(parts, sum(located.fields.values())) or await fanout_of(call).read(slices)


def calls_across(located: Located, call: Read) -> list[tuple[Read, Located]]:
    """One for each shard that shares a stripe's cells with another, and one for any others."""
    spread = _spread(located, call) if call.ranges and call.grid_cells else {}
    if not (shards := sorted({shard for own in spread.values() if own[1:] for shard in own})):
        return [(call, located)]
    takers: dict[int | None, list[int]] = {shard: [] for shard in shards}
    for number, volume in zip(located.numbers, located.volumes, strict=True):
        own = spread.get(number, shards[:1])
        if own[0] not in takers:
            takers.setdefault(None, []).append(number)
            continue
        is_vague = volume and volume.stripe and volume.stripe.cuts and not volume.stripe.ends
        for shard in shards if is_vague else own:
            takers[shard].append(number)
    calls = []
    for taker, numbers in takers.items():
        named = () if taker is None else (taker, *(n for n in shards if n != taker))
        calls.append((replace(call, shards=named), located.only(numbers)))
    return calls


def _spread(located: Located, call: Read) -> dict[int, Sequence[int]]:
    """For each stripe of several data shards, those that have any of the cells."""
    edges, cells = memoryview(call.ranges).cast("q"), call.grid_cells
    first, last = edges[0] * WHOLE_GRID // cells, (edges[-1] - 1) * WHOLE_GRID // cells
    spread: dict[int, Sequence[int]] = {}
    for number, volume in zip(located.numbers, located.volumes, strict=True):
        if volume and (stripe := volume.stripe) and (cuts := stripe.cuts):
            ends = stripe.ends or cuts
            own = spread[number] = range(bisect_right(ends, first), bisect_right(cuts, last) + 1)
            if len(own) > 2:
                between = (n for n in own[1:-1] if _meets(edges, cuts[n - 1], ends[n], cells))
                spread[number] = [own[0], *between, own[-1]]
    return spread


def _meets(edges: Sequence[int], start: int, end: int, cells: int) -> bool:
    """Whether any of the ranges has a cell between these places."""
    start, end = (-(-place * cells // WHOLE_GRID) for place in (start, end))
    at = bisect_right(edges, start)  # odd inside a range
    return bool(at % 2) or (at < len(edges) and edges[at] < end)


def _joined(parts: list[Fetched], rows: int) -> Fetched | None:
    """None unless they have each of so many rows just once."""
    replies = [reply for part in parts for reply in part.replies]
    tiles = [tile for reply in replies for tile in tiles_of(reply)]
    whole = [([tile], own) for tile, own in tiles if not kernel.has_strips(tile)]
    if len(whole) < len(tiles):
        in_strips = [one for one in tiles if kernel.has_strips(one[0])]
        if not (joined := kernel.join_tiles(in_strips, JOINED_BYTES)):
            return None
        whole += joined
    spans = table_of(b"".join([own for _, own in whole]), 2)
    firsts, ends = np.sort(spans[:, 0]), np.sort(spans.sum(axis=1))
    if spans[:, 1].sum() != rows or (firsts[1:] < ends[:-1]).any():
        return None
    found = [Reply(Tiles([Tile(own, sum(map(len, tile)))]), tile) for tile, own in whole]
    found[0].value.read_bytes = sum([reply.value.read_bytes for reply in replies])
    return Fetched(found)


def pieces_of(reply: Reply[Tiles]) -> Iterator[tuple[Tile, Sequence[Buffer]]]:
    """A joined tile has a reply to itself, whose buffers are its pieces."""
    at = 0
    for tile in reply.value.tiles:
        is_alone = len(reply.value.tiles) == 1
        yield tile, reply.buffers if is_alone else [reply.body[at : at + tile.length]]
        at += tile.length


def tiles_of(reply: Reply[Tiles]) -> Iterator[tuple[Buffer, bytes]]:
    return ((buffers.joined(pieces), tile.spans) for tile, pieces in pieces_of(reply))
