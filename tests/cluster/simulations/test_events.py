"""An event names its own fields, and has their values from wherever they are now."""

import json
import re

import pytest

import cubelake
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
    lake.release(name, site="orca")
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


@pytest.fixture(scope="module")
def corrected(shared_cluster):
    """A run whose changes take 1, 2, 2 and 1 events."""
    lake = shared_cluster.connect("orca")
    keys = [("2t", {}), ("t", {"levelist": 500}), ("t", {"levelist": 850})]
    for day, seed, own in (0, 0, keys), (0, 1, keys[:2]), (1, 0, keys):
        fields = [field("e207", when(day), p, seed, **level) for p, level in own]
        lake.ingest(fields, stream="e207", replace=bool(seed))
    events = list(lake.subscribe("e207", timeout=0))
    assert [event.sequence for event in events] == [1, 2, 2, 3, 3, 4]
    return [(event.kind, event.key) for event in events]


@pytest.mark.parametrize("followed", ["e207", {"expver": "e207"}], ids=["name", "selector"])
def test_a_cursor_moves_with_each_event_of_a_change(shared_cluster, corrected, followed):
    heard = []
    for site in 3 * ["orca", "lynx"]:
        event = next(shared_cluster.connect(site).subscribe(followed, cursor="one", timeout=0))
        heard.append((event.kind, event.key))
        event.ack()
    assert heard == corrected
    assert not list(shared_cluster.connect().subscribe(followed, cursor="one", timeout=0))


def test_a_sequence_that_several_events_share_is_refused_with_the_ways_on(lake, corrected):
    def after(start):
        return [(e.kind, e.key) for e in lake.subscribe("e207", after=start, timeout=0)]

    assert (after(1), after(4)) == (corrected[1:], [])
    with pytest.raises(cubelake.BadRequest, match="2 events have the sequence 3") as refusal:
        after(3)
    assert (
        after(re.search(r"with (\S+) if you have them all", str(refusal.value))[1]) == corrected[5:]
    )


def test_a_key_names_the_same_fields_once_its_step_has_gained_others(lake):
    def save(params, members):
        for number in members:
            fields = [field("e209", when(0), param) for param in params]
            lake.ingest(fields, set={"type": "pf", "number": number})

    def named(event):
        return sorted((key["param"], key["number"]) for key in lake.keys(event.key))

    save(["2t", "msl"], [1])
    selectors = {"expver": "e209"}, {"expver": "e209", "param": "all", "number": "1/to/9"}
    events = [next(lake.subscribe(selector, timeout=0)) for selector in selectors]
    save(["10u"], [1])
    save(["2t", "msl", "10u"], [2])
    assert [*map(named, events)] == 2 * [[("151", "1"), ("167", "1")]]


def test_a_key_of_surface_fields_and_levels_is_a_request_for_just_those(lake):
    def save(*kinds):
        lake.ingest([field("e210", when(0), param, **level) for param, level in kinds])

    save(("2t", {}), ("t", {"levelist": 500}), ("t", {"levelist": 850}))
    (event,) = lake.subscribe({"expver": "e210"}, timeout=0)
    save(("msl", {}), ("t", {"levelist": 700}))
    late = next(lake.subscribe({"expver": "e210"}, timeout=0, feature=BOX))
    assert late.key == event.key and len(late.result) == 3
    result = lake.extract(event.key, feature=BOX)
    named = sorted((one.key["param"], one.key.get("levelist")) for one in result.fields())
    assert named == [("130", "500"), ("130", "850"), ("167", None)]
    profile = {"type": "verticalprofile", "points": [[50, 10]], "range": {"start": 500, "end": 700}}
    assert len(lake.extract(event.key, feature=profile)) == 2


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


def test_the_same_bytes_at_a_second_site_are_a_copy(lake):
    run = Simulation("e208")
    name = lake.ingest(run.steps(range(2))).steps[0].stream
    *_, last = lake.subscribe(name, timeout=0)
    lake.ingest(run.steps(range(3)), "lynx")
    lake.release(name, site="orca")
    assert short(lake.subscribe(name, after=last.position, timeout=0)) == steps([2])


def test_server_sent_events_have_positions_as_ids_and_resume_from_a_number(lake, shared_cluster):
    name = lake.ingest(Simulation("e206").steps(range(3))).steps[0].stream
    sent = server_sent(shared_cluster, 3, stream=name)
    assert all(sent_as == event["position"] for sent_as, event in sent)
    ((_, event),) = server_sent(shared_cluster, 1, "2", stream=name)
    assert (event["sequence"], event["key"]) == (3, sent[2][1]["key"])
