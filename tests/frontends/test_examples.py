"""The examples, run as their README says, against figures worked out from whole fields."""

import re
import subprocess
import sys
from datetime import datetime
from pathlib import Path

import numpy as np
import pytest
import shapely

from cubelake.demo.archive import Archive
from cubelake.demo.places import BASIN_OUTLINE
from cubelake.grib import decode
from tests.frontends.conftest import PATIENT, SHAPE

EXAMPLES = Path(__file__).parents[2] / "examples"
SAMPLE = Archive(nside=16, years=2)


@pytest.fixture(scope="module")
def sample(make_module_cluster):
    cluster = make_module_cluster(**SHAPE, settings=PATIENT)
    run("load_sample", cluster, "2")
    return cluster


def run(name, cluster, *arguments):
    command = [sys.executable, EXAMPLES / f"{name}.py", cluster.folder, *arguments]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def mean_of(cluster, feature, model, param, days):
    request = {"model": "icon", "expver": "0001", "param": "2t", "date": "19900101"}
    [series] = cluster.connect().extract(request, feature=feature).series()
    return np.mean([decode(SAMPLE.message(model, param, day))[series.index] for day in days])


def test_following_a_simulation_sees_each_step_once_even_on_a_second_run(sample):
    first = run("follow_simulation", sample)
    steps = re.findall(r"step (\d), (\d\d)00 UTC: -?\d+\.\d C", first)
    assert steps == [(str(n + 1), f"{3 * n:02}") for n in range(8)]
    assert run("follow_simulation", sample) == first


def test_city_warming(sample):
    trends = dict(
        re.findall(r"(\S+) +([+-][\d.]+) K", run("city_warming", sample, "48.86", "2.35"))
    )
    assert list(trends) == ["icon", "ifs-fesom", "ifs-nemo"]
    paris = {"type": "position", "points": [[48.86, 2.35]]}
    early, late = (mean_of(sample, paris, "ifs-nemo", "2t", SAMPLE.days(y)) for y in (1990, 1991))
    assert float(trends["ifs-nemo"]) == pytest.approx(10 * (late - early), abs=0.006)


def test_basin_rainfall(sample):
    lines = re.findall(r"(\d{4}-\d\d)-01((?: +[\d.]+){3})", run("basin_rainfall", sample))
    months = {month: list(map(float, values.split())) for month, values in lines}
    assert len(months) == 12
    february = [datetime(1991, 2, day) for day in range(1, 29)]
    middle = shapely.Polygon(BASIN_OUTLINE) & shapely.box(-90, -70, 90, -60)
    inside = shapely.get_coordinates(
        shapely.MultiPoint(np.mgrid[-25:10:0.2, -69.9:-60:0.2].reshape(2, -1).T) & middle
    )
    rate = mean_of(
        sample, {"type": "position", "points": inside.tolist()}, "icon", "avg_tprate", february
    )
    assert months["1991-02"][1] == pytest.approx(rate * 86400 * 28, rel=0.03) and rate > 0


def test_tropical_nights(sample):
    nights = dict(re.findall(r"(.+?) +([\d.]+) nights", run("tropical_nights", sample)))
    miami = {"type": "position", "points": [[25.76, -80.19]]}
    request = {"model": "icon", "expver": "0001", "param": "2t", "date": "all"}
    [series] = sample.connect().extract(request, feature=miami).series()
    assert len(nights) == 13 and float(nights["Miami"]) == (series.values > 293.15).sum() / 2 > 0
