"""The simulator must find the bugs that the lake once had, when their fixes are taken out."""

import pytest

from tests.simulation.test_runs import PLAIN, simulate

FOUR_NODES_ON_THREE_MACHINES = "--seed 3 --machines shared --seconds 20"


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


def test_with_the_fixes_those_faults_of_machines_break_nothing():
    faults = ["--fault=clock-jump", "--fault=snapshot-rollback", "--fault=fill-site"]
    status, report = simulate(*faults, *PLAIN, *FOUR_NODES_ON_THREE_MACHINES.split())
    assert status == 0, report
    assert all(f"{fault.removeprefix('--fault=')} at " in report for fault in faults)
