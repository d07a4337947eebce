"""Plays retiring_scenes.py."""

import pytest

from tests.as_a_user import open_bug
from tests.simulation.scenes import failures_of


@pytest.fixture(scope="module")
def failures():
    return failures_of("tests.simulation.retiring_scenes")


@open_bug("1927-drain-also-stays-with-the-name.md", is_race=True)
def test_a_disk_does_not_take_a_drain_with_a_name(failures):
    assert not failures["a_disk_does_not_take_a_drain_with_a_name"]
