"""Draws a copy's messages over the link from one site, and gives way to whoever else uses it."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Callable

from cubelake.errors import NotFound, Unavailable
from cubelake.gateway.federation.routes import Route, Routes
from cubelake.gateway.ingest.committing.originals import OriginalGone
from cubelake.gateway.replication.calls import CHUNK_BYTES, Echo, ReadChunk, ReadMessages
from cubelake.gateway.runs.calls import Place
from cubelake.host import buffers
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import abandon

ECHO_PAUSE = 0.05
BEARABLE_QUEUE = 0.015  # seconds that a copy may add to a round trip
FIRST_WIDTH, WIDEST = 4, 128  # chunks on their way
WIDEN, NARROW = 1.25, 0.8
PATIENCE = 2.0  # seconds for which a silent gateway is waited for, if its site has another
LONGEST_CUT, RETRY_PAUSE = 600.0, 1.0


class Pace:
    """How many chunks may be on their way. It falls while calls queue on the link.

    That is so whoever fills the link, and whichever gateways they use.
    """

    def __init__(self) -> None:
        self.width, self._shortest, self._last = float(FIRST_WIDTH), math.inf, 0.0

    def note_round_trip(self, seconds: float, *, is_used_up: bool) -> None:
        """One slow round trip alone is taken for a lost packet."""
        self._shortest = min(self._shortest, seconds)
        if min(seconds, self._last) > self._shortest + BEARABLE_QUEUE:
            self.width = max(1.0, self.width * NARROW)
        elif is_used_up and seconds <= self._shortest + BEARABLE_QUEUE:
            self.width = min(WIDEST, self.width * WIDEN)
        self._last = seconds


class Link:
    """It outlasts a cut, since the commit that waits for its fields may be hours of work.

    While others wait for its turn, it holds out only for as long as it had worked.
    """

    def __init__(
        self, routes: Routes, site: str, analyst: str, is_awaited: Callable[[], bool]
    ) -> None:
        self._is_awaited, self._began = is_awaited, runtime().monotonic()
        self._heard = self._began
        self._routes, self._site, self._analyst, self._pace = routes, site, analyst, Pace()
        self._name, self._numbers = runtime().random_name(8), itertools.count()
        self._on_their_way, self._has_room = 0, asyncio.Event()
        self._turn = asyncio.Lock()  # to ask for chunks, so that they come in order
        self._watching = asyncio.create_task(self._watch())

    def close(self) -> None:
        abandon([self._watching])

    async def read(self, places: list[Place]) -> list[memoryview]:
        reading = asyncio.create_task(self._keep_trying(places))
        try:
            while not (await asyncio.wait([reading], timeout=RETRY_PAUSE))[0]:
                if self._gives_up(self._heard):  # Calls over a cut link neither end nor fail.
                    raise Unavailable(f"the site {self._site} has fallen silent")
            return reading.result()
        finally:
            abandon([reading])

    async def _keep_trying(self, places: list[Place]) -> list[memoryview]:
        failed_at = None
        while True:
            try:
                return await self._read_through(await self._route(), places)
            except NotFound as error:  # The next round lists what is left.
                raise OriginalGone(str(error)) from error
            except Unavailable:
                failed_at = failed_at or runtime().monotonic()
                if self._gives_up(failed_at) or await self._routes.answering_for(self._site):
                    raise
                await asyncio.sleep(RETRY_PAUSE)

    def _gives_up(self, since: float) -> bool:
        waited, worked = runtime().monotonic() - since, max(PATIENCE, since - self._began)
        return waited > LONGEST_CUT or (waited > worked and self._is_awaited())

    async def _route(self) -> Route:
        async def answering(route: Route) -> Route:
            await route.call(Echo())
            return route

        return await self._routes.reach(self._site, Echo, answering, 0.0)

    async def _read_through(self, route: Route, places: list[Place]) -> list[memoryview]:
        reading = asyncio.create_task(self._read(route, places))
        try:
            await route.wait_for(reading, PATIENCE)
            return reading.result()
        finally:
            abandon([reading])

    async def _read(self, route: Route, places: list[Place]) -> list[memoryview]:
        ticket = f"{self._name} {next(self._numbers)}"
        lengths = (await route.call(ReadMessages(ticket, places, self._analyst))).value
        whole, draws = buffers.take(sum(lengths)), []

        async def draw(start: int) -> None:
            chunk = await route.call(ReadChunk(ticket, start), bulk=True)
            whole[start : start + CHUNK_BYTES] = chunk.body

        try:
            async with self._turn:
                for start in range(0, len(whole), CHUNK_BYTES):
                    while self._on_their_way >= round(self._pace.width):
                        self._has_room.clear()
                        await self._has_room.wait()
                    self._on_their_way += 1
                    draws.append(asyncio.create_task(draw(start)))
                    draws[-1].add_done_callback(self._make_room)
            await asyncio.gather(*draws)
        finally:
            abandon(draws)
        ends = itertools.accumulate(lengths)
        return [whole[end - length : end] for length, end in zip(lengths, ends, strict=True)]

    def _make_room(self, _: object) -> None:
        self._on_their_way -= 1
        self._has_room.set()

    async def _watch(self) -> None:
        while True:
            began = runtime().monotonic()
            with contextlib.suppress(Unavailable):
                await self._route()
                self._heard = runtime().monotonic()
                self._pace.note_round_trip(self._heard - began, is_used_up=self._turn.locked())
                self._has_room.set()
            await asyncio.sleep(began + ECHO_PAUSE - runtime().monotonic())
