"""What a disk cannot read just now is never taken for nothing."""

import asyncio
import errno
import os
import shutil

import pytest

from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.node.calls import Delete, Release
from cubelake.node.copies import uncached
from cubelake.node.copies.repairing import CopyRepairer
from cubelake.node.copies.volume import VolumeCopy
from cubelake.node.journal import Journal
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.removal import Remover
from cubelake.node.storage.saving import Saved, save_aside
from cubelake.node.table import AT_POSITION
from cubelake.node.upkeep import DiskUpkeep
from tests.node.test_failing_disks import SIZE, field
from tests.node.test_removal import positions, slices

ALL_BUT_FIRST = Release(1, slices(0), others=True)


@pytest.fixture
def disk(tmp_path):
    disk = Disk(tmp_path, None)
    for position in range(3):
        disk.append(1, *field(position))
    disk.append(2, *field(0))
    return disk


def fail_last_field(monkeypatch):
    read = VolumeCopy.read_record
    monkeypatch.setattr(
        VolumeCopy, "read_record", lambda own, at: None if at[AT_POSITION] == 2 else read(own, at)
    )


CODES = errno.EIO, errno.ENODATA, errno.EUCLEAN


def fail_first_table(monkeypatch, code=errno.EIO):
    def open_volume(own, folder, number, opened=VolumeCopy.__init__):
        if number == 1:
            raise OSError(code, "Input/output error")
        opened(own, folder, number)

    monkeypatch.setattr(VolumeCopy, "__init__", open_volume)


@pytest.fixture
def restarted(tmp_path, disk):
    return Disk(shutil.copytree(disk.root, tmp_path / "again" / disk.root.name).parent, None)


def test_saving_reports_what_it_could_not_read(disk, tmp_path, monkeypatch):
    Remover(disk, Settings()).delete(1, Delete([1], 0, "drained"))
    fail_last_field(monkeypatch)
    short = ["1 of volume 1's fields cannot be read"]
    assert save_aside(disk.root, tmp_path / "out", []) == Saved(2, short)
    fail_first_table(monkeypatch)
    short = ["volume 1 cannot be opened (Input/output error)"]
    assert save_aside(disk.root, tmp_path / "out", []) == Saved(0, short)
    monkeypatch.undo()
    assert save_aside(disk.root, tmp_path / "out", []) == Saved(3)


def test_restoring_keeps_aside_what_it_could_not_read(disk, monkeypatch):
    (remover := Remover(disk, Settings())).release(ALL_BUT_FIRST)
    fail_last_field(monkeypatch)
    with pytest.raises(Unavailable, match="stays aside"):
        remover.restore()
    assert positions(disk) == [0, 1]
    monkeypatch.undo()
    remover.restore()
    assert (positions(disk), remover.kept()) == ([0, 1, 2], [])


def test_an_unnamed_field_stays_until_it_has_been_copied_aside(disk, monkeypatch):
    remover = Remover(disk, Settings())
    fail_last_field(monkeypatch)
    for _ in range(2):
        remover.release(ALL_BUT_FIRST)
        assert (positions(disk), len(remover.kept())) == ([0, 2], 1)
    monkeypatch.undo()
    remover.release(ALL_BUT_FIRST)
    assert positions(disk) == [0]
    remover.restore()
    assert positions(disk) == [0, 1, 2]


@pytest.mark.parametrize("code", CODES)
def test_a_copy_with_an_unreadable_table_can_be_put_aside(restarted, monkeypatch, code):
    fail_first_table(monkeypatch, code)
    remover = Remover(restarted, Settings())
    assert remover.delete(1, Delete([1], 0, "surplus"))
    assert restarted.numbers() == [2]
    monkeypatch.undo()
    remover.restore()
    assert positions(restarted) == [0, 1, 2]


@pytest.mark.parametrize("code", CODES)
def test_a_scrub_reports_an_unreadable_table_and_goes_on(restarted, monkeypatch, code):
    fail_first_table(monkeypatch, code)
    settings = Settings()
    monkeypatch.setattr(Journal, "verify", lambda: None)
    repairer = CopyRepairer(restarted, None, settings)
    asyncio.run(DiskUpkeep(restarted, None, repairer, None, lambda: Journal, settings).scrub())
    assert list(restarted.damage) == [1] and restarted.counters["scrubbed_bytes"] >= SIZE


@pytest.mark.parametrize("code", CODES)
def test_the_page_cache_does_not_stand_in_for_a_bad_sector(tmp_path, monkeypatch, code):
    def fail(*_):
        raise OSError(code, "a bad sector")

    (tmp_path / "copy").write_bytes(bytes(SIZE))
    monkeypatch.setattr(os, "O_DIRECT", 0)  # which not every file system has
    monkeypatch.setattr(uncached, "read_pages", fail)
    with (tmp_path / "copy").open("rb") as file:
        assert uncached.read_range(file.fileno(), 0, SIZE, direct=True) is None
