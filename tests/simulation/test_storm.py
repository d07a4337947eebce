"""A busy site keeps answering through slow, paused and dead machines, and through an overload."""

from tests.simulation.scenes import failures_of


def test_each_scene():
    failures = failures_of("tests.simulation.storm_scenes")
    assert failures and not any(failures.values()), failures
