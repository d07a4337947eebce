"""A call holds though the doubt about its run's project ends while it runs."""

from tests.simulation.scenes import failures_of


def test_each_scene():
    failures = failures_of("tests.simulation.doubt_scenes")
    assert failures
    assert not any(failures.values()), "\n".join(filter(None, failures.values()))
