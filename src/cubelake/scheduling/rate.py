"""Holds background work to so many bytes a second."""

import asyncio

from cubelake.runtime import runtime


class Rate:
    """Shared by any number of tasks. The time that the work itself takes counts as waiting."""

    def __init__(self, bytes_a_second: float) -> None:
        self._bytes_a_second, self._busy_until = bytes_a_second, 0.0

    async def wait_for(self, size: int) -> None:
        """Returns when work on so many bytes may begin."""
        start = max(now := runtime().monotonic(), self._busy_until)
        self._busy_until = start + size / self._bytes_a_second
        await asyncio.sleep(start - now)
