"""Names of corrections, as a user meets it on real processes."""

import time

from tests.as_a_user import attempt, day, grib, lake, open_bug, show


def test_a_new_variable_stays_with_the_correction_beside_it():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1, settings={"default_expiry": 10}) as c:
        orca = c.connect("orca")
        orca.ingest([grib(day(i)) for i in range(2)], stream="myrun", expires="1y")
        fields = [grib(day(0), seed=1), grib(day(0), param=165)]
        orca.ingest(fields, replace=True, stream=None)
        orca.extend("myrun", expires="2y")
        time.sleep(20)
        got = orca.download({"param": [167, 165], "date": day(0)}, partial=True)
    assert len(got.messages()) == 2, (
        f"{len(got.messages())} of the 2 fields of one upload's step are readable; missing:"
        f" {[m.reason for m in got.missing]}"
    )


@open_bug(2127, is_race=True)
def test_a_correction_joins_no_other_run_of_its_name():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as c:
        orca, lynx = map(c.connect, ["orca", "lynx"])
        orca.ingest([grib(day(i), expver="a001") for i in range(2)], stream="ctl")
        lynx.ingest(grib(day(0), expver="b001"), stream="ctl")
        lynx.ingest(grib(day(1), expver="a001", seed=1), replace=True)
        print(show(attempt(lambda: orca.withdraw("ctl", reason="wrong", free=True).sites)))
        got = lynx.download({"expver": "b001", "param": 167, "date": day(0)}, partial=True)
    assert got.messages(), (
        f"Lynx's experiment has {len(got.messages())} of 1 fields; missing:"
        f" {[m.reason for m in got.missing]}"
    )


@open_bug(2128, is_race=True)
def test_a_correction_has_the_name_of_a_field_withdrawn_elsewhere():
    with lake(
        sites=["orca", "lynx"], nodes=1, copies=1, gateways=1, settings={"default_expiry": 10}
    ) as c:
        orca, lynx = map(c.connect, ["orca", "lynx"])
        orca.ingest([grib(day(0), param=p) for p in (167, 151)], stream="myrun", expires="1y")
        orca.withdraw({"expver": "0001", "param": 167}, reason="wrong")
        lynx.ingest(grib(day(0), seed=1), replace=True)
        orca.extend("myrun", expires="2y")
        time.sleep(20)
        got = orca.download({"param": [167, 151], "date": day(0)}, partial=True)
    assert len(got.messages()) == 2, (
        f"{len(got.messages())} of the extended step's 2 fields are readable; missing:"
        f" {[m.reason for m in got.missing]}"
    )
