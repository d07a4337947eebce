"""A cut changes nothing about a replay that its attempt's restart follows. See scenes.py."""

import functools
import time

from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RIVAL, RUN, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


@scene("alone", "and more steps", "with other bytes")
def an_upload_and_a_restart_behind_a_cut(cluster, how):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(RUN.steps([0]))
    sent, later = RIVAL if how == "with other bytes" else RUN, [1, 2] * (how == "and more steps")

    def change_links(change):
        for other in "kestrel", "lynx":
            change("orca", other)
        time.sleep(12)

    time.sleep(5)
    change_links(cluster.links.cut)
    lynx.ingest(sent.steps([0]), attempt=2)
    RUN.restart(lynx, 0, 2, "lynx")
    for day in later:
        lynx.ingest(RUN.steps([day]), attempt=2)
    change_links(cluster.links.heal)
    kinds = [event.kind for event in kestrel.subscribe({"expver": RUN.expver}, timeout=0)]
    holders = {one.site for one in kestrel.simulations().simulations[0].sites}
    if sent is RIVAL:
        assert (kinds, holders) == (["step", "withdrawn", "step"], {"lynx"})
    else:
        assert (kinds, holders) == (["step"] * (1 + len(later)), {"lynx", "orca"}), (kinds, holders)
