"""Shrunk histories on which the lake and the model differ. See journal/reference-model.md."""

import pytest

from tests.simulations.test_model_histories import assert_agree

HISTORIES = {
    75531: (
        "ingest members=1 params=165 days=4 site=lynx attempt=1 expires=1;"
        "ingest members=1 params=167 days=4 site=orca attempt=1;"
        "wait;"
        "cut site=orca;"
        "ingest members=1 params=165 days=4 site=lynx attempt=3 again;"
        "heal"
    ),
    75672: (
        "ingest members=2 days=4 site=lynx;"
        "ingest members=2 days=1/2/4 site=orca expires=1 again;"
        "wait;"
        "ingest members=2 params=167 days=1/2 site=lynx;"
        "withdraw members=2 params=167 days=4;"
        "restart members=2 days=2 site=orca attempt=2"
    ),
}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="not yet fixed")
@pytest.mark.parametrize("seed", HISTORIES)
def test_it_agrees_with_the_model(seed):
    assert_agree(HISTORIES[seed], seed=seed)
