"""Answers the calls to one disk, with a queue, threads and a watchdog of its own."""

import asyncio
import contextlib
import contextvars
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor
from functools import partial
from pathlib import Path
from typing import Any

from cubelake import kernel
from cubelake.config import DiskConfig, LakeConfig, NodeConfig
from cubelake.errors import StorageFull, Unavailable
from cubelake.host.file_systems import unfit_for_data
from cubelake.host.process import Background
from cubelake.kernel.sheets import direct_counts
from cubelake.model.arrays import Buffer
from cubelake.model.slices import VOLUME, table_of
from cubelake.node import calls
from cubelake.node.budgets import Budgets
from cubelake.node.connections import Connections
from cubelake.node.copies.deposits import DepositMemory, Deposits
from cubelake.node.copies.loading import AGE_EVERY, LOAD_EVERY, age_followed, load_followed
from cubelake.node.copies.memory import FieldMemory
from cubelake.node.copies.repairing import CopyRepairer, restore, serve_fetch
from cubelake.node.journal import CHECKPOINT, ENTRY, Journal
from cubelake.node.reads.counting import CpuCounter
from cubelake.node.reads.machine import MachineReads
from cubelake.node.reads.serving import DiskReads, Pools
from cubelake.node.second_copies import SecondCopies
from cubelake.node.shards.aprons import Aprons
from cubelake.node.shards.awaiting import Awaiting
from cubelake.node.shards.building import Builder
from cubelake.node.shards.gathering import Gatherer, Peers
from cubelake.node.shards.layers import LayerDecoder
from cubelake.node.shards.memory import SealingMemory
from cubelake.node.shards.reading import drive, fetch_sealed
from cubelake.node.shards.repairing import ShardRepairer
from cubelake.node.shards.shared import SharedWork
from cubelake.node.shards.store import ShardStore
from cubelake.node.shards.sweeps import TRIM_EVERY, SweptShards
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.history import DiskHistory
from cubelake.node.storage.label import DiskLabel
from cubelake.node.storage.removal import Remover
from cubelake.node.storage.room import Reserves, Room
from cubelake.node.storage.sharing import DiskContext, SharedPool
from cubelake.node.storage.watchdog import PROBE_PAUSE, WENT_BACK, Watchdog
from cubelake.node.table import ENTRY_WIDTH
from cubelake.node.upkeep import DiskUpkeep
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import DiskQueue, pace_repair, take_turn
from cubelake.transport import Credentials, Reply
from cubelake.transport.server import Handler

# The disk's deadlines, in units of `silence`. One sync may rightly take many seconds.
READ_SILENCES, SYNC_SILENCES = 2, 3
HANDOVER_MARGIN = 4.0  # seconds. A gateway's reads can go on for 3 after it last read its store.
# What one node may ask of another. None of it changes or removes what a disk holds.
FOR_NODES = (
    calls.FetchDeposit,
    calls.Fetch,
    calls.FetchHead,
    calls.ReadShards,
    calls.ReadRanges,
    calls.DecodeWindow,
    calls.PutShard,
    calls.FinishShard,
    calls.ListWaits,
)


def threaded(work: Callable[[Any, memoryview], Any], pool: Executor | None) -> Handler:
    """A cancelled call that is still queued never reaches the disk."""

    async def handle(call: Any, body: memoryview) -> Any:
        return await asyncio.get_running_loop().run_in_executor(pool, work, call, body)

    return handle


class Commons:
    """What the disks of one node share. None of it is held for long by a disk that hangs."""

    def __init__(self, config: LakeConfig, section: NodeConfig) -> None:
        self.settings, self.site = config.settings, config.locate(section.name).site
        self.note_disks(config, section)
        self.credentials = Credentials.of(config, section.name)
        self.connections = Connections(self.credentials)
        self.deposit_memory, self.shared_work = DepositMemory(), SharedWork()
        self.awaiting = Awaiting()
        self.budgets, self.reads = Budgets.of(config, section), MachineReads(self.settings.threads)
        self.swept: list[SweptShards] = []
        self.sealing_memory = SealingMemory(self.budgets.sealing)
        self.field_memory = FieldMemory(self.budgets.open_steps, config.settings.piece_scale)

    def note_disks(self, config: LakeConfig, section: NodeConfig) -> None:
        """Takes the part of the config that may change while the node runs."""
        self.section, self.disks = section, len(section.all_disks())
        self.reserves = Reserves.of(config, section)


class DiskService:
    """Making one waits for the disk, so it is made on a thread."""

    def __init__(self, commons: Commons, section: DiskConfig, folder: Path) -> None:
        settings, is_alone = commons.settings, not commons.section.disks
        capacity, heads = section.capacity or commons.section.capacity, commons.budgets.shard_tables
        self.disk = Disk(folder, capacity, commons.disks, heads, commons.field_memory)
        try:
            self.label = DiskLabel(self.disk.root, commons.site)
        except Exception:
            self.disk.close()
            raise
        self._history = DiskHistory(self.disk.root)
        self._commons, self._name = commons, section.name
        self._unfit = unfit_for_data(self.disk.root, settings.zfs_syncs)
        self.accepted = asyncio.Event()  # by a gateway, as a disk of its lake
        self.remover = Remover(self.disk, settings)
        self._settings = settings
        self._journal: Journal | None = None
        self._opening_journal, self._probing = runtime().lock(), runtime().lock()
        self.copy_repairer = CopyRepairer(self.disk, commons.credentials, settings)
        self._incarnation = runtime().random.getrandbits(48)
        self._told = self._restorations = 0
        self._damaged_strays: list[int] = []
        self._expiry_lead: float | None = None  # of the time for expiry, on the monotonic clock
        # Apart, so that neither reads nor commits wait behind the other's disk work.
        self.watchdog = watchdog = Watchdog()
        threads, silence = settings.threads, settings.silence
        watch = partial(watchdog.watch, "read", READ_SILENCES * silence)
        self._readers, self._bulk_readers = SharedPool(threads, watch), SharedPool(threads, watch)
        self._reducers = watchdog.pool(threads, "read", SYNC_SILENCES * silence)
        self._disk_queue = DiskQueue(settings.disk_operations, commons.reads.crew.is_starved)
        kernel.read_in_turns(take_turn, runtime().shows_cache)
        self._writers = watchdog.pool(threads, "write", SYNC_SILENCES * silence)
        self._log_writer = watchdog.pool(1, "write", SYNC_SILENCES * silence)
        others = (watchdog.pool(None, "call", SYNC_SILENCES * silence) for _ in range(2))
        self.context = DiskContext("" if is_alone else section.name, self._disk_queue, *others)
        self.background = Background()
        self.addressee = calls.addressee(section.name, self.label.serial)
        self._cpu = CpuCounter(self.disk.counters)
        self.shards = ShardStore(self.disk, commons.swept)
        self._swept = SweptShards(self.disk, self._disk_queue, settings.cached_share)
        self._peers = Peers(
            commons.connections,
            self.addressee,
            self._read_shards,
            commons.shared_work,
            commons.awaiting,
            commons.reads,
        )
        self.take_share()
        self._layers = LayerDecoder(self.disk, self._peers, self._reducers, threads)
        pools = Pools(self._readers, self._bulk_readers, self._reducers)
        self._aprons = Aprons(self.disk, self._peers, self._in_background)
        parts = self._peers, pools, self._layers.collect, self._aprons
        self.reads = DiskReads(self.disk, self.context, *parts)
        self.deposits = Deposits(commons.deposit_memory, self._peers, threads)
        put_own = threaded(self._put_shard, None)
        self._builder = Builder(self.disk, self._peers, put_own, commons.sealing_memory, settings)
        self._shard_repairer = ShardRepairer(self.disk, self._aprons, self._peers, settings)
        self._second_copies = SecondCopies(self.reads, self.context, self._peers, settings)
        self.upkeep = DiskUpkeep(
            self.disk,
            self.remover,
            self.copy_repairer,
            self._shard_repairer,
            lambda: self.journal,
            settings,
        )

    def take_share(self) -> None:
        """Of what the node divides among the disks that it has now."""
        self.disk.share_among(self._commons.disks)
        self._peers.share_among(self._commons.disks)
        # The kernel counts for the whole process, so only one disk reports that.
        self._is_first = self._name == self._commons.section.all_disks()[0].name

    @property
    def journal(self) -> Journal:
        """Opening it writes to it, so that waits until someone of its own lake asks."""
        if self._journal is None:
            with self._opening_journal:
                self._journal = self._journal or Journal(self.disk.root)
        return self._journal

    def handlers(self) -> dict[type, Handler]:
        disk = self.disk
        handlers: dict[type, Handler] = {
            calls.Pulse: self._pulse,
            calls.AppendFields: threaded(self._append, self._writers),
            calls.AppendDeposit: self._append_deposit,
            **self.deposits.handlers(),
            calls.Restore: threaded(lambda call, body: restore(disk, call, body), self._writers),
            calls.Fetch: self._fetch,
            calls.ListCached: threaded(lambda *_: disk.cached.numbers(), None),
            calls.ReadCached: threaded(lambda call, _: disk.cached.read(call), self._bulk_readers),
            calls.TrimCached: self._trim_cached,
            calls.CopyShard: lambda call, _: self._second_copies.make(call),
            calls.BuildStripe: lambda call, _: self._builder.build(call),
            calls.PutShard: threaded(self._put_shard, None),
            calls.FinishShard: lambda call, head: self._shard_repairer.finish(call.info, head),
            calls.ReadShards: lambda call, _: self._read_shards(call),
            calls.DecodeWindow: lambda call, _: self._layers.serve(call),
            calls.FetchHead: threaded(self._fetch_head, None),
            calls.InspectShard: self._inspect_shard,
            calls.FillShard: self._fill_shard,
            calls.FitApron: lambda call, _: self._aprons.fit(call),
            calls.Fill: self._fill,
            calls.Verify: lambda call, _: self.copy_repairer.verify(call),
            calls.Cleanup: threaded(self._cleanup, None),
            calls.Release: threaded(self._release, None),
            calls.Unfollow: threaded(lambda call, _: disk.followed.give_up(call.volume), None),
            calls.Delete: threaded(self._delete, self._log_writer),
            calls.Inventory: threaded(self._inventory, None),
            calls.Contents: threaded(self._contents, None),
            calls.SaveLog: threaded(self._save, self._log_writer),
            calls.Trim: threaded(self._trim, self._log_writer),
            calls.DumpLog: threaded(self._dump_log, None),
            calls.Recall: threaded(
                lambda call, _: Reply(None, [self.journal.recall(call.generation, call.index)]),
                None,
            ),
        }
        guarded = *FOR_NODES, calls.BuildStripe  # The last holds memory that other disks need.
        handlers |= {n: self.watchdog.guard(own) for n, own in handlers.items() if n in guarded}
        handlers = {kind: self.context.around(handler) for kind, handler in handlers.items()}
        return handlers | {
            calls.ListWaits: self._peers.awaiting.tell,
            calls.Read: self._second_copies.read,
            **self._commons.reads.handlers(),
        }

    async def look_after_disk(self) -> None:
        """Not before it is accepted, so that another lake's disk stays as it is."""
        await self.accepted.wait()
        self.context.enter()
        self.disk.cached.limit_to(self._settings.cached_share)
        self.background.spawn(self._second_copies.open_all())
        self.upkeep.start(self.background)
        self.background.repeat(self.probe_disk, PROBE_PAUSE)
        self.background.repeat(partial(load_followed, self.disk), LOAD_EVERY)
        self.background.repeat(partial(age_followed, self.disk), AGE_EVERY)
        if self._name in self._commons.reserves.flash:
            self._commons.swept.append(self._swept)
            self.background.repeat(partial(asyncio.to_thread, self._swept.trim), TRIM_EVERY)

    def _in_background(self, work: Coroutine[None, None, None]) -> None:
        """As upkeep, though a user's call asks for it."""
        context = contextvars.copy_context()
        context.run(self.context.enter)
        context.run(self.background.spawn, work)

    async def probe_disk(self) -> None:
        await asyncio.to_thread(self._probe)

    def _probe(self) -> None:
        with self._probing:
            self.watchdog.probe(self.disk.root)
        with contextlib.suppress(OSError):
            self.disk.measure_spare()
        if self._journal:
            self._journal.probe()
            if not self.watchdog.went_back:
                self._journal.renew_stamp()

    def stop(self) -> None:
        self.background.cancel()
        self.deposits.drop_all()
        if self._swept in self._commons.swept:
            self._commons.swept.remove(self._swept)

    def close(self) -> None:
        """On a thread, after `stop`."""
        self._swept.trim(kept_for=0)
        if self._journal:
            self._journal.close()
        self.disk.close()

    def pulse_at_once(self, call: calls.Pulse) -> calls.Vitals | None:
        """Answers a heartbeat, unless that has to wait for the disk."""
        self.check()
        if self._is_of_another_lake(call):
            return self._label_only()
        if self._journal is None or (self._is_meant_for_disk(call) and self._has_to_be_saved(call)):
            return None
        if self._is_meant_for_disk(call):
            self._note(call)
        return self._vitals()

    async def _pulse(self, call: calls.Pulse, body: memoryview) -> calls.Vitals:
        if vitals := self.pulse_at_once(call):
            return vitals
        if self._journal is None:
            await asyncio.to_thread(lambda: self.journal)
        if self._is_meant_for_disk(call):
            self._note(call)
            await self._save_news(call)
        return self._vitals()

    def check(self) -> None:
        """Raises Unavailable while the disk is in trouble."""
        try:
            self.watchdog.check()
        except Unavailable:
            self.deposits.drop_all()
            raise

    def _is_of_another_lake(self, call: calls.Pulse) -> bool:
        return self.label.lake not in ("", call.lake)

    def _is_meant_for_disk(self, call: calls.Pulse) -> bool:
        is_judged = call.accepted_history == self._history.mark
        return call.accepted == self.label.serial and is_judged

    def _vitals(self) -> calls.Vitals:
        # In this order, since `logged` must cover what came before the claim, and `era` that entry.
        claim = self.journal.claim
        logged, (era_seen, era) = self.journal.highest, self.journal.era
        room, lead = self._room(), self._expiry_lead
        counts_direct = self._is_first and runtime().shows_cache
        of_log = {calls.KEEPING_THE_LOG: why} if (why := self.journal.failure) else {}
        return calls.Vitals(
            incarnation=self._incarnation + self.journal.resets + self._restorations,
            clock=runtime().wall_time(),
            free=room.for_ingest,
            used=self.disk.used,
            logged=logged,
            damaged=self.disk.damaged(),
            counters=dict(self.disk.counters) | (direct_counts() if counts_direct else {}),
            holdings=self.disk.holdings,
            told=self._told,
            restored=self.journal.restored,
            era=era,
            era_seen=era_seen,
            failures=self.background.failures.current() | of_log,
            serial=self.label.serial,
            lake=self.label.lake,
            aside=self.disk.aside_bytes,
            held=len(self.remover.held),
            for_repair=room.for_repair,
            for_sealing=room.for_sealing,
            stripe_bytes=room.stripe_bytes,
            unfit=self._unfit,
            claim=claim,
            seconds_a_read=self._disk_queue.seconds_a_read,
            longest_wait=self._disk_queue.longest_wait,
            expiry_limit=None if lead is None else lead + runtime().monotonic(),
            damaged_strays=self._damaged_strays,
            history=self._history.mark,
            cached=self.disk.cached.holdings,
            followed=self.disk.followed.in_demand,
        )

    def _room(self) -> Room:
        disk = self.disk
        largest = disk.largest_job.size, disk.largest_in_parts.size
        reserves = self._commons.reserves.of_disk(self._name)
        return reserves.divide(disk.used, max(0, disk.spare()), *largest)

    def _label_only(self) -> calls.Vitals:
        vitals = calls.Vitals(self._incarnation, runtime().wall_time(), 0, 0, 0, [], {})
        vitals.serial, vitals.lake = self.label.serial, self.label.lake
        vitals.history = self._history.mark
        return vitals

    def _note(self, call: calls.Pulse) -> None:
        self.accepted.set()
        self._told = max(self._told, call.index)
        if call.now is not None:
            self.remover.note_time(call.now)
        if call.expiry_limit is not None:
            self._expiry_lead = call.expiry_limit - runtime().monotonic()
        if call.damaged_strays is not None:
            self._damaged_strays = call.damaged_strays

    def _has_to_be_saved(self, call: calls.Pulse) -> bool:
        return bool(
            (call.claim and call.claim.outranks(self.journal.claim))
            or call.format > self.disk.format
            or self._history.is_news(call.history)
            or (call.lake and not self.label.lake)
        )

    async def _save_news(self, call: calls.Pulse) -> None:
        if call.claim and call.claim.outranks(self.journal.claim):
            with contextlib.suppress(Unavailable):  # Its vitals show that, and it is asked again.
                await self._log_writer.run(self.journal.note_claim, call.claim)
        if call.format > self.disk.format:
            await asyncio.to_thread(self.disk.upgrade, call.format)
        if self._history.is_news(call.history):
            await asyncio.to_thread(self._history.note, call.history)
        if call.lake and not self.label.lake:
            with contextlib.suppress(OSError):  # A full disk serves without, and is asked again.
                await asyncio.to_thread(self.label.write, call.lake)

    async def _read_shards(self, call: calls.ReadShards) -> Reply[bytes]:
        if call.haste == 1 and call.verify:  # A stripe that has lost more shards cannot wait.
            await pace_repair(int(call.table[:, calls.LENGTH].sum()))
        pool = None if call.verify else self._bulk_readers if call.bulk else self._readers
        serve = self.shards.serve if call.haste else partial(self._cpu.count, self.shards.serve)
        return await asyncio.get_running_loop().run_in_executor(pool, serve, call)

    async def _fetch(self, call: calls.Fetch, body: memoryview) -> Reply[bytes]:
        slices = table_of(call.slices)
        stripe = int(slices[0, VOLUME])
        if call.holders and (shard := await asyncio.to_thread(self.shards.get, stripe)):
            gatherer = Gatherer(self._peers, call.holders, bulk=True)
            steps = fetch_sealed(shard, slices)
            return await drive(steps, self._builder.pool, gatherer, self._layers.collect)
        return await asyncio.to_thread(serve_fetch, self.disk, call)

    def _put_shard(self, call: calls.PutShard, body: memoryview) -> None:
        self.shards.put(call.info, call.body_at, call.first, body[call.padding :], call.checksums)

    def _fetch_head(self, call: calls.FetchHead, body: memoryview) -> Reply[calls.ShardInfo]:
        if found := self.shards.head(call.stripe):
            return Reply(found[0].info, [found[1]])
        raise Unavailable(f"the node has no shard of stripe {call.stripe}")

    async def _inspect_shard(self, call: calls.InspectShard, body: memoryview) -> calls.ShardReport:
        if call.entry:
            await self._keep(call.stripe, call.entry)
        return await self._shard_repairer.inspect(call)

    async def _fill_shard(self, call: calls.FillShard, body: memoryview) -> int:
        await self._keep(call.stripe, call.entry)
        return await self._shard_repairer.fill(call)

    async def _keep(self, number: int, entry: int) -> None:
        self.remover.held.discard(number)  # It is wanted here after all.
        await asyncio.get_running_loop().run_in_executor(
            self._log_writer, self.journal.set_fence, number, entry
        )

    def _append(
        self, call: calls.AppendFields | calls.AppendDeposit, body: memoryview, index: Buffer = b""
    ) -> None:
        if call.volume in self.disk.finished:
            raise Unavailable("the volume was closed")
        if len(body) + len(index) > self._room().for_ingest:
            raise StorageFull("the node's disk is full")
        self._history.note(call.history)
        self.disk.append(call.volume, table_of(call.entries, ENTRY_WIDTH), body, index)

    async def _append_deposit(self, call: calls.AppendDeposit, body: memoryview) -> None:
        await self._writers.run(self._append, call, *self.deposits.field(call.ticket))
        self.disk.counters["deposited_fields"] += 1

    async def _fill(self, call: calls.Fill, body: memoryview) -> int:
        await self._keep(call.volume, call.index)
        return await self.copy_repairer.fill(call)

    def _release(self, call: calls.Release, body: memoryview) -> None:
        if call.others:
            self.disk.finished.add(call.volume)
        self.remover.release(call)

    def _delete(self, call: calls.Delete, body: memoryview) -> None:
        for number in call.volumes:
            if self.journal.fence(number) <= call.index and self.remover.delete(number, call):
                self.shards.discard_drafts(number)
                self.journal.drop_fence(number, call.index)

    async def _trim_cached(self, call: calls.TrimCached, body: memoryview) -> None:
        for number, slices in call.wanted.items():
            await asyncio.to_thread(self.disk.cached.trim, number, slices)

    def _cleanup(self, call: calls.Cleanup, body: memoryview) -> calls.CleanupReport:
        remover = self.remover
        if call.restore:
            try:
                remover.restore()
            finally:
                self._restorations += 1  # so that the janitor looks, as after a restart
        if call.free:
            remover.free(early=True, only=call.only)
        if call.go_on:
            remover.go_on()
        return calls.CleanupReport(remover.kept(), self._settings.keep_aside, len(remover.held))

    def _inventory(self, call: calls.Inventory, body: memoryview) -> list[int]:
        return self.disk.unsettled() if call.unsettled else self.disk.numbers()

    def _contents(self, call: calls.Contents, body: memoryview) -> bytes:
        volume = self.disk.volume(call.volume)
        return volume.entries().tobytes() if volume else b""

    def _save(self, call: calls.SaveLog, body: memoryview) -> None:
        kind = CHECKPOINT if call.checkpoint else ENTRY
        self.journal.admit(call.claim, self._settings.lease + HANDOVER_MARGIN)
        self.journal.take(call.generation, call.index, kind, bytes(body), call.era)

    def _dump_log(self, call: calls.DumpLog, body: memoryview) -> calls.LogDump:
        """A disk that has just been rolled back must be opened anew before it vouches."""
        if self.accepted.is_set():
            self._probe()
        if self.watchdog.went_back:
            raise Unavailable(WENT_BACK)
        return self.journal.dump(len(self.disk.numbers()))

    def _trim(self, call: calls.Trim, body: memoryview) -> None:
        self.journal.admit(call.claim, 0.0)
        self.journal.trim(call.index, call.era)
