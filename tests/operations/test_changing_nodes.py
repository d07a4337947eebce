"""Nodes come and go by a change of the config."""

import signal

import pytest

from cubelake.config import save_config
from tests.lake import COPIES, Simulation, eventually, is_mended

RUN = Simulation()


def remove_from_config(cluster, name):
    config = cluster.config
    site = config.sites["kestrel"]
    site.nodes = [node for node in site.nodes if node.name != name]
    save_config(config, cluster.config_path)


def holders(lake):
    return [node["name"] for node in lake.status()["nodes"] if node["volumes"]]


@pytest.mark.parametrize("told_by", ["reload", "restart"])
def test_a_removed_node_s_copies_are_made_anew(make_cluster, run_cli, told_by):
    cluster = make_cluster(nodes=4, settings=COPIES | {"repair_after": 3600})
    with cluster.connect() as lake:
        lake.ingest(RUN.steps(range(4)))
        gone, *others = holders(lake)
        cluster.kill(gone)
        remove_from_config(cluster, gone)
        if told_by == "reload":
            run_cli("reload", cluster)
        else:
            cluster.stop("kestrel-gateway-1")
            cluster.start("kestrel-gateway-1")
        eventually(lambda: len(holders(lake)) == 3 and is_mended(lake))
        cluster.kill(*others)
        RUN.check_readable(lake, range(4))


def test_a_gateway_that_was_not_told_shows(make_cluster, run_cli, ask):
    cluster = make_cluster(nodes=4, gateways=2)
    status = ("status", cluster.url(), "--token", cluster.token)
    cluster.stop("kestrel-node-4")
    cluster.pause("kestrel-gateway-2")
    remove_from_config(cluster, "kestrel-node-4")
    ask(cluster, "kestrel-gateway-1", "POST", "/v1/admin/reload")
    # It would catch up by itself within seconds, so at first it finds no config to read.
    hidden = cluster.config_path.rename(cluster.folder / "hidden.yaml")
    try:
        cluster.processes.send("kestrel-gateway-2", signal.SIGCONT)
        eventually(lambda: "ANOTHER CONFIG" in run_cli(*status).stdout)
    finally:
        hidden.rename(cluster.config_path)
    eventually(lambda: "ANOTHER CONFIG" not in run_cli(*status).stdout)
    cluster.stop("kestrel-gateway-2")
    assert "1 of 2 gateways" in run_cli("reload", cluster, check=False).stderr
    cluster.start("kestrel-gateway-2")
    run_cli("reload", cluster)
    assert "ANOTHER CONFIG" not in run_cli("status", cluster).stdout


def test_a_broken_config_is_refused_and_changes_nothing(make_cluster, ask):
    cluster = make_cluster()
    whole, token, config = cluster.config_path.read_text(), cluster.token, cluster.config
    known = type("Known", (), {"config": config, "token": token})
    for text in (whole[: len(whole) // 2], whole.replace("kestrel-gateway-1", "other")):
        cluster.config_path.write_text(text)
        assert ask(known, "kestrel-gateway-1", "POST", "/v1/admin/reload").status == 400
        assert len(ask(known, "kestrel-gateway-1", "GET", "/v1/status").json()["nodes"]) == 3
    cluster.config_path.write_text(whole)
