"""What is missing from an operational ensemble, whose control has a type of its own."""

import pytest

import cubelake
from tests import gribs
from tests.client.test_grid_file_versions import outcome

REQUEST = {"type": "cf/pf", "number": "all", "param": "2t", "date": 20200101, "step": "all"}
POINT = {"type": "position", "points": [[50, 10]]}


def member(number, step):
    kind = {"productDefinitionTemplateNumber": 1, "stream": "enfo"}
    keys = {"type": "pf" if number else "cf", "number": number, "paramId": 167, "step": step}
    return gribs.message(kind | keys, grid="global_ll", seed=number)


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    """The control stops at step 24, and the other members at 48."""
    with make_module_cluster(nodes=1, copies=1).connect() as lake:
        lake.ingest([member(n, s) for s in range(0, 49, 6) for n in range(4) if n or s <= 24])
        yield lake


def test_a_control_that_stops_early_is_missing(lake):
    result = lake.extract(REQUEST, partial=True, feature=POINT)
    assert [(gap.key["type"], gap.count) for gap in result.missing] == [("cf", 4)]


def test_an_ensemble_mean_of_nothing_lists_what_is_missing(lake):
    request = REQUEST | {"param": "tp", "reduce": "ensemble-mean"}
    assert isinstance(outcome(lambda: lake.extract(request, feature=POINT)), cubelake.Incomplete)
