"""The reads of a few analysts are late, and every gateway of the site sees them."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.lake import BOX, Simulation


@pytest.mark.xfail(raises=AssertionError, reason="each gateway takes them for its share of a crowd")
def test_the_late_reads_of_four_analysts_get_nothing_refused(make_cluster):
    cluster, run = make_cluster(gateways=4, settings={"silence": 120}), Simulation()
    lake, request = cluster.connect(), run.request([0], feature=BOX)
    lake.ingest(run.steps([0]))
    tokens = [lake.issue_token(f"analyst-{number}", "read")["token"] for number in range(4)]
    nodes, asked = cluster.names(role="node"), []
    with ThreadPoolExecutor(40) as threads:
        cluster.pause(*nodes)
        try:
            for token in (token for token in tokens for _ in range(4)):
                asked.append(threads.submit(lake.with_token(token).extract, request))
            for token in tokens * 6:
                time.sleep(0.18)
                asked.append(threads.submit(lake.with_token(token).extract, request))
        finally:
            cluster.resume(*nodes)
    assert not [one.exception() for one in asked if "too busy" in str(one.exception())]
