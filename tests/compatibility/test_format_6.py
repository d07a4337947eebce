"""What the release of format 6 stored keeps its effect, and goes on."""

import json

import pytest

import cubelake
from cubelake.protocol.formats import FORMAT
from tests.compatibility.store_a_cluster import CURSOR, FAR, FARTHER
from tests.compatibility.store_format_6 import (
    ARCHIVE,
    CACHED,
    CACHED_DAYS,
    CLOSED,
    CUT_OFF,
    HALVES,
    IN_DOUBT,
    job,
)
from tests.compatibility.store_random_calls import SITES, readable
from tests.compatibility.test_maintenance_across_an_upgrade import end_maintenance
from tests.compatibility.test_stored_clusters import unpacked
from tests.lake import Simulation, counter, eventually, when


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = unpacked(ARCHIVE, make_module_cluster).up()
    lake = cluster.connect("kestrel")
    assert {lake.status(site)["catalog"]["format"] for site in SITES} == {FORMAT}
    assert lake.status(CLOSED)["maintenance"]["stage"] == "closed"
    # A gateway that starts uses the account only once the closed site has vouched for it.
    eventually(lambda: not lake.status()["maintenance"]["in_doubt"])
    absent = lake.download(job("shut").request(range(4)), partial=True).missing
    assert {one.reason for one in absent} == {"maintenance", "withdrawn"}
    end_maintenance(lake, CLOSED)
    return cluster


@pytest.fixture
def lake(cluster):
    return cluster.connect("kestrel")


def days_of(lake, expver):
    keys = lake.keys(job(expver).request(range(4)), partial=True)
    return sorted({int(key["date"]) - int(f"{when(0):%Y%m%d}") for key in keys})


def test_its_fields_snapshots_and_positions_are_as_they_were_left(cluster, lake):
    expected = json.loads((cluster.folder / "expected.json").read_text())
    for expver, fields in expected["fields"].items():
        assert readable(lake, expver) == fields, expver
        for snapshot, then in expected["snapshots"].get(expver, ()):
            assert readable(lake, expver, as_of=snapshot) == then, expver
        position = expected["positions"][expver]
        assert not list(lake.subscribe({"expver": expver}, after=position, timeout=0)), expver


@pytest.mark.parametrize("half", HALVES)
def test_a_mirror_and_a_cursor_go_on(lake, half):
    """The stored lake has no secret, so its order needs a new token."""
    run, stored = {"expver": half + "mir"}, [one.id for one in lake.mirrors()]
    assert len(stored) == 2 and lake.mirror(run, CUT_OFF, expires=FAR).id in stored
    lake.ingest(job(half + "mir").steps([6]), "kestrel")
    eventually(lambda: len(readable(lake, half + "mir")[CUT_OFF]) == 14)
    events = lake.subscribe(run, cursor=CURSOR, timeout=0)
    assert [event.key["date"] for event in events] == [f"{when(n):%Y%m%d}" for n in (4, 5, 6)]


@pytest.mark.parametrize("half", HALVES)
def test_rivals_are_refused_until_one_is_withdrawn(lake, half):
    request = job(half + "riv").request([6])
    with pytest.raises(cubelake.Conflict):
        lake.download(request)
    lake.withdraw(request, "a rival", site=CUT_OFF)
    job(half + "riv").check_readable(lake, [6])


def test_the_closed_site_applies_what_was_acknowledged_for_it(lake):
    job("shut").check_readable(lake, range(3))
    assert days_of(lake, "shut") == [0, 1, 2]
    again = lake.ingest(job("shut").steps(range(3)), CLOSED, expires=FAR)
    assert {step.expires for step in again.steps} == {FARTHER.timestamp()}


def test_its_cached_copies_are_read(cluster, lake):
    def hits():
        run = Simulation(CACHED)
        sent = {run.field(day, param) for day in CACHED_DAYS for param in ("2t", "msl")}
        assert set(lake.download(run.request(CACHED_DAYS)).messages()) == sent
        return sum(
            counter(lake, node, "cached_fields_read") for node in cluster.names("kestrel", "node")
        )

    eventually(hits)


def test_runs_that_were_in_doubt_are_whole_and_reach_only_their_readers(lake):
    owned, shared, new = IN_DOUBT
    member, outsider = (
        lake.with_token(lake.issue_token("bo", "read", projects=projects)["token"])
        for projects in (["p"], [])
    )
    eventually(lambda: days_of(member, owned) == [0, 1, 2])
    assert not days_of(outsider, owned)
    eventually(lambda: days_of(outsider, shared) == [0, 1, 2])
    job(new).check_readable(lake, [0])
    job(owned, seed=1).check_readable(member, [2])
