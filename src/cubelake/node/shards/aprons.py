"""Keeps the rest of each shard's last chunk at the end of its file: see sealed/zones.py.

An apron is only a copy of the next shard's first bytes. The chunk's own checksums cover it, so one
that is absent, torn or damaged costs a read some time, and is then written anew.
"""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine

import numpy as np

from cubelake.errors import StorageFull, Unavailable
from cubelake.model.arrays import Buffer
from cubelake.node.calls import FitApron, Zones
from cubelake.node.copies.uncached import read_range
from cubelake.node.shards import file
from cubelake.node.shards.gathering import Gatherer, Peers, StripeGroup, Wanted
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.disk import Disk, writing
from cubelake.node.storage.files import sync_data, write_at
from cubelake.sealed.zones import zones_of

MOST_SHARE = 1 / 8  # of its shard. A smaller shard does without.


class Aprons:
    def __init__(
        self, disk: Disk, peers: Peers, spawn: Callable[[Coroutine[None, None, None]], object]
    ) -> None:
        self._disk, self._store, self._peers, self._spawn = disk, ShardStore(disk), peers, spawn
        self._missed: set[int] = set()  # stripes whose lack of one a read has shown
        self._due: dict[int, FitApron] = {}  # the first is under way

    async def fit(self, call: FitApron) -> Zones:
        """A shard does without if its disk is full, or those bytes are lost."""
        if not (found := await asyncio.to_thread(self._store.head, call.stripe)):
            raise Unavailable(f"the node has no shard of stripe {call.stripe}")
        shard, head = found
        if (info := shard.info).mark != call.mark:
            raise Unavailable(f"the node has a shard of another stripe {call.stripe}")
        zones = await asyncio.to_thread(zones_of, head, info.length, info.data_shards)
        size = zones.aprons[info.index] if info.index < len(zones.aprons) else 0
        if 0 < size <= MOST_SHARE * info.length:
            group = StripeGroup(self._peers, call.holders, info, verify=True, upkeep=True)
            blocks = file.block_ranges(info, np.arange(-(-size // file.BLOCK)))
            if (got := await group.get(info.index + 1, blocks)).is_whole:
                with contextlib.suppress(StorageFull):
                    await asyncio.to_thread(self._write, shard, memoryview(got.data)[:size])
            elif group.unreached:
                raise Unavailable(f"too few shards of stripe {call.stripe} answer")
        return zones.starts, zones.ends

    def note(self, wanted: Wanted, gatherer: Gatherer) -> None:
        """Fits, in the background, each apron that should have spared a read these ranges."""
        for stripe, start, length, failures in wanted.ranges.tolist():
            info, shard = wanted.stripes[stripe], self._disk.opened_shards.get(stripe)
            if shard and (beyond := start + length - (info.index + 1) * info.length) > 0:
                is_absent = not shard.apron_bytes and beyond < length and stripe not in self._missed
                if is_absent or (failures and beyond <= shard.apron_bytes):
                    self._missed.add(stripe)
                    if not self._due:
                        self._spawn(self._fit_those_due())
                    self._due[stripe] = FitApron(stripe, info.mark, gatherer.holders_of(stripe))

    async def _fit_those_due(self) -> None:
        try:
            while call := next(iter(self._due.values()), None):
                with contextlib.suppress(Unavailable):
                    await self.fit(call)
                del self._due[call.stripe]
        finally:
            self._due.clear()

    def _write(self, shard: file.Shard, apron: Buffer) -> None:
        present = read_range(shard.fd, shard.apron_at, len(apron), direct=False)
        if present == apron or len(apron) > self._disk.measure_spare(len(apron)):
            return
        with writing():
            write_at(shard.fd, apron, shard.apron_at)
            sync_data(shard.fd)
        self._disk.reopen_shard(shard.info.stripe, shard.fd)
        self._store.get(shard.info.stripe)
