"""A site of one gateway gets another, further nodes and another catalog store in one deploy."""

import shutil

import pytest

from tests.lake import Simulation, eventually, is_mended
from tests.operations.test_missed_deploys import install, soon
from tests.operations.test_out_of_step import FIRST, SECOND, download, restart_with_own_config

RUN = Simulation()


def test_one_deploy_can_move_the_catalog_and_add_nodes_and_a_gateway(make_cluster, ask):
    grow(make_cluster(nodes=3), ask)


@pytest.mark.xfail(raises=AssertionError, reason="they pass for emptied, and get no checkpoint")
def test_the_new_nodes_may_have_names_that_the_site_once_had(make_cluster, ask):
    cluster = make_cluster(nodes=6)
    eventually(lambda: is_mended(cluster.connect()))
    leaving, shrunk = cluster.names(role="node")[3:], cluster.config
    cluster.stop(*leaving)
    for node in leaving:
        shutil.rmtree(cluster.data(node))
    del shrunk.sites["kestrel"].nodes[3:]
    install(cluster, shrunk)
    cluster.reload()
    grow(cluster, ask)


def grow(cluster, ask):
    cluster.connect().ingest(RUN.steps([0]))
    before = cluster.config
    own_file = restart_with_own_config(cluster, FIRST, before)
    cluster.wait_ready(FIRST)
    moved = cluster.configure(nodes=6, gateways=2).config
    moved.sites["kestrel"].sqlite += ".moved"
    install(cluster, moved)
    cluster.start(*cluster.names(role="node")[3:])
    cluster.start(SECOND, wait=False)
    eventually(lambda: soon(lambda: download(ask, cluster, FIRST, [0]).status != 200, 1))
    own_file.write_bytes(cluster.config_path.read_bytes())
    soon(lambda: ask(cluster, FIRST, "POST", "/v1/admin/reload", {}))
    assert soon(lambda: download(ask, cluster, SECOND, [0]).status == 200, 15)
    assert soon(lambda: download(ask, cluster, FIRST, [0]).status == 200, 30)
