"""A few drawn chains of statistics, against xarray. `drawn/trial.py` makes longer runs."""

from collections import Counter

import numpy as np
import pytest

from tests.reductions.drawn.interfaces import Interfaces
from tests.reductions.drawn.questions import selector
from tests.reductions.drawn.trial import SETTINGS, SHAPE, Trial

DRAWS = 25


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(**SHAPE, settings=SETTINGS)


@pytest.mark.parametrize("archive", [2, 7, 9, 10])
def test_every_draw_agrees_or_is_refused_for_a_true_reason(cluster, tmp_path, archive):
    trial = Trial(cluster, tmp_path, archive)
    outcomes = Counter(trial.draw(number)[0] for number in range(DRAWS))
    assert outcomes["answered"] >= DRAWS // 4


def test_every_interface_gives_the_same_bits(cluster, tmp_path):
    trial, point = Trial(cluster, tmp_path, 19), np.array([50.3, 10.2])
    request = selector(trial.archive) | {"reduce": {"time": "total", "period": "all"}}
    request["feature"] = {"type": "timeseries", "points": [point.tolist(), [40.1, 20.0]]}
    [series] = trial.lake.extract(request).series()
    assert np.isfinite(series.values).any()
    for name in Interfaces.REDUCING:
        np.testing.assert_array_equal(getattr(trial.interfaces, name)(request), series.values, name)
    for name in Interfaces.PLAIN:
        trial.compare_plain(name, point, series.index[0])
