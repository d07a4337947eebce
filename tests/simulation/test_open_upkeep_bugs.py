"""Each scene of open_upkeep_scenes.py shows a bug that is not fixed."""

import pytest

from tests.as_a_user import open_bug
from tests.simulation.scenes import failures_of

PAGES = {
    "a_slow_download_holds_no_later_run": 2591,
    "the_withdrawals_of_forgotten_forecasts_are_forgotten": 411,
}


@pytest.fixture(scope="module")
def failures():
    return failures_of("tests.simulation.open_upkeep_scenes")


def test_every_scene_has_its_page(failures):
    assert failures.keys() == PAGES.keys()


@pytest.mark.parametrize(
    "scene", [pytest.param(name, marks=open_bug(PAGES[name])) for name in PAGES]
)
def test_each_open_bug(failures, scene):
    assert not failures[scene], failures[scene]
