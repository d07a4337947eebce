import json
from datetime import UTC, date, datetime, time, timedelta, timezone

import numpy as np
import pytest
from msgspec.structs import replace

from cubelake.errors import BadRequest, CubelakeError, TooLarge
from cubelake.query import canonical_value, jsonable, parse_expiry, parse_request

TODAY = date(2020, 3, 1)
POINT = {"type": "timeseries", "points": [[48.8, 2.35]]}


def selector(raw):
    request = parse_request(raw, today=TODAY)
    assert parse_request(json.loads(json.dumps(jsonable(raw))), today=TODAY) == request
    return request.selector(request.parts[0])


@pytest.mark.parametrize(
    ("key", "spellings", "meaning"),
    [
        ("date", [20200131, "2020-01-31", "2020-031", "-30", date(2020, 1, 31)], "20200131"),
        ("date", [np.datetime64("2020-01-31"), datetime(2020, 1, 31), 20200131.0], "20200131"),
        ("date", [np.array(["2020-01-31"], "M8[ns]"), np.int32(20200131)], "20200131"),
        ("date", [0, "0"], "20200301"),
        ("date", ["-3/to/-1", "-1/TO/-3", slice(-3, -1)], "20200227/to/20200229"),
        ("date", ["20200110/to/20200101/by/4"], "20200102/to/20200110/by/4"),
        ("date", ["20200102/to/20200111/by/4d"], "20200102/to/20200110/by/4"),
        ("time", [6, "06", 600, "0600", "6:00", "06:00:00", time(6), "060000"], "0600"),
        ("time", ["0/to/23/by/1", "0000/to/2300/by/0100"], "0000/to/2300/by/0100"),
        ("time", ["0/to/1/by/30m", "0/to/1/by/0030"], "0000/to/0100/by/0030"),
        ("step", ["1h30m", "90m", 1.5, timedelta(minutes=90), np.timedelta64(90, "m")], "90m"),
        ("step", ["60m", 1, "1H"], "1"),
        ("step", ["0/to/6/by/3/to/24/by/6"], "0/to/6/by/3/6/to/24/by/6"),
        ("param", [167, "167.128", 167.128], "167"),
        ("param", ["228.228"], "228228"),
        ("param", ["2T/tp/2t", ["2t", "TP"], ("2t/tp",)], "2t/tp"),
        ("expver", [1, "1", "0001"], "0001"),
        ("expver", ["hZ9a"], "hZ9a"),
        ("month", ["06", 6, "June"], "6"),
        ("levelist", [850, 850.0, "0850", np.float32(850)], "850"),
        ("levelist", [np.float32(0.01), "1e-2"], "0.01"),
        ("levelist", ["1000/to/800/by/100", "1000/to/800/by/-100"], "1000/900/800"),
        ("levelist", ["1000/to/500"], "500/to/1000"),
        ("number", ["1/to/3", range(1, 4), np.arange(1, 4)], "1/2/3"),
        ("type", ["Forecast"], "fc"),
        ("experiment", ["SSP3-7.0"], "ssp3-7.0"),
        ("timespan", ["6", "6H", "360m"], "6h"),
        ("model", ["ALL", ["all"]], "all"),
    ],
)
def test_spellings(key, spellings, meaning):
    for spelling in spellings:
        assert selector({key.upper(): spelling}) == {key: meaning}


@pytest.mark.parametrize(
    "text",
    [
        'retrieve, EXPVER=1, time = 0600, # morning\n level=500 /\n 850, target="a/b.grib"',
        "# mine\nRETRIEVE,\nexpver=0001,\ntime=06:00,\nlevelist=500/850,\n",
        "expver=1 time=6 levelist='500/850'",
        '{"expver": "0001", "time": 600, "levelist": [500, 850], "expect": 2}',
        "expver: 0001\ntime: 0600\nlevelist: [500, 850]",
        "\ufeff---\nexpver: 1\ntime: 06:00\nlevelist:\n  - 500\n  - 850\n",
        "{expver: 1, time: 0600, levelist: 500/850}",
    ],
)
def test_text_forms(text):
    assert selector(text) == {"expver": "0001", "levelist": "500/850", "time": "0600"}


def test_a_feature_reads_the_same_in_every_form():
    expected = parse_request({"feature": POINT}).feature
    assert (
        parse_request("feature:\n  type: timeseries\n  points: [[48.80, 2.35]]").feature == expected
    )
    assert parse_request(f"param=2t, feature={json.dumps(POINT)}, date=0").feature == expected
    assert (
        parse_request({"feature": POINT | {"points": np.array([[48.8, 2.35]])}}).feature == expected
    )


def test_a_features_range_is_an_axis_given_once():
    feature = POINT | {"time_axis": "step", "range": {"start": 0, "end": 12, "interval": 6}}
    assert selector({"feature": feature}) == {"step": "0/to/12/by/6"}
    with pytest.raises(BadRequest, match="step is given both"):
        parse_request({"feature": feature, "step": 0})


def test_area_is_a_box_that_runs_eastwards():
    box = {"type": "boundingbox", "points": [[40, 170], [60, 190]]}
    for area in ("60/170/40/-170", "60/170/40/-530"):
        assert parse_request({"area": area}) == parse_request({"feature": box})


def test_keys_that_select_no_fields():
    request = parse_request("site=Orca/lynx, source=Run_1, format=CovJSON")
    assert (request.sites, request.streams) == (["orca", "lynx"], ["Run_1"])
    assert (request.format, request.keys) == ("covjson", {})
    assert parse_request("site=all").sites is None


def test_date_times_set_the_time():
    paris = datetime(2020, 1, 1, 0, 30, tzinfo=timezone(timedelta(hours=1)))
    assert selector({"date": paris}) == {"date": "20191231", "time": "2330"}
    hours = np.arange("2020-01-01", "2020-01-03", 12, "M8[h]")
    assert selector({"date": hours}) == {"date": "20200101/20200102", "time": "0000/1200"}
    assert selector({"date": "2020-01-01T06:00/to/2020-01-03T06:00/by/1"})["time"] == "0600"


@pytest.mark.parametrize(
    ("asked", "valid"),
    [
        (slice(datetime(2020, 1, 1, 6), datetime(2020, 1, 3, 6)), "01T06:00/to/2020-01-03T06:00"),
        (slice(datetime(2020, 1, 1, 6), datetime(2020, 1, 3)), "01T06:00/to/2020-01-03T00:00"),
        (slice(datetime(2020, 1, 1, 6), date(2020, 1, 3)), "01T06:00/to/2020-01-03"),
        ("2020-01-01T18:00/to/2020-01-02T03:00/by/6h", "01T18:00/2020-01-02T00:00"),
        ([datetime(2020, 1, 1, 18), datetime(2020, 1, 2)], "01T18:00/2020-01-02T00:00"),
    ],
)
def test_date_times_that_are_no_cross_product_are_valid_times(asked, valid):
    expected = parse_request({"valid": f"2020-01-{valid}"})
    assert (parsed := parse_request({"date": asked})) == parse_request(jsonable({"date": asked}))
    assert replace(parsed, written={}) == expected
    with pytest.raises(BadRequest, match="those of runs, or valid times"):
        parse_request({"date": asked, "step": 24})


def test_a_period_is_a_step_with_a_timespan():
    assert selector("step=18-24") == {"timespan": "6h", "step": "24"}
    assert selector("step=0-6/to/18-24/by/6") == {"timespan": "6h", "step": "6/to/24/by/6"}


@pytest.mark.parametrize(
    ("raw", "cause"),
    [
        ("date=20200231", "date=20200231.*day is out of range"),
        ("date=2019-367", "no day 367"),
        ("date=200101", "date=200101"),
        ("date=03/02/1991", "date=03/02/1991.*year-month-day"),
        ("date=yesterday", "date=yesterday"),
        ("date=20200101/to/20200201/by/0", "by/0.*cannot be 0"),
        ("date=20200101/to/20200201/by/-1", "descending"),
        ("date=20200101/to/20200201/by/6h", "whole days"),
        ("date=20200101/to", "a/to/b"),
        ("date=2020-01-01T06:00, time=12", "give it once"),
        ("time=24", "time=24"),
        ("time=0660", "time=0660"),
        ("step=24-0", "step=24-0"),
        ("step=0-24, timespan=fs", "give it once"),
        ("month=13", "month=13"),
        ("levelist=1/by/2", "`by` must follow"),
        ("model=icon/to/ifs", "only numbers"),
        ("model=icon/all", "`all` cannot"),
        ("param=, date=0", "param=.*empty"),
        ("param=2t//tp", "empty"),
        ({"param": []}, "empty"),
        ({"param": None}, "empty"),
        ({"param": True}, "param=True"),
        ({"param": object()}, "type object"),
        ("level=1, levelist=2", "levelist is given twice"),
        ('{"date": 0, "date": -1}', "date is given twice"),
        ("rotation=-40/10", "rotation=-40/10.*stored grid"),
        ("area=1/2/3", "north/west/south/east"),
        ("retrieve, param=2t\nretrieve, param=tp", "second request"),
        ("param=2t,\ndate", "line 2"),
        ("hello", "not a request"),
        ("a: [1", "not valid"),
        ("a: &x [*x]", "nested"),
        ("param: 2t\nfeature:\n  points: [[1, 2]]\n  points: [[3, 4]]", "points is given twice"),
        ('{"param": "2t", "reduce": {"area": "min", "area": "max"}}', "area is given twice"),
        ('param=2t, reduce={"area": "min", "area": "max"}', "area is given twice"),
        ("[" * 5000, "nested"),
        (["param"], "mapping or text"),
    ],
    ids=lambda value: str(value)[:30],
)
def test_bad_requests_name_the_cause(raw, cause):
    with pytest.raises(BadRequest, match=cause):
        parse_request(raw)


def test_a_century_of_hours_is_ordinary_and_stays_symbolic():
    request = parse_request("date=19000101/to/19991231/by/1, time=0/to/23/by/1, number=1/to/50")
    assert [len(axis.progressions) for axis in request.axes.values()] == [1, 1]


@pytest.mark.parametrize(
    "raw",
    [
        "number=1/to/999999999999",
        {"number": range(10**15)},
        "step=0/to/999999/by/1s",
        "date=00010101/to/99991231/by/1, time=0/to/23/by/1",
        "number=1/to/9999, levelist=1/to/9999/by/1",
        {f"k{n}": 1 for n in range(65)},
    ],
)
def test_limits(raw):
    with pytest.raises(TooLarge, match="the limit is"):
        parse_request(raw)


def test_any_text_gives_a_request_or_a_typed_error():
    random = np.random.default_rng(0)
    keys = ["date", "time", "step", "levelist", "param", "timespan", "area", "feature", "number"]
    words = [
        *"/,-:.'\"{[#\n",
        "/to/",
        "/by/",
        "0",
        "6",
        "24",
        "20200101",
        "h",
        "T",
        "all",
        "²",
        "1e9",
    ]
    for _ in range(4000):
        value = "".join(random.choice(words, random.integers(1, 7)))
        for text in (f"{random.choice(keys)}={value}", f"{random.choice(keys)}: {value}"):
            try:
                parse_request(text)
            except CubelakeError as error:
                assert error.status in (400, 413)


def test_canonical_values():
    assert canonical_value("Model", " IFS-NEMO ") == "ifs-nemo"
    assert canonical_value("date", "2020-032") == "20200201"
    assert canonical_value("realization", "01") == "1"


def test_expiry():
    now = datetime(2020, 1, 1, tzinfo=UTC).timestamp()
    for text, seconds in [("28d", 28 * 86400), ("1h30m", 5400), ("2020-01-01T02:00+01:00", 3600)]:
        assert parse_expiry(text, now) == now + seconds
    for words, short in [("90 days", "90d"), ("1 Week", "1w"), ("1 hour 30 min", "1h30m")]:
        assert parse_expiry(words, now) == parse_expiry(short, now)
    assert parse_expiry("0.5s", now) == now + 0.5
    assert parse_expiry("2020-01-02T00:00:00Z", now) == parse_expiry("2020-01-02", now)
    by_calendar = {"10y": "2030-01-01", "6 months": "2020-07-01", "1 Year 2mo 3d": "2021-03-04"}
    for lifetime, day in (by_calendar | {"1.5 years": "2021-07-01"}).items():
        assert parse_expiry(lifetime, now) == parse_expiry(day, now)
    assert parse_expiry("1mo", parse_expiry("2020-01-31", now)) == parse_expiry("2020-02-29", now)
    for text in ("28", "soon", "", "-1d", "0s", "2019-12-31", "99999999999w", "9999y", "1y6m"):
        with pytest.raises(BadRequest, match="expires="):
            parse_expiry(text, now)


def test_yaml_keeps_names_as_typed_and_writes_out_anchors_within_bounds():
    points = "  points: [&a [48.5, 2], [40, 3], *a]\n  names: [4.1, 4.10, 12E3]"
    feature = parse_request(f"param: 2t\nfeature:\n  type: timeseries\n{points}").feature
    assert feature.names == ["4.1", "4.10", "12E3"]
    assert feature.coordinates.tolist() == [[48.5, 2], [40, 3], [48.5, 2]]
    doubling = "".join(f"k{n + 1}: &k{n + 1} [*k{n}, *k{n}]\n" for n in range(40))
    with pytest.raises(TooLarge, match="anchors"):
        parse_request(f"k0: &k0 [1]\n{doubling}")
