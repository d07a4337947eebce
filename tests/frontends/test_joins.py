"""A historical run and its scenario as one series, through each front end."""

import io
from datetime import datetime, timedelta

import pandas
import pytest
import xarray

from cubelake.grib.synthetic import climate_field
from tests.frontends.browser import (
    browser,  # noqa: F401
    card,
    choose_only,
    plotted,
    sign_in,
    type_place,
    visiting,
)
from tests.frontends.conftest import PATIENT, SHAPE
from tests.frontends.holdings import PARIS, values_at

DAYS = [datetime(2014, 12, 29) + timedelta(n) for n in range(6)]


def run(experiment, activity, days):
    keys = {"experiment": experiment, "activity": activity}
    return [climate_field("icon", "2t", day, nside=2, keys=keys) for day in days]


HISTORY, SCENARIO = run("hist", "cmip6", DAYS[:3]), run("ssp3-7.0", "scenariomip", DAYS[2:])
REQUEST = {"experiment": "hist/ssp3-7.0", "join": "experiment", "date": "20141229/to/20150103"}
REQUEST |= {"feature": {"type": "timeseries", "points": [PARIS], "time_axis": "date"}}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(**SHAPE, settings=PATIENT)
    cluster.connect().ingest(HISTORY, "kestrel")
    cluster.connect().ingest(SCENARIO, "orca")
    return cluster


@pytest.fixture(scope="module")
def expected(cluster):
    [series] = cluster.connect().extract(REQUEST).series()
    grid_point = series.latitude, series.longitude
    return values_at(HISTORY + SCENARIO[1:], *grid_point).ravel().tolist()


def test_edr(http, expected):
    first, second = sorted(
        each["id"] for each in http.get("/edr/collections").json()["collections"]
    )
    asked = {"coords": f"POINT({PARIS[1]} {PARIS[0]})", "join": second}
    asked["datetime"] = "2014-12-29/2015-01-03"
    path = f"/edr/collections/{first}/position"
    [coverage] = http.get(path, params=asked).json()["coverages"]
    assert coverage["ranges"]["2t"]["values"] == expected
    table = pandas.read_csv(
        io.BytesIO(http.get(path, params=asked | {"f": "CSV"}).content), comment="#"
    )
    assert table["value"].tolist() == pytest.approx(expected)


def test_polytope_and_netcdf(earthkit, cluster, expected, tmp_path):
    assert earthkit(REQUEST).to_xarray()["2t"].values.ravel().tolist() == expected
    cluster.connect().extract(REQUEST).save(tmp_path / "joined.nc")
    assert xarray.load_dataset(tmp_path / "joined.nc")["2t"].values.ravel().tolist() == expected


def test_the_page(browser, cluster):  # noqa: F811
    with visiting(browser, cluster.url()) as page:
        sign_in(page, cluster.token)
        choose_only(page, "ssp3-7.0")
        card(page, "hist").get_by_role("checkbox").check()
        page.get_by_label("Join in time").check()
        type_place(page)
        [curve] = plotted(page).values()
        assert len(curve) == len(DAYS)


def test_edr_joins_only_the_collections_that_it_names(cluster, http):
    def generation(number, experiment, days):
        keys = {"experiment": experiment, "generation": number}
        return [climate_field("ifs-nemo", "2t", d, nside=2, seed=number, keys=keys) for d in days]

    def values(name, **more):
        asked = {"coords": f"POINT({PARIS[1]} {PARIS[0]})", **more}
        [coverage] = http.get(f"/edr/collections/{name}/position", params=asked).json()["coverages"]
        return coverage["ranges"]["2t"]["values"]

    for own in ((1, "hist", DAYS[:3]), (1, "ssp3-7.0", DAYS[3:]), (2, "ssp3-7.0", DAYS[3:])):
        cluster.connect().ingest(generation(*own), "kestrel")
    names = [each["id"] for each in http.get("/edr/collections").json()["collections"]]
    history, older, newer = sorted(name for name in names if "ifs-nemo" in name)
    assert values(history, join=newer) == values(history) + values(newer)
    assert values(history, join=f"{newer},{older}") == values(history) + values(newer)
    assert values(history, join=f"{older},{newer}") == values(history) + values(older)
    assert values(older) != values(newer)
