"""Shares the turns of the event loop among connections that read and send in slices."""

import asyncio
from collections import deque
from collections.abc import Callable

SLICE_BYTES = 256 << 10
SLICES_A_TURN = 2
SLICES_IN_A_ROW = 16  # about a batch


class SharedSlices:
    """For long answers. Else their dozens of connections would make each turn last milliseconds.

    A point needs a dozen turns, and a small basin about a hundred. A connection keeps its place
    for a whole batch, since only whole ones can be sent on.
    """

    def __init__(self) -> None:
        self._waiting: deque[tuple[Callable[[], None], int]] = deque()  # with the slices it has had
        self._served: deque[tuple[Callable[[], None], int]] = deque(maxlen=SLICES_A_TURN)

    def call_in_turn(self, go_on: Callable[[], None]) -> None:
        if not self._waiting:
            asyncio.get_running_loop().call_soon(self._take_turn)
        if 0 < (had := dict(self._served).get(go_on, 0)) < SLICES_IN_A_ROW:
            self._waiting.appendleft((go_on, had))
        else:
            self._waiting.append((go_on, 0))

    def _take_turn(self) -> None:
        due = [self._waiting.popleft() for _ in range(min(SLICES_A_TURN, len(self._waiting)))]
        if self._waiting:
            asyncio.get_running_loop().call_soon(self._take_turn)
        for go_on, had in due:
            self._served.append((go_on, had + 1))
            go_on()


class Senders:
    """Connections with more to send. Each sends a slice a turn, or sooner for a slice that is read.

    Else a gateway would draw an answer in over a dozen connections, while its client waits.
    """

    def __init__(self) -> None:
        self._due: dict[Callable[[], None], asyncio.Handle] = {}  # the longest waiting first
        self._read = 0  # bytes

    def call_soon(self, send: Callable[[], None]) -> None:
        self._due[send] = asyncio.get_running_loop().call_soon(self._call, send)

    def note_read(self, size: int) -> None:
        slices, self._read = divmod(self._read + size, SLICE_BYTES)
        if slices and (send := next(iter(self._due), None)):
            self._due[send].cancel()
            self._call(send)

    def _call(self, send: Callable[[], None]) -> None:
        del self._due[send]
        send()
