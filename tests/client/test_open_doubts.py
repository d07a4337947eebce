"""Where keys cannot show what a writer meant, the lake refuses until it is told."""

import pytest

import cubelake
from cubelake import grib
from tests import gribs


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


def test_the_same_keys_on_two_grids_are_read_by_their_gridspec(lake):
    case = {"case": "two-grids"}
    sent = {gribs.message(grid=grid) for grid in ("regular_ll", "global_ll")}
    for message in sorted(sent):
        lake.ingest(message, set=case)
    with pytest.raises(cubelake.BadRequest, match="gridspec"):
        lake.extract(case | {"area": "50/0/40/10"})
    for message in sent:
        grid = {"gridspec": grib.describe(message).grid.name}
        assert list(map(bytes, lake.download(case | grid).messages())) == [message]


def test_an_analysis_and_step_0_are_told_apart_by_a_key_that_the_writer_sets(lake):
    analysis, forecast = (gribs.message({"typeOfGeneratingProcess": n}, mars=False) for n in (0, 2))
    lake.ingest(analysis, set={"case": "analysis"})
    with pytest.raises(cubelake.Conflict, match="different bytes"):
        lake.ingest(forecast, set={"case": "analysis"})
    lake.ingest(forecast, set={"case": "step-0"})
    for case, message in ("analysis", analysis), ("step-0", forecast):
        assert list(map(bytes, lake.download({"case": case}).messages())) == [message]
