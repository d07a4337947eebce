"""Ranges of a shard that are read past the page cache for another disk."""

import os

import numpy as np

from cubelake.kernel.sheets import direct_counts
from cubelake.node.calls import ShardPart
from cubelake.node.reads.ranges import copy_ranges
from cubelake.node.shards.store import ShardStore
from cubelake.node.storage.disk import Disk
from tests.lake import Simulation


def test_a_shard_lends_just_the_bytes_that_its_file_has(make_cluster):
    cluster = make_cluster(nodes=1)
    lake = cluster.connect()
    lake.ingest(Simulation(nside=32).steps(range(8)))
    lake.seal()
    cluster.down()
    disk = Disk(cluster.data("kestrel-node-1"), None)
    path = max(disk.folder.glob("*.shard"), key=lambda one: one.stat().st_size)
    shard = ShardStore(disk).get(int(path.stem))
    info, rng, before = shard.info, np.random.default_rng(0), direct_counts()["direct_reads"]
    body = path.read_bytes()[shard.body_at :][: info.length]

    def lent(*ranges, index=info.index):
        table = np.array([(info.stripe, *one) for one in ranges]).tobytes()
        other = ShardPart("", info.index + 1, table)
        reply = copy_ranges([other, ShardPart("", index, table), other], {0: disk, 1: disk})
        assert not reply or reply.value == [0, 2]
        return reply and bytes(reply.body)

    def empty_cache():
        os.posix_fadvise(shard.fd, 0, 0, os.POSIX_FADV_DONTNEED)

    for turn in range(40):
        ends = np.sort(rng.choice(info.length + 1, 2 * rng.integers(1, 9), replace=False))
        if turn % 3 == 0:  # In the others, the cache has some of the ranges.
            empty_cache()
        ranges = rng.permutation(np.column_stack([ends[::2], np.diff(ends)[::2]]))
        assert lent(*ranges) == b"".join(body[start:][:length] for start, length in ranges)
    assert direct_counts()["direct_reads"] > before or not hasattr(os, "O_DIRECT")
    assert lent((0, 9), index=info.index + 1) is None
    os.truncate(path, shard.body_at + info.length // 2)
    empty_cache()
    assert lent((0, 9), (info.length - 9, 9)) is None
