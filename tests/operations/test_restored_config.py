"""The operator's folder comes back from a backup, and the same hosts are deployed from it."""

from cubelake.config import save_config
from tests.lake import eventually
from tests.operations.test_out_of_step import notes_of_editions

GATEWAY = "kestrel-gateway-1"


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
    deploy(2)
    eventually(lambda: index() > before)
    deploy(1)
    answer = ask(cluster, GATEWAY, "GET", "/v1/simulations")
    assert answer.status == 200, answer.content

    config = cluster.config
    config.sites["kestrel"].nodes[0].domain = "rack"  # A later change that raises no revision.
    save_config(config, cluster.config_path)
    ask(cluster, GATEWAY, "POST", "/v1/admin/reload", {})
    assert ask(cluster, GATEWAY, "GET", "/v1/simulations").status == 200
    eventually(lambda: noted(cluster) == config.fingerprint())
    cluster.stop(GATEWAY)
    cluster.start(GATEWAY)
    assert ask(cluster, GATEWAY, "GET", "/v1/simulations").status == 200


def noted(cluster):
    return notes_of_editions(cluster)[-1].edition.fingerprint
