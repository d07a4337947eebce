"""Which of two configs a gateway takes for the later, also after a folder's restore."""

import itertools
import shutil
import time

import pytest

from cubelake.config import load_config
from cubelake.deploy import init_federation, read_description
from cubelake.membership.editions import Editions

KESTREL = "kestrel: {gateways: [g.test], copies: 1, nodes: [%s]}"
ORCA = ", orca: {gateways: [o.test], copies: 1, nodes: [o.test]}"
GATEWAY, OF_ORCA = "kestrel-gateway-g.test", "orca-gateway-o.test"


@pytest.fixture
def deploy(tmp_path, monkeypatch):
    """Each takes place a minute after the last."""
    minutes, began = itertools.count(), time.time()

    def write(nodes, others=""):
        now = began + 60 * next(minutes)
        monkeypatch.setattr(time, "time", lambda: now)
        (hosts := tmp_path / "hosts.yaml").write_text(f"sites: {{{KESTREL % nodes}{others}}}")
        init_federation(read_description(hosts), tmp_path / "out")
        return load_config(tmp_path / "out" / "lake.yaml")

    return write


@pytest.fixture
def running(deploy, tmp_path):
    """The site's config, which a node has joined and left since the folder's backup."""
    deploy("a.test")
    shutil.copy(tmp_path / "out" / "lake.yaml", tmp_path / "backup")
    deploy("a.test, b.test")
    config = deploy("a.test")
    shutil.copy(tmp_path / "backup", tmp_path / "out" / "lake.yaml")
    return config


def hears(gateway, config, other_gateway, other_config):
    editions = Editions(gateway, config)
    editions.note(other_gateway, Editions(other_gateway, other_config).own)
    return editions


def test_a_restored_folder_can_add_a_node_at_once(deploy, running):
    old, new = Editions(GATEWAY, running), Editions(GATEWAY, deploy("a.test, c.test"))
    new.recorded = lambda: {GATEWAY: old.own}
    assert not new.is_outdated and new.is_to_be_recorded()
    old.note("a sibling", new.own)
    assert old.is_outdated


def test_a_site_that_a_restored_folder_adds_has_not_been_removed(deploy, running):
    grown = deploy("a.test", ORCA)
    assert not hears(OF_ORCA, grown, GATEWAY, running).is_outdated
    assert hears(GATEWAY, running, OF_ORCA, grown).is_outdated
    assert hears(OF_ORCA, grown, GATEWAY, deploy("a.test")).is_outdated


def test_a_gateway_may_miss_a_new_node_but_not_one_that_leaves(deploy):
    deploy("a.test")
    first, second = deploy("a.test, b.test"), deploy("a.test, b.test, c.test")
    assert not hears(GATEWAY, first, GATEWAY, second).is_outdated
    assert hears(GATEWAY, second, GATEWAY, deploy("a.test, b.test")).is_outdated


def test_a_revision_that_is_raised_by_hand_counts(deploy, tmp_path):
    deploy("a.test")
    config, edited = deploy("a.test, b.test"), load_config(tmp_path / "out" / "lake.yaml")
    edited.sites["kestrel"].nodes.pop()
    edited.revisions["kestrel"] = 1
    assert hears(GATEWAY, config, GATEWAY, edited).is_outdated
    assert not hears(GATEWAY, edited, GATEWAY, config).is_outdated
