"""Gives the figures of docs/etcd.md. Its argument is calls, faults, growth or soak."""

import asyncio
import contextlib
import itertools
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from cubelake.catalog.stores import Checkpoint, SqliteStore
from cubelake.catalog.stores.etcd.store import GET_STATE
from cubelake.catalog.stores.etcd.wire import ENTRIES, TxnReply, get, logged_read, txn
from cubelake.catalog.supervisor.raft_log import read_raft_log
from tests.catalog.stores.etcd_site import (
    NAMES,
    EtcdSite,
    begin,
    closing,
    commit,
    eventually,
    keep_writing,
    settled,
    whole_log,
)


async def timed(work):
    start = time.perf_counter()
    await work
    return time.perf_counter() - start


async def latency(label, call, count=1000):
    times = [await timed(call()) for _ in range(count)]
    print(f"{label}: p50, p99 =", np.round(np.percentile(times, [50, 99]) * 1e3, 3), "ms")


async def throughput(label, call, callers=32, each=200):
    async def caller():
        for _ in range(each):
            await call()

    took = await timed(asyncio.gather(*(caller() for _ in range(callers))))
    print(f"{label}, {callers} callers: {callers * each / took:.0f} a second")


async def time_store(label, store):
    await begin(store)
    indexes = itertools.count(1)

    async def append_and_commit():
        index = next(indexes)
        assert await store.append(1, index, bytes(1000))
        await store.commit(1, index)

    await latency(f"{label} append of 1 kB + commit", append_and_commit)
    await latency(f"{label} read, nothing new", lambda: store.read(1000))
    print(f"{label} read of 1,000 entries: {await timed(whole_log(store)):.3f} s")
    state = random.randbytes(100_000_000)
    saving = await timed(store.save_checkpoint(Checkpoint(1, 1000, state)))
    print(f"{label} 100 MB: save {saving:.2f} s, load {await timed(store.load_checkpoint()):.2f} s")


async def calls(site):
    async with closing(SqliteStore(site.folder / "catalog.db")) as store:
        await time_store("SQLite", store)
    async with closing(site.store()) as store, closing(site.client()) as client:
        await time_store("etcd", store)
        gets = [*GET_STATE, get(ENTRIES)]
        for label, body in [("through the log", logged_read(*gets)), ("read index", txn([], gets))]:

            def read(body=body):
                return client.call("kv/txn", body, TxnReply)

            async def raft_index():
                status = await client.call_member(client.urls[0], "maintenance/status", {}, dict)
                return int(status["raftIndex"])

            before = await raft_index()
            await latency(label, read)
            print(f"{label}: 1,000 reads added {await raft_index() - before} Raft entries")
            await throughput(label, read)
    site.kill(*NAMES)
    start = time.perf_counter()
    read_raft_log(site.directory(NAMES[0]).etcd)
    print(f"survey: {time.perf_counter() - start:.2f} s")
    site.start(*NAMES)
    async with closing(site.store()) as store:
        print(f"site restart with 100 MB: reads {await timed(settled(store.read, 1000)):.1f} s")
        print(f"  and all three {await timed(site.healthy()):.1f} s later")


async def faults(site, repeats=7):
    async with closing(site.store()) as store:
        await begin(store)
        indexes = itertools.count(1)

        async def pause(leader):
            leading = await eventually(site.leader)
            victim = leading if leader else next(name for name in NAMES if name != leading)
            client = site.client()
            # A gateway that has been using that member.
            client.urls.insert(0, client.urls.pop(NAMES.index(victim)))
            async with closing(type(store)(client)) as user:
                await user.read(0)
                site.processes.send(victim, signal.SIGSTOP)
                took = await timed(commit(user, next(indexes), b"entry"))
            site.processes.send(victim, signal.SIGCONT)
            return took

        async def restart(count):
            site.kill(*(victims := random.sample(NAMES, count)))
            site.start(*victims)
            commits = await timed(commit(store, next(indexes), b"entry"))
            return commits, commits + await timed(site.healthy())

        for label, fault in [
            ("follower paused: commit", lambda: pause(False)),
            ("leader paused: commit", lambda: pause(True)),
            *((f"{n} restarted: commit, all serve", lambda n=n: restart(n)) for n in (1, 2, 3)),
        ]:
            times = []
            for _ in range(repeats):
                await site.healthy()
                times.append(await fault())
            print(label, "median", np.median(times, 0).round(2), "max", np.max(times, 0).round(2))


async def growth(site, seconds=300, rate=50):
    async with closing(site.store()) as store, closing(site.client()) as client:
        await begin(store)
        start = time.monotonic()
        for index in range(1, seconds * rate + 1):
            await asyncio.sleep(start + index / rate - time.monotonic())
            await commit(store, index, random.randbytes(2000))
            await settled(store.commit, 1, index)
            if index % 1000 == 0:
                checkpoint = Checkpoint(1, index, random.randbytes(10_000_000))
                await settled(store.save_checkpoint, checkpoint)
            if index % (30 * rate) == 0:
                status = await client.call_member(client.urls[0], "maintenance/status", {}, dict)
                files = site.directory(NAMES[0]).etcd.rglob("*")
                print(
                    f"{time.monotonic() - start:.0f} s:",
                    f"database {int(status['dbSize']) >> 20} MiB,",
                    f"directory {sum(path.stat().st_size for path in files) >> 20} MiB",
                )


def flip_bytes(directory, chance):
    for path in directory.glob("member/*/*"):
        if path.suffix != ".tmp" and chance.random() < 0.6:
            with path.open("r+b") as file:
                used = len(file.read().rstrip(b"\0"))
                for _ in range(chance.choice([1, 5, 50]) if used else 0):
                    file.seek(chance.randrange(used))
                    file.write(chance.randbytes(1))


async def soak(site, rounds=40, seed=1):
    """Under writes, restart one to three members, one with a bad disk. Nothing may be lost."""
    chance = random.Random(seed)
    entries, times = [], []
    async with closing(site.store()) as store:
        await begin(store)
        writer = asyncio.create_task(keep_writing(store, entries, 0.005))
        for _ in range(rounds):
            victims = chance.sample(NAMES, chance.choice([1, 2, 3, 3]))
            disk = chance.choice(["old", "empty", "flipped"])
            old = site.copy(victims[0]) if disk == "old" else None
            await asyncio.sleep(0.2)
            for victim in reversed(victims):  # so that the bad disk held the newest writes
                site.kill(victim)
                await asyncio.sleep(chance.choice([0, 0.2]))
            if disk == "flipped":
                flip_bytes(site.directory(victims[0]).etcd, chance)
            else:
                site.swap(victims[0], old)
            site.start(*victims)
            times.append(await timed(site.healthy()))
            print(disk, victims, f"{times[-1]:.1f} s", flush=True)
            assert not writer.done(), writer.exception()
            acknowledged = list(entries)
            assert (await whole_log(store))[: len(acknowledged)] == acknowledged
        writer.cancel()
    print(f"{len(entries)} writes kept; all serve after", np.percentile(times, [50, 100]).round(1))


async def main(part, *numbers):
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        site = stack.enter_context(EtcdSite(folder))
        site.start(*NAMES)
        await site.healthy()
        parts = {part.__name__: part for part in (calls, faults, growth, soak)}
        try:
            await parts[part](site, *map(int, numbers))
        except Exception:
            print(*(site.processes.log_tail(name) for name in NAMES), sep="\n\n")
            raise


if __name__ == "__main__":
    uvloop.run(main(*sys.argv[1:]))
