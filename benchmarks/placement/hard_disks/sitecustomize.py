"""With this folder in PYTHONPATH, each disk of a node takes as long as a hard disk would.

It makes 150 seeks or moves 200 MB in a second, one turn after another. The file that HARD_DISKS
names holds the share of its time that other work takes, as transfers of 4 MB which arrive at random
and give way to nothing. While there is no such file, the disk only claims to be so slow.

Each disk notes what it has spent its time on, in a file beside the first.
"""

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


if "HARD_DISKS" in os.environ and "serve" in sys.orig_argv:
    slow_down(Path(os.environ["HARD_DISKS"]))
