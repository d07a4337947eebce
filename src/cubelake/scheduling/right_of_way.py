"""Lets background work run at full speed only while nobody is waiting for an answer."""

import asyncio
import contextlib
import math
from collections.abc import Iterator

from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import BYTES_A_READ, SLOW_READ, disk_user

LEAST_RATE = 25e6  # bytes a second that background work always gets
LONGEST_WAIT = 5.0
REPAIR_SHARE = 1 / 4  # of the time of a hard disk that is in use. See journal/shard-placement.md.
IN_USE_FOR = 10.0  # seconds after a user's read


def seek_seconds() -> float:
    """What a read takes the present task's disk, or 0 unless that is a hard disk."""
    seconds = user.queue.seconds_a_read if (user := disk_user.get()) else 0.0
    return seconds if seconds > SLOW_READ else 0.0


class RightOfWay:
    def __init__(self) -> None:
        self._users, self._free, self._turn = 0, asyncio.Event(), asyncio.Lock()
        self._free.set()
        self._used_at, self._repairs_turn = -math.inf, asyncio.Lock()
        self._next_repair = -math.inf

    @contextlib.contextmanager
    def taken(self) -> Iterator[None]:
        self._users += 1
        self._used_at = runtime().monotonic()
        self._free.clear()
        try:
            yield
        finally:
            self._users -= 1
            if not self._users:
                self._free.set()

    async def give_way(self, size: int, haste: int = 1) -> None:
        """Returns when work on so many bytes may begin. It gets `haste` times the least rate."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_WAIT), self._turn:
                async with asyncio.timeout(size / (haste * LEAST_RATE)):
                    await self._free.wait()

    async def pace_repair(self, size: int) -> None:
        """Spaces out repair's transfers, which would else keep all of a site's disks busy."""
        if not (seek := seek_seconds()) or runtime().monotonic() > self._used_at + IN_USE_FOR:
            return
        seconds = seek * (2 + size / BYTES_A_READ)  # Their checksums take a seek of their own.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_WAIT / 2), self._repairs_turn:
                await asyncio.sleep(max(0, self._next_repair - runtime().monotonic()))
                self._next_repair = runtime().monotonic() + seconds / REPAIR_SHARE
