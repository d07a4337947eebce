"""What the releases of formats 4 and 5 stored keeps its effect, and every run can go on."""

import json

import pytest

from cubelake.protocol.formats import FORMAT
from tests.compatibility.store_random_calls import ARCHIVES, DAYS, RUNS, SITES, readable
from tests.compatibility.test_stored_clusters import unpacked
from tests.lake import Simulation, eventually, when


@pytest.fixture(scope="module", params=ARCHIVES)
def cluster(make_module_cluster, request):
    cluster = unpacked(request.param, make_module_cluster).up()
    lake = cluster.connect()
    eventually(lambda: all(lake.status(s)["catalog"]["format"] == FORMAT for s in SITES))
    yield cluster
    cluster.down()


@pytest.mark.parametrize("expver", RUNS)
def test_its_fields_snapshots_and_positions_are_as_they_were_left(cluster, expver):
    lake, job = cluster.connect(), Simulation(expver, nside=2, seed=9)
    expected = json.loads((cluster.folder / "expected.json").read_text())

    def check_snapshots():
        for snapshot, then in expected["snapshots"][expver]:
            assert readable(lake, expver, as_of=snapshot) == then

    def heard():
        events = lake.subscribe({"expver": expver}, after=expected["positions"][expver], timeout=0)
        return [(event.kind, event.key["date"]) for event in events]

    assert readable(lake, expver) == expected["fields"][expver]
    check_snapshots()
    assert heard() == []

    lake.ingest(job.steps([DAYS]), "orca", attempt=20)
    assert heard() == [("step", f"{when(DAYS):%Y%m%d}")]
    lake.restart({"expver": expver, "date": "all"}, attempt=21)
    assert not any(readable(lake, expver).values())
    lake.ingest(job.steps(range(DAYS)), "lynx", attempt=21)
    job.check_readable(lake, range(DAYS))
    check_snapshots()
