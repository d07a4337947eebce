"""The process that stands between two sites: `python -m cubelake.local.links.proxy SPEC`."""

import asyncio
import contextlib
import random
import select
import socket
import sys
import threading
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from cubelake.host.process import Background, log_as, until_stopped
from cubelake.local.links.model import OneWay, Wire
from cubelake.local.links.spec import Detour, LinkSpec
from cubelake.local.ports import HOST

HEAL_CHECK = 0.02  # seconds


class Direction:
    """What one site sends. It has a thread, so that the two directions copy bytes in parallel."""

    def __init__(self, wire: Wire) -> None:
        self.wire = wire
        self._loop = uvloop.new_event_loop()
        self._relays = Background()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket, back: Wire) -> None:
        relay = Relay(source.dup(), sink.dup(), self.wire, back)
        self._loop.call_soon_threadsafe(self._relays.spawn, relay.run())


class Proxy:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._spec = spec = LinkSpec.load(path)
        self._directions = {site: Direction(Wire(spec.conditions)) for site in spec.sites}
        self._open: set[Detour] = set()
        self._tasks = Background()

    async def run(self) -> None:
        log_as(self._spec.name)
        self._reread()
        self._listen(self._spec.control_port, self._report)
        await until_stopped()

    def _reread(self) -> None:
        self._spec = spec = LinkSpec.load(self._path)
        for site, direction in self._directions.items():
            direction.wire.conditions = spec.conditions
            direction.wire.cut = site in spec.cut_from
        for detour in set(spec.detours.values()) - self._open:
            self._listen(detour.port, partial(self._join, detour))
            self._open.add(detour)

    def _listen(self, port: int, handle: Callable[[socket.socket], Awaitable[None]]) -> None:
        listener = socket.create_server((HOST, port), backlog=1024)
        listener.setblocking(False)

        async def serve(caller: socket.socket) -> None:
            with caller, contextlib.suppress(ConnectionError):
                await handle(caller)

        async def accept() -> None:
            caller, _ = await asyncio.get_running_loop().sock_accept(listener)
            self._tasks.spawn(serve(caller))

        self._tasks.repeat(accept, 0)

    async def _report(self, caller: socket.socket) -> None:
        self._reread()
        carried = {site: direction.wire.carried for site, direction in self._directions.items()}
        await asyncio.get_running_loop().sock_sendall(caller, msgspec.json.encode(carried))

    async def _join(self, detour: Detour, caller: socket.socket) -> None:
        out = self._directions[detour.source]
        (back,) = (direction for direction in self._directions.values() if direction is not out)
        # The kernel has accepted already, so the handshake's round trip is spent here.
        await asyncio.sleep(out.wire.conditions.delay)
        while out.wire.cut or back.wire.cut:
            if _has_hung_up(caller):
                return
            await asyncio.sleep(HEAL_CHECK)
        with socket.socket() as target:
            target.setblocking(False)
            await asyncio.get_running_loop().sock_connect(target, (HOST, detour.target_port))
            for end in (caller, target):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            out.carry(caller, target, back.wire)
            back.carry(target, caller, out.wire)


def _has_hung_up(caller: socket.socket) -> bool:
    poll = select.poll()
    poll.register(caller, select.POLLRDHUP)
    return bool(poll.poll(0))


class Relay:
    """Moves the bytes of one direction of one connection, at the times that the model gives.

    Holds at most a window of bytes, so a slow reader or a cut pushes back on the sender.
    """

    def __init__(self, source: socket.socket, sink: socket.socket, wire: Wire, back: Wire) -> None:
        self._source, self._sink = source, sink
        self._wire, self._back = wire, back
        self._flow = OneWay(wire, random.Random())
        self._bursts: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()
        self._acknowledged = asyncio.Event()

    async def run(self) -> None:
        """Closes both sockets when done."""
        with self._source, self._sink, contextlib.suppress(OSError):
            reading = asyncio.create_task(self._read())
            try:
                await self._deliver()
            finally:
                reading.cancel()
                await asyncio.wait([reading])

    async def _read(self) -> None:
        flow = self._flow
        while True:
            await _until(flow.next_send)
            while (room := flow.room()) <= 0:
                self._acknowledged.clear()
                await self._acknowledged.wait()
            burst = await self._receive(room)
            arrival = flow.send(len(burst), time.monotonic(), last=len(burst) < room)
            self._bursts.put_nowait((arrival, burst))
            if not burst:
                return

    async def _receive(self, most: int) -> bytes:
        """Empty once the source has ended, cleanly or not."""
        await asyncio.sleep(0)  # other flows take their turn
        try:
            with contextlib.suppress(BlockingIOError):
                return self._source.recv(most)  # spares registering with the loop
            return await asyncio.get_running_loop().sock_recv(self._source, most)
        except OSError:
            return b""

    async def _deliver(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            arrival, burst = await self._bursts.get()
            await _until(arrival)
            while self._wire.cut:
                await asyncio.sleep(HEAL_CHECK)
            if not burst:
                self._sink.shutdown(socket.SHUT_WR)
                return
            await loop.sock_sendall(self._sink, burst)
            self._wire.carried += len(burst)
            loop.call_later(self._wire.conditions.delay / 2, self._acknowledge, len(burst))

    def _acknowledge(self, size: int) -> None:
        if self._back.cut:
            asyncio.get_running_loop().call_later(HEAL_CHECK, self._acknowledge, size)
        else:
            self._flow.unacknowledged -= size
            self._acknowledged.set()


async def _until(moment: float) -> None:
    if (wait := moment - time.monotonic()) > 0.0005:
        await asyncio.sleep(wait)


if __name__ == "__main__":
    uvloop.run(Proxy(Path(sys.argv[1])).run())
