"""Checks a node's shards, and makes good what they lack from the stripe's other shards."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator
from weakref import WeakValueDictionary

import numpy as np
from msgspec.structs import replace

from cubelake.config import Settings
from cubelake.errors import Conflict, Unavailable
from cubelake.model.arrays import Buffer, Ints
from cubelake.node.calls import LENGTH, FillShard, FitApron, InspectShard, ShardInfo, ShardReport
from cubelake.node.shards import file
from cubelake.node.shards.aprons import APRON, Aprons
from cubelake.node.shards.file import BLOCK, SUM_BYTES, Shard
from cubelake.node.shards.gathering import Got, Peers, StripeGroup
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.disk import Disk, writing
from cubelake.scheduling.disk_queue import pace_repair, seek_seconds
from cubelake.scheduling.rate import Rate
from cubelake.scheduling.tasks import all_of

BATCHES_AT_ONCE = 3


class ShardRepairer:
    def __init__(self, disk: Disk, aprons: Aprons, peers: Peers, settings: Settings) -> None:
        self._disk, self._store, self._aprons, self._peers = disk, ShardStore(disk), aprons, peers
        # Apart, so that no repair waits behind a check.
        self._repairing, self._checking = _Pace(settings.repair_rate), _Pace(settings.repair_rate)
        self._filling: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()

    async def inspect(self, call: InspectShard) -> ShardReport:
        if call.reread and (shard := await asyncio.to_thread(self._store.get, call.stripe)):
            for batch in _all_blocks(shard.info):
                async with self._checking.turn(_size(shard.info, batch)):
                    await asyncio.to_thread(self._store.check, shard, batch)
            await asyncio.to_thread(self._aprons.check, call.stripe)
        return await asyncio.to_thread(self._store.report, call.stripe)

    async def scrub(self, stripe: int, rate: Rate) -> None:
        """Only threads hold the shard, since whoever closes a deleted file waits for the disk."""

        def check(batch: Ints) -> None:
            if (shard := self._store.get(stripe)) and shard.info == info:
                self._store.check(shard, batch)

        if info := (await asyncio.to_thread(self._store.report, stripe)).info:
            for batch in _all_blocks(info, file.CHECK_BLOCKS):
                await rate.wait_for(size := _size(info, batch))
                if not self._disk.holds(stripe):
                    break
                await asyncio.to_thread(check, batch)
                self._disk.counters["scrubbed_bytes"] += size
            await asyncio.to_thread(self._aprons.check, stripe)

    async def finish(
        self, info: ShardInfo, head: Buffer, lost: set[int] | None = None, *, paced: bool = False
    ) -> None:
        """A draft becomes the shard once it is synced, and all of it has been read back."""
        draft = await asyncio.to_thread(self._store.sync_draft, info, head)
        for some in _all_blocks(info, file.CHECK_BLOCKS):
            if paced:
                await pace_repair(_size(info, some))
            damaged = (block for block, data in draft.reread(some) if data is None)
            if await asyncio.to_thread(set, damaged) - (lost or set()):
                raise Unavailable("a shard was damaged as it was written")
        await asyncio.to_thread(self._store.install, draft, lost or set())

    async def fill(self, call: FillShard) -> int:
        async with self._filling.setdefault(call.stripe, asyncio.Lock()):
            found = await asyncio.to_thread(self._store.head, call.stripe)
            if found is None:
                await self._make(call)
            elif (found[0].info.index, found[0].info.mark) != (call.index, call.mark):
                raise Conflict(f"the node has another shard of stripe {call.stripe}")
            else:
                await self._repair(call, found[0])
            with contextlib.suppress(Unavailable):  # The scrub will find a wrong one again.
                await self._aprons.fit(FitApron(call.stripe, call.mark, call.holders))
            if (damage := self._disk.damage.get(call.stripe, set())) == {APRON}:
                del self._disk.damage[call.stripe]
            return len(damage - {APRON})

    async def _make(self, call: FillShard) -> None:
        info, head = await self._peers.fetch_head(call.holders, call.mark)
        info = replace(info, index=call.index)
        group, lost = (
            StripeGroup(self._peers, call.holders, info, verify=True, upkeep=True),
            set[int](),
        )
        body_at = len(file.header_of(info, head))

        async def work_on(batches: Iterator[Ints]) -> None:
            for batch in batches:
                got = await self._get(call, group, info, batch)
                if not got.sound.all() and group.unreached:
                    raise Unavailable(f"too few shards of stripe {call.stripe} answer")
                lost.update(batch[~got.sound].tolist())
                await asyncio.to_thread(self._put, info, body_at, int(batch[0]), got)

        left = iter(_all_blocks(info))
        await all_of([work_on(left) for _ in range(BATCHES_AT_ONCE)])
        if lost:
            lost = await asyncio.to_thread(self._store.salvage, info, body_at, lost)
        await self.finish(info, head, lost, paced=_can_wait(call))

    def _put(self, info: ShardInfo, body_at: int, first: int, got: Got) -> None:
        """A block that is lost gets a checksum that fails, so it never passes for sound."""
        sums = np.frombuffer(file.checksums(info, first, got.data), f"<u{SUM_BYTES}")
        self._store.put(info, body_at, first, got.data, np.where(got.sound, sums, ~sums).tobytes())

    async def _repair(self, call: FillShard, shard: Shard) -> None:
        info, damage = shard.info, self._disk.damage.get(call.stripe, set())
        group = StripeGroup(self._peers, call.holders, info, verify=True, upkeep=True)
        for batch in file.in_batches(np.array(sorted(damage - {APRON}), np.int64)):
            got = await self._get(call, group, info, batch)
            await asyncio.to_thread(self._overwrite, shard, batch, got)
            damage.difference_update(batch[got.sound].tolist())
        if not damage:
            self._disk.damage.pop(call.stripe, None)

    def _overwrite(self, shard: Shard, blocks: Ints, got: Got) -> None:
        view = memoryview(got.data)
        parts = [view[at * BLOCK :][:BLOCK] for at in np.flatnonzero(got.sound)]
        with writing():
            shard.mend(blocks[got.sound], b"".join(parts))

    async def _get(self, call: FillShard, group: StripeGroup, info: ShardInfo, blocks: Ints) -> Got:
        async with self._repairing.turn(_size(info, blocks)):
            if _can_wait(call):
                await pace_repair(_size(info, blocks))
            got = await group.get(info.index, file.block_ranges(info, blocks))
        self._disk.counters["repaired_bytes"] += len(got.data)
        return got


class _Pace:
    """The rate, and the memory, are the node's, however many stripes it has been given."""

    def __init__(self, bytes_a_second: float) -> None:
        self._batches, self._rate = asyncio.Semaphore(BATCHES_AT_ONCE), Rate(bytes_a_second)
        self._one_batch = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def turn(self, size: int) -> AsyncIterator[None]:
        # Each hard disk serves ten rebuilds at once, and would keep further batches waiting.
        async with self._batches, self._one_batch if seek_seconds() else contextlib.nullcontext():
            await self._rate.wait_for(size)
            yield


def _can_wait(call: FillShard) -> bool:
    return call.holders.sources.count(None) <= 1


def _all_blocks(info: ShardInfo, each: int = file.BATCH_BLOCKS) -> list[Ints]:
    return file.in_batches(np.arange(file.count_blocks(info)), each)


def _size(info: ShardInfo, blocks: Ints) -> int:
    return int(file.block_ranges(info, blocks)[:, LENGTH].sum())
