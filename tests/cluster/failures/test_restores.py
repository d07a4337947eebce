"""A catalog, a machine or a whole site comes back from an older copy."""

import shutil

import pytest

import cubelake
from tests.lake import Simulation, eventually

RUN = Simulation()
ONE, TWO, THREE = (f"kestrel-node-{n}" for n in (1, 2, 3))


def start_without(cluster, node):
    cluster.start(*[name for name in cluster.names() if name != node], wait=False)


def copy_aside(cluster):
    cluster.down()
    shutil.copytree(cluster.folder / "data", cluster.folder / "copy")


def restore(cluster, *names):
    cluster.down()
    for name in names or [path.name for path in (cluster.folder / "copy").iterdir()]:
        shutil.rmtree(cluster.folder / "data" / name)
        shutil.copytree(cluster.folder / "copy" / name, cluster.folder / "data" / name)


def refusal(cluster):
    with pytest.raises(cubelake.Unavailable) as error:
        cluster.call("GET", "/v1/status")
    return str(error.value)


def test_a_restored_machine_waits_for_the_node_that_knows_more(make_cluster):
    cluster = make_cluster()
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(2)), stream="run")
    copy_aside(cluster)
    start_without(cluster, THREE)
    lake.ingest(RUN.steps([2, 3]), stream="run")
    restore(cluster, ONE, "kestrel-catalog")
    start_without(cluster, TWO)
    eventually(lambda: f"waits for {TWO}" in (said := refusal(cluster)) and "restored" in said)
    cluster.start(TWO)
    RUN.check_readable(lake, range(4))
    assert lake.ingest(RUN.steps([4]), stream="run").steps[0].sequence == 5


def test_subscribers_and_a_returning_disk_notice_that_the_site_was_restored(make_cluster):
    cluster = make_cluster()
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(2)), stream="run")
    copy_aside(cluster)
    cluster.up()
    for day in (2, 3):
        lake.ingest(RUN.steps([day]), stream="run")
    follower = lake.subscribe("run")
    assert [next(follower).sequence for _ in range(4)] == [1, 2, 3, 4]
    cluster.down()
    later_disk = shutil.copytree(cluster.data(THREE), cluster.folder / "later")

    restore(cluster)
    cluster.up()
    with pytest.raises(cubelake.Conflict, match="past the head"):
        next(lake.subscribe("run", after=4))
    lake.ingest(RUN.steps(range(10, 15)), stream="run")
    with pytest.raises(cubelake.Conflict, match="restored from an older copy since"):
        next(follower)

    cluster.kill(THREE)
    shutil.rmtree(cluster.data(THREE))
    later_disk.rename(cluster.data(THREE))
    cluster.start(THREE, wait=False)
    eventually(lambda: "another history" in (lake.status()["nodes"][2]["trouble"] or ""))
    RUN.check_readable(lake, [0, 1, *range(10, 15)])
