"""Plays retiring_scenes.py."""

import pytest

from tests.simulation.scenes import failures_of


@pytest.fixture(scope="module")
def failures():
    return failures_of("tests.simulation.retiring_scenes")
