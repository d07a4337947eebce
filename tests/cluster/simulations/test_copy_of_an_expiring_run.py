"""A copy of a run whose oldest steps are expiring one after another."""

from datetime import timedelta

from tests.lake import Simulation
from tests.skipping import BRIEF_SECONDS, SkippingCluster


def test_a_copy_gets_ahead_of_steps_that_expire_faster_than_one_is_committed(make_cluster):
    cluster = make_cluster(SkippingCluster, sites=("orca", "lynx"), nodes=1, copies=1)
    lake, run = cluster.connect("orca"), Simulation()
    for day in range(60):
        lake.ingest(run.field(day), expires=timedelta(seconds=BRIEF_SECONDS + day / 4))
    lake.ingest(run.field(60))
    cluster.links.set("orca", "lynx", delay=0.15)
    cluster.expire_brief_steps()
    assert lake.copy({"expver": run.expver}, "lynx").fields > 10
