"""Short runs of the simulator, each in a process of its own."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PLAIN = "--machines", "apart", "--timers", "short"


def simulate(*options, hash_seed="1"):
    done = subprocess.run(
        [sys.executable, "-m", "checks.simulation", *map(str, options)],
        cwd=ROOT,
        env=os.environ | {"PYTHONHASHSEED": hash_seed},
        capture_output=True,
        text=True,
    )
    return done.returncode, done.stdout + done.stderr


def test_a_seed_keeps_the_promises_and_repeats_in_another_process():
    with ThreadPoolExecutor() as pool:
        meanwhile = pool.submit(simulate, "--seed", 2, "--seconds", 40)
        status, together = simulate("--seed", 1, "--seeds", 2, "--seconds", 40, hash_seed="2")
    assert status == 0, together
    status, alone = meanwhile.result()
    assert status == 0, alone
    digest = alone.splitlines()[-1]
    assert f"seed 2: {digest} kept" in together
    assert together.count(digest) == 1


def test_a_site_that_restarts_on_harmed_disks_loses_no_step_and_waits_only_with_cause():
    status, said = simulate("--restarts", "--seeds", 2, "--jobs", 2)
    assert status == 0, said
    assert "starts that serve" in said


def test_no_point_or_step_waits_for_a_heartbeat_to_fail():
    status, said = simulate("--waits", "--seed", 3)
    assert status == 0, said
    assert said.count("a point") == 13


@pytest.mark.parametrize(
    ("kinds", "seconds"),
    [
        ("empty-two-disks old-disk swap-disks hung-disk kill", 40),
        ("empty-two-disks clone-disk", 20),
    ],
)
def test_disks_that_are_struck_under_a_running_node_break_no_promise(kinds, seconds):
    faults = [word for kind in kinds.split() for word in ("--fault", kind)]
    status, said = simulate("--disks", 2, "--timers", "short", "--seconds", seconds, *faults)
    assert status == 0, said
    assert "-disk-" in said


def test_spoilt_second_copies_break_no_promise():
    faults = "--fault", "kill-beside-spoilt-copies", "--fault", "power-cut"
    status, said = simulate("--popular", *PLAIN, "--seconds", 40, *faults)
    assert status == 0, said
    assert "kill-beside-spoilt-copies" in said
