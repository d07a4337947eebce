"""Moves the bytes of one direction of one connection, at the times that the model gives."""

import asyncio
import contextlib
import random
import socket
import time

from cubelake.local.links.model import OneWay, Wire

HEAL_CHECK = 0.02  # seconds


class Relay:
    """Holds at most a window of bytes, so a slow reader or a cut pushes back on the sender."""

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
