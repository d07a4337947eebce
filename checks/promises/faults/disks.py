"""Harm done to a process's folder."""

import contextlib
import os
import random
import shutil
import subprocess
from enum import IntEnum
from itertools import pairwise
from pathlib import Path

import numpy as np

ROOMY = 4 << 30
PAGE = 4096


class DiskState(IntEnum):
    SOUND = 0
    HUNG = 1
    HUNG_READS = 2
    FAILING = 3


def wipe(folder: Path) -> None:
    for path in folder.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)


def copy(source: Path, target: Path) -> None:
    target.mkdir(parents=True, exist_ok=True)
    wipe(target)
    shutil.copytree(source, target, copy_function=_copy_sparsely, dirs_exist_ok=True)


def write_back(source: Path, target: Path) -> None:
    """Makes `target` equal to `source` in place. Files keep their inodes, and unchanged ones their
    change times too.
    """
    target.mkdir(exist_ok=True)
    for path in target.iterdir():
        if not (source / path.name).exists():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    for old in source.iterdir():
        path = target / old.name
        if old.is_dir():
            write_back(old, path)
        elif not path.exists() or path.read_bytes() != old.read_bytes():
            _copy_sparsely(str(old), str(path))


def _copy_sparsely(source: str, target: str) -> None:
    with open(source, "rb") as old, open(target, "wb") as new:
        while page := old.read(PAGE):
            new.write(page) if page != bytes(len(page)) else new.seek(len(page), os.SEEK_CUR)
        new.truncate()
        stat = os.fstat(old.fileno())  # and not by name, which a running owner may have removed
        os.fchmod(new.fileno(), stat.st_mode)
        os.utime(new.fileno(), ns=(stat.st_atime_ns, stat.st_mtime_ns))


def rotate(folders: list[Path], spare: Path) -> None:
    """Each folder gets the contents of the next. They may be mount points, so they stay."""
    for target, source in pairwise([spare, *folders, spare]):
        if source.exists():
            copy(source, target)
        elif target.exists():
            shutil.rmtree(target)


def flip_bytes(folder: Path, dice: random.Random, count: int) -> None:
    """One bit in each of `count` bytes, never among the zeros with which files are padded."""
    _flip_in(sorted(path for path in folder.rglob("*") if path.is_file()), dice, count)


def _flip_in(paths: list[Path], dice: random.Random, count: int) -> None:
    for path in dice.choices(paths, k=count) if paths else []:
        try:
            with path.open("r+b", buffering=0) as file:
                content = np.frombuffer(file.read(), np.uint8)
                if len(written := np.flatnonzero(content)):
                    at = int(written[dice.randrange(len(written))])
                    file.seek(at)
                    file.write(bytes([content[at] ^ 1 << dice.randrange(8)]))
        except FileNotFoundError:  # its owner is running
            continue


def spoil(paths: list[Path], dice: random.Random) -> None:
    """Delete some files and cut some short, then flip about two bits in each that is left."""
    for path in paths:
        with contextlib.suppress(FileNotFoundError):  # its owner is running
            if (fate := dice.random()) < 0.2:
                path.unlink()
            elif fate < 0.4:
                os.truncate(path, int(path.stat().st_size * dice.random()))
    _flip_in(paths, dice, 2 * len(paths))


def mount(folder: Path) -> None:
    """A file system of its own, which can be made full. Needs a mount namespace."""
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={ROOMY}", "disk", folder], check=True)


def leave_room(folder: Path, room: int) -> None:
    """Shrink the file system to what is in use, and `room` bytes more."""
    # The kernel refuses a size below the use, which may have grown since it was measured.
    for _ in range(100):
        size = max(4096, shutil.disk_usage(folder).used + room)
        remount = ["mount", "-o", f"remount,size={size}", str(folder)]
        if (done := subprocess.run(remount, capture_output=True)).returncode == 0:
            break
    done.check_returncode()
