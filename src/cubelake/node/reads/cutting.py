"""Cuts the values that some of a node's disks hold sound, in one call of the kernel.

It runs on a thread and asks no other machine. What it leaves goes on as an ordinary Read.
Each line here takes the GIL from the whole node, so none runs for each stripe.
"""

import contextlib
import struct
from collections.abc import Sequence
from itertools import compress
from operator import attrgetter, itemgetter
from typing import NamedTuple, Protocol

import numpy as np

from cubelake import kernel
from cubelake.kernel import sheets
from cubelake.kernel.extraction import StoredFields, extract_all
from cubelake.model.slices import COUNT, ROW, VOLUME, table_of
from cubelake.node.calls import Read, Tile, Tiles
from cubelake.node.reads.reading import Reading
from cubelake.node.storage.disk import Disk
from cubelake.node.table import LENGTH, OFFSET, SEAL
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import SLOW_READ, DiskQueue, DiskUser, disk_user
from cubelake.scheduling.spent import spending
from cubelake.transport import Reply

SLICE = struct.Struct("<6q")
MOST_SHARED_COPIES = 256  # unsealed fields. More take so long that each disk should use a core.
# Filling the page cache costs several direct reads. On a quick disk, a call that finds its bytes
# there pays for another to fill it, and one that does not pays this share. So many can be saved up.
FILL_SHARE, MOST_FILLS = 1 / 32, 8.0
_OPENED_SHARDS = attrgetter("disk.opened_shards")


class QueuedDisk(Protocol):
    disk: Disk
    queue: DiskQueue


class Cut(NamedTuple):
    reply: Reply[Tiles]
    left: list[bytes]  # the slices of each disk that the reply lacks
    was_cold: bool = False  # Some shard's bytes had to come from a disk.


def extend(reply: Reply[Tiles], other: Reply[Tiles]) -> None:
    """Adds the other's tiles."""
    reply.value.tiles += other.value.tiles
    reply.value.read_bytes += other.value.read_bytes
    reply.buffers = [*reply.buffers, *other.buffers]


def has_many_copies(part: QueuedDisk, slices: bytes) -> bool:
    """Whether a shared Cutter leaves them to the disk's own."""
    rows, disk = SLICE.iter_unpack(slices), part.disk
    counts = [n[COUNT] for n in rows if disk.holds(n[VOLUME]) and not disk.has_shard(n[VOLUME])]
    return sum(counts) > MOST_SHARED_COPIES


class Cutter:
    """With `in_turns`, it is one disk's, and waits in that disk's queue.

    Otherwise it reads quick disks side by side, and tells their queues afterwards.
    """

    def __init__(self, *, in_turns: bool) -> None:
        self._in_turns, self._fills = in_turns, MOST_FILLS

    def cut(
        self,
        call: Read,
        disks: Sequence[QueuedDisk],
        slices: Sequence[bytes],
    ) -> Cut:
        """Of each disk, its slices."""
        began, spent, tiles = (clock := runtime().thread_time)(), spending.get(), Tiles([])
        try:
            cut = sheets.cut_disks(
                tuple(zip(map(_OPENED_SHARDS, disks), slices, strict=True)),
                call.ranges,
                call.skipped_shards(),
                spares_cache=self._fills < 1 and disks[0].queue.seconds_a_read < SLOW_READ,
                in_turns=self._in_turns,
                newest_tiles=call.newest_tiles,
            )
        except ValueError:  # The Read will say what is wrong with the call.
            return Cut(Reply(tiles, []), list(slices))
        reply, left = Reply(tiles, [cut.tile] if cut.spans else []), []
        tiles.tiles += [Tile(cut.spans, len(cut.tile))] if cut.spans else []
        for own, (rest, fields, size, reads) in zip(disks, cut.disks, strict=True):
            left.append(rest)
            if size:
                counters = own.disk.counters
                counters["sealed_fields"] += fields
                counters["read_bytes"] += size
                tiles.read_bytes += size
            if reads and not self._in_turns:
                own.queue.note_out_of_turn(reads, size, cut.disk_seconds)
        if tiles.read_bytes:
            earned = -1 if cut.has_filled and self._fills >= 1 else FILL_SHARE if cut.is_cold else 1
            self._fills = min(self._fills + earned, MOST_FILLS)
        if any(left):
            left = self._cut_all_copies(call, disks, left, reply)
        disks[0].disk.counters["read_cpu_microseconds"] += round((seconds := clock() - began) * 1e6)
        spent.disk += cut.disk_seconds
        spent.computing += seconds
        return Cut(reply, left, cut.is_cold)

    def _cut_all_copies(
        self, call: Read, disks: Sequence[QueuedDisk], left: list[bytes], reply: Reply[Tiles]
    ) -> list[bytes]:
        rests = list(zip(disks, left, strict=True))
        if not self._in_turns and _cut_sound_copies(call, rests, reply):
            return [b""] * len(left)
        return [rest and self._cut_copies(call, own, rest, reply) for own, rest in rests]

    def _cut_copies(self, call: Read, part: QueuedDisk, rest: bytes, reply: Reply[Tiles]) -> bytes:
        """Of the slices that the shards have left. Returns those that are left even so."""
        slices = sorted(table_of(rest).tolist(), key=itemgetter(ROW))
        copies = [one for one in slices if not part.disk.has_shard(one[VOLUME])]
        if copies and (self._in_turns or sum([one[COUNT] for one in copies]) <= MOST_SHARED_COPIES):
            disk_user.set(DiskUser(part.queue, call.analyst, quick=not call.bulk))
            with contextlib.suppress(OSError):
                extend(reply, own := Reading(part.disk, call).of_copies(np.array(copies)))
                slices = [one for one in slices if part.disk.has_shard(one[VOLUME])]
                slices += table_of(own.value.lacking).tolist()
        return np.array(slices, np.int64).tobytes()


def _cut_sound_copies(
    call: Read, rests: list[tuple[QueuedDisk, bytes]], reply: Reply[Tiles]
) -> bool:
    """Adds all these slices as one tile, if they are a few unsealed fields with nothing unusual.

    A running simulation gives most calls some. `Reading` takes four times as long over them.
    """
    volumes, entries, spans, counts = [], [], list[int](), [0] * len(rests)
    try:
        for at, (own, rest) in enumerate(rests):
            for number, column, first, count, stride, row in SLICE.iter_unpack(rest):
                counts[at] += count
                if counts[at] > MOST_SHARED_COPIES or own.disk.followed.volumes():
                    return False
                if not (volume := own.disk.volume(number)):
                    return False
                volumes.append(volume)
                entries.append(volume.entries_at(column, first, count, stride))
                spans += row, count
        columns = np.concatenate(entries).T[OFFSET : SEAL + 1].copy()
        fds = np.array([volume.fd for volume in volumes], np.int32).repeat(spans[1::2])
        if np.count_nonzero(columns[LENGTH - OFFSET]) < len(fds):
            return False
        offsets, lengths, index_lengths, seals = columns
        fields = StoredFields(fds, offsets, lengths, index_lengths, seals.astype(np.uint32))
        if not (done := extract_all(fields, call.ranges)):
            return False
    except (OSError, ValueError):
        return False
    tile, (_, size, reads, seconds) = kernel.compact_tile(done[0], call.newest_tiles), done
    spending.get().disk += seconds
    for (own, _), count in compress(zip(rests, counts, strict=True), counts):
        disk, queue, share = own.disk, own.queue, count / len(fds)
        disk.counters["indexed_fields"] += count
        disk.counters["read_bytes"] += round(size * share)
        if reads:
            queue.note_out_of_turn(round(reads * share), round(size * share), seconds)
    tiles = [Tile(struct.pack(f"<{len(spans)}q", *spans), len(tile))]
    extend(reply, Reply(Tiles(tiles, read_bytes=size), [tile]))
    return True
