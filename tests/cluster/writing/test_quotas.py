"""A quota counts the bytes that a project really holds."""

import pytest

import cubelake
from tests.lake import COPIES, Simulation, eventually, stored_bytes
from tests.skipping import BRIEF, SkippingCluster


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    shape = {"sites": ["kestrel", "lynx"], "nodes": 1, "copies": 1, "settings": COPIES}
    return make_module_cluster(SkippingCluster, **shape)


def member(cluster, project, site="kestrel"):
    admin = cluster.connect(site)
    return admin.with_token(admin.issue_token(project, "write", site, projects=[project])["token"])


def use_of(lake):
    (own,) = lake.status()["projects"]
    return own["bytes"]


def test_uploads_that_are_refused_leave_nothing_on_the_disks(cluster):
    run, writer, node = Simulation("q001", nside=128), member(cluster, "full"), "kestrel-node-1"
    cluster.connect().set_quota("full", 1, "kestrel")
    before = stored_bytes(cluster, node)
    for day in range(8):
        with pytest.raises(cubelake.OverQuota):
            writer.ingest(run.steps([day]), project="full")
    eventually(lambda: stored_bytes(cluster, node) - before < len(run.field(0)), timeout=30)
    assert not list(cluster.data(node).glob("v1/aside/*/*.data"))


def test_use_falls_by_the_bytes_of_the_steps_that_expire(cluster):
    writer = member(cluster, "mixed")
    large, small = Simulation("q002", nside=64), Simulation("q002", nside=2)
    writer.ingest(large.steps([0]), project="mixed", expires=BRIEF)
    writer.ingest(kept := small.steps(range(1, 20)), project="mixed")
    cluster.expire_brief_steps()
    eventually(lambda: use_of(writer) < len(kept) + len(large.steps([0])))
    assert use_of(writer) == len(kept)


def test_a_run_that_moves_behind_a_cut_counts_towards_its_writers_project(cluster):
    run, first, second = Simulation("q003"), member(cluster, "cut"), member(cluster, "cut", "lynx")
    cluster.connect().set_quota("cut", 5 * len(run.steps([0])) // 2, "lynx")
    cluster.links.cut("kestrel", "lynx")
    eventually(lambda: not any(link["up"] for link in second.status()["links"]))
    first.ingest(run.steps([0]), project="cut")
    second.ingest(run.steps([1, 2]), project="cut")
    with pytest.raises(cubelake.OverQuota):
        second.ingest(run.steps([3]))
    cluster.links.heal("kestrel", "lynx")
