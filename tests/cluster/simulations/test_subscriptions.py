"""A subscriber follows a simulation, whatever sites and streams hold it."""

import json
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from urllib.parse import urlencode

import pytest

import cubelake
from tests.lake import BOX, Simulation, eventually, when

MEAN = {"area": "mean"}


def short(events):
    return [(e.kind, (datetime.fromisoformat(e.key["date"]) - when(0)).days) for e in events]


def heard(lake, what, **options):
    return short(lake.subscribe(what, **{"timeout": 0} | options))


def steps(days, kind="step"):
    return [(kind, day) for day in days]


def server_sent(cluster, count, last_id=None, **query):
    headers = {"Authorization": f"Bearer {cluster.token}", "Accept": "text/event-stream"}
    headers |= {"Last-Event-ID": last_id} if last_id else {}
    url = f"{cluster.url('kestrel')}/v1/events?{urlencode(query)}"
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as stream:
        assert stream.headers["X-Accel-Buffering"] == "no"  # Otherwise nginx holds events back.
        lines = (line.decode().strip().partition(": ")[2] for line in stream if b": " in line)
        return [(next(lines), json.loads(next(lines))) for _ in range(count)]


def test_a_run_that_moves_is_heard_once_and_in_order_from_any_start(shared_cluster):
    run, kestrel, lynx = Simulation("f001"), *map(shared_cluster.connect, ("kestrel", "lynx"))
    name = kestrel.ingest(run.steps([0, 1, 4]), site="orca").steps[0].stream
    kestrel.ingest(run.steps([2, 3]), site="orca")
    live = kestrel.subscribe({"expver": "f001"}, cursor="files", timeout=30)
    before = [next(live) for _ in range(5)]
    before[-1].ack()
    threading.Timer(0.3, kestrel.ingest, [run.steps([4, 5, 6]), "lynx"]).start()
    moved = [next(live), next(live)]
    kestrel.ingest(run.steps([7]), site="orca")
    kestrel.ingest(run.steps([-1]), site="lynx")
    expected = steps([0, 1, 4]) + steps([2, 3], "backfill") + steps([5, 6, 7])
    expected.append(("backfill", -1))
    events = [*before, *moved, next(live), next(live)]
    assert short(events) == expected
    assert [event.sequence for event in events] == list(range(1, 10))
    assert heard(lynx, name) == expected
    for count, event in enumerate(events, 1):
        assert heard(lynx, {"expver": "f001"}, after=event.position) == expected[count:]
        assert heard(lynx, name, after=count) == expected[count:]
        assert heard(kestrel, name, site="lynx", after=count) == expected[count:]
    assert heard(lynx, {"expver": "f001"}, cursor="files") == expected[5:]
    events[6].ack()
    assert next(lynx.subscribe({"expver": "f001"}, cursor="files")).sequence == 8
    sent = server_sent(shared_cluster, 7, stream=name)
    assert server_sent(shared_cluster, 1, sent[-1][0], stream=name)[0][1]["sequence"] == 8


def test_a_gap_that_another_site_fills_has_one_place_for_every_subscriber(shared_cluster):
    run, lake = Simulation("f006"), shared_cluster.connect()
    name = lake.ingest(run.steps([0, 1, 3]), site="orca").steps[0].stream
    lake.ingest(run.steps([2]), site="lynx")
    assert heard(lake, name) == [*steps([0, 1, 3]), ("backfill", 2)]
    assert heard(lake, name, after=3) == [("backfill", 2)]


def test_steps_are_withdrawn_before_those_that_replace_them(shared_cluster):
    run, again, lake = Simulation("f002"), Simulation("f002", seed=1), shared_cluster.connect()
    name = lake.ingest(run.steps(range(3)), site="orca").steps[0].stream
    lake.ingest(run.steps([3]), site="kestrel")
    live = lake.subscribe(name, timeout=30)
    events = [next(live) for _ in range(4)]
    again.rerun(lake, [1, 2], 1, "lynx")
    events += [next(live) for _ in range(5)]
    lake.withdraw({"expver": "f002", "date": "19900103"}, "wrong forcing")
    lake.ingest(run.steps([2]), site="kestrel", attempt=1)
    events += [next(live) for _ in range(2)]
    expected = steps(range(4)) + steps([1, 2, 3], "withdrawn") + steps([1, 2])
    expected += [("withdrawn", 2), ("step", 2)]
    assert short(events) == heard(lake, name) == expected
    assert events[-2].reason == "wrong forcing"


def test_a_selector_narrows_the_events_and_each_carries_its_result(shared_cluster, run_cli):
    run, lake = Simulation("f003"), shared_cluster.connect()
    lake.ingest(run.steps(range(4), ["2t"]), site="orca")
    lake.ingest(run.steps([1, 2], ["msl"]), site="orca")
    assert heard(lake, {"expver": "f003", "param": "msl"}) == steps([1, 2])
    selector = {"expver": "f003", "param": "2t", "date": "19900102/to/19900103"}
    events = list(lake.subscribe(selector, timeout=0, feature=BOX, reduce=MEAN))
    assert short(events) == steps([1, 2])
    whole = lake.extract(selector, feature=BOX, reduce=MEAN).series()[0].values.tolist()
    assert [event.result.series()[0].values.tolist()[0] for event in events] == whole
    text = json.dumps(selector | {"feature": BOX, "reduce": MEAN})
    printed = run_cli("subscribe", shared_cluster, text, "--count", 2).stdout.splitlines()
    sent = [event for _, event in server_sent(shared_cluster, 2, selector=text)]
    posted = lake.call("POST", "/v1/events", {"selector": json.loads(text)})["events"]
    for told in map(json.loads, printed), sent, posted:
        assert [event["result"]["series"][0]["values"][0] for event in told] == whole
    with pytest.raises(cubelake.BadRequest, match="cannot take a period"):
        lake.subscribe(selector, feature=BOX, reduce="monthly-mean")


def test_what_matches_nothing_says_so_and_is_still_waited_for(shared_cluster):
    lake = shared_cluster.connect()
    lake.ingest(Simulation("f004").steps([0]))
    with pytest.warns(match="model is icon"), pytest.raises(cubelake.NotFound):
        heard(lake, {"model": "ikon"})
    with pytest.warns(match="no site has a simulation named 'f005'"):
        assert heard(lake, "f005") == []
    with pytest.warns(match="fits the selector") as said, ThreadPoolExecutor(1) as thread:
        waiting = thread.submit(next, lake.subscribe({"expver": "f005"}, timeout=30))
        eventually(lambda: any("fits the selector" in str(one.message) for one in said))
        lake.ingest(Simulation("f005").steps([0]), "lynx")
        position = waiting.result().position
    with pytest.raises(cubelake.BadRequest, match="whole position"):
        heard(lake, {"expver": "f005"}, after=position[:-3])


def test_a_silent_site_is_waited_for_unless_the_subscriber_names_others(make_cluster):
    cluster, run = make_cluster(sites=("orca", "lynx")), Simulation()
    lake = cluster.connect("lynx")
    name = lake.ingest(run.steps(range(2)), site="orca").steps[0].stream
    lake.ingest(run.steps([2]))
    *_, before_move, position = (event.position for event in lake.subscribe(name, timeout=0))
    lake.ingest(run.steps([5]), site="orca")
    (gateway,) = cluster.names("orca", "gateway")
    cluster.kill(gateway)
    lake.ingest(run.steps([3, 4, 6, 7]))
    events = lake.subscribe(name, after=position, timeout=0.5)
    late = [lake.subscribe(name, after=after, timeout=0) for after in (0, 2, before_move)]
    for waiting in events, *late:
        with pytest.raises(cubelake.Unavailable, match=r"orca cannot.*selector's `site`"):
            next(waiting)
    without_orca = lake.subscribe(
        {"expver": run.expver, "site": "lynx"}, None, before_move, None, 0
    )
    assert short(without_orca) == steps([2, 3, 4, 6, 7])
    lake.ingest(Simulation("0002").steps([0]), stream="local")
    with pytest.raises(cubelake.Unavailable, match=r"orca cannot.*`site=`"):
        heard(lake, "local")
    assert heard(lake, "local", site="lynx") == steps([0])
    cluster.start(gateway)
    eventually(lambda: all(link["up"] for link in lake.status()["links"]))
    assert short(events) == steps([3, 4, 5, 6, 7])
