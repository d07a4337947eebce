"""What a request costs, and what it says, while a site is in trouble. See scenes.py."""

import functools
import threading
import time

import cubelake
from tests.lake import Simulation

POINT = {"type": "timeseries", "points": [[50, 10]]}
DAYS, RUN = range(4), Simulation("0001", nside=2)
SCENES = {}


def scene(*variants):
    def add(play):
        for variant in variants:
            SCENES[f"{play.__name__} {variant}"] = functools.partial(play, how=variant)
        if not variants:
            SCENES[play.__name__] = play

    return add


def start(cluster, sites=("kestrel", "orca", "lynx"), **shape):
    cluster.configure(sites=sites, nodes=1, copies=1, **{"gateways": 1} | shape)
    cluster.start(*cluster.names())
    return [cluster.connect(site, timeouts=cubelake.Timeouts(retry=0)) for site in sites]


def point(lake, **more):
    return lake.extract(RUN.request(DAYS, feature=POINT) | more)


def waits_of(lake, seconds, every=0.1):
    """Of points that are sent on time, whatever became of the earlier ones. All must be right."""
    waits, errors, threads = [], [], []

    def ask():
        began = time.monotonic()
        try:
            RUN.check(point(lake), DAYS)
        except Exception as error:
            errors.append(error)
        waits.append(time.monotonic() - began)

    for _ in range(round(seconds / every)):
        threads.append(threading.Thread(target=ask))
        threads[-1].start()
        time.sleep(every)
    for thread in threads:
        thread.join()
    assert not errors, errors
    return waits


@scene("pause", "kill")
def a_site_is_reached_through_its_last_gateway(cluster, how):
    kestrel, orca = start(cluster, ["kestrel", "orca"], gateways=4)
    orca.ingest(RUN.steps(DAYS))
    time.sleep(2)
    kestrel = cubelake.connect(cluster.url("kestrel"), token=cluster.token)
    getattr(cluster, how)(*cluster.names("orca", "gateway")[:3])
    waits = waits_of(kestrel, 5, every=0.2)
    assert max(waits) < 4
    assert waits[-1] < 0.1


@scene()
def a_holder_without_nodes_is_not_waited_for_until_they_return(cluster):
    orca, lynx = start(cluster, ["orca", "lynx"])
    lynx.ingest(RUN.steps(DAYS))
    cluster.kill(*(nodes := cluster.names("lynx", "node")))
    time.sleep(10)
    began = time.monotonic()
    lacking = orca.extract(RUN.request(DAYS, feature=POINT), partial=True).missing
    assert {(entry.reason, entry.site) for entry in lacking} == {("unreachable", "lynx")}
    assert time.monotonic() - began < 0.1
    cluster.start(*nodes)
    time.sleep(0.2)
    RUN.check(point(orca), DAYS)
