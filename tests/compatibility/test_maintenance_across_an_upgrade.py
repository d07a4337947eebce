"""Maintenance across an upgrade, as a user meets it on real processes."""

import contextlib
import time

import pytest

from cubelake.errors import Conflict, Unavailable
from cubelake.protocol.formats import FORMAT
from tests.as_a_user import day, grib, lake
from tests.cluster.failures.test_restores import copy_aside, restore
from tests.compatibility.test_earlier_releases import release, restart
from tests.lake import eventually

__all__ = ["release"]
STEPS = [grib(day(number)) for number in range(4)]


def lasts_a_year(receipt):
    return min(step.expires for step in receipt.steps) > time.time() + 360 * 86400


def formats(client):
    return {client.status(site)["catalog"]["format"] for site in client.sites}


def end_maintenance(client, site):
    """It is refused until the sites that have just started can be reached."""

    def has_ended():
        with contextlib.suppress(Conflict, Unavailable):
            return client.maintenance(site, end=True)

    eventually(has_ended)


def test_an_extension_outlasts_a_stopped_end_in_format_5(release, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", release(5)["PYTHONPATH"])
    with lake(sites=["kestrel", "orca"], nodes=1, copies=1, gateways=1) as c:
        monkeypatch.undo()
        kestrel, orca = c.connect("kestrel"), c.connect("orca")
        kestrel.ingest(STEPS, site="kestrel", expires="1h")
        kestrel.maintenance("kestrel")
        c.stop(*c.names("kestrel"))
        assert orca.extend({"expver": "0001"}, expires="1y").steps == 4
        c.stop(*c.names("orca"))
        c.start(*c.names("kestrel"))
        kestrel.maintenance("kestrel", end=True, stopped=["orca"])
        assert kestrel.status("kestrel")["maintenance"]["awaited"] == ["orca"]
        c.start(*c.names("orca"))
        eventually(lambda: not kestrel.status("kestrel")["maintenance"]["awaited"])
        assert lasts_a_year(kestrel.ingest(STEPS, site="kestrel", expires="1h"))


def test_a_correction_has_an_extension_from_format_5(release, monkeypatch):
    run, sites = {"expver": "0001"}, ["kestrel", "orca", "lynx"]
    monkeypatch.setenv("PYTHONPATH", release(5)["PYTHONPATH"])
    with lake(nodes=1, copies=1, gateways=1) as c:
        monkeypatch.undo()
        kestrel, orca, lynx = map(c.connect, sites)
        kestrel.ingest(STEPS, site="kestrel", expires="1h")
        kestrel.maintenance("kestrel")
        lynx.maintenance("lynx")
        assert orca.extend(run, expires="1y").steps == 4
        restart(c, c.names())
        end_maintenance(lynx, "lynx")
        fixed = grib(day(1), seed=1)
        assert lasts_a_year(lynx.ingest(fixed, site="lynx", replace=True))
        end_maintenance(kestrel, "kestrel")
        got = orca.download({"param": 167, "date": f"{day(0)}/to/{day(3)}"})
    assert set(got.messages()) == {STEPS[0], fixed, *STEPS[2:]}


def test_a_closed_site_applies_a_takeover_of_format_5(release, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", release(5)["PYTHONPATH"])
    with lake(sites=["kestrel", "orca"], nodes=1, copies=1, gateways=1) as c:
        monkeypatch.undo()
        kestrel, orca = c.connect("kestrel"), c.connect("orca")
        kestrel.ingest(STEPS[:2], site="kestrel", attempt=1)
        kestrel.maintenance("kestrel")
        orca.ingest(retaken := [grib(day(at), seed=1) for at in (0, 1)], site="orca", attempt=2)
        orca.withdraw({"expver": "0001", "date": day(1)}, "wrong forcing")
        restart(c, c.names())
        end_maintenance(kestrel, "kestrel")
        eventually(lambda: formats(orca) == {FORMAT})
        got = orca.download({"param": 167, "date": [day(0), day(1)]}, partial=True)
    assert got.messages() == retaken[:1]


def test_a_site_that_is_restored_to_format_5_applies_its_takeovers(release, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", release(5)["PYTHONPATH"])
    with lake(sites=["kestrel", "orca"], nodes=1, copies=1, gateways=1) as c:
        c.connect("kestrel").ingest(STEPS[0], site="kestrel", attempt=1)
        copy_aside(c)
        orca = c.up().connect("orca")
        orca.ingest(retaken := grib(day(0), seed=1), site="orca", attempt=2)
        orca.ingest(STEPS[1], site="orca", attempt=2)
        monkeypatch.undo()
        restart(c, c.names())
        eventually(lambda: formats(orca) == {FORMAT})
        orca.withdraw({"expver": "0001", "date": day(1)}, "a fact that format 5 cannot hold")
        restore(c, *(path.name for path in c.folder.glob("data/kestrel*")))
        c.up()
        eventually(lambda: formats(orca) == {FORMAT})
        assert orca.download({"param": 167, "date": day(0)}).messages() == [retaken]


@pytest.mark.parametrize("stored", [5, 6])
def test_a_closed_site_may_stay_switched_off_and_be_migrated_later(release, monkeypatch, stored):
    monkeypatch.setenv("PYTHONPATH", release(stored)["PYTHONPATH"])
    with lake(sites=["kestrel", "orca"], nodes=1, copies=1, gateways=1) as c:
        monkeypatch.undo()
        orca, asked = c.connect("orca"), {"param": 167, "date": f"{day(0)}/to/{day(3)}"}
        orca.ingest(STEPS, site="kestrel")
        eventually(lambda: formats(orca) == {stored})
        orca.maintenance("kestrel")
        orca.withdraw({"expver": "0001", "date": day(3)}, "while it was closed")
        c.stop(*c.names())
        c.start(*c.names("orca"))
        orca.maintenance("orca", still_closed="kestrel")
        absent = orca.download(asked, partial=True).missing
        assert {one.reason for one in absent} == {"maintenance", "withdrawn"}
        c.start(*c.names("kestrel"))
        end_maintenance(orca, "kestrel")
        assert orca.download(asked, partial=True).messages() == STEPS[:3]
