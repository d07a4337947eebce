"""The web page in a real Chromium."""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pandas
import pytest
import xarray
from playwright.sync_api import expect, sync_playwright

from tests import gribs
from tests.frontends.conftest import SHAPE
from tests.frontends.holdings import DAYS, assert_exact, climate, load, values_at

BROWSERS = ("chromium", "chromium-browser", "google-chrome")
QUIET = ["--disable-background-networking", "--disable-component-update", "--disable-quic"]
ICON = [climate("icon", "2t", day) for day in DAYS]
MARKUP = "<img src=x onerror=alert(1)>'\"$(x)"
expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(**SHAPE, settings={"silence": 10})
    load(cluster.connect())
    return cluster


@pytest.fixture(scope="module")
def browser():
    found = next(filter(None, map(shutil.which, BROWSERS)), None)
    assert found, "no Chromium on PATH: run scripts/install-chromium"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=found, args=QUIET)


@pytest.fixture
def visitor(browser, cluster):
    """Fails on any script error, breach of the page's policy, or call to another host."""
    faults, url = [], cluster.url()
    with browser.new_context(viewport={"width": 1400, "height": 900}) as context:
        context.grant_permissions(["clipboard-read", "clipboard-write"])
        page = context.new_page()
        page.on("pageerror", faults.append)
        page.on("dialog", faults.append)
        page.on("console", lambda said: "Policy" in said.text and faults.append(said.text))
        page.on("request", lambda call: url in call.url or faults.append(call.url))
        page.goto(url)
        yield page
    assert not faults


@pytest.fixture
def page(visitor, cluster):
    sign_in(visitor, cluster.token)
    card(visitor, "icon", "clte").get_by_role("checkbox").check()
    return visitor


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def card(page, *words):
    found = page.locator("#simulations li")
    for word in words:
        found = found.filter(has_text=word)
    return found


def choose_only(page, *words):
    """The forecast shares a request with nothing, so choosing it drops all others."""
    card(page, "enfo").get_by_role("checkbox").check()
    card(page, *words).get_by_role("checkbox").check()


def type_place(page, text="48.86, 2.35"):
    page.get_by_label("Latitude, longitude").fill(text)
    page.keyboard.press("Enter")


def drop(page, name, text):
    transfer = page.evaluate_handle(
        "([name, text]) => { const t = new DataTransfer(); t.items.add(new File([text], name));"
        " return t; }",
        [name, text],
    )
    page.dispatch_event("#map", "drop", {"dataTransfer": transfer})


def download(page, label):
    with page.expect_download() as started:
        page.get_by_role("button", name=label).click()
    return started.value


def copied(page, label):
    page.get_by_role("button", name=label).click()
    expect(page.locator("#code-title")).to_contain_text("copied")
    page.get_by_role("button", name="Close").click()
    return page.evaluate("navigator.clipboard.readText()")


def run(cluster, folder, *command):
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = os.environ | {"CUBELAKE_TOKEN": cluster.token, "PATH": path}
    done = subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_signing_in_and_out(visitor, cluster):
    sign_in(visitor, "dummy")
    expect(visitor.locator("#sign-in-error")).to_contain_text("malformed")
    token = cluster.connect().issue_token("visitor", "read")
    sign_in(visitor, token["token"])
    daily = card(visitor, "icon", "clte")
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
    choose_only(page, "icon", "clte")
    page.locator("#map").click()
    expect(page.locator("#title")).to_contain_text("2 metre temperature (K) at 2")
    expect(page.locator("#facts")).to_contain_text(
        re.compile(r"Fields12.*\d m?s.*B.*kB.*more", re.S)
    )
    page.locator("#chart").hover()
    table = pandas.read_csv(download(page, "CSV").path(), float_precision="round_trip")
    assert_exact(table.value, values_at(ICON, table.latitude[0], table.longitude[0]))
    page.locator("#chart").hover(position={"x": 62, "y": 40})
    expect(page.locator("#tooltip")).to_contain_text(f"1990-01-01: {table.value[0]:.5g}")
    python = copied(page, "Python")
    assert cluster.token not in python and "time: 12" in run(
        cluster, tmp_path, sys.executable, "-c", python
    )
    card(page, "ifs-nemo").get_by_role("checkbox").check()
    expect(page.locator("#legend")).to_have_text("iconifs-nemo")


def test_a_drawn_polygon_plots_its_mean(page):
    choose_only(page, "icon", "clte")
    page.get_by_role("button", name="Polygon").click()
    for x, y in ((400, 100), (600, 100), (600, 250)):
        page.locator("#map").click(position={"x": x, "y": y})
    page.locator("#map").dblclick(position={"x": 400, "y": 250})
    expect(page.locator("#title")).to_contain_text("mean over the polygon")
    assert len(json.loads(re.search(r'"feature": (.*),', copied(page, "Python"))[1])["shape"]) == 4
    page.get_by_label("Show").select_option("monthly means")
    expect(page.locator("#notice")).to_contain_text("would be incomplete")


def test_a_dropped_file_and_its_names_stay_text(page, cluster, tmp_path):
    choose_only(page, "icon", "clte")
    drop(page, "notes.geojson", "{}")
    expect(page.locator("#notice")).to_contain_text("holds no geometry")
    stations = [
        {
            "type": "Feature",
            "properties": {"name": name},
            "geometry": {"type": "Point", "coordinates": at},
        }
        for name, at in ((MARKUP, [2, 48]), ("Lima", [-77, -12]))
    ]
    name, text = (
        f"{MARKUP}.geojson",
        json.dumps({"type": "FeatureCollection", "features": stations}),
    )
    drop(page, name, text)
    expect(page.locator("#legend")).to_have_text(f"{MARKUP}Lima")
    expect(page.locator("#title")).to_contain_text(name)
    (tmp_path / name).write_text(text)
    run(cluster, tmp_path, "sh", "-c", copied(page, "Command line"))
    saved = xarray.load_dataset(tmp_path / "series.nc")
    assert saved.station.values.tolist() == [MARKUP, "Lima"]
    assert saved.identical(xarray.load_dataset(download(page, "NetCDF").path(), engine="netcdf4"))


def test_forecasts_months_and_hours_are_plotted(page):
    type_place(page)
    for words, fields in ((["enfo"], 18), (["clmn"], 3), (["fesom"], 12)):
        choose_only(page, *words)
        expect(page.locator("#fields")).to_have_text(str(fields))
    choose_only(page, "enfo")
    page.get_by_label("levelist").select_option("500")
    expect(page.locator("#legend")).to_have_text("number 1number 2")


def test_a_simulation_grows_before_ones_eyes(page, cluster):
    lake = cluster.connect()
    steps = [
        gribs.message({"dataDate": 20300101 + n}, grid="global_ll", mars=False) for n in range(3)
    ]
    lake.ingest(steps[:2])
    choose_only(page, "2030-01-01")
    type_place(page)
    expect(page.locator("#fields")).to_have_text("2")
    lake.ingest(steps[2])
    expect(card(page, "2030-01-03")).to_contain_text("growing")
    expect(page.locator("#fields")).to_have_text("3")


def test_a_site_that_is_down_and_a_partial_answer_are_unmistakable(page, cluster):
    choose_only(page, "icon", "clte")
    type_place(page)
    expect(page.locator("#fields")).to_have_text("12")
    cluster.kill(*cluster.names(site="orca"))
    expect(page.locator("#outage")).to_contain_text("orca is down")
    expect(card(page, "icon", "clte")).to_contain_text("orca (down)")
    expect(page.locator("#notice")).to_contain_text(re.compile("Refused.*unreachable.*19900107"))
    expect(page.locator("#facts")).to_be_hidden()
    page.get_by_role("button", name="Show the rest").click()
    expect(page.locator("#title")).to_contain_text("Partial:")
    expect(page.locator("#notice")).to_contain_text(re.compile(r"Partial answer.*\(orca\)"))
    assert download(page, "CSV").suggested_filename == "cubelake-partial.csv"
    cluster.start(*cluster.names(site="orca"))
    expect(page.locator("#fields")).to_have_text("12")
    expect(page.locator("#outage")).to_be_hidden()
    expect(page.locator("#notice")).to_be_hidden()
    cluster.kill("kestrel-gateway-1")
    expect(page.locator("#outage")).to_contain_text("This gateway is not answering")
    cluster.start("kestrel-gateway-1")


def test_only_the_pages_own_files_are_served(http):
    assert "default-src 'none'" in http.get("/").headers["Content-Security-Policy"]
    assert http.get("/static/..%2Froutes.py").status_code == 404
    tag = http.get("/static/main.js").headers["ETag"]
    assert http.get("/static/main.js", headers={"If-None-Match": tag}).status_code == 304
