"""A site that lost its power goes on without what stays away, once that is known to be safe."""

import shutil
import time

import pytest

from tests.cluster.failures.test_restores import holders, refusal
from tests.lake import Simulation, eventually, is_mended

RUN = Simulation()


def cut_power(cluster, *away):
    cluster.kill(*cluster.names())
    cluster.start(*(name for name in cluster.names() if name not in away), wait=False)


def running_site(make_cluster, **shape):
    cluster = make_cluster(nodes=7, **shape)
    lake, nodes = cluster.connect(), cluster.names(role="node")
    lake.ingest(RUN.steps([0]), stream="run")
    eventually(lambda: holders(lake) == set(nodes[:5]) and is_mended(lake))
    return cluster, lake, nodes


@pytest.mark.parametrize("catalog", ["embedded", "etcd"])
def test_a_site_resumes_without_a_holder_a_member_and_another_disk(make_cluster, run_cli, catalog):
    cluster, lake, nodes = running_site(make_cluster, catalog=catalog, gateways=2)
    away = [nodes[0], nodes[6], *cluster.names(role="catalog")[:1]]
    cut_power(cluster, *away)
    eventually(lambda: "cubelake site resume" in refusal(cluster))

    restored = run_cli("site", "resume", cluster, "kestrel", input="yes\n", check=False)
    assert restored.returncode and "keeps waiting" in restored.stderr
    assert all(name in restored.stdout for name in away) and nodes[1] not in restored.stdout
    assert run_cli("site", "resume", cluster, "kestrel", input="", check=False).returncode
    assert "cubelake site resume" in refusal(cluster)

    assert "kestrel serves." in run_cli("site", "resume", cluster, "kestrel", input="no\n").stdout
    assert lake.ingest(RUN.steps([1]), stream="run").steps[0].sequence == 2
    run_cli("health", cluster.config_path, "kestrel-gateway-2", "--wait", "30")
    RUN.check_readable(lake, range(2))
    assert "serves already" in run_cli("site", "resume", cluster, "kestrel", "--yes").stdout
    cluster.start(*away)
    eventually(lambda: is_mended(lake))


def test_the_operators_word_does_not_outlast_the_command(make_cluster, run_cli):
    cluster, _, nodes = running_site(make_cluster, settings={"repair_after": 600})
    cut_power(cluster, nodes[6])
    eventually(lambda: "cubelake site resume" in refusal(cluster))
    run_cli("site", "resume", cluster, "kestrel", "--yes")
    cluster.pause("kestrel-gateway-1")  # It keeps its memory, while all else may be restored.
    cluster.kill(*nodes[:6])
    cluster.start(*nodes[:6], wait=False)
    time.sleep(3)  # so long that the gateway notices that it did not run
    cluster.resume("kestrel-gateway-1")
    eventually(lambda: f"waits for {nodes[6]}" in refusal(cluster))


@pytest.mark.parametrize("loses_store", [False, True])
def test_a_site_does_not_resume_without_two_holders(make_cluster, run_cli, loses_store):
    cluster, lake, nodes = running_site(make_cluster)
    cluster.kill(*cluster.names())
    if loses_store:
        shutil.rmtree(cluster.folder / "data" / "kestrel-catalog")
    cut_power(cluster, *nodes[:2])
    assert "site resume" not in eventually(lambda: nodes[0] in (why := refusal(cluster)) and why)
    done = run_cli("site", "resume", cluster, "kestrel", "--yes", check=False)
    assert done.returncode and "could hold the only copy of a change" in done.stderr
    assert nodes[0] in refusal(cluster)
    cluster.start(nodes[0], wait=False)
    eventually(lambda: "cubelake site resume" in refusal(cluster))
    run_cli("site", "resume", cluster, "kestrel", "--yes")
    RUN.check_readable(lake, [0])


def test_resuming_needs_the_lakes_folder_and_one_of_its_sites(make_cluster, run_cli):
    cluster = make_cluster(start=False)
    for lake, site, cause in (
        ("https://lake.example.org", "kestrel", "is not the folder of a lake"),
        (cluster.up(), "orca", "only kestrel"),
    ):
        assert cause in run_cli("site", "resume", lake, site, check=False).stderr
    cluster.down()
    assert "start one first" in run_cli("site", "resume", cluster, "kestrel", check=False).stderr


def test_a_disk_that_died_is_not_awaited_unless_it_has_come_back(make_cluster):
    cluster, lake, nodes = running_site(make_cluster, settings={"repair_after": 1})
    cluster.kill(nodes[6])
    eventually(lambda: lake.status()["catalog"]["written_off"] == [nodes[6]])
    cut_power(cluster, nodes[6])
    assert lake.ingest(RUN.steps([1]), stream="run").steps[0].sequence == 2
    cluster.start(nodes[6])
    eventually(lambda: lake.status()["catalog"]["written_off"] == [])
    cut_power(cluster, nodes[6])
    eventually(lambda: f"waits for {nodes[6]}" in refusal(cluster))


def test_a_dead_node_is_awaited_if_another_nodes_disk_may_be_in_it(make_cluster):
    cluster, lake, nodes = running_site(make_cluster, settings={"repair_after": 1})
    cluster.kill(nodes[6])
    eventually(lambda: lake.status()["catalog"]["written_off"] == [nodes[6]])
    cluster.kill(*cluster.names())
    shutil.rmtree(cluster.data(nodes[6]))
    cluster.data(nodes[5]).rename(cluster.data(nodes[6]))
    cluster.data(nodes[5]).mkdir()
    cut_power(cluster, nodes[6])
    eventually(lambda: f"waits for {nodes[6]}" in refusal(cluster))
