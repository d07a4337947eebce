"""This site's side of a request: one snapshot, cut into batches of ready-made frames.

A small answer goes back with the Share, and nothing is kept. A large one stays
pinned while the asking gateway holds it, and is read only as fast as that asks.
"""

import asyncio
import contextlib
from dataclasses import dataclass, field
from typing import Literal

import msgspec

from cubelake import geometry
from cubelake.errors import TooLarge, Unavailable
from cubelake.gateway.racing import all_of
from cubelake.gateway.reading.fanout import Fanout, read_digests
from cubelake.gateway.reading.gridfiles import GridFiles
from cubelake.gateway.reading.plan import Plan, Planner
from cubelake.gateway.reading.reducing import COST_A_CELL, NO_CUTS, SHRINKING, GridReduction
from cubelake.gateway.reading.sharing import FairQueue
from cubelake.gateway.site import Site
from cubelake.model.answer import Buffer, Messages, Partials, Share, Values, frame_head
from cubelake.model.api import SiteCost
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.model.pieces import cut
from cubelake.node.calls import Read
from cubelake.process import request_id
from cubelake.query import Request
from cubelake.reductions.runs import period_cuts
from cubelake.transport import Call, Reply

Want = Literal["values", "messages", "keys", "cost"]
BATCH_BYTES = 2 << 20
HOLD_WAIT = 15.0
SMALL_TURNS, SMALL_WAIT = 24, 1.0
BATCH_TURNS = 8


class Opened(msgspec.Struct):
    share: Share
    cost: SiteCost
    batches: int  # still to be read; if none, the body has all the frames
    read_bytes: int = 0


class OpenShare(Call[Opened]):
    ticket: str
    request: Request
    want: Want
    analyst: str
    request_id: str


class HoldShare(Call[None]):
    """Lasts until it is cancelled, and the snapshot with it."""

    ticket: str


class ReadBatch(Call[int]):
    """The body is frames; the reply, the bytes that nodes read. May be sent with OpenShare."""

    ticket: str
    number: int
    cuts: dict[str, bytes] = {}  # as from `reductions.runs.omission_cuts`


class Digests(Call[list[bytes]]):
    """Of one variable's fields. Empty for one that has expired."""

    variable: Variable
    moments: bytes


@dataclass(frozen=True, slots=True)
class Slice:
    """Rows [start, stop) of one grid's matrix."""

    grid: str
    start: int
    stop: int


@dataclass
class Snapshot:
    plan: Plan
    analyst: str
    cost: SiteCost = field(default_factory=SiteCost)
    calls: dict[str, tuple[Read, float]] = field(default_factory=dict)  # by grid, with the cost
    reductions: dict[str, GridReduction] = field(default_factory=dict)
    batches: list[list[Slice]] = field(default_factory=list)
    pin: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)
    lapse: asyncio.TimerHandle | None = None


class Shares:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._held: dict[str, Snapshot] = {}
        self._grid_files = GridFiles(site)
        self._opened = asyncio.Event()
        self._small = FairQueue(SMALL_TURNS, SMALL_WAIT)
        self._batches = FairQueue(BATCH_TURNS)
        site.handlers |= {
            OpenShare: self._open,
            HoldShare: self._hold,
            ReadBatch: self._read_batch,
            Digests: self._digests,
        }

    async def _open(self, call: OpenShare, body: memoryview) -> Reply[Opened]:
        request_id.set(call.request_id)
        site = self._site
        with contextlib.ExitStack() as pin:
            pin.enter_context(site.catalog.pinned())
            state = await site.catalog.sync()
            planner = Planner(state, site.name, call.request, site.settings.most_fields)
            plan = await asyncio.to_thread(planner.plan) if planner.is_long else planner.plan()
            snapshot = Snapshot(plan, call.analyst)
            if call.want != "keys":
                await self._divide(snapshot, call)
            if call.want == "cost":
                return Reply(Opened(plan.share, snapshot.cost, 0))
            # Periods stay open to be read again, in case some of their fields are omitted.
            if len(snapshot.batches) <= (0 if call.request.period else 1):
                async with self._small.turn(call.analyst, snapshot.cost.node_seconds):
                    batch = await self._read(snapshot, 0, {})
                return Reply(Opened(plan.share, snapshot.cost, 0, batch.value), batch.buffers)
            snapshot.pin = pin.pop_all()
        snapshot.lapse = asyncio.get_running_loop().call_later(HOLD_WAIT, self._drop, call.ticket)
        self._held[call.ticket] = snapshot
        self._opened.set()
        self._opened = asyncio.Event()
        return Reply(Opened(plan.share, snapshot.cost, len(snapshot.batches)))

    async def _divide(self, snapshot: Snapshot, call: OpenShare) -> None:
        share, total, room = snapshot.plan.share, snapshot.cost, 0
        total.whole_bytes = share.whole_bytes
        share.reduction = reduction = call.request.reduce
        period = call.request.period
        cuts = await self._site.compute(period_cuts, share, period) if period else {}
        for name in snapshot.plan.pieces:
            grid, rows = self._site.state.tables.grids[name], share.rows[name]
            if call.request.feature is None:
                row_bytes = max(2 * grid.size, share.whole_bytes // sum(share.rows.values()))
                read, cost = Read("messages", b"", request=call.request_id), row_bytes * 2e-9
            else:
                feature = call.request.feature
                coordinates = await self._grid_files.coordinates(grid)
                selection = await self._site.compute(geometry.select, grid, feature, coordinates)
                share.cells[name], cells = selection.cells(), len(selection.index)
                total.values += rows * cells
                row_bytes = min(8 * cells, 2 * cells + 16)
                read = Read("values", b"", selection.ranges.tobytes(), call.request_id)
                cost = 4e-6 + 1e-6 * len(selection.ranges) + 1e-8 * cells
            sent_bytes = row_bytes
            if reduction:
                if reduction.weighs_cells:
                    weights = await self._site.compute(selection.weights)
                    share.cells[name].weights = weights.tobytes()
                own = GridReduction(
                    reduction, share.cells[name].weights or b"", cuts.get(name, NO_CUTS)
                )
                snapshot.reductions[name], sent_bytes = own, own.row_bytes(rows, cells)
                row_bytes, cost = (
                    max(sent_bytes, row_bytes // SHRINKING),
                    cost + COST_A_CELL * cells,
                )
            if total.values > self._site.settings.most_values:
                raise TooLarge(f"the answer has over {self._site.settings.most_values:,} values")
            snapshot.calls[name] = read, cost
            total.fields += rows
            total.answer_bytes += rows * sent_bytes
            total.node_seconds += rows * cost
            start = 0
            while start < rows:
                if room < row_bytes:
                    snapshot.batches.append([])
                    room = max(BATCH_BYTES, row_bytes)
                stop = min(rows, start + room // row_bytes)
                snapshot.batches[-1].append(Slice(name, start, stop))
                room, start = room - (stop - start) * row_bytes, stop

    async def _hold(self, call: HoldShare, body: memoryview) -> None:
        snapshot = self._held.get(call.ticket)
        if snapshot and snapshot.lapse:
            snapshot.lapse.cancel()
            try:
                await asyncio.sleep(self._site.settings.request_deadline)
            finally:
                self._drop(call.ticket)

    def _drop(self, ticket: str) -> None:
        self._held.pop(ticket).pin.close()

    async def _read_batch(self, call: ReadBatch, body: memoryview) -> Reply[int]:
        try:
            async with asyncio.timeout(HOLD_WAIT):
                while call.ticket not in self._held:
                    await self._opened.wait()
        except TimeoutError:
            raise Unavailable("the request's snapshot is gone") from None
        snapshot = self._held[call.ticket]
        cost = snapshot.cost.node_seconds / len(snapshot.batches)
        async with self._batches.turn(snapshot.analyst, cost):
            return await self._read(snapshot, call.number, call.cuts)

    async def _read(self, snapshot: Snapshot, number: int, cuts: dict[str, bytes]) -> Reply[int]:
        slices = snapshot.batches[number] if number < len(snapshot.batches) else []
        parts = await all_of([self._read_slice(snapshot, one, cuts) for one in slices])
        return Reply(sum(part.value for part in parts), [b for part in parts for b in part.buffers])

    async def _read_slice(
        self, snapshot: Snapshot, part: Slice, cuts: dict[str, bytes]
    ) -> Reply[int]:
        read, cost = snapshot.calls[part.grid]
        if own := snapshot.reductions.get(part.grid):
            read = own.call(read, part.start, part.stop, cuts.get(part.grid, b""))
        kind = Partials if own and own.reduction.time else Values
        fanout = Fanout(self._site, read, cost, bulk=len(snapshot.batches) > 1)
        replies = await fanout.read(cut(snapshot.plan.pieces[part.grid], part.start, part.stop))
        frames: list[Buffer] = []
        for reply in replies:
            at = 0
            for tile in reply.value.tiles:
                place = (self._site.name, part.grid, tile.spans)
                frame = Messages(*place, tile.lengths) if tile.lengths else kind(*place)
                frames += [frame_head(frame, tile.length), reply.body[at : at + tile.length]]
                at += tile.length
        return Reply(sum(reply.value.read_bytes for reply in replies), frames)

    async def _digests(self, call: Digests, body: memoryview) -> list[bytes]:
        with self._site.catalog.pinned():
            state = await self._site.catalog.sync()
            number, moments = state.numbers[call.variable.identity], Moments.unpack(call.moments)
            pairs = zip(moments.base.tolist(), moments.lead.tolist(), strict=True)
            found = [state.locate(number, moment) for moment in pairs]
            addresses = [saved.address if saved else None for saved in found]
            digests = iter(await read_digests(self._site, [a for a in addresses if a]))
        return [next(digests) if address else b"" for address in addresses]
