"""When a disk counts as gone, and that the janitor never misses it."""

from types import SimpleNamespace

import pytest

from cubelake.gateway.upkeep.janitor import Janitor
from tests.gateway.placement.paper_site import VOLUME, PaperSite


@pytest.fixture
def site():
    """The disk `old` has a volume, and no node has that disk."""
    site = PaperSite(3)
    site.open(["n0", "n1", "old"])
    return site


def add_node_of_unknown_disk(site):
    site.add_node("new", VOLUME)
    node = site.nodes.all["new"]
    node.wishes, node.outages, node.vitals.held = (), 0, 0
    return node


def test_a_disk_that_is_gone_stays_so_while_a_new_one_is_told_apart(site):
    assert site.nodes.health().is_gone("old")
    add_node_of_unknown_disk(site)
    for _ in range(2):
        health = site.nodes.health()
        assert health.awaiting_disks and health.is_gone("old")


def test_a_disk_that_was_never_gone_is_awaited(site):
    add_node_of_unknown_disk(site)
    assert site.nodes.health().is_staying("old")


def test_the_janitor_notices_a_disk_that_came_back_and_went_between_two_looks(site):
    def standing():
        return Janitor._standing(SimpleNamespace(_nodes=site.nodes), "old", site.nodes.health())

    before = standing()
    assert before.leaving and standing() == before
    node = add_node_of_unknown_disk(site)
    site.nodes.name_disk(node, "old")
    assert site.nodes.health().is_staying("old")  # A repair that runs now finds nothing to do.
    site.nodes.name_disk(node, "new")
    assert standing().leaving and standing() != before
