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


def test_a_copy_is_refused_whichever_of_two_rivals_its_target_has():
    step = "members=2 params=165 days=4"
    assert_agree(
        *(
            f"ingest {step} site={alike}; cut site={rival}; ingest {step} site={rival};"
            f"ingest {step} site=orca again; heal; {extend} copy {step} site=orca"
            for alike, rival in (("lynx", "kestrel"), ("kestrel", "lynx"))
            for extend in ("", f"extend {step} site={rival};")
        ),
        seed=213145,
    )


def test_a_takeover_withdraws_equal_bytes_once_though_one_site_withdrew_their_neighbour():
    step = "members=2 days=3"
    assert_agree(
        f"ingest {step} site=kestrel attempt=1; cut site=lynx; ingest {step} site=lynx partly;"
        f"heal; withdraw {step} site=lynx; ingest {step} site=orca attempt=2",
        seed=212269,
    )
