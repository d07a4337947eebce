"""Copies ranges of shards from some of a node's disks, in one call of the kernel."""

from collections.abc import Mapping

from cubelake.host import buffers
from cubelake.kernel.sheets import read_shards
from cubelake.node.calls import LENGTH, MOST_RANGE_BYTES, STRIPE, ShardPart
from cubelake.node.storage.disk import Disk
from cubelake.runtime import runtime
from cubelake.scheduling.spent import spending
from cubelake.transport import Reply

WIDTH = LENGTH + 1


def copy_ranges(parts: list[ShardPart], disks: Mapping[int, Disk]) -> Reply[list[int]] | None:
    """The reply to a ReadRanges, from the disks of these parts. None if it would have no bytes.

    A shard that is not open is left to a ReadShards, which also finds out why a read has failed.
    """
    began, shards, sizes = runtime().thread_time(), [], {}
    for at, disk in disks.items():
        table = memoryview(parts[at].ranges).cast("q")
        opened = map(disk.opened_shards.get, table[STRIPE::WIDTH])
        own = [shard for shard in opened if shard and shard.info.index == parts[at].shard]
        if len(own) * WIDTH == len(table):
            shards += own
            sizes[at] = sum(table[LENGTH::WIDTH])
    if not 0 < (size := sum(sizes.values())) <= MOST_RANGE_BYTES:
        return None
    ranges, asked = b"".join([parts[n].ranges for n in sizes]), runtime().monotonic()
    if not read_shards(shards, ranges, data := buffers.take(size)):
        return None
    spending.get().disk += runtime().monotonic() - asked
    for at, size in sizes.items():
        disks[at].counters["shard_read_bytes"] += size
    disk.counters["read_cpu_microseconds"] += round((runtime().thread_time() - began) * 1e6)
    return Reply([at for at in range(len(parts)) if at not in sizes], [data])
