"""Blocking sockets on the simulated network, for the client."""

import socket
from collections.abc import Callable
from io import BufferedReader
from typing import Any, Self

from checks.simulation.machine.network import WINDOW, End
from checks.simulation.machine.scheduler import Thread, current, wait_until, wake


class Socket:
    def __init__(self, address: tuple[str, int], timeout: Any = None, *_: object) -> None:
        """As `socket.create_connection`."""
        self._timeout = timeout if isinstance(timeout, int | float) else None
        self._end = end = End(current().process, address[1])
        self._waiters: list[Thread] = []
        self._holders = 1  # this object, its duplicates and its files
        end.on_change = lambda waiters=self._waiters: wake(waiters)  # type: ignore[misc]
        try:
            self._wait_for(lambda: end.connected)
        except OSError:
            end.close()
            raise

    def send(self, data: Any) -> int:
        self._wait_for(lambda: self._end.unread < WINDOW and not self._end.error)
        part = bytes(memoryview(data).cast("B")[:WINDOW])
        self._end.send(part)
        return len(part)

    def sendall(self, data: Any) -> None:
        rest = memoryview(data).cast("B")
        while rest:
            rest = rest[self.send(rest) :]

    def recv_into(self, buffer: Any) -> int:
        end, room = self._end, memoryview(buffer).cast("B")
        self._wait_for(lambda: end.inbox or (end.at_end and not end.error))
        data = end.receive(len(room)) if end.inbox else b""
        room[: len(data)] = data
        return len(data)

    def is_readable(self) -> bool:
        return bool(self._end.inbox or self._end.at_end or self._end.closed)

    def makefile(self, mode: str) -> BufferedReader:
        return BufferedReader(socket.SocketIO(self.dup(), mode))  # type: ignore[arg-type]

    def dup(self) -> Self:
        self._holders += 1
        return self

    def shutdown(self, how: int) -> None:
        self._end.close(reset=True)
        wake(self._waiters)

    def close(self) -> None:
        self._holders -= 1
        if not self._holders:
            self._end.close()

    _decref_socketios = close  # what a closed file calls

    def settimeout(self, timeout: float | None) -> None:
        self._timeout = timeout

    def setsockopt(self, *_: object) -> None:
        pass

    def __del__(self) -> None:
        self._end.close()

    def _wait_for(self, ready: Callable[[], object]) -> None:
        end = self._end
        if not wait_until(lambda: ready() or end.error or end.closed, self._waiters, self._timeout):
            raise BlockingIOError() if self._timeout == 0 else TimeoutError("timed out")
        if end.closed or not ready():
            raise (end.error or BrokenPipeError)("the connection is gone")


class Poll:
    """As `select.poll`, for a look that does not wait."""

    def register(self, sock: Socket, events: int) -> None:
        self._socket, self._events = sock, events

    def poll(self, timeout: float) -> list[tuple[int, int]]:
        assert not timeout
        return [(0, self._events)] if self._socket.is_readable() else []
