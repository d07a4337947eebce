"""What a simulated power cut may and may not take."""

import os

import pytest

from checks.simulation.machine.disks import SECTOR, Disk, File
from checks.simulation.machine.scheduler import Process, Thread, current, world


def sync(disk, path):
    fd = os.open(path, os.O_RDONLY)
    world.run(Thread(Process("node"), lambda: disk.sync(fd)))
    os.close(fd)


@pytest.fixture
def outcomes(tmp_path):
    """What the folder holds after each of many power cuts, by path."""

    def cut_after(prepare):
        found = []
        for seed in range(60):
            world.dice.seed(seed)
            (folder := tmp_path / str(seed)).mkdir()
            prepare(disk := Disk(folder), folder)
            disk.cut_power()
            files = (path for path in folder.rglob("*") if path.is_file())
            found.append({str(path.relative_to(folder)): path.read_bytes() for path in files})
        return found

    return cut_after


def test_synced_bytes_stay_and_later_ones_are_kept_dropped_or_torn(outcomes):
    old, new = b"o" * SECTOR, b"n" * 8 * SECTOR

    def append(disk, folder):
        (folder / "file").write_bytes(old)
        sync(disk, folder / "file")
        sync(disk, folder)
        (folder / "file").write_bytes(old + new)

    contents = {found["file"] for found in outcomes(append)}
    assert all(content.startswith(old) for content in contents)
    assert {old, old + new} < contents
    assert any(b"\0n" in content for content in contents)


def test_a_slow_sync_does_not_undo_a_later_one(outcomes):
    def append_side_by_side(disk, folder):
        def append():
            with (folder / "file").open("ab", 0) as file:
                file.write(b"x" * SECTOR)
                disk.sync(file.fileno())

        def both():
            Thread(process, append)
            append()
            current().sleep(1)

        world.run(Thread(process := Process("node"), both))
        sync(disk, folder)

    assert {found["file"] for found in outcomes(append_side_by_side)} == {b"x" * 2 * SECTOR}


def test_a_synced_file_may_vanish_if_its_folder_was_not_synced(outcomes):
    def create(disk, folder):
        (folder / "file").write_bytes(b"synced")
        sync(disk, folder / "file")

    assert {tuple(found.values()) for found in outcomes(create)} == {(), (b"synced",)}


def test_a_move_is_undone_whole_or_not_at_all(outcomes):
    def move(disk, folder):
        (folder / "aside").mkdir()
        (folder / "file").write_bytes(b"synced")
        disk.settle()
        (folder / "file").rename(folder / "aside" / "file")

    assert {tuple(found) for found in outcomes(move)} == {("file",), ("aside/file",)}


def test_a_killed_process_gives_back_its_descriptors(tmp_path):
    node, other, files = Process("node"), Process("other"), []
    for process in (node, other):
        world.run(Thread(process, lambda: files.append(File(tmp_path / "file", "a"))))
    node.kill()
    assert [file.closed for file in files] == [True, False]
    other.kill()
