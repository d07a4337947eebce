"""What must outlast a disk's name, or a site. See scenes.py."""

import functools
import time

from tests.simulation.drain_scenes import deploy, drained, give_away_a_drained_name
from tests.simulation.mirror_scenes import WHOLE, fields, held
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RIVAL, RUN, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


@scene()
def a_disk_does_not_take_a_drain_with_a_name(cluster):
    lake, name = give_away_a_drained_name(cluster, "swapped")
    assert set(drained(lake)) == {name}


@scene()
def a_copied_correction_waits_for_a_removed_site(cluster):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(RUN.steps([0]), expires="1y")
    orca.copy(WHOLE, "kestrel", expires="60s")
    config = cluster.config
    removed = config.sites.pop("orca")
    cluster.stop(*cluster.names("orca"))
    deploy(cluster, config)
    kestrel.ingest(RIVAL.steps([0]), replace=True, expires="10s")
    kestrel.copy(WHOLE, "lynx", expires="60s")
    cluster.stop(*cluster.names("kestrel"))
    del config.sites["kestrel"]
    deploy(cluster, config)
    config.sites["orca"] = removed
    deploy(cluster, config)
    time.sleep(120)
    assert held(lynx) == fields(RIVAL, [0])
