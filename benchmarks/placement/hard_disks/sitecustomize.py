"""With this folder in PYTHONPATH, each disk of a node takes as long as a hard disk would.

It makes 150 seeks or moves 200 MB in a second, one turn after another. The file that HARD_DISKS
names holds the share of its time that other work takes, as transfers of 4 MB which arrive at random
and give way to nothing. While there is no such file, the disk only claims to be so slow.

With HARD_DISKS_SCALE, each byte of ingest and upkeep counts so many times, in transfers of 4 MiB.
Their reads then never find the page cache, and their writes and syncs take time too.
Each disk notes what it has spent its time on, in a file beside the first.
"""

import fcntl
import json
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

SEEK = 1 / 150
TRANSFER = SEEK + 4e6 / 200e6
TABLE_BYTES = 8192  # Shorter writes are of tables and the log, which do not grow with the fields.


def slow_down(control: Path) -> None:
    from cubelake.scheduling import disk_queue

    class HardDisk(disk_queue.DiskQueue):
        seconds_a_read = SEEK

        def __init__(self, *arguments: Any) -> None:
            super().__init__(*arguments)
            self._free_at = self._next_other = 0.0
            self._ends: dict[disk_queue.DiskTurn, float] = {}
            self._spent, self._noted = Counter[str](), 0.0

        def _begin(self, turn: disk_queue.DiskTurn, now: float) -> None:
            super()._begin(turn, now)
            if not control.exists():
                return
            share = float(control.read_text())
            self._next_other = max(self._next_other, now - 2)
            while share and self._next_other < now:
                self._free_at = max(self._free_at, self._next_other) + TRANSFER
                self._next_other += random.expovariate(share / TRANSFER)
            self._ends[turn] = self._free_at = max(self._free_at, now) + turn.work * SEEK
            is_asked = turn.user.name not in disk_queue.OWN_WORK
            self._spent["requests" if is_asked else turn.user.name.strip()] += turn.work * SEEK
            if now > self._noted + 1:
                self._noted, name = now, f"{control}.{os.getpid()}-{id(self)}"
                Path(name).write_text(json.dumps(self._spent))
                os.replace(name, f"{name}.json")

        def leave(self, turn: disk_queue.DiskTurn) -> None:
            time.sleep(max(0, self._ends.pop(turn, 0) - time.monotonic()))
            super().leave(turn)

    vars(disk_queue)["DiskQueue"] = HardDisk


def enlarge(control: Path, scale: int) -> None:
    from cubelake.runtime import runtime
    from cubelake.scheduling import disk_queue

    queue, system, transfer = disk_queue.DiskQueue, type(runtime()), disk_queue.TRANSFER_BYTES
    enter, pwrite, read_cached = queue.enter, system.pwrite, system.read_cached
    owed = Counter[Any]()  # bytes, by user

    def is_enlarged(user: Any) -> bool:
        return user and user.name in disk_queue.OWN_WORK and control.exists()

    def move(user: Any, size: int) -> None:
        owed[user] += size
        while owed[user] >= transfer:
            owed[user] -= transfer
            with enter(user.queue, user, 1, transfer):
                pass

    def enlarged_enter(self: Any, user: Any, reads: int, size: int) -> Any:
        if not is_enlarged(user):
            return enter(self, user, reads, size)
        one = scale * size // reads
        move(user, max(0, one - transfer))
        return enter(self, user, 1, min(one, transfer))

    def enlarged_pwrite(self: Any, fd: int, data: Any, offset: int) -> int:
        size, user = pwrite(self, fd, data, offset), disk_queue.disk_user.get()
        has_had_turn = fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_DIRECT
        if size > TABLE_BYTES and is_enlarged(user) and not has_had_turn:
            move(user, scale * size)
        return size

    def never_cached(self: Any, *arguments: Any) -> int:
        return 0 if is_enlarged(disk_queue.disk_user.get()) else read_cached(self, *arguments)

    def sync() -> None:
        if (user := disk_queue.disk_user.get()) and control.exists():
            with enter(user.queue, user._replace(quick=True), 1, 0):
                pass

    queue.enter, system.pwrite, system.read_cached = enlarged_enter, enlarged_pwrite, never_cached
    vars(disk_queue)["pace_sync"] = sync


if "HARD_DISKS" in os.environ and "serve" in sys.orig_argv:
    slow_down(Path(os.environ["HARD_DISKS"]))
    if "HARD_DISKS_SCALE" in os.environ:
        enlarge(Path(os.environ["HARD_DISKS"]), int(os.environ["HARD_DISKS_SCALE"]))
