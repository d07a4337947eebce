"""What is particular to the etcd store. The tests of this file share a cluster."""

import asyncio
import signal
import ssl

import pytest
from aiohttp import web

from cubelake.catalog.stores import Checkpoint
from cubelake.catalog.stores.etcd import wire
from cubelake.catalog.stores.etcd.client import EtcdClient, Refused
from cubelake.catalog.stores.etcd.store import EtcdStore
from cubelake.catalog.stores.etcd.wire import EtcdReply, RangeReply, logged_read, prefix_end
from cubelake.catalog.supervisor import find_etcd
from cubelake.catalog.supervisor.upkeep import Upkeep, holds_damaged_values
from cubelake.errors import BadRequest, CubelakeError, Unavailable
from cubelake.local.ports import reserve_port
from tests.catalog.stores.etcd_site import (
    NAMES,
    EtcdSite,
    asynchronous,
    begin,
    closing,
    commit,
    eventually,
    settled,
    whole_log,
)


async def restart_log(site, store):
    await site.healthy()
    generation = (page := await settled(store.read, 0)).generation
    await settled(store.restore, generation, Checkpoint(generation + 1, 0, b""), page.committed)
    return generation + 1


async def status(client, field):
    return int(
        (await settled(client.call_member, client.urls[0], "maintenance/status", {}, dict))[field]
    )


async def count_keys(client, prefix):
    body = {"key": prefix, "range_end": prefix_end(prefix), "keys_only": True}
    return len((await settled(client.call, "kv/range", body, RangeReply)).kvs)


@asynchronous
async def test_every_read_is_an_entry_in_the_raft_log(module_site):
    await module_site.healthy()
    async with closing(module_site.client()) as client:
        store = EtcdStore(client)
        before = await status(client, "raftIndex")
        for _ in range(200):
            await settled(store.read, 0)
        await settled(client.call_member, client.urls[0], "kv/txn", logged_read(), EtcdReply)
        assert await status(client, "raftIndex") >= before + 200


@asynchronous
async def test_a_paused_leader_is_left_and_never_answers_stale(module_site):
    site = module_site
    async with closing(site.store()) as store:
        generation = await restart_log(site, store)
        leader = await eventually(site.leader)
        client = site.client()
        pinned = EtcdClient([client.urls[NAMES.index(leader)]], password=client.password)
        async with closing(EtcdStore(pinned)) as at_leader:
            await commit(at_leader, 1, b"before", generation)
            site.processes.send(leader, signal.SIGSTOP)
            try:
                await commit(store, 2, b"during", generation)
                reads = asyncio.gather(*(settled(at_leader.read, 0) for _ in range(20)))
                await asyncio.sleep(0.1)
            finally:
                site.processes.send(leader, signal.SIGCONT)
            assert {page.head for page in await reads} == {2}


@asynchronous
async def test_every_transaction_may_run_twice(module_site):
    class Doubling(EtcdClient):
        async def call(self, *arguments, **options):
            await super().call(*arguments, **options)
            reply = await super().call(*arguments, **options)
            reply.repeated = True
            return reply

    plain = module_site.client()
    async with closing(
        EtcdStore(Doubling(plain.urls, password=plain.password, time_limit=60))
    ) as store:
        old = await restart_log(module_site, store)
        assert await store.restore(old, Checkpoint(old + 1, 4, b"four" * 300_000), 0)
        assert await store.append(old + 1, 5, b"five")
        assert not await store.append(old + 1, 5, b"five")
        assert await store.commit(old + 1, 5)
        await store.save_checkpoint(five := Checkpoint(old + 1, 5, b"five" * 300_000))
        assert await store.load_checkpoint() == five


@asynchronous
async def test_a_restore_that_a_commit_overtakes_leaves_no_upload(module_site):
    async with closing(module_site.client()) as client:
        store = EtcdStore(client)
        generation = await restart_log(module_site, store)
        upload = store._upload

        async def overtaken(*arguments):
            done = await upload(*arguments)
            assert await store.append(generation, 1, b"one") and await store.commit(generation, 1)
            return done

        async def keys():
            span = {"key": wire.CHUNKS, "range_end": prefix_end(wire.UPLOADS)}
            found = (await client.call("kv/range", span, RangeReply)).kvs
            return [pair.key for pair in found if pair.key.startswith((wire.CHUNKS, wire.UPLOADS))]

        before, store._upload = await keys(), overtaken
        assert not await store.restore(generation, Checkpoint(generation + 1, 2, b"x" * 600_000), 0)
        assert await keys() == before


@asynchronous
async def test_abandoned_uploads_are_removed_and_space_comes_back(module_site):
    async with closing(module_site.client()) as client:
        store = EtcdStore(client)
        generation = await restart_log(module_site, store)
        await commit(store, 1, b"one", generation)
        await commit(store, 2, b"two", generation)

        async def abandon_upload():
            saving = asyncio.create_task(
                settled(store.save_checkpoint, Checkpoint(generation, 2, bytes(100 << 20)))
            )
            while await count_keys(client, wire.CHUNKS) < 8:
                pass
            saving.cancel()

        await abandon_upload()
        await settled(store.save_checkpoint, one := Checkpoint(generation, 1, b"one"))
        upkeep = Upkeep(client, client.urls[0], spare_bytes=0)

        async def swept():
            await upkeep.sweep_uploads()
            return await count_keys(client, wire.CHUNKS) == 1

        await eventually(swept)
        assert await settled(store.load_checkpoint) == one

        await abandon_upload()
        await settled(store.save_checkpoint, Checkpoint(generation, 2, b"two"))
        assert await count_keys(client, wire.CHUNKS) == 1
        assert await count_keys(client, wire.UPLOADS) == 0

        now = (await settled(client.call, "kv/txn", logged_read(), EtcdReply)).header.revision
        await client.call_member(client.urls[0], "kv/compaction", {"revision": now}, EtcdReply)

        async def small():
            await commit(store, (await store.read(0)).head + 1, b"more", generation)
            await upkeep.reclaim_space()
            return await status(client, "dbSize") < 2 << 20

        await eventually(small)


@asynchronous
async def test_a_catalog_of_another_version_is_refused_and_left_alone(site):
    await site.healthy()
    async with closing(site.client()) as client:
        store = EtcdStore(client)
        for version in (0, 2, 10):
            key = b"cubelake/%d/head" % version
            await settled(client.call, "kv/put", {"key": key, "value": b"unknown"}, EtcdReply)
            for call in ([store.read, 0], [store.restore, 0, Checkpoint(1, 0, b""), 0]):
                with pytest.raises(CubelakeError, match=f"version {version}; this release reads 1"):
                    await settled(*call)
            assert await count_keys(client, wire.ALL_VERSIONS) == 1
            assert not await settled(holds_damaged_values, client, client.urls[0])
            await settled(client.call, "kv/deleterange", {"key": key}, EtcdReply)
        assert not (await settled(store.read, 0)).generation


@asynchronous
async def test_no_member_answers_without_the_password(module_site):
    await module_site.healthy()
    for url in module_site.client().urls:
        for password, cause in [(None, "user name is empty"), ("guess", "authentication failed")]:
            async with closing(EtcdClient([url], password=password, time_limit=60)) as stranger:
                for path in ("kv/range", "kv/put", "kv/deleterange"):
                    with pytest.raises(Refused, match=cause):
                        await stranger.call_member(url, path, {"key": wire.HEAD}, EtcdReply)


@asynchronous
async def test_with_tls_only_holders_of_a_certificate_get_in(tmp_path):
    with EtcdSite(tmp_path, tls=True) as site:
        site.start(*NAMES)
        async with closing(site.store()) as store:
            await begin(store)
            await commit(store, 1, b"one")
            site.kill(NAMES[1])
            site.start(NAMES[1])
            await site.healthy()
            assert await whole_log(store) == [b"one"]
        no_certificate = ssl.create_default_context(cafile=tmp_path / "tls" / "ca.pem")
        for url in site.client().urls:
            async with closing(EtcdClient([url], tls=no_certificate)) as stranger:
                with pytest.raises(Unavailable):
                    await stranger.call_member(url, "kv/range", {"key": wire.HEAD}, EtcdReply)


@asynchronous
async def test_a_revision_may_go_back_only_in_a_new_cluster():
    header = {"cluster_id": "1", "revision": "9"}

    async def answer(request):
        return web.json_response({"header": header})

    app = web.Application()
    app.router.add_post("/v3/kv/txn", answer)
    runner = web.AppRunner(app)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", port := reserve_port()).start()
    async with closing(EtcdClient([f"http://127.0.0.1:{port}"], time_limit=1)) as client:
        await settled(client.call, "kv/txn", {}, EtcdReply)
        header["revision"] = "8"
        with pytest.raises(Unavailable, match="back from revision 9 to 8"):
            await client.call("kv/txn", {}, EtcdReply)
        header["cluster_id"] = "2"
        assert (await settled(client.call, "kv/txn", {}, EtcdReply)).header.revision == 8
    await runner.cleanup()


def test_a_missing_etcd_is_named(monkeypatch, tmp_path):
    monkeypatch.setenv("CUBELAKE_ETCD", str(tmp_path / "etcd"))
    with pytest.raises(BadRequest, match="CUBELAKE_ETCD"):
        find_etcd()
    monkeypatch.delenv("CUBELAKE_ETCD")
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setattr("sys.executable", str(tmp_path / "python"))
    with pytest.raises(BadRequest, match="etcd is not installed"):
        find_etcd()


@asynchronous
async def test_connections_to_etcd_are_replaced_once_they_are_worn(monkeypatch):
    ports = []

    async def answer(request):
        ports.append(request.transport.get_extra_info("peername")[1])
        return web.json_response({"header": {}})

    app = web.Application()
    app.router.add_post("/v3/kv/txn", answer)
    await (runner := web.AppRunner(app)).setup()
    await web.TCPSite(runner, "127.0.0.1", port := reserve_port()).start()
    monkeypatch.setattr("cubelake.transport.connection.KEY_BYTES", 2000)
    async with closing(EtcdClient([url := f"http://127.0.0.1:{port}"])) as client:
        for _ in range(6):
            await client.call_member(url, "kv/txn", {"filler": "x" * 1000}, EtcdReply)
    await runner.cleanup()
    assert [ports.count(port) for port in ports] == [2] * 6
