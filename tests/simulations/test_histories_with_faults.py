"""Written and drawn histories with several faults agree with the model of the manual."""

from functools import partial
from types import SimpleNamespace

import pytest

from checks.histories.calls import Call, Key, parse
from checks.histories.findings import Disagreement
from checks.histories.hearing import Chronicle
from checks.histories.keeping import Ledger
from checks.histories.model import Run
from checks.histories.playing import obey
from tests.simulations.test_model_histories import assert_agree, python

STEP = "members=1 days=1"
RIVALS = f"ingest {STEP} site=orca; cut site=orca; ingest {STEP} site=lynx"


def test_wide_histories_agree_with_the_model():
    done = python("-m", "checks.histories", "--wide", "--seeds=1:13", "--shrink=0")
    assert done.stdout.endswith("\n0 of 12 histories disagree\n"), done.stdout + done.stderr


def test_an_upload_behind_a_cut_hides_no_field_that_it_has_not_seen():
    assert_agree(
        f"ingest {STEP} params=167 site=orca; ingest {STEP} params=165 site=lynx; cut site=orca;"
        f"ingest {STEP} params=167 site=lynx attempt=2; heal",
        f"ingest {STEP} site=lynx attempt=1; cut site=orca; ingest {STEP} site=orca; heal",
        f"{RIVALS}; ingest {STEP} site=lynx attempt=2 again; heal",
    )


def test_a_restart_that_comes_by_a_third_site_spares_replayed_bytes():
    assert_agree(
        f"ingest {STEP} site=orca attempt=1; cut site=orca;"
        f"ingest {STEP} site=lynx attempt=2 expires=1 again; restart {STEP} site=lynx attempt=2;"
        "cut site=lynx; heal site=orca peer=kestrel; heal; wait"
    )


def test_half_a_step_ends_no_withdrawn_field_while_two_sites_are_silent():
    assert_agree(
        f"ingest {STEP} params=165/166 site=orca; ingest {STEP} params=167 site=kestrel;"
        f"withdraw {STEP} params=166; cut; ingest {STEP} params=165 site=lynx attempt=2;"
        "heal site=lynx peer=orca; heal; reinstate"
    )


def test_an_extension_outlasts_a_maintenance_that_ends_without_its_keepers():
    saved = f"ingest {STEP} site=orca expires=1; close site=orca off; extend"
    assert_agree(
        f"{saved}; outwait site=orca stopped=lynx/kestrel",
        f"{saved}; close site=lynx off; reopen site=orca; wait; reopen",
    )


@pytest.mark.parametrize(
    "history",
    [
        f"{RIVALS}; restart {STEP} site=orca attempt=2; heal",
        f"{RIVALS} expires=1; heal; wait",
        f"ingest {STEP} site=orca expires=1; wait; cut site=orca; ingest {STEP} site=lynx;"
        f"ingest {STEP} site=orca; heal; ingest {STEP} site=orca attempt=5 partly",
    ],
    ids=["hidden", "expired", "partly replaced"],
)
def test_a_subscriber_hears_of_a_rival_that_is_gone(history):
    assert_agree(f"every-event; {history}")


def test_a_closed_mirrors_copy_is_a_rival_though_its_original_has_expired():
    assert_agree(
        f"mirror site=orca; ingest {STEP} site=lynx attempt=1 expires=1; wait; cut site=kestrel;"
        f"close site=orca; ingest {STEP} site=kestrel; heal site=kestrel peer=lynx"
    )


def test_a_view_loads_though_a_closed_site_has_missed_an_attempt():
    assert_agree(
        f"ingest {STEP} site=orca attempt=1; cut site=lynx; close site=orca;"
        f"ingest {STEP} params=165 site=lynx attempt=2 again;"
        f"ingest {STEP} site=kestrel attempt=1 again; heal"
    )


def test_a_read_works_though_a_site_closed_before_it_heard_of_a_higher_attempt():
    assert_agree(
        "cut site=orca; ingest members=1 params=166 days=4 site=kestrel attempt=2;"
        "close site=kestrel; ingest members=1 params=167 days=4 site=orca attempt=3;"
        "ingest members=1 params=166 days=2 site=orca;"
        "ingest members=2 params=166 days=4 site=lynx; heal",
        seed=45,
    )


@pytest.mark.xfail(
    strict=True, reason="journal/bugs/2700-a-closed-site-must-confirm-a-correction.md"
)
def test_a_correction_succeeds_beside_a_closed_writer_and_a_silent_bystander():
    assert_agree(
        f"ingest {STEP} params=167 site=lynx expires=1; close site=lynx; cut site=kestrel;"
        f"ingest {STEP} params=166 site=orca; ingest {STEP} params=166 site=orca replace",
        seed=129,
    )


def test_a_copy_is_refused_if_its_unnumbered_source_has_become_mixed():
    field = "members=2 days=1 params=165"
    assert_agree(
        f"ingest {field} site=lynx; cut site=orca; ingest {field} site=orca attempt=1 again;"
        "cut site=lynx; ingest members=2 days=1 params=167 site=kestrel attempt=2; heal;"
        f"copy {field} site=orca",
        seed=80,
    )


@pytest.mark.xfail(strict=True, reason="journal/bugs/2763-a-closed-sites-copy-keeps-a-mark.md")
def test_a_step_is_not_mixed_by_equal_bytes_that_a_closed_site_has():
    assert_agree(
        f"ingest {STEP} site=lynx attempt=0; cut site=orca;"
        f"ingest {STEP} params=165 site=orca attempt=2 again; close site=orca; heal"
    )


def test_a_part_can_only_repeat_a_step_that_has_another_stream_name():
    saved = f"ingest {STEP} site=orca attempt=1 named"
    assert_agree(f"{saved}; part {STEP} site=orca attempt=1 part=0")


@pytest.mark.parametrize(
    "options", ["1025:1026 --wide", "1335:1336 --wide", "3079:3080 --wide", "4089:4090"]
)
def test_a_history_with_a_cut_or_two_maintenances_agrees(options):
    done = python("-m", "checks.histories", "--shrink=0", "--seeds", *options.split())
    assert done.stdout.endswith("\n0 of 1 histories disagree\n"), done.stdout + done.stderr


@pytest.mark.parametrize(
    ("ending", "may_be_skipped"),
    [
        ("restart site=orca attempt=2", True),
        ("restart site=orca attempt=3", False),
        ("withdraw site=orca", False),
        ("wait", False),
    ],
)
def test_a_rival_may_be_skipped_only_if_an_attempt_hid_it_alone(ending, may_be_skipped):
    key, field = Key(1, 165, 1), f"{STEP} params=165"
    history = (
        f"cut site=orca; ingest {field} site=orca attempt=1 expires=1;"
        f"ingest {field} site=lynx attempt=2; heal; {ending} {STEP * (ending != 'wait')}"
    )
    run, chronicle = Run(), Chronicle()
    for version, call in enumerate(parse(history), 1):
        run = next(run.outcomes(partial(obey, call=call, versions={key: version})))
        assert not run.error
        chronicle.add(run)
    heard = (False,) if run.live() else (False, True)  # as if there had been one version
    told = (len(reading.told) for reading in chronicle.readings(key, heard))
    assert (len(chronicle.news[key]) in told) == may_be_skipped


def test_the_ledger_misses_a_field_unless_it_was_named_or_has_expired():
    def keep(*calls):
        ledger, key = Ledger(), Key(1, 165, 1)
        receipt = SimpleNamespace(steps=[], hidden=[])
        ledger.note(Call("ingest", site="orca", expires=1), {key: 1}, receipt)
        ledger.check({("orca", key): 1})
        for call in calls:
            ledger.note(Call.parse(call), {}, receipt)
        ledger.check({})

    keep("wait")
    keep("restart members=1 attempt=2")
    for calls in ([], ["extend", "wait"], ["restart members=2 attempt=2"], ["withdraw"]):
        with pytest.raises(Disagreement, match="an acknowledged field is gone"):
            keep(*calls)


def test_a_step_may_be_added_to_under_another_name_and_lacks_the_part_that_expires():
    saved = f"ingest {STEP} params=166 site=lynx named"
    assert_agree(f"{saved}; ingest {STEP} params=165 site=lynx expires=1; wait")


@pytest.mark.xfail(strict=True, reason="journal/bugs/2898-a-saved-step-takes-a-second-part.md")
def test_a_whole_step_is_refused_beside_one_that_has_another_stream_name():
    assert_agree(f"ingest {STEP} params=166 site=lynx named; step {STEP} params=165 site=lynx")


@pytest.mark.xfail(strict=True, reason="journal/bugs/2810-the-model-fails-two-sound-histories.md")
@pytest.mark.parametrize(
    "history",
    [
        "ingest {0} site=lynx expires=1; cut; ingest {0} site=kestrel again; wait; heal",
        "ingest {0} site=lynx; wait; cut site=orca; ingest {0} site=orca expires=2 again;"
        "ingest {0} site=lynx attempt=2; wait",
    ],
)
def test_equal_bytes_with_two_expiries_agree_behind_a_cut(history):
    assert_agree(history.format("members=2 params=167 days=3"), seed=8004)
