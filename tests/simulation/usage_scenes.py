"""What `usage` counts, and who is told. See scenes.py."""

import functools
import time

import pytest

import cubelake
from cubelake.errors import BadRequest, Incomplete
from tests.lake import BOX
from tests.simulation.mirror_scenes import OTHER, TWO, user
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import DAYS, POINT, RUN, point, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


def counts(lake, **options):
    found = lake.usage(**options)
    uses = (*found.runs, *found.projects, *found.analysts)
    return {use.name.rpartition("_")[2]: use.requests for use in uses}


@scene()
def outsiders_learn_nothing_of_a_project(cluster):
    orca, lynx = start(cluster, TWO)
    ana = user(cluster, lynx, "ana", "read", projects=["p1"])
    bob, olga = user(cluster, lynx, "bob", "read", "orca"), user(cluster, lynx, "olga", "admin")
    orca.ingest(RUN.steps(DAYS), project="p1")
    orca.ingest(OTHER.steps(DAYS), project="-")
    size = len(bob.download(OTHER.request(DAYS)))
    before = bob.usage(), olga.usage()
    (run,) = before[0].runs
    assert run.asked_at == {"orca": 1} and size < run.bytes < size + 3000
    assert 0 < run.site_bytes < 300  # Lynx has said that it holds none of it.
    point(ana)
    ana.extract(RUN.request(DAYS), feature=BOX, reduce="area-mean")
    ana.keys(RUN.request(DAYS))
    with pytest.raises(Incomplete):
        ana.download(RUN.request(range(9)))
    assert (bob.usage(), olga.usage()) == before
    point(ana, expver="0001/0002")
    assert counts(lynx) == {"0001": 3, "0002": 2, "p1": 3, "ana": 3, "bob": 1}
    assert counts(ana) == {"0001": 3, "0002": 2, "p1": 3, "ana": 3}
    assert counts(olga) == {"0002": 2, "ana": 1, "bob": 1}
    assert counts(bob, site="lynx") == {"0002": 1}
    assert ana.usage().projects[0].site_bytes > 0
    orca.publish({"expver": RUN.expver})
    assert counts(bob) == {"0001": 3, "0002": 2, "bob": 1}
    for days in 0, 91:
        with pytest.raises(BadRequest, match="1 to 90"):
            bob.usage(days=days)


@scene()
def counts_outlast_a_crash_and_a_silent_gateway_is_named(cluster):
    orca, _ = start(cluster, TWO, gateways=2)
    orca.ingest(RUN.steps([0, 1]) + OTHER.steps([2, 3]))
    for url in orca.sites["lynx"]:
        joined = RUN.request(DAYS, expver="0001/0002")
        cubelake.connect(url, token=cluster.token).extract(joined, feature=POINT, join="expver")
    time.sleep(31)
    gateways, bob = cluster.names("lynx", "gateway"), user(cluster, orca, "bob", "read", "orca")
    for name, unreached in (gateways[1], gateways[1]), (gateways[0], "lynx"):
        cluster.kill(name)
        assert bob.usage().lacking == [unreached]
    cluster.start(*gateways)
    time.sleep(3)
    assert counts(bob) == {"0001": 2, "0002": 2} and not bob.usage().lacking
