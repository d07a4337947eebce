"""Gives another disk's read some ranges of this disk's shards, outside Python if the disk is quick.

A read round a lost machine makes a score of such calls. See journal/reads-round-a-machine.md.
"""

import contextlib
from collections.abc import Awaitable, Callable

from cubelake.host import buffers
from cubelake.kernel.sheets import begin_ranges
from cubelake.node.calls import LENGTH, STRIPE, ReadShards
from cubelake.node.reads.native import NativeReads
from cubelake.node.shards.file import Shard
from cubelake.node.shards.scattered import FEWEST_RANGES
from cubelake.node.storage.disk import Disk
from cubelake.transport import Reply

MOST_BYTES = 3 << 20
WIDTH = LENGTH + 1
Lend = Callable[[ReadShards], Awaitable[Reply[bytes]]]


class Lender:
    def __init__(self, disk: Disk, native: NativeReads, on_thread: Lend) -> None:
        self._disk, self._native, self._on_thread = disk, native, on_thread

    async def lend(self, call: ReadShards) -> Reply[bytes]:
        table = memoryview(call.ranges).cast("q")
        stripes, size = table[STRIPE::WIDTH], sum(table[LENGTH::WIDTH])
        if 0 < size <= MOST_BYTES and (shards := self._open_shards(call, stripes)):
            data = buffers.take(size)
            with contextlib.suppress(ValueError):
                if await self._native.run(begin_ranges, shards, call.ranges, data, kept=shards):
                    self._disk.counters["shard_read_bytes"] += size
                    return Reply(b"\1" * len(shards), [data])
        return await self._on_thread(call)

    def _open_shards(self, call: ReadShards, stripes: memoryview) -> list[Shard]:
        """One for each range, or none if the call needs a Python thread."""
        is_plain = not (call.verify or call.haste or call.with_digest)
        are_few = len(stripes) <= FEWEST_RANGES * len(set(stripes))
        if not (is_plain and are_few and self._native.may_wait(call.bulk)):
            return []
        shards = []
        for stripe in stripes:
            shard = self._disk.opened_shards.get(stripe)
            if not shard or shard.info.index != call.index_of(stripe):
                return []
            shards.append(shard)
        return shards
