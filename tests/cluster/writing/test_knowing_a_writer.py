"""What the lake takes for the same job, and for the same upload."""

import contextlib
import itertools

import pytest
import requests

from cubelake import Conflict
from tests import gribs
from tests.lake import Simulation


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=1, copies=1)


def test_a_replaced_job_of_101_members_is_kept_out(cluster):
    def send(lake, number, step, seed=0, **terms):
        field = gribs.message({"step": step}, seed=seed)
        return lake.ingest(field, set={"expver": "k001", "number": number}, **terms)

    old, restart, saved = cluster.connect(), cluster.connect(), None
    for number in range(101):
        send(old, number, 0)
    restart.restart({"expver": "k001", "number": 0}, attempt=1)
    with contextlib.suppress(Conflict):
        saved = send(old, 0, 6)
    assert not saved


def test_a_job_of_101_members_is_kept_out_by_a_number_that_it_used_for_another(cluster):
    def send(lake, number, step, seed=0, **terms):
        field = gribs.message({"step": step}, seed=seed)
        return lake.ingest(field, set={"expver": "k003", "number": number}, **terms)

    old, saved = cluster.connect(), None
    for number in range(100):
        send(old, number, 0)
    send(old, 100, 0, attempt=1)
    cluster.connect().restart({"expver": "k003", "number": 0}, attempt=1)
    with contextlib.suppress(Conflict):
        saved = send(old, 0, 6)
    assert not saved


def test_a_replaced_job_of_51_runs_of_two_members_is_kept_out(cluster):
    def send(lake, run, number, step, seed=0, **terms):
        field = gribs.message({"step": step}, seed=seed)
        return lake.ingest(field, set={"expver": f"m{run:03}", "number": number}, **terms)

    old, saved = cluster.connect(), None
    for run, number in itertools.product(range(51), range(2)):
        send(old, run, number, 0)
    cluster.connect().restart({"expver": "m000", "number": 0}, attempt=1)
    with contextlib.suppress(Conflict):
        saved = send(old, 0, 0, 6)
    assert not saved


def post(cluster, key, field, **terms):
    """Returns the status of the field's step, or the refusal's code."""
    (url,) = cluster.connect().sites["kestrel"]
    headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": key}
    reply = requests.post(f"{url}/v1/ingest", field, params=terms, headers=headers, timeout=30)
    return reply.json()["steps"][0]["status"] if reply.ok else reply.status_code


@pytest.mark.parametrize(
    ("expver", "terms"),
    [("k002", {}), ("k004", {"replace": "true"}), ("k005", {"part": 0, "of": 1, "attempt": 0})],
)
def test_other_bytes_under_a_withdrawn_uploads_key_are_refused(cluster, expver, terms):
    lake, fixed = cluster.connect(), Simulation(expver, seed=1)
    assert post(cluster, expver, Simulation(expver).field(0), **terms) == "saved"
    lake.withdraw({"expver": expver}, "bad")
    assert post(cluster, expver, fixed.field(0), **terms) == 409
    assert post(cluster, f"{expver} fixed", fixed.field(0), **terms) == "saved"
    fixed.check_readable(lake, [0], ["2t"])


@pytest.mark.parametrize(("expver", "terms"), [("k020", {}), ("k021", {"replace": "true"})])
def test_a_late_try_at_a_replay_undoes_no_withdrawal_or_correction(cluster, expver, terms):
    lake, run, fixed = cluster.connect(), Simulation(expver), Simulation(expver, seed=1)
    lake.ingest(run.field(0), "kestrel")
    assert post(cluster, expver, run.field(0), **terms) == "replayed"
    if terms:
        lake.ingest(fixed.field(0), replace=True)
    else:
        lake.withdraw({"expver": expver}, "bad")
    assert post(cluster, expver, run.field(0), **terms) == "expired"
    got = lake.download(run.request([0], ["2t"]), partial=True)
    assert list(got.messages()) == [fixed.field(0)] * bool(terms)


def test_another_variable_under_an_earlier_uploads_key_is_refused(cluster):
    run = Simulation("k006")
    cluster.connect().ingest(run.steps([0]))
    assert post(cluster, "the second day", run.field(1, "2t")) == "saved"
    assert post(cluster, "the second day", run.field(1, "msl")) == 409


def test_a_correction_under_the_first_uploads_key_can_be_sent_again(cluster):
    fixed = Simulation("k007", seed=1)
    assert post(cluster, "k007", Simulation("k007").field(0)) == "saved"
    for status in "saved", "replayed":
        assert post(cluster, "k007", fixed.field(0), replace="true") == status
    fixed.check_readable(cluster.connect(), [0], ["2t"])
