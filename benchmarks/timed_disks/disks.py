"""ext4 on loop devices that spindles.c times, and where those devices' time went."""

import contextlib
import os
import re
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

SEEK, SPEED, BLOCK = 1 / 150, 200e6, 4096
TIMES = [("came", "f8"), ("began", "f8"), ("ended", "f8")]
WHAT = [("offset", "u8"), ("size", "u4"), ("disk", "u2"), ("kind", "S1"), ("seek", "u1")]
OPERATION = np.dtype(TIMES + WHAT)  # a Record of spindles.c
TURN = np.dtype([("began", "f8"), ("disk", "i4"), ("reads", "i4"), ("size", "i8")])
# Of ballast, by number.
CAUSES = ("copies", "stripes: write", "stripes: read back", "stripes: read", "scrub", "other")
WRITES = (0, 1)
MAKE = (
    "mkfs.ext4 -q -N 65536 -m 0 -J size=64 -O sparse_super2,^resize_inode"
    " -E lazy_journal_init=1,num_backup_sb=0"
)
MOUNT = "mount -o discard,noinit_itable,noatime,no_prefetch_block_bitmaps"


def run(command: str, *more: object) -> str:
    words = [*command.split(), *map(str, more)]
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


class Disks:
    """The first `hard` are hard disks, and the next `flash` are flash."""

    def __init__(self, top: Path, hard: int, flash: int, *, plain_flash: bool = False) -> None:
        self._has_plain_flash = plain_flash
        self.top, self.hard, self.count = top, hard, hard + flash
        self._journal: list[tuple[int, int]] = []  # its first and last blocks

    def folder(self, number: int) -> Path:
        return self.top / f"disk-{number}"

    @contextlib.contextmanager
    def mounted(self) -> Iterator[None]:
        top, images = self.top, [self.top / f"images/{n}" for n in range(self.count)]
        for folder in (top / "images", top / "fuse", *map(self.folder, range(self.count))):
            folder.mkdir()
        run("truncate -s 256G", *images)
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(lambda image: run(MAKE, image), images))
        extents = run("debugfs -R", "stat <8>", images[0]).split("EXTENTS:")[1]
        self._journal = [(int(a), int(b)) for a, b in re.findall(r":(\d+)-(\d+)", extents)]
        run("gcc -O2 -pthread -o", top / "spindles", Path(__file__).with_name("spindles.c"))
        command = top / "spindles", top / "fuse", top / "images", self.count, self.hard, top / "log"
        with contextlib.ExitStack() as undo:
            server = undo.enter_context(subprocess.Popen(list(map(str, command))))
            undo.callback(server.kill)
            while not os.path.ismount(top / "fuse"):
                if server.poll() is not None:
                    raise RuntimeError("the disks cannot be mounted")
                time.sleep(0.05)
            undo.callback(run, "umount -l", top / "fuse")
            for number in range(self.count):
                is_timed = number < self.hard or not self._has_plain_flash
                below = ["--direct-io=on", top / f"fuse/{number}"] if is_timed else [images[number]]
                device = run("losetup -f --show", *below).strip()
                try:
                    run(MOUNT, device, self.folder(number))
                finally:
                    run("losetup -d", device)  # It goes with its mount.
                undo.callback(subprocess.run, ["umount", self.folder(number)])
            yield

    @contextlib.contextmanager
    def timed(self) -> Iterator[None]:
        with open(self.top / "fuse/ballast", "rb", buffering=0) as switch:
            (self.top / "enlarged").touch()
            os.pread(switch.fileno(), 1, 255 << 32 | 1)
            try:
                yield
            finally:
                (self.top / "enlarged").unlink()
                os.pread(switch.fileno(), 1, 255 << 32)

    def _logged(self, name: str, kind: np.dtype, start: float, end: float) -> np.ndarray:
        """What hard disks began between those two readings of the monotonic clock."""
        log = (self.top / name).read_bytes()
        rows = np.frombuffer(log, kind, len(log) // kind.itemsize)
        return rows[(rows["began"] >= start) & (rows["began"] < end) & (rows["disk"] < self.hard)]

    def bytes_written(self, start: float, end: float) -> int:
        """To hard disks, as ballast."""
        ops = self._logged("log", OPERATION, start, end)
        return int(ops["size"][(ops["kind"] == b"B") & np.isin(ops["offset"], WRITES)].sum())

    def seconds_spent(self, start: float, end: float) -> list[Counter[str]]:
        """By hard disk and cause. The device gives the totals, and nodes say what took a turn."""
        ops = self._logged("log", OPERATION, start, end)
        block, took = ops["offset"] // BLOCK, ops["ended"] - ops["began"]
        in_journal = np.any([(block >= a) & (block <= b) for a, b in self._journal], axis=0)
        is_write, is_ballast = ops["kind"] == b"W", ops["kind"] == b"B"
        kinds = {cause: is_ballast & (ops["offset"] == n) for n, cause in enumerate(CAUSES)}
        kinds["the file system's journal"] = is_write & in_journal
        kinds["small writes"] = is_write & ~in_journal
        kinds["reads beyond requests' turns"] = ops["kind"] == b"R"
        spent, turns = [], self._logged("turns", TURN, start, end)
        for disk in range(self.hard):
            own, asked = ops["disk"] == disk, turns[turns["disk"] == disk]
            seconds = Counter({cause: took[own & which].sum() for cause, which in kinds.items()})
            seconds["requests"] = asked["reads"].sum() * SEEK + asked["size"].sum() / SPEED
            seconds["reads beyond requests' turns"] -= seconds["requests"]
            spent.append(seconds)
        return spent
