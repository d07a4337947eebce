"""Open bugs of runs whose project is in doubt. See scenes.py."""

import functools
import time

from tests.lake import Simulation
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RUN, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


@scene()
def a_restart_reaches_a_site_whose_doubt_ended_while_it_was_silent(cluster):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(Simulation("0009", nside=2).steps([0]), project="p")
    time.sleep(5)
    cluster.links.cut("kestrel", "orca")
    cluster.links.cut("lynx", "orca")
    time.sleep(5)
    orca.ingest(RUN.steps([0]), attempt=1, project="p")
    lynx.ingest(RUN.steps([1]), attempt=1)
    time.sleep(5)
    cluster.links.cut("kestrel", "lynx")
    cluster.links.heal("lynx", "orca")
    time.sleep(15)
    RUN.restart(kestrel, 1, 2)
    cluster.links.heal("kestrel", "lynx")
    cluster.links.heal("kestrel", "orca")
    time.sleep(25)
    assert not lynx.download(RUN.request([1]), partial=True).messages()
