"""Overdue steps and spent claims go, but only once nothing can need them."""

from tests.simulation.scenes import failures_of


def test_each_scene():
    failures = failures_of("tests.simulation.forgetting_scenes")
    assert failures and not any(failures.values()), failures
