"""This site's side of a request: one snapshot, cut into batches of ready-made frames.

A small answer goes back with the SiteResult, and nothing is kept. A large one stays
pinned while the asking gateway holds it, and is read only as fast as that asks.
"""

import asyncio
import bisect
import contextlib
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial

import msgspec

from cubelake import kernel
from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.config import Settings, SiteConfig
from cubelake.errors import BadRequest, Conflict, Outgrown, TooLarge, Unavailable
from cubelake.gateway.reading.arrival import arrival
from cubelake.gateway.reading.batches import Batch, Batcher, Batches, RowRange
from cubelake.gateway.reading.calls import (
    FIRST_WINDOW,
    BatchEnd,
    CopiedSeries,
    Digests,
    FirstApplied,
    HoldResult,
    IsHeld,
    KeepResult,
    Opened,
    OpenResult,
    ReadBatch,
    ReadCells,
    ReduceBatch,
    Reread,
    ResultHistory,
    RunHistory,
)
from cubelake.gateway.reading.copies import copied_in
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.reading.fetching.spanning import pieces_of
from cubelake.gateway.reading.fetching.valueless import read_round_valueless
from cubelake.gateway.reading.kept_snapshots import NEXT_TRY, KeptSnapshots, noted_for
from cubelake.gateway.reading.packing import pack
from cubelake.gateway.reading.planning.history import history_of, later_orders
from cubelake.gateway.reading.planning.plan import Plan
from cubelake.gateway.reading.planning.plans import Plans
from cubelake.gateway.reading.reducing import Reducer, reducing_turns
from cubelake.gateway.timing import Stopwatch
from cubelake.geometry import needs_coordinates
from cubelake.host.process import request_id
from cubelake.model.moments import Moments
from cubelake.model.slices import cut
from cubelake.protocol.answer import Cells, Messages, Values, frame_head
from cubelake.query.completeness.gaps import UNREACHABLE
from cubelake.runs.record import is_behind
from cubelake.runtime import runtime
from cubelake.scheduling.admission import Ticket
from cubelake.scheduling.compute_pool import Workshop, analyst
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import abandon, all_of
from cubelake.scheduling.turnstile import Turnstile
from cubelake.transport import Reply
from cubelake.transport.server import CUT_OFF, Handlers

HOLD_WAIT = 15.0
LONGEST_CUT = 30.0  # seconds for which a snapshot waits for a gateway that was cut off
BATCH_TURNS = 4  # More only make points wait behind basins
LEAST_BUSY_RATE = 40e6  # bytes a second. A slower batch is waiting for a disk, and ends its turn.
LONG_ANSWER = 32  # batches. Up to here, a shorter answer gets a larger share of the turns


@dataclass
class Snapshot:
    plan: Plan
    call: OpenResult
    batches: Batches
    deadline: float
    entry: int = 0  # the catalog's last when it was planned
    holds: int = 0
    pin: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)
    lapse: asyncio.TimerHandle | None = None
    reducer: Reducer | None = None
    is_sent: bool = False  # It went back whole, and is held only in case it is read again.

    def begin_reading(self) -> None:
        """Only a small request's batches may be asked for before its cells."""
        if self.call.size != "small":
            self.batches.held_cells.clear()


@dataclass(slots=True)
class Early:
    """What is done while the round runs. It counts only if the snapshot has the same plan."""

    plan: Plan
    batches: Batches
    watch: Stopwatch = field(default_factory=Stopwatch)  # of its reading
    reading: asyncio.Task[Batch] | None = None


class SiteReads:
    def __init__(
        self,
        site_name: str,
        section: SiteConfig,
        catalog: Replica,
        reader: FieldReader,
        settings: Settings,
        threads: Workshop,
    ) -> None:
        self._site_name, self._catalog, self._reader = site_name, catalog, reader
        self._settings = settings
        self.accounts: Callable[[], Awaitable[dict[str, View]]] | None = None  # of closed sites
        self._held: dict[str, Snapshot] = {}
        self._kept = KeptSnapshots(catalog)
        self.plans = Plans(site_name, settings.most_fields)
        self._batcher = Batcher(site_name, catalog, reader, settings, threads)
        self.grid_files = self._batcher.grid_files
        self._opened, self._turnstile = asyncio.Event(), Turnstile()
        self._batch_turns, self._message_turns = FairQueue(BATCH_TURNS), FairQueue(BATCH_TURNS)
        self._short_turns = FairQueue(BATCH_TURNS)  # so that none waits for a long answer's batch
        turns = reducing_turns(section, settings.threads)
        self._new_reducer = partial(Reducer, site_name, reader, settings, threads, turns=turns)
        self.handlers: Handlers = {
            OpenResult: self._open,
            HoldResult: self._hold,
            KeepResult: self._keep,
            IsHeld: self._is_held,
            ReadCells: self._read_cells,
            ReadBatch: self._read_batch,
            ReduceBatch: self._reduce_batch,
            Digests: self._digests,
            FirstApplied: self._first_applied,
        }

    async def _open(self, call: OpenResult, body: memoryview) -> Reply[Opened]:
        request_id.set(call.request_id)
        analyst.set(call.analyst)
        reply = await self._take_snapshot(call, watch := Stopwatch())
        reply.value.timings = watch.stop()
        return reply

    async def _take_snapshot(self, call: OpenResult, watch: Stopwatch) -> Reply[Opened]:
        admitted_by = Ticket.of(call.request_id, call.waited)._replace(is_large=call.may_be_large)
        if call.size not in (None, "small"):  # Its lists are matched on the loop.
            await self._turnstile.enter(call.analyst)
            watch.lap("planning")
        with contextlib.ExitStack() as pin:
            pin.enter_context(self._catalog.pinned())
            pin.callback(self._kept.end, call.ticket, call.keeping)
            if call.reread and call.reread.kept_as:
                await self._take_over(call.reread.kept_as, call, pin)
            as_of = (call.request.as_of or {}).get(self._site_name)
            early = None
            if as_of or not self._may_begin_early(call):
                view = await self._view_for(as_of, call.reread)
            else:
                pin.callback(abandon, [viewing := asyncio.create_task(self._view(None))])
                early = await self._begin_early(call, admitted_by, pin)
                watch.lap("planning")
                view = await viewing
            if as_of and not call.reread and (kept_as := noted_for(view, call.keeping)):
                await self._take_over(kept_as, call, pin)
                view.is_kept = kept_as in view.kept_snapshots
            accounts = await self.accounts() if self.accounts and self._catalog.view.rivals else {}
            watch.lap("freshness")
            view = view.narrowed(call.projects, view.as_of)
            mark, stamp, entry = view.mark(), view.last_stamp, view.index
            if early and self.plans.still_holds(early.plan, view, call.request):
                plan = early.plan
            else:
                abandon([early.reading] if early and early.reading else [])
                early = None
                plan = await self.plans.plan(view, call.request, listing=call.want == "keys")
            history = history_of(view, mark, call.request, plan.site_result, plan.past, accounts)
            history.stamp = stamp
            history.kept = list(view.kept_snapshots)
            history.restarted = [
                RunHistory(run, view.facts_applied(run, mark.entry), b"")
                for run in view.restarted_runs(call.request)
                if view.as_of is None and run.name not in plan.past.names
            ]
            history.orders = call.reread.orders if call.reread else history.orders
            if not (as_of or call.reread):
                history.earlier = _earlier(view, noted_for(view, call.keeping), history)
            copied: dict[int, CopiedSeries] = {}
            if call.nearer:
                placed = await self._placed_by_files(view, plan) if call.request.feature else []
                copied, plan.slices = copied_in(view, plan, call.nearer, placed)
            if early:
                batches = early.batches
            elif call.want != "keys" and not call.names_only:
                batches = await self._batcher.divide(plan, call, view.as_of)
            else:  # A lazy view places its cells by these.
                batches = Batches()
                for name in plan.site_result.rows:
                    plan.site_result.cells[name] = Cells(0, b"", b"", b"", grid=view.grids[name])
            deadline = runtime().monotonic() + self._settings.request_deadline
            snapshot, cost = Snapshot(plan, call, batches, deadline, entry), batches.cost
            opened = partial(Opened, pack(plan.site_result), cost, history=history, copied=copied)
            count = len(batches.row_ranges)
            if call.request.reduce and batches.reads:
                # What to read is known only once the entry gateway has judged all results.
                snapshot.reducer, count = self._new_reducer(plan, call, batches), 1
            watch.lap("planning")
            if call.want == "cost":
                return Reply(opened(0, 0, batches.gaps))
            if not count:
                return await self._whole(snapshot, pin, Reply(opened(0, 0, batches.gaps)))
            if not early:
                self._admit(admitted_by, plan, batches)
            if batches.fit_one_reply:
                batch = await self._finish_early(early, watch) if early else None
                batch = batch or await self._read(snapshot, 0, watch)
                gaps = batches.gaps + batch.gaps
                reply = Reply(opened(0, batch.read_bytes, gaps), batch.frames)
                return await self._whole(snapshot, pin, reply)
            if self._is_expiring(snapshot, history):
                await self._kept.keep(call.ticket, entry)
            self._await_hold(snapshot, pin, HOLD_WAIT)
        held = {grid: encoded.digest for grid, encoded in batches.held_cells.items()}
        name = self._kept.name_of(call.ticket)
        terms = count, 0, batches.gaps
        return Reply(opened(*terms, held_cells=held, kept_as=name, is_noted=bool(name)))

    def _admit(self, ticket: Ticket, plan: Plan, batches: Batches) -> None:
        reads = batches.reads.items()
        self._reader.admit(ticket, ((own.call, plan.slices[g], own.seconds) for g, own in reads))

    def _may_begin_early(self, call: OpenResult) -> bool:
        """Only where the values follow from the plan alone, and a round is yet to be waited for."""
        if call.want != "values" or call.size != "small" or call.request.reduce:
            return False
        if call.reread or call.nearer or call.names_only or UNREACHABLE in call.tolerated:
            return False
        arrived = arrival.get()
        return not (arrived and arrived.is_caught_up) and self._catalog.is_worth_reading_early

    async def _begin_early(
        self, call: OpenResult, ticket: Ticket, pin: contextlib.ExitStack
    ) -> Early | None:
        """Plans by the catalog as it stands. None if only the snapshot can decide."""
        view = self._catalog.view.narrowed(call.projects)
        try:
            plan = await self.plans.plan(view, call.request)
            if any(needs_coordinates(view.grids[name]) for name in plan.slices):
                return None  # A plan may hold though its grid file has been replaced.
            early = Early(plan, await self._batcher.divide(plan, call, None))
        except Outgrown:
            raise
        except (BadRequest, TooLarge):
            return None
        if early.batches.row_ranges:
            self._admit(ticket, plan, early.batches)
        if early.batches.fit_one_reply:
            early.reading = asyncio.create_task(
                self._read(Snapshot(plan, call, early.batches, math.inf), 0, early.watch)
            )
            pin.callback(abandon, [early.reading])
        return early

    async def _finish_early(self, early: Early, watch: Stopwatch) -> Batch | None:
        """None if it has gaps, since it may have looked for copies that had been sealed."""
        assert early.reading
        batch = await early.reading
        watch.take_in(early.watch)
        return None if batch.gaps else batch

    async def _take_over(self, name: str, call: OpenResult, pin: contextlib.ExitStack) -> None:
        """If this try fails, the snapshot is left for the next."""
        await self._kept.take_over(name, call.ticket)
        end = partial(self._kept.end, call.ticket, call.keeping)
        pin.push(lambda failed, *_: end(may_resume=bool(failed)))

    async def _whole(
        self, snapshot: Snapshot, pin: contextlib.ExitStack, reply: Reply[Opened]
    ) -> Reply[Opened]:
        """A result that has all its frames is held only if it may be read again, and expire."""
        ticket, keeping, opened = snapshot.call.ticket, snapshot.call.keeping, reply.value
        if not (keeping and (keeping.is_chained or keeping.has_company)):
            return reply
        if self._is_expiring(snapshot, opened.history):
            if keeping.is_chained:
                await self._kept.keep(ticket, snapshot.entry)
            name = self._kept.name_of(ticket)
            opened.kept_as, opened.is_noted, snapshot.is_sent = name or ticket, bool(name), True
            self._await_hold(snapshot, pin, NEXT_TRY)
        return reply

    def _is_expiring(self, snapshot: Snapshot, history: ResultHistory) -> bool:
        """What a snapshot has already lost cannot be kept."""
        if self._kept.name_of(snapshot.call.ticket):
            return True
        may_expire = self._kept.may_expire(snapshot.plan, snapshot.entry, snapshot.deadline)
        return may_expire and not history.lapsed

    def _await_hold(self, snapshot: Snapshot, pin: contextlib.ExitStack, wait: float) -> None:
        ticket, snapshot.pin = snapshot.call.ticket, pin.pop_all()
        snapshot.lapse = asyncio.get_running_loop().call_later(wait, self._drop, ticket)
        self._held[ticket] = snapshot
        self._opened.set()
        self._opened = asyncio.Event()

    async def _keep(self, call: KeepResult, body: memoryview) -> None:
        if snapshot := self._held.get(call.ticket):
            await self._kept.keep(call.ticket, snapshot.entry)

    async def _placed_by_files(self, view: View, plan: Plan) -> list[str]:
        usable, runs = self.grid_files.usable, plan.past.names
        return [name for name in plan.slices if await usable(view.grids[name], view.as_of, runs)]

    async def _view_for(self, as_of: str | None, reread: Reread | None) -> View:
        view = await self._view(reread.mark if reread else as_of)
        if reread:
            view.later_orders = later_orders(view, self._site_name, reread.orders)
            view.is_kept = reread.kept_as in view.kept_snapshots
        return view

    async def _view(self, as_of: str | None) -> View:
        if as_of is None and (arrived := arrival.get()) and (view := await arrived.take()):
            return view
        view = await self._catalog.current()
        if as_of is None:
            return view
        if not view.has_passed(mark := Mark.parse(as_of)):
            raise Conflict(
                f"{self._site_name} has no such snapshot: it is of another lake, or the site was"
                " restored from an older copy since"
            )
        return view.narrowed(as_of=mark.entry)

    async def _hold(self, call: HoldResult, body: memoryview) -> None:
        snapshot = self._held.get(call.ticket)
        if not (snapshot and snapshot.lapse):
            return
        snapshot.lapse.cancel()
        snapshot.holds += 1  # The next may come before this site has noticed the cut.
        is_cut_off = False
        try:
            await asyncio.sleep(snapshot.deadline - runtime().monotonic())
        except asyncio.CancelledError as cancelled:
            is_cut_off = CUT_OFF in cancelled.args
            raise
        finally:
            snapshot.holds -= 1
            if not is_cut_off:
                self._drop(call.ticket)
            elif not snapshot.holds:
                wait = min(LONGEST_CUT, snapshot.deadline - runtime().monotonic())
                snapshot.lapse = asyncio.get_running_loop().call_later(
                    wait, partial(self._drop, call.ticket, may_resume=True)
                )

    async def _is_held(self, call: IsHeld, body: memoryview) -> bool:
        return call.ticket in self._held

    def _drop(self, ticket: str, *, may_resume: bool = False) -> None:
        if snapshot := self._held.pop(ticket, None):
            self._kept.end(ticket, snapshot.call.keeping, may_resume=may_resume)
            snapshot.pin.close()
            snapshot.reducer = None  # A cancelled call may keep the snapshot until a collection.

    async def _read_cells(self, call: ReadCells, body: memoryview) -> Reply[None]:
        held = (await self._snapshot(call.ticket)).batches.held_cells
        return Reply(None, [held[call.grid].content])

    async def _read_batch(self, call: ReadBatch, body: memoryview) -> Reply[BatchEnd]:
        watch = Stopwatch()
        snapshot = await self._snapshot(call.ticket)
        snapshot.begin_reading()
        count = len(snapshot.batches.row_ranges)
        cost = snapshot.batches.cost.node_seconds / count * min(count, LONG_ANSWER)
        if snapshot.call.want == "messages":  # Apart, since one may take a hard disk seconds.
            async with self._message_turns.turn(snapshot.call.analyst, cost):
                watch.lap("turn")
                return (await self._read(snapshot, call.number, watch)).reply(watch)
        patience = snapshot.batches.cost.answer_bytes / count / LEAST_BUSY_RATE
        turns = self._short_turns if count <= FIRST_WINDOW else self._batch_turns
        async with turns.turn(snapshot.call.analyst, cost) as turn:
            watch.lap("turn")
            lapses = runtime().monotonic() + patience
            with turn.for_at_most(patience):
                batch = await self._read(snapshot, call.number, watch)
        return batch.reply(watch, max(0.0, runtime().monotonic() - lapses))

    async def _reduce_batch(self, call: ReduceBatch, body: memoryview) -> Reply[BatchEnd]:
        watch = Stopwatch()
        snapshot = await self._snapshot(call.ticket)
        snapshot.begin_reading()
        analyst.set(snapshot.call.analyst)
        assert snapshot.reducer
        watch.lap("turn")
        watch.watch_nodes()
        batch = await snapshot.reducer.read(call.inputs, call.number)
        watch.lap("reading")
        return batch.reply(watch)

    async def _snapshot(self, ticket: str) -> Snapshot:
        try:
            async with asyncio.timeout(HOLD_WAIT):
                while ticket not in self._held or self._held[ticket].is_sent:
                    await self._opened.wait()
        except TimeoutError:
            raise Unavailable("the request's snapshot is gone") from None
        return self._held[ticket]

    async def _read(self, snapshot: Snapshot, number: int, watch: Stopwatch) -> Batch:
        batches, batch = snapshot.batches.row_ranges, Batch()
        row_ranges = batches[number] if number < len(batches) else []
        watch.watch_nodes()
        await all_of([self._read_rows(snapshot, one, batch) for one in row_ranges])
        watch.lap("reading")
        return batch

    async def _read_rows(self, snapshot: Snapshot, part: RowRange, batch: Batch) -> None:
        read, slices = snapshot.batches.reads[part.grid], snapshot.plan.slices[part.grid]
        read = read.of_columns(*part.columns) if part.columns else read
        take = read.by_stripe.slices if read.by_stripe else partial(cut, slices)
        call = msgspec.structs.replace(read.call, newest_tiles=snapshot.call.newest_tiles)
        bulk = len(snapshot.batches.row_ranges) > 1
        fetched = await read_round_valueless(
            lambda own: self._reader.read(call, own, read.seconds, bulk=bulk),
            take(part.start, part.stop),
            is_partial=snapshot.call.is_partial,
        )
        batch.note(fetched, part.grid, snapshot.call, self._site_name)
        for reply in fetched.replies:
            for tile, body in pieces_of(reply):
                place = (self._site_name, part.grid, tile.spans)
                frame = (
                    Messages(*place, tile.lengths) if tile.lengths else Values(*place, part.columns)
                )
                if read.call.want == "values":
                    body = kernel.readable_tile(body, snapshot.call.newest_tiles)
                batch.frames += [frame_head(frame, sum(map(len, body))), *body]

    async def _first_applied(self, call: FirstApplied, body: memoryview) -> str:
        view = await self._catalog.current()

        def has_applied(entry: int) -> bool:
            return not any(
                is_behind(view.facts_applied(run, entry), own) for run, own in call.facts
            )

        first = bisect.bisect_left(range(view.index + 1), True, key=has_applied)
        return str(view.mark(first)) if first <= view.index else ""

    async def _digests(self, call: Digests, body: memoryview) -> list[bytes | None]:
        with self._catalog.pinned():
            view = await self._view_for(call.as_of, call.reread)
            number = view.numbers[call.variable.identity]
            found = [view.locate(number, moment) for moment in Moments.unpack(call.moments).pairs()]
            addresses = [saved.address if saved else None for saved in found]
            digests = iter(await self._reader.digests([a for a in addresses if a]))
        return [next(digests) if address else b"" for address in addresses]


def _earlier(view: View, kept_as: str, history: ResultHistory) -> Reread | None:
    """How to read the snapshot of an earlier try at the call, if it has fields that have gone."""
    if not kept_as or (entry := view.kept_snapshots[kept_as][1]) >= history.last_gone:
        return None
    orders = {run: view.orders_applied(run, entry) for run in history.orders}
    return Reread(str(view.mark(entry)), orders, kept_as)
