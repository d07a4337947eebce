"""A variable stays due when the last of its readable steps expires."""

import shlex

import pytest

import cubelake
from tests.lake import BOX, Simulation, eventually
from tests.skipping import BRIEF, SkippingCluster


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(SkippingCluster, nodes=1, copies=1)


def missing(lake, run, **keys):
    request = {"expver": run.expver, "param": "all", "date": "all"} | keys
    found = lake.extract(request, feature=BOX, partial=True).missing
    return [(entry.reason, entry.count) for entry in found]


@pytest.mark.parametrize(("expver", "schedule"), [("g001", "1d"), ("g002", None)])
def test_a_variable_is_still_missing_once_its_older_steps_have_expired(cluster, expver, schedule):
    lake, run = cluster.connect(), Simulation(expver)
    lake.ingest(run.steps([0, 1]), schedule=schedule, expires=BRIEF)
    lake.ingest(run.steps([2, 3, 4], ["2t"]))
    cluster.expire_brief_steps()
    eventually(lambda: missing(lake, run, param="msl", date="19900102"))
    assert missing(lake, run, date="19900104") == [("absent", 1)]
    with pytest.raises(cubelake.Incomplete) as refusal:
        lake.download({"expver": expver, "param": "all", "date": "all"})
    [command] = [line for line in str(refusal.value).splitlines() if "cubelake declare" in line]
    lake.declare(*shlex.split(command)[-2:])
    assert missing(lake, run) == []


def test_a_variable_that_ended_or_was_withdrawn_leaves_all_once_that_is_declared(cluster):
    lake, run = cluster.connect(), Simulation("g003")
    lake.ingest(run.steps(range(3), ["10u"]), expires=BRIEF)
    lake.ingest(run.steps(range(3, 6)))
    lake.declare({"expver": "g003", "param": "10u"}, "date=19900104/to/.., irregular")
    cluster.expire_brief_steps()
    eventually(lambda: missing(lake, run, param="10u"))
    assert missing(lake, run) == []
    lake.withdraw(selector := {"expver": "g003", "param": "msl"}, "wrong units")
    assert missing(lake, run) == [("withdrawn", 3)]
    lake.declare(selector, "irregular")
    assert missing(lake, run) == []


def test_a_declared_start_is_missing_until_a_later_step_has_expired(cluster):
    lake, run = cluster.connect(), Simulation("g004")
    lake.ingest(run.steps([1, 2]), schedule="date=19900101/to/.., every=1d", expires=BRIEF)
    lake.ingest(run.steps([3, 4]))
    lake.withdraw({"expver": "g004", "date": "19900102"}, "a slip")
    assert sorted(missing(lake, run)) == [("absent", 2), ("withdrawn", 2)]
    cluster.expire_brief_steps()
    eventually(lambda: not missing(lake, run))


def test_a_variable_leaves_all_once_a_restart_has_taken_all_its_steps(shared_cluster):
    lake, run = shared_cluster.connect(), Simulation("g005")
    lake.ingest(run.steps([0]), attempt=1)
    lake.ingest(run.steps([1], ["2t"]), attempt=5)
    lake.restart({"expver": "g005", "date": "19900101"}, attempt=2)
    lake.ingest(run.steps([0], ["2t"]), attempt=2)
    assert missing(lake, run) == []
    assert missing(lake, run, param="msl", date="off") == [("superseded", 1)]


def test_a_withdrawn_variable_stays_due_though_an_earlier_copy_has_gone(shared_cluster):
    lake, run = shared_cluster.connect(), Simulation("g006")
    lake.ingest(run.steps([0, 1], ["msl"]), "orca")
    lake.copy({"expver": "g006"}, "lynx")
    lake.release({"expver": "g006"}, site="orca")
    lake.ingest(run.steps([0, 1], ["2t"]), "orca")
    lake.withdraw({"expver": "g006", "param": "msl"}, "wrong units")
    assert missing(lake, run) == [("withdrawn", 2)]
