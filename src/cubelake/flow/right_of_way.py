"""Lets background work run at full speed only while nobody is waiting for an answer."""

import asyncio
import contextlib
from collections.abc import Iterator

LEAST_RATE = 25e6  # bytes a second that background work always gets
LONGEST_WAIT = 5.0


class RightOfWay:
    def __init__(self) -> None:
        self._users, self._free, self._turn = 0, asyncio.Event(), asyncio.Lock()
        self._free.set()

    @contextlib.contextmanager
    def taken(self) -> Iterator[None]:
        self._users += 1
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
