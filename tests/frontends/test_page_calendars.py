"""The page shows a run's own dates."""

import numpy as np
import pytest
from playwright.sync_api import expect

from cubelake.model.calendars import CALENDARS, DAY
from cubelake.model.moments import iso_time
from tests.calendars.runs import CELL, drawn, fields
from tests.frontends.browser import (
    browser,  # noqa: F401
    card,
    choose_only,
    in_module,
    plotted,
    request_of,
    sign_in,
    type_place,
    visiting,
)
from tests.lake import eventually

RUNS = {"hadgem": drawn("360_day", "2020-02-27", 5), "cesm": drawn("noleap", "2020-02-27", 3)}


@pytest.fixture(scope="module")
def page(browser, make_module_cluster):  # noqa: F811
    cluster = make_module_cluster(nodes=1, copies=1)
    for model, run in RUNS.items():
        cluster.connect().ingest(fields(run, model=model))
    with visiting(browser, cluster.url()) as page:
        sign_in(page, cluster.token)
        type_place(page, "48, 2")
        yield page


def curve(model):
    run = RUNS[model][:, CELL]
    return {
        str(day)[:10]: f"{own:.6g}" for day, own in zip(run.time.values, run.values, strict=True)
    }


def test_each_curve_has_the_days_of_its_calendar(page):
    choose_only(page, "hadgem")
    expect(card(page, "hadgem")).to_contain_text("360_day")
    expect(card(page, "hadgem")).to_contain_text("2020-02-27 to 2020-03-01")
    eventually(lambda: plotted(page) == {"hadgem": curve("hadgem")})
    card(page, "cesm").get_by_role("checkbox").check()
    expect(page.locator("#legend li")).to_have_count(2)
    assert sorted(plotted(page).values(), key=len) == [curve("cesm"), curve("hadgem")]
    choose_only(page, "hadgem")
    page.locator("#to").fill("2020-02-30")
    page.locator("#to").blur()
    eventually(lambda: request_of(page)["valid"].endswith("2020-02-30T23:59:00Z"))
    assert list(plotted(page)["hadgem"]) == list(curve("hadgem"))[:-1]


def test_the_page_counts_times_as_the_lake_does(page):
    dice = np.random.default_rng(0)
    times = [int(t) for one in CALENDARS for t in dice.integers(*one.seconds, 300)]
    times += [(one.day(1582, 9, 25) + n) * DAY for one in CALENDARS for n in range(40)]
    assert in_module(page, "calendars", f"{times}.map(it.isoOf)") == [
        iso_time(t) + "Z" for t in times
    ]
    differs = "(t) => it.calendarOf(t).parse(it.isoOf(t)) !== it.timeOf(t)"
    assert in_module(page, "calendars", f"{times}.filter({differs})") == []
