"""Seeded histories agree with the model of the manual."""

import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from checks.histories.calls import LONG, SITES, parse, spell
from checks.histories.drawing import draw
from checks.histories.findings import Verdict
from checks.histories.playing import play
from checks.histories.shrinking import shrink
from checks.histories.stage import Stage
from checks.histories.widening import draw_widely

ROOT = Path(__file__).parents[2]


def python(*arguments):
    command = [sys.executable, *arguments]
    return subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=900)


def assert_agree(*histories, seed=1):
    calls = [f"--calls={history}" for history in histories]
    done = python("-m", "checks.histories", "--shrink=0", f"--seeds={seed}:{seed + 1}", *calls)
    said = done.stdout + done.stderr
    assert done.stdout.endswith(f"\n0 of {len(calls)} histories disagree\n"), said
    assert "left out" not in said and "cut short" not in said, said


def test_seeded_histories_agree_with_the_model():
    """They run in the simulator, so a failure repeats with the options that it prints."""
    done = python("-m", "checks.histories", "--seeds", "1:17", "--shrink", "0")
    assert done.stdout.endswith("0 of 16 histories disagree\n"), done.stdout + done.stderr
    assert done.returncode == 0


def test_subscribers_hear_in_order_of_steps_that_expired_and_came_again_elsewhere():
    histories = (
        "ingest days=1 site=lynx attempt=1 expires=1; wait;"
        "ingest days=1 site=kestrel attempt=4 expires=2; wait",
        "ingest params=167 days=2 site=lynx expires=1; wait;"
        "ingest params=165 days=1/2 site=kestrel; ingest days=2 site=kestrel attempt=2",
    )
    assert_agree(*histories)


def test_an_attempt_behind_a_cut_ends_no_withdrawn_field_and_lends_no_rival_its_rank():
    assert_agree(
        "ingest days=4 site=orca; withdraw; ingest params=167 days=4 site=orca; copy site=lynx;"
        "cut site=lynx; step params=167 days=4 site=lynx attempt=2; heal; reinstate",
        "cut site=orca; ingest days=1 site=lynx attempt=1; ingest days=1 site=orca attempt=1;"
        "ingest days=1 site=lynx attempt=3 again; heal; restart site=orca attempt=2",
    )


def test_a_receipt_counts_a_hidden_rival_once():
    assert_agree(
        "ingest members=2 params=167 days=2 site=lynx;"
        "cut site=lynx;"
        "ingest members=2 params=167 days=2 site=orca;"
        "heal;"
        "ingest members=2 params=167 days=2 site=orca attempt=4 replace again",
        seed=75981,
    )


def test_a_part_that_repeats_another_sites_attempt_waits_beside_a_field_with_no_number():
    assert_agree(
        "ingest members=1 params=165 days=1 site=lynx;"
        "ingest members=1 params=167 days=1 site=orca attempt=2;"
        "part members=1 params=167 days=1 site=lynx attempt=1 part=1 again",
        seed=76610,
    )


def test_a_snapshot_lasts_as_long_as_its_fields():
    restarted = "ingest site=orca expires=1; ingest site=orca attempt=2 again"
    histories = (
        f"{restarted}; wait",
        f"{restarted} expires=1; extend expires=3; wait",
        f"{restarted} expires=1; ingest site=orca attempt=3 again expires=2; wait; wait",
        "ingest days=2 site=orca expires=1; ingest params=165 days=2 site=lynx replace; wait",
    )
    assert_agree(*histories)


def test_a_snapshot_keeps_its_gaps_once_a_restart_covers_only_expired_steps():
    assert_agree(
        "ingest members=2 params=165 days=2 site=orca attempt=2 expires=1; wait;"
        "restart members=1 days=3 site=orca attempt=2;"
        "ingest members=2 params=167 days=2 site=lynx;"
        "ingest members=1 params=165 days=4 site=orca attempt=2 expires=3;"
        "restart members=2 days=2 site=lynx attempt=2 onwards",
        seed=62643,
    )


def test_a_restart_of_one_sites_steps_leaves_gaps_among_those_of_another():
    assert_agree(
        "ingest members=2 days=1/4 site=orca; ingest members=2 days=2 site=lynx expires=1; wait;"
        "ingest members=2 days=3 site=lynx; restart members=2 days=3 site=lynx attempt=2",
        "ingest members=2 days=4 site=lynx; ingest members=2 days=1/2/4 site=orca expires=1 again;"
        "wait; ingest members=2 params=167 days=1/2 site=lynx;"
        "withdraw members=2 params=167 days=4; restart members=2 days=2 site=orca attempt=2",
        "ingest members=2 days=1/4 site=orca; ingest members=2 days=2 site=lynx expires=1; wait;"
        "ingest members=2 days=3 site=lynx; cut site=orca;"
        "restart members=2 days=3 site=lynx attempt=2; heal",
        seed=75672,
    )


def test_an_expired_field_shows_that_an_upload_behind_a_cut_changed_nothing():
    assert_agree(
        "ingest members=1 params=165 days=4 site=lynx attempt=1 expires=1;"
        "ingest members=1 params=167 days=4 site=orca attempt=1; wait; cut site=orca;"
        "ingest members=1 params=165 days=4 site=lynx attempt=3 again; heal",
        seed=75531,
    )


def test_rivals_keep_their_own_attempts():
    assert_agree(
        "ingest members=2 params=165 days=3/4 site=orca attempt=0;"
        "ingest members=2 params=165 days=4 site=orca attempt=1; cut site=lynx;"
        "ingest members=2 params=165 days=3/4 site=lynx; heal;"
        "ingest members=2 params=167 days=3/4 site=lynx attempt=1"
    )


def test_a_correction_does_not_take_an_expired_half_of_its_step_off_the_list():
    assert_agree(
        "ingest days=1 site=orca expires=1; copy days=1 site=lynx expires=1; wait;"
        "ingest members=1 params=165 days=1 site=orca;"
        "ingest members=1 params=165 days=1 site=orca replace"
    )


def test_a_withdrawn_variable_is_due_from_its_declared_start():
    assert_agree(
        "ingest members=2 params=165 days=2/3 site=lynx; declare members=2 params=165 days=2/3;"
        "ingest members=1 days=4 site=orca; ingest days=3 site=lynx partly;"
        "withdraw params=165 days=2/3/4"
    )


def test_a_part_can_only_repeat_once_its_attempt_has_saved_any_of_its_members():
    assert_agree(
        "ingest members=1 params=167 days=1 site=orca attempt=2;"
        "ingest members=2 params=167 days=1 site=lynx attempt=3;"
        "part params=167 days=1 site=orca attempt=2 part=1 again"
    )


def test_a_member_is_due_from_its_declared_start_though_anothers_first_steps_are_withdrawn():
    assert_agree(
        "ingest days=4 site=lynx; declare days=3/4; ingest members=2 days=1/2 site=lynx;"
        "withdraw members=2 days=1/2"
    )


@pytest.fixture(scope="module")
def stage(make_module_cluster):
    return Stage(make_module_cluster(sites=SITES))


def test_a_history_on_real_processes_agrees_with_the_model(stage):
    history = parse(
        "ingest site=orca attempt=1; copy days=1/2 site=lynx; ingest days=3 site=orca attempt=2;"
        "withdraw params=165 days=2; reinstate; ingest members=1 days=4 site=orca replace"
    )
    verdict = play(stage, history, seed=1)
    assert (verdict.rule, verdict.history) == (None, history), verdict.detail


@pytest.mark.parametrize("seed", range(1, 9))
def test_seeded_histories_on_real_processes_agree_with_the_model(stage, seed):
    """Waits and cuts take a minute each here, and are left to the simulator."""
    calls = (call for call in draw(seed) if call.kind not in ("wait", "cut", "heal"))
    verdict = play(stage, [replace(call, expires=LONG) for call in calls], seed)
    assert verdict.history
    assert verdict.rule is None, verdict.detail


def test_the_model_imports_nothing_of_the_product():
    modules = ", ".join(
        f"checks.histories.{name}"
        for name in (
            "amending",
            "closing",
            "due",
            "hearing",
            "keeping",
            "mirroring",
            "spreading",
            "uploading",
        )
    )
    done = python("-c", f"import sys, {modules}; print('cubelake' in sys.modules)")
    assert done.stdout == "False\n", done.stderr


def test_a_printed_history_is_read_back():
    for seed in range(100):
        assert parse(spell(draw(seed))) == draw(seed)
        assert parse(spell(draw_widely(seed))) == draw_widely(seed)


def test_a_history_shrinks_to_the_calls_that_break_the_rule():
    def judge(history):
        restarts = any(call.replace and 3 in call.days for call in history)
        return Verdict(history, "broken" if restarts and history[-1].kind == "reinstate" else None)

    long = parse(
        "ingest site=orca; copy site=lynx; ingest site=orca attempt=2 again replace; wait;"
        "withdraw days=1; reinstate"
    )
    short = shrink(judge(long), lambda histories: [*map(judge, histories)], jobs=2)
    one = "members=2 params=167 days=3"
    assert spell(short.history) == f"ingest {one} site=orca replace; reinstate {one}"


def test_a_restart_behind_a_cut_spares_a_mirrors_equal_bytes():
    assert_agree(
        "mirror members=2 days=1/3 site=orca; ingest members=2 days=3 site=orca; cut site=orca;"
        "ingest members=2 params=167 days=3 site=lynx attempt=2 again;"
        "restart members=2 days=1 site=lynx attempt=2 onwards; heal",
        seed=231813,
    )


def test_a_correction_inherits_a_mirrors_expiry_at_once():
    assert_agree(
        "mirror members=1 params=167 days=1 site=orca;"
        "step members=1 days=1 site=orca attempt=2 expires=1;"
        "ingest members=1 days=1 site=lynx expires=1 replace; wait"
    )
