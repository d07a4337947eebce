import asyncio
import signal
import sqlite3
import subprocess
import sys
from contextlib import closing as closing_db
from types import SimpleNamespace

import pytest

from cubelake.catalog.stores import Checkpoint, Page, SqliteStore, sqlite
from cubelake.errors import CubelakeError, Unavailable
from cubelake.runtime import Runtime
from tests.catalog.stores.etcd_site import asynchronous, begin, closing, commit, whole_log

WRITER = """
import asyncio, sys
from pathlib import Path
from cubelake.catalog.stores import Checkpoint, SqliteStore

async def main(path, name):
    store = SqliteStore(Path(path), time_limit=100)
    await store.restore(0, Checkpoint(1, 0, b""), 0)
    for count in range(40):
        entry = f"{name} {count}".encode()
        while not await store.append(1, (await store.read(2**62)).head + 1, entry):
            pass

asyncio.run(main(*sys.argv[1:]))
"""


@asynchronous
async def test_processes_create_and_share_one_file(tmp_path):
    path = tmp_path / "new" / "catalog.db"
    writers = [subprocess.Popen([sys.executable, "-c", WRITER, path, name]) for name in "abc"]
    assert [writer.wait() for writer in writers] == [0, 0, 0]
    async with closing(SqliteStore(path)) as store:
        expected = [f"{name} {count}".encode() for name in "abc" for count in range(40)]
        assert sorted(await whole_log(store)) == sorted(expected)


@asynchronous
async def test_a_stuck_writer_fails_writes_and_spares_reads(tmp_path):
    async with closing(SqliteStore(tmp_path / "catalog.db", time_limit=0.2)) as store:
        await begin(store)
        await commit(store, 1, b"one")
        with closing_db(sqlite3.connect(tmp_path / "catalog.db")) as stuck:
            stuck.execute("UPDATE state SET head = 99")
            writes = [asyncio.create_task(store.append(1, 2, b"two")) for _ in range(3)]
            assert await store.read(1) == Page(1, 1, 0, 0, [])
            assert await store.read(0) == Page(1, 1, 0, 0, [b"one"])
            for write in writes:
                with pytest.raises(Unavailable, match="locked"):
                    await write
        await commit(store, 2, b"two")


@asynchronous
async def test_a_deleted_file_is_not_used_further(tmp_path):
    async with closing(SqliteStore(tmp_path / "catalog.db")) as store:
        await begin(store)
        await commit(store, 1, b"one")
        for path in tmp_path.iterdir():
            path.unlink()
        assert await store.read(1) == Page()
        await begin(store, generation=2)
        async with closing(SqliteStore(tmp_path / "catalog.db")) as newcomer:
            assert (await newcomer.read(0)).generation == 2


@asynchronous
async def test_other_files_are_refused(tmp_path):
    with closing_db(sqlite3.connect(tmp_path / "later.db")) as later:
        later.execute("PRAGMA user_version = 2")
    (tmp_path / "text.db").write_text("not a database " * 100)
    for name, cause in [("later.db", "has version 2"), ("text.db", "not a database")]:
        async with closing(SqliteStore(tmp_path / name)) as store:
            with pytest.raises(CubelakeError, match=cause):
                await store.read(0)


@asynchronous
async def test_readers_see_the_damage_for_which_an_append_is_refused(tmp_path):
    generation, log = 0x1122334455667788, tmp_path / "catalog.db-wal"
    async with closing(SqliteStore(tmp_path / "catalog.db")) as store:
        await begin(store, generation)
        await commit(store, 1, b"first", generation)
        assert await store.commit(generation, 1)
        assert (await store.read(0)).generation == store.glance().generation == generation
        with log.open("r+b") as file:
            file.seek(file.read().rindex(generation.to_bytes(8)))
            file.write((generation ^ 1).to_bytes(8))
        assert not await store.append(generation, 2, b"second")
        assert (await store.read(0)).generation == store.glance().generation == generation ^ 1


@asynchronous
async def test_nothing_is_committed_while_damage_would_hide_that(tmp_path):
    async with closing(SqliteStore(path := tmp_path / "catalog.db")) as store:
        await begin(store)
        await commit(store, 1, b"first")
        with closing_db(sqlite3.connect(path, isolation_level=None)) as database:
            database.execute("UPDATE state SET shown = 64")
        assert not await store.commit(1, 1)
        assert not (await store.read(0)).is_coherent(0)


@asynchronous
async def test_no_commit_overlaps_another_writer_s_checkpoint(tmp_path):
    """A checkpoint follows a commit, when SQLite's own lock has already been released."""
    path = tmp_path / "catalog"
    async with (
        closing(SqliteStore(path)) as first,
        closing(SqliteStore(path, time_limit=0)) as other,
    ):
        await begin(first)
        generation = (await other.read(0)).generation
        with first._writer._handle.only_writer():
            assert (await other.read(0)).head == 0
            with pytest.raises(Unavailable):
                await other.append(generation, 1, b"one")
        assert await other.append(generation, 1, b"one")


@asynchronous
async def test_it_makes_room_to_open_on_a_disk_that_filled_meanwhile(tmp_path, monkeypatch):
    path = tmp_path / "catalog.db"
    async with closing(SqliteStore(path)) as store:
        await store.restore(0, Checkpoint(1, 0, b""), 0)

    def used():
        return sum(one.stat().st_size for one in tmp_path.iterdir())

    def prepare_if_there_is_room(handle, db):
        if not path.with_name("catalog.db-shm").exists() and size - used() < 32 << 10:
            raise OSError("no space left on device")
        prepare(handle, db)

    size, prepare = used(), sqlite._Handle._prepare
    monkeypatch.setattr(sqlite._Handle, "_prepare", prepare_if_there_is_room)
    monkeypatch.setattr(Runtime, "disk_space", lambda *_: SimpleNamespace(free=size - used()))
    async with closing(SqliteStore(path)) as store:
        with pytest.raises(Unavailable):
            await store.read(0)
        assert (await store.read(0)).generation == 1


CUT_SHORT = """
import asyncio, mmap, os, sys
from pathlib import Path
from cubelake.catalog.stores import Checkpoint, Page, SqliteStore
from cubelake.errors import Unavailable

async def main(path, first):
    store = SqliteStore(Path(path))
    await store.restore(0, Checkpoint(1, 0, b""), 0)
    assert await store.read(0) == store.glance() == Page(1)
    if first == "another file":
        with open(f"{path}-other", "w+b") as file:
            file.truncate(1)
            mapped = mmap.mmap(file.fileno(), 1)
            file.truncate(0)
            return mapped[0]
    os.truncate(f"{path}-shm", 0)  # as `cp` does before it writes
    if first == "glance":
        assert store.glance() is None
    try:
        await (store.append(1, 1, b"one") if first == "write" else store.load_checkpoint())
        sys.exit("it believed a page of zeros")
    except Unavailable:
        pass
    assert await store.read(0) == Page()
    assert await store.restore(0, Checkpoint(2, 0, b""), 0)
    assert await store.read(0) == store.glance() == Page(2)

asyncio.run(main(*sys.argv[1:]))
"""


@pytest.mark.parametrize("first", ["glance", "read", "write"])
def test_a_catalog_whose_shared_memory_is_cut_short_is_put_aside(tmp_path, first):
    subprocess.run([sys.executable, "-c", CUT_SHORT, tmp_path / "catalog.db", first], check=True)
    assert len(list(tmp_path.glob("catalog.db.aside-*[0-9]"))) == 1


def test_any_other_bus_error_still_ends_the_process(tmp_path):
    command = [sys.executable, "-c", CUT_SHORT, tmp_path / "catalog.db", "another file"]
    assert subprocess.run(command, cwd=tmp_path).returncode == -signal.SIGBUS
