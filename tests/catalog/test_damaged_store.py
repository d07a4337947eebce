"""Whatever damage a SQLite catalog has, the site goes on with all that it had acknowledged."""

import asyncio
import copy
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from cubelake.catalog.log import replica as replica_module
from cubelake.catalog.records import Drain
from tests.catalog.test_replica import LogReplicas, gateway

HEADER_BYTES = 100
NAMES = {f"node-{number}" for number in range(4)}


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    """A catalog's file with a checkpoint and later entries, and the nodes' copy of its log."""
    path, log_replicas = tmp_path_factory.mktemp("sound") / "catalog", LogReplicas()

    async def main():
        async with gateway(path, log_replicas) as replica:
            await replica.checkpoint()
            for name in NAMES:
                await replica.propose(Drain(name, True))

    asyncio.run(main())
    return path.read_bytes(), log_replicas


@pytest.fixture(autouse=True)
def haste(monkeypatch):
    monkeypatch.setattr(replica_module, "RETRY_PAUSE", 0.001)
    monkeypatch.setattr(replica_module, "PROPOSAL_WAIT", 10.0)


def goes_on(path, content, log_replicas):
    """Whether it takes a change and a checkpoint, and has everything at the next start."""
    log_replicas = copy.deepcopy(log_replicas)

    async def main():
        async with gateway(path, log_replicas, wait=10) as replica:
            assert (await replica.sync()).draining == NAMES
            for _ in range(2):  # A change in flight fails if the store is rebuilt under it.
                await asyncio.gather(replica.propose(Drain("new", True)), return_exceptions=True)
            await replica.scrub()
            await replica.checkpoint()
        async with gateway(path, log_replicas, wait=10) as replica:
            return (await replica.sync()).draining == NAMES | {"new"}

    path.parent.mkdir()
    path.write_bytes(content)
    return asyncio.run(main())


@pytest.mark.parametrize("bit", range(8))
def test_no_flipped_bit_of_the_header_stops_a_site(saved, tmp_path, bit):
    sound, log_replicas = saved

    def check(at):
        damaged = sound[:at] + bytes([sound[at] ^ 1 << bit]) + sound[at + 1 :]
        assert goes_on(tmp_path / str(at) / "catalog", damaged, log_replicas), at

    with ThreadPoolExecutor(8) as threads:  # Most of the time goes in waiting for the disk.
        list(threads.map(check, range(HEADER_BYTES)))


def test_no_cut_of_the_file_stops_a_site(saved, tmp_path):
    sound, log_replicas = saved
    ends = {1, 15, 16, 99, 100, len(sound) - 1, *range(0, len(sound), 509)}
    for end in sorted(ends.union(range(0, len(sound), 2048))):
        assert goes_on(tmp_path / str(end) / "catalog", sound[:end], log_replicas), end


def test_a_file_that_was_overwritten_is_kept_aside(saved, tmp_path):
    assert goes_on(tmp_path / "site" / "catalog", b"not a database", saved[1])
    assert [one.read_bytes() for one in tmp_path.glob("site/*.aside-*")] == [b"not a database"]


def test_a_copy_without_a_write_ahead_log_is_used_as_it_is(saved, tmp_path):
    (tmp_path / "original").write_bytes(saved[0])
    with closing(sqlite3.connect(tmp_path / "original")) as database:
        database.execute("VACUUM INTO ?", (str(tmp_path / "copy"),))
    assert goes_on(tmp_path / "site" / "catalog", (tmp_path / "copy").read_bytes(), saved[1])
    assert not list(tmp_path.glob("site/*.aside-*"))
