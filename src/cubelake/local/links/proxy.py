"""The process that stands between two sites: `python -m cubelake.local.links.proxy SPEC`."""

import asyncio
import contextlib
import select
import socket
import sys
import threading
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from cubelake.host.process import Background, log_as, until_stopped
from cubelake.local.links.model import Wire
from cubelake.local.links.relay import HEAL_CHECK, Relay
from cubelake.local.links.spec import Detour, LinkSpec
from cubelake.local.ports import HOST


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


if __name__ == "__main__":
    uvloop.run(Proxy(Path(sys.argv[1])).run())
