"""Freeing waits only for readers that can need the bytes, and no longer than they may live."""

from tests.simulation.scenes import failures_of


def test_each_scene():
    failures = failures_of("tests.simulation.freeing_scenes")
    assert failures
    assert not any(failures.values()), failures
