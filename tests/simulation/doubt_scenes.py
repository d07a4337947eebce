"""Calls that meet the end of a doubt about a run's project. See scenes.py."""

import asyncio
import functools
import time

from cubelake.gateway.runs.restarting import Restarter
from cubelake.gateway.runs.spreading import Spreader
from tests.lake import Simulation
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RUN, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


def with_a_run_in_doubt(cluster, owner, method):
    """Returns its site. The doubt ends when that method is called, and before it goes on."""
    orca, lynx = start(cluster, ["orca", "lynx"])
    lynx.ingest(Simulation("0009", nside=2).steps([0]), project="p")
    time.sleep(5)
    cluster.links.cut("orca", "lynx")
    time.sleep(5)
    orca.ingest(RUN.steps([0]), attempt=1)
    real = getattr(owner, method)

    async def once_the_doubt_has_ended(self, *arguments):
        cluster.links.heal("orca", "lynx")
        while self._catalog.view.runs_in_doubt():
            await asyncio.sleep(0.1)
        return await real(self, *arguments)

    setattr(owner, method, once_the_doubt_has_ended)
    return orca


@scene()
def a_declaration_holds_though_the_doubt_ends_before_it_is_recorded(cluster):
    orca = with_a_run_in_doubt(cluster, Spreader, "add")
    orca.declare({"expver": RUN.expver}, "date=19891230/to/19900101, every=1d")
    found = orca.download(RUN.request([]) | {"date": "all"}, partial=True)
    assert sum(gap.count for gap in found.missing) == 4


@scene()
def a_restart_holds_though_the_doubt_ends_before_it_is_recorded(cluster):
    orca = with_a_run_in_doubt(cluster, Restarter, "_record")
    receipt = orca.restart({"expver": RUN.expver}, 2)
    assert sum(one.fields for one in receipt.hidden) == 2
    found = orca.download(RUN.request([0]), partial=True)
    assert {gap.reason for gap in found.missing} == {"superseded"} and not found.messages()
