"""The histories that the release of format 3 stored keep their effect, and can go on."""

import json

import pytest

import cubelake
from cubelake.protocol.formats import FORMAT
from tests.compatibility.store_two_sites import ARCHIVE, RUNS, SITES, jobs, readable
from tests.compatibility.test_stored_clusters import unpacked
from tests.lake import eventually


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = unpacked(ARCHIVE, make_module_cluster).up()
    lake = cluster.connect()
    eventually(lambda: all(lake.status(s)["catalog"]["format"] == FORMAT for s in SITES))
    return cluster


@pytest.mark.parametrize("expver", RUNS)
def test_its_fields_snapshots_positions_and_parts_are_as_they_were_left(cluster, expver):
    lake, (first, second, _) = cluster.connect(), jobs(expver)
    expected = json.loads((cluster.folder / "expected.json").read_text())

    def heard_after(position):
        events = lake.subscribe({"expver": expver}, after=position, timeout=0)
        return [(event.kind, event.key["date"]) for event in events]

    def check_snapshots():
        for snapshot, then in expected["snapshots"][expver]:
            assert readable(lake, expver, as_of=snapshot) == then

    assert readable(lake, expver) == expected["fields"][expver]
    check_snapshots()
    *_, last_but_one, last = expected["positions"][expver]
    assert len(heard_after(last_but_one)) == 1
    assert heard_after(last) == []

    with pytest.raises(cubelake.Conflict, match="attempt"):
        lake.ingest(first.steps([5]), "kestrel", stream=expver, attempt=1)
    lake.ingest(second.steps([9], ["msl"]), "lynx", stream=expver, attempt=2, part=1, of=2)
    assert heard_after(last) == [("step", "19900110")]
    lake.reinstate(first.request(range(3, 7)))
    first.check_readable(lake, [0, 1, 3])
    second.check_readable(lake, range(4, 10))
    check_snapshots()
