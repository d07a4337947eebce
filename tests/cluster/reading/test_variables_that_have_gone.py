"""A variable stays due when the last of its readable steps expires."""

from tests.lake import BOX, Simulation, eventually
from tests.skipping import BRIEF, SkippingCluster


def test_a_declared_variable_is_still_missing_once_its_older_steps_have_expired(make_cluster):
    cluster = make_cluster(SkippingCluster, nodes=1, copies=1)
    lake, run = cluster.connect(), Simulation("g001")

    def missing(days, params):
        return lake.extract(run.request(days, params, feature=BOX), partial=True).missing

    lake.ingest(run.steps([0, 1]), schedule="1d", expires=BRIEF)
    lake.ingest(run.steps([2, 3, 4], ["2t"]))
    cluster.expire_brief_steps()
    eventually(lambda: missing([1], ["msl"]))
    assert missing([3], ["all"])
