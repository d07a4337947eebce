"""This site's side of a request: one snapshot, cut into batches of ready-made frames.

A small answer goes back with the SiteResult, and nothing is kept. A large one stays
pinned while the asking gateway holds it, and is read only as fast as that asks.
"""

import asyncio
import bisect
import math
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from cubelake import kernel
from cubelake.catalog.eras import Mark
from cubelake.catalog.log.pins import Pin
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.config import Settings, SiteConfig
from cubelake.errors import BadRequest, Conflict, Outgrown, Overloaded, TooLarge, Unavailable
from cubelake.gateway.reading.arrival import arrival
from cubelake.gateway.reading.batches import Batch, Batcher, Batches, RowRange
from cubelake.gateway.reading.calls import (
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
from cubelake.scheduling.admission import Load, Ticket
from cubelake.scheduling.compute_pool import Workshop, analyst
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import abandon, all_of
from cubelake.scheduling.turnstile import Turnstile
from cubelake.transport import Reply
from cubelake.transport.server import CUT_OFF, Handlers

HOLD_WAIT = 15.0
LONGEST_CUT = 30.0  # seconds for which a snapshot waits for a gateway that was cut off
BATCH_TURNS = 4  # More only make points wait behind basins
FEWEST_SHORT, SHORT_PATIENCE = 8, 0.5  # of the Load of answers that are one batch
LEAST_BUSY_RATE = 40e6  # bytes a second. A slower batch is waiting for a disk, and ends its turn.
LONG_ANSWER = 32  # batches. Up to here, a shorter answer gets a larger share of the turns


class Snapshot(msgspec.Struct):
    plan: Plan
    call: OpenResult
    batches: Batches
    deadline: float = math.inf
    entry: int = 0  # the catalog's last when it was planned
    holds: int = 0
    pin: Pin | None = None  # while it is held
    lapse: asyncio.TimerHandle | None = None
    reducer: Reducer | None = None
    is_sent: bool = False  # It went back whole, and is held only in case it is read again.

    def begin_reading(self) -> None:
        """Only a small request's batches may be asked for before its cells."""
        if self.call.size != "small":
            self.batches.held_cells.clear()


class Opening(msgspec.Struct):
    """An OpenResult that is being answered."""

    call: OpenResult
    watch: Stopwatch
    pin: Pin
    has_taken_over: bool = False  # a kept snapshot, which is left for the next try if this fails
    # What is done while the round runs. It counts only if the snapshot has the same plan.
    early: Snapshot | None = None
    reading: asyncio.Task[Batch] | None = None
    reading_watch: Stopwatch | None = None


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
        self._short_load = Load(FEWEST_SHORT, SHORT_PATIENCE)  # of those that wait for one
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
        watch = Stopwatch()
        # Its lists are matched on the loop, and so are a forecast's starts joined.
        if call.size != "small" or self.plans.joins_many_starts(call.request):
            await self._turnstile.enter(call.analyst)
            watch.lap("planning")
        opening, may_resume = Opening(call, watch, self._catalog.pinned()), False
        try:
            reply = await self._take_snapshot(opening)
        except BaseException:
            may_resume = opening.has_taken_over
            raise
        finally:
            if opening.reading:
                abandon([opening.reading])
            if call.ticket not in self._held:
                self._kept.end(call.ticket, call.keeping, may_resume=may_resume)
                opening.pin.close()
        reply.value.timings = watch.stop()
        return reply

    async def _take_snapshot(self, opening: Opening) -> Reply[Opened]:
        call, watch, request = opening.call, opening.watch, opening.call.request
        as_of = request.as_of.get(self._site_name) if request.as_of else None
        view = await self._current_view(opening, as_of)
        accounts = await self.accounts() if self.accounts and self._catalog.view.rivals else {}
        watch.lap("freshness")
        view, early = view.narrowed(call.projects, view.as_of), opening.early
        mark, stamp, entry = view.mark(), view.last_stamp, view.index
        if early and self.plans.still_holds(early.plan, view, request):
            plan = early.plan
        else:
            plan = await self.plans.plan(view, request, listing=call.want == "keys")
            if early and plan.reads_the_same_as(early.plan):  # Its news is of other dates.
                plan.take_cells_of(early.plan)
            elif early:
                abandon([opening.reading] if opening.reading else [])
                early = opening.early = opening.reading = None
        history = history_of(view, mark, request, plan.site_result, plan.past, accounts)
        history.stamp, history.kept = stamp, list(view.kept_snapshots)
        for run in view.restarted_runs(request) if view.as_of is None else ():
            if run.name not in plan.past.names:
                history.restarted.append(RunHistory(run, view.facts_applied(run, mark.entry), b""))
        if call.reread:
            history.orders = call.reread.orders
        elif history.kept and not as_of:
            history.earlier = _earlier(view, noted_for(view, call.keeping), history)
        copied: dict[int, CopiedSeries] = {}
        if call.nearer:
            placed = await self._placed_by_files(view, plan) if request.feature else []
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
        snapshot, count = Snapshot(plan, call, batches, deadline, entry), len(batches.row_ranges)
        opened = Opened(pack(plan.site_result), batches.cost, 0, 0, batches.gaps, history)
        opened.copied = copied
        if request.reduce and batches.reads:
            # What to read is known only once the entry gateway has judged all results.
            snapshot.reducer, count = self._new_reducer(plan, call, batches), 1
        watch.lap("planning")
        if call.want == "cost":
            return Reply(opened)
        if count and not early:
            self._admit(snapshot)
        if count and not batches.fit_one_reply:
            if self._is_expiring(snapshot, history):
                await self._kept.keep(call.ticket, entry)
            self._await_hold(snapshot, opening.pin, HOLD_WAIT)
            opened.batches, opened.kept_as = count, self._kept.name_of(call.ticket)
            opened.held_cells = {grid: own.digest for grid, own in batches.held_cells.items()}
            opened.is_noted = bool(opened.kept_as)
            return Reply(opened)
        batch = await self._only_batch(opening, snapshot) if count else Batch()
        opened.read_bytes, opened.gaps = batch.read_bytes, batches.gaps + batch.gaps
        # With all its frames, it is held only if it may be read again, and expire.
        may_be_read_again = call.keeping and (call.keeping.is_chained or call.keeping.has_company)
        if may_be_read_again and self._is_expiring(snapshot, history):
            if call.keeping and call.keeping.is_chained:
                await self._kept.keep(call.ticket, entry)
            name, snapshot.is_sent = self._kept.name_of(call.ticket), True
            opened.kept_as, opened.is_noted = name or call.ticket, bool(name)
            self._await_hold(snapshot, opening.pin, NEXT_TRY)
        return Reply(opened, batch.frames)

    async def _current_view(self, opening: Opening, as_of: str | None) -> View:
        """Plans and reads meanwhile, if it can."""
        call, catalog, arrived = opening.call, self._catalog, arrival.get()
        if call.reread and call.reread.kept_as:
            await self._take_over(call.reread.kept_as, opening)
        if as_of or not _follows_from_the_plan(call):
            view = await self._view_for(as_of, call.reread)
            if as_of and not call.reread and (kept_as := noted_for(view, call.keeping)):
                await self._take_over(kept_as, opening)
                view.is_kept = kept_as in view.kept_snapshots
            return view
        if arrived and not arrived.is_spent:
            if arrived.round and not arrived.round.done():
                await self._begin_early(opening)
        elif round := catalog.catch_up_meanwhile():
            await self._begin_early(opening)
            if await round is catalog.view:
                return catalog.view
        return await self._view_for(None, None)

    def _admit(self, snapshot: Snapshot) -> None:
        call, slices, reads = snapshot.call, snapshot.plan.slices, snapshot.batches.reads.items()
        ticket = Ticket.of(call.request_id, call.waited, is_large=call.may_be_large)
        if ticket.is_large and self._short_load.refuses(ticket):
            raise Overloaded("too many areas wait to be read", retry_after=2.0)
        self._reader.admit(ticket, ((own.call, slices[grid], own.seconds) for grid, own in reads))

    async def _begin_early(self, opening: Opening) -> None:
        """Plans by the catalog as it stands, unless only the snapshot can decide."""
        call = opening.call
        view = self._catalog.view.narrowed(call.projects)
        try:
            plan = await self.plans.plan(view, call.request)
            if any(map(needs_coordinates, map(view.grids.__getitem__, plan.slices))):
                return  # A plan may hold though its grid file has been replaced.
            early = opening.early = Snapshot(
                plan, call, await self._batcher.divide(plan, call, None)
            )
        except Outgrown:
            raise
        except (BadRequest, TooLarge):
            return
        finally:
            opening.watch.lap("planning")
        if early.batches.row_ranges:
            self._admit(early)
        if early.batches.fit_one_reply:
            watch = opening.reading_watch = Stopwatch()
            opening.reading = asyncio.get_running_loop().create_task(self._read(early, 0, watch))

    async def _only_batch(self, opening: Opening, snapshot: Snapshot) -> Batch:
        """An early one with gaps may have looked for copies that had been sealed."""
        if opening.reading and opening.reading_watch:
            batch, opening.reading = await opening.reading, None
            opening.watch.take_in(opening.reading_watch)
            if not batch.gaps:
                return batch
        return await self._read(snapshot, 0, opening.watch)

    async def _take_over(self, name: str, opening: Opening) -> None:
        await self._kept.take_over(name, opening.call.ticket)
        opening.has_taken_over = True

    def _is_expiring(self, snapshot: Snapshot, history: ResultHistory) -> bool:
        """What a snapshot has already lost cannot be kept."""
        if self._kept.name_of(snapshot.call.ticket):
            return True
        may_expire = self._kept.may_expire(snapshot.plan, snapshot.entry, snapshot.deadline)
        return may_expire and not history.lapsed

    def _await_hold(self, snapshot: Snapshot, pin: Pin, wait: float) -> None:
        ticket, snapshot.pin = snapshot.call.ticket, pin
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
            assert snapshot.pin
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
        turns = self._short_turns if count == 1 else self._batch_turns
        turn = turns.turn(snapshot.call.analyst, cost)
        async with self._short_load.waiting_for(turn) if count == 1 else turn:
            watch.lap("turn")
            lapses = runtime().monotonic() + patience
            with turn.for_at_most(patience + self._reader.crowding()):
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
        if len(row_ranges) == 1:
            await self._read_rows(snapshot, row_ranges[0], batch)
        else:
            await all_of([self._read_rows(snapshot, one, batch) for one in row_ranges])
        watch.lap("reading")
        return batch

    async def _read_rows(self, snapshot: Snapshot, part: RowRange, batch: Batch) -> None:
        read, slices = snapshot.batches.reads[part.grid], snapshot.plan.slices[part.grid]
        read = read.of_columns(*part.columns) if part.columns else read
        take = read.by_stripe.slices if read.by_stripe else partial(cut, slices)
        call = msgspec.structs.replace(read.call, newest_tiles=snapshot.call.newest_tiles)
        bulk = snapshot.batches.are_bulk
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


def _follows_from_the_plan(call: OpenResult) -> bool:
    """Whether nothing else decides what it reads, so that it may begin before its snapshot."""
    if call.want != "values" or call.size != "small" or call.request.reduce:
        return False
    return not (call.reread or call.nearer or call.names_only or UNREACHABLE in call.tolerated)


def _earlier(view: View, kept_as: str, history: ResultHistory) -> Reread | None:
    """How to read the snapshot of an earlier try at the call, if it has fields that have gone."""
    if not kept_as or (entry := view.kept_snapshots[kept_as][1]) >= history.last_gone:
        return None
    orders = {run: view.orders_applied(run, entry) for run in history.orders}
    return Reread(str(view.mark(entry)), orders, kept_as)
