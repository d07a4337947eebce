"""Histories that once showed a bug. Each is named by its page in journal/bugs."""

import pytest

from tests.simulations.test_model_histories import assert_agree

BEHIND_A_CUT = {
    678: [
        "ingest params=165 site=orca; cut site=orca; ingest site=lynx again; heal;"
        "release params=165 days=3 site=orca; withdraw days=3"
    ],
    699: [
        "ingest site=orca; cut site=orca; ingest days=2 site=lynx again",
        "ingest site=orca; cut site=orca; ingest days=2 site=lynx attempt=1 again",
        "ingest site=orca; cut site=orca; restart days=2 site=lynx attempt=1;"
        "ingest days=2 site=lynx attempt=1 again",
    ],
    715: [
        "ingest days=1 site=orca; ingest days=3 site=orca; ingest days=2 site=lynx attempt=2;"
        "cut site=orca; ingest days=3 site=lynx again"
    ],
}
SEEDS = {  # as they were drawn, and then shrunk
    31497: [  # 823
        "ingest members=2 params=167 days=1 site=lynx attempt=1 expires=2;"
        "ingest members=1 params=167 days=4 site=orca attempt=1 expires=1;"
        "ingest members=1 params=167 days=1 site=lynx expires=1; declare members=2 params=167;"
        "withdraw members=1 params=167 days=4 free; reinstate members=2 params=167 days=1/2;"
        "reinstate days=4; ingest members=1 params=167 days=4 site=lynx;"
        "reinstate members=2 params=165 days=1 site=lynx;"
        "ingest members=2 params=165 site=kestrel again;"
        "ingest members=1 days=1/4 site=lynx attempt=2 expires=1 again;"
        "ingest members=2 params=165 days=2/3 site=orca attempt=2 replace"
    ],
    31211: [  # 824
        "ingest days=3/4 site=lynx attempt=1 expires=1 again;"
        "ingest members=1 params=165 site=orca attempt=1 expires=2;"
        "copy members=1 params=165 days=4 site=lynx expires=2;"
        "ingest params=165 days=2/3 site=orca attempt=1 expires=1;"
        "ingest members=1 days=3/4 site=orca attempt=1 expires=2 replace;"
        "ingest members=2 days=1 site=lynx attempt=1 again;"
        "copy members=2 days=2/3/4 site=orca expires=2; wait; declare members=1;"
        "ingest days=1 site=orca attempt=2 replace; ingest days=4 site=kestrel attempt=3 expires=2;"
        "copy members=2 params=167 site=orca",
        "ingest params=167 days=4 site=lynx attempt=1 expires=1;"
        "ingest members=1 params=167 days=4 site=orca replace; wait",
    ],
    31339: [  # 825
        "ingest days=4 site=orca expires=1 again; withdraw; withdraw site=orca;"
        "ingest days=4 site=lynx expires=1 replace; ingest members=1 days=4 site=lynx expires=1;"
        "copy days=3/4 site=kestrel expires=1; ingest members=2 days=3 site=orca expires=2; wait;"
        "ingest days=3/4 site=lynx expires=3 again; ingest members=2 site=orca expires=3;"
        "ingest days=4 site=orca expires=2; declare irregular",
        "ingest params=167 days=4 site=orca; withdraw params=167 days=3/4;"
        "ingest params=167 days=4 site=lynx expires=1;"
        "copy params=167 days=3/4 site=kestrel expires=1;"
        "ingest members=2 params=167 days=3 site=orca; wait;"
        "ingest params=167 days=3/4 site=lynx again",
    ],
}


@pytest.mark.parametrize("bug", BEHIND_A_CUT)
def test_a_history_behind_a_cut_agrees_with_the_model(bug):
    assert_agree(*BEHIND_A_CUT[bug])


@pytest.mark.parametrize("seed", SEEDS)
def test_a_history_agrees_with_the_model(seed):
    assert_agree(*SEEDS[seed], seed=seed)
