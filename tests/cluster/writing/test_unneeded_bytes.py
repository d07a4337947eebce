"""What an upload wrote and no step needs is freed, and not kept aside for days."""

import time

import pytest

from cubelake import Conflict
from tests.lake import COPIES, Simulation, eventually, stored_bytes, volume_files

NODE, GATEWAY, TRIES = "kestrel-node-1", "kestrel-gateway-1", 4


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=1, copies=1, settings=COPIES)


def used(cluster):
    aside = cluster.data(NODE).glob("v1/aside/*/*.data")
    return stored_bytes(cluster, NODE) + sum(file.stat().st_blocks * 512 for file in aside)


def falls_below(cluster, size):
    deadline = time.monotonic() + 5
    while used(cluster) >= size and time.monotonic() < deadline:
        time.sleep(0.1)
    return used(cluster) < size


def test_repeats_that_name_their_attempt_take_no_room(cluster):
    lake, field = cluster.connect(), Simulation("u001", nside=128).field(0)
    lake.ingest(field, attempt=1)
    before = used(cluster)
    for _ in range(TRIES):
        lake.ingest(field, attempt=1)
    assert falls_below(cluster, before + len(field))


def test_the_refused_parts_of_a_replaced_job_take_no_room(cluster):
    lake, run = cluster.connect(), Simulation("u002", nside=128)
    lake.ingest(run.field(0), attempt=2)
    run.restart(lake, 0, attempt=2)
    before = used(cluster)
    for day in range(1, 1 + TRIES):
        with pytest.raises(Conflict):
            lake.ingest(run.field(day), attempt=1, part=0, of=2)
    assert falls_below(cluster, before + len(run.field(0)))


def test_identical_reruns_in_parts_are_not_kept_aside(cluster):
    lake, run, before = cluster.connect(), Simulation("u009", nside=128), 0
    for attempt in range(1 + TRIES):
        for part, param in enumerate(["2t", "msl"]):
            lake.ingest(run.field(0, param), attempt=attempt, part=part, of=2)
        before = before or used(cluster)
    cluster.stop(GATEWAY)  # This closes their volumes.
    cluster.start(GATEWAY)
    eventually(lambda: used(cluster) < before + len(run.field(0)))
    run.check_readable(lake, [0])


def test_a_waiting_part_that_is_sent_again_takes_its_room_once(cluster):
    lake, run = cluster.connect(), Simulation("u003", nside=128)
    lake.ingest(run.field(0, "2t"), attempt=1, part=0, of=2)
    before = used(cluster)
    for _ in range(TRIES):
        lake.ingest(run.field(0, "2t"), attempt=1, part=0, of=2)
    assert falls_below(cluster, before + len(run.field(0)))
    lake.ingest(run.field(0, "msl"), attempt=1, part=1, of=2)
    run.check_readable(lake, [0])


def test_parts_that_are_given_up_take_no_room_and_spare_their_neighbours(make_cluster):
    cluster = make_cluster(nodes=1, copies=1, settings=COPIES | {"abandon_after": 5})
    lake, run = cluster.connect(), Simulation("u004", nside=128)
    lake.ingest(run.steps([0]), attempt=1, part=0, of=1)
    before = used(cluster)
    lake.ingest(run.steps([1, 2]), attempt=1, part=0, of=2)
    eventually(lambda: used(cluster) < before + len(run.field(0)))
    run.check_readable(lake, [0])


def test_parts_that_are_given_up_are_not_kept_aside_when_their_volume_is_sealed(make_cluster):
    cluster = make_cluster(nodes=1, copies=1, gateways=1, settings={"abandon_after": 5})
    lake, run = cluster.connect(), Simulation("u006", nside=128)
    lake.ingest(run.steps([0]), attempt=1, part=0, of=1)
    lake.ingest(run.steps([1, 2]), attempt=1, part=0, of=2)
    eventually(lambda: not volume_files(cluster, NODE))
    assert not list(cluster.data(NODE).glob("v1/aside/*/*.data"))
    run.check_readable(lake, [0])


def test_upkeep_goes_on_while_a_volumes_only_parts_are_dropped_in_turn(make_cluster):
    cluster = make_cluster(nodes=1, copies=1, gateways=1, settings={"seal_after": 0.5})
    lake, run = cluster.connect(), Simulation("u005", nside=128)
    lake.ingest(run.steps([0, 1], ["2t"]), attempt=1, part=0, of=2)
    (first,) = (path for path in volume_files(cluster, NODE) if path.suffix == ".data")
    whole = first.stat().st_blocks
    cluster.stop(GATEWAY)  # Later parts go to another volume.
    cluster.start(GATEWAY)
    lake.ingest(Simulation("u005").field(0), attempt=2, part=0, of=2)
    eventually(lambda: first.stat().st_blocks < 0.75 * whole)
    lake.ingest(Simulation("u005").field(1), attempt=2, part=0, of=2)
    eventually(lambda: not first.exists())
    assert "Traceback" not in cluster.processes.log(GATEWAY).read_text()
