"""A copy is not announced, however late a subscriber comes, and whatever became of the original."""

import asyncio

import pytest

from cubelake.gateway.subscriptions.calls import Followed, Look
from cubelake.query import parse_request
from cubelake.transport import Credentials, Peer
from tests.lake import Simulation, eventually
from tests.operations.test_missed_deploys import install
from tests.skipping import BRIEF, SkippingCluster

SITES = ["kestrel", "lynx"]


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(SkippingCluster, sites=SITES, nodes=1, copies=1)


def heard(lake, selector):
    return [(e.kind, e.key["param"], e.expired) for e in lake.subscribe(selector, timeout=0)]


def test_a_field_that_was_always_readable_is_told_once_after_its_copy_has_expired(cluster):
    lake, run, selector = cluster.connect("kestrel"), Simulation("m001"), {"expver": "m001"}
    lake.ingest(run.steps([0]), expires=BRIEF)
    lake.copy(selector, "lynx", BRIEF)
    lake.release(selector, site="kestrel")
    lake.copy(selector | {"param": "2t"}, "kestrel", "1y")
    cluster.expire_brief_steps()
    eventually(lambda: lake.download(run.request([0]), partial=True).partial)
    assert [event.kind for event in lake.subscribe(selector, timeout=0)] == ["step"]


def test_the_same_bytes_among_others_behind_a_cut_are_told_once_also_after_an_expiry(cluster):
    (kestrel, lynx), run = map(cluster.connect, SITES), Simulation("m002")
    kestrel.ingest(run.steps([0], ["2t"]), expires=BRIEF)
    cluster.links.cut(*SITES)
    lynx.ingest(run.steps([0], ["2t", "msl"]))
    cluster.links.heal(*SITES)
    for lake in kestrel, lynx:
        eventually(lambda lake=lake: all(link["up"] for link in lake.status()["links"]))
    once = [("step", "167", False), ("backfill", "151", False)]
    assert heard(lynx, {"expver": "m002"}) == once
    cluster.expire_brief_steps()
    request = run.request([0], ["2t"], site="kestrel")
    eventually(lambda: kestrel.download(request, partial=True).partial)
    assert heard(lynx, {"expver": "m002"}) == once


def test_the_same_bytes_behind_a_cut_are_told_once_if_the_first_is_released_at_once(cluster):
    (kestrel, lynx), run = map(cluster.connect, SITES), Simulation("m004")
    kestrel.ingest(run.steps([0], ["2t"]))
    cluster.links.cut(*SITES)
    lynx.ingest(run.steps([0], ["2t"]))
    cluster.links.heal(*SITES)
    kestrel.release({"expver": "m004"}, site="kestrel")
    assert heard(kestrel, {"expver": "m004"}) == [("step", "167", False)]


async def kept_at_kestrel(cluster, followed):
    (gateway,) = cluster.config.sites["kestrel"].gateways
    credentials = Credentials.of(cluster.config, gateway.name)
    peer = Peer(gateway.name, gateway.host, gateway.peer_port, credentials)
    try:
        cursor = "ana", followed.stored_cursor_names("files")
        return (await peer.ask(Look(followed, (), {}, "", 1, cursor=cursor))).kept
    finally:
        peer.close()


def test_a_copy_is_no_news_to_a_position_or_a_cursor_once_its_source_has_left(make_cluster):
    cluster = make_cluster(sites=SITES, nodes=1, copies=1)
    lake, run, selector = cluster.connect("kestrel"), Simulation("m003"), {"expver": "m003"}
    lake.ingest(run.steps([0, 1]), "lynx", stream="left")
    ana = lake.with_token(lake.issue_token("ana", "read")["token"])
    for followed in selector, "left":
        (event := next(ana.subscribe(followed, cursor="files", timeout=0))).ack()
    lake.copy(selector, "kestrel")
    for followed in Followed("left"), Followed(request=parse_request(selector)):
        eventually(lambda followed=followed: asyncio.run(kept_at_kestrel(cluster, followed)))
    before, after = cluster.config, cluster.config
    cluster.kill(*cluster.names("lynx"))
    del after.sites["lynx"]
    install(cluster, after)
    try:
        lake.call("POST", "/v1/admin/reload", {})
        for followed in selector, "left":
            for start in {"after": event.position}, {"cursor": "files"}:
                (second,) = ana.subscribe(followed, timeout=0, **start)
                assert second.key["date"] == "19900102"
            second.ack()
            assert not list(ana.subscribe(followed, cursor="files", timeout=0))
    finally:
        install(cluster, before)  # So that all of the cluster is found when it is stopped.
