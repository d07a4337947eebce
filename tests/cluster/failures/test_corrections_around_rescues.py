"""Fields that are changed between two rescues, or in the entries that a rescue has lost."""

import contextlib

import pytest

from cubelake.errors import CubelakeError
from tests.as_a_user import day, grib, open_bug
from tests.cluster.failures.test_after_a_rescue import lose_entries
from tests.cluster.failures.test_rescue import GATEWAY, settled_index


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(settings={"sealing": False})


@pytest.fixture
def rescue_from(cluster, run_cli, tmp_path):
    """Loses the entries after an index. Returns a client, and the folder of found fields."""

    def rescue(index):
        lose_entries(cluster, index)
        found = tmp_path / f"found-{index}"
        run_cli("rescue", cluster.config_path, GATEWAY, "--accept-loss", found)
        lake = cluster.up().connect()
        lake.maintenance("kestrel", end=True)
        return lake, found

    return rescue


def test_an_extension_by_name_reaches_a_correction_since_a_second_rescue(cluster, rescue_from):
    lake = cluster.connect()
    lake.ingest(grib(day(0)), stream="ctl")
    for seed in 1, 2:
        lake, _ = rescue_from(settled_index(lake))
        (step,) = lake.ingest(new := grib(day(0), seed=seed), replace=True, project="-").steps
        assert step.stream == f"ctl.side{seed}"
    extended = lake.extend("ctl", "1y")
    assert lake.ingest(new, project="-").steps[0].expires == extended.expires


@open_bug(2746)
def test_found_fields_can_be_ingested_though_a_step_was_taken_over(cluster, rescue_from):
    lake = cluster.connect()
    lake.ingest(grib(day(0)), attempt=1)
    index = settled_index(lake)
    lake.ingest([grib(day(1)), grib(day(2))], attempt=1)
    lake.ingest(grib(day(2), seed=1), attempt=2)
    settled_index(lake)
    lake, found = rescue_from(index)
    with contextlib.suppress(CubelakeError):
        lake.ingest(sorted(found.iterdir()), project="-")
    request = {"expver": "0001", "param": 167, "date": [day(0), day(1)]}
    assert lake.download(request, partial=True).messages() == [grib(day(0)), grib(day(1))]
