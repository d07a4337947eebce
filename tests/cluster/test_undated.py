"""Fields whose time cannot be put on the calendar are kept, and are never given a wrong one."""

import pytest

from cubelake import BadRequest
from tests import gribs

POINT = {"type": "timeseries", "points": [[50, 10]]}


def field(month, day, expver):
    keys = {"class": "rd", "expver": expver, "year": 2021, "month": month, "day": day}
    return gribs.message(keys, grid="global_ll", seed=day)


def test_a_360_day_calendar_is_stored_and_its_real_dates_can_be_cut(make_cluster):
    lake = make_cluster(sites=["kestrel"], nodes=1, copies=1).connect()
    days = [(2, 27), (2, 28), (2, 29), (2, 30), (3, 1), (3, 2)]
    for expver, first in ("0001", 0), ("0002", 2):
        run, messages = {"expver": expver}, [field(*day, expver) for day in days[first:]]
        for message in messages:
            lake.ingest(message)
        assert {bytes(lake.download(key)) for key in lake.keys(run)} == set(messages)
        everything = lake.download(run | {"date": "all", "undated": "all"})
        assert len(everything) == sum(map(len, messages))
        with pytest.raises(BadRequest, match="can only be downloaded"):
            lake.extract(run | {"date": "all"}, feature=POINT)
        assert len(lake.extract(run | {"date": "20210301/to/20210302"}, feature=POINT)) == 2
        assert list(lake.subscribe(run, timeout=0))[-1].key["date"] == "20210302"
    assert len(lake.call("GET", "/edr/collections")["collections"]) == 2
