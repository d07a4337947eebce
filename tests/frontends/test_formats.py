"""`?format=` on the native API."""

import io
import json

import numpy as np
import pandas
import pytest
import xarray
from covjson_pydantic.coverage import CoverageCollection

from cubelake.client.export.lazy_json import Chained, write_json
from tests.frontends.holdings import CLIMATE, DAYS, PARIS, assert_exact, climate, values_at

POINT = {"type": "timeseries", "points": [PARIS]}
ICON = [climate("icon", "2t", day) for day in DAYS]


def from_json(got, tmp_path):
    [series] = got.json()["series"]
    return series["values"], series["latitude"], series["longitude"]


def from_csv(got, tmp_path):
    table = pandas.read_csv(io.BytesIO(got.content), float_precision="round_trip")
    return table.value, table.latitude[0], table.longitude[0]


def from_parquet(got, tmp_path):
    table = pandas.read_parquet(io.BytesIO(got.content))
    return table.value, table.latitude[0], table.longitude[0]


def from_netcdf(got, tmp_path):
    (tmp_path / "got.nc").write_bytes(got.content)
    dataset = xarray.load_dataset(tmp_path / "got.nc")
    return dataset["2t"], dataset.latitude, dataset.longitude


def from_covjson(got, tmp_path):
    [coverage] = CoverageCollection.model_validate_json(got.content).coverages
    return (
        coverage.ranges["2t"].values,
        coverage.domain.axes.y.values,
        coverage.domain.axes.x.values,
    )


@pytest.mark.parametrize("read", [from_json, from_csv, from_parquet, from_netcdf, from_covjson])
def test_every_format_is_exact(http, read, tmp_path):
    form = read.__name__.removeprefix("from_")
    got = http.post(f"/v1/extract?format={form}", json={"request": CLIMATE | {"feature": POINT}})
    values, latitude, longitude = read(got, tmp_path)
    assert_exact(values, values_at(ICON, latitude, longitude))
    assert (got.headers["X-Fields"], got.headers["X-Partial"]) == ("12", "false")


@pytest.mark.parametrize("rest", ["format=csv&as_of=kestrel:1.1", "reduce=yearly-mean"])
def test_a_key_in_the_url_is_not_ignored(http, rest):
    got = http.post(f"/v1/extract?{rest}", json={"request": CLIMATE | {"feature": POINT}})
    assert got.status_code == 400 and "in the body" in got.json()["message"]


def test_each_statistic_of_a_reduction_is_a_parameter(http, cluster):
    request = CLIMATE | {"area": "55/-10/40/15", "reduce": "area-min/area-max"}
    got = http.post("/v1/extract?format=covjson", json={"request": request})
    [coverage] = CoverageCollection.model_validate_json(got.content).coverages
    expected = cluster.connect().extract(request).series()
    assert len(coverage.ranges) == len(expected) == 2
    for series in expected:
        assert_exact(coverage.ranges[series.name].values, series.values)


def test_text_requests_and_area(http):
    text = "retrieve, model=icon, stream=clte, param=2t, date=19900101, area=55/-10/40/15"
    got = http.post("/v1/extract?format=covjson", json={"request": text})
    assert CoverageCollection.model_validate_json(got.content).domainType == "MultiPoint"
    request = CLIMATE | {"feature": json.dumps(POINT | {"names": ["Paris"]})}
    assert http.post("/v1/extract?format=json", json={"request": request}).json()["stations"]


def test_partial_grib_is_marked_in_its_headers(http):
    query = {"request": CLIMATE | {"date": "19900111/to/19900113"}}
    refused = http.post("/v1/download?format=grib", json=query)
    assert (refused.status_code, refused.json()["missing"][0]["count"]) == (409, 1)
    got = http.post("/v1/download?format=grib", json=query | {"partial": True})
    assert got.content == b"".join(ICON[10:]) and got.headers["X-Partial"] == "true"
    assert json.loads(got.headers["X-Missing"]) == refused.json()["missing"]
    assert "partial" in got.headers["Content-Disposition"]


def test_partial_grib_points_to_missing_keys_that_fit_no_header(http):
    dates = [18000101 + 10000 * (n // 4) + 101 * (n % 4) ** 2 for n in range(700)]
    query = {"request": CLIMATE | {"date": dates}}
    refused = http.post("/v1/download?format=grib", json=query)
    got = http.post("/v1/download?format=grib", json=query | {"partial": True})
    assert json.loads(got.headers["X-Missing"]) == "too many to list"
    listed = http.get(got.headers["X-Missing-At"]).json()
    assert listed == refused.json()["missing"] and sum(one["count"] for one in listed) == 700
    assert http.get("/v1/missing?id=0").status_code == 404


@pytest.mark.parametrize("form", ["json", "csv", "netcdf", "parquet", "covjson"])
def test_a_partial_answer_of_nothing_is_still_marked(http, form):
    query = {"request": CLIMATE | {"date": "19800101", "feature": POINT}, "partial": True}
    got = http.post(f"/v1/extract?format={form}", json=query)
    assert (got.status_code, got.headers["X-Partial"], got.headers["X-Fields"]) == (
        200,
        "true",
        "0",
    )


def test_a_request_cannot_name_a_file_of_the_gateway(http, tmp_path):
    """The Python client, which workers use, would open each of these."""
    path = tmp_path / "stations.csv"
    path.write_text("name,latitude,longitude\nprivate,10,10\n")
    geojson = {"type": "Point", "coordinates": [2, 48], "points": str(path)}
    for feature in (
        str(path),
        POINT | {"points": str(path)},
        {"type": "shapefile", "file": str(path)},
        geojson,
    ):
        got = http.post("/v1/extract?format=json", json={"request": CLIMATE | {"feature": feature}})
        assert got.status_code == (200 if feature is geojson else 400)
        assert "private" not in got.text


@pytest.mark.parametrize(
    ("path", "body", "words"),
    [
        ("/v1/extract?format=grib", b"{}", "one of frames, json"),
        ("/v1/download?format=polytope", b"{}", "one of frames, grib"),
        ("/v1/extract?format=csv", b"\xff", "not the JSON expected"),
        ("/v1/extract?format=csv", b'{"request": {"param": "2t"}}', "no feature"),
    ],
)
def test_bad_requests(http, path, body, words):
    got = http.post(path, data=body)
    assert got.status_code == 400 and words in got.json()["message"]


def test_every_float64_survives_json(tmp_path):
    values = np.random.default_rng(0).integers(0, 2**64, 100_000, np.uint64).view(np.float64)
    values = np.append(values[np.isfinite(values)], [-0.0, 5e-324, np.nan])
    parts = Chained([values[:10], values[:0], values[10:]])
    write_json({"joined": parts, "lazy": iter([{"strided": values[::2]}])}, tmp_path / "a.json")
    got = json.loads((tmp_path / "a.json").read_text())
    assert got["joined"][-1] is None
    assert np.array(got["joined"][:-1]).tobytes() == values[:-1].tobytes()
    assert_exact(got["lazy"][0]["strided"], values[::2])


PLACES = {"type": "timeseries", "points": [[48.9, 2.4], [-33, 151]], "names": ["=A1", 'a,"b"']}


@pytest.mark.parametrize("more", [{}, {"reduce": "daily-mean"}])
def test_a_wide_csv_has_the_long_one_s_values_in_a_column_for_each_place(http, more):
    body = {"request": CLIMATE | {"feature": PLACES} | more}
    long, wide = (
        pandas.read_csv(
            io.BytesIO(http.post(f"/v1/extract?format={form}", json=body).content), dtype=str
        )
        for form in ("csv", "wide-csv")
    )
    assert list(wide.columns[-2:]) == ["'=A1", 'a,"b"'] and 2 * len(wide) == len(long) > 0
    for name, own in long.groupby("station"):
        assert (list(wide[name]), list(wide.time)) == (list(own.value), list(own.time))


@pytest.mark.parametrize(
    ("place", "words"),
    [
        ({"area": "55/-10/40/15"}, "needs points"),
        ({"feature": PLACES | {"names": ["time", "b"]}}, "two columns would be named 'time'"),
    ],
)
def test_a_wide_csv_needs_places_with_names_of_their_own(http, place, words):
    got = http.post("/v1/extract?format=wide-csv", json={"request": CLIMATE | place})
    assert got.status_code == 400 and words in got.json()["message"]


@pytest.mark.parametrize("form", ["csv", "netcdf"])
def test_files_are_compressed_only_for_a_caller_that_accepts_it(http, form):
    plain, packed = (
        http.post(
            f"/v1/extract?format={form}",
            json={"request": CLIMATE | {"area": "55/-10/40/15"}},
            headers={"Accept-Encoding": accepted},
        )
        for accepted in ("gzip;q=0", "deflate, gzip")
    )
    assert "Content-Encoding" not in plain.headers and packed.headers["Content-Encoding"] == "gzip"
    assert len(packed.content) == len(plain.content) == int(plain.headers["Content-Length"])
    assert form == "netcdf" or packed.content == plain.content
