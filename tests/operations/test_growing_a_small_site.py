"""A site of one gateway gets another, further nodes and another catalog store in one deploy."""

import shutil

import pytest

from cubelake.config import save_config
from tests.lake import Simulation, eventually, is_mended
from tests.operations.test_missed_deploys import install, soon
from tests.operations.test_out_of_step import FIRST, SECOND, download, restart_with_own_config

RUN = Simulation()


def test_one_deploy_can_move_the_catalog_and_add_nodes_and_a_gateway(make_cluster, ask):
    grow(make_cluster(nodes=3), ask)


def test_a_node_may_have_left_earlier_with_no_new_revision(make_cluster, ask):
    """As under an earlier release."""
    cluster = make_cluster(nodes=4)
    eventually(lambda: is_mended(cluster.connect()))
    shrunk = cluster.config
    cluster.stop(shrunk.sites["kestrel"].nodes.pop().name)
    save_config(shrunk, cluster.config_path)
    cluster.reload()
    grow(cluster, ask, nodes=7, without="kestrel-node-4")


@pytest.mark.xfail(raises=AssertionError, reason="it passes for a node that has left")
def test_that_deploy_may_also_rename_a_node(make_cluster, ask):
    grow(make_cluster(nodes=3), ask, renamed="kestrel-node-1")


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


def grow(cluster, ask, nodes=6, without=None, renamed=None):
    cluster.connect().ingest(RUN.steps([0]))
    before = cluster.config
    own_file = restart_with_own_config(cluster, FIRST, before)
    cluster.wait_ready(FIRST)
    site = (moved := cluster.configure(nodes=nodes, gateways=2).config).sites["kestrel"]
    site.sqlite += ".moved"
    site.nodes = [node for node in site.nodes if node.name != without]
    for node in [node for node in site.nodes if node.name == renamed]:
        cluster.stop(node.name)
        node.name += "-renamed"
    install(cluster, moved)
    cluster.start(*(node.name for node in site.nodes if not cluster.pid(node.name)))
    cluster.start(SECOND, wait=False)
    eventually(lambda: soon(lambda: download(ask, cluster, FIRST, [0]).status != 200, 1))
    own_file.write_bytes(cluster.config_path.read_bytes())
    soon(lambda: ask(cluster, FIRST, "POST", "/v1/admin/reload", {}))
    assert soon(lambda: download(ask, cluster, SECOND, [0]).status == 200, 15)
    assert soon(lambda: download(ask, cluster, FIRST, [0]).status == 200, 30)
