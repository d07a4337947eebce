"""`free` shortens the expiry only of a step that has no field left."""

import contextlib

from cubelake import NotFound
from tests.lake import Simulation, eventually
from tests.skipping import BRIEF, SkippingCluster


def test_a_withdrawn_field_is_kept_while_its_step_has_a_corrected_one(make_cluster):
    cluster = make_cluster(SkippingCluster, nodes=1, copies=1, settings={"keep_aside": 600})
    lake, run, witness = cluster.connect(), Simulation("f001"), Simulation("f002")
    lake.ingest(witness.steps([0]), expires=BRIEF)
    lake.ingest(run.steps([0]))
    lake.ingest(Simulation("f001", seed=1).field(0, "msl"), replace=True)
    lake.withdraw(run.request([0], ["2t"]), "bad", free=True)
    cluster.expire_brief_steps()
    eventually(lambda: lake.download(witness.request([0]), partial=True).partial)
    with contextlib.suppress(NotFound):
        lake.reinstate({"expver": "f001"})
    assert not lake.download(run.request([0]), partial=True).missing
