"""One snapshot a call, on real processes. tests/simulation/one_call_scenes.py has more."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests

from tests.as_a_user import POINT, day, grib, lake


def test_grib_is_cropped_while_steps_expire():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        client, counts = cluster.connect("orca"), []
        client.ingest([grib(day(i)) for i in range(10, 20)], site="lynx")
        cluster.links.set("orca", "lynx", delay=0.2)

        def count():
            reply = requests.post(
                cluster.url("orca") + "/v1/download?format=grib",
                json={"request": {"param": 167, "date": "all", "area": "60/0/30/40"}},
                headers={"Authorization": f"Bearer {cluster.token}"},
            )
            assert reply.ok, reply.text
            return reply.content.count(b"GRIB")

        assert count() == 10
        with cluster.connect("lynx") as writer:
            for i in range(10):
                writer.ingest([grib(day(i))], expires=f"{15 + i}s")
        while 10 not in counts:
            counts.append(count())
        assert counts[0] > 10


def test_a_resumed_download_of_a_snapshot_keeps_its_steps():
    fields = [grib(day(i), ni=720, nj=361, packing="grid_simple") for i in range(100)]
    request = {"expver": "0001", "param": 167, "date": f"{day(0)}/to/{day(99)}"}
    shape = {"nodes": 1, "copies": 1, "gateways": 2, "settings": {"sealing": False}}
    with lake(sites=["kestrel", "orca"], **shape) as cluster, ThreadPoolExecutor() as pool:
        cluster.links.set("kestrel", "orca", rate=4e6)
        cluster.stop("orca-gateway-2")
        kestrel = cluster.connect("kestrel")
        steps = cluster.connect("orca").ingest(fields, expires="20s").steps
        expiry = max(step.expires for step in steps)
        snapshot = kestrel.extract(request, feature=POINT).snapshot
        download = pool.submit(kestrel.download, request, as_of=snapshot)
        time.sleep(3)
        assert time.time() < expiry
        cluster.start("orca-gateway-2")
        time.sleep(max(0, expiry + 5 - time.time()))
        assert not download.done()
        cluster.kill("orca-gateway-1")
        cluster.links.set("kestrel", "orca", rate=0)
        assert download.result().messages() == fields


@pytest.mark.parametrize("is_busy", [True, False])
def test_a_step_that_moves_during_a_request_is_delivered(is_busy):
    run = {"expver": "0001"}
    request = run | {"param": 167, "date": "all", "feature": POINT}
    other = {"expver": "0002", "param": 167, "date": day(0), "site": "a", "feature": POINT}
    with lake(sites=list("abcd"), nodes=3, gateways=1) as cluster, ThreadPoolExecutor() as pool:
        a, d = cluster.connect("a"), cluster.connect("d")
        for site, days in ("a", range(3)), ("b", [3, 4]), ("c", [5]):
            a.ingest([grib(day(i), param=p) for i in days for p in (165, 167)], site=site)
        a.ingest([grib(day(0), expver="0002")])
        cluster.links.set("d", "b", delay=0.9)
        time.sleep(5)
        assert len(d.extract(request)) == 6
        asking = pool.submit(d.extract, request)
        time.sleep(0.1)
        a.copy(run | {"date": day(0)}, "c")
        a.release(run | {"date": day(0)}, "a")
        a.withdraw(run | {"param": 165, "date": day(4)}, reason="wrong")
        while is_busy and not asking.done():  # Its gateway so hears of the release.
            d.extract(other)
            time.sleep(0.05)
        assert len(asking.result()) == 6
