"""An asyncio event loop that waits in virtual time, and connects over the simulated network."""

import asyncio
import contextlib
import contextvars
import functools
from collections.abc import Iterable
from typing import Any

from checks.simulation.machine.network import DISTANT_HOST, HOST, WINDOW, End, network
from checks.simulation.machine.scheduler import current, numbered_hash, world
from checks.simulation.machine.threads import ThreadPool

TURN_TIME = 2e-4  # the mean that a few busy turns of the loop take together


class Task(asyncio.Task[Any]):
    __hash__ = numbered_hash


class Future(asyncio.Future[Any]):
    __hash__ = numbered_hash


class Loop(asyncio.BaseEventLoop):
    def __init__(self) -> None:
        super().__init__()
        self._selector = self
        self._thread = current()
        self._context = contextvars.copy_context()
        self._default_executor = ThreadPool()
        self.set_task_factory(lambda loop, work, **options: Task(work, loop=loop, **options))

    def time(self) -> float:
        return world.now

    def create_future(self) -> asyncio.Future[Any]:
        return Future(loop=self)

    def call_soon_threadsafe(self, callback: Any, *arguments: Any, context: Any = None) -> Any:  # type: ignore[override]
        """The caller may be another process, whose context holds another runtime."""
        return super().call_soon_threadsafe(
            callback, *arguments, context=self._context if context is None else context
        )

    def set_default_executor(self, executor: Any) -> None:
        self._default_executor = executor

    async def shutdown_default_executor(self, *_: object) -> None:
        """Its threads end with the process."""

    def select(self, timeout: float | None) -> list[None]:
        if timeout != 0:
            self._thread.wait(timeout)
        elif world.dice.random() < 0.1:
            self._thread.sleep(world.jitter(TURN_TIME))
        return []

    def _process_events(self, events: list[None]) -> None:
        pass

    def _write_to_self(self) -> None:
        self._thread.wake()

    def add_signal_handler(self, number: int, handler: Any, *arguments: Any) -> None:  # type: ignore[override]
        notify = functools.partial(self.call_soon_threadsafe, handler, *arguments)
        self._thread.process.signal_handlers[number] = notify

    async def create_connection(self, protocol: Any, host: str, port: int, **_: Any) -> Any:  # type: ignore[override]
        end, changed = End(self._thread.process, port), asyncio.Event()
        end.on_change = lambda: self.is_closed() or self.call_soon_threadsafe(changed.set)
        try:
            await changed.wait()
            if not end.connected:
                raise ConnectionRefusedError(f"nothing listens at port {port}")
        except BaseException:
            end.close()
            raise
        transport = Transport(self, end, protocol())
        return transport, transport.get_protocol()

    async def create_server(self, protocol: Any, host: str, port: int, **_: Any) -> Any:  # type: ignore[override]
        def accept(end: End) -> None:
            self.call_soon_threadsafe(lambda: Transport(self, end, protocol()))

        network.listen(port, accept)
        return Listener(port)


class Listener:
    sockets = ()

    def __init__(self, port: int) -> None:
        self.close = functools.partial(network.unlisten, port)


class Options:
    """The socket under a transport, whose options change nothing here."""

    family = 0

    def setsockopt(self, *_: object) -> None:
        pass

    def fileno(self) -> int:
        return -1


class Transport(asyncio.Transport):
    def __init__(self, loop: Loop, end: End, protocol: Any) -> None:
        address = HOST, end.port
        peer = (DISTANT_HOST, end.port) if end.crosses_sites else address
        super().__init__({"peername": peer, "sockname": address, "socket": Options()})
        self._loop, self._end, self._protocol = loop, end, protocol
        self._high_water = 64 << 10
        self._reading = True
        self._writing_paused = self._closing = self._look_due = self._told_of_end = False
        end.on_change = self._look_soon
        protocol.connection_made(self)
        self._look_soon()

    def write(self, data: Any) -> None:
        self.writelines([data])

    def writelines(self, parts: Iterable[Any]) -> None:
        if not self._closing:
            self._end.send(b"".join(parts))
            if not self._writing_paused and self.get_write_buffer_size() > self._high_water:
                self._writing_paused = True
                self._protocol.pause_writing()

    def get_write_buffer_size(self) -> int:
        return max(0, self._end.unread - WINDOW)

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._high_water = self._high_water if high is None else high

    def get_protocol(self) -> Any:
        return self._protocol

    def set_protocol(self, protocol: Any) -> None:
        self._protocol = protocol

    def is_reading(self) -> bool:
        return self._reading

    def pause_reading(self) -> None:
        self._reading = False

    def resume_reading(self) -> None:
        self._reading = True
        self._look_soon()

    def is_closing(self) -> bool:
        return self._closing

    def close(self) -> None:
        self._lose(None, reset=False)

    def abort(self) -> None:
        self._lose(None, reset=True)

    def _lose(self, error: Exception | None, *, reset: bool) -> None:
        if not self._closing:
            self._closing = True
            self._end.close(reset=reset)
            with contextlib.suppress(RuntimeError):  # the loop is closed
                self._loop.call_soon_threadsafe(self._protocol.connection_lost, error)

    def _look_soon(self) -> None:
        if not self._look_due and not self._loop.is_closed():
            self._look_due = True
            self._loop.call_soon_threadsafe(self._look)

    def _look(self) -> None:
        self._look_due, end = False, self._end
        if self._writing_paused and not self._closing and not self.get_write_buffer_size():
            self._writing_paused = False
            self._protocol.resume_writing()
        while end.inbox and self._reading and not self._closing:
            self._deliver()
        if end.error and (self._writing_paused or not end.inbox):
            self._lose(end.error("the connection is gone"), reset=True)
        elif end.at_end and self._reading and not self._closing and not self._told_of_end:
            self._told_of_end = True
            if not self._protocol.eof_received():
                self.close()

    def _deliver(self) -> None:
        if isinstance(self._protocol, asyncio.BufferedProtocol):
            room = memoryview(self._protocol.get_buffer(-1))
            data = self._end.receive(len(room))
            room[: len(data)] = data
            self._protocol.buffer_updated(len(data))
        else:
            self._protocol.data_received(self._end.receive(WINDOW))
