"""One site's part of an answer, as the entry gateway draws it in."""

import asyncio
import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Protocol

from cubelake import geometry
from cubelake.errors import NodesSilent, PeerBug, Unavailable
from cubelake.flow.effort import Size
from cubelake.flow.tasks import abandon
from cubelake.gateway.coordinator.admission import Admission, Client, Quota
from cubelake.gateway.coordinator.window import WIDEST_WINDOW, LinkWindow
from cubelake.gateway.other_sites.routes import Route, Routes
from cubelake.gateway.reading.calls import (
    FIRST_WINDOW,
    Guess,
    HoldResult,
    IsHeld,
    Nearer,
    Opened,
    OpenResult,
    ReadBatch,
    ReadCells,
    ReduceBatch,
    ReductionInputs,
    Reread,
    ShortBatch,
    Want,
)
from cubelake.gateway.reading.cells import result_frame
from cubelake.gateway.reading.packing import unpack
from cubelake.host.process import request_id
from cubelake.model.arrays import Buffer
from cubelake.protocol.answer import SiteResult
from cubelake.protocol.tiles import FIRST_TILES
from cubelake.query import Request
from cubelake.query.completeness.gaps import Gap
from cubelake.runtime import runtime
from cubelake.security.tokens import Projects
from cubelake.transport import Reply

STALL = 0.5  # a client that takes nothing for this long loses what was read ahead for it
WHOLE_FIELD = 30.0  # seconds that one may take to gather. Heartbeats find a hung gateway sooner
HOLD_AGAIN = 0.5  # seconds between tries to reach a snapshot after a cut
MOST_AHEAD_BYTES = 32 << 20
Drawn = Reply[int | ShortBatch]


class Outlet(Client, Protocol):
    """Where frames go."""

    @property
    def full(self) -> bool: ...

    async def drain(self) -> None: ...

    def write(self, frames: Sequence[Buffer]) -> None: ...


@dataclass(frozen=True, slots=True)
class SiteOrder:
    """A request, and who made it."""

    request: Request
    want: Want
    analyst: str
    partial: bool = False
    projects: Projects = ()
    newest_tiles: int = FIRST_TILES
    guess: Guess | None = None
    whole: bool = False  # a listing of keys is judged as an extraction is
    size: Size = "small"  # of its work at a site
    reread: Reread | None = None
    nearer: Nearer | None = None
    may_fill_in: bool = False  # Its client shows which keys were, while a site is silent.

    @property
    def may_be_large(self) -> bool:
        feature = self.request.feature
        area = feature is not None and not geometry.is_points(feature)
        held = area or self.request.reduce is not None
        return self.want == "messages" or (self.want == "values" and held)


@dataclass
class FetchedCells:
    """Those of one answer that sites hold back. Sites with the same grid have the same."""

    by_digest: dict[bytes, Buffer] = field(default_factory=dict)
    fetching: asyncio.Lock = field(default_factory=asyncio.Lock)


class SiteStream:
    def __init__(
        self, route: Route, order: SiteOrder, read_ahead: Quota, window: LinkWindow
    ) -> None:
        self.gaps: list[Gap] = []
        self.read_bytes = 0
        self.site_bytes = 0
        self.is_sent = False
        self._is_withdrawn = False
        self._route = route
        self._order = order
        self._read_ahead = read_ahead  # for every batch in flight but the first
        self._window = window
        self._began = runtime().monotonic()
        self._short = False
        self._widest = WIDEST_WINDOW
        self._cells: dict[str, Buffer] = {}  # by grid, encoded
        self._ticket = runtime().random_name(8)
        self._announced = False
        self._sent = 0
        self._count = 0  # of batches
        self._inputs = order.guess.inputs if order.guess else None
        self._batches: deque[asyncio.Task[Drawn]] = deque()
        self._hold: list[asyncio.Task[None]] = []
        self._opened: Reply[Opened]
        self.site_result: SiteResult

    @classmethod
    async def open(
        cls,
        routes: Routes,
        name: str,
        order: SiteOrder,
        admission: Admission,
        tolerated: list[str],
        cells: FetchedCells,
        *,
        eager: bool,
    ) -> "SiteStream":
        """`tolerated` are the reasons for which fields may be left out, as `gaps`.

        With `eager`, the first batches are asked for at once, which saves a round trip.
        """
        streams: list[SiteStream] = []

        async def attempt(route: Route) -> SiteStream:
            stream = cls(route, order, admission.read_ahead, admission.windows[name])
            streams.append(stream)
            if eager and not order.request.reduce:
                stream._ask_ahead(FIRST_WINDOW)
            elif eager and order.guess:
                stream._ask_ahead(min(FIRST_WINDOW, order.guess.batches.get(name, 0)))
            await stream._open([*tolerated, order.size])
            await stream._fetch_cells(cells)
            return stream

        winner = None
        try:
            is_long = order.want == "messages" or order.size != "small"
            winner = await routes.through_any(name, attempt, WHOLE_FIELD if is_long else 0.0)
            return winner
        finally:
            for stream in streams:
                if stream is not winner:
                    stream.close()

    @property
    def opened(self) -> Opened:
        return self._opened.value

    @property
    def reread(self) -> Reread | None:
        return self._order.reread

    @property
    def is_spare(self) -> bool:
        """Whether nearer sites send all its fields, so that the client need not hear of it."""
        opened = self.opened
        return bool(opened.copied) and not (opened.cost.fields or opened.gaps)

    def start_early(self, inputs: ReductionInputs) -> None:
        """Has another site plan a reduction while this one does."""
        if (
            self._count
            and inputs != self._inputs
            and self.site_result.site != self._route.routes.here
        ):
            self.start_round(inputs, self._count)
            self._ask_ahead(FIRST_WINDOW)

    def start_round(self, inputs: ReductionInputs, batches: int) -> None:
        """Before each `relay` of a reduction."""
        if self._sent or inputs != self._inputs:
            self._forget_batches()
        self._inputs, self._count, self._sent = inputs, batches, 0

    def announce(self, outlet: Outlet) -> None:
        """Sends the SiteResult ahead of `relay`."""
        outlet.write(self._result_once())

    def first_frames(self) -> list[Buffer]:
        """The SiteResult unless it was announced, and any frames that came with it."""
        return self._result_once() + self._counted(self.opened.read_bytes, [*self._opened.buffers])

    async def relay(self, outlet: Outlet, *, may_restart: bool = False) -> None:
        """Sends the SiteResult and all its frames. Reads ahead only while the client keeps up.

        With `may_restart` it gives up a silent gateway, the later the more it would have to redo.
        """
        if self._is_withdrawn:
            return
        outlet.write(self.first_frames())
        window, retried = WIDEST_WINDOW, None
        while self._sent < self._count:
            if self._is_withdrawn:
                return
            if outlet.full:
                try:
                    async with asyncio.timeout(STALL):
                        await outlet.drain()
                except TimeoutError:
                    if outlet.idle_for:  # Else it is this gateway that is busy.
                        self._forget_batches()
                        window = 1
                        await outlet.drain()
                continue
            width = FIRST_WINDOW if self._short else self._window.width()
            self._ask_ahead(min(window, width, self._widest, self._count - self._sent))
            if not self._batches[0].done():
                age = runtime().monotonic() - self._began
                await self._route.wait_for(self._batches[0], age if may_restart else math.inf)
                window = min(window + 1, WIDEST_WINDOW)
                continue
            try:
                batch = self._take_first().result()
            except (NodesSilent, PeerBug):
                raise
            except Unavailable:
                self._forget_batches()
                if retried == self._sent or not await self._is_still_held():
                    raise
                retried = self._sent
                continue
            read = batch.value
            if isinstance(read, ShortBatch):
                self.gaps += read.gaps
                read = read.read_bytes
            outlet.write(self._counted(read, list(batch.buffers)))
            self._sent += 1
            del batch
        self.is_sent = True
        if not self._inputs:  # A reduction may need another round.
            self.close()

    def withdraw(self) -> None:
        """It sends nothing more, so another result of its site can take its place."""
        self._is_withdrawn = True
        self.close()

    def close(self) -> None:
        self._forget_batches()
        abandon(self._hold)

    async def _open(self, tolerated: list[str]) -> None:
        order = self._order
        call = OpenResult(
            self._ticket,
            order.request,
            order.want,
            order.analyst,
            request_id.get(),
            tolerated,
            order.projects,
            order.newest_tiles,
            order.reread,
            order.nearer,
        )
        self._opened = await self._route.call(call, bulk=order.size != "small")
        self.site_result = unpack(self.opened.site_result)
        self.gaps += self.opened.gaps
        self._count = self.opened.batches
        plain = order.want == "values" and not order.request.reduce
        self._short = plain and self._count <= FIRST_WINDOW and order.size == "small"
        if plain and self._count:  # A batch has at least one row, however wide that is.
            fitting = MOST_AHEAD_BYTES * self._count // max(1, self.opened.cost.answer_bytes)
            self._widest = min(max(1, fitting), WIDEST_WINDOW)
        if self.opened.batches:
            self._hold.append(asyncio.create_task(self._keep_holding()))
        else:
            self.close()

    async def _keep_holding(self) -> None:
        """A new snapshot would lack the steps that have expired since, so this one is kept."""
        while True:
            try:
                await self._route.call(HoldResult(self._ticket))
                return
            except Unavailable:
                await asyncio.sleep(HOLD_AGAIN)

    async def _is_still_held(self) -> bool:
        link = self._route.link
        if not (link and link.serving and link.reads_format >= 4):
            return False
        return (await self._route.call(IsHeld(self._ticket))).value

    async def _fetch_cells(self, cells: FetchedCells) -> None:
        for grid, digest in self.opened.held_cells.items():
            async with cells.fetching:
                if digest not in cells.by_digest:
                    reply = await self._route.call(ReadCells(self._ticket, grid), bulk=True)
                    (cells.by_digest[digest],) = self._counted(0, [*reply.buffers])
            self._cells[grid] = cells.by_digest[digest]

    def _result_once(self) -> list[Buffer]:
        announced, self._announced = self._announced, True
        is_told = announced or self.is_spare
        frame = [] if is_told else result_frame(self.opened.site_result, self._cells)
        self._counted(0, [part for part in frame if id(part) not in map(id, self._cells.values())])
        self._cells = {}
        return frame

    def _ask_ahead(self, window: int) -> None:
        while len(self._batches) < window and (
            not self._batches or self._read_ahead.take(self._order.analyst)
        ):
            place = self._ticket, self._sent + len(self._batches)
            call = ReduceBatch(*place, self._inputs) if self._inputs else ReadBatch(*place)
            self._batches.append(asyncio.create_task(self._draw(call)))

    async def _draw(self, call: ReadBatch | ReduceBatch) -> Drawn:
        began = runtime().monotonic()
        batch = await self._route.call(call, bulk=True)
        if self._short and batch.body:
            at_disks = batch.value.disk_seconds if isinstance(batch.value, ShortBatch) else 0.0
            self._window.note_short_answer(runtime().monotonic() - began - at_disks)
        return batch

    def _take_first(self) -> asyncio.Task[Drawn]:
        if len(self._batches) > 1:
            self._read_ahead.give_back(self._order.analyst)
        return self._batches.popleft()

    def _forget_batches(self) -> None:
        while self._batches:
            abandon([self._take_first()])

    def _counted(self, read_bytes: int, frames: list[Buffer]) -> list[Buffer]:
        self.read_bytes += read_bytes
        if self.site_result.site != self._route.routes.here:
            self.site_bytes += sum(map(len, frames))
        return frames
