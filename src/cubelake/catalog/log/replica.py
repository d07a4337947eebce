"""A gateway's copy of its site's catalog: reads that miss nothing, and changes that last.

A change takes three steps. The store decides its place in the log, nodes sync it,
and the store marks it committed. Only committed entries are applied, and any gateway
finishes an entry that another left halfway.
"""

import asyncio
import contextlib
import logging
import math
import zlib
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import NoReturn, Protocol

import msgspec

from cubelake.catalog import records
from cubelake.catalog.applying import HalfApplied, apply_entry
from cubelake.catalog.entries import decode_entry, encode_entry, join_entries
from cubelake.catalog.eras import Mark, new_era
from cubelake.catalog.log.batches import SHARED_ENTRY_BYTES, Batch, Batches, unowned_entry
from cubelake.catalog.log.creating import CreationOrder
from cubelake.catalog.log.fencing import Tenure
from cubelake.catalog.log.lockout import Lockout
from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.catalog.log.pins import Pin
from cubelake.catalog.log.rebuilding import rebuild_store, replay, snapshot
from cubelake.catalog.log.recovery_quorum import ReplicaStanding
from cubelake.catalog.log.waiting import Waiter, WaitingLine, answer_all, still_waiting
from cubelake.catalog.migrations.upgrading import upgrades_from
from cubelake.catalog.records import Record
from cubelake.catalog.rules.maintenance import REFUSED, refusal
from cubelake.catalog.state.indexed import State
from cubelake.catalog.stores.base import (
    ENTRY_LIMIT,
    Checkpoint,
    LogStore,
    Page,
    StoreLocked,
    StoreSilent,
)
from cubelake.catalog.view import View
from cubelake.errors import Conflict, CubelakeError, TooLarge, Unavailable
from cubelake.host.process import Background, halt
from cubelake.membership.gateways import Memory, Recollect
from cubelake.protocol.formats import FORMAT
from cubelake.runtime import runtime
from cubelake.transport import Reply

log = logging.getLogger(__name__)

RETRY_PAUSE = 0.05
FRESH_FOR = 1.0
PRELOAD_WAIT = 0.5
PROPOSAL_WAIT = 20.0
BATCH_RECORDS = 64
MOVED_ON = "the catalog moved on before the change was settled"


class Shortcut(Protocol):
    """A way to bring reads up to date without asking the store. See freshness.py."""

    def catch_up(self) -> asyncio.Future[View]: ...

    async def post(self, generation: int, index: int, entry: bytes = b"") -> None: ...


class Witness(Protocol):
    """Knows whether a store that outlives gateways has restarted. See supervisor/witness.py."""

    def is_confirmed(self) -> bool:
        """Whether the store has kept running since some gateway believed it."""

    def may_have_restarted(self, since: float) -> bool: ...


def _is_open(state: State) -> bool:
    """Whether the nodes have this generation's checkpoint, and the catalog has been migrated."""
    return state.tables.anchored == state.generation != 0 and state.tables.format == FORMAT


class Replica:
    def __init__(self, store: LogStore, log_replicas: LogReplicas, read_wait: float) -> None:
        self.state = State()
        self.view = View(self.state)  # perhaps a little behind; replaced with the state
        self.changed = asyncio.Event()  # set and replaced whenever the state moves
        self.checkpointed = 0  # the index of the store's checkpoint
        self.migrated_at = 0  # the index of the entry that ended an older format, if applied here
        self.logged_bytes = 0  # applied since then
        self.replay_seconds = 0.0  # that applying them took, as it will for a gateway that starts
        self.last_step: float | None = None  # when one was last applied, by the monotonic clock
        self.committed_elsewhere = 0  # an index that a sibling has applied, and a sync will reach
        self.trouble = "it has not been read yet"  # the last reason that it gave no answer
        self.store = store
        self.log_replicas = log_replicas
        self.store_read_at = -math.inf  # when the last read of it that succeeded began
        self.shortcut: Shortcut | None = None
        self.batches = Batches()
        self.forward: Callable[[Batch], Awaitable[object]] = self.place  # See forwarding.py.
        self.witness: Witness | None = None
        self.tenure: Tenure | None = None
        self.lockout: Lockout | None = None
        self.creation: CreationOrder | None = None
        self.explain_silence: Callable[[], Awaitable[str | None]] | None = None  # of the store
        self.require_standing: Callable[[], None] = lambda: None  # to change the catalog
        self.is_alone = True  # whether its site was the lake's only one when it started
        self._read_wait = read_wait
        self._trusted = False  # until the store has been compared with the nodes
        self._is_failing = False  # from a sync that gives up, until one succeeds
        self._believed: State | None = None  # Its past stays sound when the store restarts.
        self._compared_at = -math.inf  # when the comparison that made it trusted began
        self._nodes_are_stale = False  # what they last said may be from before the store restarted
        self._owes_era = True  # since it last came to be trusted
        self._owes_restore = False  # a note that the site may have been set back
        self._refuted = 0  # a generation in which the store is known to have lost entries
        self._current_at = -math.inf  # when the last read that succeeded began
        self._readers = WaitingLine[None, None]()
        self._proposals = WaitingLine[Record, int]()
        self._unplaced = WaitingLine[Batch, bool]()
        self._loaded_at = 0  # the index of the checkpoint that the state began as
        self._loading = asyncio.Lock()
        self._pins: set[Pin] = set()

    async def preload(self) -> None:
        """Loads the store's checkpoint early, if that is quick. It is not yet trusted."""
        with contextlib.suppress(Exception):  # The first sync meets the same trouble, and says so.
            async with asyncio.timeout(PRELOAD_WAIT):
                page = await self.store.read(0)
            if page.generation:
                await self._load(self.state)

    def start(self, background: Background) -> None:
        background.repeat(self._serve_readers, 0)
        background.repeat(self._serve_proposals, 0)
        background.repeat(self._serve_batches, 0)

    @property
    def ready(self) -> bool:
        return self._trusted and _is_open(self.state) and not self._owes_restore

    @property
    def format(self) -> int:
        """That of the stored catalog, which is this release's once it is ready."""
        return self.state.tables.format

    @property
    def fresh_index(self) -> int:
        """How far the log had come a moment ago, or 0 if this gateway cannot tell."""
        fresh = self.ready and runtime().monotonic() - self._current_at < FRESH_FOR
        return self.state.index if fresh and not self._doubt_if_restarted() else 0

    def catch_up_meanwhile(self) -> asyncio.Future[View] | None:
        """Begins `current`, if that must wait for others and will probably find little news."""
        if self.shortcut and self.fresh_index:
            return self.shortcut.catch_up()
        return None

    def require_ready(self) -> None:
        if not self.ready:
            raise self._unavailable()

    def require_in_reach(self) -> None:
        """As `require_ready`, but a store that is being compared again is worth waiting for."""
        if self._is_failing or self._believed is not self.state:
            self.require_ready()

    def require_working(self) -> None:
        """Raises Unavailable if a read would fail, as far as that is known without trying one."""
        if self._is_failing or not self.ready:
            raise self._unavailable()
        if self.tenure:
            self.tenure.require_current(self.log_replicas.holders())

    def _unavailable(self) -> Unavailable:
        return Unavailable(f"the site's catalog is not available: {self.trouble}")

    async def sync(self) -> View:
        """The catalog, with every change that was acknowledged before this call."""
        try:
            await self._readers.ask(None, self._read_wait)
        except TimeoutError:
            self._is_failing = True
            raise self._unavailable() from None
        return self.view

    async def current(self) -> View:
        """As `sync`, but it asks the store only if there is no cheaper proof."""
        began = runtime().monotonic()
        if self.shortcut:
            await self.shortcut.catch_up()
        elif not self._is_current():
            await self.sync()
        self.note_current(began)
        return self.view

    def note_current(self, at: float) -> None:
        """It has every change that was acknowledged by then."""
        self._current_at = max(self._current_at, at)

    def apply_committed(self, first: int, entries: list[bytes]) -> None:
        """Applies entries that have been posted."""
        self._apply(self.state, first, entries)

    def _is_current(self) -> bool:
        """True only if a glance at the store shows that `sync` has nothing to do."""
        is_usable = self.ready and not self._doubt_if_restarted()
        state, page = self.state, self.store.glance() if is_usable else None
        settled = Page(state.generation, state.index, state.index, self.checkpointed)
        sound = state.generation != self._refuted and self.log_replicas.highest() <= state.index
        has_lease = not self.tenure or self.tenure.is_current(self.log_replicas.holders())
        return sound and page == settled and has_lease

    async def propose(self, record: Record) -> int:
        """The record's outcome, once committed. After Unavailable it may still take effect."""
        if not isinstance(record, records.NoteEdition):
            self.require_standing()
        try:
            outcome = await self._proposals.ask(record, PROPOSAL_WAIT)
        except TimeoutError:
            raise Unavailable(f"the site's catalog takes no changes: {self.trouble}") from None
        if outcome == REFUSED:
            raise Unavailable(refusal(self.state.tables))
        return outcome

    def pinned(self) -> Pin:
        """Until it is closed, it keeps the bytes of whatever a later sync finds readable."""
        return Pin(self._pins, max(self.state.index, self.committed_elsewhere))

    def oldest_pin(self) -> int | None:
        return min((pin.index for pin in self._pins), default=None)

    async def checkpoint(self) -> int:
        """Lets the store and the nodes forget the entries so far. Returns the bytes it took."""
        # It makes an emptied node a log replica again, so it must cover all that it once held.
        await self.sync()
        checkpoint = await self._replicate_checkpoint(self.state)
        await self.store.save_checkpoint(checkpoint)
        return len(checkpoint.state)

    async def scrub(self) -> None:
        """Reads all of the store from its disk, and has it rebuilt from the nodes if it is damaged.

        Otherwise damage would show only once the store is needed, as when nodes have been lost.
        While the nodes could not replace it, it is left alone, since it may work until they can.
        """
        if self.log_replicas.doubt_rebuild(await self.log_replicas.hear(), self.state):
            return
        try:
            await self.store.scrub()
            await self._decode_all()
        except Unavailable as error:
            await self._note(error)  # The next read of the store rebuilds it, if it must.

    async def _decode_all(self) -> None:
        """Does with the store's bytes what a starting gateway would, short of applying entries."""
        checkpoint = await self.store.load_checkpoint()
        if not checkpoint.generation:
            return
        with self._reading_from(checkpoint.generation):
            await asyncio.to_thread(replay, checkpoint)
            after, head = checkpoint.index, math.inf
            while after < head:
                page = await self.store.read(after)
                if (page.generation, page.checkpoint) != (checkpoint.generation, checkpoint.index):
                    return  # It has just been written anew.
                if not page.is_coherent(after):
                    raise ValueError("its entries do not match its counts")
                await asyncio.to_thread(list, map(decode_entry, page.entries))
                after, head = after + len(page.entries), min(head, page.head)

    async def recollect(self, call: Recollect, body: memoryview) -> Reply[Memory]:
        """Gives a rescue this gateway's state, which outlives a store that is lost."""
        if not self.state.generation:
            raise Unavailable("this gateway has not read the catalog")
        state = self.state
        ready = state is self._believed and state.tables.anchored == state.generation
        checkpoint = await snapshot(state)
        return Reply(Memory(checkpoint.generation, checkpoint.index, ready), [checkpoint.state])

    async def _serve_readers(self) -> None:
        """One read of the store serves everyone who asked before it began."""
        readers, began = await self._readers.unanswered(), runtime().monotonic()
        try:
            await self._catch_up()
        except Exception as error:
            return await self._note(error)
        self.store_read_at, self._current_at = began, max(self._current_at, began)
        self._is_failing = False
        for reader in still_waiting(readers):
            reader.answer.set_result(None)

    async def _serve_proposals(self) -> None:
        """The oldest proposals share one batch, as many as fit in an entry."""
        waiters = (await self._proposals.unanswered())[:BATCH_RECORDS]
        while True:
            batch = self.batches.make([one.request for one in waiters])
            if len(batch.entry) <= ENTRY_LIMIT or len(waiters) == 1:
                break
            waiters = waiters[: len(waiters) // 2]
        del self._proposals.waiters[: len(waiters)]  # Whatever happens, none is proposed twice.
        await answer_all(waiters, self._decide(batch))

    def _opening(self) -> list[Record]:
        """Returns the records that begin this gateway's first entry. They migrate an old lake."""
        return [*upgrades_from(self.format), records.BeginEra(new_era())]

    async def _decide(self, batch: Batch) -> list[int]:
        """Gets the batch into the log, and returns the outcome of each record."""
        if len(batch.entry) > ENTRY_LIMIT:
            raise TooLarge("too many fields for one commit: send fewer steps at a time")
        if not self.ready:
            await self.sync()
        is_plain = len(batch.entry) <= SHARED_ENTRY_BYTES
        is_own_job = not is_plain or self._doubt_if_restarted() or self._owes_era
        await (self.place if is_own_job else self.forward)(batch)
        return self.batches.outcomes(batch)

    async def place(self, batch: Batch) -> bool:
        """Waits until the batch is committed and applied. Returns whether this gateway did that."""
        return await self._unplaced.ask(batch, None)

    def has_seen_all_since(self, generation: int, mark: Mark) -> bool:
        """Whether the state came from that mark by entries that were applied here."""
        is_same = generation == self.state.generation and self.state.has_passed(mark)
        return is_same and mark.entry >= self._loaded_at

    async def _serve_batches(self) -> None:
        """Tries for the next index, with an entry of the batches that the log still lacks."""
        waiters, state = await self._unplaced.unanswered(), self.state
        parts = [unowned_entry(self._opening())] if self._owes_era else []
        opens_era, chosen = bool(parts), list[Waiter[Batch, bool]]()
        for waiter in waiters:
            if self.batches.is_settled(batch := waiter.request):
                waiter.answer.set_result(False)
            elif batch.state not in (None, state):
                waiter.answer.set_exception(Unavailable(MOVED_ON))
            elif not parts or sum(map(len, [*parts, batch.entry])) <= SHARED_ENTRY_BYTES:
                parts.append(batch.entry)
                chosen.append(waiter)
        if not still_waiting(waiters):
            return
        try:
            if await self._try_append(state, join_entries(parts), [one.request for one in chosen]):
                self._owes_era &= not opens_era
                for waiter in still_waiting(chosen):
                    waiter.answer.set_result(True)
        except Unavailable as error:
            await self._note(error)
        except CubelakeError as error:
            for waiter in still_waiting(waiters):
                waiter.answer.set_exception(error)

    async def _try_append(self, state: State, entry: bytes, batches: list[Batch]) -> bool:
        """Returns whether the entry is now applied. Otherwise it may or may not be in the log."""
        index = state.index + 1
        taken = self.log_replicas.highest() >= index  # even if the store has forgotten that
        appended = self.ready and not taken and await self._append(state, index, entry, batches)
        if appended and not self._doubt_if_restarted():
            return await self._commit(state, index, entry)
        await self._finish_pending(await self._catch_up())
        return False

    async def _append(self, state: State, index: int, entry: bytes, batches: list[Batch]) -> bool:
        """A batch that may be in the log is bound to this state, since another could hide it."""
        may_be_placed = True
        try:
            appended = await self.store.append(state.generation, index, entry)
            may_be_placed = appended or self.store.is_remote  # which may be asked twice
        except StoreLocked:
            may_be_placed = False
            raise
        finally:
            for batch in batches if may_be_placed else ():
                batch.state = state
        return appended

    async def _commit(self, state: State, index: int, entry: bytes) -> bool:
        try:
            await self.log_replicas.save_entry(state.generation, state.mark(index - 1), entry)
        except Conflict as error:
            page = await self.store.read(index)
            if page.generation == state.generation and page.committed < index:
                self._refute(state.generation, str(error))
            return False  # Another gateway finished it long ago, and a checkpoint covers it.
        if is_committed := await self.store.commit(state.generation, index):
            if self.shortcut:
                await self.shortcut.post(state.generation, index, entry)
            self._apply(state, index, [entry])
        return is_committed

    async def _finish_pending(self, page: Page) -> None:
        state = self.state
        pending = state.generation == page.generation and state.index == page.committed < page.head
        if pending and page.entries:
            with self._reading_from(page.generation):
                decode_entry(page.entries[-1])  # Nodes must never be given a damaged one.
            await self._commit(state, page.head, page.entries[-1])

    async def _catch_up(self) -> Page:
        """Returns a page whose committed entries are all applied, and which ends with the head.

        Each round takes the steps below in order. A step that changes the store or the state,
        or leaves work to do, begins a new round.
        """
        while True:
            # 1. Hear the nodes before reading the store, so that a sound store is not behind them.
            if self._nodes_are_stale:
                await self.log_replicas.refresh()
                self._nodes_are_stale = False
            await self._claim_nodes()
            began = runtime().monotonic()
            standings = None if self._trusted else await self.log_replicas.hear()
            state, after, logged = self.state, self.state.index, self.log_replicas.highest()
            page = await self.store.read(after)
            is_same = page.generation == state.generation
            self._doubt_if_restarted()

            # 2. Rebuild a store that is empty, or has lost entries.
            if is_same and page.head < after:
                self._refuted = page.generation  # Remembered, as others may bring its head here.
            if page.head < logged or page.generation in (0, self._refuted):
                await rebuild_store(
                    self.store, page, self.log_replicas, lambda: self.state, self.creation
                )
                continue
            if not page.is_coherent(after if is_same else None):
                self._refute(page.generation, "its entries do not match its counts")

            # 3. Start from its checkpoint if it was rebuilt, or has trimmed the next entry.
            if not is_same or (page.head > after and not page.entries):
                with self._reading_from(page.generation):
                    await self._load(state)
                continue

            # 4. Apply what is committed. A long log comes in several pages.
            if self.shortcut and page.committed > state.index:
                await self.shortcut.post(page.generation, page.committed)
            self._apply_page(state, after, page)
            if after + len(page.entries) < page.head or self.state is not state:
                continue

            # 5. Believe the store once the nodes rule out a later entry.
            if not self._trusted:
                if standings is None or not await self._believe(page, standings):
                    continue
                self._compared_at = began

            # 6. Use a new generation only once the nodes have its checkpoint, and a lake of
            # an older format only once it is migrated. One entry does both.
            if not _is_open(state):
                await self._anchor(state, page)
                continue

            # 7. Note a restore before any change is taken.
            if self._owes_restore:
                await self._note_restore(state, page)
                continue
            if self.tenure:
                self.tenure.require_current(self.log_replicas.holders())
            return page

    async def _claim_nodes(self) -> None:
        if self.tenure and (not self._trusted or self.tenure.is_contested()):
            self._trusted = False
            await self.tenure.secure(self._is_filled)

    async def _is_filled(self) -> bool:
        """False for an empty store, and for one that an earlier move left behind."""
        logged, page = self.log_replicas.highest(), await self.store.read(0)
        return bool(page.generation) and page.head >= logged

    def _apply_page(self, state: State, after: int, page: Page) -> None:
        if page.checkpoint > self.checkpointed:
            self.checkpointed = page.checkpoint
            self.logged_bytes, self.replay_seconds = 0, 0.0
        with self._reading_from(page.generation):
            self._apply(state, after + 1, page.entries[: max(page.committed - after, 0)])

    async def _believe(self, page: Page, standings: Sequence[ReplicaStanding]) -> bool:
        """Raises Unavailable while there is doubt. Returns False to have the store read again."""
        state = self.state
        self._require_no_doubt(state, standings)
        self.log_replicas.check_owner(state)
        await self._finish_pending(page)  # An old copy may predate its commit.
        if self.state is not state or state.index < page.head:
            return False
        self._require_no_doubt(state, standings)  # That entry may have named other holders.
        self.log_replicas.refuse_forked(standings, state)
        if self.creation:
            self.creation.remove()
        self._owes_restore |= self._may_be_restored(state, standings)
        self._trusted = self._owes_era = True
        self._believed = state
        return True

    def _may_be_restored(self, state: State, standings: Sequence[ReplicaStanding]) -> bool:
        """Only other sites can tell, and only they can be misled by it."""
        is_vouched = self._believed is state or (self.witness and self.witness.is_confirmed())
        if self.is_alone or is_vouched:
            return False
        return self.log_replicas.rests_on_copies(standings, state)

    async def _note_restore(self, state: State, page: Page) -> None:
        """The checkpoint ends the disks' signs of it, so that a later start does not wait again."""
        if state.tables.maintenance.stage != "over":
            await self._replicate_checkpoint(state)
            self._owes_restore = False
        elif page.committed < page.head:
            await self._finish_pending(page)
        elif state.index == page.head:
            note = records.AdvanceMaintenance(state.tables.maintenance.period, "rescued")
            entry = encode_entry([*self._opening(), note])
            if await self.store.append(state.generation, page.head + 1, entry):
                await self._commit(state, page.head + 1, entry)

    def _require_no_doubt(self, state: State, standings: Sequence[ReplicaStanding]) -> None:
        if state.index == state.tables.rescued != 0:
            return  # A rescue is the operator's word.
        has_moved = self.tenure and self.tenure.has_taken_over
        if self.witness and self.witness.is_confirmed() and not has_moved:
            return
        if reason := self.log_replicas.doubt(standings, state):
            raise Unavailable(reason)

    def _doubt_if_restarted(self) -> bool:
        """Returns whether the store is in doubt. It may lack what other gateways acknowledged."""
        if self._trusted and self.witness and self.witness.may_have_restarted(self._compared_at):
            self._trusted, self._nodes_are_stale = False, True
        return not self._trusted

    def _refute(self, generation: int, reason: str) -> NoReturn:
        """Stops trusting the store, so that the next read rebuilds it from the nodes."""
        self._refuted, self._trusted, self._believed = generation, False, None
        raise Unavailable(f"the store is damaged or has lost entries: {reason}")

    @contextlib.contextmanager
    def _reading_from(self, generation: int) -> Iterator[None]:
        """Takes bytes that cannot be decoded for damage to the store.

        If they are only of a newer format, the nodes have the same, and the rebuild fails too.
        """
        try:
            yield
        except Unavailable:
            raise
        except (CubelakeError, ValueError, LookupError, zlib.error, msgspec.DecodeError) as error:
            self._refute(generation, str(error))

    def _apply(self, state: State, first: int, entries: list[bytes]) -> None:
        for index, entry in enumerate(entries, first):
            if index == state.index + 1:
                began = (clock := runtime().thread_clock())()
                if state.tables.format < FORMAT:
                    self.migrated_at = index
                try:
                    outcomes = apply_entry(state, entry)
                except HalfApplied as error:
                    self._give_up(state, error)
                self.replay_seconds += clock() - began
                self.logged_bytes += len(entry)
                self.trouble = "it did not answer in time"  # Earlier reasons no longer hold.
                if state.appended == index:
                    self.last_step = runtime().monotonic()
                self.batches.note_applied(entry, outcomes)
                self.changed.set()
                self.changed = asyncio.Event()

    def _give_up(self, state: State, error: HalfApplied) -> NoReturn:
        """A gateway that is starting drops the state, and has the store rebuilt from the nodes."""
        if self._current_at > -math.inf:  # Running requests hold the state too.
            halt(f"{error}, so the gateway stops")
        self.state = State()
        self.view = View(self.state)
        self._refute(state.generation, str(error))

    async def _load(self, outdated: State) -> None:
        """Keeps a state that has passed the checkpoint meanwhile, since readers rely on it."""
        async with self._loading:
            if self.state is not outdated:
                return
            loaded = await asyncio.to_thread(replay, await self.store.load_checkpoint())
            if self.shortcut and loaded.generation:
                await self.shortcut.post(loaded.generation, loaded.index)
            if loaded.generation != outdated.generation or loaded.index > outdated.index:
                self.state, self.view, self._loaded_at = loaded, View(loaded), loaded.index
                self._believed = loaded if self._trusted else None

    async def _anchor(self, state: State, page: Page) -> None:
        """Copies a new generation's checkpoint to the nodes. It is not used before that."""
        if page.committed < page.head:
            await self._finish_pending(page)
        elif state.index == page.head:
            checkpoint = await self._replicate_checkpoint(state)
            entry = encode_entry([*self._opening(), records.Anchor(state.generation)])
            if await self.store.append(state.generation, checkpoint.index + 1, entry):
                await self._commit(state, checkpoint.index + 1, entry)

    async def _replicate_checkpoint(self, state: State) -> Checkpoint:
        checkpoint = await snapshot(state)
        await self.log_replicas.save_checkpoint(checkpoint, state.mark(checkpoint.index - 1))
        return checkpoint

    async def _note(self, error: Exception) -> None:
        if isinstance(error, StoreSilent) and self.explain_silence:
            error = Unavailable(await self.explain_silence() or str(error))
        if isinstance(error, StoreLocked) and self.lockout:
            with contextlib.suppress(Unavailable):  # The next call meets the lock again.
                if await self.lockout.end(self.state):
                    self._trusted = False
        if str(error) != self.trouble:
            unforeseen = None if isinstance(error, Unavailable) else error
            log.warning("catalog: %s", error, exc_info=unforeseen)
        self.trouble = str(error)
        await asyncio.sleep(RETRY_PAUSE)
