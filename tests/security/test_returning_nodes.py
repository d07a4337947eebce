"""What a deploy leaves out by a slip comes back as it was."""

import json

import pytest

from tests.security.test_federation import init

RENAMED = {"host": "b.test", "name": "rack-2"}


def deploy(folder, nodes, gateways=("a.test",), more=(), **settings):
    sites = {"orca": {"gateways": gateways, "nodes": ["a.test", *nodes], "catalog": ["a.test"]}}
    sites |= {name: {"gateways": ["k.test"], "nodes": ["k.test"]} for name in more}
    sites = {name: site | {"copies": 1} for name, site in sites.items()}
    return init(folder, json.dumps({"sites": sites, "settings": settings})).config


@pytest.mark.parametrize(
    ("first", "right", "slips"),
    [
        (["b.test"], [RENAMED], [[]]),
        ([RENAMED], ["b.test"], [[], []]),
        (["b.test", "b.test"], ["b.test", RENAMED], [["b.test"]]),
        (["b.test", "b.test"], ["b.test", RENAMED], [["b.test"], []]),
    ],
)
def test_a_renamed_node_returns_to_its_folder_and_port(tmp_path, first, right, slips):
    deploy(tmp_path, first)
    before = deploy(tmp_path, right)
    for nodes in slips:
        deploy(tmp_path, nodes)
    assert deploy(tmp_path, right).sites == before.sites


def test_it_leaves_its_port_to_a_process_that_has_taken_it(tmp_path):
    deploy(tmp_path, ["b.test"])
    _, before = deploy(tmp_path, [RENAMED]).sites["orca"].nodes
    deploy(tmp_path, [])
    other = {"host": "b.test", "name": "other", "data": "/mnt/other"}
    more = [other, other | {"name": "third", "data": "/mnt/third"}]
    assert before.port in [node.port for node in deploy(tmp_path, more).sites["orca"].nodes[1:]]
    nodes = deploy(tmp_path, [*more, RENAMED]).sites["orca"].nodes[1:]
    assert nodes[-1].data == before.data and len({node.port for node in nodes}) == 3


def test_a_cache_rule_may_name_a_site_after_another_was_removed(tmp_path):
    deploy(tmp_path, [], more=["kestrel"])
    deploy(tmp_path, [])
    rules = [{"site": "orca", "keys": {"param": "2t"}}]
    for _ in range(2):
        assert deploy(tmp_path, [], cached_copies=rules).settings.cache_rules("orca")
