"""An event names its own fields, and has their values from wherever they are now."""

import json

import pytest

from cubelake.grib.synthetic.fields import climate_field
from tests.cluster.simulations.test_subscriptions import server_sent, short, steps
from tests.lake import BOX, Simulation, when


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def field(expver, time, param="2t", seed=0, **keys):
    return climate_field("icon", param, time, nside=8, seed=seed, keys={"expver": expver, **keys})


def test_a_moved_run_has_its_values_for_those_who_come_before_and_after(lake, shared_cluster):
    run, selector = Simulation("e201"), {"expver": "e201"}
    name = lake.ingest(run.steps(range(3))).steps[0].stream
    next(behind := lake.subscribe(name, timeout=0, feature=BOX))
    lake.copy(name, to="lynx")
    lake.withdraw(name, "moved", site="orca")
    late = list(lake.subscribe(selector, timeout=0, feature=BOX))
    for day, event in *enumerate(behind, 1), *enumerate(late):
        run.check(event.result, [day])
    plain = lake.subscribe(selector, timeout=0)
    assert [(e.kind, e.site, e.expired) for e in plain] == [("step", "lynx", False)] * 3
    sent = server_sent(shared_cluster, 3, selector=json.dumps(selector | {"feature": BOX}))
    assert all(len(event["result"]["series"]) == 2 for _, event in sent)


def test_a_subscriber_by_name_gets_every_level_of_a_step(lake):
    levels = [field("e202", when(0), "t", levelist=level) for level in (500, 850)]
    name = lake.ingest([*levels, field("e202", when(0))]).steps[0].stream
    assert [len(event.result) for event in lake.subscribe(name, timeout=0, feature=BOX)] == [3]


def test_a_correction_that_no_one_selector_fits_names_no_other_field(lake):
    keys = [("2t", {}), ("t", {"levelist": 500}), ("t", {"levelist": 850})]
    name = lake.ingest([field("e203", when(0), p, **own) for p, own in keys]).steps[0].stream
    (first,) = lake.subscribe(name, timeout=0)
    lake.ingest([field("e203", when(0), p, 1, **own) for p, own in keys[:2]], replace=True)
    events = list(lake.subscribe(name, after=first.position, timeout=0))
    named = [[(k["param"], k.get("levelist")) for k in lake.keys(e.key)] for e in events]
    assert [event.kind for event in events] == ["withdrawn"] * 2 + ["backfill"] * 2
    assert sorted(named[:2]) == sorted(named[2:]) == [[("130", "500")], [("167", None)]]
    for at, event in enumerate(events, 1):
        assert list(lake.subscribe(name, after=event.position, timeout=0)) == events[at:]


def test_steps_keep_their_times_beside_a_monthly_mean(lake):
    daily = [field("e204", when(day)) for day in (0, 1)]
    lake.ingest([*daily, field("e204", when(31), stream="clmn")], stream="e204")
    events = list(lake.subscribe("e204", timeout=0, feature=BOX))
    assert short(events[:2]) == steps([0, 1])
    assert [len(event.result) for event in events] == [1, 1, 1]


def test_a_copy_of_one_of_two_runs_under_a_name_is_not_announced(lake):
    lake.ingest([field("e205", when(0), realization=n) for n in (1, 2)], stream="e205")
    (event,) = lake.subscribe({"expver": "e205"}, timeout=0)
    lake.copy({"expver": "e205", "realization": 1}, to="lynx")
    assert not list(lake.subscribe({"expver": "e205"}, after=event.position, timeout=0))


def test_a_server_sent_event_has_its_position_as_its_id(lake, shared_cluster):
    name = lake.ingest(Simulation("e206").steps([0])).steps[0].stream
    ((sent_as, event),) = server_sent(shared_cluster, 1, stream=name)
    assert sent_as == event["position"]
