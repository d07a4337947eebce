"""A machine that was replaced comes back, with its units enabled and its old config."""

import contextlib
import time

from cubelake.config import load_config, save_config
from cubelake.deploy.changes import revisions_after
from cubelake.errors import Unavailable
from cubelake.host.file_systems import IN_LOCAL_CLUSTER
from cubelake.local.control import call_gateway
from tests.lake import eventually

WATCHED_FOR = 8.0


def test_a_gateway_that_has_left_the_config_serves_nothing(make_cluster):
    cluster = make_cluster(gateways=2)
    config, stale = cluster.config, cluster.folder / "stale.yaml"
    save_config(config, stale)
    removed = config.sites["kestrel"].gateways.pop(0)
    cluster.kill(removed.name)
    config.revisions = revisions_after(load_config(stale), config)  # as `federation init` does
    save_config(config, cluster.config_path)
    cluster.reload()
    time.sleep(2)  # until the catalog has heard of it

    arguments = ["cubelake", "serve", str(stale), removed.name]
    cluster.processes.spawn(removed.name, arguments, {IN_LOCAL_CLUSTER: "1"})
    tail, served = cluster.processes.log_tail, False
    eventually(lambda: "listening" in tail(removed.name) or not cluster.pid(removed.name))
    deadline = time.monotonic() + WATCHED_FOR
    while not served and time.monotonic() < deadline:
        time.sleep(0.2)
        with contextlib.suppress(Unavailable):
            served = bool(call_gateway(config, removed, "GET", "/v1/health"))
    assert not served
