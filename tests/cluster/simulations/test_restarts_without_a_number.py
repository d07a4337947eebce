"""When `supersede` with no number restarts a run, when it hides nothing, and when it is refused."""

import pytest

import cubelake
from tests.cluster.simulations.test_attempts import hidden, versions
from tests.cluster.simulations.test_jobs import THIRD, held, of_members
from tests.cluster.simulations.test_simulations import date, send
from tests.lake import Simulation

SITES = ["orca", "lynx"]


@pytest.fixture
def connect(shared_cluster):
    """Each connection is a job of its own."""
    return lambda: shared_cluster.connect("orca")


def test_a_replaced_job_is_kept_out_though_it_passes_supersede(connect):
    (old, new), first, second = versions("n001"), connect(), connect()
    first.ingest(old.steps(range(3)), supersede=True)
    second.ingest(new.steps([2, 3]), supersede=True)
    for late in old.steps([2]), old.steps([3]), old.steps([3], THIRD), old.steps([4]):
        with pytest.raises(cubelake.Conflict, match="replaced this job's attempt 1"):
            first.ingest(late, supersede=True)
    with pytest.raises(cubelake.Conflict, match="replaced this job's attempt 1"):
        send(first, old, 2, supersede=True)
    new.check_readable(second, [2, 3])


@pytest.mark.parametrize(("expver", "day"), [("n011", 1), ("n012", 2)])
def test_a_job_is_not_replaced_by_an_attempt_that_it_named_itself(connect, expver, day):
    (old, new), job = versions(expver), connect()
    job.ingest(old.steps(range(2)), supersede=True)
    job.ingest(new.steps(range(2)), attempt=5, supersede=True)
    assert job.ingest(old.steps([day]), supersede=True).attempt == 6
    new.check_readable(job, range(day))
    old.check_readable(job, [day])


def test_a_job_that_named_a_higher_attempt_is_kept_out_once_that_is_replaced(connect):
    (old, new), job = versions("n013"), connect()
    job.ingest(old.steps([0]), supersede=True)
    job.ingest(old.steps([0]), attempt=5, supersede=True)
    connect().ingest(new.steps([0]), supersede=True)
    with pytest.raises(cubelake.Conflict, match="belongs to attempt 6"):
        job.ingest(old.steps([1]), supersede=True)


def test_a_replaced_job_that_only_added_variables_adds_none_to_its_restart(connect):
    (old, new), first = versions("n002"), connect()
    connect().ingest(old.steps(range(2)))
    first.ingest(old.steps([0], THIRD), supersede=True)
    connect().ingest(new.steps([1]), supersede=True)
    with pytest.raises(cubelake.Conflict, match="replaced this job's attempt 0"):
        first.ingest(old.steps([1], THIRD), supersede=True)


@pytest.mark.parametrize(("expver", "site"), [("n003", "orca"), ("n004", "lynx")])
def test_a_new_step_before_only_other_variables_needs_a_number_or_no_supersede(
    connect, expver, site
):
    run, lake = Simulation(expver), connect()
    lake.ingest(run.steps([2], ["msl"]))
    with pytest.raises(cubelake.Conflict, match=r"cannot tell.*add attempt=1"):
        lake.ingest(run.field(1), site, supersede=True)
    receipt = lake.ingest(run.field(1), site, attempt=1, supersede=True)
    assert hidden(receipt) == [("orca", 1, 1, date(2))]


@pytest.mark.parametrize(("expver", "site"), [("n005", "orca"), ("n006", "lynx")])
def test_a_field_that_a_step_lacks_hides_nothing(connect, expver, site):
    run, lake = Simulation(expver), connect()
    lake.ingest(run.steps([0, 2], ["2t"]) + run.steps(range(3), ["msl"]))
    assert not lake.ingest(run.field(1), site, supersede=True).hidden
    run.check_readable(lake, range(3))


@pytest.mark.parametrize(("expver", "site"), [("n007", "orca"), ("n008", "lynx")])
def test_going_back_to_a_withdrawn_step_restarts_the_run(connect, expver, site):
    (old, new), lake = versions(expver), connect()
    lake.ingest(old.steps(range(3)))
    lake.withdraw(old.request([1]), "unstable")
    assert hidden(lake.ingest(new.steps([1]), site, supersede=True)) == [("orca", 1, 2, date(2))]


def test_members_of_unequal_length_each_go_further_from_their_own_end(connect):
    run, first, job = Simulation("n009"), connect(), connect()
    first.ingest(saved := of_members(run, [1], range(1)) + of_members(run, [2], range(3)))
    for param in "2t", "10u":
        receipt = job.ingest(more := of_members(run, [1, 2], range(4), [param]), supersede=True)
        assert (receipt.attempt, receipt.hidden) == (1, [])
        saved += more
    assert held(job, run) == set(saved)
    with pytest.raises(cubelake.Conflict, match="replaced this job's attempt 0"):
        first.ingest(of_members(run, [1], [4]))


def test_a_running_model_adds_nothing_to_one_members_step_while_another_goes_further(connect):
    run, lake = Simulation("n010"), connect()
    lake.ingest(of_members(run, [2], [0], ["2t"]))
    with (
        pytest.raises(cubelake.Conflict, match="already has that step"),
        lake.step(supersede=True) as step,
    ):
        step.put(b"".join(of_members(run, [1, 2], [0])))


def test_what_only_a_silent_site_could_tell_is_refused(make_cluster):
    cluster, run, far = make_cluster(sites=SITES), Simulation("0001"), Simulation("0002")
    orca = cluster.connect("orca")
    lynx = cluster.connect("lynx", timeouts=cubelake.Timeouts(retry=0))
    orca.ingest(run.steps(range(3)) + far.steps(range(3)))
    cluster.connect("lynx").ingest(run.steps([3]), attempt=1)
    cluster.connect("lynx").ls()
    cluster.links.cut("orca", "lynx")
    for again in run.steps([2, 3], ["2t"]), far.steps([1], ["2t"]):
        with pytest.raises(cubelake.Unavailable, match=r"orca has steps of this run.*add attempt="):
            lynx.ingest(again, supersede=True)
    with pytest.raises(cubelake.Unavailable, match="of an attempt before 1"):
        lynx.ingest(run.steps([2]))
    assert lynx.ingest(run.steps([4])).attempt == 1
    assert lynx.ingest(Simulation("0001", seed=1).steps([4]), supersede=True).attempt == 2


def test_a_variable_that_is_added_to_one_member_after_anothers_restart_hides_nothing(connect):
    (old, new), job = versions("n014"), connect()
    connect().ingest(of_members(old, [1, 2], range(3)))
    job.ingest(of_members(new, [1], [1]), supersede=True)
    added = of_members(new, [2], range(3), THIRD)
    assert not any(job.ingest(added, supersede=True).hidden for _ in range(2))
    assert held(job, old) >= {*of_members(old, [2], range(3)), *added}
    assert job.ingest(same := of_members(old, [2], [1]), supersede=True).attempt == 1
    assert held(job, old) >= {*added, *same}
    assert held(job, old).isdisjoint(of_members(old, [2], [2]))
