"""While a site is in maintenance, its account answers for it."""

import pytest

from tests.simulation.scenes import failures_of


@pytest.mark.parametrize("module", ["maintenance_scenes", "backlog_scenes", "account_scenes"])
def test_each_scene(module):
    failures = failures_of(f"tests.simulation.{module}")
    assert failures
    assert not {name: why for name, why in failures.items() if why}


@pytest.fixture(scope="module")
def open_failures():
    return failures_of("tests.simulation.open_maintenance_scenes")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs, 1755 and 1757")
@pytest.mark.parametrize(
    "scene",
    [
        "all_has_the_steps_that_a_restored_site_acknowledges",
        "all_is_answered_after_every_other_gateway_has_restarted",
        "a_snapshot_has_a_closed_site_whose_fields_have_changed",
        "a_subscriber_hears_the_correction_of_a_closed_sites_step",
    ],
)
def test_each_open_bug(open_failures, scene):
    assert not open_failures[scene]
