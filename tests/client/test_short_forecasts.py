"""A parameter that stops before the rest of its forecast is missing."""

import pytest

import cubelake
from tests import gribs
from tests.client.test_grid_file_versions import outcome


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster(sites=("kestrel",), nodes=1, copies=1).connect()


@pytest.mark.parametrize(
    ("times", "lost"),
    [([1200], -1), ([0, 1200], -1), ([0, 600, 1200], 19)],
)
def test_a_last_step_that_only_another_parameter_has_is_missing(lake, times, lost):
    run = {"class": "rd", "expver": f"000{len(times)}"}
    held = [
        {"dataTime": time, "step": step, "paramId": param}
        for time in times
        for step in range(0, 25, 6)
        for param in (151, 167)
    ]
    del held[lost]
    lake.ingest([gribs.message(run | keys) for keys in held])
    request = run | {"param": "2t/msl", "time": "all", "step": "0/to/24", "area": "50/0/40/10"}
    assert isinstance(outcome(lambda: lake.extract(request)), cubelake.Incomplete)
