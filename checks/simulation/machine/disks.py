"""Disks that take time, hang, fill up, and forget what was not synced.

The files are real. Each sync notes what the file or folder then held. A power cut keeps or drops
each sector and each name that has changed since, at random. SQLite syncs its files by itself, so
they keep all that they held.
"""

import errno
import io
import itertools
import os
import shutil
import stat
import weakref
from collections import defaultdict
from pathlib import Path
from typing import Any

from checks.simulation.machine.scheduler import Process, Thread, current, wait_until, wake, world

SYNC_TIME = 1e-3  # the mean
SECTOR = 512
SIZE = 1 << 40
SYNCED_BY_SQLITE = ("*.sqlite", "*.sqlite-*")


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.room = SIZE  # bytes that may still be written
        self.failing = False
        # By folder, those of a node's several disks that have been made to hang, fail or fill up.
        self.parts: dict[Path, Disk] = {}
        self._hung = False
        self._waiters: list[Thread] = []
        self._contents: dict[int, bytes] = {}  # as last synced, by inode
        self._names: dict[int, dict[str, tuple[int, bool]]] = {}  # inode, and if it is a folder
        self._sync_numbers = itertools.count()
        self._latest_syncs: dict[int, int] = {}  # by inode

    def under(self, file: object) -> list["Disk"]:
        """Itself, and the part in which that path or descriptor lies."""
        if not self.parts:
            return [self]
        path = Path(
            os.path.realpath(f"/proc/self/fd/{file}" if isinstance(file, int) else str(file))
        )
        return [self, *(part for part in self.parts.values() if path.is_relative_to(part.folder))]

    def hang(self, hung: bool) -> None:
        self._hung = hung
        wake(self._waiters)

    def wait_if_hung(self) -> None:
        if self._hung:
            wait_until(lambda: not self._hung, self._waiters, None)

    def touch(self) -> None:
        self.wait_if_hung()
        if self.failing:
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    def take_room(self, size: int) -> None:
        self.touch()
        if size > self.room:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        self.room -= size

    def sync(self, fd: int) -> None:
        """It covers what was written before the call, and only once it returns."""
        path, status = Path(f"/proc/self/fd/{fd}"), os.fstat(fd)
        held = _listing(path) if stat.S_ISDIR(status.st_mode) else path.read_bytes()
        inode, number = status.st_ino, next(self._sync_numbers)
        self.touch()
        if not isinstance(held, dict):
            self.take_room(min(1, len(held)) * (held != self._contents.get(inode)))
        current().sleep(world.jitter(SYNC_TIME))
        if number < self._latest_syncs.get(inode, 0):  # One that began later has overtaken it.
            return
        self._latest_syncs[inode] = number
        if isinstance(held, dict):
            self._names[inode] = held
        else:
            self._contents[inode] = held

    def settle(self) -> None:
        """All that it holds now is safe, as after a clean shutdown or an operator's copy."""
        self._contents.clear()
        self._names.clear()
        self.settle_part(self.folder)

    def settle_part(self, folder: Path) -> None:
        for path in [self.folder, folder, *folder.rglob("*")]:
            if path.is_dir():
                self._names[path.stat().st_ino] = _listing(path)
            else:
                self._contents[path.stat().st_ino] = path.read_bytes()

    def cut_power(self) -> None:
        # Decided by inode, so that a move between folders is undone whole or not at all.
        self._forget_in(self.folder, defaultdict(lambda: world.dice.random() < 0.5))
        self.settle()

    def _forget_in(self, folder: Path, undone: dict[int, bool]) -> None:
        synced, present = self._names.get(folder.stat().st_ino, {}), _listing(folder)
        for name in sorted(synced | present):
            path = folder / name
            if any(map(path.match, SYNCED_BY_SQLITE)):
                continue
            if synced.get(name) != present.get(name) and undone[(synced | present)[name][0]]:
                _remove(path)
                if name in synced:
                    self._bring_back(path, *synced[name])
            elif path.is_dir():
                self._forget_in(path, undone)
            elif name in present:
                self._tear(path)

    def _bring_back(self, path: Path, inode: int, is_folder: bool) -> None:
        if is_folder:
            path.mkdir()
            for name, entry in self._names.get(inode, {}).items():
                self._bring_back(path / name, *entry)
        else:
            _write_sparsely(path, self._contents.get(inode, b""))

    def _tear(self, path: Path) -> None:
        old, new = self._contents.get(path.stat().st_ino, b""), path.read_bytes()
        if old != new:
            dice = world.dice
            size = dice.choice([len(old), len(new), dice.randint(*sorted((len(old), len(new))))])
            old, new, kept = old.ljust(size, b"\0"), new.ljust(size, b"\0"), dice.random()
            sectors = (
                (new if dice.random() < kept else old)[at : at + SECTOR]
                for at in range(0, size, SECTOR)
            )
            _write_sparsely(path, b"".join(sectors)[:size])


def _listing(folder: Path) -> dict[str, tuple[int, bool]]:
    return {entry.name: (entry.inode(), entry.is_dir()) for entry in os.scandir(folder)}


def _remove(path: Path) -> None:
    shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)


def _write_sparsely(path: Path, content: bytes, page: int = 4096) -> None:
    with path.open("wb") as file:
        file.truncate(len(content))
        for at in range(0, len(content), page):
            if content[at : at + page].strip(b"\0"):
                file.seek(at)
                file.write(content[at : at + page])


mounted: dict[Process, Disk] = {}


def under(file: object) -> list[Disk]:
    """For the running process. Clients have no disk that can fail."""
    disk = mounted.get(world.thread.process) if world.thread else None
    return disk.under(file) if disk else []


class File(io.FileIO):
    """It is closed when its process dies, whose objects are never collected."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        if world.thread:
            process = world.thread.process
            _open_files[process].add(self)
            process.at_death["files"] = lambda _: _close_files_of(process)


_open_files: defaultdict[Process, weakref.WeakSet[File]] = defaultdict(weakref.WeakSet)


def _close_files_of(process: Process) -> None:
    for file in list(_open_files.pop(process)):
        file.close()
