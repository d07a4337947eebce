"""What a rescue promises to the runs that it ends."""

import time

import pytest

from cubelake import Conflict
from tests import as_a_user
from tests.as_a_user import grib
from tests.cluster.failures.test_after_a_rescue import DAY, lose_entries
from tests.cluster.failures.test_rescue import GATEWAY, settled_index
from tests.lake import PARAMS, Simulation

DATE = as_a_user.day(0)
GOES_ON, IN_PARTS = Simulation("0001"), Simulation("0002")


@pytest.fixture(scope="module")
def rescued(make_module_cluster, run_cli, tmp_path_factory):
    """A site whose rescued catalog had it in maintenance, and the name of one of its runs."""
    cluster = make_module_cluster(settings={"sealing": False})
    lake = cluster.connect()
    name = lake.ingest(GOES_ON.steps(range(2)), expires="1h").steps[0].stream
    lake.ingest(IN_PARTS.steps([0]), attempt=1, expires="1h")
    lake.ingest(grib(DATE, expver="0003"), stream="ctl")
    lake.ingest([grib(DATE, expver="0004", param=one) for one in (165, 167)])
    lake.maintenance("kestrel")
    index = settled_index(lake)
    lake.maintenance("kestrel", end=True)
    lose_entries(cluster, index)
    found = tmp_path_factory.mktemp("found")
    run_cli("rescue", cluster.config_path, GATEWAY, "--accept-loss", found)
    lake = cluster.up().connect()
    lake.maintenance("kestrel", end=True)
    return lake, name


def test_steps_are_spared_though_the_site_was_in_maintenance(rescued):
    lake, _ = rescued
    (step,) = lake.ingest(GOES_ON.steps([0]), expires="1h").steps
    assert step.expires > time.time() + 2 * DAY


def test_a_run_s_name_covers_the_steps_since_the_rescue(rescued):
    lake, name = rescued
    lake.ingest(GOES_ON.steps([2, 3]))
    got = lake.download(GOES_ON.request([0]) | {"source": name, "date": "all"})
    assert set(got.messages()) == {GOES_ON.field(day, one) for day in range(4) for one in PARAMS}


@pytest.mark.parametrize("day", [1, 2])
def test_a_part_waits_for_the_rest_of_its_step(rescued, day):
    lake, _ = rescued
    first, rest = (IN_PARTS.field(day, param) for param in PARAMS)

    def send(fields, part):
        return lake.ingest(fields, part=part, of=2, attempt=1).steps[0].status

    assert send(first, 0) == "pending"
    assert not lake.download(IN_PARTS.request([day]), partial=True)
    assert send(rest, 1) == "saved"
    assert send(first, 0) == "replayed"
    IN_PARTS.check_readable(lake, [day])


def test_an_extension_by_name_reaches_a_correction_since_the_rescue(rescued):
    lake, _ = rescued
    lake.ingest(new := grib(DATE, expver="0003", seed=1), replace=True, project="-")
    extended = lake.extend("ctl", "1y")
    assert lake.ingest(new, project="-").steps[0].expires == extended.expires


def test_a_step_that_was_corrected_since_the_rescue_has_one_expiry(rescued):
    lake, _ = rescued
    lake.ingest(grib(DATE, expver="0004", seed=1), replace=True, project="-")
    extended = lake.extend({"expver": "0004", "param": 167}, "1y")
    (other,) = lake.ingest(grib(DATE, expver="0004", param=165), project="-").steps
    assert other.expires == extended.expires


def test_a_subscriber_by_name_is_refused_once_it_would_miss_a_correction(make_cluster, run_cli):
    cluster = make_cluster(sites=["kestrel", "orca"], settings={"sealing": False})
    lake = cluster.connect("kestrel")
    lake.ingest([grib(as_a_user.day(n)) for n in (0, 1)], stream="ctl")
    lake.copy({"expver": "0001", "date": DATE}, to="orca")
    index = settled_index(lake)
    lake.ingest(grib(DATE, expver="0002"))
    lose_entries(cluster, index)
    run_cli("rescue", cluster.config_path, GATEWAY, "--accept-loss", cluster.folder / "found")
    lake = cluster.up().connect("kestrel")
    lake.maintenance("kestrel", end=True)

    def heard(run):
        return [event.kind for event in lake.subscribe(run, timeout=0)]

    assert heard("ctl") == ["step", "step"]
    lake.ingest(grib(as_a_user.day(1), seed=1), replace=True, project="-")
    with pytest.raises(Conflict, match="selector `source`"):
        heard("ctl")
    assert heard({"source": "ctl"}) == ["step", "step", "withdrawn", "step"]
