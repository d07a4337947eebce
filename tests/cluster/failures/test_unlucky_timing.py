"""Faults that land between two moves of one operation."""

import asyncio
import contextlib
import shutil
import socket
from urllib.parse import urlsplit

import pytest

import cubelake
from cubelake.catalog.records import Open
from cubelake.gateway.assembly import Gateway
from cubelake.gateway.ingest.fields import Terms
from cubelake.membership.gateways import Greet
from cubelake.node.calls import Delete
from tests.lake import Simulation, eventually, is_mended, stored_bytes, volume_files

RUN = Simulation(nside=16)
ONE, TWO, THREE = (f"kestrel-node-{n}" for n in range(1, 4))


@contextlib.asynccontextmanager
async def gateway_here(cluster):
    """The site's only gateway, in this process, so that a test can step in."""
    cluster.kill("kestrel-gateway-1")
    gateway = Gateway(cluster.folder / "lake.yaml", "kestrel-gateway-1")
    gateway.start()
    try:
        await gateway.catalog.sync()
        yield gateway
    finally:
        await gateway.stop()
        for node in gateway.nodes.all.values():
            node.close()


async def body(content):
    yield content


async def until(condition):
    await asyncio.to_thread(eventually, condition, 20)


def test_a_disk_lost_between_an_append_and_its_commit_is_refilled(make_cluster):
    cluster, run = (
        make_cluster(settings={"sealing": False}),
        Simulation(nside=512),
    )  # A field fills a batch.
    lake = cluster.connect()
    with lake.step() as step:
        step.put(field := run.field(0))
        eventually(lambda: all(stored_bytes(cluster, n) > len(field) for n in (ONE, TWO, THREE)))
        eventually(lambda: volume_files(cluster, ONE)[0].with_suffix(".table").stat().st_size)
        lake.ingest(Simulation("0002").steps([0]))  # Gives the append time to be answered.
        cluster.kill(ONE)
        shutil.rmtree(cluster.data(ONE))
        cluster.start(ONE)
        eventually(lambda: volume_files(cluster, ONE) and is_mended(lake))
    eventually(lambda: stored_bytes(cluster, ONE) > len(field) and is_mended(lake), 20)
    cluster.kill(TWO, THREE)
    run.check_readable(lake, [0], ["2t"])


@pytest.mark.parametrize(("running", "days"), [(False, [0, 1]), (True, [1])])
def test_a_resend_that_its_lost_attempt_overtakes_is_a_replay(
    make_cluster, monkeypatch, running, days
):
    async def main():
        async with gateway_here(make_cluster()) as gateway:
            save, read = gateway.ingest.save, gateway.reader.digests
            terms = Terms(stream="s", running=running)
            await save(body(RUN.steps([0])), terms)

            async def be_overtaken(addresses, verify=False):
                if not verify:  # The commit's read, after it has found day 1 new.
                    monkeypatch.undo()
                    await save(body(RUN.steps(days)), terms)
                return await read(addresses, verify=verify)

            monkeypatch.setattr(gateway.reader, "digests", be_overtaken)
            receipt = await save(body(RUN.steps(days)), terms)
            assert [step.status for step in receipt.steps] == ["replayed"] * len(days)

    asyncio.run(main())


def test_a_volume_whose_opening_went_unheard_is_dropped(make_cluster):
    async def main():
        async with gateway_here(make_cluster()) as gateway:
            await gateway.catalog.propose(
                Open([ONE, TWO, THREE], gateway.gateways.name, gateway.gateways.incarnation)
            )
            await until(lambda: not gateway.catalog.view.volumes)

    asyncio.run(main())


def test_a_node_that_missed_a_deletion_is_told_again(make_cluster):
    async def main():
        cluster = make_cluster(settings={"scrub_pause": 1.0, "abandon_after": 1.0})
        async with gateway_here(cluster) as gateway:
            control, missed = gateway.nodes.all[ONE].control, []
            ask = control.ask

            async def lose_first_deletion(call, timeout=None):
                if isinstance(call, Delete) and not missed:
                    missed.append(call)
                    raise cubelake.Unavailable("lost")
                return await ask(call, timeout)

            control.ask = lose_first_deletion
            await gateway.ingest.save(body(RUN.steps([0])), Terms(expires="1s"))
            await until(lambda: missed and not volume_files(cluster, ONE))

    asyncio.run(main())


def test_a_disk_of_another_site_is_refused(make_cluster):
    """Volumes are numbered alike at every site, so it would answer with the other's values."""
    cluster = make_cluster(sites=("kestrel", "orca"), nodes=1)
    cluster.kill(ONE, "orca-node-1")
    shutil.rmtree(cluster.data(ONE))
    shutil.copytree(cluster.data("orca-node-1"), cluster.data(ONE))
    with pytest.raises(cubelake.CubelakeError, match="belongs to the site orca"):
        cluster.start(ONE)


@pytest.mark.parametrize("framing", ["length", "chunks", "bad chunk"])
def test_a_body_cut_between_two_messages_commits_nothing(shared_cluster, framing):
    run = Simulation("cut" + framing[0])
    first, lake = run.field(0), shared_cluster.connect("kestrel")
    chunk = b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n" % (len(first), first)
    rest = {
        "length": b"Content-Length: %d\r\n\r\n%s" % (2 * len(first), first),
        "chunks": chunk,
        "bad chunk": chunk + b"zz\r\n",
    }
    head = "POST /v1/ingest?mode=step HTTP/1.1\r\nHost: lake\r\nAuthorization: Bearer {}\r\n"
    address = urlsplit(shared_cluster.url("kestrel"))
    with socket.create_connection((address.hostname, address.port)) as connection:
        connection.sendall(head.format(shared_cluster.token).encode() + rest[framing])
        connection.shutdown(socket.SHUT_WR)
        assert b" 200 " not in connection.recv(100)
    assert [(s.status, s.fields) for s in lake.ingest(run.steps([0])).steps] == [("saved", 2)]


def test_a_step_whose_last_field_lost_its_start_is_refused(shared_cluster):
    run, lake = Simulation("tail"), shared_cluster.connect("kestrel")
    with pytest.raises(cubelake.BadGrib, match="start is damaged"), lake.step() as step:
        step.put(run.field(0))
        step.put(run.field(0, "msl")[400:])


def test_a_gateway_is_not_called_healthy_before_it_listens_for_clients(make_cluster):
    """`cubelake health` asks at the port for peers, which opens first."""
    cluster = make_cluster(nodes=1)

    async def trouble():
        async with gateway_here(cluster) as gateway:
            await gateway.nodes.await_names()
            gateway.require_healthy()
            return (await gateway.routes.handlers[Greet](Greet(), memoryview(b""))).trouble

    assert asyncio.run(trouble()) == "starting"
