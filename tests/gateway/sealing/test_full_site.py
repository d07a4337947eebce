"""A site that ingest has filled can still free what has expired, and repair."""

import itertools
import shutil
from pathlib import Path

import pytest

from cubelake.config import LakeConfig, NodeConfig, SiteConfig
from cubelake.errors import StorageFull, Unavailable
from cubelake.node.calls import SEALING_ROOM
from cubelake.node.storage.room import Reserves
from tests.lake import Simulation, eventually, is_mended, volume_files
from tests.skipping import BRIEF, SkippingCluster

CAPACITY = 4 << 20
RUN = Simulation(nside=32)


def fill(lake, days):
    """Saves and seals steps until no more fit. Every third is kept, and the others are brief."""
    saved, day = [], next(days)
    for _ in range(3):  # Sealing frees room, which is filled again.
        with pytest.raises(StorageFull):
            while True:
                lake.ingest(RUN.steps([day]), expires=BRIEF if day % 3 else "28d")
                saved.append(day)
                day = next(days)
        lake.seal()
    return saved


def used(lake):
    return [node["used_bytes"] for node in lake.status()["nodes"]]


def test_a_full_site_frees_what_has_expired_and_repairs(make_cluster):
    cluster = make_cluster(SkippingCluster, nodes=4, capacity=CAPACITY, settings={"seal_after": 60})
    lake = cluster.connect()
    saved = fill(lake, itertools.count())
    full = sum(used(lake))
    assert 0.6 * 4 * CAPACITY < full < 4 * CAPACITY

    cluster.kill("kestrel-node-1")
    shutil.rmtree(cluster.data("kestrel-node-1"))
    cluster.start("kestrel-node-1")
    eventually(lambda: min(used(lake)) > CAPACITY / 2 and is_mended(lake))

    cluster.expire_brief_steps()
    eventually(lambda: sum(used(lake)) < 0.55 * full)
    lake.ingest(RUN.steps(range(1000, 1010)))
    RUN.check_readable(lake, saved[::3])


def test_a_full_site_of_three_frees_without_a_lost_node_and_has_three_copies_again(make_cluster):
    settings = {"seal_after": 1, "repair_after": 2}
    cluster = make_cluster(SkippingCluster, nodes=3, capacity=CAPACITY, settings=settings)
    lake = cluster.connect()
    kept = fill(lake, itertools.count())[::3]
    cluster.kill("kestrel-node-1")
    cluster.expire_brief_steps()
    eventually(lambda: max(used(lake)[1:]) < 0.75 * CAPACITY)
    lake.ingest(RUN.steps([1000]))

    shutil.rmtree(cluster.data("kestrel-node-1"))
    cluster.start("kestrel-node-1")
    eventually(lambda: len(set(used(lake))) == 1 and is_mended(lake))
    lake.seal()
    cluster.kill("kestrel-node-2", "kestrel-node-3")
    RUN.check_readable(lake, [*kept, 1000])


def test_a_full_site_seals_volumes_that_one_step_took_past_their_size(make_cluster):
    """Ingest can outrun sealing. Here no volume is sealed until the site is full."""
    cluster = make_cluster(nodes=3, capacity=CAPACITY, settings={"seal_after": 3600})
    lake, run = cluster.connect(), Simulation(nside=128)
    obstacles = [cluster.data(name) / "v1/drafts" for name in cluster.names(role="node")]
    for path in obstacles:
        path.touch()
    with pytest.raises(StorageFull):
        for day in itertools.count():
            lake.ingest(run.steps([day], ["2t"]))
    for path in obstacles:
        path.unlink()
    lake.seal()
    assert day > 2 and not volume_files(cluster, "kestrel-node-1")


def test_a_refused_upload_takes_no_room(make_cluster):
    """Its first batches fit. Kept aside, they would leave the site full for days."""
    cluster = make_cluster(nodes=3, capacity=4 * CAPACITY, settings={"sealing": False})
    lake, run = cluster.connect(), Simulation(nside=128)
    with pytest.raises(StorageFull):
        lake.ingest(run.steps(range(64), ["2t"]))
    eventually(lambda: any("written_bytes" in node["counters"] for node in lake.status()["nodes"]))
    eventually(lambda: not any(used(lake)))


def test_a_failed_job_leaves_no_scratch_file_open(make_cluster):
    """It has no name and counts as no field, yet takes its room of the file system."""
    cluster = make_cluster(nodes=4)
    lake = cluster.connect()
    for name in cluster.names(role="node"):
        (cluster.data(name) / "v1/drafts").touch()  # No shard can be written.
    lake.ingest(RUN.steps(range(8)))
    with pytest.raises(Unavailable, match="cannot seal"):
        lake.seal()

    def nameless_bytes():
        pids = map(cluster.pid, cluster.names(role="node"))
        files = [fd for pid in pids for fd in Path(f"/proc/{pid}/fd").iterdir()]
        try:
            return sum(fd.stat().st_size for fd in files if "(deleted)" in str(fd.readlink()))
        except FileNotFoundError:
            return nameless_bytes()

    eventually(lambda: nameless_bytes() == 0, 10)


@pytest.mark.parametrize("size", [1 << 20, 1 << 30, 145 << 40])
def test_ingest_leaves_room_to_seal_the_largest_stripe_and_to_take_over_a_domain(size):
    reserves = Reserves(volume_bytes=32 << 30, repair_share=1 / 10)
    empty = reserves.divide(0, size, 0)
    assert empty.for_ingest > 0.75 * size
    used, largest = empty.for_ingest, 2 * empty.stripe_bytes
    full = reserves.divide(used, size - used, empty.stripe_bytes)
    assert full.for_ingest == 0
    assert full.for_repair >= used / 9
    assert full.for_sealing >= SEALING_ROOM * full.stripe_bytes
    assert reserves.divide(0, size, largest).for_sealing == SEALING_ROOM * largest


@pytest.mark.parametrize(("machines", "disks"), [(3, 4), (4, 4), (6, 24), (7, 1), (8, 2)])
def test_the_disks_that_may_take_a_lost_disks_shards_keep_room_for_them(machines, disks):
    nodes = [
        NodeConfig(name=f"{machine}-{disk}", host=str(machine), port=1, data="")
        for machine in range(machines)
        for disk in range(disks)
    ]
    sites = {"kestrel": SiteConfig(gateways=[], nodes=nodes)}
    reserves = Reserves.of(LakeConfig(version=1, sites=sites, secret_file=""), nodes[0])
    size = 145 << 40
    used = reserves.divide(0, size, 0).for_ingest
    takers = (machines - 1) * disks if machines >= 7 else disks - 1
    assert takers * reserves.divide(used, size - used, 0).for_repair >= used > 0.7 * size


@pytest.mark.parametrize(("disks", "shares"), [(3, True), (4, False)])
def test_room_for_repair_counts_towards_a_deep_stripe_only_if_no_shard_can_move(disks, shares):
    nodes = [NodeConfig(name=str(disk), host=str(disk), port=1, data="") for disk in range(disks)]
    sites = {"kestrel": SiteConfig(gateways=[], nodes=nodes)}
    reserves = Reserves.of(LakeConfig(version=1, sites=sites, secret_file=""), nodes[0])
    room = reserves.divide(0, 3200, 100, in_parts=700)
    assert room.for_repair == 100 and room.for_sealing == (600 if shares else 700)
