"""What copying and correcting do when one of two sites has lost a field."""

import time

import pytest

from tests.cluster.failures.test_loss import delete, flip_a_byte
from tests.lake import COPIES, Simulation, eventually, volume_files

DAY = 86400


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(sites=("orca", "lynx"), nodes=1, copies=1, settings=COPIES)


def copy_and_lose(cluster, run, spoil):
    """Saves a field at Orca, and copies it to Lynx for a year, where it is then lost."""
    lake, node = cluster.connect("orca"), "lynx-node-1"
    lake.ingest(run.field(0))
    lake.copy({"expver": run.expver}, "lynx", "1y")
    cluster.stop(node)
    spoil(next(path for path in volume_files(cluster, node) if run.field(0) in path.read_bytes()))
    cluster.start(node)
    eventually(lambda: missing_at_lynx(lake, run) == ["lost"])
    return lake


def missing_at_lynx(lake, run):
    answer = lake.download(run.request([0], ["2t"], site="lynx"), partial=True)
    return [one.reason for one in answer.missing]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the damaged field counts as present")
def test_a_repeated_copy_restores_a_field_that_is_damaged_at_its_target(cluster):
    run = Simulation("l001")
    lake = copy_and_lose(cluster, run, lambda data: flip_a_byte(data, run.field(0)))
    lake.copy({"expver": run.expver}, "lynx", "1y")
    assert missing_at_lynx(lake, run) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lost copy is passed over")
def test_a_correction_hides_and_outlasts_a_copy_that_is_lost(cluster):
    lake = copy_and_lose(cluster, Simulation("l002"), delete)
    receipt = lake.ingest(Simulation("l002", seed=1).field(0), replace=True)
    assert {one.site for one in receipt.hidden} == {"orca", "lynx"}
    assert receipt.steps[0].expires > time.time() + 360 * DAY
