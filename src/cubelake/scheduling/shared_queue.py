"""A fair queue whose turns both threads and an event loop wait for."""

import asyncio
from functools import partial
from types import SimpleNamespace

from cubelake.runtime import runtime
from cubelake.scheduling.fair_queue import FairQueue, Turn


class SharedQueue:
    def __init__(self, turns: int, each: int) -> None:
        self.queue, self.lock = FairQueue(turns, each), runtime().lock()


class SharedTurn:
    """Use it with `with` on a thread, and with `async with` on the loop. Any thread may end it."""

    def __init__(self, shared: SharedQueue, subject: str) -> None:
        self._lock = shared.lock
        with self._lock:
            self._turn: Turn = shared.queue.turn(subject)

    def end(self) -> None:
        with self._lock:
            self._turn.end()

    def __enter__(self) -> bool:
        """Returns whether it had to wait."""
        if self._turn.started:
            return False
        return self._must_wait(called := runtime().event()) and called.wait()

    def __exit__(self, *_: object) -> None:
        self.end()

    async def __aenter__(self) -> None:
        called, loop = asyncio.Event(), asyncio.get_running_loop()
        try:
            if self._must_wait(SimpleNamespace(set=partial(loop.call_soon_threadsafe, called.set))):
                await called.wait()
        except BaseException:
            self.end()
            raise

    async def __aexit__(self, *_: object) -> None:
        self.end()

    def _must_wait(self, called: object) -> bool:
        with self._lock:
            self._turn.called = called
            return not self._turn.started
