"""The short way to cut sealed fields, for a read that needs only this node's open shards.

A small read needs no thread if the page cache has all its bytes, since waking one costs more than
cutting a point's series does. Each line here runs on cold caches, so there are few, and none makes
an array. Anything unusual is left to `reading`.
"""

from typing import NamedTuple

from cubelake import kernel
from cubelake.kernel import sheets
from cubelake.model.slices import COUNT, VOLUME, WIDTH
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.storage.disk import Disk
from cubelake.runtime import runtime
from cubelake.sealed import Sealed
from cubelake.sealed.read.layers import is_large_area
from cubelake.transport import Reply

MOST_BYTES, MOST_VALUES = 6 << 20, 3 << 19  # which take the event loop about 3 ms
PAUSE = 20  # times as long as a vain try took. Even asking can wait on a disk that is busy.


class PlainRead(NamedTuple):
    call: Read
    forms: dict[int, Sealed]
    fields: int
    cells: int


class AtOnce:
    def __init__(self, disk: Disk) -> None:
        self._disk, self._now = disk, runtime().monotonic
        self._next_try = 0.0 if runtime().shows_cache else float("inf")
        self._next_batch = 0.0  # Batches get half of the loop's time, and threads take the rest.

    def prepare(self, call: Read) -> PlainRead | None:
        """None if it must go the long way."""
        if call.want != "values" or call.reduce or not call.holders:
            return None
        slices, edges = memoryview(call.slices).cast("q"), memoryview(call.ranges).cast("q")
        cells, forms = sum(edges[1::2]) - sum(edges[::2]), {}
        if is_large_area(cells, len(edges) // 2):
            return None
        for number in set(slices[VOLUME::WIDTH]):
            if not (shard := self._disk.peek_shard(number)):
                return None
            forms[number] = shard.sealed
        return PlainRead(call, forms, sum(slices[COUNT::WIDTH]), cells)

    def from_cache(self, read: PlainRead) -> Reply[Tiles] | None:
        """On the event loop. None if it needs a thread."""
        began, is_bulk = self._now(), read.call.bulk
        must_rest = began < self._next_try or (is_bulk and began < self._next_batch)
        if must_rest or read.fields * read.cells > MOST_VALUES:
            return None
        reply, read_bytes = self._cut(read, MOST_BYTES)
        ended = self._now()
        if reply and is_bulk:
            self._next_batch = ended + (ended - began)
        elif not reply and read_bytes:
            self._next_try = began + PAUSE * (ended - began)
        return reply

    def from_disk(self, read: PlainRead) -> Reply[Tiles] | None:
        """On a thread. None if it must go the long way after all."""
        return self._cut(read, 0)[0]

    def _cut(self, read: PlainRead, most_bytes: int) -> tuple[Reply[Tiles] | None, int]:
        call = read.call
        tile, spans, read_bytes = sheets.cut_at_once(
            read.forms, call.slices, call.ranges, call.skipped_shards(), most_bytes
        )
        if tile is None:
            return None, read_bytes
        counters = self._disk.counters
        counters["reads"] += 1
        counters["read_bytes"] += read_bytes
        counters["sealed_fields"] += read.fields
        tile = kernel.compact_tile(tile, call.newest_tiles)
        return Reply(Tiles([Tile(spans, len(tile))], read_bytes=read_bytes), [tile]), read_bytes
