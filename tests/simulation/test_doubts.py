"""A call holds though the doubt about its run's project ends while it runs."""

from tests.as_a_user import open_bug
from tests.simulation.scenes import failures_of


def test_each_scene():
    failures = failures_of("tests.simulation.doubt_scenes")
    assert failures
    assert not any(failures.values()), "\n".join(filter(None, failures.values()))


@open_bug(2865)
def test_a_restart_reaches_a_site_whose_doubt_has_ended():
    [failure] = failures_of("tests.simulation.open_doubt_scenes").values()
    assert not failure, failure
