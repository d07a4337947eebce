"""What a higher attempt has replaced stays hidden, wherever it lay and whatever comes later."""

from tests.simulation.scenes import failures_of
from tests.simulations.test_model_histories import assert_agree

FIRST, SECOND = "ingest days=4 site=lynx attempt=1", "ingest days=4 site=orca attempt=2"


def test_a_site_returns_from_maintenance_after_the_new_step_was_withdrawn():
    assert_agree(f"{FIRST}; close site=lynx; {SECOND}; withdraw days=4; reopen")


def test_subscribers_go_on_when_a_closed_sites_withdrawn_step_is_saved_again():
    assert_agree(f"{FIRST}; withdraw days=4; close site=lynx; {SECOND}; reopen")


def test_new_bytes_for_an_attempts_own_key_keep_a_lower_withdrawn_field_out():
    step = "members=2 days=4"
    assert_agree(
        f"ingest {step} params=167 site=lynx; ingest {step} params=165 site=orca attempt=5;"
        f"withdraw {step}; ingest {step} params=165 site=lynx attempt=5; reinstate {step}",
        seed=105871,
    )


def test_a_snapshot_can_be_read_once_a_closed_sites_withdrawn_step_is_superseded():
    own = "members=2 params=167"
    assert_agree(
        f"ingest {own} days=4 site=orca; mirror {own} days=1/4 site=kestrel; withdraw {own} days=4;"
        f"ingest {own} days=1 site=orca; close {own} days=1/4 site=orca off;"
        f"ingest {own} days=4 site=kestrel attempt=4",
        seed=200871,
    )


def test_a_cut_does_not_change_which_withdrawn_fields_a_takeover_ends():
    step = "members=2 days=3"
    assert_agree(
        *(
            f"ingest {step} params=165 site=orca attempt=1;"
            f"ingest {step} params=167 site=lynx {number}; withdraw {step} params=167;"
            f"{cut} ingest {step} params=165 site=orca attempt=2; {heal} reinstate {step}"
            for number in ("attempt=1", "")
            for cut, heal in (("", ""), ("cut site=lynx;", "heal;"))
        ),
        seed=181866,
    )


def beside_attempt_0(same, cut):
    step = "members=1 days=3"
    return (
        f"ingest {step} params=165 site=orca; cut site=lynx;"
        f"ingest {step} params=165 site=lynx attempt=0 {same}; heal; {cut}"
        f"ingest {step} params=167 site=orca attempt=2"
    )


def test_a_key_belongs_to_attempt_0_at_both_sites_if_its_rival_has_no_number():
    cases = ("", ""), ("", "cut site=orca;"), ("again", "")
    assert_agree(*(beside_attempt_0(*case) for case in cases), seed=220404)


def test_an_unnumbered_field_belongs_to_attempt_0_if_that_repeated_it_behind_a_cut():
    assert_agree(beside_attempt_0("again", "cut site=orca;"), seed=220404)


def test_a_choice_is_refused_if_it_names_a_withdrawn_step_with_no_rival():
    assert_agree(
        "cut site=kestrel; ingest days=1/3 site=lynx; ingest days=1 site=kestrel; heal;"
        "withdraw days=3; withdraw days=1/3 site=lynx",
        seed=221187,
    )


def test_an_upload_that_lacks_a_silent_sites_field_takes_nothing_over():
    failures = failures_of("tests.simulation.takeover_scenes")
    assert failures and not any(failures.values()), failures


def test_a_restart_or_a_choice_of_rivals_holds_behind_a_cut_as_without_one():
    assert_agree(
        "step members=2 params=167 days=1 site=lynx;"
        "cut site=lynx;"
        "restart members=2 days=1 site=orca attempt=7;"
        "restart members=2 days=2 site=lynx attempt=9;"
        "ingest members=2 params=165 days=1 site=lynx;"
        "ingest members=2 params=167 days=1/2 site=orca attempt=10;"
        "heal",
        "ingest members=2 params=165 days=3 site=orca attempt=2;"
        "cut site=lynx;"
        "ingest members=2 params=165 days=3 site=lynx;"
        "heal;"
        "cut site=kestrel;"
        "ingest members=2 params=165 days=3 site=kestrel attempt=2;"
        "ingest members=2 params=165 days=3 site=orca attempt=3 partly;"
        "heal",
    )
