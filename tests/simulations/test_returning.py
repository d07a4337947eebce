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


def test_a_mirror_may_copy_an_overdue_step_before_the_returning_site_expires_it():
    step = "members=2 days=2"
    assert_agree(
        f"ingest {step} params=167 site=orca expires=1; close {step} site=orca;"
        f"mirror {step} site=kestrel; wait; copy {step} params=165 site=kestrel expires=2;"
        f"reopen {step}",
        seed=232122,
    )


def test_a_returning_mirror_may_add_to_a_step_that_has_just_expired():
    assert_agree(
        "ingest params=165 days=3 site=lynx expires=1; mirror params=167 site=lynx;"
        "close site=lynx; wait; ingest params=167 days=3 site=kestrel; reopen",
        seed=232334,
    )


def test_a_late_part_with_a_closed_sites_bytes_is_taken():
    step = "members=2 days=3"
    assert_agree(
        f"part {step} params=165 site=orca attempt=1 part=0;"
        f"ingest {step} site=lynx attempt=3 again; close {step} site=lynx;"
        f"part {step} params=167 site=orca attempt=1 part=1 again",
        seed=257214,
    )
