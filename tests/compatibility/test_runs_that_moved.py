"""In format 4, a daily run went on every six hours at another site."""

import pytest

from checks.upgrade import wait_for_the_format
from tests.as_a_user import day, grib
from tests.compatibility.test_earlier_releases import NEW, OLD, lake_of, release, restart
from tests.lake import eventually

__all__ = ["release"]
TIMES, LOST = (0, 600, 1200, 1800), [(7, 600), (7, 1200), (8, 1800)]


def gaps(lake, run):
    request = {"expver": run, "param": 167, "date": "all", "time": "all"}
    return sum(one.count for one in lake.download(request, partial=True).missing)


@pytest.fixture(scope="module")
def upgraded(make_module_cluster, release):
    cluster = lake_of(make_module_cluster, release(4))
    lake = cluster.connect()
    for run, lost in ("0001", []), ("0002", LOST), ("0004", LOST):
        lake.ingest([grib(day(n), expver=run) for n in range(5)], NEW)
        dense = [(n, at) for n in range(5, 10) for at in TIMES if (n, at) not in lost]
        lake.ingest([grib(day(n), at, expver=run) for n, at in dense], OLD)
    lake.ingest([grib(day(n), at, expver="0002") for n in range(10, 15) for at in TIMES], NEW)
    lake.ingest([grib(day(n), expver="0003") for n in range(5)], NEW)
    lake.ingest([grib(day(n), at, expver="0003") for n in range(5, 10) for at in TIMES], NEW)
    lake.copy({"expver": "0003", "date": [*map(day, range(3, 7))]}, OLD)
    later = [(n, at) for n in range(10) for at in TIMES if (n, at) not in LOST]
    lake.ingest([grib(day(n), at, expver="0005") for n, at in later], NEW)
    lake.ingest([grib(day(n), expver="0005") for n in range(10)], OLD)
    eventually(lambda: (gaps(lake, "0001"), gaps(lake, "0002")) == (0, len(LOST)))
    restart(cluster, cluster.names())
    wait_for_the_format(cluster)
    return lake


def test_a_whole_run_stays_whole(upgraded):
    assert gaps(upgraded, "0001") == 0


@pytest.mark.parametrize("run", ["0004", "0005"], ids=["that moved", "with sparse copies"])
def test_the_gaps_stay_of_a_run(upgraded, run):
    assert gaps(upgraded, run) == len(LOST)


def test_a_run_that_returned_keeps_its_gaps(upgraded):
    assert gaps(upgraded, "0002") == len(LOST)


def test_copies_of_a_run_that_became_denser_add_no_gap(upgraded):
    assert gaps(upgraded, "0003") == 0
    for days in range(2, 4), range(10):
        upgraded.copy({"expver": "0003", "date": [*map(day, days)]}, OLD)
        assert gaps(upgraded, "0003") == 0
