"""The judge must catch a bug against each promise, in one short run.

Any change to the servers gives a seed another history, so the workload must meet each in any.
"""

import pytest

from checks.promises.bugs import BUGS, RULES
from checks.promises.judge.simulations.mistakes import MIXED
from checks.promises.judge.simulations.mistakes import RULES as MENDING_RULES
from tests.simulation.test_runs import PLAIN, simulate


@pytest.mark.parametrize("bug", BUGS)
def test_one_run_finds_it(bug):
    seconds = 25 if bug == "keep_quiet_about_lost_sites" else 10  # No fault fits into 10 s.
    _, report = simulate("--seconds", seconds, "--bug", bug, "--fault", "cut-link", *PLAIN)
    promise, rule = RULES[BUGS[bug]]
    assert f"BROKEN, {promise}: {rule} (" in report, report


@pytest.mark.parametrize(
    ("bug", "rule"),
    [
        ("keep_lower_attempts", "two attempts conflict"),
        ("reinstate_nothing", "a reinstatement of a simulation is never announced"),
    ],
)
def test_one_run_finds_a_bug_of_attempts_or_reinstating(bug, rule):
    _, report = simulate("--seconds", 15, "--bug", bug, "--fault", "cut-link", *PLAIN)
    assert f": {rule} (" in report, report


def test_one_run_finds_the_bugs_of_mending():
    _, report = simulate("--seconds", 15, "--bug", "mend_badly", "--fault", "cut-link", *PLAIN)
    for rule in MIXED, MENDING_RULES["try replace"], MENDING_RULES["reinstate"]:
        assert f": {rule} (" in report, report
