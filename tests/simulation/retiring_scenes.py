"""What must outlast a disk's name, or a site. See scenes.py."""

import functools

from tests.simulation.scenes import scene_in

SCENES = {}
scene = functools.partial(scene_in, SCENES)
