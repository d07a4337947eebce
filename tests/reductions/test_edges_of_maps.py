"""Edges of maps, as a user meets it on real processes."""

import numpy as np
import pytest

import cubelake
from tests.as_a_user import attempt, day, decode, grib, lake, open_bug, show
from tests.datasets import means


@open_bug(2109)
def test_an_area_s_last_box_is_as_large_as_the_others():
    def box_mean(values, south, north, west, east):
        """Of a field of 10 by 10 degrees."""
        lat, lon = (np.arange(90, -91, -10), np.arange(0, 360, 10))
        height = np.sin(np.radians((lat + 5).clip(south, north))) - np.sin(
            np.radians((lat - 5).clip(south, north))
        )
        width = (lon + 5).clip(west, east) - (lon - 5).clip(west, east)
        return np.average(values.reshape(19, 36), weights=np.outer(height, width))

    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([(message := grib(day(0)))])
        request = {"param": 167, "area": "60/0/-60/330"}
        [series] = client.extract(request, grid="30/30", interpolation="conservative").series()
    [got] = series.values[0, (series.latitude == 60) & (series.longitude == 30)]
    right = box_mean(decode(message), 45, 75, 15, 45)
    assert not abs(got - right) > 0.001, (
        f"the box at 60 N, 30 E has {got:.4f}, and its mean is {right:.4f}"
    )


@open_bug(2110)
def test_a_band_s_share_is_what_the_grid_covers():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(means("tas", "K", range(2), 280, lat=np.arange(-55.0, 60, 10)))
        got = attempt(
            lambda: client.extract(
                {"param": "tas", "date": "all"}, partial=True, grid="45/30", reduce="zonal-mean"
            )
        )
    if isinstance(got, (cubelake.Incomplete, cubelake.BadRequest)):
        return
    [series] = got.series()
    sine, edge = (lambda degrees, most: np.sin(np.radians(degrees.clip(-most, most))), 60)
    right = (sine(series.latitude + 15, edge) - sine(series.latitude - 15, edge)) / (
        sine(series.latitude + 15, 90) - sine(series.latitude - 15, 90)
    )
    assert np.allclose(series.share[0], right, atol=0.01), (
        f"`share` is {series.share[0].round(2)}, and the grid covers {right.round(2)}"
    )


@open_bug(2111)
def test_wind_and_temperature_have_box_means_together():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(
            [
                grib(day(i), hour * 100, param=param)
                for i in range(2)
                for hour in (0, 12)
                for param in (165, 166, 167)
            ]
        )
        stages = [
            {"derive": "wind_speed"},
            {"time": {"10si": "max", "2t": "mean"}, "period": "day"},
        ]
        request = {"param": "10u/10v/2t", "date": "all", "time": "all", "grid": "30/30"}
        got = attempt(lambda: client.extract(request, reduce=stages, interpolation="conservative"))
    if isinstance(got, Exception):
        pytest.fail(show(got))
    shapes = {series.name: series.values.shape for series in got.series()}
    assert shapes == {"2t": (2, 84), "10si": (2, 84)}, f"the series are {shapes}"


@open_bug(2112)
def test_the_zonal_mean_of_a_line_is_refused():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(0))])
        path = {"type": "trajectory", "points": [[0, 2], [52, 63]]}
        got = attempt(
            lambda: (
                client.extract({"param": 167}, feature=path, reduce="zonal-mean").to_pandas().shape
            )
        )
    assert not (isinstance(got, Exception) and (not isinstance(got, cubelake.BadRequest))), (
        f"{show(got)}"
    )
