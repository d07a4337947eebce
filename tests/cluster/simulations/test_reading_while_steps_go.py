"""Sites are read a moment apart, while steps are withdrawn or expire."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from tests.lake import BOX, Simulation, eventually


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    patient = {"silence": 60, "site_deadline": 60}
    return make_module_cluster(sites=["kestrel", "orca", "lynx"], settings=patient)


def test_a_step_that_is_copied_and_expires_between_two_sites_reads_is_delivered(cluster):
    kestrel, orca, lynx = map(cluster.connect, ["kestrel", "orca", "lynx"])
    run = Simulation("gone")
    orca.ingest(run.steps([1, 2]))
    orca.ingest(run.steps([0]), expires=timedelta(seconds=20))
    oldest = run.request([0], site="orca")

    cluster.links.cut("kestrel", "orca", one_way=True)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(kestrel.download, {"expver": "gone", "param": "all", "date": "all"})
        time.sleep(1)  # Lynx has answered that it has nothing, and Orca has yet to be asked.
        lynx.copy(oldest, to="lynx", expires="1d")
        eventually(lambda: not list(orca.keys(oldest)))
        cluster.links.heal("kestrel", "orca")
        assert len(answer.result().messages()) == 6


def test_no_site_is_unreachable_while_days_are_withdrawn_at_two_sites(cluster):
    cluster.links.set("orca", "lynx", delay=0.02)
    lake, run, stop = cluster.connect("orca"), Simulation("thin", nside=2), threading.Event()
    lake.ingest(run.steps(range(400), ["2t"]))
    lake.ingest(run.steps(range(400), ["msl"]), "lynx")

    def withdraw(first):
        for day in range(first, 390, 6):
            if not stop.is_set():
                lake.withdraw(run.request([day]), "old")

    request = {"expver": "thin", "param": "all", "date": "all", "feature": BOX}
    with ThreadPoolExecutor(6) as threads:
        jobs = [threads.submit(withdraw, first) for first in range(6)]
        try:
            answers = [lake.extract(request, partial=True) for _ in range(20)]
        finally:
            stop.set()
    assert [job.result() for job in jobs] == [None] * 6
    assert "unreachable" not in {one.reason for answer in answers for one in answer.missing}
