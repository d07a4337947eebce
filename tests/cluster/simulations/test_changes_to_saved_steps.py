"""Calls that meet a step which was saved, corrected or copied before they arrived."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.lake import Simulation


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def test_parts_that_add_variables_appear_together_though_one_repeats_a_field(lake):
    run = Simulation("s001")
    lake.ingest(run.field(0), attempt=1)
    parts = [run.steps([0], ["2t", "msl"]), run.field(0, "10u")]
    receipts = [lake.ingest(own, part=at, of=2, attempt=2) for at, own in enumerate(parts)]
    assert [one.steps[0].status for one in receipts] == ["pending", "saved"]
    run.check_readable(lake, [0], ["2t", "msl", "10u"])


@pytest.mark.parametrize(
    ("expver", "order"), [("s011", [0, 1, 2]), ("s012", [1, 2, 0]), ("s013", [2, 0, 1])]
)
def test_a_job_that_is_run_again_may_add_a_variable_in_only_one_part(lake, expver, order):
    run, parts = Simulation(expver), [["2t"], ["msl"], ["10u"]]
    for at, own in enumerate(parts):
        lake.ingest(run.steps(range(2), own), part=at, of=3, attempt=1)
    parts[2].append("10v")
    for at in order:
        assert not list(lake.keys(run.request(range(2), ["10v"]), partial=True))
        lake.ingest(run.steps(range(2), parts[at]), part=at, of=3, attempt=2)
    run.check_readable(lake, range(2), ["2t", "msl", "10u", "10v"])


def test_parts_that_were_repeated_do_not_stand_for_a_step_that_is_since_withdrawn(lake):
    run = Simulation("s015")

    def send_parts():
        parts = enumerate(run.steps([0], [param]) for param in ("2t", "msl"))
        return [lake.ingest(own, part=at, of=2, attempt=1).steps[0].status for at, own in parts]

    assert [send_parts(), send_parts()] == [["pending", "saved"], ["replayed", "replayed"]]
    lake.withdraw(run.request([0]), "wrong")
    assert send_parts() == ["pending", "saved"]


def test_a_part_with_only_new_variables_is_completed_by_one_with_none(lake):
    run = Simulation("s014")
    lake.ingest(run.field(0), attempt=1)
    lake.ingest(run.field(0), part=0, of=2, attempt=2)
    assert lake.ingest(run.field(0, "msl"), part=1, of=2, attempt=2).steps[0].status == "saved"


def test_freeing_as_of_a_dry_run_spares_the_copy_of_a_later_correction(lake):
    old, new, selector = Simulation("s002"), Simulation("s002", seed=1), {"expver": "s002"}
    lake.ingest(old.steps([0]))
    seen = lake.withdraw(selector, "wrong", free=True, dry_run=True)
    lake.ingest(new.steps([0]), replace=True)
    lake.copy(selector, "lynx", "1y")
    order = {"selector": selector, "reason": "wrong", "free": True, "as_of": seen.snapshot}
    lake.call("POST", "/v1/withdrawals", order)
    assert not lake.download(new.request([0], site="lynx"), partial=True).missing


def test_a_late_subscriber_hears_once_of_a_step_that_was_corrected_at_its_copy(lake):
    selector = {"expver": "s003"}
    lake.ingest(Simulation("s003").steps([0]))
    lake.copy(selector, "lynx")
    lake.ingest(Simulation("s003", seed=1).field(0), "lynx", replace=True)
    kinds = [event.kind for event in lake.subscribe(selector, timeout=0)]
    assert kinds == ["step", "withdrawn", "backfill"]


def test_a_snapshot_still_lacks_a_superseded_field_once_its_variable_has_gone_on(lake):
    run = Simulation("s004")
    lake.ingest([run.steps(range(12), ["2t"]), run.field(0, "msl")])
    lake.restart({"expver": "s004", "date": 19900101}, attempt=1)
    lake.ingest(Simulation("s004", seed=1).field(0), attempt=1)
    lake.ingest(run.field(9, "msl"))
    request = run.request([0], param="all")
    first = lake.download(request, partial=True)
    lake.ingest(run.field(11, "msl"))
    assert lake.download(request, partial=True, as_of=first.snapshot).missing == first.missing


def test_a_saved_step_is_whole_while_two_attempts_go_on_at_two_sites(make_cluster):
    cluster, run, stop = make_cluster(sites=("orca", "lynx")), Simulation(), threading.Event()
    cluster.links.set("orca", "lynx", delay=0.02)
    lake = cluster.connect("orca")

    def write(site, attempt, first):
        for day in range(first, first + 1000):
            if stop.is_set():
                return
            lake.ingest(run.field(day), site, attempt=attempt)

    lake.ingest(run.steps([0]), "orca")
    lake.ingest(run.steps([1]), "lynx")
    everything = run.request([0], param="2t") | {"date": "all"}
    with ThreadPoolExecutor(4) as threads:
        jobs = [
            threads.submit(write, site, 1 + n % 2, 1000 * (n + 1))
            for n, site in enumerate(["orca", "lynx"] * 2)
        ]
        try:
            answers = [lake.download(run.request([0, 1]), partial=True) for _ in range(30)]
            growing = [lake.download(everything, partial=True) for _ in range(5)]
        finally:
            stop.set()
    assert [job.result() for job in jobs] == [None] * 4
    assert {one.reason for answer in answers for one in answer.missing} == set()
    assert {one.reason for answer in growing for one in answer.missing} <= {"absent"}
    run.rerun(lake, [0], 3, "lynx")
    for answer in growing:
        again = lake.download(everything, partial=True, as_of=answer.snapshot)
        assert sorted(again.messages()) == sorted(answer.messages())
