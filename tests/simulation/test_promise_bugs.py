"""The judge must catch a bug against each promise."""

import pytest

from checks.promises.bugs import BUGS, RULES
from tests.simulation.test_runs import simulate

SEEDS = range(1, 7)  # Any change to the servers gives a seed another history.


@pytest.mark.parametrize("bug", BUGS)
def test_a_search_of_a_few_seeds_finds_it(bug):
    fault = "cut-link" if bug == "keep_quiet_about_lost_sites" else "kill"
    runs = (
        simulate("--seed", seed, "--seconds", 30, "--bug", bug, "--fault", fault) for seed in SEEDS
    )
    assert any(f": {RULES[BUGS[bug]]} (" in report for _, report in runs)
