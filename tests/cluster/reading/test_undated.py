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


def test_a_range_does_not_pass_over_undated_fields_in_silence(make_cluster):
    lake = make_cluster(sites=["kestrel"], nodes=1, copies=1).connect()
    days = [(2, day) for day in range(1, 29)] + [(3, 1), (3, 2)]
    for expver in "0001", "0002":
        lake.ingest(b"".join(field(*day, expver) for day in days))

    def cut(expver="0001", reduce=None, **times):
        return lake.extract({"expver": expver} | times, feature=POINT, reduce=reduce)

    across, february = "20210227/to/20210302", "20210201/to/20210228"
    assert len(cut(date=across)) == 4  # Its plan is now kept.
    lake.ingest(field(2, 29, "0001") + field(2, 30, "0001"))
    for asked in (
        {"date": across},
        {"date": across, "undated": "all"},
        {"date": across + "/by/1"},
        {"date": "all", "time": "0000/1200"},
        {"valid": "2021-02-27/to/2021-03-02"},
        {"year": "2021", "month": "2"},
        {"date": february, "reduce": "monthly-mean"},
        {"date": list(range(20210201, 20210229)), "reduce": "monthly-mean"},
    ):
        with pytest.raises(BadRequest, match=r"undated=20210229.*list the dates"):
            cut(**asked)
    assert len(cut(date="20210227/20210228/20210301/20210302")) == 4
    assert len(cut(date=february)) == 28
    assert len(cut(date=list(range(20210201, 20210229)), reduce="overall-mean")) == 1
    assert len(cut(date=february, reduce="daily-mean")) == 28
    assert len(cut(date="20210301/to/20210302", reduce="daily-mean")) == 2
    assert len(cut("0002", date=across)) == 4
    assert len(cut("0002", date=february, reduce="monthly-mean")) == 1
    assert lake.download({"expver": "0001", "date": across})
    assert len(lake.call("GET", "/edr/collections")["collections"]) == 2
    undated = [key["undated"] for key in map(dict, lake.keys()) if "undated" in key]
    for selector in {"undated": "all"}, {"expver": "0001", "undated": "all"}:
        with pytest.raises(BadRequest, match="selects the dated fields too"):
            lake.withdraw(selector, reason="no such days")
    assert len(cut(date=february)) == 28
    lake.withdraw({"expver": "0001", "undated": undated}, reason="no such days")
    assert len(cut(date=across)) == 4
