"""Makes, reads and checks a disk's second copies of shards. See journal/second-copies.md.

Each is a whole shard's file, so a read cuts it and checks its chunks like any other.
"""

import asyncio

import numpy as np
from msgspec.structs import replace

from cubelake.config import Settings
from cubelake.errors import StorageFull, Unavailable
from cubelake.kernel import sheets
from cubelake.kernel.sheets import Cutting
from cubelake.model.arrays import Buffer
from cubelake.model.ranges import as_ranges
from cubelake.model.slices import VOLUME, WIDTH, table_of
from cubelake.node.calls import SECOND_COPIES, CopyShard, Read, ShardInfo, Tiles, second_copy
from cubelake.node.reads.serving import DiskReads
from cubelake.node.shards import file
from cubelake.node.shards.aprons import fetch_apron
from cubelake.node.shards.gathering import Peers, StripeGroup
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.disk import writing
from cubelake.node.storage.sharing import DiskContext
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import pace_repair
from cubelake.scheduling.rate import Rate
from cubelake.sealed.read.fetching import FAILURES, NO_PATCHES
from cubelake.sealed.zones import zones_of
from cubelake.transport import Reply

DRAFTS = "cached-drafts"


class SecondCopies:
    def __init__(
        self, reads: DiskReads, context: DiskContext, peers: Peers, settings: Settings
    ) -> None:
        self._reads, self._context, self._disk, self._peers = reads, context, reads.disk, peers
        self._drafts = ShardStore(reads.disk, drafts=DRAFTS)
        self._rate, self._one_at_a_time = Rate(settings.repair_rate), asyncio.Lock()

    async def open_all(self) -> None:
        """After a start, and in half of a thread's time."""
        async with self._one_at_a_time:
            await asyncio.to_thread(self._drafts.discard_drafts)
        for number in sorted(self._disk.cached.numbers(), reverse=True):
            if number >= SECOND_COPIES and self._disk.has_room_for_heads:
                began = runtime().monotonic()
                await asyncio.to_thread(self._disk.cached.open_shard, number)
                await asyncio.sleep(runtime().monotonic() - began)

    async def make(self, call: CopyShard) -> None:
        number = second_copy(call.stripe, call.index, call.mark)
        async with self._one_at_a_time:
            if number not in self._disk.cached.numbers():
                try:
                    await self._make(call, number)
                finally:
                    await asyncio.to_thread(self._drafts.discard_drafts)

    async def _make(self, call: CopyShard, number: int) -> None:
        info, head = await self._peers.fetch_head(call.holders, call.mark)
        info = replace(info, index=call.index)
        if 2 * info.length > self._disk.spare() - self._disk.cached.bytes:
            raise StorageFull("the node's disk is too full for a second copy")
        group = StripeGroup(self._peers, call.holders, info, verify=True, upkeep=True)
        body_at = len(file.header_of(info, head))
        for blocks in file.in_batches(np.arange(file.count_blocks(info))):
            await self._rate.wait_for(size := min(info.length, len(blocks) * file.BLOCK))
            await pace_repair(size)
            if not (got := await group.get(info.index, file.block_ranges(info, blocks))).is_whole:
                raise Unavailable(f"a shard of stripe {call.stripe} cannot be read whole")
            await asyncio.to_thread(self._put, info, body_at, int(blocks[0]), got.data)
            self._disk.counters["cached_copied_bytes"] += len(got.data)
        size = await asyncio.to_thread(_apron_bytes, info, head)
        if len(apron := await fetch_apron(group, info, size)) < size:
            raise Unavailable(f"a shard of stripe {call.stripe} cannot be read whole")
        await asyncio.to_thread(self._finish, number, info, head, apron)

    def _put(self, info: ShardInfo, body_at: int, first: int, data: Buffer) -> None:
        self._drafts.put(info, body_at, first, data, file.checksums(info, first, data))

    def _finish(self, number: int, info: ShardInfo, head: bytes, apron: bytes) -> None:
        draft = self._drafts.sync_draft(info, head)
        with writing():
            draft.write_apron(apron)
            self._disk.cached.take_shard(number, self._drafts.draft_path(info))
        self._disk.measure_spare()

    async def read(self, call: Read, body: memoryview) -> Reply[Tiles]:
        """Any Read. A second copy gives what it holds whole and sound, and asks no other disk."""
        if not (numbers := _copies_among(call.slices)):
            return await self._reads.handle(call, body)
        self._context.enter(call)
        for number in numbers - self._disk.opened_shards.keys():
            await asyncio.to_thread(self._disk.cached.open_shard, number)
        if not self._reads.has_kept(ticket := call.resumes):
            ticket = self._reads.keep(self._reads.cut_alone(call, call.slices, 0.0))
        reply: Reply[Tiles] = await self._reads.handle(replace(call, resumes=ticket), body)
        for number in sorted(_copies_among(reply.value.lacking)):
            await asyncio.to_thread(self._check, number, call)
        return reply

    def _check(self, number: int, call: Read) -> None:
        """A sound copy too leaves values, if they need another shard or a whole field."""
        if shard := self._disk.cached.open_shard(number):
            slices, how = table_of(call.slices), Cutting(skipped_shards=call.skipped_shards())
            own, ranges = slices[slices[:, VOLUME] == number], as_ranges(call.ranges)
            wanted = sheets.cut_tile({number: shard.sealed}, own, NO_PATCHES, ranges, how).wanted
            if wanted[:, FAILURES].any() or (len(wanted) and _lacks_apron(shard)):
                self._disk.cached.drop_damaged_shard(number)


def _apron_bytes(info: ShardInfo, head: bytes) -> int:
    return [*zones_of(head, info.length, info.data_shards).aprons, 0][info.index]


def _lacks_apron(shard: file.Shard) -> bool:
    try:
        return len(shard.reread_apron() or b"") < _apron_bytes(shard.info, shard.head())
    except (file.DamagedShard, OSError):
        return True


def _copies_among(slices: bytes) -> set[int]:
    return {n for n in memoryview(slices).cast("q")[VOLUME::WIDTH] if n >= SECOND_COPIES}
