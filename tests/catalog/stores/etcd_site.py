"""Three real supervisors with their etcd members, and nothing else of a lake."""

import asyncio
import functools
import shutil
import signal
import time
from contextlib import asynccontextmanager
from pathlib import Path

from cubelake.catalog.stores import Checkpoint, open_store
from cubelake.catalog.stores.etcd.client import EtcdClient
from cubelake.catalog.supervisor import find_etcd
from cubelake.catalog.supervisor.coordinator import statuses
from cubelake.catalog.supervisor.directory import DataDirectory
from cubelake.config import LakeConfig, MemberConfig, Settings, SiteConfig, TlsConfig, save_config
from cubelake.errors import Unavailable
from cubelake.local.ports import reserve_port
from cubelake.local.processes import ProcessTable
from cubelake.security.certificates import issue_federation
from cubelake.transport import Credentials, Peer

NAMES = A, B, C = "a", "b", "c"
PATIENCE = 120


async def eventually(attempt):
    """The first true result, outlasting Unavailable."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            if result := await attempt():
                return result
        except Unavailable:
            if time.monotonic() > deadline:
                raise
        assert time.monotonic() < deadline, "it never came true"
        await asyncio.sleep(0.05)


@asynccontextmanager
async def closing(thing):
    try:
        yield thing
    finally:
        await thing.close()


class EtcdSite:
    def __init__(self, folder, tls=False):
        find_etcd()
        self.folder = folder
        (folder / "secret").write_text(f"secret of {folder}")
        self.members = {
            name: MemberConfig(
                name=name,
                host="127.0.0.1",
                port=reserve_port(),
                peer_port=reserve_port(),
                control_port=reserve_port(),
                data=str(folder / "data" / name),
            )
            for name in NAMES
        }
        self.config = LakeConfig(
            version=1,
            sites={"orca": SiteConfig(gateways=[], nodes=[], members=[*self.members.values()])},
            secret_file=str(folder / "secret"),
            tls=TlsConfig(folder=str(folder / "tls")) if tls else None,
            settings=Settings(threads=2),
        )
        if tls:
            issue_federation(self.config, folder / "tls")
        save_config(self.config, folder / "lake.yaml")
        self.processes = ProcessTable(folder)

    def __enter__(self):
        return self

    def __exit__(self, *error):
        self.kill(*NAMES)
        shutil.rmtree(self.folder / "data", ignore_errors=True)

    def start(self, *names):
        for name in names:
            self.processes.spawn(name, ["cubelake", "serve", str(self.folder / "lake.yaml"), name])

    def kill(self, *names):
        self.processes.end(names, signal.SIGKILL)

    def store(self):
        return open_store(self.config, "orca", A)

    def client(self):
        return EtcdClient.for_site(self.config, "orca", A)

    def directory(self, name):
        return DataDirectory(Path(self.members[name].data), name)

    def copy(self, name):
        """A copy of a running member's folder, as a disk snapshot would take it."""
        copy = self.folder / "data" / f"{name}-copy"
        shutil.rmtree(copy, ignore_errors=True)
        self.processes.send(name, signal.SIGSTOP)
        shutil.copytree(self.members[name].data, copy, ignore=shutil.ignore_patterns("*.tmp"))
        self.processes.send(name, signal.SIGCONT)
        return copy

    def swap(self, name, copy=None):
        shutil.rmtree(self.members[name].data)
        if copy:
            copy.rename(self.members[name].data)

    async def statuses(self, *names):
        credentials = Credentials.of(self.config, A)
        members = [self.members[name] for name in names]
        peers = [Peer(m.name, m.host, m.control_port, credentials) for m in members]
        found = await statuses(peers)
        for peer in peers:
            peer.close()
        return found

    async def healthy(self, *names):
        async def all_serve():
            return all(s and s.serving and s.audited for s in await self.statuses(*names or NAMES))

        await eventually(all_serve)

    async def leader(self):
        async with closing(self.client()) as client:
            for name, url in zip(NAMES, client.urls, strict=True):
                status = await client.call_member(url, "maintenance/status", {}, dict)
                if status.get("leader") == status["header"]["member_id"]:
                    return name
        return None


def asynchronous(test):
    @functools.wraps(test)
    def run(*arguments, **options):
        asyncio.run(test(*arguments, **options))

    return run


async def settled(call, *arguments):
    """What the call gives once it gives anything. A busy machine can outlast a store's patience."""

    async def attempt():
        return [await call(*arguments)]

    return (await eventually(attempt))[0]


async def begin(store, generation=1):
    await settled(store.restore, 0, Checkpoint(generation, 0, b"start"), 0)


async def commit(store, index, entry, generation=1):
    await settled(store.append, generation, index, entry)
    assert (await settled(store.read, index - 1)).entries[:1] == [entry]


async def keep_writing(store, entries, pause):
    """Each is in `entries` once it is acknowledged."""
    while True:
        await commit(store, len(entries) + 1, entry := b"entry %d" % len(entries))
        entries.append(entry)
        await asyncio.sleep(pause)


async def start_log(site, *entries):
    await site.healthy()
    async with closing(site.store()) as store:
        await begin(store)
        for index, entry in enumerate(entries, 1):
            await commit(store, index, entry)


async def whole_log(store, after=0):
    entries = []
    while more := (await settled(store.read, after + len(entries))).entries:
        entries += more
    return entries
