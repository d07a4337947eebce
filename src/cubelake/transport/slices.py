"""Lets many connections together take only a few slices in each turn of the event loop."""

import asyncio
from collections import deque
from collections.abc import Callable

SLICES_A_TURN = 2


class SharedSlices:
    """For long answers. Else their dozens of connections would make each turn last milliseconds.

    A point needs a dozen turns, and a small basin about a hundred.
    """

    def __init__(self) -> None:
        self._waiting: deque[Callable[[], None]] = deque()

    def call_in_turn(self, go_on: Callable[[], None]) -> None:
        if not self._waiting:
            asyncio.get_running_loop().call_soon(self._take_turn)
        self._waiting.append(go_on)

    def _take_turn(self) -> None:
        due = [self._waiting.popleft() for _ in range(min(SLICES_A_TURN, len(self._waiting)))]
        if self._waiting:
            asyncio.get_running_loop().call_soon(self._take_turn)
        for go_on in due:
            go_on()
