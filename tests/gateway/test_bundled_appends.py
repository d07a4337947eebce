"""A step's appends to one node are one call, of which each disk fails only its own part."""

import asyncio

import pytest

from benchmarks.write_path.calls import HOOK
from checks.promises.faults.disks import DiskState
from cubelake.errors import StorageFull
from cubelake.node.calls import AppendFields, Contents, all_disks_of
from cubelake.transport import Bundling, Credentials, Member, Peer
from tests.cluster.failures.test_several_disks import FIRST, NODE, SECOND, THIRD, Site
from tests.lake import Simulation
from tests.node.test_failing_disks import field

SMALL_DISK = 1_000_000
SETTINGS = {"lane_step_bytes": 1, "sealing": False, "silence": 60}


@pytest.fixture(scope="module")
def site(make_module_cluster, tmp_path_factory):
    (hooks := tmp_path_factory.mktemp("hooks")).joinpath("sitecustomize.py").write_text(HOOK)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(hooks), prepend=":")
        cluster = make_module_cluster(disks=3, settings=SETTINGS, capacity=SMALL_DISK, start=False)
        site = Site(cluster)
    site.calls = lambda: (hooks / "count").stat().st_size
    return site


def test_a_step_of_several_lanes_makes_one_call_to_each_node(site):
    run, counts = Simulation("many", nside=4), []
    for day in range(8):  # One that opens volumes makes more.
        before = site.calls()
        site.lake.ingest(run.steps([day]))
        counts.append(site.calls() - before)
    assert min(counts) == 3
    run.check_readable(site.lake, range(8))


def test_a_hung_or_full_disk_fails_only_its_own_part(site):
    config, (entries, record) = site.cluster.config, field(0)
    node, credentials = config.locate(NODE).section, Credentials.of(config, "kestrel-gateway-1")
    call, bundling = AppendFields(10**6, entries.tobytes()), Bundling("step", 0.05)

    async def scenario():
        peer = Peer(all_disks_of(NODE), node.host, node.port, credentials)
        disks = [Member(name, peer) for name in (FIRST, SECOND, THIRD)]
        assert not await disks[2].ask(Contents(call.volume))
        before = site.calls()
        with site.first_disk(DiskState.HUNG):
            hung, full, sound = (
                asyncio.create_task(disk.call(call, [body], bundling=bundling))
                for disk, body in zip(disks, [record, bytes(SMALL_DISK), record], strict=True)
            )
            await sound
            with pytest.raises(StorageFull):
                await full
            assert hung.cancel()
        assert await disks[2].ask(Contents(call.volume))
        assert site.calls() == before + 1
        peer.close()

    asyncio.run(scenario())
