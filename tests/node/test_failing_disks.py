"""What a node does when its disk, or a system call, lets it down."""

import asyncio
import contextlib
import errno
import os
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.model.slices import slices_at
from cubelake.node import calls, table
from cubelake.node.copies.repairing import CopyRepairer, read_verified, serve_fetch
from cubelake.node.copies.volume import VolumeCopy
from cubelake.node.journal import ENTRY, Journal
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.watchdog import Watchdog
from cubelake.transport import Credentials, Server

SIZE = 5000


def field(position):
    message = bytes([position + 1]) * SIZE
    entry = (0, position, 0, SIZE, 1, 0, *table.checks(table.digest(message), b"i"))
    return np.array([entry], np.int64), memoryview(message + b"i")


def test_a_field_whose_bytes_were_never_synced_is_not_held_after_a_restart(tmp_path, monkeypatch):
    def lose_power(fd):
        raise OSError(errno.EIO, "no power")

    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(os, "fdatasync", lose_power)
        VolumeCopy(tmp_path, 1).append(*field(0))
    assert not len(VolumeCopy(tmp_path, 1).entries())


def test_a_volume_whose_files_were_made_as_the_disk_failed_is_listed(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    disk = Disk(tmp_path, None)
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(table, "decode_rows", fail)
        disk.append(7, *field(0))
    assert {int(path.stem) for path in disk.folder.iterdir()} == set(disk.numbers()) == {7}
    assert disk.unsettled() == [7]


def test_a_journal_maps_no_file_whose_loss_would_kill_the_node(tmp_path):
    with contextlib.closing(Journal(tmp_path)) as journal:
        journal.take(1, 1, ENTRY, b"first")
        assert not list(tmp_path.glob("*-shm"))
        assert journal.dump(0).entries == [(1, 1, b"first")]


def test_a_failed_sync_fails_every_append_that_it_may_have_covered(tmp_path, monkeypatch):
    """Linux reports a write-back error to one caller on a descriptor, and drops the pages."""
    volume, write = VolumeCopy(tmp_path, 1), os.pwrite
    both_written, told = threading.Barrier(2), set()

    def write_together(fd, data, offset):
        written = write(fd, data, offset)
        if fd == volume.fd:
            both_written.wait(30)
        return written

    def report_once(fd):
        if fd not in told:
            told.add(fd)
            raise OSError(errno.EIO, "lost")

    with monkeypatch.context() as patch, ThreadPoolExecutor(2) as threads:
        patch.setattr(os, "pwrite", write_together)
        patch.setattr(os, "fdatasync", report_once)
        appends = [threads.submit(volume.append, *field(position)) for position in (0, 1)]
        assert all(isinstance(append.exception(), OSError) for append in appends)
    assert volume.fd not in told
    volume.append(*field(2))
    assert len(volume.entries()) == 1


def test_a_field_that_cannot_be_mended_does_not_have_the_others_fetched_again(tmp_path):
    ours, theirs = Disk(tmp_path / "ours", None), Disk(tmp_path / "theirs", None)
    theirs.append(1, *field(0))
    for position in (0, 1):
        ours.append(1, *field(position))
    volume = ours.volume(1)
    os.pwrite(volume.fd, bytes(2 * SIZE), 0)
    read_verified(ours, volume, volume.entries())

    async def fetch(call, body):
        return serve_fetch(theirs, call)

    async def fill_three_times():
        credentials = Credentials(b"secret")
        server = Server("theirs", credentials, {calls.Fetch: fetch})
        await server.start("127.0.0.1", 0)
        source = calls.SourceNode("theirs", *server._listener.sockets[0].getsockname())
        call = calls.Fill(1, 0, slices_at([(1, 0, 0), (1, 0, 1)]).tobytes(), [source])
        mender = CopyRepairer(ours, credentials, Settings())
        lacking = [await mender.fill(call) for _ in range(3)]
        server.close()
        return lacking

    assert asyncio.run(fill_three_times()) == [1, 1, 1]
    assert ours.counters["repaired_bytes"] == SIZE + 1
    assert 1 in ours.damage


@pytest.mark.parametrize("trouble", ["locked", "too large"])
def test_a_journal_that_cannot_take_a_record_keeps_the_others(tmp_path, trouble):
    journal = Journal(tmp_path)
    journal.save(7, 1, ENTRY, b"kept")
    other = sqlite3.connect(tmp_path / "journal.sqlite", isolation_level=None)
    if trouble == "locked":
        journal._database.execute("PRAGMA busy_timeout = 0")
        other.execute("BEGIN IMMEDIATE")
    else:
        journal._database.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, SIZE)
    with pytest.raises(Unavailable):
        journal.save(7, 2, ENTRY, bytes(2 * SIZE))
    other.close()
    assert journal.dump(0).entries == [(7, 1, b"kept")]


@pytest.mark.parametrize(
    ("code", "fails"),
    [(errno.EIO, True), (errno.ENODATA, True), (errno.EUCLEAN, True), (errno.ENOSPC, False)],
)
def test_a_node_is_down_while_its_disk_gives_errors(tmp_path, monkeypatch, code, fails):
    def fail(fd):
        raise OSError(code, "the reason")

    watchdog = Watchdog()
    with monkeypatch.context() as patch:
        patch.setattr(os, "fdatasync", fail)
        watchdog.probe(tmp_path)
    with pytest.raises(Unavailable, match="the reason") if fails else contextlib.nullcontext():
        watchdog.check()
    watchdog.probe(tmp_path)
    watchdog.check()


def test_calls_of_other_nodes_fail_once_the_disk_is_in_trouble(tmp_path, monkeypatch):
    def fail(fd):
        raise OSError(errno.EIO, "the reason")

    async def main():
        watchdog, disk_answers = Watchdog(), asyncio.Event()
        ask = watchdog.guard(disk_answers.wait)
        running = asyncio.create_task(ask())
        await asyncio.sleep(0)
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", fail)
            watchdog.probe(tmp_path)
        with contextlib.suppress(Unavailable):
            watchdog.check()
        for call in (running, ask()):
            with pytest.raises(Unavailable, match="the reason"):
                await asyncio.wait_for(call, 60)
        watchdog.probe(tmp_path)
        watchdog.check()
        disk_answers.set()
        assert await ask()

    asyncio.run(main())


def test_a_journal_that_has_lost_rows_starts_again(tmp_path):
    journal = Journal(tmp_path)
    journal.take(1, 5, ENTRY, b"first", era=7)
    journal.take(1, 9, ENTRY, b"second", era=8)
    assert len(journal.verify()) == 4
    with sqlite3.connect(tmp_path / "journal.sqlite") as other:
        other.execute("DELETE FROM records WHERE generation = 8")
    other.close()
    assert journal.verify() == [] and (journal.resets, journal.era) == (1, (0, 0))


def test_a_copy_is_still_listed_once_a_shard_of_the_same_number_has_gone(tmp_path):
    with contextlib.closing(Disk(tmp_path, None)) as disk:
        VolumeCopy(disk.folder, 1)
    disk = Disk(tmp_path, None)
    holdings = disk.holdings
    (tmp_path / "draft").write_bytes(b"a shard")
    disk.attach_shard(1, tmp_path / "draft", set())
    disk.detach(1, os.unlink)
    assert (disk.numbers(), disk.holdings, disk.has_shard(1)) == ([1], holdings, False)
    disk.detach(1, os.unlink)
    assert (disk.numbers(), disk.holdings, list(disk.folder.iterdir())) == ([], 0, [])
