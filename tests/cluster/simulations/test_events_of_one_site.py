"""Events of one site, as a user meets it on real processes."""

import itertools

import numpy as np

from cubelake.gateway.subscriptions.sources import merged_as
from tests.as_a_user import day, grib, lake


def test_an_event_s_result_is_on_the_selector_s_grid():
    selector = {"expver": "0001", "param": 167, "area": "50/0/40/10"} | {"grid": "5/5"}
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(0))])
        [wanted] = client.extract(selector | {"date": day(0)}).series()
        events = list(client.subscribe(selector, timeout=0))
    [got] = events[0].result.series()
    assert np.array_equal(got.values, wanted.values), (
        f"the event has {got.values.size} values (interpolation {got.interpolation}), and"
        f" `extract` {wanted.values.size} ({wanted.interpolation})"
    )


def test_a_withdrawal_is_told_before_its_replacement():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        entry, run = (cluster.connect(), {"class": "od"})
        entry.ingest(grib(day(0), cls="od"), stream="daily")
        entry.ingest(grib(day(0), cls="od", seed=1), stream=None, replace=True)
        position = [event.position for event in entry.subscribe(run, timeout=0)][-1]
        entry.ingest((last := grib(day(0), cls="od", seed=2)), stream="daily", replace=True)
        assert entry.download(run).messages() == [last]
        kinds = [event.kind for event in entry.subscribe(run, after=position, timeout=1)]
    assert len(kinds) == 2 and kinds[0] == "withdrawn", f"the second correction is told as {kinds}"


def test_forecasts_are_told_in_the_order_of_their_starts():
    STEPS = 60
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        entry = cluster.connect()
        for i in range(20):
            entry.ingest([grib(day(i), 0, step, cls="od") for step in range(STEPS)])
        heard = [
            (int(event.key["date"]), int(event.key["step"]))
            for event in entry.subscribe({"class": "od"}, timeout=1)
        ]
    assert len(heard) == 20 * STEPS
    backwards = [pair for pair in itertools.pairwise(heard) if pair[1] < pair[0]]
    assert not backwards, (
        f"pairs of events, as date and step, that go back in the site's order: {backwards[:3]}"
    )


def test_only_a_name_that_ends_with_a_start_is_followed_apart_from_its_run():
    assert merged_as("od_oper_second", ["od_oper"]) == ["od_oper"]
    assert merged_as("od_oper_20000101-0000.side1", ["od_oper"]) == ["od_oper_20000101-0000"]
