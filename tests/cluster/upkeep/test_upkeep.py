"""Upkeep follows what changed, and a gateway that takes it over finds what was left undone."""

import asyncio
import shutil

import pytest

from cubelake.catalog.records import Abandon, Close, Expire
from cubelake.errors import Unavailable
from cubelake.gateway.ingest.fields import Terms
from cubelake.node.calls import Fill, Inventory, Release
from cubelake.node.storage.disk import Disk
from cubelake.security.tokens import Identity
from cubelake.transport import Peer, Server
from tests.cluster.failures.test_unlucky_timing import ONE, THREE, TWO, body, gateway_here, until
from tests.lake import (
    COPIES,
    Simulation,
    copy_disk,
    eventually,
    is_mended,
    stored_bytes,
    volume_files,
)

ADMIN = Identity("admin", "admin", None, "", 0.0)
RUN = Simulation(nside=64)
GATEWAY = "kestrel-gateway-1"
QUICK = COPIES | {"abandon_after": 0.5, "scrub_pause": 0.2}


async def mended(gateway):
    """With every volume closed, for a few looks in a row."""
    calm = 0
    while calm < 8:
        busy = (await gateway.status(ADMIN)).repairs_waiting or gateway.catalog.view.open_volumes
        calm = 0 if busy or len(gateway._janitor.scheduler.reclaims) else calm + 1
        await asyncio.sleep(gateway.settings.heartbeat / 2)


def test_a_take_over_and_the_time_after_it_look_at_no_settled_volume(make_cluster, monkeypatch):
    cluster, asked, ask = make_cluster(settings=QUICK), [], Peer.ask

    async def record(peer, call, timeout=None):
        asked.append(call)
        return await ask(peer, call, timeout)

    async def main():
        async with gateway_here(cluster) as gateway:
            for day in range(5):
                await gateway.ingest.save(body(RUN.steps([day])), Terms(stream=f"s{day}"))
            await mended(gateway)
            await gateway.catalog.checkpoint()  # A replayed change gets a second look.
        monkeypatch.setattr(Peer, "ask", record)
        async with gateway_here(cluster) as gateway:
            await until(lambda: asked.count(Inventory(unsettled=True)) == 3)
            await mended(gateway)

    asyncio.run(main())
    assert len(volume_files(cluster, ONE)) == 5
    assert not [call for call in asked if isinstance(call, Fill | Release) or call == Inventory()]


def test_a_disk_that_went_back_while_no_gateway_watched_is_filled(make_cluster, tmp_path):
    cluster = make_cluster(settings=COPIES)
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]))
    copy_disk(cluster, ONE, tmp_path / "old")
    lake.ingest(RUN.steps([1]))
    cluster.kill(GATEWAY)
    cluster.start(GATEWAY)  # It closes the volume, and checks it.
    size = stored_bytes(cluster, ONE)
    eventually(lambda: is_mended(lake))
    cluster.kill(GATEWAY, ONE)
    shutil.rmtree(cluster.data(ONE))
    shutil.copytree(tmp_path / "old", cluster.data(ONE))
    cluster.start(ONE, GATEWAY)
    eventually(lambda: stored_bytes(cluster, ONE) >= size and is_mended(lake))
    cluster.kill(TWO, THREE)
    RUN.check_readable(lake, [0, 1])


@pytest.mark.parametrize("placed_before_the_cut", [1, 12])
def test_repair_goes_on_after_the_janitor_was_cut_off_from_nodes_and_catalog(
    make_cluster, monkeypatch, placed_before_the_cut
):
    """It cannot look around meanwhile, so it finds each node just as it last saw it."""
    cluster, ask, volumes = make_cluster(settings=QUICK), Peer.ask, 12

    async def main():
        async with gateway_here(cluster) as gateway:
            sync = gateway.catalog.sync
            cut, nodes_back, catalog_back = (asyncio.Event() for _ in range(3))
            placed, repairs = set(), gateway._janitor.scheduler.repairs

            async def ask_until_the_first_fill(peer, call, timeout=None):
                if isinstance(call, Fill) and not cut.is_set():
                    placed.add(call.volume)
                    if len(placed) >= placed_before_the_cut:
                        await until(lambda: not gateway._janitor._asking)
                        cut.set()
                    await cut.wait()
                if not cut.is_set() or nodes_back.is_set():
                    return await ask(peer, call, timeout)
                if isinstance(call, Fill):
                    await until(lambda: not gateway.nodes.up())
                raise Unavailable("cut off")

            async def sync_unless_cut():
                if cut.is_set():
                    await catalog_back.wait()
                return await sync()

            for day in range(volumes):
                await gateway.ingest.save(body(RUN.steps([day])), Terms(stream=f"s{day}"))
            await mended(gateway)
            monkeypatch.setattr(Peer, "ask", ask_until_the_first_fill)
            monkeypatch.setattr(gateway.catalog, "sync", sync_unless_cut)
            monkeypatch.setattr(type(gateway.catalog), "fresh_index", 0)  # Each look must sync.
            cluster.kill(ONE)
            shutil.rmtree(cluster.data(ONE))
            await asyncio.to_thread(cluster.start, ONE)
            await until(lambda: cut.is_set() and not gateway.nodes.up())
            await until(lambda: not any(repairs._waiting))
            if len(placed) == volumes:  # A repair that has yet to log its new disk keeps trying.
                await until(lambda: not len(repairs))
            nodes_back.set()
            await until(lambda: len(gateway.nodes.up()) == 3)
            catalog_back.set()
            await mended(gateway)

    asyncio.run(main())
    assert len(volume_files(cluster, ONE)) == volumes


def test_a_sibling_reports_repairs_while_the_janitor_cannot_see_to_a_node(
    make_cluster, monkeypatch
):
    cluster, ask = make_cluster(gateways=2, settings=QUICK | {"repair_after": 600}), Peer.ask
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]))

    def waiting():
        status = lake.status()
        assert status["gateway"] == "kestrel-gateway-2"
        return status["repairs_waiting"] if all(n["up"] for n in status["nodes"]) else None

    async def main():
        async with gateway_here(cluster) as gateway:
            janitor, may_look = gateway._janitor, asyncio.Event()
            peers = Server(GATEWAY, gateway.credentials, gateway.routes.handlers)
            section = gateway.gateways.config.locate(GATEWAY)[2]
            await peers.start(section.host, section.peer_port)
            node, watch = gateway.nodes.all[ONE], janitor._watch_nodes

            async def ask_all_but_one(peer, call, timeout=None):
                if peer.name == ONE:
                    raise Unavailable("cut off")
                return await ask(peer, call, timeout)

            async def watch_late(state):
                await may_look.wait()
                await watch(state)

            await until(lambda: waiting() == 0)
            monkeypatch.setattr(Peer, "ask", ask_all_but_one)
            await until(lambda: not node.up and not janitor.repairs_waiting)
            monkeypatch.setattr(janitor, "_watch_nodes", watch_late)
            await until(lambda: waiting() == 1 and not janitor.repairs_waiting)
            monkeypatch.setattr(Peer, "ask", ask)
            await until(lambda: node.up)
            assert janitor.unwatched == [ONE]
            may_look.set()
            await until(lambda: waiting() == 0)
            peers.close()

    asyncio.run(main())


def test_space_that_the_last_janitor_did_not_free_is_freed(make_cluster, monkeypatch):
    cluster = make_cluster(settings=QUICK)

    async def main():
        async with gateway_here(cluster) as gateway:
            await gateway.ingest.save(body(RUN.steps(range(4))), Terms(expires="1h"))
            await gateway.ingest.save(body(RUN.steps([4])), Terms(expires="3h"))
            await gateway.ingest.save(body(RUN.steps([5])), Terms(expires="1h", stream="spent"))
            await mended(gateway)
            monkeypatch.setattr(gateway._janitor.scheduler, "reclaim", lambda number: None)
            await gateway.catalog.propose(Expire(gateway.nodes.now() + 7200))
            await gateway.catalog.checkpoint()  # so that no replay shows the expiry

    asyncio.run(main())
    before = stored_bytes(cluster, ONE)
    cluster.start(GATEWAY)
    eventually(lambda: stored_bytes(cluster, ONE) < before / 4)
    eventually(lambda: len(volume_files(cluster, ONE)) == 1)
    RUN.check_readable(cluster.connect(), [4])


def test_an_abandoned_part_that_the_last_janitor_did_not_free_is_freed(make_cluster, monkeypatch):
    cluster = make_cluster(settings=QUICK | {"abandon_after": 600})

    async def main():
        async with gateway_here(cluster) as gateway:
            catalog = gateway.catalog
            await gateway.ingest.save(
                body(RUN.steps([0])), Terms(running=True, part=0, of=2, attempt=0)
            )
            await catalog.propose(Close(list(catalog.state.open_volumes)))
            await mended(gateway)
            monkeypatch.setattr(gateway._janitor.scheduler, "reclaim", lambda number: None)
            ((step, staged),) = catalog.state.tables.staged.items()
            await catalog.propose(Abandon(step, staged.begun))
            await catalog.checkpoint()

    asyncio.run(main())
    assert volume_files(cluster, ONE)
    cluster.start(GATEWAY)
    eventually(lambda: not volume_files(cluster, ONE), 30)


def test_files_that_vanish_under_a_running_node_are_reported_as_damage(make_cluster):
    cluster = make_cluster(settings=QUICK)
    lake = cluster.connect()
    lake.ingest(RUN.steps([0]))
    cluster.kill(ONE)
    disk = Disk(cluster.data(ONE), None)  # as for a volume that a node no longer has open
    (number,) = disk.numbers()
    for path in disk.folder.iterdir():
        path.unlink()
    disk.volume(number)
    assert number in disk.damage
