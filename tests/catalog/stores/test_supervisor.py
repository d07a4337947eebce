"""Faults told as stories, against real supervisors and real etcd."""

import asyncio
import os
import random
import signal
import socket

import psutil
import pytest
from msgspec.structs import replace

from cubelake.catalog.stores import Page
from cubelake.catalog.stores.etcd.client import EtcdClient
from cubelake.catalog.stores.etcd.store import EtcdStore
from cubelake.catalog.stores.etcd.wire import EtcdReply, logged_read
from cubelake.catalog.supervisor.etcd_process import TUNING, EtcdProcess, find_etcd
from cubelake.catalog.supervisor.membership import Membership
from cubelake.catalog.supervisor.raft_log import read_raft_log
from cubelake.errors import Unavailable
from cubelake.local.ports import reserve_port
from tests.catalog.stores.etcd_site import (
    NAMES,
    A,
    B,
    C,
    EtcdSite,
    asynchronous,
    begin,
    closing,
    commit,
    eventually,
    keep_writing,
    settled,
    start_log,
    whole_log,
)


async def every_member_holds(site, entries):
    await site.healthy()
    client = site.client()
    for url in client.urls:
        async with closing(EtcdStore(EtcdClient([url], password=client.password))) as store:
            assert await whole_log(store) == entries


async def set_up_lost_write(site):
    """Only A and B hold "second". All are down, and B has a directory from before it."""
    await start_log(site, b"first")
    await every_member_holds(site, [b"first"])
    old = site.copy(B)
    site.kill(C)
    async with closing(site.store()) as store:
        await commit(store, 2, b"second")
    site.kill(A, B)
    site.swap(B, old)


async def answers(site, *names):
    async def all_answer():
        found = await site.statuses(*names)
        return all(found) and found

    return await eventually(all_answer)


def replace_bytes(path, old, new):
    content = path.read_bytes()
    assert old in content
    path.write_bytes(content.replace(old, new))


@asynchronous
async def test_unsupervised_etcd_loses_an_acknowledged_write(site):
    """Shows that the next test's story is a real danger."""
    await set_up_lost_write(site)
    bare = [EtcdProcess(site.config, "orca", site.members[n], site.directory(n)) for n in (B, C)]
    try:
        for etcd in bare:
            etcd.start([*site.members.values()])
        async with closing(site.store()) as store:
            assert await whole_log(store) == [b"first"]
    finally:
        for etcd in bare:
            await etcd.kill()


@pytest.mark.parametrize("disk", ["old", "empty"])
@asynchronous
async def test_supervised_etcd_keeps_it(site, disk):
    await set_up_lost_write(site)
    if disk == "empty":
        site.swap(B)
    site.start(B, C)
    await answers(site, B, C)
    await asyncio.sleep(1)
    assert [(s.phase, s.etcd_pid) for s in await answers(site, B, C)] == [("waiting", None)] * 2
    site.start(A)
    await every_member_holds(site, [b"first", b"second"])


@asynchronous
async def test_a_member_returns_under_a_new_id_and_etcd_dies_with_it(site):
    await start_log(site, b"first")
    # Enough entries for a snapshot, which a learner must be sent and a survey must start from.
    async with closing(site.client()) as client:

        async def read_often():
            for _ in range(TUNING["snapshot-count"] // 32 + 10):
                await settled(client.call, "kv/txn", logged_read(), EtcdReply)

        await asyncio.gather(*(read_often() for _ in range(32)))
    before = read_raft_log(site.directory(B).etcd)

    supervisor, etcd = site.processes.family(B)
    supervisor.kill()

    async def etcd_is_gone():
        try:
            return etcd.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    await eventually(etcd_is_gone)
    site.start(B)
    await site.healthy()
    _, etcd = site.processes.family(C)
    etcd.kill()
    await eventually(etcd_is_gone)
    await every_member_holds(site, [b"first"])

    site.kill(*NAMES)
    assert list(site.directory(A).etcd.glob("member/snap/*.snap"))
    logs = [read_raft_log(site.directory(name).etcd) for name in NAMES]
    assert {log.next_voters for log in logs} == {frozenset(log.member_id for log in logs)}
    assert before.member_id not in logs[0].next_voters
    site.start(*NAMES)
    await every_member_holds(site, [b"first"])


@asynchronous
async def test_damaged_directories_are_mended_after_a_site_restart(site):
    entries = [b"a value to damage"]
    await start_log(site, entries[0])

    def log(name):
        return next(site.directory(name).etcd.glob("member/wal/*.wal"))

    def database(name):
        return site.directory(name).etcd / "member" / "snap" / "db"

    for damage in (
        lambda: replace_bytes(database(A), b"value to damage", b"value is broken"),
        lambda: replace_bytes(log(A), b"value to damage", b"value is broken"),
        lambda: database(A).write_bytes(random.Random(1).randbytes(65536)),
    ):
        # With C left behind, A is among the two that are started first.
        await every_member_holds(site, entries)
        site.kill(C)
        async with closing(site.store()) as store:
            entries.append(b"entry %d" % len(entries))
            await commit(store, len(entries), entries[-1])
        await asyncio.sleep(0.3)  # etcd writes its database ten times a second
        site.kill(A, B)
        damage()
        site.start(*NAMES)
    await every_member_holds(site, entries)


@asynchronous
async def test_a_member_that_cannot_run_keeps_its_data_and_is_waited_for(site):
    await start_log(site, b"first")
    await every_member_holds(site, [b"first"])
    site.kill(*NAMES)
    site.swap(C)
    with socket.create_server(("127.0.0.1", site.members[B].port)):
        site.start(*NAMES)

        async def says_why():
            return "b: cannot listen" in (await answers(site, A))[0].note

        await eventually(says_why)
    await every_member_holds(site, [b"first"])


@pytest.mark.parametrize(
    ("script", "reason"),
    [
        ('exec {etcd} "$@" --no-such-flag', "even on an empty directory"),
        (
            'case "$*" in --version) echo "etcd Version: 3.1.0";; *.etcd\\ *) exit 2;;'
            ' *) exec {etcd} "$@";; esac',
            "3.1.0 does not start on",
        ),
    ],
    ids=["a bad flag", "an older etcd"],
)
@asynchronous
async def test_an_etcd_that_cannot_start_condemns_no_directory(site, monkeypatch, script, reason):
    await start_log(site, b"first")
    await every_member_holds(site, [b"first"])
    site.kill(*NAMES)
    program = site.folder / "etcd"
    program.write_text(f"#!/bin/sh\n{script.format(etcd=find_etcd())}\n")
    program.chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("CUBELAKE_ETCD", str(program))
        site.start(*NAMES)

    async def says_why():
        note = (await answers(site, A))[0].note
        return "too few members can run" in note and reason in note

    await eventually(says_why)
    site.kill(*NAMES)
    assert not list(site.folder.glob("data/*/aside.*"))
    site.start(*NAMES)
    await every_member_holds(site, [b"first"])


@asynchronous
async def test_a_member_with_a_full_disk_returns_when_there_is_room(site):
    await site.healthy()
    async with closing(site.store()) as store:
        await begin(store)
        supervisor, etcd = site.processes.family(B)
        unlimited = supervisor.rlimit(psutil.RLIMIT_FSIZE)
        for process in (supervisor, etcd):
            process.rlimit(psutil.RLIMIT_FSIZE, (1 << 20, unlimited[1]))
        await commit(store, 1, large := bytes(2 << 20))

        async def says_why():
            return "cannot write" in (await answers(site, B))[0].note

        await eventually(says_why)
        await commit(store, 2, b"second")
    supervisor.rlimit(psutil.RLIMIT_FSIZE, unlimited)
    await every_member_holds(site, [large, b"second"])


@asynchronous
async def test_with_two_directories_lost_the_catalog_starts_empty(site):
    await start_log(site, b"first")
    async with closing(site.store()) as store:
        site.kill(B, C)
        site.swap(B)
        site.swap(C)
        site.start(B, C)
        assert await settled(store.read, 0) == Page()
        (aside,) = site.directory(A).folder.glob("aside.*")
        assert read_raft_log(aside) is not None
        await begin(store, generation=2)
        await commit(store, 1, b"anew", generation=2)
    await every_member_holds(site, [b"anew"])


@asynchronous
async def test_supervisors_killed_midway_lose_nothing(site):
    chance = random.Random(1)
    entries = []
    async with closing(site.store()) as store:
        await begin(store)
        writer = asyncio.create_task(keep_writing(store, entries, 0.01))
        for _ in range(5):
            await asyncio.sleep(chance.uniform(0.2, 2))
            victims = chance.sample(NAMES, chance.choice([1, 1, 2, 3]))
            site.processes.end(victims, chance.choice([signal.SIGKILL, signal.SIGTERM]))
            site.start(*victims)
        await site.healthy()
        assert not writer.done(), writer.exception()
        writer.cancel()
        assert (await whole_log(store))[: len(entries)] == entries
    assert not list(site.folder.glob("data/*/aside.*"))


@asynchronous
async def test_a_member_of_another_config_keeps_no_other_from_returning(site):
    await start_log(site, b"first")
    await site.healthy()
    stranger = replace(site.members[C], name="d", peer_port=reserve_port())
    slip = replace(site.config.sites["orca"], members=[site.members[A], site.members[B], stranger])
    membership = Membership(replace(site.config, sites={"orca": slip}), "orca", stranger)
    async with closing(membership.client) as client:
        url = client.urls[0]
        with pytest.raises(Unavailable, match="not those of the config"):
            await membership.enrol_as_learner(url)
        assert len((await membership._change(url, "list", {})).members) == 3
        # An earlier release left such a learner behind.
        learner = {"peerURLs": [f"http://127.0.0.1:{stranger.peer_port}"], "isLearner": True}
        await membership._change(url, "add", learner)
    site.kill(B)
    site.start(B)
    await site.healthy()


@asynchronous
async def test_etcd_gets_no_proxy_and_is_awaited_on_any_python(tmp_path, monkeypatch):
    monkeypatch.delattr(os, "pidfd_open", raising=False)
    for name in "HTTPS_PROXY", "http_proxy", "ETCD_NAME", "ETCD_UNSUPPORTED_ARCH":
        monkeypatch.setenv(name, "set")
    site = EtcdSite(tmp_path)
    etcd = EtcdProcess(site.config, "orca", site.members[A], site.directory(A))
    with (tmp_path / "printed").open("w") as printed:
        etcd._child = etcd._spawn(["sh", "-c", "env | grep =set$; sleep 0.2"], printed)
    assert await etcd.exited() == 0
    assert (tmp_path / "printed").read_text() == "ETCD_UNSUPPORTED_ARCH=set\n"
