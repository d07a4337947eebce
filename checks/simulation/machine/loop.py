"""An asyncio event loop that waits in virtual time, and connects over the simulated network."""

# mypy: disable-error-code="assignment, override"

import asyncio
import functools
from collections import deque
from collections.abc import Callable, Iterable
from contextvars import Context, copy_context
from heapq import heappop, heappush
from typing import Any

import msgspec

from checks.simulation.machine.network import DISTANT_HOST, HOST, WINDOW, End, network
from checks.simulation.machine.scheduler import current, numbered_hash, world
from checks.simulation.machine.threads import ThreadPool

TURN_TIME = 2e-4  # the mean that a few busy turns of the loop take together
RESOLUTION = 1e-9  # of timers


class Task(asyncio.Task[Any]):
    __hash__ = numbered_hash


class Future(asyncio.Future[Any]):
    __hash__ = numbered_hash


class Handle(msgspec.Struct):
    """A callback that is due, or a timer."""

    callback: Callable[..., object] | None
    arguments: tuple[Any, ...]
    context: Context
    due: float = 0.0

    def cancel(self) -> None:
        self.callback, self.arguments = None, ()

    def cancelled(self) -> bool:
        return self.callback is None

    def when(self) -> float:
        return self.due


class Loop(asyncio.BaseEventLoop):
    """Runs callbacks in asyncio's order, without its checks, which cost more than most of them."""

    _ready: deque[Handle]
    _stopping: bool
    get_debug = bool  # False, without a call in Python

    def __init__(self) -> None:
        super().__init__()
        self._thread = current()
        self._context = copy_context()
        self._default_executor = ThreadPool()
        self._timers: list[tuple[float, int, Handle]] = []

    def time(self) -> float:
        return world.now

    def create_future(self) -> asyncio.Future[Any]:
        return Future(loop=self)

    def create_task(self, work: Any, **options: Any) -> Any:
        return Task(work, loop=self, **options)

    def call_soon(self, callback: Any, *arguments: Any, context: Any = None) -> Any:
        handle = Handle(callback, arguments, copy_context() if context is None else context)
        self._ready.append(handle)
        return handle

    def call_soon_threadsafe(self, callback: Any, *arguments: Any, context: Any = None) -> Any:
        """The caller may be another process, whose context holds another runtime."""
        handle = Handle(callback, arguments, self._context if context is None else context)
        self._ready.append(handle)
        self._thread.wake()
        return handle

    def call_later(self, delay: float, callback: Any, *arguments: Any, context: Any = None) -> Any:
        return self.call_at(world.now + delay, callback, *arguments, context=context)

    def call_at(self, when: float, callback: Any, *arguments: Any, context: Any = None) -> Any:
        handle = Handle(callback, arguments, copy_context() if context is None else context, when)
        heappush(self._timers, (when, next(world.numbers), handle))
        return handle

    def _run_once(self) -> None:
        """Every turn until it is stopped."""
        ready, timers, thread, draw = self._ready, self._timers, self._thread, world.dice.random
        while True:
            if not (ready or self._stopping):
                while timers and timers[0][2].callback is None:
                    heappop(timers)
                thread.wait(timers[0][0] - world.now if timers else None)
            elif draw() < 0.1:
                thread.sleep(world.jitter(TURN_TIME))
            while timers and timers[0][0] < world.now + RESOLUTION:
                ready.append(heappop(timers)[2])
            for _ in range(len(ready)):
                handle = ready.popleft()
                if (callback := handle.callback) is not None:
                    try:
                        handle.context.run(callback, *handle.arguments)
                    except (Exception, asyncio.CancelledError) as error:
                        message = f"Exception in callback {getattr(callback, '__qualname__', '')}"
                        self.call_exception_handler({"message": message, "exception": error})
            handle = callback = None  # or they would outlive their turn
            if self._stopping:
                return

    def set_default_executor(self, executor: Any) -> None:
        self._default_executor = executor

    async def shutdown_default_executor(self, *_: object) -> None:
        """Its threads end with the process."""

    def add_signal_handler(self, number: int, handler: Any, *arguments: Any) -> None:
        notify = functools.partial(self.call_soon_threadsafe, handler, *arguments)
        self._thread.process.signal_handlers[number] = notify

    async def create_connection(self, protocol: Any, host: str, port: int, **_: Any) -> Any:
        end, changed = End(self._thread.process, port), asyncio.Event()
        end.on_change = lambda: self.call_soon_threadsafe(changed.set)
        try:
            await changed.wait()
            if not end.connected:
                raise ConnectionRefusedError(f"nothing listens at port {port}")
        except BaseException:
            end.close()
            raise
        transport = Transport(self, end, protocol())
        return transport, transport.get_protocol()

    async def create_server(self, protocol: Any, host: str, port: int, **_: Any) -> Any:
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
            if self._end.unread - WINDOW > self._high_water and not self._writing_paused:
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
            self._loop.call_soon_threadsafe(self._protocol.connection_lost, error)

    def _look_soon(self) -> None:
        if not self._look_due:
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
