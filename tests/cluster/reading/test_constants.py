"""A constant does not make a date whole whose other fields have gone."""

from tests.as_a_user import day, grib


def test_all_lists_the_withdrawn_fields_of_a_date_that_still_has_a_constant(shared_cluster):
    lake, run = shared_cluster.connect(), {"expver": "con1"}
    series = [grib(day(n), param=param, **run) for n in range(1, 5) for param in (165, 167)]
    lake.ingest([grib(day(0), param=129, **run), grib(day(1), param=172, **run), *series], "orca")
    lake.withdraw(run | {"date": day(1), "param": "165/167"}, "wrong")

    def gaps(date):
        found = lake.download(run | {"param": "all", "date": date}, partial=True)
        assert len(found.messages()) == 1
        return {(gap.reason, gap.key["param"]) for gap in found.missing}

    assert gaps(day(1)) == {("withdrawn", "165/167")}
    assert gaps(day(0)) == set()


def test_each_run_is_judged_by_its_own_constants(shared_cluster):
    lake, day_one = shared_cluster.connect(), {"date": day(0)}
    for expver in "con2", "con3":
        lake.ingest([grib(day(n), expver=expver) for n in range(4)], "orca")
    lake.ingest(grib(day(0), param=172, expver="con2"), "orca")
    lake.withdraw(day_one | {"expver": "con2", "param": 167}, "wrong")
    found = lake.download(day_one | {"expver": "con2/con3", "param": "all"}, partial=True)
    assert [(gap.reason, gap.key["expver"]) for gap in found.missing] == [("withdrawn", "con2")]
