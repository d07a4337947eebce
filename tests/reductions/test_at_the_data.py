"""What statistics of many cells send and read. tests/simulation/statistic_scenes.py has more."""

import numpy as np
import pytest

from tests.lake import Simulation, when
from tests.reductions.definition import DEFINED

RUN, DAYS = Simulation("data", nside=16), np.arange(730)
ALL = {"expver": "data", "param": "2t", "date": "all", "area": "global"}


@pytest.fixture(scope="module")
def lake(shared_cluster):
    lake = shared_cluster.connect()
    for site, days in zip(["orca", "lynx"], np.split(DAYS, [300]), strict=True):
        lake.ingest(RUN.steps(days.tolist(), ["2t"]), site)
        lake.seal(site)
    return lake


@pytest.fixture(scope="module")
def plain(lake):
    return lake.extract(ALL)


def test_the_mean_of_anomalies_sends_little_but_the_baseline(lake, plain):
    anomaly = {"time": "anomaly", "baseline": "1990/to/1991", "period": "calendar_month"}
    result, values = lake.extract(ALL, reduce=[anomaly, "area-mean"]), plain.series()[0].values
    assert result.bytes_moved + result.site_bytes < values.nbytes / 10
    [series], months = result.series(), np.array([when(int(day)).month for day in DAYS])
    for day in (0, 299, 729):
        base = values[months == months[day]]
        own = values[day] - np.array([DEFINED.fsum(cell) / len(cell) for cell in base.T])
        assert series.values[day, 0] == DEFINED.over_area(own, series.region.weights)["mean"]


def test_percentiles_send_only_their_tails(lake, plain):
    result = lake.extract(ALL, reduce="overall-p1/overall-p99")
    values = plain.series()[0].values
    assert result.bytes_moved < values.nbytes / 10
    for series, quantile in zip(result.series(), [0.01, 0.99], strict=True):
        assert series.values[0].tobytes() == np.quantile(values, quantile, axis=0).tobytes()


def test_the_days_of_the_year_read_each_cube_once(lake, plain):
    assert lake.extract(ALL, reduce="day-of-year-mean").read_bytes < 1.5 * plain.read_bytes
