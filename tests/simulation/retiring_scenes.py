"""What must outlast a disk's name, or a site. See scenes.py."""

import functools

from tests.simulation.drain_scenes import drained, give_away_a_drained_name
from tests.simulation.scenes import scene_in

SCENES = {}
scene = functools.partial(scene_in, SCENES)


@scene()
def a_disk_does_not_take_a_drain_with_a_name(cluster):
    lake, name = give_away_a_drained_name(cluster, "swapped")
    assert set(drained(lake)) == {name}
