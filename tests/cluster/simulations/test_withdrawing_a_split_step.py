"""A step whose fields lie at two sites leaves answers all at once."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.lake import Simulation


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="each site withdraws its own half")
def test_no_read_has_half_of_a_step_that_is_being_withdrawn(make_cluster):
    cluster = make_cluster(sites=["kestrel", "lynx"], nodes=1, copies=1)
    lake, run, counts = cluster.connect("kestrel"), Simulation("h001"), set()
    lake.ingest(run.steps(range(4)))
    lake.ingest(Simulation("h001", seed=1).steps(range(4), ["2t"]), site="lynx", replace=True)
    cluster.links.set("kestrel", "lynx", delay=0.1)

    def read_during(withdrawal, day):
        while not withdrawal.done():
            counts.add(len(list(lake.download(run.request([day]), partial=True).messages())))

    with ThreadPoolExecutor() as pool:
        for day in range(4):
            withdrawal = pool.submit(lake.withdraw, run.request([day]), "bad")
            list(pool.map(read_during, [withdrawal] * 3, [day] * 3))
            withdrawal.result()
    assert 1 not in counts
