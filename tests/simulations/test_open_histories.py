"""Short histories on which the lake and the model of the manual still disagree."""

import pytest

from tests.simulations.test_model_histories import python

HISTORIES = {
    31497: None,  # Shrunk, it shows only by chance.
    31211: "ingest params=167 days=4 site=lynx attempt=1 expires=1;"
    "ingest members=1 params=167 days=4 site=orca replace; wait",
    31339: "ingest params=167 days=4 site=orca; withdraw params=167 days=3/4;"
    "ingest params=167 days=4 site=lynx expires=1; copy params=167 days=3/4 site=kestrel expires=1;"
    "ingest members=2 params=167 days=3 site=orca; wait;"
    "ingest params=167 days=3/4 site=lynx again",
}


@pytest.mark.xfail(raises=AssertionError, reason="a receipt, a snapshot and an order of events")
@pytest.mark.parametrize("seed", HISTORIES)
def test_a_history_agrees_with_the_model(seed):
    calls = [f"--calls={HISTORIES[seed]}"] if HISTORIES[seed] else []
    seeds = f"--seeds={seed}:{seed + 1}"
    done = python("-m", "checks.histories", "--strict", "--shrink=0", seeds, *calls)
    assert done.stdout.endswith("0 of 1 histories disagree\n"), done.stdout + done.stderr
