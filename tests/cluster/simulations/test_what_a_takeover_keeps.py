"""What a higher attempt's fields keep of those that they hide."""

import pytest

from tests.as_a_user import day, grib, lake
from tests.lake import eventually


@pytest.fixture(scope="module")
def cluster():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as started:
        yield started


@pytest.mark.parametrize(
    ("expver", "site", "terms"),
    [
        ("a001", "orca", {}),
        ("a002", "lynx", {"replace": True}),
    ],
)
def test_a_takeover_lasts_as_long_as_what_it_hides(cluster, expver, site, terms):
    orca = cluster.connect("orca")
    orca.ingest(grib(day(0), expver=expver), attempt=1)
    extended = orca.extend({"expver": expver}, expires="1000d")
    again = cluster.connect(site).ingest(grib(day(0), expver=expver, seed=1), attempt=2, **terms)
    assert [step.expires for step in again.steps] == [extended.expires]


def test_a_takeover_of_a_short_lived_step_has_the_default_expiry(cluster):
    orca = cluster.connect("orca")
    (old,) = orca.ingest(grib(day(0), expver="b001"), attempt=1, expires="1h").steps
    (new,) = orca.ingest(grib(day(0), expver="b001", seed=1), attempt=2, replace=True).steps
    assert new.expires > old.expires + 86400


@pytest.mark.parametrize(
    ("expver", "site", "parts"), [("c001", "orca", 1), ("c002", "lynx", 1), ("c003", "orca", 2)]
)
def test_a_takeover_stays_under_the_name_of_its_step(cluster, expver, site, parts):
    orca, there, name = cluster.connect("orca"), cluster.connect(site), f"run-{expver}"
    kept, new = grib(day(0), expver=expver, param=151), grib(day(0), expver=expver, seed=1)
    orca.ingest([grib(day(0), expver=expver), kept], attempt=1, stream=name)
    if parts == 1:
        there.ingest([new, kept], attempt=2)
    else:
        there.ingest(new, attempt=2, part=0, of=2)
        there.ingest(kept, attempt=2, part=1, of=2)
        (again,) = there.ingest(new, attempt=2, part=0, of=2).steps
        assert again.status == "replayed"
    extended = orca.extend(name, expires="10y")
    assert [step.expires for step in there.ingest(new).steps] == [extended.expires]


def test_a_takeover_of_a_held_step_gets_the_extension_that_its_site_had_missed():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as own:
        orca, lynx, new = own.connect("orca"), own.connect("lynx"), grib(day(0), seed=1)
        orca.ingest(grib(day(0)), attempt=1)
        orca.maintenance("orca")
        own.stop(*own.names("orca"))
        extended = lynx.extend({"expver": "0001"}, "1y")
        own.stop(*own.names("lynx"))
        own.start(*own.names("orca"))
        orca.maintenance("orca", end=True, stopped=["lynx"])
        orca.ingest(new, attempt=2)
        own.start(*own.names("lynx"))
        eventually(lambda: orca.ingest(new).steps[0].expires == extended.expires)


def test_a_step_under_two_names_is_not_called_whole_once_a_part_has_expired(cluster):
    orca, step = cluster.connect("orca"), {"expver": "d001", "date": day(0)}
    orca.ingest(grib(day(0), expver="d001"), stream="heat")
    orca.ingest(grib(day(0), expver="d001", param=165), stream="wind", expires="2s")
    eventually(lambda: orca.download(step | {"param": 165}, partial=True).missing)
    [gap] = orca.download(step | {"param": "all"}, partial=True).missing
    assert (gap.key["param"], gap.reason) == ("165", "expired")
    assert len(orca.download(step | {"param": "all", "source": "heat"}).messages()) == 1
