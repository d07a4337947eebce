"""Some analysts' reads are late, at a site of several gateways."""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.lake import BOX, Simulation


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


def test_a_crowd_is_refused_though_no_gateway_sees_all_of_it(make_cluster, ask):
    """Each gateway is asked by three analysts, and sees a few more that it stands in for."""
    cluster, run = make_cluster(gateways=4, settings={"silence": 120}), Simulation()
    lake, order = cluster.connect(), {"request": run.request([0], feature=BOX)}
    lake.ingest(run.steps([0]))
    tokens = [lake.issue_token(f"analyst-{number}", "read")["token"] for number in range(12)]
    nodes, gateways, asked = cluster.names(role="node"), cluster.names(role="gateway"), []
    with ThreadPoolExecutor(60) as threads:
        cluster.pause(*nodes)
        try:
            for token, gateway in zip(tokens * 5, gateways * 15, strict=True):
                if not any(one.done() for one in asked):
                    call = cluster, gateway, "POST", "/v1/extract", order, token
                    asked.append(threads.submit(ask, *call))
                    time.sleep(0.25)
        finally:
            cluster.resume(*nodes)
    answers = [one.result() for one in asked]
    assert {one.status for one in answers} == {200, 429}
    assert any(b"the nodes of kestrel are too busy" in one.content for one in answers)
    run.check_readable(lake, [0])
