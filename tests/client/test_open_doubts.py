"""Answers and keys that are known to fall short of what users may expect."""

import pytest

import cubelake
from cubelake import grib
from tests import gribs
from tests.client.test_grid_file_versions import outcome


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


def known_to_fail(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known_to_fail("the same keys on a second grid are saved, and the request then fits two fields")
def test_a_request_goes_on_working_when_its_keys_come_on_another_grid(lake):
    request = {"case": "two-grids", "area": "50/0/40/10"}
    for grid in ("regular_ll", "global_ll"):
        outcome(lambda grid=grid: lake.ingest(gribs.message(grid=grid), set={"case": "two-grids"}))
    assert not isinstance(outcome(lambda: lake.extract(request)), cubelake.BadRequest)


@known_to_fail("without MARS keys, an analysis and a forecast's step 0 get one key")
def test_an_analysis_and_step_0_have_keys_of_their_own():
    both = (gribs.message({"typeOfGeneratingProcess": kind}, mars=False) for kind in (0, 2))
    analysis, forecast = (grib.describe(own).variable.key for own in both)
    assert analysis != forecast
