"""A move is not announced, however late a subscriber comes."""

import pytest

from tests.lake import Simulation, eventually
from tests.skipping import BRIEF, SkippingCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the expired copy no longer counts")
def test_a_field_that_was_always_readable_is_told_once_after_its_copy_has_expired(make_cluster):
    cluster = make_cluster(SkippingCluster, sites=["kestrel", "lynx"], nodes=1, copies=1)
    lake, run, selector = cluster.connect("kestrel"), Simulation("m001"), {"expver": "m001"}
    lake.ingest(run.steps([0]))
    lake.copy(selector, "lynx", BRIEF)
    lake.withdraw(selector, "moved", site="kestrel")
    lake.reinstate(selector | {"param": "2t"})
    cluster.expire_brief_steps()
    eventually(lambda: lake.download(run.request([0]), partial=True).partial)
    assert [event.kind for event in lake.subscribe(selector, timeout=0)] == ["step"]
