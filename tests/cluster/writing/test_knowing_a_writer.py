"""What the lake takes for the same job, and for the same upload."""

import contextlib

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
    send(restart, 0, 0, seed=1, attempt=1, supersede=True)
    with contextlib.suppress(Conflict):
        saved = send(old, 0, 6)
    assert not saved


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hidden field is not compared")
def test_other_bytes_under_a_withdrawn_uploads_key_are_not_replayed(cluster):
    def post(seed):
        headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": "january.grib2"}
        field = Simulation("k002", seed=seed).field(0)
        return requests.post(f"{url}/v1/ingest", field, headers=headers, timeout=30)

    lake = cluster.connect()
    (url,) = lake.sites["kestrel"]
    post(0).raise_for_status()
    lake.withdraw({"expver": "k002"}, "bad")
    reply = post(1)
    assert not reply.ok or reply.json()["steps"][0]["status"] == "saved"
