"""Changes of the config that a gateway misses, or cannot carry out."""

import contextlib
import time

from cubelake.config import save_config
from cubelake.deploy.changes import revisions_after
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
