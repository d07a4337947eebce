"""While clocks are in doubt, neither a restart nor the operator's tools act by the wrong time."""

import os
import re
import time

import pytest

from checks.promises.faults.clocks import Clocks
from cubelake.config import save_config
from cubelake.deploy import init_federation, read_description
from cubelake.errors import Unauthorized
from cubelake.security import tokens
from tests.lake import Simulation, eventually

RUN = Simulation()
HOUR, DAY = 3600, 86400
GATEWAY = "kestrel-gateway-1"


@pytest.fixture
def clocks(tmp_path):
    return Clocks(tmp_path / "clocks")


def start(cluster, clocks, machine_of=lambda name: "all"):
    """Returns once every site has had time to note its clocks."""
    for name in cluster.names():
        cluster.start(name, env=clocks.environment(machine_of(name)), wait=False)
    cluster.wait_ready(*cluster.names())
    time.sleep(2)
    return cluster.connect()


def test_a_gateway_that_starts_in_doubt_expires_nothing_early(make_cluster, clocks):
    cluster = make_cluster(start=False)
    lake = start(cluster, clocks)
    lake.ingest(RUN.steps(range(2)), expires="40m")
    clocks.shift("all", 3000)
    time.sleep(2)  # until that is noted
    clocks.shift("all", 6000)
    eventually(lambda: lake.status()["clock_jump"])
    cluster.stop(GATEWAY)
    cluster.start(GATEWAY, env=clocks.environment("all"))
    time.sleep(3)  # for some rounds of upkeep
    assert lake.status()["catalog"]["live_steps"] == 2


def test_accepting_the_clocks_keeps_the_time_that_status_shows(make_cluster, clocks, run_cli):
    cluster = make_cluster(start=False)
    config = cluster.config
    for node, machine in zip(config.sites["kestrel"].nodes, "aab", strict=True):
        node.domain = machine
    save_config(config, cluster.config_path)
    lake = start(cluster, clocks, lambda name: "b" if name == "kestrel-node-3" else "a")
    clocks.shift("b", -30 * DAY)
    eventually(lambda: min(node["clock_offset"] for node in lake.status()["nodes"]) < -DAY)
    shown = lake.status()["time"]
    run_cli("accept-clocks", cluster, check=False)
    assert abs(lake.status()["time"] - shown) < HOUR


def test_the_advice_of_status_accepts_no_other_site_s_clocks(make_cluster, clocks, run_cli):
    cluster = make_cluster(sites=("kestrel", "orca"), nodes=1, start=False)
    lake = start(cluster, clocks, lambda name: name.split("-")[0])
    clocks.shift("kestrel", 30 * DAY)
    clocks.shift("orca", 2 * HOUR)
    eventually(lambda: all(lake.status(site)["clock_jump"] for site in lake.sites))
    advice = run_cli("status", cluster, "--site", "orca").stdout
    assert "say which with --site" in run_cli("accept-clocks", cluster, check=False).stderr
    options = re.findall(r"--site \w+", advice)
    run_cli("accept-clocks", cluster, *" ".join(options).split(), check=False)
    assert lake.status("kestrel")["clock_jump"]


def test_expiry_catches_up_only_once_another_site_has_counted_as_far(make_cluster, clocks):
    """To orca, clocks that are put right look just like an outage of 30 days."""
    cluster = make_cluster(sites=("kestrel", "orca"), nodes=1, start=False)
    clocks.shift("orca", -30 * DAY)
    clocks.shift("kestrel", -30 * DAY)
    lake = start(cluster, clocks, lambda name: name.split("-")[0])
    cluster.connect("orca").ingest(RUN.steps([0]), expires="1d")
    clocks.shift("orca", 0)
    clocks.shift("kestrel", 0)
    eventually(lambda: all(lake.status(site)["clock_jump"] for site in lake.sites))
    time.sleep(2)  # Clocks that agree may share a wrong time server.
    assert lake.status("orca")["catalog"]["live_steps"] == 1
    cluster.connect("kestrel").accept_clocks()
    eventually(lambda: lake.status("orca")["catalog"]["live_steps"] == 0)
    assert not lake.status("orca")["clock_jump"]


def test_tokens_are_still_listed_after_a_jump_is_undone(make_cluster, clocks):
    lake = start(make_cluster(start=False), clocks)
    lake.issue_token("ana", "read")
    clocks.shift("all", 40 * DAY)
    eventually(lambda: lake.status()["clock_jump"])
    lake.issue_token("ben", "read")
    clocks.shift("all", 0)
    eventually(lambda: lake.status()["time"] < time.time() + HOUR)
    assert "ana" in [token["subject"] for token in lake.tokens()["tokens"]]


def test_the_folder_s_token_is_revoked_whatever_the_operator_s_clock(
    make_cluster, clocks, run_cli, tmp_path
):
    cluster, hosts, folder = make_cluster(), tmp_path / "hosts.yaml", tmp_path / "federation"
    hosts.write_text("sites: {kestrel: {gateways: [a.test], nodes: [a.test], copies: 1}}")
    init_federation(read_description(hosts), folder)
    (folder / "secret").write_bytes(secret := cluster.config.secret())
    clocks.shift("operator", 3 * HOUR)
    run_cli("federation", "init", hosts, folder, env=os.environ | clocks.environment("operator"))
    token, lake = (folder / "token").read_text(), cluster.connect()
    lake.revoke(subject=tokens.verify(secret, token, 0.0).subject)
    try:
        answer = lake.with_token(token).status()["site"]
    except Unauthorized:
        answer = None
    assert answer is None


def test_a_token_of_a_fast_clock_that_no_gateway_has_seen_is_revoked(make_cluster):
    cluster, dated = make_cluster(gateways=1), time.time() + 20
    token = tokens.issue(cluster.config.secret(), "operator", "admin", lifetime=DAY, now=dated)
    (lake := cluster.connect()).revoke(subject="operator")
    time.sleep(max(0, dated - time.time()))
    try:
        answer = lake.with_token(token).status()["site"]
    except Unauthorized:
        answer = None
    assert answer is None
