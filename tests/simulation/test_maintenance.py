"""While a site is in maintenance, its account answers for it."""

import pytest

from tests.simulation.scenes import failures_of


@pytest.mark.parametrize("module", ["maintenance_scenes", "backlog_scenes", "account_scenes"])
def test_each_scene(module):
    failures = failures_of(f"tests.simulation.{module}")
    assert failures
    assert not {name: why for name, why in failures.items() if why}


@pytest.mark.xfail(strict=True, reason="nothing on a wholly restored site says that it had closed")
def test_a_site_that_was_restored_from_before_it_closed_makes_no_answer_short():
    assert not any(failures_of("tests.simulation.restored_closure_scenes").values())
