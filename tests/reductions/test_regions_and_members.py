"""Results by polygon, under masks, over members and models, and in local time, on a cluster."""

import json
import pickle
from datetime import datetime, timedelta
from urllib.request import Request, urlopen

import numpy as np
import pandas as pd
import pytest
import shapely
import xarray as xr

import cubelake
from tests import gribs
from tests.client.test_netcdf import complaints
from tests.reductions.definition import DEFINED, check, statistic

SHAPES = {
    "Großes Becken": shapely.box(-22, 31, 43, 67),
    "=tiny": shapely.box(11, 42, 12, 43),
    "islands": shapely.box(100, -12, 117, 3) | shapely.box(171, -40, 188, -22),
}
BASINS = {
    "type": "FeatureCollection",
    "features": [
        {"type": "Feature", "geometry": shape.__geo_interface__, "properties": {"name": name}}
        for name, shape in SHAPES.items()
    ],
}
BOX = {"type": "boundingbox", "points": [[-35, -45], [75, 65]]}
POINTS = {"type": "timeseries", "points": [[10, 20], [-50, 3], [10, 20]]}
SITES = ("orca", "lynx", "kestrel")


def field(hours, keys=(), seed=0, grid="global_ll", gaps=slice(0)):
    when = datetime(2019, 12, 1) + timedelta(hours=hours)
    values = np.random.default_rng([hours, seed]).normal(280, 10, 684 if "ll" in grid else 768)
    values[gaps] = np.nan
    dated = {"dataDate": int(f"{when:%Y%m%d}"), "dataTime": when.hour * 100}
    return gribs.message(dated | dict(keys), grid=grid, values=values)


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


@pytest.fixture(scope="module")
def days(lake):
    """Two years and a month of daily fields, whose north is missing."""
    for site, own in zip(SITES, np.array_split(np.arange(762), 3), strict=True):
        fields = [field(24 * int(day), gaps=slice(0, 144)) for day in own]
        lake.ingest(fields, site, stream="two-years", set={"case": "two-years"})
    return {"case": "two-years", "date": "20191201/to/20211231"}


@pytest.fixture(scope="module")
def ensemble(lake):
    for number in range(5):
        keys = {"stream": "enfo", "type": "pf" if number else "cf", "number": number}
        keys = {"productDefinitionTemplateNumber": 1} | keys
        hours = range(0, 48 if number < 4 else 36, 12)
        fields = [field(h, keys | {"paramId": p}, number + p) for h in hours for p in (165, 166)]
        lake.ingest(fields, SITES[number % 3], stream=f"member{number}", set={"case": "members"})
    request = {"case": "members", "date": 20191201, "time": "all", "type": "all"}
    return request | {"number": "all", "param": "10u"}


def test_each_polygon_has_its_result_and_its_share(lake, days):
    request = days | {"date": "20200801/to/20200820"}
    [globe] = lake.extract(request | {"area": "90/0/-90/360"}).series()
    result = lake.extract(request, feature=BASINS, reduce={"area": ["mean", "max"], "by": "name"})
    for series, name in zip(result.series(), ["mean", "max"], strict=True):
        region = series.region
        assert region.names == list(SHAPES)
        for number in range(3):
            cells, weights = (
                own[region.number == number] for own in (region.index, region.weights)
            )
            expected = [DEFINED.over_area(row[cells], weights)[name] for row in globe.values]
            assert series.values[:, number].tolist() == expected
    sine = np.sin(np.radians([31, 55, 67]))
    assert series.share[0] == pytest.approx([(sine[1] - sine[0]) / (sine[2] - sine[0]), 1, 1])
    assert np.array_equal(pickle.loads(pickle.dumps(series)).values, series.values)


def test_a_polygon_without_a_centre_is_listed(lake, days):
    reduce = {"area": "mean", "by": "name", "weights": "centre"}
    result = lake.extract(days, True, feature=BASINS, reduce=reduce)
    assert [(m.reason, m.key["region"]) for m in result.missing] == [("uncovered", "=tiny")]
    assert np.isnan(result.series()[0].values).all(axis=0).tolist() == [False, True, False]
    with pytest.raises(cubelake.BadRequest, match="no property 'id'; they have 'name'"):
        lake.extract(days, feature=BASINS, reduce=reduce | {"by": "id"})


def test_regions_in_every_format(shared_cluster, lake, days, run_cli, tmp_path):
    (path := tmp_path / "basins.geojson").write_text(json.dumps(BASINS))
    reduce = [{"area": "mean", "by": "name"}, {"time": "count", "above": 280, "period": "month"}]
    arguments = [json.dumps(days), "--feature", path, "--reduce", json.dumps(reduce)]
    run_cli(
        "extract", shared_cluster, *arguments, "-o", tmp_path / "a.nc", "--plot", tmp_path / "a.png"
    )
    saved = xr.load_dataset(tmp_path / "a.nc")
    counts = saved["t"]
    assert counts.dims == ("time", "region") and counts.units == "1"
    assert counts.cell_methods == "area: mean time: sum (count above 280)"
    result = lake.extract(days, feature=path, reduce=reduce)
    islands = result.to_xarray()["t"].sel(region="islands")
    assert islands.values.tolist() == counts.values[:, 2].tolist() and (islands.t_share == 1).all()
    table = pd.read_csv(result.save(tmp_path / "a.csv"))
    assert table["region"][:3].tolist() == ["Großes Becken", "'=tiny", "islands"]
    assert table["share"][0] < 1 == table["share"][1]
    [document] = json.loads(result.save(tmp_path / "a.json").read_text())["series"]
    assert document["regions"] == list(SHAPES) and np.shape(document["share"]) == (25, 3)
    assert not complaints(tmp_path / "a.nc")


@pytest.mark.parametrize("kind", ["csv", "json", "netcdf", "covjson"])
def test_regions_over_plain_http(shared_cluster, days, kind):
    reduce = [{"area": "mean", "by": "name"}, {"time": "p90", "period": "month"}]
    body = {"request": days | {"feature": BASINS, "reduce": reduce}}
    headers = {"Authorization": f"Bearer {shared_cluster.token}"}
    call = Request(
        f"{shared_cluster.url()}/v1/extract?format={kind}", json.dumps(body).encode(), headers
    )
    with urlopen(call) as reply:
        assert b"islands" in reply.read()


def test_a_mask_from_another_sites_field(lake, days):
    land = (np.arange(684) % 7 < 3) * 0.9
    lake.ingest(
        gribs.message({"paramId": 172}, grid="global_ll", values=land), "lynx", set={"case": "land"}
    )
    request = days | {"feature": BOX, "date": "20200101/to/20200110"}
    mask = {"case": "land", "param": "lsm", "above": 0.5}
    [plain] = lake.extract(request).series()
    [series] = lake.extract(request, reduce={"area": "mean", "mask": mask}).series()
    masked = np.where(land[plain.index] > 0.5, plain.values, np.nan)
    weights = series.region.weights
    assert series.values[:, 0].tolist() == [DEFINED.over_area(v, weights)["mean"] for v in masked]
    assert series.share[0, 0] == pytest.approx(weights[~np.isnan(masked[0])].sum() / weights.sum())
    [nothing] = lake.extract(request, reduce={"area": "max", "mask": mask | {"above": 1}}).series()
    assert np.isnan(nothing.values).all() and not nothing.share.any()
    with pytest.raises(cubelake.BadRequest, match="a mask is one field"):
        lake.extract(request, reduce={"area": "mean", "mask": days | {"param": "t", "above": 0}})


@pytest.mark.parametrize(
    "reduce",
    [
        "area-mean/monthly-mean/calendar-month-mean/calendar-month-std",
        "area-mean/calendar-month-p90",
        "area-mean/monthly-mean/yearly-mean/overall-trend",
        "area-mean/monthly-sum/overall-mean",
        [
            "area-mean/monthly-mean",
            {"time": "anomaly", "baseline": 2020, "period": "month"},
            "yearly-max",
        ],
        [{"area": "mean"}, {"time": "spell", "at_least": 279, "below": 281, "period": "year"}],
    ],
)
def test_climate_statistics(lake, days, reduce):
    assert not check(lake, days | {"feature": BOX, "date": "20200101/to/20211231"}, reduce).partial


def test_seasons_and_baselines_must_be_whole(lake, days):
    request = days | {"feature": POINTS}
    [series] = check(lake, request, "seasonal-mean", partial=True).series()
    assert series.whole.tolist() == [True] * 8 + [False] and series.steps[0] == 91
    [series] = check(lake, request, "calendar-season-max", partial=True).series()
    assert series.whole.tolist() == [False, True, True, True]
    anomaly = {"time": "anomaly", "baseline": "2019/to/2020", "period": "month"}
    [series] = check(lake, request, anomaly, partial=True).series()
    assert np.array_equal(series.whole, pd.DatetimeIndex(series.times).month == 12)
    with pytest.raises(cubelake.BadRequest, match="must be among the dates"):
        lake.extract(request, reduce=anomaly | {"baseline": 1990})
    [series] = check(lake, request | {"date": "20210101/to/20220105"}, "overall-max", True).series()
    assert series.whole.tolist() == [False]


def test_only_results_cross_between_sites(lake, days):
    request = days | {"area": "50/0/-50/350", "date": "20200101/to/20211231"}
    reduce = [{"area": "mean"}, {"time": ["std", "count"], "above": 280, "period": "all"}]
    cost, result = lake.cost(request, reduce=reduce), lake.extract(request, reduce=reduce)
    assert result.site_bytes < 3000 and cost.total.answer_bytes < 3000
    cost, result = (
        lake.cost(request, reduce="monthly-max"),
        lake.extract(request, reduce="monthly-max"),
    )
    assert cost.total.values == 731 * 11 * 36
    assert result.series()[0].values.nbytes <= cost.total.answer_bytes
    assert cost.total.answer_bytes == pytest.approx(result.bytes_moved, rel=0.05)


def test_local_days(lake):
    lake.ingest([field(hour) for hour in range(0, 120, 3)], set={"case": "local"})
    request = {"case": "local", "date": "20191202/to/20191204", "time": "all", "feature": POINTS}
    [plain] = lake.extract(request | {"date": "all"}).series()
    for hours, first in ((5.5, 7), (-8, 11)):
        [series] = lake.extract(
            request, reduce={"time": "min", "period": "day", "utc_offset": hours}
        ).series()
        assert np.array_equal(
            series.values, plain.values[first : first + 24].reshape(3, 8, 3).min(1)
        )
        assert series.times[0] == np.datetime64("2019-12-02") and series.whole.all()


def test_statistics_of_members(lake, ensemble):
    request, names = ensemble | {"feature": POINTS}, ["mean", "std", "p90", "fraction"]
    members = np.array([series.values for series in lake.extract(request).series()])
    asked = {"number": ["mean", "spread", "p90", "probability"], "above": 280}
    result = lake.extract(request, reduce=asked)
    for series, name in zip(result.series(), names, strict=True):
        expected = np.apply_along_axis(
            lambda v, n=name: statistic(n, v, 1, [("above", 280)]), 0, members
        )
        assert series.values.tolist() == expected.tolist() and "number" not in series.key
    assert result.to_xarray()["10u_number_std"].cell_methods == "realization: standard_deviation"


def test_a_time_that_lacks_a_member_is_not_whole(lake, ensemble):
    request = ensemble | {"feature": BOX, "date": "all"}
    with pytest.raises(cubelake.Incomplete):
        lake.extract(request, reduce="area-mean/ensemble-mean")
    for reduce, whole in (("ensemble-mean", [1, 1, 1, 0]), ("daily-max/ensemble-max", [1, 0])):
        assert lake.extract(request, True, reduce=reduce).series()[0].whole.tolist() == whole
    absent = ensemble | {"feature": BOX, "number": "1/2/9"}
    assert not lake.extract(absent, True, reduce="ensemble-mean").series()[0].whole.any()


def test_wind_speed(lake, ensemble):
    request = ensemble | {"feature": BOX, "param": "10u/10v", "number": 1}
    u, v = (series.values for series in lake.extract(request).series())
    [speed] = lake.extract(request, reduce={"derive": "wind_speed"}).series()
    assert (speed.name, speed.values.tolist()) == ("10si", DEFINED.wind_speed(u, v).tolist())
    [top] = lake.extract(
        request | {"number": "all"}, reduce="wind-speed/area-max/daily-max/ensemble-max"
    ).series()
    assert top.values.shape == (1, 1) and top.values >= speed.values.max()
    with pytest.raises(cubelake.BadRequest, match="other component"):
        lake.extract(request | {"param": "10u"}, reduce="wind-speed")


@pytest.mark.parametrize(("feature", "area"), [(BOX, "area-mean/"), (POINTS, "")])
def test_models_on_different_grids(lake, feature, area):
    for seed, (site, grid) in enumerate(
        zip(SITES, ("global_ll", "healpix_nested", "global_ll"), strict=True)
    ):
        fields = [field(hour, seed=seed, grid=grid) for hour in range(0, 48, 12)]
        lake.ingest(fields, site, stream="models", set={"case": "models", "model": site})
    request = {"case": "models", "model": "all", "date": "all", "time": "all", "feature": feature}
    each = np.array(
        [own.values for own in lake.extract(request, reduce=f"{area}daily-max").series()]
    )
    [series] = lake.extract(request, reduce=f"{area}daily-max/model-median").series()
    assert np.array_equal(series.values, np.median(each, axis=0)) and series.whole.all()
    with pytest.raises(cubelake.BadRequest, match="different grids"):
        lake.extract(request | {"feature": BOX}, reduce="model-mean")


def constant(value, keys, *, mars):
    return gribs.message(keys, grid="global_ll", values=np.full(684, value), mars=mars)


def test_a_statistic_of_members_counts_all_of_them_and_nothing_else(lake):
    roles = {280: (1, 0), 282: (3, 1), 284: (3, 2), 278: (2, 1), 271: (2, 2)}
    names = "productDefinitionTemplateNumber", "typeOfEnsembleForecast", "perturbationNumber"
    stored = {value: dict(zip(names, (1, *own), strict=True)) for value, own in roles.items()}
    stored[2] = {names[0]: 2, "derivedForecast": 2}
    stored[300] = {names[0]: 2, "derivedForecast": 0}
    stored[400] = {names[0]: 0}  # the deterministic run
    fields = [constant(value, keys, mars=False) for value, keys in stored.items()]
    lake.ingest(fields, stream="roles", set={"case": "roles"})
    every_key = next(key for key in lake.keys({"case": "roles", "number": 0}))
    for request in ({"case": "roles"}, {"case": "roles", "ensemble": "all"}, every_key):
        result = lake.extract(request | {"number": "all"}, feature=POINTS, reduce="ensemble-mean")
        assert [series.values.tolist() for series in result.series()] == [[[279] * 3]]


def test_a_stored_spread_that_is_asked_for_stays_apart_from_the_members(lake):
    member = {"productDefinitionTemplateNumber": 1, "stream": "enfo"}
    stored = {280: member | {"type": "cf"}, 283: member | {"type": "pf", "number": 1}}
    stored[2] = {"productDefinitionTemplateNumber": 2, "stream": "enfo", "type": "es"}
    fields = [constant(value, keys, mars=True) for value, keys in stored.items()]
    lake.ingest(fields, stream="products", set={"case": "products"})
    for types, expected in (("all", {None: 281.5}), ("cf/pf/es", {None: 281.5, "es": 2})):
        request = {"case": "products", "number": "all", "type": types}
        result = lake.extract(request, feature=POINTS, reduce="ensemble-mean")
        assert {each.key.get("type"): each.values[0, 0] for each in result.series()} == expected
