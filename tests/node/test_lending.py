"""Ranges of a shard that the kernel's threads read for another disk."""

import asyncio
import os

import numpy as np
import pytest

from cubelake.flow.disk_queue import DiskQueue
from cubelake.node.calls import ReadShards
from cubelake.node.reads.native import Mailbox, NativeReads
from cubelake.node.shards.lending import Lender
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.disk import Disk
from tests.lake import Simulation


class QuickQueue(DiskQueue):
    seconds_a_read = 1e-4


@pytest.mark.skipif(not hasattr(os, "eventfd"), reason="only Linux has one")
def test_a_task_gives_what_a_thread_gives_or_leaves_it_to_one(make_cluster):
    cluster = make_cluster(nodes=1)
    lake = cluster.connect()
    lake.ingest(Simulation(nside=32).steps(range(8)))
    lake.seal()
    cluster.down()
    disk, on_threads = Disk(cluster.data("kestrel-node-1"), None), []
    path = max(disk.folder.glob("*.shard"), key=lambda one: one.stat().st_size)
    shard = (store := ShardStore(disk)).get(int(path.stem))
    info, rng = shard.info, np.random.default_rng(0)

    async def on_thread(call):
        on_threads.append(call)
        return store.serve(call)

    def call_for(*ranges, index=info.index, verify=False):
        return ReadShards(
            index, np.array([(info.stripe, *one) for one in ranges]).tobytes(), verify
        )

    def empty_cache():
        os.posix_fadvise(shard.fd, 0, 0, os.POSIX_FADV_DONTNEED)

    async def scene():
        lender = Lender(disk, NativeReads(Mailbox(), QuickQueue(), disk.counters), on_thread)

        async def threads_for(*calls):
            on_threads.clear()
            replies = await asyncio.gather(*map(lender.lend, calls))
            for reply, plain in zip(replies, map(store.serve, calls), strict=True):
                assert reply.value == plain.value
                assert b"".join(reply.buffers) == b"".join(plain.buffers)
            return len(on_threads)

        for turn in range(40):
            ends = np.sort(rng.choice(info.length + 1, 2 * rng.integers(1, 9), replace=False))
            if turn % 3 == 0:  # In the others, the cache has some of the ranges.
                empty_cache()
            ranges = rng.permutation(np.column_stack([ends[::2], np.diff(ends)[::2]]))
            assert not await threads_for(call_for(*ranges))
        assert not await threads_for(*[call_for((0, info.length))] * 8)
        assert await threads_for(call_for((0, 9), verify=True))
        assert await threads_for(call_for((0, 9), index=info.index + 1))
        assert await threads_for(call_for((info.length - 1, 2)))
        os.truncate(path, shard.body_at + info.length // 2)
        empty_cache()
        assert await threads_for(call_for((0, 9), (info.length - 9, 9)))

    asyncio.run(scene())
