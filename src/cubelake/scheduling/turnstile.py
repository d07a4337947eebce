"""Lets a crowd onto the event loop one at a time, so that others never wait for all of it."""

import asyncio

from cubelake.scheduling.fair_queue import FairQueue

LONGEST_REST = 1.0  # A longer turn is likely one in which the process was paused.
SHORT_TURN = 0.005  # Others lose little by waiting for one, so it needs no rest.


class Turnstile:
    def __init__(self) -> None:
        self._line = FairQueue(1)

    async def enter(self, subject: str = "") -> None:
        """The next waits until the caller has yielded, and after a long turn as long again."""
        turn, loop = self._line.turn(subject), asyncio.get_running_loop()
        try:
            await turn.wait()
        finally:
            if turn.started:
                due = loop.time() + SHORT_TURN
                loop.call_soon(
                    lambda: loop.call_later(max(0, min(loop.time() - due, LONGEST_REST)), turn.end)
                )
            else:
                turn.end()
