"""Saved fields stay readable while a site's machines and disks change."""

import pytest

from tests.simulation.scenes import failures_of


@pytest.mark.parametrize(
    "module",
    ["spreading_scenes", "disk_scenes", "drain_scenes", "flash_scenes", "waiting_stripe_scenes"],
)
def test_each_scene(module):
    failures = failures_of(f"tests.simulation.{module}")
    assert failures
    assert not any(failures.values()), "\n".join(filter(None, failures.values()))
