"""The names of a simulation's side streams are its own."""

import pytest

from cubelake.errors import Conflict
from tests.lake import Simulation


def test_another_run_cannot_be_saved_under_a_side_streams_name(shared_cluster):
    lake, first, second = shared_cluster.connect("orca"), Simulation("sid1"), Simulation("sid2")
    lake.ingest(first.steps([0]), stream="sided")
    with pytest.raises(Conflict, match="does not end in"):
        lake.ingest(second.steps([0]), stream="sided.side1")
    assert not list(lake.keys({"expver": "sid2"}, partial=True))
    lake.ingest(second.steps([0]), stream="sided.second")
    lake.withdraw("sided", "wrong forcing")
    second.check_readable(lake, [0])


def test_nor_at_a_site_that_lacks_the_first_run(shared_cluster):
    with pytest.raises(Conflict, match="does not end in"):
        shared_cluster.connect("lynx").ingest(Simulation("sid3").steps([0]), stream="far.side1")
