"""One site's trouble is its own. The scenes are in site_scenes.py."""

from tests.simulation.scenes import failures_of


def test_each_scene_of_sites_in_trouble():
    failures = failures_of("tests.simulation.site_scenes")
    assert failures
    assert not any(failures.values()), "\n".join(
        f"{n}: {why}" for n, why in failures.items() if why
    )
