"""Steps that both a site in maintenance and another site have saved."""

from tests.simulations.test_model_histories import assert_agree

RIVALS = (
    "ingest days=3 params=165 site=orca; cut site=lynx; ingest params=167 days=3 site=orca;"
    "ingest params=167 days=3 site=lynx; heal"
)


def test_a_step_is_whole_once_its_rivals_are_withdrawn():
    withdrawal = "withdraw params=167 days=3"
    assert_agree(
        f"{RIVALS}; {withdrawal}; close site=lynx",
        f"{RIVALS}; close site=lynx; {withdrawal}",
        f"{RIVALS}; copy params=165 days=3 site=lynx; close site=lynx; {withdrawal}; wait",
    )


def test_a_rival_at_the_closed_site_still_counts():
    assert_agree(f"{RIVALS}; close site=lynx off; wait")


def test_a_mirror_that_was_a_moment_behind_is_no_rival():
    assert_agree(
        "mirror members=2 site=orca expires=2; ingest days=1 site=orca; ingest days=4 site=lynx;"
        "ingest days=4 site=orca again; ingest days=4 site=lynx attempt=2; extend params=165;"
        "release days=1 site=orca; close site=orca off",
        seed=162693,
    )
