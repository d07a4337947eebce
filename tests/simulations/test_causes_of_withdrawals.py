"""What a subscriber has heard keeps its meaning, whatever attempts come later."""

import pytest

from tests.simulations.test_model_histories import assert_agree, python


def test_a_lower_attempts_restart_does_not_repeat_a_withdrawal():
    step = "members=1 days=1"
    assert_agree(
        *(
            f"ingest {step} site=orca; copy {step} site=lynx;"
            f"restart {step} site={site} attempt=2; restart {step} site={site} attempt=1"
            for site in ("orca", "lynx")
        ),
        seed=91070,
    )


def test_an_expired_rival_does_not_wait_for_a_later_withdrawal():
    def history(members, last):
        step = f"members={members} days=3"
        return (
            "ingest members=1 params=167 days=3 site=kestrel; wait; cut site=lynx;"
            f"ingest {step} site=lynx expires=2; heal; wait;"
            f"part {step} params=165 site=kestrel attempt=1 part=0;"
            f"part {step} params=167 site=kestrel attempt=1 part=1 again; {last}"
        )

    assert_agree(
        history("1", "restart members=1 days=2 site=kestrel attempt=2 onwards"),
        history("1/2", "ingest days=3 site=lynx replace"),
        seed=103042,
    )


@pytest.mark.parametrize(
    "options",
    [["--seeds=160155:160156"], ["--seeds=162766:162767", "--mirrors", "--maintenance"]],
    ids=["two restarts in one entry", "a hidden rival at a closed site"],
)
def test_no_event_comes_twice(options):
    done = python("-m", "checks.histories", "--shrink=0", *options)
    assert done.stdout.endswith("\n0 of 1 histories disagree\n"), done.stdout + done.stderr


def test_each_side_of_a_cut_replaces_a_field_of_the_other():
    step = "members=2 days=3"
    assert_agree(
        f"part {step} params=167 site=orca attempt=1 part=1;"
        f"ingest {step} params=167 site=lynx again; ingest {step} params=165 site=orca attempt=1;"
        f"cut site=orca; restart {step} site=orca attempt=1;"
        f"ingest {step} params=165 site=lynx attempt=2;"
        "part members=1 params=167 days=3 site=orca attempt=1 part=0; heal",
        f"ingest {step} params=167 site=lynx; ingest {step} params=165 site=orca attempt=1;"
        f"cut site=orca; restart {step} site=orca attempt=1;"
        f"ingest {step} params=165 site=lynx attempt=2;"
        f"ingest {step} params=167 site=orca attempt=1; heal",
        seed=181053,
    )


def test_an_order_waits_for_none_of_a_sites_copies_of_its_version():
    own, copy = "members=2", "members=2 params=165 site=lynx"
    assert_agree(
        f"ingest {own} days=4 site=orca; ingest {own} days=1/2/3 site=orca;"
        f"ingest {copy} days=1/2/3 again; release {copy} days=3;"
        f"withdraw {own} days=1/2/3; reinstate {own} days=1/2/3;"
        f"copy {copy} days=3/4; release {copy} days=3/4; ingest {copy} days=3 partly",
        seed=211380,
    )


def test_a_rival_does_not_pull_a_reinstated_step_ahead_of_an_earlier_one():
    days = "members=1 days=1/2/3"
    assert_agree(
        f"ingest {days} site=orca attempt=2; copy members=1 days=2/3 site=lynx; withdraw {days};"
        f"step members=1 params=167 days=3 site=orca attempt=3; reinstate {days}; cut site=lynx;"
        f"ingest {days} site=lynx attempt=3 partly; heal;"
        "withdraw members=1 params=167 days=3 site=lynx",
        seed=221119,
    )


def test_an_expired_rival_does_not_overtake_a_withdrawal_of_its_other_fields():
    assert_agree(
        "ingest site=orca expires=1 partly;"
        "part members=2 days=1 site=orca attempt=1 part=1 expires=1;"
        "part members=1 days=1 site=orca attempt=1 part=0; withdraw members=1 days=1;"
        "cut site=lynx; ingest site=lynx expires=2; heal; wait; wait",
        seed=222338,
    )


def test_a_restart_does_not_bring_a_copy_ahead_of_what_it_corrects():
    calls = (
        "mirror days=1/3/4 site=kestrel; ingest days=3/4 site=orca;"
        "ingest days=1/3 site=kestrel attempt=1; ingest days=1/3 site=kestrel replace;"
        "copy days=3/4 site=lynx; restart days=3/4 site=lynx attempt=2;"
        "restart days=4 site=lynx attempt=1 onwards"
    )
    assert_agree(calls.replace("days=", "members=1 days="), seed=234768)
