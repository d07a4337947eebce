"""The web page: signing in, places, dates, downloads, phones and outages."""

import json
import os
import re
import subprocess
import sys
from datetime import datetime, timedelta
from pathlib import Path

import pandas
import pytest
import xarray
from playwright.sync_api import expect

from cubelake.grib.synthetic import climate_field
from tests import gribs
from tests.frontends.browser import (
    PHONE,
    browser,  # noqa: F401
    card,
    choose_only,
    copied,
    download,
    drop,
    in_module,
    plotted,
    sign_in,
    type_place,
    values,
    visiting,
)
from tests.frontends.conftest import SHAPE
from tests.frontends.holdings import DAYS, assert_exact, climate, load, values_at
from tests.lake import eventually
from tests.skipping import BRIEF, SkippingCluster

ICON = [climate("icon", "2t", day) for day in DAYS]
MARKUP = "<img src=x onerror=alert(1)>'\"$(x)"
DAILY = ("icon", "clte", "0001")


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(SkippingCluster, **SHAPE, settings={"silence": 10})
    load(cluster.connect())
    return cluster


@pytest.fixture
def visitor(browser, cluster):  # noqa: F811
    with visiting(browser, cluster.url()) as page:
        yield page


@pytest.fixture
def page(visitor, cluster):
    sign_in(visitor, cluster.token)
    choose_only(visitor, *DAILY)
    return visitor


def run(cluster, folder, *command):
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = os.environ | {"CUBELAKE_TOKEN": cluster.token, "PATH": path}
    done = subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def coarse(day, expver):
    return climate_field("icon", "2t", day, nside=2, keys={"expver": expver})


def feature(page):
    return json.loads(re.search(r'"feature": (.*),', copied(page, "Python"))[1])


def test_signing_in_and_out(visitor, cluster):
    sign_in(visitor, "dummy")
    expect(visitor.locator("#sign-in-error")).to_contain_text("malformed")
    token = cluster.connect().issue_token("visitor", "read")
    sign_in(visitor, token["token"])
    daily = card(visitor, *DAILY)
    for words in ("kestrel1990-01-01 to 1990-01-06", "orca1990-01-07 to 1990-01-12", "kept until"):
        expect(daily).to_contain_text(words)
    visitor.get_by_label("Filter simulations").fill("fesom")
    expect(card(visitor)).to_have_count(1)
    visitor.reload()
    expect(daily).to_be_visible()
    cluster.connect().revoke(id=token["id"])
    expect(visitor.locator("#sign-in-error")).to_contain_text("revoked")
    sign_in(visitor, cluster.token)
    visitor.get_by_role("button", name="Sign out").click()
    expect(visitor.get_by_label("Token")).to_be_visible()
    assert visitor.evaluate("sessionStorage.length + localStorage.length") == 0


def test_a_click_plots_a_series_that_can_be_downloaded_and_copied(page, cluster, tmp_path):
    page.locator("#map").click()
    expect(page.locator("#title")).to_contain_text(
        re.compile(r"temperature \(K\), at .*cell.*icon")
    )
    expect(page.locator("#facts")).to_contain_text(
        re.compile(r"Fields12.*\d m?s.*B.*kB.*more", re.S)
    )
    expect(page.locator("#notes")).to_contain_text("No schedule declares date")
    saved = download(page, "CSV")
    assert re.fullmatch(r"2t_icon-ssp3-7.0_[\d.]+-N-[\d.]+-E\.csv", saved.suggested_filename)
    table = pandas.read_csv(saved.path(), float_precision="round_trip")
    assert_exact(table.value, values_at(ICON, table.latitude[0], table.longitude[0]))
    stored = {f"{day:%F}": f"{value:.6g}" for day, value in zip(DAYS, table.value, strict=True)}
    assert plotted(page) == {"icon": stored}
    python = copied(page, "Python")
    assert cluster.token not in python and "time: 12" in run(
        cluster, tmp_path, sys.executable, "-c", python
    )


def test_typed_dates_stay_as_typed_and_a_link_shares_every_choice(page, cluster, browser):  # noqa: F811
    type_place(page, "Paris")
    expect(page.locator("#fields")).to_have_text("12")
    page.get_by_label("From").fill("1990-01-03")
    page.get_by_label("To", exact=True).fill("1990-01-31")
    expect(page.locator("#notice")).to_contain_text("absent, 19 fields")
    page.get_by_label("To", exact=True).blur()
    page.get_by_label("To", exact=True).press_sequentially("11301989", delay=700)  # by 31 November
    expect(page.get_by_label("To", exact=True)).to_have_value("1989-11-30")
    expect(page.locator("#notice")).to_contain_text("From is later than To")
    page.get_by_label("To", exact=True).fill("1990-01-05")
    card(page, "ifs-nemo").get_by_role("checkbox").check()
    expect(page.locator("#legend")).to_have_text("iconifs-nemo")
    expect(page.locator("#fields")).to_have_text("6")
    page.get_by_label("Variable").select_option("235055")
    curves, title = plotted(page), page.locator("#title").text_content()
    assert list(curves["icon"]) == ["1990-01-03", "1990-01-04", "1990-01-05"]
    with visiting(browser, copied(page, "Link")) as other:
        sign_in(other, cluster.token)
        page.reload()
        for each in (other, page):
            assert plotted(each) == curves and each.locator("#title").text_content() == title


def test_a_tick_counts_before_the_lake_has_answered(page):
    page.route("**/v1/simulations*", lambda _: None)
    first, second = (card(page, *words).get_by_role("checkbox") for words in (DAILY, ["ifs-nemo"]))
    second.check()
    first.uncheck()
    assert in_module(page, "state", "it.state.simulations") == [second.get_attribute("name")]
    card(page, "enfo").get_by_role("checkbox").check()  # which fits no request with the other
    expect(second).not_to_be_checked()


def test_models_on_different_grids_each_name_their_cell(page, cluster):
    cluster.connect().ingest([coarse(day, "0002") for day in DAYS])
    type_place(page, "Paris")
    card(page, "0002").get_by_role("checkbox").check()
    expect(page.locator("#legend li")).to_have_count(2)
    cells = [label.partition(" · ")[2] for label in plotted(page)]
    assert len(set(cells)) == 2 and all("°N" in cell for cell in cells)
    expect(page.locator("#title")).to_have_text("2 metre temperature (K), at Paris, FR")


def test_the_running_mean_of_a_steady_climate_is_flat(page):
    months = [f"{datetime(1990 + n // 12, n % 12 + 1, 1):%FT%TZ}" for n in range(121)]
    series = {"key": {}, "times": months[:-1], "latitude": [0], "longitude": [0]}
    series["periods"] = [months[n : n + 2] for n in range(120)]
    series["values"] = [[280 + 4 * abs(n % 12 - 6)] for n in range(120)]
    answer = json.dumps({"series": [series]})
    means = in_module(page, "curves", f"it.curvesOf({answer}, true, 9).curves[0].means")
    assert None not in means[7:-7] and max(means[7:-7]) - min(means[7:-7]) < 0.1  # 29 February


def test_places_are_read_as_people_type_them(page):
    paris = [2.35, 48.86]
    typed = dict.fromkeys(["48.86°N, 2.35°E", "2.35E 48.86N", "N48.86 E2.35", "48,86 2,35"], paris)
    typed |= dict.fromkeys(["48.86,2.35", "(48.86, 2.35)", "48°51'36\"N 2°21'E"], paris)
    typed |= {"-12.05, -77.04": [-77.04, -12.05], "12:03 S 77:30 W": [-77.5, -12.05]}
    typed |= {"paris": [2.35, 48.85], "Zurich": [8.55, 47.37], "London, CA": [-81.23, 42.98]}
    typed |= {"Washington": [-77.04, 38.9], "Geneva": [6.15, 46.2], "Cologne": [6.95, 50.93]}
    typed |= {"München": [11.58, 48.14], "Paris, France": [2.35, 48.85], "York": [-1.08, 53.96]}
    typed |= {"St Petersburg": [30.31, 59.94], "St. Petersburg, USA": [-82.68, 27.77]}
    typed |= dict.fromkeys(["Paris, Peru", "Atlantis", "95, 10", "48N 2N", "-48S 2E", "48.86"])
    for text, expected in typed.items():
        got = in_module(page, "gazetteer", f"it.locate({text!r}).then((x) => x.at, () => null)")
        assert got == (expected and pytest.approx(expected)), text


def test_a_drawn_polygon_plots_its_mean_and_a_part_period_is_marked(page):
    page.get_by_role("button", name="Polygon").click()
    for x, y in ((400, 60), (600, 60), (600, 200), (596, 203)):
        page.locator("#map").click(position={"x": x, "y": y})
    page.locator("#map").dblclick(position={"x": 400, "y": 200})
    expect(page.locator("#title")).to_contain_text("mean over the polygon")
    assert len(feature(page)["coordinates"][0]) == 6
    expect(page.get_by_label("Show")).not_to_contain_text("monthly")  # Twelve days hold no month.
    page.get_by_label("Allow partial").check()
    page.get_by_label("Show").select_option("monthly means")
    expect(page.locator("#notes")).to_contain_text("Rings: periods that lack steps")
    assert plotted(page)["icon"]["1990-01"].endswith("(part)")


def test_each_statistic_is_plotted(page, cluster):
    first = datetime(2000, 12, 1)
    days = [first + timedelta(n) for n in range(800)]
    rain = {"nside": 1, "keys": {"expver": "0004"}}
    cluster.connect().ingest([climate_field("icon", "avg_tprate", day, **rain) for day in days])
    choose_only(page, "0004")
    type_place(page)
    expect(page.locator("#show option")).to_have_count(16)
    for name in page.locator("#show option").all_text_contents()[1:]:
        page.get_by_label("Show").select_option(name)
        expect(page.locator("#title")).to_contain_text(name)
    page.get_by_label("Show").select_option("yearly totals")
    expect(page.locator("#title")).to_contain_text(re.compile(r"\(kg m⁻².*\), yearly totals"))
    [curve] = plotted(page).values()
    parts = [year for year, value in curve.items() if "part" in value]
    assert list(curve) == [str(year) for year in range(2000, 2004)] and parts == ["2000", "2003"]


def test_the_keyboard_alone_makes_a_polygon(page):
    type_place(page, "Paris; Moscow; 30N 20E; Paris")
    expect(page.locator("#title")).to_contain_text("mean over the polygon")
    assert feature(page)["coordinates"][0][2] == [20, 30]
    page.get_by_role("button", name="Polygon").press("Enter")
    for move in ("ArrowLeft", "ArrowUp", "ArrowRight"):
        page.locator("#map").press(move)
        eventually(lambda: not in_module(page, "map", "it.view.getAnimating()"))
        page.keyboard.press("Enter")
    page.get_by_role("button", name="Finish").press("Enter")
    [corners] = in_module(page, "state", "it.state.place.feature.coordinates")
    assert len(corners) == 4 and [20, 30] not in corners


def test_a_dropped_table_can_have_its_columns_named(page, cluster, tmp_path):
    (tmp_path / "gauges.csv").write_text(text := "who;it's up;$(across)\nA;48,5;2\nB;-12;-77\n")
    drop(page, "gauges.csv", text)
    expect(page.locator("#notice")).to_contain_text("needs a header row")
    page.get_by_label("Latitude column").fill("it's up")
    page.get_by_label("Longitude column").fill("$(across)")
    page.get_by_role("button", name="Use columns").click()
    expect(page.locator("#legend")).to_have_text("AB")
    expect(page.locator("#notice")).not_to_contain_text("needs a header row")
    run(cluster, tmp_path, "python", "-c", copied(page, "Python"))
    run(cluster, tmp_path, "sh", "-c", copied(page, "Command line"))
    saved = xarray.load_dataset(tmp_path / "series.nc")
    downloaded = xarray.load_dataset(download(page, "NetCDF").path(), engine="netcdf4")
    assert saved.equals(downloaded) and saved.latitude.values == pytest.approx([48.5, -12], abs=8)


def test_a_dropped_file_and_its_names_stay_text(page, cluster, tmp_path):
    drop(page, "notes.geojson", "{}")
    expect(page.locator("#notice")).to_contain_text("holds no geometry")
    stations = [
        {
            "type": "Feature",
            "properties": {"name": name},
            "geometry": {"type": "Point", "coordinates": at},
        }
        for name, at in ((MARKUP, [178, -18]), ("Lau", [-178.5, -17]))
    ]
    name = f"{MARKUP}.geojson"
    text = json.dumps({"type": "FeatureCollection", "features": stations})
    drop(page, name, text)
    expect(page.locator("#legend")).to_have_text(f"{MARKUP}Lau")
    expect(page.locator("#title")).to_contain_text(name)
    west, _, east, _ = in_module(page, "map", "it.view.calculateExtent()")
    assert east - west < 30 and west % 360 < 178 and east % 360 > 181.5
    (tmp_path / name).write_text(text)
    run(cluster, tmp_path, "sh", "-c", copied(page, "Command line"))
    saved = xarray.load_dataset(tmp_path / "series.nc")
    assert saved.station.values.tolist() == [MARKUP, "Lau"]
    downloaded = xarray.load_dataset(download(page, "NetCDF").path(), engine="netcdf4")
    assert saved.attrs.pop("snapshot") and downloaded.attrs.pop("snapshot")  # Sealing moves it on.
    assert saved.identical(downloaded)


def test_a_phone_shows_the_map_and_the_plot_and_takes_touches(browser, cluster):  # noqa: F811
    with visiting(browser, cluster.url(), PHONE) as page:
        sign_in(page, cluster.token)
        page.locator("summary").tap()
        choose_only(page, *DAILY)
        page.locator("summary").tap()
        page.locator("#map").tap()
        expect(page.locator("#fields")).to_have_text("12")
        for part in ("#map", "#title", "#chart"):
            expect(page.locator(part)).to_be_in_viewport(ratio=1)
        assert page.evaluate("document.documentElement.scrollWidth") <= 390
        page.locator("#chart").tap()
        page.wait_for_timeout(300)  # The value is to outlast the mouse events that follow a tap.
        expect(page.locator("#readout")).to_have_text(re.compile(r"1990-01-0\dicon: \d"))
        zoom, box = in_module(page, "map", "it.view.getZoom()"), page.locator("#map").bounding_box()
        touch = page.context.new_cdp_session(page)
        for kind, apart in [("Start", 20), *(("Move", n) for n in range(30, 130, 10)), ("End", 0)]:
            fingers = [{"x": 195 + side * apart, "y": box["y"] + 80} for side in (-1, 1) if apart]
            touch.send("Input.dispatchTouchEvent", {"type": f"touch{kind}", "touchPoints": fingers})
        assert in_module(page, "map", "it.view.getZoom()") > zoom + 1
        type_place(page, "Atlantis")
        expect(page.locator("#notice")).to_be_in_viewport(ratio=1)


def test_a_download_is_what_is_plotted_while_a_simulation_grows(page, cluster):
    lake = cluster.connect()
    steps = [
        gribs.message({"dataDate": 20300101 + n}, grid="global_ll", mars=False) for n in range(4)
    ]
    lake.ingest(steps[:2])
    choose_only(page, "kwbc")
    type_place(page)
    expect(page.locator("#fields")).to_have_text("2")
    lake.ingest(steps[2])
    expect(card(page, "2030-01-03")).to_contain_text("growing")
    expect(page.locator("#fields")).to_have_text("3")
    held = []
    page.route("**/v1/simulations*", held.append)  # The page is not to hear of the next step.
    while not held:
        page.wait_for_timeout(100)
    lake.ingest(steps[3])
    before = pandas.read_csv(download(page, "CSV").path())
    assert len(before) == 3
    rerun = gribs.message({"dataDate": 20300103}, grid="global_ll", mars=False, seed=1)
    lake.ingest(rerun, attempt=1)
    assert pandas.read_csv(download(page, "CSV").path()).equals(before)


def test_a_slow_request_shows_progress_and_a_failed_one_recovers(page):
    type_place(page)
    expect(page.locator("#fields")).to_have_text("12")
    held = []
    page.route("**/v1/extract*", held.append)
    page.get_by_label("Variable").select_option("235055")
    expect(page.locator("#progress")).to_contain_text("Waiting for the lake")
    expect(page.get_by_role("button", name="CSV")).to_be_disabled()
    held.pop().abort()
    page.get_by_role("button", name="Retry").click()
    while not held:
        page.wait_for_timeout(100)
    held.pop().abort()
    expect(page.locator("#notice")).to_contain_text("no answer came")
    page.unroute("**/v1/extract*")
    expect(page.locator("#title")).to_contain_text("precipitation")
    expect(page.locator("#notice")).to_be_hidden()


def test_a_simulation_that_expires_takes_its_plot_along(page, cluster):
    lake = cluster.connect()
    type_place(page)
    lake.ingest(coarse(DAYS[0], "0003"), expires=BRIEF)
    choose_only(page, "0003")
    expect(page.locator("#fields")).to_have_text("1")
    cluster.expire_brief_steps()
    expect(page.locator("#notice")).to_contain_text("no longer in the lake")
    type_place(page, "Lima")
    expect(page.locator("#notice")).to_contain_text("no longer in the lake")
    expect(page.locator("#chart canvas")).to_have_count(0)


def test_a_site_that_is_down_and_a_partial_answer_are_unmistakable(page, cluster):
    type_place(page)
    expect(page.locator("#fields")).to_have_text("12")
    whole = values(page)
    cluster.kill(*cluster.names(site="orca"))
    expect(page.locator("#outage")).to_contain_text("orca is down")
    expect(card(page, *DAILY)).to_contain_text("orca (down)")
    lacking = ["unreachable (orca), 6 fields: date=19900107/to/19900112/by/1, time=0000"]
    lacking += (doubt := ["orca is unreachable, and may hold more of this"])
    expect(page.locator("#notice li")).to_have_text(lacking)
    expect(page.locator("#notice")).to_contain_text("Refused")
    expect(page.locator("#facts")).to_be_hidden()
    choose_only(page, "fesom")  # which is wholly at kestrel
    expect(page.locator("#title")).to_contain_text(re.compile("^Partial: 2 metre.*fesom"))
    assert len(values(page)) == 12 and page.locator("#notice li").all_inner_texts() == doubt
    page.get_by_label("Show").select_option("daily means")
    assert len(values(page)) == 3 and page.locator("#notice li").all_inner_texts() == doubt
    page.get_by_label("Show").select_option("each step")
    choose_only(page, *DAILY)
    page.get_by_role("button", name="Show the rest").click()
    expect(page.locator("#title")).to_contain_text(re.compile("Partial:.*icon"))
    assert values(page) == whole[:6] and page.locator("#notice li").all_inner_texts() == lacking
    assert download(page, "CSV").suggested_filename.endswith("-partial.csv")
    cluster.kill("kestrel-gateway-1")
    expect(page.locator("#outage")).to_contain_text("no answer came from the gateway")
    expect(page.locator("#sites small")).to_have_text(["unknown", "unknown"])
    cluster.start("kestrel-gateway-1")
    expect(card(page, *DAILY)).to_contain_text("orca (down)")  # It is remembered.
    page.get_by_label("Filter simulations").fill("no such run")
    expect(card(page)).to_have_text(["Nothing matches, but orca may hold data."])
    cluster.start(*cluster.names(site="orca"))
    expect(page.locator("#outage")).to_be_hidden()
    expect(page.locator("#notice")).to_be_hidden()


def test_only_the_pages_own_files_are_served(http):
    assert "default-src 'none'" in http.get("/").headers["Content-Security-Policy"]
    assert http.get("/static/..%2Froutes.py").status_code == 404
    tag = http.get("/static/main.js").headers["ETag"]
    assert http.get("/static/main.js", headers={"If-None-Match": tag}).status_code == 304
    credits = http.get("/static/vendor/LICENSES.txt").text
    assert all(name in credits for name in ("Natural Earth", "GeoNames", "OpenLayers", "uplot"))
