"""An event's result is what an extraction of its step gives, from the sites that are followed."""

import pytest

import cubelake
from tests.cluster.simulations.test_events import field
from tests.lake import BOX, Simulation, when

POINT = {"type": "timeseries", "points": [[50, 10]]}
AXES = ["latitude", "longitude", "levelist"]
THROUGH_LEVELS = [
    {"type": "verticalprofile", "points": [[50, 10]], "range": {"start": 500, "end": 850}},
    {"type": "boundingbox", "points": [[60, 0, 500], [30, 40, 700]], "axes": AXES},
    {"type": "trajectory", "points": [[50, 10, 500], [40, 20, 850]], "axes": AXES, "inflation": 9},
]


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def values(result):
    return sorted(series.values.tobytes() for series in result.series())


def told(lake, selector, **extraction):
    """The events that are not withdrawals. Over HTTP, they must be the same."""
    events = list(lake.subscribe(selector, timeout=0, **extraction))
    posted = lake.call("POST", "/v1/events", {"selector": selector | extraction})["events"]
    assert [(e["expired"], e["result"] and len(e["result"]["series"])) for e in posted] == [
        (e.expired, e.result and len(e.result.series())) for e in events
    ]
    return [event for event in events if event.kind != "withdrawn"]


@pytest.fixture(scope="module")
def levels(shared_cluster):
    """One level is corrected at another site. The next step has only 1000 hPa."""
    lake = shared_cluster.connect("orca")
    lake.ingest([field("r301", when(0), "t", levelist=n) for n in (500, 700, 850)], stream="r301")
    lake.ingest(field("r301", when(0), "t", 1, levelist=700), "lynx", stream="r301", replace=True)
    lake.ingest(field("r301", when(1), "t", levelist=1000), stream="r301")
    return {"expver": "r301"}


@pytest.mark.parametrize("feature", THROUGH_LEVELS, ids=lambda feature: feature["type"])
def test_a_feature_gives_its_own_levels(lake, levels, feature):
    whole = values(lake.extract(levels | {"param": "t", "date": when(0)}, feature=feature))
    by_name = [
        e for e in lake.subscribe("r301", timeout=0, feature=feature) if e.kind != "withdrawn"
    ]
    for events in by_name, told(lake, levels, feature=feature):
        assert [e.result and values(e.result) for e in events] == [whole, whole, None]
        assert not any(event.expired for event in events)


def test_a_feature_that_no_step_can_give_is_refused_at_once(lake, levels):
    with pytest.raises(cubelake.BadRequest, match="both in the selector and in the feature"):
        lake.subscribe(levels | {"levelist": 500}, feature=THROUGH_LEVELS[0])
    with pytest.raises(cubelake.BadRequest, match="cannot have a range of step"):
        lake.subscribe(
            levels, feature=POINT | {"time_axis": "step", "range": {"start": 0, "end": 6}}
        )


@pytest.mark.parametrize(("expver", "key"), [("r302", "number"), ("r303", "realization")])
def test_a_statistic_is_over_all_members_or_is_partial(lake, expver, key):
    def save(site, *members):
        for n in members:
            keys = {"number": n, "type": "pf" if n else "cf"} if key == "number" else {key: n}
            lake.ingest(field(expver, when(0), seed=n), site, set=keys)

    def results(members):
        return [e.result for e in told(lake, selector | {key: members}, **extraction)]

    selector, extraction = {"expver": expver}, {"feature": POINT, "reduce": {key: "mean"}}
    save("orca", 0, 1)
    assert {result.partial for result in results("0/1/2")} == {True}
    save("lynx", 2)
    request = selector | {"param": "2t", key: "all", "type": "all", "date": when(0)}
    whole = values(lake.extract(request, **extraction))
    for members in "0/1/2", "all":
        assert {(values(one) == whole, one.partial) for one in results(members)} == {(True, False)}


def test_a_mean_over_all_members_is_marked_until_they_are_declared(lake):
    def result():
        body = {"selector": selector | extraction}
        posted = lake.call("POST", "/v1/events", body)["events"][0]["result"]
        own = next(lake.subscribe(selector, timeout=0, **extraction)).result
        assert ("number" in posted.get("inferred", ())) == ("number" in own.inferred)
        return "number" in own.inferred, own.partial

    selector, extraction = {"expver": "r306"}, {"feature": POINT, "reduce": "ensemble-mean"}
    for number in 1, 2:
        lake.ingest(field("r306", when(0), seed=number), set={"type": "pf", "number": number})
    assert result() == (True, False)
    lake.declare(selector, "every=1d, number=1/to/3")
    assert result() == (False, True)


def test_a_wind_speed_takes_the_other_component_from_where_it_is(lake):
    lake.ingest([field("r304", when(0), param) for param in ("10u", "10v")])
    lake.ingest(field("r304", when(0), "10u", 1), "lynx", replace=True)
    selector, extraction = {"expver": "r304"}, {"feature": POINT, "reduce": "wind-speed"}
    whole = values(lake.extract(selector | {"param": "10u/10v", "date": when(0)}, **extraction))
    assert [values(e.result) for e in told(lake, selector, **extraction)] == [whole, whole]


def test_a_step_of_which_part_moved_while_its_event_waited_is_whole(lake):
    run = Simulation("r305")
    lake.ingest(run.steps(range(2)))
    next(events := lake.subscribe({"expver": "r305"}, timeout=0, feature=BOX))
    lake.copy(part := {"expver": "r305", "param": "2t"}, to="lynx")
    lake.release(part, site="orca")
    (event,) = events
    run.check(event.result, [1])


def test_a_step_that_has_gone_does_not_wait_for_a_site_that_was_left_out(make_cluster):
    cluster = make_cluster(sites=("orca", "lynx"))
    lake = cluster.connect("lynx")
    lake.ingest(Simulation("r306").steps(range(3)))
    options = {"timeout": 0, "feature": BOX}
    both = (
        lake.subscribe({"expver": "r306", "site": "lynx"}, **options),
        lake.subscribe({"expver": "r306"}, "lynx", **options),
    )
    assert all(next(events).result for events in both)
    lake.withdraw({"expver": "r306", "date": when(1)}, "wrong")
    cluster.kill(*cluster.names("orca", "gateway"))
    for events in both:
        assert [(e.kind, e.expired, bool(e.result)) for e in events] == [
            ("step", True, False),
            ("step", False, True),
            ("withdrawn", True, False),
        ]


@pytest.mark.parametrize(
    ("expver", "reduce", "fields"),
    [
        ("r310", "wind-speed", [("2t", {}), ("10u", {}), ("10v", {})]),
        ("r311", "ensemble-mean", [("2t", {"type": "cf"}), ("2t", {"type": "pf", "number": 1})]),
    ],
)
def test_a_subscriber_outlasts_a_step_with_too_few_fields_to_combine(lake, expver, reduce, fields):
    for count, (param, keys) in enumerate(fields, 1):
        lake.ingest(field(expver, when(0), param), set=keys)
        events = told(lake, {"expver": expver}, feature=POINT, reduce=reduce)
        assert len(events) == count and not any(event.expired for event in events)
        assert bool(events[-1].result) == (count == len(fields))


@pytest.mark.parametrize("params", ["10u", "2t/msl", "10u/166/u"])
def test_a_selector_that_can_never_give_a_wind_speed_is_refused_at_once(lake, params):
    with pytest.raises(cubelake.BadRequest, match="needs both components"):
        lake.subscribe({"param": params}, feature=POINT, reduce="wind-speed")
    lake.subscribe({"param": "2t/10U/166"}, feature=POINT, reduce="wind-speed")
