"""Bugs of upkeep, disks and removed sites that are still open. See scenes.py."""

import functools
import time

import msgspec

from cubelake.catalog.rules import forgetting
from cubelake.gateway import assembly
from cubelake.gateway.upkeep.catalog.chores import SpentClaims
from tests.simulation.forgetting_scenes import forecast
from tests.simulation.freeing_scenes import DAYS, RUN, check_that_a_later_run_is_freed
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


@scene()
def the_withdrawals_of_forgotten_forecasts_are_forgotten(cluster):
    forgetting.SPENT_KEPT, forgetting.FORGOTTEN_AT_ONCE, assembly.DROP_EVERY = 1, 1, 5.0
    catalogs = []

    def noted(catalog, *others):
        catalogs.append(catalog)
        return SpentClaims(catalog, *others)

    assembly.SpentClaims = noted
    (lake,) = start(cluster, ["kestrel"], settings={"keep_aside": 5})
    for number in range(1, 7):
        lake.ingest(forecast(number, 0), expires=f"{20 + number}s")
        lake.withdraw({"class": "od", "date": 20200100 + number}, f"slip {number}")
    lake.ingest(forecast(7, 0))
    time.sleep(300)
    view = catalogs[0].view
    assert len(lake.ls().sites[0].streams) < 4
    assert b"slip 1" not in msgspec.msgpack.encode(view.record(*view.records_changed_since(-1)))


@scene()
def a_slow_download_holds_no_later_run(cluster):
    (orca,) = start(cluster, ["orca"], settings={"sealing": False})
    orca.ingest(RUN.steps(DAYS))
    checks = [check_that_a_later_run_is_freed]

    def stall(done, total):
        if done and checks:
            checks.pop()(cluster, orca)

    orca.download(RUN.request(DAYS), progress=stall)
