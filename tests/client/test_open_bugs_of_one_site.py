"""Wrong answers and needless refusals that take one site and no fault."""

import contextlib

import numpy as np
import pytest

import cubelake
from tests import gribs
from tests.as_a_user import day, grib, open_bug


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=1, copies=1, settings={"silence": 10})


@pytest.fixture
def lake(cluster):
    return cluster.connect()


@open_bug(315)
def test_a_second_grid_breaks_no_request_that_worked(lake):
    case = {"case": "two-grids"}
    lake.ingest(gribs.message(grid="regular_ll"), set=case)
    [before] = lake.extract(request := case | {"area": "50/0/40/10"}).series()
    with contextlib.suppress(cubelake.Conflict):
        lake.ingest(gribs.message(grid="global_ll"), set=case)
    assert any(np.array_equal(one.values, before.values) for one in lake.extract(request).series())


@open_bug(315)
def test_an_analysis_and_step_0_are_both_saved(lake):
    for process in 0, 2:
        message = gribs.message({"typeOfGeneratingProcess": process}, mars=False)
        lake.ingest(message, set={"case": "both"})
    assert len(list(lake.keys({"case": "both"}))) == 2


@open_bug(779)
def test_waiting_parts_stay_within_a_quota(lake):
    def part(n, writer):
        return grib(day(n), param=130, level=100 + writer, expver="q001")

    lake.set_quota("small", quota := sum(len(part(n, 0)) for n in range(8)))
    for writer in range(3):
        with contextlib.suppress(cubelake.OverQuota):
            for n in range(8):
                lake.ingest(part(n, writer), project="small", part=writer, of=4, attempt=1)
    [project] = lake.status()["projects"]
    assert project["bytes"] <= quota
