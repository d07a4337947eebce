"""Answers a small read of sealed fields without a thread, if the page cache has all its bytes.

Waking a thread and being woken by it cost more than cutting a point's series does.
"""

from cubelake import kernel
from cubelake.kernel import sheets
from cubelake.model.slices import COUNT, VOLUME, table_of
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.storage.disk import Disk
from cubelake.runtime import runtime
from cubelake.sealed.read.fetching import NO_PATCHES
from cubelake.transport import Reply

AT_ONCE = sheets.Cutting(at_once=6 << 20)  # bytes, which take the event loop about 3 ms
PAUSE = 20  # times as long as a vain try took. Even asking can wait on a disk that is busy.


class AtOnce:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._next_try = 0.0

    def read(self, call: Read) -> Reply[Tiles] | None:
        """None if it needs a thread."""
        if call.want != "values" or call.bulk or call.reduce or call.shards or not call.holders:
            return None
        began = runtime().monotonic()
        if not runtime().shows_cache or began < self._next_try:
            return None
        slices = table_of(call.slices)
        forms = {}
        for number in dict.fromkeys(slices[:, VOLUME].tolist()):
            if not (shard := self._disk.peek_shard(number)):
                return None
            forms[number] = shard.sealed
        cut = sheets.cut_tile(forms, slices, NO_PATCHES, table_of(call.ranges, 2), AT_ONCE)
        if len(cut.others) or cut.tile is None:
            if cut.read_bytes:
                self._next_try = began + PAUSE * (runtime().monotonic() - began)
            return None
        self._disk.counters["reads"] += 1
        self._disk.counters["read_bytes"] += cut.read_bytes
        self._disk.counters["sealed_fields"] += sum(slices[:, COUNT].tolist())
        tile = kernel.compact_tile(cut.tile, call.newest_tiles)
        return Reply(Tiles([Tile(cut.spans, len(tile))], read_bytes=cut.read_bytes), [tile])
