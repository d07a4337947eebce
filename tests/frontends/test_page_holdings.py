"""Files of many shapes in one lake: the listing finds them, and the page plots all they hold."""

import json

import pytest
from playwright.sync_api import expect

from tests import gribs
from tests.frontends.browser import (
    browser,  # noqa: F401
    card,
    choose_only,
    download,
    plotted,
    settled,
    sign_in,
    type_place,
    values,
    visiting,
)
from tests.frontends.holdings import values_at

PLACE = 50, 10
YEARS = (2005, 2009, 2011, 2013, 2016, 2018, 2020)
MEMBER = {"stream": "enfo", "productDefinitionTemplateNumber": 1}


def field(seed, keys, **options):
    return gribs.message(keys, grid="global_ll", seed=seed, **options)


def on(kind, level, param):
    return {"typeOfLevel": kind, "level": level, "paramId": param}


def rain(steps):
    kind = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 1}
    return kind | {"parameterCategory": 1, "parameterNumber": 8, "stepRange": steps}


def gfs(seed, keys):
    return field(seed, keys, mars=False)


# As GFS has them: one parameter on several kinds of level, and keys that only some fields have.
LAYER = {"typeOfFirstFixedSurface": 106, "scaleFactorOfFirstFixedSurface": 1}
LAYER |= {"scaledValueOfFirstFixedSurface": 0, "typeOfSecondFixedSurface": 106}
LAYER |= {"scaleFactorOfSecondFixedSurface": 1, "scaledValueOfSecondFixedSurface": 1}
GFS_KEYS = [on("isobaricInhPa", level, param) for level in (500, 850) for param in (130, 131)]
GFS_KEYS += [on("heightAboveGround", 2, 167), on("heightAboveGround", 80, 130), LAYER]
GFS_KEYS += [{"typeOfLevel": "tropopause"}, {"parameterCategory": 200, "parameterNumber": 200}]
GFS_KEYS += [{"typeOfLevel": "nominalTop"}]
GFS = [gfs(n, keys) for n, keys in enumerate(GFS_KEYS)]
RAIN = {steps: gfs(20 + n, rain(steps)) for n, steps in enumerate(["0-3", "0-6", "6-9", "6-12"])}
ENSEMBLE = [
    field(30 + n, MEMBER | {"type": "pf" if n else "cf", "number": n, "paramId": 167})
    for n in range(20)
]
NEIGHBOUR = gfs(19, {"subCentre": 4} | on("isobaricInhPa", 300, 130))  # GFS's keys, and one more
RUNS = [field(year, {"dataDate": year * 10000 + 601, "paramId": 167}) for year in YEARS]
CLIMATOLOGY = field(60, {"expver": "clim", "type": "an", "yearOfCentury": 255}, edition=1)
SEASON = {"localDefinitionNumber": 16, "stream": "msmm", "type": "fcmean", "class": "c3"}
SEASONAL = [
    field(70 + month, SEASON | {"verifyingMonth": 202000 + month}, edition=1) for month in (1, 2, 3)
]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=1, copies=1, settings={"silence": 10})
    lake = cluster.connect()
    lake.ingest([*GFS, NEIGHBOUR, *ENSEMBLE, CLIMATOLOGY, *SEASONAL, *RUNS[:4]])
    lake.ingest(RUNS[4:], stream="named-by-its-writer")
    return cluster


@pytest.fixture
def page(browser, cluster):  # noqa: F811
    with visiting(browser, cluster.url()) as page:
        sign_in(page, cluster.token)
        type_place(page, "50, 10")
        yield page


def shown(*messages):
    return [f"{values_at([message], *PLACE).item():.6g}" for message in messages]


def options(select):
    return select.locator("option").evaluate_all("all => all.map(each => each.value)")


def test_a_run_that_gains_rain_stays_ticked_and_offers_its_periods(page, cluster):
    choose_only(page, "kwbc_p96")
    assert values(page) == shown(GFS[4])
    later = gfs(10, on("heightAboveGround", 2, 167) | {"step": 3})
    cluster.connect().ingest([later, *RAIN.values()])
    expect(page.locator("#fields")).to_have_text("2")
    assert values(page) == shown(GFS[4], later)
    page.get_by_label("Variable").select_option(label="Total Precipitation (tp)")
    assert plotted(page).keys() == {"since the start", "over 3h", "over 6h"}
    page.get_by_label("period").select_option("3h")
    assert shown(RAIN["6-9"])[0] in values(page) and shown(RAIN["6-12"])[0] not in values(page)


def test_each_period_of_rain_in_buckets_is_complete(browser, make_cluster):  # noqa: F811
    cluster, ends = make_cluster(nodes=1, copies=1), range(3, 49, 3)
    spans = {f"{start}-{end}" for end in ends for start in (0, (end - 1) // 6 * 6)}
    cluster.connect().ingest([gfs(n, rain(span)) for n, span in enumerate(sorted(spans))])
    with visiting(browser, cluster.url()) as page:
        sign_in(page, cluster.token)
        type_place(page, "50, 10")
        choose_only(page, "kwbc_p96")
        for period, count in ("6h", 8), ("3h", 8), ("fs", 16):
            page.get_by_label("period").select_option(period)
            assert len(values(page)) == count and page.locator("#notice").is_hidden()


def test_every_stored_field_is_plotted(page, cluster):
    lake, seen = cluster.connect(), []
    for simulation in lake.simulations().simulations:
        choose_only(page, simulation.name)
        for param in options(page.get_by_label("Variable")):
            page.get_by_label("Variable").select_option(param)
            for levtype in options(page.get_by_label("level type")) or [None]:
                if levtype:
                    page.get_by_label("level type").select_option(levtype)
                seen += values(page)
                assert page.locator("#notice").is_hidden(), page.locator("#outcome").inner_text()
    stored = list(map(lake.download, lake.keys()))
    assert len(stored) >= 40 and sorted(seen) == sorted(shown(*map(bytes, stored)))


def test_members_have_their_own_names_colours_and_types(page):
    choose_only(page, "enfo")
    assert plotted(page).keys() == {"cf", *(f"pf · member {n}" for n in range(1, 20))}
    colours = page.locator("#legend .swatch").evaluate_all("s => s.map(x => x.style.background)")
    assert len(set(colours)) == 20
    page.get_by_label("member").select_option("7")
    assert values(page) == shown(ENSEMBLE[7])
    expect(page.locator("#title")).to_contain_text("member\xa07")
    assert "member-7" in download(page, "CSV").suggested_filename


def test_a_level_is_not_left_over_from_another_variable(page):
    choose_only(page, "kwbc_p96")
    page.get_by_label("Variable").select_option("130")
    page.get_by_label("level type").select_option("pl")
    page.locator("select[name=levelist]").select_option("850")
    assert values(page) == shown(GFS[2])
    expect(page.locator("#title")).to_contain_text("850\xa0hPa")
    page.get_by_label("Variable").select_option("167")
    settled(page)
    assert values(page)[0] == shown(GFS[4])[0]


def test_a_seasonal_forecast_has_march_at_march(page):
    choose_only(page, "msmm")
    [curve] = plotted(page).values()
    assert curve == dict(zip(["2020-01", "2020-02", "2020-03"], shown(*SEASONAL), strict=True))
    expect(page.get_by_label("From")).to_have_value("2020-01-01")
    expect(page.get_by_label("To", exact=True)).to_have_value("2020-03-31")
    page.get_by_label("From").fill("2020-02-01")
    page.get_by_label("To", exact=True).fill("2020-02-29")
    expect(page.locator("#fields")).to_have_text("1")
    assert [*plotted(page).values()] == [{"2020-02": curve["2020-02"]}]


@pytest.mark.parametrize(
    ("typed", "count"),
    [("850", 1), ("param=2t", 11), ("metre temperature 2016", 1), ("class=od, 2018-06-01", 1)],
)
def test_the_filter_knows_names_levels_and_keys(page, typed, count):
    page.get_by_label("Filter simulations").fill(typed)
    expect(card(page)).to_have_count(count)
    expect(card(page).get_by_role("checkbox")).to_have_count(count)


def test_the_collections_share_out_the_fields(cluster, http):
    served = []
    for each in http.get("/edr/collections").json()["collections"]:
        got = http.get(f"/edr/collections/{each['id']}/position?coords=POINT(10 50)")
        assert got.ok, got.text
        served.append(int(got.headers["X-Fields"]))
    assert sum(served) == len(list(cluster.connect().keys()))


def test_each_run_is_a_simulation_whatever_stream_holds_it(cluster, http, run_cli):
    runs = cluster.connect().simulations("stream=oper type=fc class=od").simulations
    assert [run.name for run in runs] == [f"od_oper_0001_{year}0601-0000" for year in YEARS]
    assert all(run.first == run.last and run.fields == 1 for run in runs)
    assert runs[-1].sites[0].streams == ["named-by-its-writer"]
    listed = json.loads(run_cli("ls", cluster, "--json").stdout)["simulations"]
    assert {run.name for run in runs} < {each["name"] for each in listed}
    collections = {each["id"]: each for each in http.get("/edr/collections").json()["collections"]}
    assert all(f"od_oper_0001_sfc_{year}0601_0000" in collections for year in YEARS)
    [timeless] = [id for id, each in collections.items() if "temporal" not in each["extent"]]
    query = "position?coords=POINT(10 50)&datetime=2020-01-01"
    assert http.get(f"/edr/collections/{timeless}/{query}").ok
