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
from cubelake.node.calls import FitApron, Holders, Zones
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
        self._checked: set[int] = set()  # stripes, since the start

    async def fit(self, call: FitApron) -> Zones:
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
            if not (got := await group.get(info.index + 1, blocks)).is_whole:
                raise Unavailable(f"too few shards of stripe {call.stripe} are sound")
            await asyncio.to_thread(self._write, shard, memoryview(got.data)[:size])
        return zones.starts, zones.ends

    async def try_to_fit(self, stripe: int, mark: int, holders: Holders) -> None:
        with contextlib.suppress(Unavailable, StorageFull):
            await self.fit(FitApron(stripe, mark, holders))

    def note(self, wanted: Wanted, gatherer: Gatherer) -> None:
        """Checks, in the background, each apron that should have spared a read these ranges."""
        for stripe, start, length, failures in wanted.ranges.tolist():
            info = wanted.stripes[stripe]
            beyond = start + length - (info.index + 1) * info.length
            may_be_spoilt = failures == 1 and beyond <= length + MOST_SHARE * info.length
            if beyond > 0 and (may_be_spoilt or (beyond < length and stripe not in self._checked)):
                self._checked.add(stripe)
                self._spawn(self.try_to_fit(stripe, info.mark, gatherer.holders_of(stripe)))

    def _write(self, shard: file.Shard, apron: Buffer) -> None:
        present = read_range(shard.fd, shard.apron_at, len(apron), direct=False)
        if present is not None and present == apron:
            return
        if len(apron) > self._disk.measure_spare(len(apron)):
            raise StorageFull("the node's disk is full")
        with writing():
            write_at(shard.fd, apron, shard.apron_at)
            sync_data(shard.fd)
        self._disk.reopen_shard(shard.info.stripe, shard.fd)
        self._store.get(shard.info.stripe)
