"""Cached copies make downloads quick, and change no answer."""

from tests.simulation.scenes import failures_of


def test_each_scene():
    failures = failures_of("tests.simulation.cache_scenes")
    assert failures
    assert not {name: why for name, why in failures.items() if why}


def test_each_scene_of_second_copies():
    failures = failures_of("tests.simulation.second_copy_scenes")
    assert failures
    assert not {name: why for name, why in failures.items() if why}
