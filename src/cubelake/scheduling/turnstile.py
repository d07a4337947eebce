"""Lets a crowd onto the event loop one at a time, so that it takes at most half of it."""

import asyncio

from cubelake.scheduling.fair_queue import FairQueue

LONGEST_REST = 1.0  # A longer turn is likely one in which the process was paused.


class Turnstile:
    def __init__(self) -> None:
        self._line = FairQueue(1)

    async def enter(self, subject: str = "") -> None:
        """The next waits until the caller has yielded, and then for as long again."""
        turn, loop = self._line.turn(subject), asyncio.get_running_loop()
        try:
            await turn.wait()
        finally:
            if turn.started:
                began = loop.time()
                loop.call_soon(
                    lambda: loop.call_later(min(loop.time() - began, LONGEST_REST), turn.end)
                )
            else:
                turn.end()
