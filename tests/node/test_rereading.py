"""Checks see what the disk holds, though the page cache has sound bytes."""

import asyncio
import contextlib
import errno
import fcntl
import os
import threading

import pytest

from cubelake.config import Settings
from cubelake.model.slices import slices_at
from cubelake.node.calls import InspectShard, Verify
from cubelake.node.copies.repairing import CopyRepairer
from cubelake.node.shards.aprons import Aprons
from cubelake.node.shards.repairing import ShardRepairer
from cubelake.node.storage.disk import Disk
from cubelake.scheduling.rate import Rate
from tests.lake import Simulation
from tests.node.test_failing_disks import SIZE, field


def spoil_under_the_cache(monkeypatch, path, offset, *, unreadable=False):
    """Only direct reads meet the damage."""
    read = os.preadv

    def read_spoilt(fd, buffers, start, *flags):
        count = read(fd, buffers, start, *flags)
        is_direct = fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_DIRECT
        if is_direct and path.samefile(f"/proc/self/fd/{fd}") and start <= offset < start + count:
            if unreadable:
                raise OSError(errno.EIO, "a bad sector")
            buffers[0][offset - start] ^= 1
        return count

    monkeypatch.setattr(os, "preadv", read_spoilt)


@pytest.mark.parametrize("unreadable", [False, True])
@pytest.mark.parametrize("check", ["scrub", "verify"])
def test_a_copy_is_checked_on_the_disk(tmp_path, monkeypatch, check, unreadable):
    disk = Disk(tmp_path, None)
    for position in range(5):
        disk.append(1, *field(position))
    spoil_under_the_cache(monkeypatch, disk.folder / "1.data", SIZE * 9 // 2, unreadable=unreadable)
    repairer = CopyRepairer(disk, None, Settings())
    call = Verify(1, slices_at([(1, 0, at) for at in range(5)]).tobytes(), reread=True)
    asyncio.run(repairer.scrub(1, Rate(1e9)) if check == "scrub" else repairer.verify(call))
    assert disk.damage == {1: {4}}


def test_every_part_of_a_small_shard_is_checked_on_the_disk(make_cluster, monkeypatch):
    cluster = make_cluster(nodes=1)
    lake = cluster.connect()
    lake.ingest(Simulation(nside=32).steps(range(8)))
    lake.seal()
    cluster.down()
    disk = Disk(cluster.data("kestrel-node-1"), None)
    path = max(disk.folder.glob("*.shard"), key=lambda one: one.stat().st_size)
    stripe, size = int(path.stem), path.stat().st_size

    def is_sound():
        disk.damage.clear()
        repairer = ShardRepairer(disk, Aprons(disk, None, None), None, Settings())
        report = asyncio.run(repairer.inspect(InspectShard(stripe, reread=True)))
        return report.info is not None and not report.damaged

    assert is_sound()
    for in_header_body_or_checksums in (30, size // 2, size - 1):
        with monkeypatch.context() as patch:
            spoil_under_the_cache(patch, path, in_header_body_or_checksums)
            assert not is_sound()


def test_a_check_that_waits_for_a_hung_disk_leaves_the_event_loop_free(tmp_path):
    disk = Disk(tmp_path, None)
    disk.append(1, *field(0))
    volume, takers = disk.volume(1), set()

    class Lock(contextlib.nullcontext):
        def __enter__(self):
            takers.add(threading.current_thread())

    volume._lock = Lock()  # A write holds it for as long as the disk takes.
    call = Verify(1, slices_at([(1, 0, 0)]).tobytes(), reread=True)
    assert asyncio.run(CopyRepairer(disk, None, Settings()).verify(call)) == 0
    assert takers and threading.current_thread() not in takers
