"""A copy from a site that has lost some of the run."""

import shutil

from cubelake.client.write import copying
from tests.cluster.failures.test_lost_copies import missing_at_lynx
from tests.lake import COPIES, Simulation, eventually


def test_a_copy_goes_past_a_lost_field_that_its_target_has(make_cluster, monkeypatch):
    monkeypatch.setattr(copying, "PATIENCE", 0.0)
    cluster = make_cluster(sites=("orca", "lynx"), nodes=1, copies=1, settings=COPIES)
    lake, run = cluster.connect("orca"), Simulation("l020")
    lake.ingest(run.field(0))
    lake.copy({"expver": run.expver}, "lynx")
    cluster.stop(node := "lynx-node-1")
    shutil.rmtree(cluster.data(node))
    cluster.start(node)
    eventually(lambda: missing_at_lynx(lake, run) == ["lost"])
    lake.ingest(run.field(1), "lynx")
    copied = lake.copy({"expver": run.expver}, "orca")
    assert (copied.fields, copied.present) == (1, 1)
    assert len(lake.download(run.request([0, 1], ["2t"], site="orca")).messages()) == 2
