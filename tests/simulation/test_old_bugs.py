"""The simulator must find the bugs that the lake once had, when their fixes are taken out."""

import pytest

from tests.simulation.scenes import failures_of
from tests.simulation.test_runs import PLAIN, simulate

CROWDED = "--machines crowded --seconds 30"


@pytest.mark.parametrize(
    ("bug", "fault", "options", "finding"),
    [
        ("no_room_to_reseal", "fill-site", "--seconds 2", "a site did not recover from fill-site"),
        ("clocks_vote_by_process", "clock-jump", CROWDED, "a step expires early"),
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


def test_it_finds_the_deletion_of_a_last_copy():
    failures = failures_of("tests.simulation.last_copy_scenes")
    assert len(failures) == 4 and not any(failures.values()), failures


def test_with_the_fixes_those_faults_of_machines_break_nothing():
    faults = ["--fault=clock-jump", "--fault=snapshot-rollback", "--fault=fill-site"]
    status, report = simulate(*faults, *PLAIN, *CROWDED.split())
    assert status == 0, report
    assert all(f"{fault.removeprefix('--fault=')} at " in report for fault in faults)
