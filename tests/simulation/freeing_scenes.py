"""What freeing and sealing wait for, after a death or damage. See scenes.py."""

import asyncio
import contextlib
import functools
import threading
import time

import pytest

import cubelake
from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.gateway.upkeep.reclaim import Reclaimer
from cubelake.node.shards.building import Builder
from tests.cluster.failures.test_loss import flip_a_byte, spoil
from tests.lake import COPIES, PARAMS, Simulation, stored_bytes
from tests.simulation import cache_scenes
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
RUN, LATER, DAYS = Simulation(nside=256), Simulation("0002", nside=64), range(24)
GATEWAY, NODE = "orca-gateway-1", "orca-node-1"


class Died(Exception):
    pass


def die_during_a_download(cluster, lake):
    def kill(done, total):
        if done:
            cluster.kill(GATEWAY)
            raise Died

    with contextlib.suppress(Died):
        lake.download(RUN.request(DAYS), progress=kill)
    cluster.start(GATEWAY)


def check_that_a_later_run_is_freed(cluster, lake):
    before = stored_bytes(cluster, NODE)
    lake.ingest(LATER.steps(DAYS), expires="10s")
    assert stored_bytes(cluster, NODE) > before
    time.sleep(30)
    assert stored_bytes(cluster, NODE) == before


@scene()
def a_dead_request_holds_only_its_own_bytes(cluster):
    (orca,) = start(cluster, ("orca",), settings={"sealing": False})
    orca.ingest(RUN.steps(DAYS), expires="20s")
    die_during_a_download(cluster, orca)
    time.sleep(30)
    assert stored_bytes(cluster, NODE)
    check_that_a_later_run_is_freed(cluster, orca)


@scene()
def restarts_do_not_renew_a_dead_request(cluster):
    (orca,) = start(cluster, ("orca",), settings={"sealing": False, "request_deadline": 60})
    orca.ingest(RUN.steps(DAYS), expires="20s")
    die_during_a_download(cluster, orca)
    for is_kept in (True, None, False):
        time.sleep(40)
        assert is_kept in (None, bool(stored_bytes(cluster, NODE)))
        cluster.kill(GATEWAY)
        cluster.start(GATEWAY)


@scene()
def a_silent_gateway_holds_only_earlier_runs(cluster):
    (orca,) = start(cluster, ("orca",), gateways=2, settings={"sealing": False})
    orca.ingest(RUN.steps(DAYS[:2]), expires="20s")
    cluster.pause("orca-gateway-2")
    time.sleep(40)
    assert stored_bytes(cluster, NODE)
    check_that_a_later_run_is_freed(cluster, orca)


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
    assert not orca.status()["failing_jobs"]
    run.check_readable(orca, [0, 1])


@scene()
def an_emptied_cached_copy_leaves_no_table(cluster):
    lake = cache_scenes.start(cluster, cache_scenes.BY_VARIABLE, scrub_pause=5.0)
    cache_scenes.save(lake, cache_scenes.DAYS)
    (data,) = cache_scenes.files(cluster)
    data.write_bytes(b"")
    assert cache_scenes.from_cache(lake, cache_scenes.DAYS[:4]) == 0
    time.sleep(30)
    assert not cache_scenes.files(cluster, kind="table")


def check_that_nothing_is_kept_aside(lake, run, days):
    time.sleep(30)
    lake.seal()
    time.sleep(5)
    assert not sum(disk["aside_bytes"] for disk in lake.status()["nodes"])
    run.check_readable(lake, days)


@scene()
def what_a_busy_disk_wrote_in_vain_is_not_kept_aside(cluster):
    """The disk stalls for too short a time to count as failed."""
    cluster.configure(sites=["orca"], gateways=1, nodes=5, settings={"seal_after": 60})
    cluster.start(*cluster.names())
    lake = cluster.connect()
    lake.ingest(LATER.steps([0]))
    holder = next(name for name in cluster.names(role="node") if stored_bytes(cluster, name))
    (disk := cluster.processes.disk(cluster.data(holder))).hang(True)
    lake.ingest(LATER.steps([1]))
    time.sleep(4.5)
    disk.hang(False)
    check_that_nothing_is_kept_aside(lake, LATER, range(2))


@scene()
def the_loser_of_two_equal_uploads_is_not_kept_aside(cluster):
    """As when a client leaves a slow gateway for another."""
    cluster.configure(sites=["orca"], gateways=2, nodes=4)
    cluster.start(*cluster.names())
    urls = cluster.config.urls()["orca"]
    lakes = [cubelake.connect(url, token=cluster.token) for url in urls]
    for day in range(8):
        writers = [threading.Thread(target=one.ingest, args=[LATER.steps([day])]) for one in lakes]
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join()
    check_that_nothing_is_kept_aside(lakes[0], LATER, range(8))


@scene()
def what_a_writer_left_while_the_log_was_busy_is_not_kept_aside(cluster):
    cluster.configure(sites=["orca"], gateways=1, nodes=4)
    cluster.start(*cluster.names())
    lake, save = cluster.connect(), LogReplicas.save_entry
    lake.ingest(LATER.steps([0]))

    async def save_late(*arguments):
        await asyncio.sleep(1)
        await save(*arguments)

    LogReplicas.save_entry = save_late
    (other := threading.Thread(target=lake.set_quota, args=["p", 1])).start()
    hasty = cluster.connect(timeouts=cubelake.Timeouts(quiet=0.2, silence=0.1, retry=0))
    with pytest.raises(cubelake.CubelakeError):
        hasty.ingest(LATER.steps([1]))
    other.join()
    LogReplicas.save_entry = save
    check_that_nothing_is_kept_aside(lake, LATER, range(1))


@scene()
def a_stripe_that_is_still_being_built_lacks_no_copies(cluster):
    """A new janitor may begin one before its disks have said what they hold."""
    build, take_stock = Builder.build, Reclaimer.take_stock

    def late(work, seconds):
        async def later(*arguments):
            await asyncio.sleep(seconds)
            return await work(*arguments)

        return later

    cluster.configure(sites=["orca"], gateways=1, nodes=5)
    cluster.start(*cluster.names())
    (lake := cluster.connect()).ingest(LATER.steps([0]))
    cluster.kill(GATEWAY)
    Builder.build, Reclaimer.take_stock = late(build, 60), late(take_stock, 15)
    cluster.start(GATEWAY)
    time.sleep(30)
    status = lake.status()
    assert (status["catalog"]["volumes"], status["missing_copies"]) == (2, 0), status
