"""No machine's loss takes a saved field with it, however the site has changed."""

from tests.simulation.scenes import failures_of


def test_each_scene():
    failures = failures_of("tests.simulation.spreading_scenes")
    assert failures
    assert not any(failures.values()), "\n".join(filter(None, failures.values()))
