"""Maintenance across an upgrade, as a user meets it on real processes."""

import time

from tests.as_a_user import attempt, day, grib, lake, open_bug, show
from tests.compatibility.test_mixed_releases import release, restart

__all__ = ["release"]


@open_bug(2129, is_race=True)
def test_an_extension_outlasts_a_stopped_end_in_format_5(release, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", release(5)["PYTHONPATH"])
    with lake(sites=["kestrel", "orca"], nodes=1, copies=1, gateways=1) as c:
        monkeypatch.undo()
        kestrel, orca = (c.connect("kestrel"), c.connect("orca"))
        old = (
            kestrel.ingest([grib(day(i)) for i in range(4)], site="kestrel", expires="70s")
            .steps[0]
            .expires
        )
        kestrel.maintenance("kestrel")
        c.stop(*c.names("kestrel"))
        assert orca.extend({"expver": "0001"}, expires="1y").steps == 4
        c.start(*c.names("kestrel"))
        time.sleep(8)
        c.stop(*c.names("orca"))
        print(show(attempt(lambda: kestrel.maintenance("kestrel", end=True, stopped=["orca"]))))
        c.start(*c.names("orca"))
        time.sleep(4)
        kestrel.maintenance("kestrel", end=True)
        assert time.time() < old - 15, (
            "the machine is too slow: orca must be back well before the old expiry"
        )
        time.sleep(old + 10 - time.time())
        got = orca.download({"param": 167, "date": f"{day(0)}/to/{day(3)}"}, partial=True)
    assert len(got.messages()) == 4, (
        f"{len(got.messages())} of 4 steps that were extended for a year are readable;"
        f" missing: {[m.reason for m in got.missing]}"
    )


@open_bug(2130, is_race=True)
def test_a_correction_has_an_extension_from_format_5(release, monkeypatch):
    run, sites = {"expver": "0001"}, ["kestrel", "orca", "lynx"]
    monkeypatch.setenv("PYTHONPATH", release(5)["PYTHONPATH"])
    with lake(nodes=1, copies=1, gateways=1, settings={"default_expiry": 15}) as c:
        monkeypatch.undo()
        kestrel, orca, lynx = map(c.connect, sites)
        kestrel.ingest([grib(day(i)) for i in range(4)], site="kestrel")
        kestrel.maintenance("kestrel")
        lynx.maintenance("lynx")
        assert orca.extend(run, expires="1y").steps == 4
        for site in sites:
            restart(c, c.names(site))
            time.sleep(2)
        time.sleep(12)
        lynx.maintenance("lynx", end=True)
        lynx.ingest((fixed := grib(day(1), seed=1)), site="lynx", replace=True)
        kestrel.maintenance("kestrel", end=True)
        time.sleep(25)
        got = orca.download({"param": 167, "date": f"{day(0)}/to/{day(3)}"}, partial=True)
    assert fixed in got.messages(), (
        f"{len(got.messages())} of 4 steps that were extended for a year are readable;"
        f" missing: {[m.reason for m in got.missing]}"
    )
