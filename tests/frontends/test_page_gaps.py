"""The listing and the page show what is not there."""

from datetime import date, timedelta
from pathlib import Path

import pytest
from playwright.sync_api import expect

from tests import gribs
from tests.frontends.browser import (
    browser,  # noqa: F401
    card,
    choose_only,
    download,
    settled,
    sign_in,
    type_place,
    visiting,
)
from tests.frontends.test_page_holdings import gfs, rain
from tests.lake import eventually

JANUARY, DECEMBER = range(31), range(334, 365)


def on_days(expver, days):
    keys = {"class": "ea", "type": "an", "expver": expver, "paramId": 167}
    dates = (int(f"{date(1990, 1, 1) + timedelta(day):%Y%m%d}") for day in days)
    return [gribs.message(keys | {"dataDate": one}, grid="global_ll") for one in dates]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(sites=["orca", "lynx"], nodes=1, copies=1)
    eventually(lambda: all(link["up"] for link in cluster.connect().status()["links"]))
    return cluster


@pytest.fixture
def lake(cluster):
    return cluster.connect("orca")


@pytest.fixture
def page(browser, cluster):  # noqa: F811
    with visiting(browser, cluster.url()) as page:
        sign_in(page, cluster.token)
        type_place(page, "50, 10")
        yield page


def gaps_of(lake, expver):
    """Returns each site's gaps, in days from its first step."""
    [run] = lake.simulations(f"expver={expver}").simulations
    return [[[(at - s.first) // 86400 for at in gap] for gap in s.gaps] for s in run.sites]


def test_a_copy_has_the_gap_of_its_original(lake):
    lake.ingest(on_days("g001", range(12)))
    lake.withdraw({"expver": "g001", "date": "19900104/to/19900108"}, "a slip")
    lake.copy({"expver": "g001"}, "lynx")
    assert gaps_of(lake, "g001") == [[[2, 8]]] * 2


@pytest.mark.parametrize(
    ("expver", "uploads", "gaps"),
    [
        ("g002", [JANUARY, DECEMBER], [[30, 334]]),
        ("g003", [DECEMBER, [180], JANUARY], [[30, 180], [180, 334]]),
        ("g004", [range(0, 12, 2), range(1, 12, 2)], []),
        ("g005", [[0, 31, 59, 90, 120]], []),
        ("g006", [range(5), range(9, 40, 5)], []),
    ],
)
def test_times_that_never_came_are_a_gap_in_any_order(lake, expver, uploads, gaps):
    for days in uploads:
        lake.ingest(on_days(expver, days))
    assert gaps_of(lake, expver) == [gaps]


def test_a_step_with_two_periods_counts_once(lake):
    spans = {f"{start}-{end}" for end in range(3, 49, 3) for start in (0, (end - 1) // 6 * 6)}
    receipt = lake.ingest([gfs(n, rain(span)) for n, span in enumerate(sorted(spans))])
    assert lake.simulations("kwbc").simulations[0].sites[0].steps == len(receipt.steps) == 16


def test_no_line_crosses_months_without_data(page, lake):
    lake.ingest(on_days("g007", [*JANUARY, *DECEMBER]))
    choose_only(page, "g007")
    page.get_by_label("Show").select_option("monthly means")
    expect(page.locator("#title")).to_contain_text("monthly means")
    coloured = """(canvas) => {
      const { data } = canvas.getContext("2d").getImageData(canvas.width / 2, 0, 1, canvas.height);
      return data.some((red, n) => n % 4 === 0 && data[n + 3] > 99 && data[n + 2] > red + 99);
    }"""
    assert not page.locator("#chart canvas").evaluate(coloured)


def test_a_download_is_marked_if_a_ticked_forecast_is_not_in_it(page, lake):
    starts = ({"expver": "g008", "paramId": 167, "dataDate": day} for day in (20111217, 20111218))
    lake.ingest([gribs.message(keys, grid="global_ll") for keys in starts])
    choose_only(page, "20111217")
    card(page, "20111218").get_by_role("checkbox").check()
    expect(page.locator("#fields")).to_have_text("2")
    page.get_by_label("To", exact=True).fill("2011-12-17")
    expect(page.locator("#notice")).to_contain_text("in the plot and its downloads")
    saved = download(page, "CSV")
    last_row = Path(saved.path()).read_text().splitlines()[-1]
    assert saved.suggested_filename.endswith("-partial.csv")
    assert "absent" in last_row and "g008_20111218" in last_row


def test_a_tick_that_takes_another_away_says_why(page, lake):
    for model, generation in ("first", "1"), ("second", "2"):
        lake.ingest(on_days("g009", [0]), set={"model": model, "generation": generation})
    choose_only(page, "first")
    card(page, "second").get_by_role("checkbox").check()
    expect(page.locator("#unlisted")).to_contain_text("Unticked first")
    expect(page.locator("#unlisted")).to_contain_text("differ in generation, model")


def test_a_value_that_is_read_out_stays_while_the_run_grows(page, lake):
    lake.ingest(on_days("g010", range(3)))
    choose_only(page, "g010")
    expect(page.locator("#fields")).to_have_text("3")
    page.locator("#chart").press("End")
    lake.ingest(on_days("g010", [3]))
    expect(page.locator("#fields")).to_have_text("4")
    assert page.locator("#when").text_content() == "1990-01-03"


def test_a_notice_of_many_scattered_dates_is_short(page, lake):
    lake.ingest(on_days("g011", range(-1825, 365, 5)))
    lake.ingest(on_days("g012", range(1, 3650, 5)))
    choose_only(page, "g011")
    card(page, "g012").get_by_role("checkbox").check()
    page.locator("#join").check()
    page.get_by_label("Show").select_option("yearly means")
    settled(page)
    expect(page.locator("#notice li").first).to_be_visible()
    assert len(page.locator("#notice").text_content()) < 500


def test_the_bar_shows_the_original_beside_a_copy_that_is_cut_off(page, cluster, lake):
    lake.ingest(on_days("g013", range(3)))
    lake.copy({"expver": "g013"}, "lynx")
    bar = card(page, "g013").locator(".timeline")
    expect(bar.locator("span")).to_have_count(2)
    cluster.links.cut("orca", "lynx")
    try:
        expect(bar.locator(".down")).to_have_count(1)
        lanes = "all => all.map((one) => [one.offsetTop, one.offsetHeight])"
        assert sorted(bar.locator("span").evaluate_all(lanes)) == [[0, 4], [4, 4]]
    finally:
        cluster.links.heal("orca", "lynx")
