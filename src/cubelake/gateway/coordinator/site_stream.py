"""One site's part of an answer, as the entry gateway draws it in."""

import asyncio
import contextlib
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Protocol

import msgspec

from cubelake import geometry
from cubelake.errors import NodesSilent, PeerBug, Unavailable
from cubelake.gateway.coordinator.admission import Admission, Client, Quota, waited
from cubelake.gateway.coordinator.read_ahead import ReadAhead
from cubelake.gateway.coordinator.window import USUAL_WINDOW, WIDEST_WINDOW, LinkWindow
from cubelake.gateway.federation.routes import Route, Routes
from cubelake.gateway.reading.batches import BATCH_BYTES
from cubelake.gateway.reading.calls import (
    FIRST_WINDOW,
    BatchEnd,
    Guess,
    HoldResult,
    IsHeld,
    Keeping,
    KeepResult,
    Nearer,
    Opened,
    OpenResult,
    ReadBatch,
    ReadCells,
    ReduceBatch,
    ReductionInputs,
    Reread,
    Want,
)
from cubelake.gateway.reading.cells import result_frame
from cubelake.gateway.reading.packing import unpack
from cubelake.gateway.timing import SiteCalls
from cubelake.host.process import request_id
from cubelake.model.arrays import Buffer
from cubelake.protocol.answer import FIRST_TILES, SiteResult
from cubelake.query import Request
from cubelake.query.completeness.gaps import Gap
from cubelake.runtime import runtime
from cubelake.scheduling.effort import Size
from cubelake.scheduling.tasks import abandon
from cubelake.security.tokens import Projects
from cubelake.transport import Reply

STALL = 0.5  # a client that takes nothing for this long loses what was read ahead for it
WHOLE_FIELD = 30.0  # seconds that one may take to gather. Heartbeats find a hung gateway sooner
HOLD_AGAIN = 0.5  # seconds between tries to reach a snapshot after a cut
KEEP_WAIT = 5.0  # seconds. The answer then goes on without the note
Drawn = Reply[BatchEnd]


class Outlet(Client, Protocol):
    """Where frames go."""

    @property
    def full(self) -> bool: ...

    async def drain(self) -> None: ...

    def write(self, frames: Sequence[Buffer]) -> None: ...


class SiteOrder(msgspec.Struct, frozen=True):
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
    keeping: Keeping | None = None

    @property
    def is_plain(self) -> bool:
        """Whether its answer is tiles. Each names its rows, so they may come in any order."""
        return self.want == "values" and not self.request.reduce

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
        self.calls = SiteCalls()
        self._is_withdrawn = False
        self._route = route
        self._order = order
        self._window = window
        self._began = runtime().monotonic()
        self._short = False
        self._widest, self._weight = USUAL_WINDOW, 1  # A large batch counts as several.
        self._cells: dict[str, Buffer] = {}  # by grid, encoded
        self._ticket = (order.keeping.call if order.keeping else "") + runtime().random_name(8)
        self._announced = False
        self._count = 0  # of batches
        self._inputs = order.guess.inputs if order.guess else None
        self._ahead: ReadAhead[Drawn] = ReadAhead(
            read_ahead, order.analyst, in_order=not order.is_plain
        )
        self._hold: list[asyncio.Task[None]] = []
        self._frames: Sequence[Buffer] = ()  # that came with the result
        self.opened: Opened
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
                stream._ask_first(1 if order.is_plain else FIRST_WINDOW)
            elif eager and order.guess:
                stream._ask_first(order.guess.batches.get(name, 0))
            await stream._open(tolerated)
            if stream.opened.held_cells:
                await stream._fetch_cells(cells)
            if eager and order.is_plain:  # A near site reads on while the far ones answer.
                stream._ahead.ask(stream._draw, stream._width(), stream._count)
            return stream

        winner = None
        try:
            is_long = order.want == "messages" or order.size != "small"
            winner = await routes.reach(name, OpenResult, attempt, WHOLE_FIELD if is_long else 0.0)
            return winner
        finally:
            for stream in streams:
                if stream is not winner:
                    stream.close()

    @property
    def reread(self) -> Reread | None:
        return self._order.reread

    @property
    def kept_as(self) -> str:
        """The name under which its site may have noted its snapshot."""
        return self.opened.kept_as or (self.reread and self.reread.kept_as) or self._ticket

    @property
    def is_only_pinned(self) -> bool:
        """Whether its steps may expire, and only the gateway that sent them keeps them."""
        return bool(self.opened.kept_as) and not self.opened.is_noted

    async def keep(self) -> None:
        """Lets any gateway of its site read its steps again, even once they have expired."""
        if self.is_only_pinned:
            self.opened.is_noted = True
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(KEEP_WAIT):
                    await self._route.call(KeepResult(self._ticket))

    @contextlib.contextmanager
    def holding_on(self) -> Iterator[None]:
        """The site keeps its snapshot during the block, even if the stream is closed."""
        hold, self._hold = self._hold, []
        try:
            yield
        finally:
            abandon(hold)

    @property
    def is_spare(self) -> bool:
        """Whether only other sites send its fields, so that the client need not hear of it."""
        opened = self.opened
        is_skipped = opened.copied and not (opened.cost.fields or opened.gaps)
        return bool(is_skipped or opened.account_mark)

    def start_early(self, inputs: ReductionInputs) -> None:
        """Has another site plan a reduction while this one does."""
        if (
            self._count
            and inputs != self._inputs
            and self.site_result.site != self._route.routes.here
        ):
            self.start_round(inputs, self._count)
            self._ask_first(FIRST_WINDOW)

    def start_round(self, inputs: ReductionInputs, batches: int) -> None:
        """Before each `relay` of a reduction."""
        if self._ahead.sent or inputs != self._inputs:
            self._ahead.restart()
        self._inputs, self._count = inputs, batches
        self._counted(0, [*(inputs.means or {}).values()] * batches)

    def announce(self, outlet: Outlet) -> None:
        """Sends the SiteResult ahead of `relay`."""
        outlet.write(self._result_once())

    def first_frames(self) -> list[Buffer]:
        """The SiteResult unless it was announced, and any frames that came with it."""
        return self._result_once() + self._counted(self.opened.read_bytes, [*self._frames])

    async def relay(self, outlet: Outlet, *, may_restart: bool = False) -> None:
        """Sends the SiteResult and all its frames. Reads ahead only while the client keeps up.

        With `may_restart` it gives up a silent gateway, the later the more it would have to redo.
        """
        if self._is_withdrawn:
            return
        outlet.write(self.first_frames())
        ahead, window, retried = self._ahead, WIDEST_WINDOW, None
        ahead.forget(self._count)
        began = runtime().monotonic()
        while ahead.sent < self._count:
            if self._is_withdrawn:
                return
            if outlet.full:
                filled = runtime().monotonic()
                try:
                    async with asyncio.timeout(STALL):
                        await outlet.drain()
                except TimeoutError:
                    if outlet.idle_for:  # Else it is this gateway that is busy.
                        ahead.forget()
                        window = 1
                        await outlet.drain()
                self.calls.add("draining", filled)
                continue
            ahead.ask(self._draw, min(window, self._width()), self._count)
            if (number := ahead.ready()) is None:
                age = runtime().monotonic() - self._began
                await self._route.wait_for(ahead.arrival(), age if may_restart else math.inf)
                window = min(window + 1, WIDEST_WINDOW)
                continue
            try:
                batch = ahead.take(number)
            except (NodesSilent, PeerBug):
                raise
            except Unavailable:
                ahead.forget()
                if retried == ahead.sent or not await self._is_still_held():
                    raise
                retried = ahead.sent
                continue
            self.gaps += batch.value.gaps
            outlet.write(self._counted(batch.value.read_bytes, list(batch.buffers)))
            del batch
        self.is_sent = True
        self.calls.add("relaying", began)
        if not self._inputs:  # A reduction may need another round.
            self._finish()

    def withdraw(self) -> None:
        """It sends nothing more, so another result of its site can take its place."""
        self._is_withdrawn = True
        self.close()

    def close(self) -> None:
        self._ahead.forget()
        if self._hold:
            abandon(self._hold)

    def _finish(self) -> None:
        """Steps that may expire are held until the whole answer ends, which may begin anew."""
        if self.opened.kept_as:
            self._ahead.forget()
        else:
            self.close()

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
            keeping=order.keeping,
            waited=waited(),
            may_be_large=order.may_be_large,
            size=order.size,
            is_partial=order.partial,
        )
        reply = await self._route.call(call, bulk=order.size != "small")
        self.opened, self._frames = reply.value, reply.buffers
        self.calls.note_opened(self.opened.timings, runtime().monotonic() - self._began)
        self.site_result = unpack(self.opened.site_result)
        self.gaps += self.opened.gaps
        self._count = self.opened.batches
        if order.is_plain and self._count:
            self._weight = max(1, round(self.opened.cost.answer_bytes / self._count / BATCH_BYTES))
            self._short = self._count == 1 and order.size == "small"
            if self.site_result.site != self._route.routes.here:
                self._widest = WIDEST_WINDOW
        if self.opened.batches or self.opened.kept_as:
            self._hold.append(asyncio.create_task(self._keep_holding()))
        if not self.opened.batches:
            self._finish()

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
        if not (link and link.serving):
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

    def _ask_first(self, count: int) -> None:
        self._ahead.ask(self._draw, FIRST_WINDOW, count)

    def _width(self) -> int:
        return math.ceil(min(self._window.width(), self._widest) / self._weight)

    def _draw(self, number: int) -> asyncio.Task[Drawn]:
        place = self._ticket, number
        call = ReduceBatch(*place, self._inputs) if self._inputs else ReadBatch(*place)
        return asyncio.create_task(self._timed(call))

    async def _timed(self, call: ReadBatch | ReduceBatch) -> Drawn:
        began = runtime().monotonic()
        is_first = self._order.is_plain and not call.number
        batch = await self._route.call(call, bulk=True, first=is_first)
        took = runtime().monotonic() - began
        if batch.body:
            self.calls.note_batch(batch.value.timings, took)
        if self._order.is_plain and batch.body:
            self._window.note(took - batch.value.disk_seconds, is_short=self._short)
        return batch

    def _counted(self, read_bytes: int, frames: list[Buffer]) -> list[Buffer]:
        self.read_bytes += read_bytes
        if self.site_result.site != self._route.routes.here:
            self.site_bytes += sum(map(len, frames))
        return frames
