"""The real polytope-client and earthkit-data, always pointed at the test cluster."""

import json
import time

import numpy as np
import pytest
import requests

from tests import gribs
from tests.frontends import holdings
from tests.frontends.holdings import (
    CLIMATE,
    DAYS,
    FORECAST,
    LEVELS,
    LIMA,
    MEMBERS,
    PARIS,
    STEPS,
    assert_exact,
    climate,
    forecast,
    values_at,
)

SERIES = {"type": "timeseries", "points": [PARIS], "time_axis": "date"}
ICON = [climate("icon", "2t", day) for day in DAYS]


@pytest.fixture
def connect(address, tmp_path, monkeypatch):
    from polytope.api import Client, helpers

    def never(seconds):
        raise AssertionError("the client hid an answer, and would have tried again")

    monkeypatch.setattr(helpers, "time", type("Clock", (), {"sleep": staticmethod(never)}))
    return lambda **changes: Client(config_path=tmp_path, **address | changes)


def refusal(call, *arguments, **options):
    from polytope.api.helpers import HTTPResponseError

    with pytest.raises(HTTPResponseError) as caught:
        call(*arguments, **options)
    return str(caught.value)


def test_a_climate_series_over_two_sites_is_exact(earthkit):
    got = earthkit(CLIMATE | {"param": "2t/avg_tprate", "feature": SERIES}).to_xarray()
    assert_exact(got["2t"], values_at(ICON, got.latitude, got.longitude))
    rain = [climate("icon", "avg_tprate", day) for day in DAYS]
    assert_exact(got["avg_tprate"], values_at(rain, got.latitude, got.longitude))
    assert list(got.t.values) == list(np.array(DAYS, "M8[ns]"))
    assert (got.attrs["model"], got["2t"].attrs["units"]) == ("icon", "K")


def test_points_come_in_the_order_asked(earthkit):
    feature = {"type": "position", "points": [PARIS, LIMA]}
    got = earthkit(CLIMATE | {"feature": feature}).to_xarray()
    assert [
        abs(each.latitude.item() - at[0]) < 3 for each, at in zip(got, [PARIS, LIMA], strict=True)
    ] == [True] * 2
    for each in got:
        assert_exact(each["2t"], values_at(ICON, each.latitude, each.longitude))


def test_models_become_variables_and_do_not_overwrite_each_other(earthkit):
    got = earthkit(CLIMATE | {"model": ["icon", "ifs-nemo"], "feature": SERIES}).to_xarray()
    for model in ("icon", "ifs-nemo"):
        fields = [climate(model, "2t", day) for day in DAYS]
        assert_exact(got[f"2t_{model}"], values_at(fields, got.latitude, got.longitude))


def test_monthly_means(earthkit):
    request = {"stream": "clmn", "param": "avg_2t", "year": 1990, "month": [1, 2, 3]}
    got = earthkit(request | {"feature": SERIES | {"time_axis": "month"}}).to_xarray()
    fields = [climate("icon", "avg_2t", month, stream="clmn") for month in holdings.MONTHS]
    assert got["avg_2t"].dims == ("t",)
    assert_exact(got["avg_2t"], values_at(fields, got.latitude, got.longitude))


def test_an_ensemble_forecast_by_a_range_of_steps(earthkit):
    feature = SERIES | {"time_axis": "step", "range": {"start": 0, "end": 12}}
    got = earthkit(FORECAST | {"levelist": 500, "feature": feature}).to_xarray()
    assert got.levelist.item() == 500
    for member in MEMBERS:
        fields = [forecast(step, 500, member) for step in STEPS]
        assert_exact(got["T"].sel(number=member), values_at(fields, got.latitude, got.longitude))


def test_a_vertical_profile(earthkit):
    feature = {"type": "verticalprofile", "points": [PARIS], "range": {"start": 0, "end": 1000}}
    got = earthkit(FORECAST | {"step": "6/12", "feature": feature}).to_xarray()
    assert got.levelist.values.tolist() == list(LEVELS)
    for step in (6, 12):
        fields = [forecast(step, level, 2) for level in LEVELS]
        expected = values_at(fields, got.latitude, got.longitude)
        assert_exact(got["t"].sel(number=2, time=step), expected)


@pytest.mark.parametrize(
    "feature",
    [
        {"type": "boundingbox", "points": [[40, -10], [55, 15]]},
        {"type": "polygon", "shape": [[40, -10], [55, -10], [55, 15], [40, -10]]},
        {"type": "circle", "center": [PARIS], "radius": 8},
        {"type": "frame", "outer_box": [[30, -20], [60, 20]], "inner_box": [[40, -5], [50, 5]]},
    ],
    ids=lambda feature: feature["type"],
)
def test_areas(earthkit, cluster, feature):
    got = earthkit(CLIMATE | {"feature": feature}).to_xarray()
    [native] = cluster.connect().extract(CLIMATE | {"feature": feature}).series()
    assert got["2t"].shape == (len(DAYS), 1, 1, len(native.latitude))
    assert_exact(got["2t"], values_at(ICON, got.latitude, got.longitude))


def test_a_box_through_levels_with_missing_cells(earthkit):
    box = {"type": "boundingbox", "points": [[0, 0, 700], [40, 40, 850]]}
    box["axes"] = ["latitude", "longitude", "levelist"]
    got = earthkit(FORECAST | {"step": "0/6", "feature": box}).to_xarray()
    for level in (700, 850):
        own = got.isel(points=(got.levelist == level).values).sel(number=1, steps=6)
        expected = values_at([forecast(6, level, 1)], own.latitude, own.longitude)
        assert expected.size == 25 and np.isnan(expected).any() == (level == 850)
        assert_exact(own["t"], expected)


def test_a_trajectory_on_the_map(earthkit):
    path = {"type": "trajectory", "points": [PARIS, LIMA], "inflation": 3}
    got = earthkit(CLIMATE | {"date": "19900107", "feature": path}).to_xarray()
    assert got.sizes["points"] > 20
    assert_exact(got["2t"], values_at(ICON[6:7], got.latitude, got.longitude))


def test_a_trajectory_through_levels_and_steps(earthkit):
    path = {"type": "trajectory", "points": [[0, 0, 500, 0], [40, 40, 700, 12]]}
    path |= {"inflation": [6, 6, 60, 2], "inflate": "box"}
    got = earthkit(FORECAST | {"number": 1, "feature": path}).to_xarray().squeeze()
    places = list(
        zip(*(got[k].values for k in ("time", "levelist", "latitude", "longitude")), strict=True)
    )
    assert (0, 500, 0, 0) in places
    assert (12, 700, 40, 40) in places and (0, 700, 40, 40) not in places
    expected = [values_at([forecast(int(s), int(z), 1)], y, x) for s, z, y, x in places]
    assert_exact(got["t"], expected)


@pytest.mark.parametrize("stream", [False, True])
def test_whole_fields_through_earthkit(earthkit, stream):
    fields = earthkit(CLIMATE, stream).to_fieldlist()
    assert [field.message() for field in fields] == ICON


def test_mars_text_and_a_list_of_requests_fill_one_file(connect, tmp_path):
    texts = [f"retrieve, model=ICON, stream=clte, param=2t, date=1990-01-0{n}" for n in (2, 8)]
    connect().retrieve("ecmwf-mars", texts, str(tmp_path / "two.grib"))
    assert (tmp_path / "two.grib").read_bytes() == ICON[1] + ICON[7]


def test_an_incomplete_answer_is_refused_with_its_keys_unless_it_opts_in(connect, earthkit):
    request = CLIMATE | {"date": "19900101/to/19900114", "feature": SERIES}
    shown = refusal(connect().retrieve, "destination-earth", request, pointer=True)
    assert "absent" in shown and "19900113" in shown and '"partial": True' in shown
    got = earthkit(request | {"partial": True}).to_xarray()
    assert got.attrs["partial"] == "true" and got.sizes["t"] == 12
    assert json.loads(got.attrs["missing"])[0]["count"] == 2
    nothing = request | {"date": "19800101", "partial": True}
    assert "nothing at all" in refusal(connect().retrieve, "x", nothing, pointer=True)


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"model": None}, "ambiguous"),
        ({"modle": "icon"}, "modle"),
        ({"rotation": "-40/10"}, "stored grid"),
        ({"area": "50/0/40/10"}, "add a `grid`"),
        ({"feature": SERIES, "format": "netcdf"}, "covjson"),
        ({"partial": "perhaps"}, "true or false"),
    ],
)
def test_refusals_are_shown_at_once(connect, changes, words):
    request = {k: v for k, v in (CLIMATE | changes).items() if v is not None}
    assert words in refusal(connect().retrieve, "destination-earth", request, pointer=True)


def test_tokens(connect, cluster):
    assert "cubelake" in connect(user_email="ana@example.org").list_collections()
    assert "malformed" in refusal(connect(user_key="dummy").list_collections)
    brief = cluster.connect().issue_token("brief", "read", lifetime="1s")
    time.sleep(max(0, brief["expires"] - time.time()) + 0.2)
    assert "has expired" in refusal(connect(user_key=brief["token"]).list_collections)


def test_list_describe_and_revoke_see_only_ones_own(connect, cluster, tmp_path):
    ana, bob = (
        connect(user_key=cluster.connect().issue_token(name, "read")["token"])
        for name in ("ana", "bob")
    )
    [pending] = ana.retrieve("ecmwf-mars", CLIMATE, str(tmp_path / "a.grib"), asynchronous=True)
    ana.retrieve("destination-earth", CLIMATE, pointer=True)
    pending.download()
    assert (tmp_path / "a.grib").read_bytes() == b"".join(ICON)
    first, second = ana.list_requests()
    assert ana.list_requests("ecmwf-mars") == [first] and bob.list_requests() == []
    assert ana.describe_request(first)["status"] == "processed"
    assert "no such request" in refusal(bob.revoke, first)
    assert "no such request" in refusal(bob.download, first, pointer=True)
    ana.revoke(first)
    assert ana.list_requests() == [second]
    ana.revoke("all")
    assert "no such request" in refusal(ana.download, second, pointer=True)


def test_the_result_url_is_repeatable_and_ends_with_the_token(connect, cluster):
    lake = cluster.connect()
    token = lake.issue_token("cleo", "read")
    [pointer] = connect(user_key=token["token"]).retrieve("x", CLIMATE, pointer=True)
    url = pointer["location"]
    assert url.startswith(cluster.url()) and token["token"] not in url
    assert requests.head(url).headers["Content-Length"] == str(sum(map(len, ICON)))
    assert requests.get(url).content == requests.get(url).content == b"".join(ICON)
    assert requests.get(url[:-2]).status_code == requests.get(url + "é").status_code == 404
    lake.revoke(id=token["id"])
    assert requests.get(url).status_code == 401
    assert url.partition("key=")[2] not in cluster.processes.log("kestrel-gateway-1").read_text()


def test_ping_and_other_verbs(connect, http):
    connect().ping()
    sent = http.post("/api/v1/requests/x", json={"verb": "archive", "request": ""})
    polled = http.get(sent.headers["Location"].removeprefix(http.root))
    assert (polled.status_code, polled.json()["error"]) == (400, "bad_request")


def test_each_dataset_has_its_own_points_label(earthkit):
    places = {"Paris": PARIS, "Lima": LIMA, "Paris again": PARIS}
    feature = SERIES | {"points": list(places.values()), "labels": list(places)}
    datasets = earthkit(CLIMATE | {"model": "icon", "param": "2t", "feature": feature}).to_xarray()
    assert [own.attrs["label"] for own in datasets] == list(places)
    assert [own.latitude.item() > 0 for own in datasets] == [True, False, True]
    for own in datasets:
        assert_exact(own["2t"].values, values_at(ICON, own.latitude.item(), own.longitude.item()))


def test_no_profile_has_another_points_label(earthkit):
    feature = {"type": "verticalprofile", "points": [PARIS, LIMA], "labels": ["Paris", "Lima"]}
    request = FORECAST | {"levtype": "pl", "levelist": "all", "param": "t", "feature": feature}
    datasets = earthkit(request | {"number": 1, "step": 0}).to_xarray()
    assert [own.attrs.get("label") for own in datasets] == [None, None]


def test_each_run_has_its_own_valid_times(earthkit, cluster):
    runs = [(day, step) for day in (1, 2) for step in (0, 6, 24)]
    keys = [{"expver": "runs", "dataDate": 20200100 + day, "step": step} for day, step in runs]
    cluster.connect().ingest(
        [gribs.message(own, values=[n] * 684, grid="global_ll") for n, own in enumerate(keys)]
    )
    request = {"expver": "runs", "date": "20200101/20200102", "step": "0/6/24", "feature": SERIES}
    [values] = earthkit(request).to_xarray().values()
    rows = values.to_dataframe("n").reset_index().dropna().sort_values("n")
    assert [int(own[8:10]) for own in rows.datetime] == [day for day, _ in runs]
    assert [(own.day, own.hour) for own in rows.t] == [(d + s // 24, s % 24) for d, s in runs]


def test_a_series_of_many_runs_grows_only_with_their_number(earthkit, cluster):
    days = np.datetime64("2020-01-01") + np.arange(100)
    keys = [
        {"expver": "many", "dataDate": int(str(day).replace("-", "")), "step": step}
        for day in days
        for step in (0, 6)
    ]
    cluster.connect().ingest(
        [gribs.message(own, values=[n] * 684, grid="global_ll") for n, own in enumerate(keys)]
    )
    runs = earthkit({"expver": "many", "date": "all", "step": "0/6", "feature": SERIES}).to_xarray()
    assert [values.values.tolist() for run in runs for values in run.values()] == [
        [2 * n, 2 * n + 1] for n in range(100)
    ]
    assert [run.t.values[1] for run in runs] == list(days + np.timedelta64(6, "h"))


def test_a_ring_closed_by_its_own_first_vertex_and_a_resumed_download(connect, tmp_path):
    ring = [[20, 0], [20, 60], [60, 60], [60, 0]]
    request = CLIMATE | {"model": "icon", "param": "2t"}
    request["feature"] = {"type": "polygon", "shape": [*ring, ring[0]]}
    [pointer] = connect().retrieve("any", request, pointer=True)
    with requests.Session() as session:
        session.trust_env = False
        whole = session.get(pointer["location"]).content
        rest = session.get(pointer["location"], headers={"Range": "bytes=100-"})
        past = session.get(pointer["location"], headers={"Range": f"bytes={len(whole)}-"})
    assert len(json.loads(whole)["coverages"]) == len(DAYS)
    assert (rest.status_code, rest.content, past.status_code) == (206, whole[100:], 416)
