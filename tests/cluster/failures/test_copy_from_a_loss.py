"""A copy from a site that has lost some of the run."""

import shutil

import pytest

from cubelake import Conflict
from cubelake.client.write import orders
from tests.cluster.failures.test_lost_copies import missing_at_lynx
from tests.lake import COPIES, Simulation, eventually


def test_a_copy_goes_past_a_lost_field_that_its_target_has(make_cluster, monkeypatch):
    monkeypatch.setattr(orders, "PATIENCE", 0.0)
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


def test_a_copy_does_not_take_other_bytes_for_a_field_that_its_source_has_lost(make_cluster):
    cluster = make_cluster(sites=("orca", "lynx"), nodes=1, copies=1, settings=COPIES)
    lake, run = cluster.connect("orca"), Simulation("l021")
    cluster.stop("lynx-gateway-1")
    lake.ingest(Simulation(run.expver, seed=1).field(0))
    cluster.stop("orca-gateway-1")
    cluster.start("lynx-gateway-1")
    cluster.connect("lynx").ingest(run.field(0))
    cluster.stop(node := "lynx-node-1")
    shutil.rmtree(cluster.data(node))
    cluster.start(node, "orca-gateway-1")
    eventually(lambda: "lost" in missing_at_lynx(lake, run))
    with pytest.raises(Conflict, match="lynx holds other bytes"):
        lake.copy({"expver": run.expver}, "orca")


def test_a_lost_field_is_not_taken_for_another_version_where_no_checksum_tells(make_cluster):
    cluster = make_cluster(sites=("orca", "lynx"), nodes=1, copies=1, settings=COPIES)
    lake, run = cluster.connect("orca"), Simulation("l022")
    cluster.links.cut("orca", "lynx")
    lake.ingest(Simulation(run.expver, seed=1).field(0))
    cluster.connect("lynx").ingest(run.steps([0]))
    cluster.stop(node := "lynx-node-1")
    shutil.rmtree(cluster.data(node))
    cluster.start(node)
    cluster.links.heal("orca", "lynx")
    eventually(lambda: "lost" in missing_at_lynx(lake, run))
    with pytest.raises(Conflict, match="lynx may have had other bytes"):
        lake.copy(run.request([0], ["2t"]), "orca")
    with pytest.raises(Conflict, match="nothing shows whether these are its bytes"):
        lake.copy(run.request([0], ["2t"]), "lynx")
