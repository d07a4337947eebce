"""Parts that have been acknowledged, and wait for the rest of their steps."""

import contextlib

import pytest

from cubelake import Conflict, OverQuota
from tests.lake import Simulation


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster(sites=["kestrel", "lynx"], nodes=1, copies=1).connect("kestrel")


def test_waiting_parts_count_towards_their_projects_quota(lake):
    run, taken = Simulation("w001"), 0
    lake.set_quota("small", quota := sum(len(run.field(day)) for day in range(3)))
    with contextlib.suppress(OverQuota):
        for day in range(10):
            lake.ingest(run.field(day), project="small", part=0, of=2, attempt=1)
            taken += 1
    assert taken == 3
    assert [one["bytes"] for one in lake.status()["projects"]] == [quota]
    lake.ingest(run.field(2), project="small", part=0, of=2, attempt=1)
    lake.ingest(run.field(0), project="small", part=0, of=2, attempt=2)
    lake.ingest(run.field(0, "msl"), project="small", part=1, of=2, attempt=2)
    run.check_readable(lake, [0])


def fill_quota_with_parts(lake, run, of):
    """Its project has room for three steps, and one writer's parts take all of it."""
    parts = [run.field(day) for day in range(3 * of)]
    lake.set_quota(run.expver, sum(map(len, parts)))
    lake.ingest(parts, project=run.expver, part=0, of=of, attempt=1)


def test_a_writer_that_is_ahead_leaves_room_for_the_others(lake):
    fill_quota_with_parts(lake, run := Simulation("w003"), of=3)
    lake.ingest(run.field(0, "msl"), project=run.expver, part=1, of=3, attempt=1)
    lake.ingest(run.field(0, "10u"), project=run.expver, part=2, of=3, attempt=1)
    run.check_readable(lake, [0], ["2t", "msl", "10u"])
    with pytest.raises(OverQuota):
        lake.ingest(run.field(8, "msl"), part=1, of=3, attempt=1)
    with pytest.raises(OverQuota):
        lake.ingest(run.field(-1), part=0, of=3, attempt=1)


def test_a_dead_jobs_parts_leave_room_for_its_restart_in_whole_steps(lake):
    fill_quota_with_parts(lake, run := Simulation("w004"), of=2)
    with pytest.raises(OverQuota):
        lake.ingest(Simulation("w005").field(0), project=run.expver)
    lake.ingest(run.steps([0, 1]), project=run.expver, attempt=2)
    run.check_readable(lake, [0, 1])


def test_parts_that_add_a_variable_are_not_charged_for_what_they_repeat(lake):
    run, params = Simulation("w006"), ["2t", "msl", "10u"]
    lake.set_quota(run.expver, sum(len(run.field(0, param)) for param in params))
    lake.ingest(run.steps([0]), project=run.expver, attempt=1)
    lake.ingest(run.steps([0], ["2t", "10u"]), part=0, of=2, attempt=2)
    lake.ingest(run.field(0, "msl"), part=1, of=2, attempt=2)
    run.check_readable(lake, [0], params)


def test_one_steps_conflict_with_another_site_leaves_the_parts_of_other_steps(lake):
    def send(part, param, days):
        receipt = lake.ingest(run.steps(days, [param]), part=part, of=2, attempt=1, project="-")
        return [step.status for step in receipt.steps]

    run = Simulation("w002")
    lake.ingest(Simulation("w002", seed=1).field(2), site="lynx", attempt=1, project="-")
    send(0, "msl", [0, 1, 2])
    with pytest.raises(Conflict):
        send(1, "2t", [0, 1, 2])
    assert "pending" not in send(1, "2t", [0, 1])
    lake.withdraw(run.request([2], ["2t"]), "of another run")
    assert send(1, "2t", [2]) == ["saved"]
    run.check_readable(lake, range(3))


def test_a_waiting_part_that_conflicts_with_another_site_can_be_sent_again_mended(lake):
    def send(run, part, *params):
        receipt = lake.ingest(run.steps([0], params), part=part, of=2, attempt=1, project="-")
        return receipt.steps[0].status

    run, other = Simulation("w007"), Simulation("w007", seed=1)
    lake.ingest(run.field(0), site="lynx", attempt=1, project="-")
    assert send(other, 0, "2t", "10u") == "pending"
    with pytest.raises(Conflict):
        send(run, 1, "msl")
    with pytest.raises(Conflict):
        send(Simulation("w007", seed=2), 0, "2t", "10u")
    assert [send(run, 0, "2t", "10u"), send(run, 1, "msl")] == ["pending", "saved"]
    run.check_readable(lake, [0], ["2t", "msl", "10u"])
