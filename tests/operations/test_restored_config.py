"""The operator's folder comes back from a backup, and the same hosts are deployed from it."""

import pytest

from cubelake.config import save_config
from tests.lake import eventually

GATEWAY = "kestrel-gateway-1"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a lower revision of the same config stops the site"
)
def test_a_site_serves_by_a_config_that_differs_only_in_its_revision(make_cluster, ask):
    cluster = make_cluster(nodes=1)

    def deploy(revision):
        config = cluster.config
        config.revisions = {"kestrel": revision}
        save_config(config, cluster.config_path)
        ask(cluster, GATEWAY, "POST", "/v1/admin/reload", {})

    def index():
        return cluster.call("GET", "/v1/status")["catalog"]["index"]

    before = index()
    deploy(2)  # after two nodes have left, one at a time
    eventually(lambda: index() > before)
    deploy(1)  # `federation init` sees both leave at once
    answer = ask(cluster, GATEWAY, "GET", "/v1/simulations")
    assert answer.status == 200, answer.content
