"""A machine that was replaced comes back, with its units enabled and its old config."""

import contextlib
import time

import pytest

from cubelake.config import save_config
from cubelake.errors import Unavailable
from cubelake.host.file_systems import IN_LOCAL_CLUSTER
from cubelake.local.control import call_gateway
from tests.lake import eventually

WATCHED_FOR = 8.0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a gateway that left the config serves by its old one",
)
def test_a_gateway_that_has_left_the_config_serves_nothing(make_cluster):
    cluster = make_cluster(gateways=2)
    config, stale = cluster.config, cluster.folder / "stale.yaml"
    save_config(config, stale)
    removed = config.sites["kestrel"].gateways.pop(0)
    cluster.kill(removed.name)
    save_config(config, cluster.config_path)
    cluster.reload()
    time.sleep(2)  # until the catalog's list of gateways has changed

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
