"""Boxes and zonal bands at the edges of an area, and of a regional grid."""

import numpy as np
import pytest
from pytest import approx

import cubelake
from tests.as_a_user import day, decode, grib
from tests.datasets import means

FIELD = {"param": 167, "date": day(0), "time": 0}


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect("orca")


@pytest.fixture(scope="module", autouse=True)
def weather(lake):
    lake.ingest(
        [grib(day(0), time, param=param) for time in (0, 1200) for param in (165, 166, 167)]
    )


def height(latitudes, reach, south=-90, north=90):
    low, high = (
        np.sin(np.radians((latitudes + side).clip(south, north))) for side in (-reach, reach)
    )
    return high - low


@pytest.mark.parametrize("area", ["60/0/-60/330", "60/0/-60/150", "90/0/-90/330"])
def test_a_box_does_not_depend_on_the_area_around_it(lake, area):
    request = FIELD | {"area": area, "grid": "30/30", "interpolation": "conservative"}
    [series] = lake.extract(request).series()
    weights = height(np.arange(90, -91, -10), 5, 45, 75)
    expected = np.average(decode(grib(day(0))).reshape(19, 36)[:, 2:5].mean(1), weights=weights)
    assert series.values[0, (series.latitude == 60) & (series.longitude == 30)] == approx(
        [expected]
    )


def test_a_band_has_the_share_that_the_grid_covers(lake):
    lake.ingest(means("tas", "K", range(2), 280, lat=np.arange(-55.0, 60, 10)))
    request = {"param": "tas", "date": "all", "grid": "45/30", "reduce": "zonal-mean"}
    polygon = {"type": "polygon", "shape": [[-80, 10], [80, 10], [80, 100], [-80, 100]]}
    for place in {}, {"feature": polygon}:
        [series] = lake.extract(request | place, partial=True).series()
        covered = height(series.latitude, 15, -60, 60) / height(series.latitude, 15)
        assert series.share[0] == approx(covered)
        assert series.values[0, covered > 0] == approx(280)


def test_wind_speed_and_temperature_share_a_request_for_boxes(lake):
    request = FIELD | {"time": "all", "grid": "30/30", "interpolation": "conservative"}
    stages = [{"derive": "wind_speed"}, {"time": {"10si": "max", "2t": "mean"}, "period": "day"}]
    both = lake.extract(request | {"param": "10u/10v/2t"}, reduce=stages).series()
    [wind] = lake.extract(request | {"param": "10u/10v"}, reduce="wind-speed/daily-max").series()
    [heat] = lake.extract(request, reduce="daily-mean").series()
    assert {own.name: own.values.tolist() for own in both} == {
        "10si": wind.values.tolist(),
        "2t": heat.values.tolist(),
    }


def test_a_line_has_no_zonal_mean(lake):
    line = {"type": "trajectory", "points": [[0, 2], [52, 63]]}
    with pytest.raises(cubelake.BadRequest, match="inflation"):
        lake.extract(FIELD, feature=line, reduce="zonal-mean")
    [series] = lake.extract(FIELD, feature=line | {"inflation": 12}, reduce="zonal-mean").series()
    assert series.latitude.tolist() == list(range(-10, 61, 10))
