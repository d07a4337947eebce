"""The short way to cut values, for a read that needs only this node's open shards and its copies.

A small read needs no thread if the page cache has its bytes, or they lie on a quick disk,
since waking one costs more than cutting a point's series does. Each line here runs on cold caches,
so there are few, and none runs for each stripe. What they cannot cut is left to `reading`.
See journal/cold-calls.md and journal/cost-of-a-point.md.
"""

import asyncio
from array import array
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake import kernel
from cubelake.flow.disk_queue import SLOW_READ, DiskQueue
from cubelake.kernel import sheets
from cubelake.kernel.sheets import ABSENT, FATE
from cubelake.model.slices import COUNT, ROW, VOLUME, WIDTH, table_of
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.reads.loop import ReadingLoop
from cubelake.node.reads.reading import VOLUMES_AT_ONCE, Reading
from cubelake.node.storage.disk import Disk
from cubelake.node.table import INDEX_LENGTH, LENGTH, OFFSET, SEAL
from cubelake.runtime import runtime
from cubelake.sealed.read.layers import is_large_area
from cubelake.transport import Reply

MOST_BYTES, MOST_VALUES = 6 << 20, 3 << 19  # which take the event loop about 3 ms
MOST_BEGUN = 8  # calls, whose reads one disk is given with no turn
PAUSE = 20  # times as long as a vain try took. Even asking can wait on a disk that is busy.
# Filling the page cache costs several direct reads. On a quick disk, a call that finds its bytes
# there pays for another to fill it, and one that does not pays this share. So many can be saved up.
FILL_SHARE, MOST_FILLS = 1 / 32, 8.0


class Progress(msgspec.Struct):
    """How far a read has come."""

    reply: Reply[Tiles]
    rest: bytes  # the slices that are yet to be cut
    is_stuck: bool = False  # They must go the long way.


class Awaited(NamedTuple):
    cut: sheets.BegunCut
    read: asyncio.Future[None]


def plain_cells(call: Read) -> int:
    """How many it asks for, or 0 if it must go the long way."""
    if call.want != "values" or call.reduce:
        return 0
    edges = memoryview(call.ranges).cast("q")
    cells = sum(edges[1::2]) - sum(edges[::2])
    return 0 if is_large_area(cells, len(edges) // 2) else cells


def joined(first: Reply[Tiles], last: Reply[Tiles]) -> Reply[Tiles]:
    """Only the last says what is lacking."""
    last.value.tiles[:0] = first.value.tiles
    last.value.read_bytes += first.value.read_bytes
    return Reply(last.value, [*first.buffers, *last.buffers])


def _as_slices(parts: bytes) -> bytes:
    """In the order of their rows."""
    table = table_of(parts, sheets.PART_WIDTH)
    return table[table[:, ROW].argsort(), :FATE].tobytes()


class AtOnce:
    def __init__(self, disk: Disk, queue: DiskQueue, loop: ReadingLoop) -> None:
        self._disk, self._queue, self._loop, self._now = disk, queue, loop, runtime().monotonic
        self._next_try = 0.0 if runtime().shows_cache else float("inf")
        self._begun = 0  # calls, cancelled ones too, whose reads the disk has not done
        self._was_warm = True  # The last read needed only the page cache, so the next may too.
        self._fills = MOST_FILLS

    def on_loop(self, call: Read, cells: int) -> Progress | Awaited | None:
        """None if all of it needs a thread."""
        began, loop = self._now(), self._loop
        may_begin = (
            not call.bulk and self._begun < MOST_BEGUN and self._queue.seconds_a_read < SLOW_READ
        )
        must_rest = began < self._next_try or (call.bulk and began < loop.rested)
        if must_rest or not (may_begin or self._was_warm):
            return None
        values = sum(memoryview(call.slices).cast("q")[COUNT::WIDTH]) * cells
        if values > MOST_VALUES:
            return None
        cut = self._cut_sealed(call, call.slices, MOST_BYTES, loop.bell if may_begin else 0)
        if not isinstance(cut, sheets.Cut):
            self._begun += 1
            return Awaited(cut, loop.when_read(cut, self._note_read))
        ended = self._now()
        if cut.gave_up and cut.read_bytes:
            self._next_try = began + PAUSE * (ended - began)
        if call.bulk:
            loop.rested = ended + (ended - began)
        return self._first_progress(call, cut)

    def once_read(self, call: Read, begun: sheets.BegunCut) -> Progress | None:
        """On the loop too."""
        return self._first_progress(call, begun.finish())

    def _note_read(self) -> None:
        self._begun -= 1

    def _first_progress(self, call: Read, cut: sheets.Cut) -> Progress | None:
        if cut.gave_up:
            return None
        return self._with_sealed(Reply(Tiles([]), []), cut, call, call.slices)

    def on_thread(self, call: Read, before: Progress) -> Progress:
        cut = self._cut_sealed(call, before.rest, 0)
        assert isinstance(cut, sheets.Cut)
        progress = self._with_sealed(before.reply, cut, call, before.rest)
        if not progress.rest:
            return progress
        parts = table_of(cut.others, sheets.PART_WIDTH)
        listed = parts.tolist()
        if any(part[FATE] != ABSENT or self._disk.has_shard(part[VOLUME]) for part in listed):
            return progress
        copies = self._cut_copies(listed, call)
        copies = copies or Reading(self._disk, call).of_copies(parts[:, :FATE])
        return Progress(joined(progress.reply, copies), b"")

    def _cut_sealed(
        self, call: Read, slices: bytes, most_bytes: int, bell: int = 0
    ) -> sheets.Cut | sheets.BegunCut:
        return sheets.cut_at_once(
            self._disk.opened_shards if call.holders else {},
            slices,
            call.ranges,
            call.skipped_shards(),
            most_bytes,
            bell,
            partly=not call.shards,
            spares_cache=self._fills < 1 and self._queue.seconds_a_read < SLOW_READ,
        )

    def _with_sealed(
        self, reply: Reply[Tiles], cut: sheets.Cut, call: Read, slices: bytes
    ) -> Progress:
        if not cut.spans:
            return Progress(reply, slices if cut.others else b"", bool(cut.wanted))
        self._was_warm = not cut.is_cold
        earned = -1 if cut.has_filled and self._fills >= 1 else FILL_SHARE if cut.is_cold else 1
        self._fills = min(self._fills + earned, MOST_FILLS)
        counters, answer = self._disk.counters, reply.value
        counters["read_bytes"] += cut.read_bytes
        counters["sealed_fields"] += sum(memoryview(cut.spans).cast("q")[1::2])
        tile = kernel.compact_tile(cut.tile, call.newest_tiles)
        answer.tiles.append(Tile(cut.spans, len(tile)))
        answer.read_bytes += cut.read_bytes
        reply.buffers = [*reply.buffers, tile]
        return Progress(reply, cut.others and _as_slices(cut.others), bool(cut.wanted))

    def _cut_copies(self, parts: list[list[int]], call: Read) -> Reply[Tiles] | None:
        """None unless they are few, and every field is here, is sound and has a byte index."""
        if len(parts) > VOLUMES_AT_ONCE:
            return None
        volumes, found, fds, numbers, spans = [], [], array("i"), array("q"), array("q")
        try:
            for number, column, first, count, stride, row, *_ in parts:
                if not (volume := self._disk.volume(number)):
                    return None
                volumes.append(volume)  # Its file stays open.
                found.append(volume.entries_at(column, first, count, stride))
                fds.extend([volume.fd] * count)
                numbers.extend([number] * count)
                spans.extend((row, count))
            entries = np.concatenate(found).T
            if entries.shape[1] != len(fds) or not entries[LENGTH].all():
                return None
            stored = entries[OFFSET], entries[LENGTH], entries[INDEX_LENGTH], entries[SEAL]
            tile, status, read_bytes = self._disk.followed.cut(
                np.asarray(numbers), entries.T, kernel.StoredFields.of(fds, *stored), call
            )
        except (OSError, ValueError):
            return None
        if status.any():
            return None
        self._disk.counters["indexed_fields"] += len(fds)
        self._disk.counters["read_bytes"] += read_bytes
        compact = kernel.compact_tile(tile, call.newest_tiles)
        return Reply(Tiles([Tile(spans.tobytes(), len(compact))], read_bytes=read_bytes), [compact])
