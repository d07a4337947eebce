"""The page's plots and cards of runs with holes, of two calendars, and of a closed site."""

import os
import re
import subprocess
import sys

import pytest
from playwright.sync_api import expect

from tests import gribs
from tests.as_a_user import day, grib
from tests.calendars.runs import drawn, fields
from tests.frontends.browser import (
    browser,  # noqa: F401
    card,
    choose_only,
    copied,
    settled,
    sign_in,
    type_place,
    visiting,
)
from tests.frontends.conftest import PATIENT, SHAPE
from tests.frontends.test_page_holdings import SEASONAL
from tests.lake import eventually

# The page gives no handle on its chart, so this keeps the last one that uPlot makes.
WATCH_CHARTS = """import('/static/vendor/libraries.js').then(() => {
  Object.defineProperty(Object.prototype, 'valToPos', { set(value) {
    Object.defineProperty(window.drawn = this, 'valToPos', { value });
  } });
})"""


def hourly(expver, hours):
    return [grib(day(hour // 24), hour % 24 * 100, expver=expver) for hour in hours]


def daily(expver, days, param=167):
    return [grib(day(each), expver=expver, param=param) for each in days]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(**SHAPE, settings=PATIENT)
    lake = cluster.connect("kestrel")
    eventually(lambda: all(link["up"] for link in lake.status()["links"]))
    for model, calendar, days in ("hadgem", "360_day", 60), ("miroc", "proleptic_gregorian", 59):
        lake.ingest(fields(drawn(calendar, "2001-01-01", days), model=model))
    return cluster


@pytest.fixture
def lake(cluster):
    return cluster.connect("kestrel")


@pytest.fixture
def page(browser, cluster):  # noqa: F811
    with visiting(browser, cluster.url()) as page:
        page.evaluate(WATCH_CHARTS)
        sign_in(page, cluster.token)
        type_place(page, "48, 2")
        yield page


def chart(page, expression):
    settled(page)
    expect(page.locator("#chart canvas")).to_be_visible()
    return page.evaluate(f"window.drawn.{expression}")


def plot_both(page, first="hadgem", second="miroc"):
    choose_only(page, first)
    card(page, second).get_by_role("checkbox").check()
    expect(page.locator("#legend li")).to_have_count(2)


def show(page, statistic):
    page.get_by_label("Show").select_option(statistic)
    expect(page.locator("#title")).to_contain_text(statistic)
    settled(page)


def type_end(page, text):
    page.locator("#to").fill(text)
    page.locator("#to").blur()


def fresh_card(page, name):
    page.reload()
    return card(page, name).inner_text().replace("\xa0", " ")


def test_a_second_calendar_takes_no_days_from_the_first(page, lake):
    for model, calendar in ("kace", "360_day"), ("cnrm", "proleptic_gregorian"):
        lake.ingest(fields(drawn(calendar, "2001-01-01", 90), model=model))
    choose_only(page, "kace")
    expect(page.locator("#fields")).to_have_text("90")
    type_end(page, "2001-02-30")
    expect(page.locator("#fields")).to_have_text("60")
    plot_both(page, "kace", "cnrm")
    expect(page.locator("#fields")).to_have_text("119")
    expect(page.locator("#to")).to_have_value("2001-02-30")
    type_end(page, "2001-02-28")
    expect(page.locator("#fields")).to_have_text("117")
    type_end(page, "2001-02-29")  # No one range ends there in both.
    expect(page.locator("#notice")).to_contain_text("calendar has 2001-02-29")


def test_totals_of_two_calendars_end_with_the_typed_day_in_each(page, lake):
    for expver, calendar in ("p015", "360_day"), ("p016", "noleap"):
        days = [20010226, 20010227, 20010228, *[20010229] * (calendar == "360_day")]
        keys = {"expver": expver, "paramId": 228, "stepType": "accum", "stepRange": "0-24"}
        totals = [gribs.message(keys | {"dataDate": own}, grid="global_ll") for own in days]
        lake.ingest(totals, set={"calendar": calendar})
    plot_both(page, "p015", "p016")
    expect(page.locator("#fields")).to_have_text("7")
    type_end(page, "2001-02-28")
    expect(page.locator("#fields")).to_have_text("6")


def test_whole_months_of_two_calendars_are_not_partial(page):
    plot_both(page)
    show(page, "monthly means")
    assert page.locator("#notice").is_hidden(), page.locator("#notice").inner_text()
    expect(page.locator("#fields")).to_have_text("119")


def test_a_copy_s_card_has_a_gap_of_under_a_day(page, lake):
    lake.ingest(hourly("p001", range(72)))
    lake.withdraw({"expver": "p001", "date": day(1), "time": "0100/to/2300/by/0100"}, "a slip")
    lake.copy({"expver": "p001"}, "orca")
    assert fresh_card(page, "p001").count("a gap") == 2


def test_a_card_has_the_holes_in_a_declared_schedule(page, lake):
    lake.ingest(hourly("p002", [*range(6), *range(24, 30)]), schedule="1h")
    assert "a gap" in fresh_card(page, "p002")


def test_a_declared_pause_is_no_gap(lake):
    hours = [0, 1, 2, 24, 25, 26]
    lake.ingest(hourly("p004", hours), schedule="every=1d, time=0000/0100/0200")
    assert lake.simulations("p004").simulations[0].sites[0].gaps == []


def test_a_card_counts_the_steps_of_all_variables(page, lake):
    lake.ingest(daily("p003", range(31)) + daily("p003", range(31, 60), param=151))
    assert "60 steps" in fresh_card(page, "p003")


def test_no_line_reaches_a_month_between_two_holes(page, lake):
    run = drawn("noleap", "2002-01-01", 10, "MS")[[0, 1, 4, 7, 8, 9]]
    lake.ingest(fields(run, model="holed"))
    choose_only(page, "holed")
    page.get_by_label("Allow partial").check()
    expect(page.locator("#fields")).to_have_text("6")
    assert chart(page, "data[1].filter((value) => value === null).length") == 2


def test_a_typed_date_is_used_or_refused(page):
    choose_only(page, "hadgem")
    for typed, count in ("2001-2-3", "33"), ("20010229", "59"):
        type_end(page, typed)
        expect(page.locator("#fields")).to_have_text(count)
    for typed in "30/01/2001", "2001-13-01":
        type_end(page, typed)
        expect(page.locator("#notice")).to_contain_text(f"To is not a date: {typed}")
        expect(page.locator("#to")).to_have_value(typed)
        expect(page.locator("#chart canvas")).to_have_count(0)


def test_three_cities_are_three_points(page, lake):
    lake.ingest(daily("p006", range(2)))
    choose_only(page, "p006")
    type_place(page, "Paris; Cairo; Moscow")
    expect(page.locator("#legend li")).to_have_text(["Paris, FR", "Cairo, EG", "Moscow, RU"])


@pytest.mark.parametrize(
    ("label", "program"), [("Python", sys.executable), ("Command line", "sh")], ids=["python", "sh"]
)
def test_the_copied_code_for_two_calendars_runs(page, cluster, tmp_path, label, program):
    plot_both(page)
    settled(page)
    path = os.pathsep.join([os.path.dirname(sys.executable), os.environ["PATH"]])
    env = os.environ | {"CUBELAKE_TOKEN": cluster.token, "PATH": path}
    command = [program, "-c", copied(page, label)]
    done = subprocess.run(command, env=env, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr[-300:]
    if label == "Python":
        assert "[119 rows" in done.stdout
    else:
        assert "2001-02-30" in (tmp_path / "series.csv").read_text()
    expect(page.get_by_role("button", name="NetCDF")).to_be_hidden()


def test_the_first_years_have_ticks(page, lake):
    lake.ingest(fields(drawn("proleptic_gregorian", "0001-01-01", 36, "MS"), model="early"))
    choose_only(page, "early")
    expect(page.locator("#fields")).to_have_text("36")
    low, high = chart(page, "scales.x.min"), chart(page, "scales.x.max")
    assert [tick for tick in chart(page, "axes[0]._splits") if low <= tick <= high]


def test_a_year_of_two_calendars_is_read_out_together(page, lake):
    for model, calendar in ("ukesm", "360_day"), ("access", "proleptic_gregorian"):
        lake.ingest(fields(drawn(calendar, "2001-01-01", 24, "MS"), model=model))
    plot_both(page, "ukesm", "access")
    show(page, "yearly means")
    page.locator("#chart").press("Home")
    assert all(page.locator("#legend output").all_text_contents())


def test_the_axis_of_one_value_stays_near_it(page, lake):
    lake.ingest(daily("p011", [0]))
    choose_only(page, "p011")
    expect(page.locator("#fields")).to_have_text("1")
    assert chart(page, "scales.y.max") - chart(page, "scales.y.min") < 100


def test_the_bar_is_unbroken_where_a_run_goes_on_at_another_site(page, lake):
    lake.ingest(daily("p012", range(3)))
    lake.ingest(daily("p012", range(3, 6)), site="orca")
    page.reload()
    expect(bars := card(page, "p012").locator(".timeline span")).to_have_count(2)
    ends = "all => all.map((one) => [one.offsetLeft, one.offsetLeft + one.offsetWidth])"
    (_, end), (start, _) = sorted(bars.evaluate_all(ends))
    assert start - end <= 1


def test_a_reinstated_end_is_no_growth_to_a_page_that_never_saw_it(page, lake):
    lake.ingest(daily("p013", range(4)))
    lake.withdraw(end := {"expver": "p013", "date": day(3)}, "a slip")
    assert "3 steps" in fresh_card(page, "p013")
    lake.reinstate(end)
    expect(card(page, "p013")).to_contain_text("4 fields")
    assert "growing" not in card(page, "p013").inner_text()


def test_the_listing_tells_how_far_a_forecast_had_come_before_a_withdrawal(lake):
    lake.ingest([grib(day(n), 0, s, cls="od", expver="p050") for n in (0, 1) for s in (0, 6, 12)])
    lake.withdraw({"expver": "p050", "date": day(1), "step": 12}, "a slip")
    latest = max(lake.simulations("p050").simulations, key=lambda one: one.first)
    assert latest.last_saved == latest.first + 12 * 3600


def test_a_card_has_both_expiries(page, lake):
    lake.ingest(daily("p014", [0]), expires="2d")
    lake.ingest(daily("p014", [1]), expires="400d")
    expiries = fresh_card(page, "p014").partition("kept")[2]
    assert len(set(re.findall(r"\d{4}-\d\d-\d\d", expiries))) == 2


def test_a_seasonal_card_has_the_dates_of_its_plot(page, lake):
    lake.ingest(SEASONAL)
    choose_only(page, "msmm")
    expect(page.get_by_label("From")).to_have_value("2020-01-01")
    assert "2020-01-01 to 2020-03-31" in card(page, "msmm").locator(".holding").inner_text()


@pytest.mark.parametrize("typed", ["2019-03", "365_day"])
def test_the_filter_finds_a_month_and_a_calendar_s_other_name(page, lake, typed):
    lake.ingest(fields(drawn("365_day", "2019-03-01", 3), model="cesm"))
    with page.expect_response(re.compile(typed)):
        page.get_by_label("Filter simulations").fill(typed)
    expect(card(page, "miroc")).to_have_count(0)
    assert card(page, "cesm").count() == 1


@pytest.fixture
def closed_orca(lake):
    lake.ingest(daily("p009", range(7)), site="orca")
    lake.maintenance("orca")
    yield
    lake.maintenance("orca", end=True)


def test_a_plot_returns_with_its_site(closed_orca, page, lake):
    choose_only(page, "p009")
    expect(page.locator("#notice")).to_contain_text("maintenance")
    lake.maintenance("orca", end=True)
    expect(card(page, "p009")).not_to_contain_text("maintenance")
    expect(page.locator("#notice")).to_be_hidden(timeout=10_000)


def test_a_closed_site_s_page_lets_its_user_sign_out(browser, cluster, lake):  # noqa: F811
    with visiting(browser, cluster.url("orca")) as page:
        sign_in(page, cluster.token)
        expect(page.locator("#sign-out")).to_be_visible()
        lake.maintenance("orca")
        try:
            page.reload()
            expect(page.locator("#outage")).to_contain_text("maintenance")
            assert page.locator("#sign-out").is_visible()
            assert page.locator(f"a[href^='{cluster.url('kestrel')}']").count()
            page.locator("#sign-out").click()
            expect(page.get_by_label("Token")).to_be_visible()
        finally:
            lake.maintenance("orca", end=True)
