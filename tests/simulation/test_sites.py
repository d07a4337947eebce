"""One site's trouble is its own. A copy is read once, and stands in for its original."""

import pytest

from tests.simulation.scenes import failures_of


@pytest.mark.parametrize(
    "module",
    [
        "site_scenes",
        "copy_scenes",
        "arrival_scenes",
        "expiry_scenes",
        "one_call_scenes",
        "twin_scenes",
        "correction_scenes",
        "lasting_scenes",
        "statistic_scenes",
        "crowd_scenes",
    ],
)
def test_each_scene(module):
    failures = failures_of(f"tests.simulation.{module}")
    assert failures
    assert not any(failures.values()), "\n".join(
        f"{n}: {why}" for n, why in failures.items() if why
    )
