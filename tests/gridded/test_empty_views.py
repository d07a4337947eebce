"""A view without fields cannot be opened, and its error says why it has none."""

import pytest

import cubelake
from tests.as_a_user import day, grib


def test_a_partial_view_of_a_silent_sites_run_names_the_site(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"], gateways=1, nodes=1, copies=1)
    lake = cluster.connect("lynx")
    with pytest.raises(cubelake.NotFound):
        lake.open_dataset({"expver": "0001", "site": "lynx"}, partial=True)
    cluster.connect("orca").ingest(grib(day(0), expver="0001"))
    cluster.kill(*cluster.names("orca"))
    with pytest.raises(cubelake.Incomplete, match="orca") as refusal:
        lake.open_dataset({"expver": "0001"}, partial=True)
    assert "unreachable" in {one.reason for one in refusal.value.missing}
