"""The examples, run as their README says, against figures worked out from whole fields."""

import re
import subprocess
import sys
from datetime import datetime
from pathlib import Path

import numpy as np
import pytest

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
    months = dict(re.findall(r"(\d{4}-\d\d) +(\d+) mm", run("basin_rainfall", sample)))
    assert len(months) == 12
    february = [datetime(1991, 2, day) for day in range(1, 29)]
    basin = {"type": "polygon", "shape": BASIN_OUTLINE}
    expected = mean_of(sample, basin, "icon", "avg_tprate", february) * 86400 * 28
    assert int(months["1991-02"]) == round(expected) > 0
