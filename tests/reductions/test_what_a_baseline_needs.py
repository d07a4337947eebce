"""What a baseline needs, as a user meets it on real processes."""

import eccodes as ec
import numpy as np
import pytest

import cubelake
from tests.as_a_user import POINT, attempt, day, grib, lake, open_bug, show
from tests.datasets import means


@open_bug(2102)
def test_a_baseline_without_its_first_winter_is_not_whole():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(i, 2001), ni=8, nj=5) for i in range(730)])

        def winter_day(first):
            """Of 31 December 2001."""
            anomaly = {
                "time": "anomaly",
                "period": "calendar_season",
                "baseline": "20010101/to/20021130",
            }
            got = client.extract(
                {"param": 167, "date": f"{first}/to/20021231"},
                feature=POINT,
                reduce=[anomaly],
                partial=True,
            )
            return (float(got.series()[0].values.ravel()[-366]), not got.partial)

        right, got = (winter_day(20010101), attempt(lambda: winter_day(20010301)))
    bad = not isinstance(got, Exception) and got[1] and (got[0] != right[0])
    assert not bad, (
        f"a winter day's anomaly, and whether the answer is whole: {right} with all of the"
        f" baseline, and here {show(got)}"
    )


@open_bug(2103)
def test_a_baseline_without_its_first_year_is_not_whole():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(i, 2003), ni=8, nj=5) for i in range(1096)])
        anomaly = {"time": "anomaly", "period": "all", "baseline": "2002/to/2005"}
        got = attempt(
            lambda: client.extract(
                {"param": 167, "date": "all"}, feature=POINT, reduce=["yearly-mean", anomaly]
            )
        )
    if isinstance(got, (cubelake.Incomplete, cubelake.BadRequest)):
        return
    assert got.partial, (
        f"whole is {got.series()[0].whole.tolist()} for the baseline {anomaly['baseline']}"
    )


@open_bug(2104)
def test_whole_winters_have_anomalies():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(
            means("tas", "K", np.arange(49) * 30, 280 + np.arange(48)[:, None, None], "360_day")
        )
        seasons = {"time": "mean", "period": "season", "whole_only": True}
        anomaly = {"time": "anomaly", "period": "calendar_season", "baseline": "2001/to/2004"}
        got = attempt(
            lambda: client.extract(
                {"param": "tas", "year": "2001/to/2004"}, feature=POINT, reduce=[seasons, anomaly]
            )
        )
    if isinstance(got, (cubelake.Incomplete, cubelake.BadRequest)):
        return
    months = [each.month for each in got.series()[0].times]
    assert len(months) == 15, (
        f"{len(months)} of 15 whole seasons came, with {months.count(12)} winters, and"
        f" partial is {got.partial}"
    )


@open_bug(2105)
def test_seasons_have_anomalies_from_a_range_of_years():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(means("tas", "K", np.arange(61) * 30, 280, "360_day"))
        anomaly = {"time": "anomaly", "period": "calendar_season", "baseline": "2002/to/2004"}
        got = attempt(
            lambda: client.extract(
                {"param": "tas", "year": "2001/to/2005"}, feature=POINT, reduce=anomaly
            )
        )
    if isinstance(got, Exception):
        pytest.fail(show(got))
    values = got.series()[0].values
    assert len(values) == 60 and np.allclose(values, 0), f"{len(values)} anomalies"


@open_bug(2106)
def test_hourly_rain_has_anomalies():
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
        client.ingest(
            [
                rain(day(i), time_, step, step + 1, (step + 1) / 1024)
                for i in range(4)
                for time_ in (600, 1800)
                for step in range(12)
            ]
        )
        stages = [{"time": "anomaly", "period": "all", "baseline": "20000102/to/20000103"}]
        got = attempt(
            lambda: client.extract(
                {"param": 228, "date": "all", "time": "all", "step": "all"},
                feature=POINT,
                reduce=stages,
            )
        )
    if isinstance(got, Exception):
        pytest.fail(show(got))
    values = np.sort(np.concatenate([series.values[:, 0] for series in got.series()])) * 1024
    assert len(values) == 96 and np.allclose(values, np.arange(-5.5, 6).repeat(8)), (
        f"{len(values)} anomalies from {values[0]:g} to {values[-1]:g}"
    )


@open_bug(2107)
def test_a_summer_has_anomalies_by_hour():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(
            [grib(day(i), hour * 100, ni=8, nj=5) for i in range(400) for hour in (0, 12)]
        )
        anomaly = {"time": "anomaly", "baseline": "2000/to/2000", "period": "hour_of_day"}
        got = attempt(
            lambda: client.extract(
                {"param": 167, "year": 2000, "month": "6/7/8", "time": "all"},
                feature=POINT,
                reduce=anomaly,
            )
        )
    if isinstance(got, Exception):
        pytest.fail(show(got))
    values = got.series()[0].values
    assert len(values) == 184 and (not abs(values.mean()) > 1e-09), f"{len(values)} anomalies"


@open_bug(2108)
def test_a_baseline_may_be_before_the_year_1000():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(means("tas", "K", (850 - 2001) * 360 + np.arange(37) * 30, 280, "360_day"))
        anomaly = {"time": "anomaly", "period": "calendar_month", "baseline": "850/to/851"}
        got = attempt(
            lambda: client.extract(
                {"param": "tas", "year": "850/to/852"}, feature=POINT, reduce=anomaly
            )
        )
    if isinstance(got, Exception):
        pytest.fail(show(got))
    assert len(got.series()[0]) == 36, f"{len(got.series()[0])} anomalies"
