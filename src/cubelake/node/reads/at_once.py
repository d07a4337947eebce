"""Answers a small read of sealed fields without a thread, if the page cache has all its bytes.

Waking a thread and being woken by it cost more than cutting a point's series does. Each line here
runs on cold caches, so there are few, and none makes an array.
"""

from cubelake import kernel
from cubelake.kernel import sheets
from cubelake.model.slices import COUNT, VOLUME, WIDTH
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.storage.disk import Disk
from cubelake.runtime import runtime
from cubelake.transport import Reply

MOST_BYTES, MOST_VALUES = 6 << 20, 3 << 19  # which take the event loop about 3 ms
PAUSE = 20  # times as long as a vain try took. Even asking can wait on a disk that is busy.


class AtOnce:
    def __init__(self, disk: Disk) -> None:
        self._disk, self._now = disk, runtime().monotonic
        self._next_try = 0.0 if runtime().shows_cache else float("inf")
        self._next_batch = 0.0  # Batches get half of the loop's time, and threads take the rest.

    def read(self, call: Read) -> Reply[Tiles] | None:
        """None if it needs a thread."""
        if call.want != "values" or call.reduce or not call.holders:
            return None
        began = self._now()
        if began < self._next_try or (call.bulk and began < self._next_batch):
            return None
        slices, edges = memoryview(call.slices).cast("q"), memoryview(call.ranges).cast("q")
        fields, forms = sum(slices[COUNT::WIDTH]), {}
        if fields * (sum(edges[1::2]) - sum(edges[::2])) > MOST_VALUES:
            return None
        for number in set(slices[VOLUME::WIDTH]):
            if not (shard := self._disk.peek_shard(number)):
                return None
            forms[number] = shard.sealed
        tile, spans, read_bytes = sheets.cut_at_once(
            forms, call.slices, call.ranges, call.skipped_shards(), MOST_BYTES
        )
        ended = self._now()
        if tile is None:
            if read_bytes:
                self._next_try = began + PAUSE * (ended - began)
            return None
        if call.bulk:
            self._next_batch = ended + (ended - began)
        counters = self._disk.counters
        counters["reads"] += 1
        counters["read_bytes"] += read_bytes
        counters["sealed_fields"] += fields
        tile = kernel.compact_tile(tile, call.newest_tiles)
        return Reply(Tiles([Tile(spans, len(tile))], read_bytes=read_bytes), [tile])
