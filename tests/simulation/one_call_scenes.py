"""One call has one snapshot, and keeps its fields whatever happens meanwhile. See scenes.py."""

import asyncio
import functools
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from cubelake import Incomplete, Unavailable
from cubelake.gateway.coordinator.site_stream import SiteStream
from tests.lake import BOX, Simulation, volume_files
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import POINT, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
RUN, DAYS = Simulation(nside=2), range(6)
ALL = RUN.request([], ["2t"], feature=POINT) | {"date": "all"}


def begin(call, *arguments, **terms):
    return ThreadPoolExecutor(1).submit(call, *arguments, **terms)


def slow_link(cluster, *sites, delay):
    cluster.links.set(*sites, delay=delay, loss=0)
    time.sleep(10)


def sleep_until(moment):
    assert time.time() < moment
    time.sleep(moment - time.time())


@scene("all", "19900101/to/19900106")
def a_step_that_expires_while_an_order_is_shared_is_delivered(cluster, how):
    a, _, d = start(cluster, "abd", settings={"sealing": False})
    expiry = a.ingest(RUN.steps([0]), expires="60s").steps[0].expires
    a.ingest(RUN.steps([1, 2]))
    a.ingest(RUN.steps([3, 4, 5]), "b")
    slow_link(cluster, "d", "b", delay=1.5)
    sleep_until(expiry - 0.1)
    asking = begin(d.extract, ALL | {"date": how})
    time.sleep(0.05)
    a.withdraw(RUN.request([4], ["msl"]), reason="wrong")
    RUN.check(asking.result(), DAYS, ["2t"])
    RUN.check(d.extract(ALL), DAYS[1:], ["2t"])


@scene({}, {"site": "lynx"})
def a_mask_is_of_its_answers_snapshot(cluster, how):
    orca, _ = start(cluster, ["orca", "lynx"])
    masks = [Simulation("0002", nside=8, seed=seed).field(0) for seed in range(9)]
    orca.ingest(Simulation(nside=8).steps([1]), "lynx")
    orca.ingest(masks[0])
    slow_link(cluster, "orca", "lynx", delay=0.5)
    reduce = {"area": "mean", "mask": {"expver": "0002", "param": "2t", "above": 285}}
    request = RUN.request([1], area="global", reduce=reduce, **how)

    def mean(result):
        return result.series()[0].values.item()

    means = set()
    for number, mask in enumerate(masks[1:]):
        correcting = begin(orca.ingest, mask, replace=True)
        time.sleep(0.3 * number)
        first = orca.extract(request)
        correcting.result()
        assert mean(orca.extract(request, as_of=first.snapshot)) == mean(first)
        means.add(mean(first))
    assert len(means) > 1


def masked_mean(expver, **keys):
    reduce = {"area": "mean", "mask": {"expver": expver, "param": "2t", "above": 0}}
    return RUN.request([1], ["2t"], area="global", reduce=reduce, **keys)


@scene(0.2, 0.4, 0.8)
def a_mask_that_moves_during_a_request_is_read(cluster, how):
    a, b, *_ = start(cluster, "abcd")
    a.ingest(RUN.steps([1]), "c")
    b.ingest(Simulation("0002", nside=2).field(0))
    mean = a.extract(masked_mean("0002")).series()[0].values.item()
    slow_link(cluster, "a", "c", delay=1.5)
    asking = begin(a.extract, masked_mean("0002"))
    time.sleep(how)
    b.copy({"expver": "0002"}, to="d")
    b.release({"expver": "0002"}, "b")
    assert not asking.done()
    assert asking.result().series()[0].values.item() == mean


@scene()
def a_mask_that_has_moved_is_kept_when_a_site_is_read_again(cluster):
    a, b, *_ = start(cluster, "abcd")
    a.ingest(RUN.steps([1]), "c")
    b.ingest(Simulation("0002", nside=2).field(0))
    mean = a.extract(masked_mean("0002")).series()[0].values.item()
    relay, stages = SiteStream.relay, []

    async def break_off_once(stream, outlet, **terms):
        if stream.site_result.site == "c" and any(stream.site_result.rows.values()) and not stages:
            stages.append("begun")
            while "moved" not in stages:
                await asyncio.sleep(0.1)
            raise Unavailable("the connection broke")
        await relay(stream, outlet, **terms)

    with mock.patch.object(SiteStream, "relay", break_off_once):
        asking = begin(a.extract, masked_mean("0002"))
        while not stages:
            time.sleep(0.1)
        b.copy({"expver": "0002"}, to="d")
        b.release({"expver": "0002"}, "b")
        a.ingest(RUN.steps([2]), "c")
        time.sleep(5)
        stages.append("moved")
        assert asking.result().series()[0].values.item() == mean


@scene()
def a_mask_needs_no_silent_site_that_the_request_leaves_out(cluster):
    a, b, *_ = start(cluster, "abcd")
    a.ingest(RUN.steps([1]))
    b.ingest(Simulation("0002", nside=2).field(0))
    b.ingest(Simulation("0003", nside=2).field(0), "c")
    mean = a.extract(masked_mean("0002")).series()[0].values.item()
    cluster.kill(*cluster.names("c"), *cluster.names("d"))
    time.sleep(10)
    for site, partial in ("a/b", False), ("a", False), ("a", True):
        result = a.extract(request := masked_mean("0002", site=site), partial)
        for own in result, a.extract(request, as_of=result.snapshot):
            assert not own.partial and own.series()[0].values.item() == mean
    for request in masked_mean("0002"), masked_mean("0003", site="a"):
        with pytest.raises(Incomplete, match="unreachable"):
            a.extract(request)


@scene()
def valid_cells_are_found_though_a_step_expires_meanwhile(cluster):
    orca, lynx = start(cluster, ["orca", "lynx"])
    expiry = lynx.ingest(RUN.steps(DAYS), expires="60s").steps[-1].expires
    slow_link(cluster, "orca", "lynx", delay=1.0)
    sleep_until(expiry - 1.5)
    result = orca.extract(ALL | {"feature": POINT | {"nearest": "valid"}})
    RUN.check(result, DAYS, ["2t"])
    again = orca.extract(ALL | {"feature": BOX}, partial=True, as_of=result.snapshot)
    assert not len(again) and {one.reason for one in again.missing} == {"expired"}
    time.sleep(90)
    assert not volume_files(cluster, *cluster.names("lynx", "node"))


@scene("kill", "stop")
def a_download_keeps_its_steps_when_its_own_gateway_goes(cluster, how):
    """Its site has a large part of the answer, and each other site has a small or a large one."""
    orca, *_ = start(cluster)
    run, days, stalls = Simulation(nside=256), range(40), []
    orca.ingest(run.steps(days[:1], ["2t"]), "kestrel", expires="30s")
    orca.ingest(run.steps(days[1:10], ["2t"]), "lynx", expires="30s")
    expiry = orca.ingest(run.steps(days[10:], ["2t"]), "orca", expires="30s").steps[-1].expires
    reader = cluster.connect("orca")

    def stall(done, total):
        if done and not stalls:
            stalls.append(done)
            sleep_until(expiry + 20)
            getattr(cluster, how)(*cluster.names("orca", "gateway"))
            cluster.start(*cluster.names("orca", "gateway"))
            time.sleep(2)

    got = reader.download(run.request(days, ["2t"]), progress=stall)
    assert list(map(bytes, got.messages())) == [run.field(day) for day in days]
    time.sleep(45)
    assert not any(volume_files(cluster, name) for name in cluster.names(None, "node"))
