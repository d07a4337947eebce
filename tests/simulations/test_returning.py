"""A site that returns from maintenance logs the changes in the order in which they were made."""

from tests.simulations.test_model_histories import assert_agree


def test_a_reinstatement_comes_before_the_restart_that_followed_it():
    assert_agree(
        "ingest members=2 days=2/4 site=lynx; withdraw members=2 days=4; close site=lynx;"
        "reinstate members=2 days=4; restart members=2 days=2 site=orca attempt=1 onwards; reopen",
        seed=200344,
    )


def test_a_copy_is_hidden_by_the_same_restart_as_its_original():
    restart = "restart members=1 days=2 site=lynx"
    assert_agree(
        "ingest members=1 days=2 site=lynx; mirror members=1 params=167 site=orca; close site=orca;"
        f"{restart} attempt=3; {restart} attempt=2; reopen",
        seed=200350,
    )
