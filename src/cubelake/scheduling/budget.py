"""Bytes of memory that tasks wait for, in the order in which they ask."""

import asyncio


class Budget:
    def __init__(self, most_bytes: int) -> None:
        self.most_bytes, self.taken = most_bytes, 0
        self._freed, self._queue = asyncio.Event(), asyncio.Lock()

    @property
    def left(self) -> int:
        return self.most_bytes - self.taken

    async def take(self, size: int) -> None:
        async with self._queue:
            while size > self.left:
                self._freed.clear()
                await self._freed.wait()
        self.taken += size

    def free(self, size: int) -> None:
        self.taken -= size
        self._freed.set()
