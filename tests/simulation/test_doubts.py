"""No upload is saved without its project, and those that once were stay whole and private."""

import pytest

from tests.simulation.scenes import failures_of


@pytest.mark.parametrize("module", ["project_scenes", "doubt_scenes"])
def test_each_scene(module):
    failures = failures_of(f"tests.simulation.{module}")
    assert failures
    assert not any(failures.values()), "\n".join(filter(None, failures.values()))
