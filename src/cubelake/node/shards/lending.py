"""Gives another disk's read some ranges of this disk's shards, with no thread if the disk is quick.

A read round a lost machine makes a score of such calls. See journal/reads-round-a-machine.md.
"""

from collections.abc import Awaitable, Callable

from cubelake.flow.disk_queue import SLOW_READ, DiskQueue
from cubelake.kernel.sheets import BegunRanges, begin_ranges
from cubelake.node.calls import LENGTH, STRIPE, ReadShards
from cubelake.node.reads.loop import ReadingLoop
from cubelake.node.shards.scattered import FEWEST_RANGES
from cubelake.node.storage.disk import Disk
from cubelake.runtime import runtime
from cubelake.transport import Reply

MOST_BYTES = 3 << 20
MOST_BEGUN = 4  # calls, whose reads the disk is given with no turn
WIDTH = LENGTH + 1
Lend = Callable[[ReadShards], Awaitable[Reply[bytes]]]


class Lender:
    def __init__(self, disk: Disk, queue: DiskQueue, loop: ReadingLoop, on_thread: Lend) -> None:
        self._disk, self._queue, self._loop, self._on_thread = disk, queue, loop, on_thread
        self._begun = 0  # calls, cancelled ones too, whose reads the disk has not done

    async def lend(self, call: ReadShards) -> Reply[bytes]:
        data = self._begin(call)
        if isinstance(data, BegunRanges):
            self._begun += 1
            await self._loop.when_read(data, self._note_read)
            data = data.finish()
        if data is None:
            return await self._on_thread(call)
        self._disk.counters["shard_read_bytes"] += len(data)
        return Reply(b"\1" * (len(call.ranges) // (8 * WIDTH)), [data])

    def _begin(self, call: ReadShards) -> BegunRanges | memoryview | None:
        is_plain = not (call.verify or call.haste or call.with_digest)
        is_quick = runtime().shows_cache and self._queue.seconds_a_read < SLOW_READ
        if not (is_plain and is_quick and self._begun < MOST_BEGUN):
            return None
        table = memoryview(call.ranges).cast("q")
        stripes, size = table[STRIPE::WIDTH], sum(table[LENGTH::WIDTH])
        if not 0 < size <= MOST_BYTES or len(stripes) > FEWEST_RANGES * len(set(stripes)):
            return None
        shards = []
        for stripe in stripes:
            shard = self._disk.opened_shards.get(stripe)
            if not shard or shard.info.index != call.index_of(stripe):
                return None
            shards.append(shard)
        return begin_ranges(shards, call.ranges, size, self._loop.bell)

    def _note_read(self) -> None:
        self._begun -= 1
