"""Runs of different owners that have the same keys."""

import pytest

import cubelake
from tests.cluster.simulations.test_attempts import versions
from tests.cluster.simulations.test_parts import acting
from tests.cluster.simulations.test_simulations import everything
from tests.lake import Simulation, eventually


def test_two_owners_runs_under_the_same_keys_are_never_joined(make_cluster):
    cluster, (ours, theirs) = make_cluster(sites=["orca", "lynx"]), versions("0001")
    member = acting(cluster.connect("orca"), "write", "orca", "p")
    stranger = acting(cluster.connect("lynx"), "write", "lynx")
    member.ingest(Simulation("0002").steps([0]), project="p")
    cluster.links.cut("orca", "lynx")
    member.ingest(ours.steps([0, 1]), project="p", stream="ours")
    stranger.ingest(theirs.steps([2, 3]), stream="theirs")
    cluster.links.heal("orca", "lynx")

    def is_refused():
        try:
            stranger.ingest(theirs.steps([3]), stream="theirs")
        except cubelake.Forbidden:
            return True

    eventually(is_refused)
    eventually(lambda: all(link["up"] for link in member.status()["links"]))
    for request in everything(ours), ours.request([2]):
        with pytest.raises(cubelake.Conflict, match="orca has these keys for p"):
            member.download(request)
    member.ingest(ours.steps([2]), stream="ours")
    assert len(member.download(everything(ours) | {"source": "ours"}).messages()) == 6
    assert len(member.download(everything(ours) | {"source": "theirs"}).messages()) == 4
    ours.check_readable(member, [0, 1])
    theirs.check_readable(stranger, [2, 3])
