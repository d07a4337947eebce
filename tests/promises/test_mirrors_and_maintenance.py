"""The model and the second workload pass in the simulator, and each finds planted bugs."""

import re

import pytest

from checks.histories.drawing import draw, with_maintenance, with_mirror
from tests.simulation.test_runs import PLAIN, simulate
from tests.simulations.test_model_histories import assert_agree, python

MIRRORED = "--mirrored", *PLAIN
A_WEEK = (
    "ingest site=orca expires=1; mirror members=1 site=lynx; close site=orca off; withdraw days=1;"
    "ingest days=2 site=kestrel replace; wait; extend days=3; reopen; release members=1 site=orca"
)


def test_seeded_histories_with_both_agree_with_the_model():
    options = "--seeds=1:7", "--shrink=0", "--mirrors", "--maintenance"
    done = python("-m", "checks.histories", *options)
    assert done.stdout.endswith("\n0 of 6 histories disagree\n"), done.stdout + done.stderr
    assert "calls under a mirror" in done.stdout and ", reopen " in done.stdout


def test_both_only_add_calls_to_a_seeds_history():
    for seed in range(50):
        full = with_maintenance(seed, with_mirror(seed, draw(seed)))
        kept = [c.kind for c in full if c.kind not in ("mirror", "unmirror", "close", "reopen")]
        assert kept == [call.kind for call in draw(seed)]


def test_a_week_of_maintenance_agrees_with_the_model():
    assert_agree(A_WEEK)


@pytest.mark.parametrize(
    ("bug", "calls", "rule"),
    [
        ("mirror_in_name_only", "ingest site=orca; mirror site=lynx", "a field is not readable"),
        (
            "keep_an_account_as_it_was",
            "ingest site=orca; close site=orca; withdraw days=1",
            "a field is readable that should not be",
        ),
    ],
)
def test_the_model_finds_a_planted_bug(bug, calls, rule):
    done = python("-m", "checks.histories", "--shrink=0", f"--bug={bug}", f"--calls={calls}")
    assert f"1 broke a rule: {rule}\n" in done.stdout, done.stdout + done.stderr


def test_the_workload_keeps_the_promises_under_faults():
    status, report = simulate(*MIRRORED, "--seconds", 30, "--fault=cut-link", "--fault=kill")
    assert status == 0, report
    assert "cut-link at " in report and "kill at " in report


@pytest.mark.parametrize(
    ("bug", "rule"),
    [
        ("mirror_in_name_only", "a mirror lacks a step from before `caught_up`"),
        ("keep_quiet_about_maintenance", "a key is neither delivered nor listed"),
        ("swallow_backfills", "a change to a mirrored run is never told"),
    ],
)
def test_the_workload_finds_a_planted_bug(bug, rule):
    _, report = simulate(*MIRRORED, "--seconds", 10, "--fault=cut-link", "--bug", bug)
    assert rule in re.findall(r"BROKEN, .*?: (.*) \(", report), report
