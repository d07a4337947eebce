"""The event loop's own part in reading, which all of a node's disks share.

It gives a disk a small call's reads, and goes on with other work until the system rings for them.
So the disks of a request read at the same time, and none can stop the loop.
See journal/a-loop-that-never-waits.md.
"""

import asyncio
import contextlib
import os
from collections.abc import Callable
from functools import cached_property
from typing import Protocol


class Begun(Protocol):
    def is_read(self) -> bool: ...


class ReadingLoop:
    def __init__(self) -> None:
        self.rested = 0.0  # from when it cuts a batch again. Those get half of its time.
        self._awaited: dict[asyncio.Future[None], tuple[Begun, Callable[[], None]]] = {}

    @cached_property
    def bell(self) -> int:
        """The descriptor that the system writes to after each read, or 0 if it has no such kind."""
        if not hasattr(os, "eventfd"):
            return 0
        bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        asyncio.get_running_loop().add_reader(bell, self._hear)
        return bell

    def when_read(self, cut: Begun, then: Callable[[], None]) -> asyncio.Future[None]:
        """`then` is called at that time too, even if this has been cancelled."""
        self._awaited[read := asyncio.get_running_loop().create_future()] = cut, then
        return read

    def _hear(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self.bell)
        for read in [read for read, (cut, _) in self._awaited.items() if cut.is_read()]:
            self._awaited.pop(read)[1]()
            if not read.cancelled():
                read.set_result(None)
