"""Selected times, as a user meets it on real processes."""

import eccodes as ec
import numpy as np
import pytest

import cubelake
from tests.as_a_user import CELL, POINT, attempt, day, decode, grib, lake, open_bug, show
from tests.datasets import means


@open_bug(2093)
def test_a_repeated_smoothing_is_applied_twice():
    stages = "centred-3-mean/centred-3-mean"
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(fields := [grib(day(i)) for i in range(10)])
        got = attempt(
            lambda: (
                client.extract({"param": 167, "date": "all"}, feature=POINT, reduce=stages)
                .series()[0]
                .values.ravel()
            )
        )
    if isinstance(got, cubelake.BadRequest):
        return
    once = np.convolve([decode(one)[CELL] for one in fields], np.ones(3) / 3, "valid")
    twice = np.convolve(once, np.ones(3) / 3, "valid")
    fits = [got.shape == one.shape and np.allclose(got, one) for one in (once, twice)]
    assert fits[1], f"the answer is the series smoothed once: {fits[0]}, and twice: {fits[1]}"


@open_bug(2094)
def test_the_noons_of_means_make_a_spell():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(means("tas", "K", np.arange(31 * 8 + 1) / 8, 300))
        stages = [{"time": "spell", "above": 290, "period": "month"}]
        got = attempt(
            lambda: client.extract(
                {"param": "tas", "date": "20010101/to/20010131", "time": 12},
                feature=POINT,
                reduce=stages,
            )
        )
    if isinstance(got, (cubelake.Incomplete, cubelake.BadRequest)):
        return
    spell = got.series()[0].values[0, 0]
    assert spell == 31, f"the longest spell of 31 warm noons is {spell:g}"


@open_bug(2095)
def test_a_summer_s_mean_stands_for_the_summer():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(means("pr", "kg m-2 s-1", range(731), 1 / 86400))
        stages = "yearly" + "-mean/overall-total"
        got = attempt(
            lambda: client.extract(
                {"param": "pr", "year": "2001/2002", "month": "6/7/8"}, feature=POINT, reduce=stages
            )
        )
    if isinstance(got, (cubelake.Incomplete, cubelake.BadRequest)):
        return
    total = got.series()[0].values[0, 0]
    assert np.isclose(total, 184), f"184 days of 1 mm add up to {total:g}"


@open_bug(2096)
def test_a_total_of_noons_is_not_a_whole_total():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(
            [grib(day(i), hour * 100, param=260048) for i in range(10) for hour in range(0, 24, 3)]
        )
        request = {
            "param": 260048,
            "date": "20000101/to/20000110",
            "feature": POINT,
            "reduce": "overall-total",
        }
        got = attempt(
            lambda: [
                client.extract(request | {"time": hours}).series()[0].values.item()
                for hours in ("12", "9/12/15")
            ]
        )
    if isinstance(got, (cubelake.Incomplete, cubelake.BadRequest)):
        return
    assert not got[0] > got[1], f"fewer hours give {got[0]:.4g}, and more hours {got[1]:.4g}"


@open_bug(2097)
def test_a_total_of_one_step_a_day_is_not_whole():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        messages = [
            grib(day(i), step=step, param=260048) for i in range(31) for step in range(0, 24, 3)
        ]
        client.ingest(messages)
        request = {"param": 260048, "date": "20000101/to/20000131", "step": 12}
        got = attempt(lambda: client.extract(request, feature=POINT, reduce="monthly-total"))
    if isinstance(got, (cubelake.Incomplete, cubelake.BadRequest)):
        return
    total, right = (got.series()[0].values[0, 0], sum(decode(m)[CELL] * 10800 for m in messages))
    assert np.isclose(total, right, rtol=1e-09), (
        f"the total {total:.6g} is called whole, and the month's is {right:.6g}"
    )


@open_bug(2098)
def test_days_count_from_the_answer_s_first():
    def rain(date, time_, first, last, metres):
        h = ec.codes_new_from_message(grib(date, time_))
        for key, value in dict(
            productDefinitionTemplateNumber=8,
            typeOfLevel="surface",
            paramId=228,
            stepRange=f"{first}-{last}",
        ).items():
            ec.codes_set(h, key, value)
        ec.codes_set_values(h, np.full(36 * 19, metres))
        return ec.codes_get_message(h)

    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([rain(day(0), 0, 0, step, step / 1024) for step in range(6, 241, 6)])
        stage = {"time": "total", "period": "2d", "whole_only": True}
        got = attempt(
            lambda: client.extract({"param": 228, "step": "72/to/168"}, feature=POINT, reduce=stage)
        )
    if isinstance(got, Exception):
        pytest.fail(show(got))
    starts = [str(each)[:10] for each in got.series()[0].times]
    assert starts == ["2000-01-04", "2000-01-06"] and np.allclose(
        got.series()[0].values, 48 / 1024
    ), f"the periods begin on {starts}"


@open_bug(2099)
def test_a_window_lists_a_gap_in_a_running_total():
    def rain(date, time_, first, last, metres):
        h = ec.codes_new_from_message(grib(date, time_))
        for key, value in dict(
            productDefinitionTemplateNumber=8,
            typeOfLevel="surface",
            paramId=228,
            stepRange=f"{first}-{last}",
        ).items():
            ec.codes_set(h, key, value)
        ec.codes_set_values(h, np.full(36 * 19, metres))
        return ec.codes_get_message(h)

    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([rain(day(0), 0, 0, step, step / 1024) for step in range(6, 241, 6)])
        client.withdraw({"expver": "0001", "step": 120}, "a bad step")
        got = attempt(
            lambda: client.extract(
                {"param": 228, "step": "all"}, partial=True, feature=POINT, reduce="running-4-total"
            )
        )
    if isinstance(got, Exception):
        pytest.fail(show(got))
    [series] = got.series()
    is_right = (
        got.partial
        and series.whole.sum() >= 30
        and np.allclose(series.values[series.whole], 24 / 1024)
    )
    assert is_right, f"{series.whole.sum()} whole windows, and partial is {got.partial}"


@open_bug(2100)
def test_one_month_has_a_diurnal_cycle():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(
            [grib(day(i), hour * 100, ni=8, nj=5) for i in range(400) for hour in (0, 12)]
        )
        request = {"param": 167, "month": 1, "time": "all"} | {"date": "all"}
        got = attempt(lambda: client.extract(request, feature=POINT, reduce="hour-of-day-mean"))
    if isinstance(got, Exception):
        pytest.fail(show(got))
    assert got.series()[0].steps.tolist() == [62, 62], (
        f"the hours have {got.series()[0].steps} steps"
    )


@open_bug(2101)
def test_selected_hours_hold_in_every_stage():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(i), hour * 100) for i in range(3) for hour in range(24)])
        request = {"param": 167, "date": f"{day(0)}/to/{day(2)}", "time": "9/to/17"}
        got = attempt(lambda: client.extract(request, feature=POINT, reduce="3h-mean/daily-max"))
    if isinstance(got, Exception):
        pytest.fail(show(got))
    assert len(got.series()[0]) == 3, f"{len(got.series()[0])} whole days"
