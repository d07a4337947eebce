"""A selector that fits hundreds of runs, whose positions are written in links."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor

from cubelake.grib.synthetic.fields import climate_field
from cubelake.protocol.positions import LINK
from tests.cluster.simulations.test_subscriptions import server_sent
from tests.lake import when

RUNS, SELECTOR = [f"{n * 40503 % 65536:04x}" for n in range(1, 201)], {"param": "2t"}


def fields(runs, day):
    one = climate_field("icon", "2t", when(day), nside=1, keys={"expver": "zzzz"})
    return [one.replace(b"zzzz", run.encode()) for run in runs]


def runs_of(events):
    return [event.key["expver"] for event in events]


def test_positions_and_cursors_resume_among_many_runs(make_cluster):
    cluster = make_cluster(sites=["kestrel", "lynx"], gateways=1)
    lake = cluster.connect("kestrel")
    lake.ingest(fields(RUNS[::2], 0), site="kestrel")
    lake.ingest(fields(RUNS[1::2], 0), site="lynx")
    heard, events = [], lake.subscribe(SELECTOR, cursor="mine", timeout=0)
    while len(heard) < 150 or heard[-1].position.count(LINK) < 2:
        heard.append(next(events))
    for event in heard[-3:]:
        event.ack()
    rest = sorted({*RUNS} - {*runs_of(heard)})
    assert len(rest) == len(RUNS) - len(heard)
    for start in {"cursor": "mine"}, {"after": heard[-1].position}:
        assert sorted(runs_of(lake.subscribe(SELECTOR, timeout=0, **start))) == rest

    sent = [event for _, event in server_sent(cluster, len(RUNS), selector=json.dumps(SELECTOR))]
    at = max(at for at, event in enumerate(sent[:-1]) if LINK in event["position"])
    resumed = runs_of(lake.subscribe(SELECTOR, after=sent[at]["position"], timeout=0))
    assert sorted(resumed) == sorted(event["key"]["expver"] for event in sent[at + 1 :])

    live = lake.subscribe(SELECTOR, after=sent[-1]["position"], timeout=60)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(runs_of, itertools.islice(live, 2))
        lake.copy({"expver": RUNS[2]}, to="lynx")
        lake.ingest(fields([RUNS[4], "r999"], 1), site="lynx")
        assert sorted(waiting.result()) == [RUNS[4], "r999"]
