"""Changes of the config that a gateway misses, or cannot carry out."""

import contextlib
import time

import pytest

from cubelake.config import MemberConfig, save_config
from cubelake.security.federation.changes import revisions_after
from tests.lake import Simulation, eventually, is_mended
from tests.operations.test_out_of_step import FIRST, SECOND, download, restart_with_own_config

RUN = Simulation()
ORCA = "orca-gateway-1"


def install(cluster, config):
    """As `federation init` writes it."""
    config.revisions = revisions_after(cluster.config, config)
    save_config(config, cluster.config_path)


def soon(condition, seconds=8.0):
    """Whether it comes true. A gateway that is starting may not listen yet."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if condition():
                return True
        time.sleep(0.2)
    return False


def test_the_gateway_of_a_removed_site_refuses_a_revoked_token(make_cluster, ask):
    cluster = make_cluster(sites=["kestrel", "orca"], nodes=1)
    before, after, lake = cluster.config, cluster.config, cluster.connect("kestrel")
    lake.ingest(RUN.steps([0]), project="p1")
    token = lake.issue_token("ana", "read", projects=["p1"])["token"]
    restart_with_own_config(cluster, ORCA, before)
    cluster.wait_ready(ORCA)
    del after.sites["orca"]
    install(cluster, after)
    ask(cluster, FIRST, "POST", "/v1/admin/reload", {})
    save_config(before, cluster.config_path)  # No gateway reads it again. The test needs the port.
    lake.revoke(subject="ana")
    order = {"request": RUN.request([0])}
    assert soon(lambda: ask(cluster, ORCA, "POST", "/v1/download", order, token).status != 200)


def test_a_gateway_takes_up_the_config_that_undoes_a_failed_move(make_cluster, ask):
    cluster = make_cluster(nodes=1)
    cluster.connect().ingest(RUN.steps([0]))
    before, moved = cluster.config, cluster.config
    site = moved.sites["kestrel"]
    port = site.nodes[0].port  # on addresses where nothing listens
    site.sqlite, site.members = (
        None,
        [
            MemberConfig(
                name=f"kestrel-catalog-{n}",
                host=f"127.0.0.{n}",
                port=port,
                peer_port=port,
                control_port=port,
                data=str(cluster.folder / "data" / f"kestrel-catalog-{n}"),
            )
            for n in (2, 3, 4)
        ],
    )
    install(cluster, moved)
    ask(cluster, FIRST, "POST", "/v1/admin/reload", {})
    eventually(lambda: cluster.processes.log(FIRST).read_text().count("listening at") == 2)
    install(cluster, before)
    ask(cluster, FIRST, "POST", "/v1/admin/reload", {})
    assert soon(lambda: download(ask, cluster, FIRST, [0]).status == 200, 20)


def move_and_add_nodes(cluster):
    moved = cluster.configure(nodes=6).config
    moved.sites["kestrel"].sqlite += ".moved"
    install(cluster, moved)
    cluster.start(*cluster.names(role="node")[3:])


def test_one_deploy_can_move_the_catalog_and_add_nodes(make_cluster, ask):
    cluster = make_cluster(nodes=3)
    cluster.connect().ingest(RUN.steps([0]))
    move_and_add_nodes(cluster)
    ask(cluster, FIRST, "POST", "/v1/admin/reload", {})
    eventually(lambda: cluster.processes.log(FIRST).read_text().count("listening at") == 2)
    cluster.wait_ready(FIRST)
    cluster.connect().ingest(RUN.steps([1]))
    RUN.check_readable(cluster.connect(), range(2))


def test_a_gateway_that_was_down_takes_up_a_move_with_new_nodes(make_cluster, ask):
    cluster = make_cluster(nodes=3)
    cluster.connect().ingest(RUN.steps([0]))
    cluster.stop(FIRST)
    move_and_add_nodes(cluster)
    cluster.start(FIRST, wait=False)
    eventually(lambda: soon(lambda: ask(cluster, FIRST, "GET", "/v1/health")))
    assert soon(lambda: ask(cluster, FIRST, "GET", "/v1/health").status == 200)
    cluster.connect().ingest(RUN.steps([1]))
    RUN.check_readable(cluster.connect(), range(2))


def test_a_sqlite_catalog_moves_only_while_all_nodes_answer(make_cluster, ask):
    """The old gateway could be cut off together with the silent one, and go on answering."""
    cluster = make_cluster(nodes=3)
    cluster.connect().ingest(RUN.steps([0]))
    silent, before, moved = cluster.names(role="node")[0], cluster.config, cluster.config
    moved.sites["kestrel"].sqlite += ".moved"
    refusal = f"all nodes answer, and waits for {silent}.".encode()
    for config in moved, before:  # On the way back, it finds the file that it left behind.
        cluster.stop(FIRST, silent)
        install(cluster, config)
        cluster.start(FIRST, wait=False)
        assert soon(lambda: refusal in download(ask, cluster, FIRST, [0]).content, 60)
        cluster.start(silent)
        cluster.wait_ready(FIRST)
        RUN.check_readable(cluster.connect(), [0])


@pytest.mark.xfail(raises=AssertionError, reason="it sees only that nodes are silent")
def test_an_old_gateway_that_is_cut_off_with_a_removed_node_serves_nothing(make_cluster, ask):
    """The others get another address, so that the old gateway cannot reach them."""
    cluster = make_cluster(nodes=4, gateways=2)
    cluster.connect().ingest(RUN.steps([0]))
    before, others = cluster.config, cluster.names(role="node")[1:]
    cluster.stop(SECOND)
    restart_with_own_config(cluster, FIRST, before)
    cluster.wait_ready(FIRST)
    cluster.stop(*others)
    site = (moved := cluster.config).sites["kestrel"]
    del site.gateways[0], site.nodes[0]
    site.sqlite += ".moved"
    for process in site.processes():
        process.host = "127.0.0.2"
    install(cluster, moved)
    cluster.start(*others, SECOND)
    cluster.connect().ingest(RUN.steps([1]))
    save_config(before, cluster.config_path)  # No gateway reads it again. The test needs the port.
    assert b"absent" not in download(ask, cluster, FIRST, [1]).content


def test_a_gateway_that_missed_new_nodes_calls_nothing_lost(make_cluster, ask):
    cluster = make_cluster(nodes=3, gateways=2)
    before = cluster.config
    cluster.stop(SECOND)
    cluster.configure(nodes=7, gateways=2)
    cluster.start(*cluster.names(role="node")[3:])
    ask(cluster, FIRST, "POST", "/v1/admin/reload", {})
    lake = cluster.connect()
    eventually(lambda: sum(node["up"] for node in lake.status()["nodes"]) == 7)
    lake.ingest(RUN.steps(range(3)))
    lake.seal()
    cluster.stop(FIRST)
    restart_with_own_config(cluster, SECOND, before)
    eventually(lambda: soon(lambda: ask(cluster, SECOND, "GET", "/v1/health")))
    assert not soon(lambda: b"lost (kestrel)" in download(ask, cluster, SECOND, [0]).content)


def test_settle_ends_and_says_why_if_only_sealing_could_add_the_copies(make_cluster, run_cli):
    cluster = make_cluster(copies=2)
    lake = cluster.connect()
    lake.ingest(RUN.steps(range(3)))
    lake.seal()
    eventually(lambda: is_mended(lake))
    cluster.stop(FIRST)
    config = cluster.config
    config.sites["kestrel"].copies, config.settings.sealing = 3, False
    install(cluster, config)
    cluster.start(FIRST)
    settled = run_cli("settle", cluster, "--timeout", 6, check=False)
    assert settled.returncode and "cannot settle" in settled.stderr and "sealing" in settled.stderr
