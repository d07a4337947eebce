"""Names of corrections, as a user meets it on real processes."""

import time

import pytest

from cubelake.errors import BadRequest, Conflict
from tests.as_a_user import day, grib, lake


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


@pytest.fixture(scope="module")
def sites():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as c:
        yield c.connect("orca"), c.connect("lynx")


def fields_of(site, expver):
    asked = {"expver": expver, "param": 167, "date": day(0)}
    return site.download(asked, partial=True).messages()


def test_a_correction_joins_no_other_run_of_its_name(sites):
    orca, lynx = sites
    orca.ingest(old := grib(day(0), expver="a001"), stream="ctl")
    lynx.ingest(other := grib(day(0), expver="b001"), stream="ctl")
    with pytest.raises(Conflict, match="Send the upload to orca, or give it a `stream`"):
        lynx.ingest(grib(day(0), expver="a001", seed=1), replace=True)
    assert fields_of(lynx, "a001") == [old]
    for site, seed, stream in (orca, 1, None), (lynx, 2, "fix"):
        site.ingest(new := grib(day(0), expver="a001", seed=seed), replace=True, stream=stream)
        with pytest.raises(BadRequest, match="different runs"):
            orca.withdraw("ctl", reason="wrong", free=True)
        assert (fields_of(lynx, "a001"), fields_of(lynx, "b001")) == ([new], [other])


def test_a_copy_makes_no_one_run_of_two_with_the_same_name(sites):
    orca, lynx = sites
    orca.ingest(grib(day(0), expver="a002"), stream="base")
    lynx.ingest(grib(day(0), expver="b002"), stream="base")
    orca.copy({"expver": "a002"}, "lynx")
    with pytest.raises(BadRequest, match="different runs"):
        orca.withdraw("base", reason="wrong", free=True)
    assert fields_of(lynx, "a002") and fields_of(lynx, "b002")


def test_a_correction_joins_the_copied_part_of_its_coupled_run(sites):
    orca, lynx = sites
    orca.ingest([grib(day(0), expver=own) for own in ("a003", "b003")], stream="coupled")
    orca.copy({"expver": "a003"}, "lynx")
    receipt = lynx.ingest(grib(day(0), expver="b003", seed=1), replace=True)
    assert [step.stream.startswith("coupled") for step in receipt.steps] == [True]
    orca.withdraw("coupled", reason="wrong")
    assert not (fields_of(lynx, "a003") or fields_of(lynx, "b003"))


def test_a_correction_has_the_name_of_a_field_withdrawn_elsewhere(sites):
    orca, lynx = sites
    orca.ingest([grib(day(0), param=p) for p in (167, 151)], stream="myrun", expires="1y")
    orca.withdraw({"expver": "0001", "param": 167}, reason="wrong")
    lynx.ingest(fixed := grib(day(0), seed=1), replace=True, expires="1h")
    extended = orca.extend("myrun", expires="2y")
    (step,) = lynx.ingest(fixed, expires="1h").steps
    assert (step.stream, step.expires) == ("myrun", extended.expires)


def test_a_new_variable_goes_under_the_name_of_its_own_member(sites):
    orca, _ = sites
    for number in 1, 2:
        orca.ingest(grib(day(0), expver="a004", number=number), stream=f"m{number}")
    fixed = [
        grib(day(0), expver="a004", number=n, param=p, seed=1) for n in (1, 2) for p in (167, 165)
    ]
    orca.ingest(fixed, replace=True)
    orca.withdraw("m1", reason="wrong", free=True)
    got = orca.download({"source": "m2", "param": "all", "date": day(0)})
    assert sorted(got.messages()) == sorted(fixed[2:])
