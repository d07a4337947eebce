"""The page says what is withdrawn, moved or refused, and takes no failed call for an answer."""

import pytest
from playwright.sync_api import expect

from tests.as_a_user import day
from tests.calendars.runs import drawn, fields
from tests.frontends.browser import browser, card, choose_only, download, settled  # noqa: F401
from tests.frontends.test_page_is_true_to_the_lake import (  # noqa: F401
    chart,
    cluster,
    daily,
    lake,
    page,
    plot_both,
    show,
)
from tests.lake import eventually

# ruff: noqa: F811


def test_withdrawn_first_years_are_all_counted(page, lake):
    lake.ingest(fields(drawn("noleap", "0001-01-01", 144, "MS"), model="spinup"))
    lake.withdraw({"model": "spinup", "date": "00010101/to/00101231"}, "spin-up")
    page.reload()
    choose_only(page, "spinup")
    expect(page.locator("#notice")).to_contain_text("withdrawn (spin-up), 120 fields")
    assert "could not" not in page.locator("#notice").inner_text()


def test_a_withdrawn_end_is_told_beside_a_month_that_it_cuts(page, lake):
    lake.ingest(fields(drawn("noleap", "2001-01-01", 365), model="cut"))
    lake.withdraw({"model": "cut", "date": "20010716/to/20011231"}, "blew up")
    page.reload()
    choose_only(page, "cut")
    show(page, "monthly means")
    expect(page.locator("#notice")).to_contain_text("Partial answer")
    expect(page.locator("#notice")).to_contain_text("withdrawn (blew up), 169 fields")


def test_a_failed_look_for_withdrawals_is_told_and_made_again(page, lake):
    lake.ingest(daily("t001", range(9)))
    lake.withdraw({"expver": "t001", "date": day(8)}, "a slip")
    page.route("**/v1/cost", lambda route: route.abort())
    choose_only(page, "t001")
    expect(page.locator("#notice")).to_contain_text("could not say what else is withdrawn")
    page.unroute("**/v1/cost")
    expect(page.locator("#notice")).to_contain_text("withdrawn (a slip), 1 field")


def test_models_share_a_plot_whatever_their_members_are_called(page, lake):
    run = drawn("noleap", "2001-01-01", 31)
    for model, member in ("mpi", "r1i1p1f1"), ("mpi", "r1i1p1f2"), ("ukesm", "r1i1p1f2"):
        lake.ingest(fields(run, model=model, realization=member))
    card(page, "mpi", "r1i1p1f1").get_by_role("checkbox").wait_for()
    choose_only(page, "mpi", "r1i1p1f1")
    card(page, "ukesm").get_by_role("checkbox").check()
    expect(page.locator("#legend li")).to_have_text(["mpi · r1i1p1f1", "ukesm · r1i1p1f2"])
    expect(page.locator("#fields")).to_have_text("62")
    show(page, "monthly means")
    expect(page.locator("#legend li")).to_have_count(2)
    expect(page.locator("#notice")).to_be_hidden()
    assert len(download(page, "CSV").path().read_text().splitlines()) == 3


def test_days_that_lie_off_the_axis_have_a_note(page):
    plot_both(page)
    expect(page.locator("#notes")).to_contain_text("days are fitted into its months")
    show(page, "monthly means")
    expect(page.locator("#notes")).not_to_contain_text("fitted")


def test_the_thirtieth_of_february_ends_a_noleap_february(page, lake):
    lake.ingest(fields(drawn("noleap", "2001-01-01", 90), model="cesm"))
    choose_only(page, "cesm")
    expect(page.locator("#fields")).to_have_text("90")
    page.locator("#to").fill("2001-02-30")
    page.locator("#to").blur()
    expect(page.locator("#fields")).to_have_text("59")


@pytest.mark.parametrize("leave", ["Enter", None])
def test_a_day_that_the_browsers_own_field_refuses_is_told(page, leave):
    choose_only(page, "miroc")
    expect(page.locator("#fields")).to_have_text("59")
    page.locator("#to").focus()
    page.keyboard.type("0230")
    page.keyboard.press(leave) if leave else page.locator("#to").blur()
    expect(page.locator("#notice")).to_contain_text("To is not a date")
    page.locator("#to").fill("2001-02-03")
    expect(page.locator("#fields")).to_have_text("34")


def test_a_refusal_takes_the_place_of_a_failed_download(page, cluster, lake):
    lake.ingest(daily("t002", range(3)), site="orca")
    choose_only(page, "t002")
    expect(page.locator("#fields")).to_have_text("3")
    settled(page)
    page.route("**/v1/extract?format=csv*", lambda route: route.abort())
    page.get_by_role("button", name="CSV").click()
    expect(page.locator("#notice")).to_contain_text("The download failed")
    cluster.links.cut("kestrel", "orca")
    try:
        expect(page.locator("#notice")).to_contain_text("unreachable (orca)")
    finally:
        cluster.links.heal("kestrel", "orca")
        eventually(lambda: all(link["up"] for link in lake.status()["links"]))


def test_no_line_crosses_alternate_holes(page, lake):
    lake.ingest(daily("t003", [n for n in range(40) if n not in range(11, 23, 2)]))
    choose_only(page, "t003")
    expect(page.locator("#fields")).to_have_text("34")
    assert chart(page, "data[1].filter((value) => value === null).length") == 6
