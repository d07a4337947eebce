"""The same step of several forecasts, through earthkit."""

import numpy as np
import pytest

from tests import gribs


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    cluster = make_module_cluster(nodes=1, copies=1)
    runs = [{"paramId": 167, "dataDate": 20200101 + day, "step": 24} for day in range(4)]
    with cluster.connect() as lake:
        lake.ingest([gribs.message(keys, grid="global_ll") for keys in runs])
    return cluster


def test_no_value_has_the_date_of_another_run(earthkit):
    request = {"param": "2t", "date": "20200101/to/20200104", "time": 0, "step": 24}
    request["feature"] = {"type": "timeseries", "points": [[50, 10]], "time_axis": "date"}
    series = earthkit(request).to_xarray()
    assert series["2t"].dims == ("t",) and "reference_time" not in series.attrs
    assert list(series.t.values) == list(np.datetime64("2020-01-02") + np.arange(4))
