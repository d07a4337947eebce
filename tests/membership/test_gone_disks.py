"""When a disk counts as gone, and that the janitor never misses it."""

import pytest

from cubelake.config import NodeConfig
from cubelake.gateway.upkeep.standings import Standings
from cubelake.node.calls import Vitals
from tests.gateway.placement.paper_site import PaperSite

BLANK = Vitals(1, 0.0, 0, 0, 0, [], {})


@pytest.fixture
def site():
    """The disk `old` has a volume, and no node has that disk."""
    site = PaperSite(3)
    site.open(["n0", "n1", "old"])
    return site


def add_node_of_unknown_disk(site):
    node = site.nodes.add(NodeConfig(name="new", host="127.0.0.1", port=0, data=""))
    node.up, node.vitals = True, BLANK
    return node


def test_a_disk_that_is_gone_stays_so_while_a_new_one_is_told_apart(site):
    site.nodes.note_gone_disks()
    add_node_of_unknown_disk(site)
    for _ in range(2):
        site.nodes.note_gone_disks()
        health = site.nodes.health()
        assert health.awaiting_disks and health.is_gone("old")


def test_a_look_at_the_health_changes_nothing(site):
    assert site.nodes.health().is_gone("old") and not site.nodes.gone_since


def test_a_disk_that_was_never_gone_is_awaited(site):
    add_node_of_unknown_disk(site)
    site.nodes.note_gone_disks()
    assert site.nodes.health().is_staying("old")


def test_the_janitor_notices_a_disk_that_came_back_and_went_between_two_looks(site):
    def standing():
        return Standings(site.nodes).changed(site.view)["old"]

    site.nodes.note_gone_disks()
    before = standing()
    assert before.leaving and standing() == before
    node = add_node_of_unknown_disk(site)
    site.nodes.name_disk(node, "old")
    assert site.nodes.health().is_staying("old")  # A repair that runs now finds nothing to do.
    site.nodes.name_disk(node, "new")
    assert standing().leaving and standing() != before
