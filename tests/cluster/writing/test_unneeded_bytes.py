"""What an upload wrote and no step needs is freed, and not kept aside for days."""

import time

import pytest

from cubelake import Conflict
from tests.lake import COPIES, Simulation, stored_bytes

NODE, TRIES = "kestrel-node-1", 4


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=1, copies=1, settings=COPIES)


def used(cluster):
    aside = cluster.data(NODE).glob("v1/aside/*/*.data")
    return stored_bytes(cluster, NODE) + sum(file.stat().st_size for file in aside)


def falls_below(cluster, size):
    deadline = time.monotonic() + 5
    while used(cluster) >= size and time.monotonic() < deadline:
        time.sleep(0.1)
    return used(cluster) < size


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repeat's copy is never taken back")
def test_repeats_that_name_their_attempt_take_no_room(cluster):
    lake, field = cluster.connect(), Simulation("u001", nside=128).field(0)
    lake.ingest(field, attempt=1)
    before = used(cluster)
    for _ in range(TRIES):
        lake.ingest(field, attempt=1)
    assert falls_below(cluster, before + len(field))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a refused part counts as proposed")
def test_the_refused_parts_of_a_replaced_job_take_no_room(cluster):
    lake, run = cluster.connect(), Simulation("u002", nside=128)
    lake.ingest(run.field(0), attempt=2, supersede=True)
    before = used(cluster)
    for day in range(1, 1 + TRIES):
        with pytest.raises(Conflict):
            lake.ingest(run.field(day), attempt=1, part=0, of=2)
    assert falls_below(cluster, before + len(run.field(0)))
