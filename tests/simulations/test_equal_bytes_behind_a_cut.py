"""Subscribers hear of equal bytes from both sides of a cut as of one version."""

from tests.simulations.test_model_histories import assert_agree, python


def test_a_withdrawal_is_heard_though_another_site_later_saved_the_same_bytes():
    assert_agree(
        "ingest members=2 params=165 days=3 site=orca;"
        "ingest members=2 params=165 days=2/3 site=orca partly;"
        "withdraw members=2 params=165 days=2; reinstate members=2 params=165 days=2;"
        "cut site=orca; ingest members=2 params=165 days=2/3 site=kestrel again; heal",
        seed=85321,
    )


def test_they_do_not_come_again_after_one_call_has_withdrawn_both():
    done = python("-m", "checks.histories", "--seeds=84192:84193", "--length=20", "--shrink=0")
    assert done.stdout.endswith("\n0 of 1 histories disagree\n"), done.stdout + done.stderr
