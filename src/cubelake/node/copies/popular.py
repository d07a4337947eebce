"""Brings into the page cache the unsealed fields that many requests cut.

A point seeks to each unsealed field, so a few requests a second for a running simulation would
fill its hard disks. Once a field's seeks have taken as long as reading all of it would, it is read.
Then it has cost at most twice what the best choice would have. See journal/newest-steps.md.
"""

import asyncio
from collections import Counter, defaultdict

from cubelake.flow.disk_queue import BYTES_A_READ, SLOW_READ, TRANSFER_BYTES, DiskQueue
from cubelake.host import buffers
from cubelake.model.slices import COUNT, VOLUME, WIDTH, Address, expand, slices_at, table_of
from cubelake.node import table
from cubelake.node.calls import Read
from cubelake.node.copies.volume import VolumeCopy
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.files import read_into
from cubelake.runtime import runtime

LOOK_EVERY = 0.5  # seconds
FORGET_AFTER = 60.0  # A field that is asked for more rarely would not stay in the cache.
MOST_FIELDS = 1 << 14  # that are counted


class PopularFields:
    def __init__(self, disk: Disk, queue: DiskQueue, piece_scale: int) -> None:
        self._disk, self._queue, self._piece_scale = disk, queue, piece_scale
        self._seeks = Counter[Address]()
        self._counting_since = runtime().monotonic()

    def note(self, call: Read) -> None:
        if not call.ranges or self._queue.seconds_a_read <= SLOW_READ:
            return
        disk, volumes = self._disk, memoryview(call.slices).cast("q")[VOLUME::WIDTH]
        are_copies = [disk.holds(number) and not disk.has_shard(number) for number in volumes]
        if any(are_copies):
            slices = table_of(call.slices)[are_copies]
            if len(self._seeks) + slices[:, COUNT].sum() <= MOST_FIELDS:
                self._seeks.update(expand(slices).addresses())

    async def bring_in(self) -> None:
        if runtime().monotonic() > self._counting_since + FORGET_AFTER:
            self._seeks.clear()
            self._counting_since = runtime().monotonic()
        by_volume = defaultdict[int, dict[Address, int]](dict)
        for address, seeks in self._seeks.items():
            by_volume[address[0]][address] = seeks
        for number, counted in by_volume.items():
            for address in await asyncio.to_thread(self._bring_in, number, counted):
                del self._seeks[address]

    def _bring_in(self, number: int, seeks: dict[Address, int]) -> list[Address]:
        """Of one volume. Returns the fields that need no more counting."""
        if not (volume := self._disk.volume(number)):
            return list(seeks)
        entries = volume.look_up(slices_at(list(seeks)))
        places = zip(entries[:, table.OFFSET].tolist(), table.sizes(entries).tolist(), strict=True)
        done = []
        for (address, count), (offset, size) in zip(seeks.items(), places, strict=True):
            if count * BYTES_A_READ >= size * self._piece_scale:
                _read_through(volume, offset, size)
                done.append(address)
        return done


def _read_through(volume: VolumeCopy, offset: int, size: int) -> None:
    """A part is skipped if a random byte of it is cached. Damage is left for readers to find.

    Asking for the same byte each time would keep that one in the cache, while the rest left it.
    """
    room, end = buffers.take(min(size, TRANSFER_BYTES)), offset + size
    for start in range(offset, end, TRANSFER_BYTES):
        part = room[: end - start]
        sample = start + runtime().random.randrange(len(part))
        if not runtime().read_cached(volume.fd, part[:1], sample):
            read_into(volume.fd, part, start)
