"""Keeps the rest of each shard's last chunk at the end of its file: see sealed/zones.py.

An apron is only a copy of the body's next bytes. The chunk's own checksums cover it, so one that is
absent, torn or damaged costs a read some time. A read or the scrub then has it written anew.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine

import numpy as np

from cubelake.errors import StorageFull, Unavailable
from cubelake.node.calls import FitApron, ShardInfo, Zones
from cubelake.node.shards import file
from cubelake.node.shards.gathering import Gatherer, Peers, StripeGroup, Wanted
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.disk import Disk, writing
from cubelake.node.storage.files import sync_data
from cubelake.runtime import runtime
from cubelake.sealed.zones import zones_of

log = logging.getLogger(__name__)
APRON = -1  # stands for it among a shard's damaged blocks


async def fetch_apron(group: StripeGroup, info: ShardInfo, size: int) -> bytes:
    """Empty if those bytes are lost. A chunk of a small stripe may lie in many shards."""
    parts = []
    for index, start in enumerate(range(0, size, info.length), info.index + 1):
        blocks = np.arange(-(-min(size - start, info.length) // file.BLOCK))
        if not (got := await group.get(index, file.block_ranges(info, blocks))).is_whole:
            if group.unreached:
                raise Unavailable(f"too few shards of stripe {info.stripe} answer")
            return b""
        parts.append(got.data)
    return b"".join(parts)[:size]


class Aprons:
    def __init__(
        self, disk: Disk, peers: Peers, spawn: Callable[[Coroutine[None, None, None]], object]
    ) -> None:
        self._disk, self._store, self._peers, self._spawn = disk, ShardStore(disk), peers, spawn
        self._missed: set[int] = set()  # stripes whose lack of one a read has shown
        self._due: dict[int, FitApron] = {}  # the first is under way
        self._writing = runtime().lock()  # so that the scrub sees no half of one
        self._turn = asyncio.Lock()  # A thread that waited long for that would pass for hung.

    async def fit(self, call: FitApron) -> Zones:
        """A shard does without if its disk is full, and stays as it is if those bytes are lost."""
        if not (found := await asyncio.to_thread(self._store.head, call.stripe)):
            raise Unavailable(f"the node has no shard of stripe {call.stripe}")
        shard, head = found
        if (info := shard.info).mark != call.mark:
            raise Unavailable(f"the node has a shard of another stripe {call.stripe}")
        zones = await asyncio.to_thread(zones_of, head, info.length, info.data_shards)
        size = zones.aprons[info.index] if info.index < len(zones.aprons) else 0
        present = await asyncio.to_thread(shard.reread_apron)
        if present is None or len(present) != size:
            group = StripeGroup(self._peers, call.holders, info, verify=True, upkeep=True)
            apron = await fetch_apron(group, info, size)
            with contextlib.suppress(StorageFull):
                async with self._turn:
                    if len(apron) == size:  # Otherwise the present one may be all that is left.
                        await asyncio.to_thread(self._write, shard, apron)
        return zones.starts, zones.ends

    def check(self, stripe: int) -> None:
        """Rereads it, on a thread. Repair hears of one that is wrong."""
        if shard := self._store.get(stripe):
            with self._writing:
                is_wrong = shard.reread_apron() is None
            if is_wrong and self._disk.holds(stripe):
                log.warning("the shard of stripe %d has a damaged apron", stripe)
                self._disk.damage.setdefault(stripe, set()).add(APRON)

    def note(self, wanted: Wanted, gatherer: Gatherer) -> None:
        """Fits, in the background, each apron that should have spared a read these ranges."""
        for stripe, start, length, failures in wanted.ranges.tolist():
            info, shard = wanted.stripes[stripe], self._disk.opened_shards.get(stripe)
            if shard and (beyond := start + length - (info.index + 1) * info.length) > 0:
                is_short = shard.apron_bytes < beyond < length and stripe not in self._missed
                if is_short or (failures and beyond <= shard.apron_bytes):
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

    def _write(self, shard: file.Shard, apron: bytes) -> None:
        spare = self._disk.measure_spare
        has_room = (more := len(apron) - shard.apron_bytes) <= 0 or more <= spare(more)
        try:
            with writing():
                with self._writing:
                    shard.write_apron(apron if has_room else b"")
                sync_data(shard.fd)
        finally:
            self._disk.reopen_shard(shard.info.stripe, shard.fd)
        self._store.get(shard.info.stripe)
