"""What a node does for its disk unasked, on a clock that only its own waits move."""

import asyncio
import shutil

import pytest

from cubelake.errors import Unavailable
from cubelake.node.calls import Delete, InspectShard
from cubelake.node.service import Commons, DiskService
from cubelake.runtime import Runtime
from tests.as_a_user import open_bug
from tests.lake import Simulation

DAY = 86400.0


@pytest.fixture
def node(make_cluster, tmp_path):
    """Not running, with some shards and some copies."""
    settings = {"sealing": True, "seal_after": 3600, "volume_bytes": 100_000, "scrub_rate": 1e-3}
    cluster, run = make_cluster(settings=settings), Simulation(nside=32)
    lake = cluster.connect()
    lake.ingest(run.steps(range(40)))
    lake.seal()
    lake.ingest(run.steps([40]))
    cluster.down()
    section = cluster.config.locate("kestrel-node-1")[2]
    folder = shutil.copytree(section.data, tmp_path / "disk")
    return DiskService(Commons(cluster.config, section), section.all_disks()[0], folder)


def test_scrub_speeds_up_to_fit_the_window_and_heads_are_opened_early(node, monkeypatch):
    now, wait, to_thread = [0.0], asyncio.sleep, asyncio.to_thread

    async def sleep(seconds):
        now[0] += seconds
        await wait(0)

    async def slowly(*work):
        now[0] += DAY / 4
        return await to_thread(*work)

    numbers = node.disk.numbers()
    stripes = list(filter(node.disk.has_shard, numbers))
    assert 8 < len(stripes) < len(numbers)
    assert node.disk.open_shards(stripes)[1] == sorted(stripes)
    asyncio.run(node.upkeep.open_shards())
    assert not node.disk.open_shards(stripes)[1]

    monkeypatch.setattr(Runtime, "monotonic", staticmethod(lambda: now[0]))
    monkeypatch.setattr(asyncio, "sleep", sleep)
    monkeypatch.setattr(asyncio, "to_thread", slowly)
    asyncio.run(node.upkeep.scrub())
    assert node.disk.counters["scrubbed_bytes"] > 0.85 * node.disk.field_bytes
    assert 14 * DAY < now[0] < 23 * DAY  # though the reads themselves take a third of that


def test_a_shard_that_was_vouched_for_outlasts_a_late_deletion(node):
    stripe, handlers = min(filter(node.disk.has_shard, node.disk.numbers())), node.handlers()

    async def ask(call):
        return await handlers[type(call)](call, memoryview(b""))

    assert asyncio.run(ask(InspectShard(stripe, True, entry=1000))).info
    asyncio.run(ask(Delete([stripe], 999, "replaced")))
    assert node.disk.has_shard(stripe)
    asyncio.run(ask(Delete([stripe], 1000, "replaced")))
    assert not node.disk.has_shard(stripe)


@open_bug(2743)
def test_a_repair_can_begin_while_the_journal_cannot_be_read(node, monkeypatch):
    stripe, run = min(filter(node.disk.has_shard, node.disk.numbers())), node.journal._run

    def fail_to_read(query, *values):
        if query.startswith("SELECT"):
            raise Unavailable("disk I/O error")
        return run(query, *values)

    monkeypatch.setattr(node.journal, "_run", fail_to_read)
    inspect = node.handlers()[InspectShard]
    assert asyncio.run(inspect(InspectShard(stripe, True, entry=1000), memoryview(b""))).info
