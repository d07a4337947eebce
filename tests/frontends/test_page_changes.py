"""The web page follows corrections and withdrawals, and calls no part of an answer the whole."""

import json
import re
from datetime import datetime, timedelta

import numpy as np
import pandas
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
    settled,
    sign_in,
    type_place,
    values,
    visiting,
)
from tests.frontends.conftest import PATIENT, SHAPE
from tests.frontends.test_page_answers import box, collection, member, shown
from tests.lake import eventually

DAYS = [datetime(1990, 1, 1) + timedelta(day) for day in range(90)]


def daily(expver, days, param="2t", seed=0, **keys):
    keys |= {"expver": expver}
    return [climate_field("icon", param, day, nside=2, seed=seed, keys=keys) for day in days]


def field(keys, value=None, **options):
    return gribs.message(keys, grid="global_ll", values=value, **options)


def running_total(hours, day=20220627):
    keys = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 1}
    keys |= {"parameterCategory": 1, "parameterNumber": 8, "stepRange": f"0-{hours}"}
    return field(keys | {"dataDate": day}, np.full(684, hours**2 / 36), mars=False)


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(**SHAPE, settings=PATIENT)
    cluster.connect().ingest(daily("0001", DAYS[:3]))
    return cluster


@pytest.fixture
def lake(cluster):
    return cluster.connect("kestrel")


@pytest.fixture
def page(browser, cluster):  # noqa: F811
    with visiting(browser, cluster.url()) as page:
        sign_in(page, cluster.token)
        type_place(page, "50, 10")
        yield page


def test_a_correction_is_plotted_and_a_withdrawn_variable_gives_its_reason(page, lake):
    def analysis(day, param, seed=0):
        keys = {"class": "rd", "expver": "0002", "paramId": param, "dataDate": 20200101 + day}
        return field(keys, seed=seed)

    lake.ingest([analysis(day, param) for day in range(3) for param in (167, 151)], expires="2d")
    choose_only(page, "0002")
    assert values(page) == shown(analysis(0, 167)) * 3
    with page.expect_response("**/v1/extract*", timeout=60_000):
        lake.ingest(corrected := analysis(2, 167, seed=1), replace=True, expires="1d")
    eventually(lambda: values(page)[2:] == shown(corrected))
    assert f"{pandas.read_csv(download(page, 'CSV').path()).value[2]:.6g}" == shown(corrected)[0]
    lake.withdraw({"expver": "0002", "param": 167}, reason="wrong units")
    expect(page.locator("#notice")).to_contain_text("withdrawn (wrong units)")
    expect(page.get_by_label("Variable")).to_have_value("167")


def test_a_first_daily_total_has_the_step_before_it_subtracted(page, lake):
    lake.ingest([running_total(hours) for hours in range(6, 73, 6)])
    choose_only(page, "kwbc")
    page.get_by_label("Show").select_option("daily totals")
    page.get_by_label("From").fill("2022-06-28")
    eventually(lambda: values(page) == ["48", "80"])
    expect(page.locator("#notice")).to_be_hidden()
    lake.ingest([running_total(hours, 20220628) for hours in range(6, 73, 6)])
    expect(page.locator("#notes")).to_contain_text("give no daily totals")  # The runs overlap.


def test_all_of_a_withdrawn_end_is_counted_and_its_return_is_no_growth(page, lake):
    lake.ingest(daily("0003", DAYS, realization=3))
    page.reload()
    choose_only(page, "0003")
    expect(page.locator("#title")).to_contain_text(re.compile("realization.3"))
    assert "realization-3" in download(page, "CSV").suggested_filename
    page.get_by_label("Show").select_option("monthly means of daily maxima")
    expect(page.locator("#title")).to_contain_text("monthly means")
    expect(page.locator("#fields")).to_have_text("90")
    end = {"expver": "0003", "date": "19900201/to/19900331"}
    lake.withdraw(end, reason="blew up")
    expect(page.locator("#notice")).to_contain_text("withdrawn (blew up), 59 fields")
    lake.reinstate(end)
    expect(page.locator("#fields")).to_have_text("90")
    expect(card(page, "0003")).not_to_contain_text("growing", timeout=1)


def test_a_run_that_lacks_the_variable_is_named(page, lake):
    lake.ingest(
        [field({"dataDate": d, "paramId": p}) for d, p in ((20210101, 167), (20210105, 151))]
    )
    choose_only(page, "20210101")
    card(page, "20210105").get_by_role("checkbox").check()
    expect(page.locator("#notice")).to_contain_text(re.compile("Partial.*20210105.* does not have"))
    expect(page.locator("#title")).to_contain_text(re.compile("^Partial.*20210101"))
    assert "20210105" not in download(page, "CSV").suggested_filename


def test_an_area_has_one_mean_a_name_and_a_note_of_what_has_no_values(page, lake):
    gappy = np.where(np.arange(684) % 36 == 1, np.nan, np.arange(684.0))
    lake.ingest(field({"class": "rd", "expver": "0004"}, gappy))
    choose_only(page, "0004")
    basins = {
        "Danube": box(6, 42, 28, 51),
        "Rhine": box(31, 41, 33, 43),
    }  # The second has no centre.
    areas = [(basins[name], {"area_km2": 7.5 * len(name), "BASIN": name}) for name in basins]
    drop(page, "two.geojson", collection(*areas))
    expect(page.locator("#legend li")).to_have_text(list(basins))
    expect(page.locator("#notes")).to_contain_text("as little as 59% of an area")
    for name, mean in zip(basins, values(page), strict=True):
        drop(page, f"{name}.geojson", json.dumps(basins[name]))
        expect(page.locator("#title")).to_contain_text(name)
        assert values(page) == [mean]
    type_place(page, across := "10, 170; 10, 190; 30, 190; 10, 170")
    expect(page.locator("#title")).to_contain_text("the polygon")
    expect(page.get_by_label("Place:")).to_have_value(across)


def test_back_shows_nothing_of_a_user_who_has_signed_out(page, cluster):
    choose_only(page, "icon", "0001")
    settled(page)
    page.goto(f"{cluster.url()}/#from=1990-01-02")
    expect(page.get_by_label("From")).to_have_value("1990-01-02")
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    page.go_back()
    expect(page).to_have_url(f"{cluster.url()}/")
    expect(page.get_by_label("Place:", exact=False)).to_have_value("")


def test_a_copy_counts_once_and_a_silent_site_marks_every_plot(page, cluster, lake):
    lake.ingest([member(number, hour) for hour in (0, 12) for number in (1, 2)], expires="7d")
    request = {"stream": "enda", "number": "all", "time": "all", "area": "global"}
    alone = lake.extract(request).whole_bytes
    lake.copy({"stream": "enda"}, to="orca", expires="400d")
    assert lake.extract(request).whole_bytes == pytest.approx(alone, rel=0.2)
    choose_only(page, "enda")
    expect(card(page, "enda")).to_contain_text("orca")
    assert (
        len(set(re.findall(r"4 fields, kept until (\S{10})", card(page, "enda").inner_text()))) == 2
    )
    expect(page.locator("#fields")).to_have_text("4")
    cluster.kill("orca-gateway-1")  # It may take further members, or later steps.
    try:
        expect(page.locator("#outage")).to_contain_text("orca is down")
        for chosen, curves in (("all", 2), ("1", 1)):
            page.get_by_label("member").select_option(chosen)
            expect(page.locator("#notice")).to_contain_text(
                "orca is unreachable, and may hold more"
            )
            expect(page.locator("#title")).to_contain_text("Partial:")
            assert len(values(page)) == 2 * curves
            assert download(page, "CSV").suggested_filename.endswith("-partial.csv")
    finally:
        cluster.start("orca-gateway-1")
