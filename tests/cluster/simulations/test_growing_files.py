"""A job passes `supersede` with files that repeat a run's steps, and then go further."""

import pytest

from tests.cluster.simulations.test_simulations import send
from tests.lake import Simulation

THREE = ["2t", "msl", "10u"]


@pytest.fixture(scope="module")
def connect(make_module_cluster):
    return make_module_cluster().connect


def grown_by_a_job(connect, run):
    """Returns the job, which has sent two more days of one of the three variables."""
    connect().ingest(run.steps(range(2), THREE))
    job = connect()
    assert job.ingest(run.steps(range(4), ["2t"]), supersede=True).attempt == 1
    return job


@pytest.mark.parametrize(
    ("expver", "param", "days"),
    [("g001", "2t", 4), ("g002", "2t", 6), ("g003", "msl", 4), ("g004", "10v", 4)],
)
def test_its_next_file_hides_nothing_if_it_only_repeats_or_adds(connect, expver, param, days):
    job = grown_by_a_job(connect, run := Simulation(expver))
    receipt = job.ingest(run.steps(range(days), [param]), supersede=True)
    assert (receipt.attempt, receipt.hidden) == (1, [])
    run.check_readable(job, range(2), THREE)
    run.check_readable(job, range(days), [param])


def test_its_file_for_another_member_hides_nothing_if_it_only_goes_further(connect):
    run, job = Simulation("g005"), connect()
    for number in 1, 2:
        connect().ingest(run.steps(range(2)), set={"number": number})
    for number in 1, 2:
        receipt = job.ingest(run.steps(range(4), ["2t"]), set={"number": number}, supersede=True)
        assert (receipt.attempt, receipt.hidden) == (1, [])


def test_its_file_with_other_bytes_restarts_the_run_and_keeps_its_own_files(connect):
    job, new = grown_by_a_job(connect, run := Simulation("g006")), Simulation("g006", seed=1)
    assert job.ingest(new.steps(range(4), ["msl"]), supersede=True).attempt == 1
    run.check_readable(job, range(4), ["2t"])
    new.check_readable(job, range(4), ["msl"])
    assert not list(job.keys(run.request(range(2), ["10u"])))


@pytest.mark.parametrize(("expver", "param"), [("g007", "10v"), ("g008", "2t")])
def test_a_running_models_file_hides_nothing_if_its_steps_only_went_further(connect, expver, param):
    run, job = Simulation(expver), connect()
    connect().ingest(run.steps(range(2)))
    assert [send(job, run, day, supersede=True) for day in (2, 3)] == ["saved"] * 2
    receipt = job.ingest(run.steps(range(4), [param]), supersede=True)
    assert (receipt.attempt, receipt.hidden) == (1, [])
    run.check_readable(job, range(4))


def test_a_running_model_that_only_went_further_starts_again_if_it_goes_back(connect):
    run, job = Simulation("g009"), connect()
    connect().ingest(run.steps(range(2)))
    assert [send(job, run, day, supersede=True) for day in (2, 3, 4)] == ["saved"] * 3
    send(job, Simulation("g009", seed=1), 3, supersede=True)
    assert not list(job.keys(run.request([4]), partial=True))
    run.check_readable(job, range(3))
