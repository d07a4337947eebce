"""Bugs of upkeep, disks and removed sites that are still open. See scenes.py."""

import functools
import time

import msgspec

from cubelake.catalog.rules import forgetting
from cubelake.gateway import assembly
from cubelake.gateway.upkeep.catalog.spent_claims import SpentClaims
from tests.cluster.failures.test_loss import flip_a_byte, spoil
from tests.lake import COPIES, PARAMS, Simulation
from tests.simulation import cache_scenes
from tests.simulation.forgetting_scenes import forecast
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import DAYS, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


@scene()
def a_volume_of_released_fields_that_has_lost_one_holds_up_no_sealing(cluster):
    cluster.configure(sites=["kestrel", "orca"], nodes=3, gateways=1, settings=COPIES)
    cluster.start(*cluster.names())
    lake, run = cluster.connect("kestrel"), Simulation()
    orca = cluster.connect("orca")
    for part, param in enumerate(PARAMS):
        orca.ingest(run.steps([0, 1], [param]), part=part, of=2, attempt=1)
        cluster.kill("orca-gateway-1")  # Each part gets a volume of its own.
        cluster.start("orca-gateway-1")
        time.sleep(10)
    lake.copy(run.request([0, 1]), "kestrel")
    lake.release(run.request([0, 1], ["2t"]), "orca")
    spoil(cluster, "orca", 1, lambda data: flip_a_byte(data, run.field(1)))
    cluster.stop(*cluster.names())
    cluster.configure(settings={"sealing": True})
    cluster.start(*cluster.names())
    lake.seal("orca", timeout=120)


@scene()
def an_emptied_cached_copy_leaves_no_table(cluster):
    lake = cache_scenes.start(cluster, cache_scenes.BY_VARIABLE, scrub_pause=5.0)
    cache_scenes.save(lake, cache_scenes.DAYS)
    (data,) = cache_scenes.files(cluster)
    data.write_bytes(b"")
    assert cache_scenes.from_cache(lake, DAYS) == 0
    time.sleep(30)
    assert not cache_scenes.files(cluster, kind="table")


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
