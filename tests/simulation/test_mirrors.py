"""A site keeps copying runs by a standing order, and the lake counts which runs are asked for."""

import pytest

from tests.simulation.scenes import failures_of


@pytest.mark.parametrize("module", ["mirror_scenes", "copied_run_scenes", "usage_scenes"])
def test_each_scene(module):
    failures = failures_of(f"tests.simulation.{module}")
    assert failures
    assert not any(failures.values()), "\n".join(filter(None, failures.values()))
