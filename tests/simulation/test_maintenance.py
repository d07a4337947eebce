"""While a site is in maintenance, its account answers for it."""

import pytest

from tests.simulation.scenes import failures_of


@pytest.mark.parametrize("module", ["maintenance_scenes", "backlog_scenes", "account_scenes"])
def test_each_scene(module):
    failures = failures_of(f"tests.simulation.{module}")
    assert failures
    assert not {name: why for name, why in failures.items() if why}
