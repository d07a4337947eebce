"""What freeing waits for when a reader may have died. See scenes.py."""

import contextlib
import functools
import time

from tests.lake import Simulation, stored_bytes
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
