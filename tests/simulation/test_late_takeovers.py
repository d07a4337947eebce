"""A takeover and a replay on the two sides of a cut."""

from tests.simulation.scenes import failures_of


def test_each_scene():
    failures = failures_of("tests.simulation.late_takeover_scenes")
    assert failures
    assert not {name: why for name, why in failures.items() if why}
