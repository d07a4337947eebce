"""The web page asks for what its form shows, and reports what the lake says."""

import json
import math
import re
from datetime import datetime, timedelta

import pandas
import pyproj
import pytest
from playwright.sync_api import expect

from cubelake.grib.synthetic import climate_field
from tests import gribs
from tests.frontends.browser import (
    browser,  # noqa: F401
    card,
    choose_only,
    download,
    drop,
    in_module,
    plotted,
    request_of,
    settled,
    sign_in,
    type_place,
    values,
    visiting,
)
from tests.frontends.holdings import DAYS, climate, values_at
from tests.lake import eventually

PLACE = 50, 10
BY_SHARES = {"area": "mean", "weights": "fraction"}
HOURS = range(0, 48, 12)
RAIN_STEPS = ["0-3", "0-6", "6-9", "6-12", "12-15", "12-18", "18-21", "18-24"]
RAIN_STEPS += [f"0-{hour}" for hour in range(9, 25, 3)]
FIFTH_DAYS = [datetime(1990, 1, 1) + timedelta(day) for day in range(0, 730, 5)]


def field(seed, keys, **options):
    return gribs.message(keys, grid="global_ll", seed=seed, **options)


def member(number, hour, param=130, level=850):
    keys = {"class": "ea", "stream": "enda", "type": "an", "productDefinitionTemplateNumber": 1}
    keys |= {"number": number, "dataDate": 20170101 + hour // 24, "dataTime": hour % 24 * 100}
    keys |= {"typeOfLevel": "isobaricInhPa", "level": level, "paramId": param}
    return field(number + hour + param + level, keys)


def rain(steps):
    keys = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 1}
    keys |= {"parameterCategory": 1, "parameterNumber": 8, "stepRange": steps}
    return field(RAIN_STEPS.index(steps), keys | {"dataDate": 20220627, "dataTime": 0}, mars=False)


def run(day, step):
    return field(day + step, {"dataDate": 20200100 + day, "paramId": 167, "step": step})


def coarse(param, when, expver):
    return climate_field("icon", param, when, nside=2, keys={"expver": expver})


def shown(*messages):
    return [f"{values_at([message], *PLACE).item():.6g}" for message in messages]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=1, copies=1, settings={"silence": 10})
    lake = cluster.connect()
    lake.ingest([climate("icon", param, day) for day in DAYS for param in ("2t", "msl")])
    aloft = [(param, level) for param in (129, 130) for level in (500, 850)]
    lake.ingest([member(n, hour, *on) for hour in HOURS for n in (2, 3) for on in aloft])
    lake.ingest([*map(rain, RAIN_STEPS), *(run(day, step) for day in (1, 3) for step in (0, 6))])
    lake.ingest([coarse(own, day, "0005") for day in FIFTH_DAYS for own in ("2t", "avg_tprate")])
    return cluster


@pytest.fixture
def page(browser, cluster):  # noqa: F811
    with visiting(browser, cluster.url()) as page:
        sign_in(page, cluster.token)
        type_place(page, "50, 10")
        choose_only(page, "icon", "0001")
        expect(page.locator("#fields")).to_have_text("12")
        yield page


def test_a_members_withdrawn_end_is_refused_with_its_reason(page, cluster):
    choose_only(page, "enda")
    page.get_by_label("Filter simulations").fill("temperature, member 3, 850 hPa")
    expect(page.locator("#title")).to_contain_text(re.compile("Temperature.*850.hPa, member.3"))
    assert values(page) == shown(*(member(3, hour) for hour in HOURS))
    assert request_of(page)["valid"] == "2017-01-01T00:00:00Z/to/2017-01-02T12:00:00Z"
    expect(page.get_by_label("To", exact=True)).to_have_value("2017-01-02")
    expect(page.locator("#to-time")).to_have_text("12:00 UTC")
    cluster.connect().withdraw({"stream": "enda", "number": 3, "date": 20170102}, reason="blew up")
    expect(page.locator("#notice")).to_contain_text(
        re.compile(r"Refused.*withdrawn \(blew up\), 2 fields: date=20170102")
    )
    expect(page.locator("#chart canvas")).to_have_count(0)


def test_a_growing_run_cuts_no_other_short_and_has_daily_means(page, cluster):
    hours = [DAYS[0] + timedelta(hours=hour) for hour in range(0, 60, 6)]
    lake = cluster.connect()
    lake.ingest([coarse("2t", hour, "0002") for hour in hours[:-1]])
    card(page, "0002").get_by_role("checkbox").check()
    expect(page.locator("#fields")).to_have_text("21")
    lake.ingest(coarse("2t", hours[-1], "0002"))
    expect(card(page, "0002")).to_contain_text("growing")
    expect(page.locator("#fields")).to_have_text("22")
    assert [len(curve) for curve in plotted(page).values()] == [12, 10]
    assert pandas.read_csv(download(page, "CSV").path()).value.count() == 22
    choose_only(page, "0002")
    steps = list(map(float, values(page)))
    page.get_by_label("Show").select_option("daily means")
    first, second, last = values(page)
    assert float(first) == pytest.approx(sum(steps[:4]) / 4, rel=1e-5)
    assert "part" not in second and last.endswith("(part)")
    expect(page.locator("#notice")).to_have_class("partial")


def test_a_withdrawal_breaks_the_bar_and_its_reason_is_shown(page, cluster):
    lake = cluster.connect()
    lake.ingest([coarse("2t", day, "0003") for day in DAYS])
    choose_only(page, "0003")
    for day in (2, 4, 6, 8, 10):
        lake.withdraw({"expver": "0003", "date": 19900100 + day}, reason=f"<b>slip {day}")
    expect(card(page, "0003").locator(".timeline span")).to_have_count(6)
    page.get_by_text("and 1 more").click()
    for day in (2, 4, 6, 8, 10):
        expect(page.get_by_text(f"withdrawn (<b>slip {day})")).to_be_in_viewport(ratio=1)
    lake.withdraw({"expver": "0003"}, reason="wrong forcing")
    expect(page.locator("#notice")).to_contain_text(re.compile("no longer in.*wrong forcing"))
    assert "expired" not in page.locator("#notice").text_content()
    page.reload()
    expect(page.locator("#notice")).to_contain_text("Not found: there is no simulation named")


def test_dates_that_a_withdrawal_shortens_come_with_its_reason(page, cluster):
    lake = cluster.connect()
    lake.ingest([coarse("2t", day, "0013") for day in DAYS])
    choose_only(page, "0013")
    lake.withdraw({"expver": "0013", "date": "19900110/to/19900112"}, reason="blew up")
    expect(page.get_by_label("To", exact=True)).to_have_value("1990-01-09")
    expect(page.locator("#notice")).to_contain_text("withdrawn (blew up), 3 fields: date=19900110")
    assert len(values(page)) == 9


@pytest.mark.parametrize("ending", ["revoked", "signed out"])
def test_the_next_user_finds_nothing_of_the_last(browser, cluster, ending):  # noqa: F811
    admin, expver = cluster.connect(), ending[:4]
    admin.ingest(coarse("msl", datetime(1977, 7, 7), expver), project="secret")
    first = admin.issue_token(f"ana-{expver}", "read", projects=["secret"])
    with visiting(browser, cluster.url()) as page:
        sign_in(page, first["token"])
        page.get_by_label("Filter simulations").fill(f"expver={expver}")
        expect(card(page)).to_have_count(1)
        choose_only(page, expver)
        type_place(page, "Lima")
        expect(page.locator("#title")).to_contain_text("pressure")
        link = page.url
        if ending == "revoked":
            admin.revoke(id=first["id"])
        else:
            page.get_by_role("button", name="Sign out").click()
        expect(page.get_by_label("Token")).to_be_visible()
        assert page.url == f"{cluster.url()}/"
        sign_in(page, admin.issue_token("ben", "read")["token"])
        expect(card(page, "0005")).to_be_visible()
        typed = page.locator("input").evaluate_all("all => all.map(each => each.value).join()")
        kept = page.evaluate("JSON.stringify([history.state, Object.keys(sessionStorage)])")
        address = page.url.removeprefix(cluster.url())  # Its port may have those digits.
        left = page.locator("main").text_content() + address + typed + kept
        assert not re.search(rf"{expver}\b|1977", left) and "Lima" not in typed + page.url
        page.goto(link)
        expect(page.locator("#notice")).to_contain_text("Not found: there is no simulation named")


def test_each_value_is_read_out_with_its_own_period(page):
    choose_only(page, "kwbc")
    settled(page)
    read = set()
    for key in ["Home", *["ArrowRight"] * len(RAIN_STEPS)]:
        page.locator("#chart").press(key)
        for text in filter(None, page.locator("#legend output").all_text_contents()):
            value, _, own = text.removeprefix(": ").partition(" ")
            read.add((own.strip("()") or page.locator("#when").text_content(), value))

    def period(steps):
        ends = [datetime(2022, 6, 27) + timedelta(hours=int(end)) for end in steps.split("-")]
        text = " to ".join(f"{end:%F %R}".removesuffix(" 00:00") for end in ends)
        return "2022-06-27" if steps == "0-24" else text

    assert read == {(period(steps), *shown(rain(steps))) for steps in RAIN_STEPS}


def test_only_statistics_that_can_be_answered_are_offered(page):
    def offered():
        return page.locator("#show option").all_text_contents()[1:]

    choose_only(page, "kwbc")
    assert offered() == ["daily totals"]
    choose_only(page, "0005")
    page.get_by_label("Variable").select_option("235055")  # one day's mean of every five
    assert offered() == ["daily means", "daily totals", "daily maxima", "daily minima"]
    page.get_by_label("Show").select_option("daily totals")
    assert len(values(page)) == len(FIFTH_DAYS) and page.locator("#notice").is_hidden()
    page.get_by_label("Variable").select_option("167")
    expect(page.get_by_label("Show")).to_have_value("each step")
    assert "reduce" not in request_of(page) and not re.search("daily|totals", str(offered()))
    spring = [float(v) for day, v in plotted(page)["icon"].items() if "1990-03" < day < "1990-06"]
    page.get_by_label("Show").select_option("seasonal means")
    seasons = values(page)
    assert ["part" in value for value in seasons] == [True, *[False] * 7, True]
    assert float(seasons[1]) == pytest.approx(sum(spring) / len(spring), rel=1e-5)


def test_a_typed_day_of_totals_is_the_day_on_which_they_fell(page, cluster):
    keys = {"class": "ea", "expver": "0006", "productDefinitionTemplateNumber": 8, "paramId": 228}
    halves = [field(n, keys | {"stepRange": f"{n}-{n + 12}"}) for n in range(12, 96, 12)]
    cluster.connect().ingest(halves)
    choose_only(page, "0006")
    periods = list(next(iter(plotted(page).values())))
    day = next(own[:10] for own in periods[2:] if own[10:14] == " to ")
    at = next(n for n, own in enumerate(periods) if own.startswith(f"{day} to"))
    for label in ("From", "To"):
        page.get_by_label(label, exact=True).fill(day)
    expect(page.locator("#fields")).to_have_text("2")
    page.get_by_label("Show").select_option("daily totals")
    [total] = values(page)
    expect(page.locator("#title")).to_contain_text(" per day)")
    assert float(total) == pytest.approx(values_at(halves[at : at + 2], *PLACE).sum(), rel=1e-5)


def test_two_runs_are_two_named_curves(page):
    choose_only(page, "20200101")
    card(page, "20200103").get_by_role("checkbox").check()
    expect(page.locator("#fields")).to_have_text("4")
    curves = {label[:17]: list(curve.values()) for label, curve in plotted(page).items()}
    assert curves == {f"run of 2020-01-0{d}": shown(run(d, 0), run(d, 6)) for d in (1, 3)}


def test_a_tick_that_the_filter_hides_is_named_and_then_dropped(page):
    page.get_by_label("Filter simulations").fill("2m temperature, expver 0005")
    expect(page.locator("#unlisted")).to_contain_text("icon")
    card(page).get_by_role("checkbox").check()
    expect(page.locator("#fields")).to_have_text(str(len(FIFTH_DAYS)))
    assert request_of(page)["expver"] == "0005" and not page.locator("#unlisted").inner_text()


def test_a_failed_download_is_retried_and_notices_end_with_success(page):
    page.route("**/v1/extract?format=csv", lambda route: route.abort(), times=1)
    page.get_by_role("button", name="CSV").press("Enter")
    expect(page.locator("#notice")).to_contain_text("The download failed")
    assert len(pandas.read_csv(download(page, "Retry").path())) == 12
    expect(page.locator("#notice")).to_be_hidden()
    with page.expect_download():
        page.get_by_role("button", name="NetCDF").press("Enter")
    expect(page.get_by_role("button", name="NetCDF")).to_be_focused()
    type_place(page, "Atlantis")
    expect(page.locator("#notice")).to_contain_text("Atlantis")
    type_place(page, "50, 10")
    expect(page.locator("#notice")).to_be_hidden()
    page.reload()
    expect(page.get_by_label("Place:")).to_have_value("50, 10")


def test_the_axis_has_room_for_its_labels(page):
    page.add_init_script(
        """const write = CanvasRenderingContext2D.prototype.fillText;
        window.lefts = [];
        CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
          if (/^\\d{6}/.test(text)) lefts.push(x - this.measureText(text).width);
          write.call(this, text, x, y);
        };"""
    )
    page.reload()
    page.get_by_label("Variable").select_option("151")
    assert min(eventually(lambda: page.evaluate("lefts"))) >= 0


def click_at(page, longitude, latitude, up=0):
    x, y = in_module(page, "map", f"it.map.getPixelFromCoordinate([{longitude}, {latitude}])")
    page.locator("#map").click(position={"x": x, "y": y - up})


def look_at(page, centre, resolution):
    settled(page)
    view = f"it.view.setCenter({centre}), it.view.setResolution({resolution}), it.map.renderSync()"
    in_module(page, "map", f"({view})")


def area_mean(cluster, request, feature):
    keys = {name: value for name, value in request.items() if name != "feature"}
    [series] = cluster.connect().extract(keys, feature=feature).series()
    return series.values[:, 0]


@pytest.mark.parametrize("waist", [130, 160])
def test_a_wide_drawing_is_the_area_that_is_shaded(page, cluster, waist):
    look_at(page, [0, 35], 0.35)
    page.get_by_role("button", name="Polygon").click()
    for corner in [(-160, 20), (160, 20), (waist, 35), (160, 50), (-160, 50), (-waist, 35)]:
        click_at(page, *corner)
    page.get_by_role("button", name="Finish").click()
    expect(page.locator("#title")).to_contain_text("mean over the polygon")
    request = request_of(page)
    keys = {name: value for name, value in request.items() if name != "reduce"}
    [cells] = cluster.connect().extract(keys).series()
    east = (cells.longitude + 180) % 360 - 180
    assert abs(east).min() < 3 and 150 < abs(east).max() < 161
    by_shares = area_mean(cluster, request | {"reduce": BY_SHARES}, request["feature"])
    assert list(map(float, values(page))) == pytest.approx(by_shares, rel=1e-5)


def test_a_click_on_a_citys_name_is_that_city(page):
    look_at(page, [37, 55], 0.3)
    over_name = "it.cityAt(it.map.getPixelFromCoordinate([37.62, 55.75]).map((p, n) => p - 10 * n))"
    eventually(lambda: in_module(page, "map", over_name))
    click_at(page, 37.62, 55.75, up=10)
    expect(page.locator("#title")).to_contain_text("at Moscow, RU")
    assert request_of(page)["feature"]["coordinates"] == [37.62, 55.75]


def test_two_typed_points_are_two_curves_and_a_doubtful_pair_is_refused(page):
    type_place(page, "10,10;20,20")
    expect(page.locator("#notice")).to_contain_text("could be two points or one")
    type_place(page, "10, 10; Lima")
    expect(page.locator("#legend li")).to_have_text(["10.00°N 10.00°E", "Lima, PE"])
    places = [each["geometry"]["coordinates"] for each in request_of(page)["feature"]["features"]]
    assert places == [[10, 10], [-77.03, -12.04]]


def box(west, south, east, north):
    ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
    return {"type": "Polygon", "coordinates": [ring]}


def collection(*features):
    own = [{"type": "Feature", "geometry": shape, "properties": about} for shape, about in features]
    return json.dumps({"type": "FeatureCollection", "features": own})


def test_each_basin_of_a_file_is_a_curve_or_a_note_says_that_they_are_pooled(page, cluster):
    basins = {"Danube": box(10, 42, 28, 50), "Congo": box(12, -10, 30, 5)}
    drop(page, "two.geojson", collection(*((basins[n], {"n": 1, "name": n}) for n in basins)))
    expect(page.locator("#legend li")).to_have_text(list(basins))
    request = request_of(page) | {"reduce": BY_SHARES}
    for name, curve in plotted(page).items():
        expected = area_mean(cluster, request, basins[name])
        assert list(map(float, curve.values())) == pytest.approx(expected, rel=1e-5)
    drop(page, "bare.geojson", collection(*((shape, None) for shape in basins.values())))
    expect(page.locator("#notes")).to_contain_text("The 2 areas are pooled")


def test_a_file_in_another_reference_system_is_drawn_where_it_lies(page):
    corners = 3e5, 5.2e6, 9e5, 6e6
    drop(page, "utm.geojson", json.dumps(box(*corners) | {"crs": "EPSG:25832"}))
    expect(page.locator("#title")).to_contain_text("utm.geojson")
    layer = "it.map.getLayers().getArray().at(-1).getSource().getExtent()"
    to_degrees = pyproj.Transformer.from_crs(25832, 4326, always_xy=True)
    expected = to_degrees.transform_bounds(*corners)
    assert in_module(page, "map", layer) == pytest.approx(expected, abs=0.01)
    drop(page, "nowhere.geojson", json.dumps(box(*corners)))
    expect(page.locator("#notice")).to_contain_text("nowhere.geojson cannot be used")
    assert math.isinf(in_module(page, "map", layer)[0])
    expect(page.locator("#chart canvas")).to_have_count(0)


def test_a_place_comes_back_as_the_lake_fills_it(http):
    def place(ring):
        feature = {"type": "Polygon", "coordinates": [ring]}
        return http.post("/v1/place", json={"feature": feature}).json()["coordinates"]

    [[across]] = place([[170, 0], [179, 0], [-179, 0], [-170, 0], [-179, 9], [179, 9]])
    assert sorted({x % 360 for x, _ in across}) == [170, 179, 181, 190]
    assert max(x for x, _ in across) - min(x for x, _ in across) == 20
    assert len(place([[0, 0], [9, 9], [9, 0], [0, 9]])) == 2  # a bow tie
    assert place([[0, 0], [9, 9], [0, 0]]) == []


def test_one_length_of_period_is_complete(page):
    choose_only(page, "kwbc")
    page.get_by_label("period").select_option("6h")
    assert values(page) == shown(*map(rain, ["0-6", "6-12", "12-18", "18-24"]))
    expect(page.locator("#notice")).to_be_hidden()
