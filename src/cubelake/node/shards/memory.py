"""The memory in which a node's disks build stripes. See journal/sealing-in-memory.md."""

import asyncio
import contextlib
import mmap
from collections.abc import AsyncIterator

from cubelake.scheduling.budget import Budget

BUFFER_BYTES = 384 << 20  # that a job uses besides its lease, to read, code and send
MOST_JOBS = 8
KEPT_FOR = 600.0  # seconds. Fresh pages can cost a fifth as much as all the rest of sealing.


class SealingMemory:
    """What jobs hold, and what is kept for later ones, stay within one budget together."""

    def __init__(self, most_bytes: int) -> None:
        self._budget, self._least = Budget(most_bytes), most_bytes // MOST_JOBS
        self.largest_lease = most_bytes - BUFFER_BYTES
        self._idle: dict[mmap.mmap, asyncio.TimerHandle] = {}  # the oldest first

    @contextlib.asynccontextmanager
    async def lease(self, wanted: int) -> AsyncIterator[memoryview]:
        """Waits for so many bytes, or for the largest lease. They hold anything at first.

        A job that fails may leave a thread behind in a hung disk. So its pages go back to the
        system at once, and no other job ever gets their addresses.
        """
        size = min(wanted, self.largest_lease)
        await self._budget.take(charge := max(size + BUFFER_BYTES, self._least))
        try:
            pages = self._take(size, min(2 * size, charge + self._budget.left - BUFFER_BYTES))
            self._budget.taken += (extra := max(0, len(pages) + BUFFER_BYTES - charge))
            charge += extra
            while sum(map(len, self._idle)) > self._budget.left:
                self._forget(next(iter(self._idle)))
            try:
                yield memoryview(pages)[:size]
            except BaseException:
                pages.madvise(mmap.MADV_DONTNEED)
                raise
            self._idle[pages] = asyncio.get_running_loop().call_later(KEPT_FOR, self._forget, pages)
        finally:
            self._budget.free(charge)

    def _take(self, least: int, most: int) -> mmap.mmap:
        """New ones have some to spare, since a lane's next volume may be a little larger."""
        if fitting := [pages for pages in self._idle if least <= len(pages) <= most]:
            self._forget(pages := min(fitting, key=len))
            return pages
        pages = mmap.mmap(-1, min(least + least // 16, most), mmap.MAP_PRIVATE)
        with contextlib.suppress(AttributeError, OSError):
            pages.madvise(mmap.MADV_HUGEPAGE)
        return pages

    def _forget(self, pages: mmap.mmap) -> None:
        self._idle.pop(pages).cancel()
