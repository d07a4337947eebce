"""Reads see every step that was acknowledged, through whichever gateway, though plans are kept."""

import asyncio
import socket

import msgspec
import pytest

import cubelake
from cubelake.catalog.stores.etcd.client import EtcdClient
from cubelake.config import save_config
from tests.catalog.stores.etcd_site import closing
from tests.lake import BOX, Simulation, eventually
from tests.skipping import BRIEF, SkippingCluster


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    patient = {"site_deadline": 30}
    return make_module_cluster(SkippingCluster, gateways=2, catalog="etcd", settings=patient)


def through(cluster, number):
    """A client that knows one gateway only."""
    lake = cluster.connect()
    lake._gateways.adopt({"kestrel": [cluster.config.urls()["kestrel"][number]]})
    return lake


def test_each_step_is_seen_at_once_through_the_other_gateway(cluster):
    run, lakes = Simulation("f001"), [through(cluster, 0), through(cluster, 1)]
    everything = run.request([], feature=BOX) | {"date": "all"}
    for day in range(30):
        lakes[day % 3 == 0].ingest(run.steps([day]))
        run.check(lakes[day % 3 != 0].extract(everything), range(day + 1))


def test_a_kept_plan_gives_way_to_new_variables_new_streams_and_expiry(cluster):
    run, lake = Simulation("f002"), through(cluster, 0)
    everything = run.request([], feature=BOX) | {"date": "all", "param": "all"}
    lake.ingest(run.steps([0], ["2t"]))
    run.check(lake.extract(everything), [0], ["2t"])
    lake.ingest(run.steps([0], ["msl"]), stream="another")
    run.check(lake.extract(everything), [0])
    lake.ingest(run.steps([1]), stream="brief", expires=BRIEF)
    run.check(lake.extract(everything), [0, 1])
    cluster.expire_brief_steps()
    eventually(lambda: lake.extract(run.request([0, 1], feature=BOX), partial=True).partial)
    with pytest.raises(cubelake.Incomplete, match="expired"):
        lake.extract(run.request([0, 1], feature=BOX))


def test_a_token_that_the_other_gateway_revoked_is_refused_for_a_kept_selection(cluster):
    run, lakes = Simulation("f007"), [through(cluster, 0), through(cluster, 1)]
    lakes[0].ingest(run.steps([0]))
    for turn in range(10):
        issued = lakes[turn % 2].issue_token(f"reader-{turn}", "read")
        reader = lakes[1 - turn % 2].with_token(issued["token"])
        run.check_readable(reader, [0])
        lakes[turn % 2].revoke(issued["id"])
        with pytest.raises(cubelake.Unauthorized, match="revoked"):
            run.check_readable(reader, [0])


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_step_is_seen_though_its_gateway_stops_at_once(cluster, fault):
    run, writer = Simulation(fault[:4]), cluster.names(role="gateway")[1]
    reader = through(cluster, 0)
    through(cluster, 1).ingest(run.steps([0]))
    getattr(cluster, fault)(writer)
    run.check_readable(reader, [0])
    (cluster.resume if fault == "pause" else cluster.start)(writer)


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_each_step_is_seen_while_one_member_of_the_catalog_is_away(make_cluster, fault):
    cluster = make_cluster(gateways=2, catalog="etcd", settings={"site_deadline": 30})
    run, lakes = Simulation("f008"), [through(cluster, 0), through(cluster, 1)]
    everything = run.request([], feature=BOX) | {"date": "all"}
    for day in range(6):
        if day == 2:
            getattr(cluster, fault)(cluster.names(role="catalog")[0])
        lakes[day % 2].ingest(run.steps([day]))
        run.check(lakes[1 - day % 2].extract(everything), range(day + 1))


def test_reads_leave_the_store_alone(cluster):
    run, lake = Simulation("f004"), through(cluster, 0)
    through(cluster, 1).ingest(run.steps([0]))

    async def raft_index():
        client = EtcdClient.for_site(cluster.config, "kestrel", cluster.names(role="gateway")[0])
        async with closing(client):
            status = await client.call_member(client.urls[0], "maintenance/status", {}, dict)
        return int(status["raftIndex"])

    def are_mostly_unlogged():
        before = asyncio.run(raft_index())
        for _ in range(50):
            run.check_readable(lake, [0])
        return asyncio.run(raft_index()) - before < 25

    eventually(are_mostly_unlogged)


def test_steps_are_seen_from_a_gateway_added_without_a_reload_and_cut_off(make_cluster):
    cluster, run = make_cluster(catalog="etcd"), Simulation("f003")
    reader, config = through(cluster, 0), cluster.configure(gateways=2).config
    gateways = config.sites["kestrel"].gateways
    everything = run.request([], feature=BOX) | {"date": "all"}
    with socket.socket() as deaf:  # where the new gateway will look for the old one
        deaf.bind((gateways[0].host, 0))
        gateways[0] = msgspec.structs.replace(gateways[0], peer_port=deaf.getsockname()[1])
        save_config(config, cluster.config_path)
        first = Simulation("f005")
        reader.ingest(first.steps([0]))
        first.check_readable(reader, [0])
        cluster.start(gateways[1].name)
        writer = through(cluster, 1)
        for day in range(10):
            writer.ingest(run.steps([day]))
            run.check(reader.extract(everything), range(day + 1))
