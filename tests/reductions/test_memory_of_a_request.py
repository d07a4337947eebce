"""Requests with small answers whose work is large, on real processes."""

import contextlib
import json
import os
import urllib.error
import urllib.request
from pathlib import Path

import numpy as np
import pytest

import cubelake
from tests.as_a_user import POINT, day, grib

YEARS = {"param": 167, "date": "all"}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    """Thirty years of days on a grid of 5°."""
    cluster = make_module_cluster(nodes=1, copies=1)
    cluster.connect().ingest([grib(day(i, 1991), ni=72, nj=37) for i in range(10958)])
    cluster.connect().seal()
    return cluster


@pytest.fixture
def growth(cluster):
    """Gives the most MiB by which a server, or a child of the gateway, has grown at its peak."""

    def peaks():
        pids = [cluster.pid(name) for name in cluster.names()]
        lists = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/children")]
        for path in lists:
            with contextlib.suppress(OSError):
                pids += map(int, path.read_text().split())
        found = {}
        for pid in pids:
            with contextlib.suppress(OSError, IndexError):
                status = Path(f"/proc/{pid}/status").read_text()
                found[pid] = int(status.split("VmHWM:")[1].split()[0]) >> 10
        return found

    cluster.stop(*cluster.names())
    cluster.start(*cluster.names())
    cluster.connect().extract(YEARS, feature=POINT)
    before = peaks()
    return lambda: max(peak - before.get(pid, 0) for pid, peak in peaks().items())


def cpu_seconds(cluster):
    """The gateway's, which a busy machine does not stretch."""
    stat = Path(f"/proc/{cluster.pid(*cluster.names(role='gateway'))}/stat").read_text()
    return sum(map(int, stat.rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def as_netcdf(cluster, **request):
    body = json.dumps({"request": YEARS | request}).encode()
    headers = {"Authorization": f"Bearer {cluster.token}"}
    call = urllib.request.Request(f"{cluster.url()}/v1/extract?format=netcdf", body, headers)
    with urllib.request.urlopen(call, timeout=240) as answer:
        return answer.read()


def catchments(numbers):
    def catchment(number):
        x, y = -125 + number // 80 * 0.6, -40 + number % 80 * 0.6
        ring = [[x, y], [x + 0.6, y], [x + 0.6, y + 0.6], [x, y + 0.6], [x, y]]
        shape = {"type": "Polygon", "coordinates": [ring]}
        return {"type": "Feature", "properties": {"id": number}, "geometry": shape}

    return {"type": "FeatureCollection", "features": list(map(catchment, numbers))}


def by_catchment(cluster, numbers, then):
    stages = [{"area": "mean", "by": "id"}, then]
    return cluster.connect().extract(YEARS, feature=catchments(numbers), reduce=stages)


def test_two_long_windows_take_bounded_memory(cluster, growth):
    request = {"param": 167, "date": f"{day(0, 1991)}/to/{day(1280, 1991)}", "feature": POINT}
    stages = [{"time": "mean", "window": 91}] * 2 + [{"time": "max", "period": "year"}]
    (found,) = cluster.connect().extract(request, partial=True, reduce=stages).series()
    assert growth() < 400
    days, window = cluster.connect().extract(request).series()[0].values.ravel(), np.ones(91) / 91
    expected = np.convolve(np.convolve(days, window, "valid"), window, "valid")[: 365 - 180].max()
    assert found.values[0].item() == pytest.approx(expected)


def test_many_regions_take_bounded_memory(cluster, growth):
    (many,) = by_catchment(cluster, range(10_000), "yearly-mean").series()
    assert growth() < 1000 and cpu_seconds(cluster) < 240
    (few,) = by_catchment(cluster, range(100), "yearly-mean").series()
    np.testing.assert_array_equal(many.values[:, :100], few.values)


def test_a_percentile_of_too_many_regions_and_steps_is_refused(cluster):
    with pytest.raises(cubelake.TooLarge, match="109,580,000 values of its regions"):
        by_catchment(cluster, range(10_000), "overall-p90")


def test_a_finer_map_takes_bounded_memory(cluster, growth):
    """The peak counts the pages of a scratch file, which has 1,370 MiB."""
    assert as_netcdf(cluster, grid="2/2", reduce="overall-p90")
    assert growth() < 2800


def test_a_small_map_of_many_steps_is_answered(cluster):
    assert len(as_netcdf(cluster, grid="1/1", reduce="overall-mean")) > 65_160


def test_a_map_whose_inputs_are_too_many_is_refused_for_that(cluster):
    with pytest.raises(urllib.error.HTTPError) as refusal:
        as_netcdf(cluster, grid="1/1", reduce="overall-p90")
    assert refusal.value.code == 413
    assert b"is taken from 714,023,280 values" in refusal.value.read()


def test_a_mistyped_baseline_takes_little_memory(cluster, growth):
    anomaly = {"time": "anomaly", "period": "hour_of_day", "baseline": "1991/to/2999"}
    before = cpu_seconds(cluster)
    with pytest.raises(cubelake.Incomplete):
        cluster.connect().extract(YEARS, feature=POINT, reduce=anomaly)
    assert growth() < 300 and cpu_seconds(cluster) - before < 10
    assert len(cluster.connect().extract(YEARS, feature=POINT)) == 10958
