"""Upkeep ends within a stated time, which the simulator measures exactly."""

from tests.simulation.scenes import failures_of


def test_each_scene():
    failures = failures_of("tests.simulation.delay_scenes")
    assert failures
    assert not any(failures.values()), "\n".join(filter(None, failures.values()))
