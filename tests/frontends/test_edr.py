"""OWSLib against the test cluster, with every document checked by covjson-pydantic."""

import io
import json
import urllib.request
from datetime import UTC

import numpy as np
import pandas
import pytest
import schemathesis
from covjson_pydantic.coverage import CoverageCollection
from owslib.ogcapi.edr import EnvironmentalDataRetrieval

from tests.frontends.holdings import (
    DAYS,
    HOURS,
    LEVELS,
    MONTHS,
    assert_exact,
    climate,
    forecast,
    values_at,
)

STEM = "d1_climate-dt_scenariomip_ssp3-7.0_g2_{}_r1_{}_0001_sfc_standard"
DAILY, HOURLY = STEM.format("icon", "clte"), STEM.format("ifs-fesom", "clte")
MONTHLY, FORECAST = STEM.format("icon", "clmn"), "od_enfo_0001_pl_pf_20200101_0000"
PARIS, LIMA = "POINT(2.35 48.86)", "POINT(-77.04 -12.05)"
ICON = [climate("icon", "2t", day) for day in DAYS]


@pytest.fixture
def edr(cluster):
    headers = {"Authorization": f"Bearer {cluster.token}"}
    return EnvironmentalDataRetrieval(cluster.url() + "/edr", headers=headers)


@pytest.fixture
def ask(edr):
    def coverages(collection, kind, **query):
        document = edr.query_data(collection, kind, **query)
        CoverageCollection.model_validate_json(json.dumps(document))
        return document["coverages"]

    return coverages


def axis(coverage, name):
    return coverage["domain"]["axes"][name]["values"]


def stamps(times):
    return [f"{when:%Y-%m-%dT%H:%M:%S}Z" for when in times]


def test_a_simulation_over_two_sites_is_one_collection(edr):
    assert {DAILY, HOURLY, MONTHLY, FORECAST} < set(edr.data())
    daily = edr.collection(DAILY)
    assert daily["extent"]["temporal"]["interval"] == [stamps([DAYS[0], DAYS[-1]])]
    assert set(daily["parameter_names"]) == {"2t", "avg_tprate"}
    assert daily["data_queries"]["radius"]["link"]["variables"]["within_units"]
    extent = edr.collection(FORECAST)["extent"]
    assert extent["vertical"]["values"] == ["500", "700", "850"]
    assert extent["custom"][0]["values"] == ["1", "2"]
    assert any("covjson" in name for name in edr.conformance()["conformsTo"])
    assert "/collections/{id}/cube" in edr.api()["paths"]


def test_position_is_longitude_first_and_exact(ask):
    [got] = ask(DAILY, "position", coords=LIMA, parameter_names=["2t"])
    [x], [y] = axis(got, "x"), axis(got, "y")
    assert abs(x + 77) < 3 and abs(y + 12) < 3 and list(got["ranges"]) == ["2t"]
    assert axis(got, "t") == stamps(DAYS)
    assert_exact(got["ranges"]["2t"]["values"], values_at(ICON, y, x))


@pytest.mark.parametrize(
    ("collection", "asked", "expected"),
    [
        (HOURLY, "1990-01-01T12:00:00Z/1990-01-02T06:00:00Z", HOURS[2:6]),
        (HOURLY, "1990-01-02T07:00:00+01:00", HOURS[5:6]),
        (HOURLY, "1990-01-02", HOURS[4:8]),
        (HOURLY, "../1990-01-01T06:00:00Z", HOURS[:2]),
        (DAILY, "1990-01-10T00:00:00Z/..", DAYS[9:]),
        (MONTHLY, "1990-01-15T00:00:00Z/1990-03-01T00:00:00Z", MONTHS[1:]),
        (MONTHLY, "1990-02-01T00:00:00Z", MONTHS[1:2]),
    ],
)
def test_datetime(ask, collection, asked, expected):
    [got] = ask(collection, "position", coords=PARIS, datetime_=asked)
    assert axis(got, "t") == stamps(expected)


def test_a_forecast_by_valid_time_and_level(ask):
    when = "2020-01-01T06:00:00Z"
    profiles = ask(FORECAST, "position", coords=PARIS, datetime_=when, z="500/850")
    for member, got in enumerate(profiles, 1):
        assert got["domain"]["domainType"] == "VerticalProfile" and axis(got, "z") == list(LEVELS)
        fields = [forecast(6, level, member) for level in LEVELS]
        assert_exact(
            got["ranges"]["t"]["values"], values_at(fields, axis(got, "y"), axis(got, "x"))
        )
    series = ask(FORECAST, "position", coords=PARIS, datetime_=f"{when}/..", z="700")
    assert [len(axis(got, "t")) for got in series] == [2, 2] and len(profiles) == 2


@pytest.mark.parametrize(
    ("kind", "query"),
    [
        ("radius", {"coords": PARIS, "within": 900}),
        ("area", {"coords": "POLYGON((-20 30,20 30,20 60,-20 60,-20 30),(-5 40,5 40,5 50,-5 40))"}),
        ("cube", {"bbox": [170, -10, -170, 10]}),
    ],
)
def test_areas(ask, kind, query):
    [got] = ask(DAILY, kind, **query)
    x, y = np.array(axis(got, "composite")).T
    assert got["ranges"]["2t"]["shape"] == [12, len(x)] and len(x) > 8
    assert (abs(x) >= 170).all() if kind == "cube" else (abs(x) <= 20).all()
    assert_exact(got["ranges"]["2t"]["values"], values_at(ICON, y, x))
    [once] = ask(DAILY, kind, datetime_=stamps(DAYS)[3], **query)
    assert list(once["domain"]["axes"]) == ["composite"]
    assert_exact(once["ranges"]["2t"]["values"], values_at(ICON[3:4], y, x))


def test_a_cube_through_levels(ask):
    got, _ = ask(FORECAST, "cube", bbox=[0, 0, 700, 40, 40, 850], datetime_="2020-01-01T12:00:00Z")
    expected = [values_at([forecast(12, int(z), 1)], y, x) for x, y, z in axis(got, "composite")]
    assert len(expected) == 50 and None in got["ranges"]["t"]["values"]
    assert_exact(got["ranges"]["t"]["values"], expected)


def test_trajectories(ask):
    flat = ask(
        DAILY, "trajectory", coords="LINESTRING(2 48,-77 -12)", datetime_="1990-01-06/1990-01-07"
    )
    for got, field in zip(flat, ICON[5:7], strict=True):
        _, x, y = zip(*axis(got, "composite"), strict=True)
        assert_exact(got["ranges"]["2t"]["values"], values_at([field], y, x))
    start = 1577836800
    line = f"LINESTRINGZM(0 0 500 {start},10 10 700 {start + 21600},-20 20 500 {start + 43200})"
    got, _ = ask(FORECAST, "trajectory", coords=line)
    assert axis(got, "composite")[2] == ["2020-01-01T12:00:00Z", -20, 20, 500]
    legs = [(0, 500, 0, 0), (6, 700, 10, 10), (12, 500, 20, -20)]
    expected = [values_at([forecast(step, z, 1)], y, x) for step, z, y, x in legs]
    assert_exact(got["ranges"]["t"]["values"], expected)
    noon = HOURS[6].replace(tzinfo=UTC).timestamp()
    [got] = ask(HOURLY, "trajectory", coords=f"LINESTRINGM(0 0 {noon:.0f},9 9 {noon + 64800:.0f})")
    assert [row[0] for row in axis(got, "composite")] == stamps([HOURS[6], HOURS[9]])


def test_the_spellings_of_qgis_and_other_formats(http, cluster):
    query = {"coords": PARIS, "within": "900000", "within-units": "m", "parameter-name": "2t"}
    query |= {"crs": "CRS84", "f": "CSV", "datetime": "1990-01-02/1990-01-03"}
    got = http.get(f"/edr/collections/{DAILY}/radius", params=query, auth=("ana", cluster.token))
    table = pandas.read_csv(io.BytesIO(got.content), float_precision="round_trip")
    cells = table[table.time == table.time[0]]
    assert_exact(table.value, values_at(ICON[1:3], cells.latitude, cells.longitude))


def test_a_long_polygon_fits_in_the_url(ask):
    angles = np.append(np.linspace(0, 6.28, 3000), 0)
    ring = ",".join(f"{10 * np.cos(a):.5f} {10 * np.sin(a):.5f}" for a in angles)
    assert len(axis(ask(DAILY, "area", coords=f"POLYGON(({ring}))")[0], "composite")) > 15


def test_incomplete_is_refused_unless_it_opts_in(http):
    path = f"/edr/collections/{DAILY}/position"
    query = {"coords": PARIS, "datetime": "1990-01-11/1990-01-14", "parameter-name": "2t"}
    refused = http.get(path, params=query)
    assert (refused.status_code, refused.json()["code"]) == (409, "incomplete")
    assert "19900113" in refused.json()["description"]
    got = http.get(path, params=query | {"partial": "true"})
    CoverageCollection.model_validate_json(got.content)
    assert got.json()["cubelake:partial"] and got.json()["cubelake:missing"][0]["count"] == 2


def test_a_step_lost_from_the_middle_of_a_day_is_missing(http, cluster):
    held = [climate("ifs-fesom", "2t", hour, expver="0002") for hour in HOURS if hour != HOURS[5]]
    cluster.connect().ingest(held)
    path = f"/edr/collections/{HOURLY.replace('0001', '0002')}/position"
    refused = http.get(path, params={"coords": PARIS, "datetime": "1990-01-01/1990-01-03"})
    assert refused.status_code == 409 and "time=0600" in refused.json()["description"]
    beside = http.get(path, params={"coords": PARIS, "datetime": "1990-01-02T12:00Z/1990-01-03"})
    assert axis(beside.json()["coverages"][0], "t") == stamps(HOURS[6:])


@pytest.mark.parametrize(
    ("kind", "query", "words"),
    [
        ("position", {}, "needs `coords`"),
        ("position", {"coords": "POINT(2"}, "not valid WKT"),
        ("position", {"coords": "POINT EMPTY"}, "finite"),
        ("position", {"coords": "POINT(2 95)"}, "95; in WKT the longitude comes first"),
        ("area", {"coords": PARIS}, "POLYGON"),
        ("position", {"coords": PARIS, "datetime": "soon"}, "ISO 8601"),
        ("position", {"coords": PARIS, "datetime": "1991-01-01/1990-01-01"}, "before it starts"),
        ("position", {"coords": PARIS, "z": "500"}, "no levels"),
        ("position", {"coords": PARIS, "crs": "EPSG:3857"}, "CRS84"),
        (
            "position",
            {"coords": PARIS, "crs": "http://www.opengis.net/def/crs/EPSG/0/4326"},
            "first",
        ),
        ("area", {"coords": "POLYGON((0 0,9 0,9 9,0 0))", "resolution-x": 5}, "own grid"),
        ("position", {"coords": PARIS, "f": "GeoTIFF"}, "CoverageJSON"),
        ("position", {"coords": PARIS, "colour": "red"}, "colour"),
        ("radius", {"coords": PARIS, "within": "nan"}, "finite"),
        ("cube", {"bbox": "1,2,3"}, "4 or 6"),
        ("trajectory", {"coords": "LINESTRINGM(0 0 1e300,1 1 0)"}, "seconds since 1970"),
    ],
)
def test_bad_queries_name_their_cause(http, kind, query, words):
    got = http.get(f"/edr/collections/{DAILY}/{kind}", params=query)
    assert got.status_code == 400 and words in got.json()["description"]


def test_an_interval_that_starts_before_a_forecast_lacks_that_part(http):
    path = f"/edr/collections/{FORECAST}/position"
    query = {"coords": PARIS, "z": 500, "datetime": "2019-12-31T12:00Z/2020-01-01T06:00Z"}
    assert http.get(path, params=query).status_code == 409
    got = http.get(path, params=query | {"partial": "true"}).json()
    assert got["cubelake:missing"][0]["count"] == 4 and len(axis(got["coverages"][0], "t")) == 2


def test_each_line_of_a_trajectory_is_a_coverage(ask):
    lines = "MULTILINESTRING((2 48,10 50,20 50),(-77 -12,-70 -20))"
    got = ask(DAILY, "trajectory", coords=lines, datetime_="1990-01-06")
    assert [len(axis(each, "composite")) for each in got] == [3, 2]
    _, x, y = zip(*axis(got[1], "composite"), strict=True)
    assert_exact(got[1]["ranges"]["2t"]["values"], values_at([ICON[5]], y, x))


def test_the_service_describes_itself_as_its_conformance_classes_say(http, cluster):
    for link in http.get("/edr").json()["links"]:
        got = http.get(link["href"].removeprefix(cluster.url()))
        assert got.ok and got.headers["Content-Type"].startswith(link["type"])
    definition = schemathesis.openapi.from_dict(http.get("/edr/api").json())
    definition.validate()
    for path in ("", "/conformance", "/api", "/collections", f"/collections/{DAILY}"):
        assert http.get(f"/edr{path}?f=json").ok
        for bad in ("colour=red", "f=xml"):
            assert http.get(f"/edr{path}?{bad}").json()["code"] == "bad_request"
    assert "position" in http.get(f"/edr/collections/{DAILY}/corridor").json()["description"]
    later = http.get("/edr/collections?datetime=2019-01-01/..&bbox=0,0,9,9").json()
    assert [each["id"] for each in later["collections"]] == [FORECAST]
    assert http.head(f"/edr/collections/{DAILY}/position?coords={PARIS}").ok


def test_a_client_that_waits_to_be_asked_for_its_password_gets_in(cluster):
    passwords = urllib.request.HTTPPasswordMgrWithDefaultRealm()
    passwords.add_password(None, cluster.url(), "ana", cluster.token)
    opener = urllib.request.build_opener(urllib.request.HTTPBasicAuthHandler(passwords))
    with opener.open(f"{cluster.url()}/edr/collections/{DAILY}") as got:
        assert json.load(got)["id"] == DAILY


def test_data_and_collections_need_a_token(http):
    assert http.get("/edr/collections/none").status_code == 404
    del http.headers["Authorization"]
    assert http.get("/edr").status_code == 200
    for path in ("", f"/{DAILY}", f"/{DAILY}/position?coords={PARIS}"):
        assert http.get(f"/edr/collections{path}").status_code == 401
