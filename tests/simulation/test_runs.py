"""Short runs of the simulator, each in a process of its own."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PLAIN = "--machines", "apart", "--timers", "short"
FOUR_NODES_ON_THREE_MACHINES = "--seed 3 --machines shared --seconds 20"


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
    status, alone = simulate("--seed", 2, "--seconds", 40)
    assert status == 0, alone
    status, together = simulate("--seed", 1, "--seeds", 2, "--seconds", 40, hash_seed="2")
    assert status == 0, together
    digest = alone.splitlines()[-1]
    assert f"seed 2: {digest} kept" in together
    assert together.count(digest) == 1


@pytest.mark.parametrize(
    ("bug", "fault", "options", "finding"),
    [
        ("last_copy_deletion", "rename-nodes", "--seconds 40", "last copy of a live field is gone"),
        ("no_room_to_reseal", "fill-site", "--seconds 2", "a site did not recover from fill-site"),
        (
            "clocks_vote_by_process",
            "clock-jump",
            FOUR_NODES_ON_THREE_MACHINES,
            "a step expires early",
        ),
        (
            "snapshots_are_believed",
            "snapshot-rollback",
            "--seconds 20",
            "acknowledged step is lost",
        ),
    ],
)
def test_it_finds_a_bug_whose_fix_is_taken_out(bug, fault, options, finding):
    status, report = simulate("--bug", bug, "--fault", fault, *PLAIN, *options.split())
    assert status == 1
    assert finding in report
