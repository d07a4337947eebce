"""Whole clusters: starting, restarting, growing, and links with real gateways on both ends."""

import shutil
import socket
import time
from datetime import datetime

import pytest

from cubelake.errors import Incomplete, Unavailable
from cubelake.grib.synthetic import climate_field
from cubelake.local.ports import HOST

FIELD = climate_field("icon", "2t", datetime(1990, 1, 1), nside=4)
REQUEST = {"param": "2t", "date": "all"}


def pids(cluster):
    return {name: cluster.pid(name) for name in cluster.names()}


def test_up_again_restarts_only_what_is_down_and_adds_nodes(make_cluster):
    cluster = make_cluster(sites=["a"])
    cluster.connect().ingest(FIELD)
    before = pids(cluster)
    cluster.kill("a-node-2")
    shutil.rmtree(cluster.data("a-node-2"))
    after = pids(cluster.up(nodes=4))
    assert all(after.values())
    assert {name for name in after if after[name] != before.get(name)} == {"a-node-2", "a-node-4"}
    assert "a-node-4" in str(cluster.call("GET", "/v1/status"))

    cluster.pause("a-node-1", "a-gateway-1")
    cluster.down()
    assert not any(pids(cluster).values())
    assert cluster.up().connect().download(REQUEST) == FIELD


def test_a_failed_start_shows_the_log_and_leaves_nothing_running(make_cluster):
    cluster = make_cluster(sites=["a"], start=False)
    taken = socket.create_server((HOST, cluster.config.sites["a"].nodes[1].port))
    with taken, pytest.raises(Unavailable, match=r"(?is)a-node-2 exited.*address already in use"):
        cluster.up()
    assert not any(pids(cluster).values())


@pytest.mark.parametrize("tls", [False, True])
def test_a_link_made_while_running_carries_the_sites_traffic(make_cluster, tls):
    cluster = make_cluster(sites=["a", "b"], nodes=1, tls=tls)
    lake = cluster.connect("a")
    lake.ingest(FIELD, site="b")
    assert not cluster.config.routes

    cluster.links.cut("a", "b")
    with pytest.raises(Incomplete) as refusal:
        lake.download(REQUEST)
    assert {missing.reason for missing in refusal.value.missing} == {"unreachable"}
    assert cluster.links.carried("a", "b") == {"a": 0, "b": 0}

    cluster.links.set("a", "b", delay=0.02, loss=0.01)
    cluster.links.heal("a", "b")
    while (answer := lake.download(REQUEST, partial=True)).partial:
        time.sleep(0.1)
    assert answer == FIELD
    assert cluster.links.carried("a", "b")["b"] > len(FIELD)
