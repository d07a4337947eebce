"""A site keeps copying runs by a standing order."""

from tests.simulation.scenes import failures_of


def test_each_scene():
    failures = failures_of("tests.simulation.mirror_scenes")
    assert failures
    assert not any(failures.values()), "\n".join(filter(None, failures.values()))
