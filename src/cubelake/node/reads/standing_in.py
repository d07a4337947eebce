"""Cuts what a node's disks have left of a request, from bytes that are gathered for all at once."""

import numpy as np

from cubelake import kernel, sealed
from cubelake.kernel.sheets import Cutting
from cubelake.model.ranges import as_ranges
from cubelake.model.slices import COUNT, ROW, VOLUME, table_of
from cubelake.node.calls import SECOND_COPIES, Read, Tile, Tiles
from cubelake.node.shards.file import Shard
from cubelake.node.shards.gathering import Gatherer
from cubelake.node.shards.reading import Steps, fetching
from cubelake.node.storage.disk import Disk
from cubelake.transport import Reply


def stand_in(
    call: Read, parts: list[tuple[Disk, bytes]], gatherer: Gatherer
) -> Steps[tuple[Reply[Tiles], list[bytes]]]:
    """With what is left of each part. Only a disk's own Read opens a shard, or reports a loss."""
    reply: Reply[Tiles] = Reply(Tiles([]), [])
    tables, shards = [table_of(slices) for _, slices in parts], dict[int, Shard]()
    for (disk, _), table in zip(parts, tables, strict=True):
        numbers = dict.fromkeys(n for n in table[:, VOLUME].tolist() if n < SECOND_COPIES)
        shards |= {n: shard for n in numbers if (shard := disk.opened_shards.get(n))}
    slices, forms = np.concatenate(tables), {n: shard.sealed for n, shard in shards.items()}
    how = Cutting(skipped_shards=call.skipped_shards())
    task = sealed.values(forms, slices[slices[:, ROW].argsort()], as_ranges(call.ranges), how)
    try:
        served = yield from fetching(task, shards)
    except ValueError:
        return reply, [own for _, own in parts]
    for spans, (tile,), _ in served.parts:
        reply.buffers = [*reply.buffers, tile := kernel.compact_tile(tile, call.newest_tiles)]
        reply.value.tiles.append(Tile(spans, len(tile)))
    reply.value.read_bytes, left = served.read_bytes, served.absent
    if gatherer.unreached:  # A Read would only wait for the same nodes again.
        reply.value.lacking, reply.value.unsure = served.damaged.tobytes(), True
    else:
        left = np.concatenate([left, served.damaged])
    counters = parts[0][0].counters
    counters["read_bytes"] += served.read_bytes
    counters["sealed_fields"] += int(slices[:, COUNT].sum() - left[:, COUNT].sum())
    if not len(left):
        return reply, [b""] * len(parts)
    left = left[left[:, ROW].argsort()]
    return reply, [left[np.isin(left[:, VOLUME], own[:, VOLUME])].tobytes() for own in tables]
