"""Finds damage, and fetches good copies from other nodes. Both are held to a rate."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from weakref import WeakValueDictionary

import numpy as np

from cubelake.config import Settings
from cubelake.errors import Conflict, Unavailable
from cubelake.model.arrays import Ints
from cubelake.model.slices import (
    COUNT,
    POSITION,
    VOLUME,
    FieldList,
    expand,
    gather,
    slices_at,
    table_of,
)
from cubelake.node import table
from cubelake.node.calls import Fetch, Fill, Origin, Restore, Verify
from cubelake.node.copies.volume import VolumeCopy, address_keys
from cubelake.node.storage.disk import Disk
from cubelake.node.table import ENTRY_WIDTH, LENGTH, OFFSET
from cubelake.scheduling.rate import Rate
from cubelake.transport import Callee, Credentials, Peer, Reply

BATCH_BYTES = 8 << 20
FETCH_FIELDS = 4096
FETCH_WAIT = 30.0
LEAST_SHARD_RATE = 20e6  # of a busy hard disk that also helps to rebuild three other shards


def first_batch(entries: Ints) -> Ints:
    return entries[: np.searchsorted(np.cumsum(table.sizes(entries)), BATCH_BYTES) + 1]


def batches(entries: Ints) -> Iterator[Ints]:
    """In the order of the file."""
    entries = entries[np.argsort(entries[:, OFFSET])]
    while len(entries):
        yield (batch := first_batch(entries))
        entries = entries[len(batch) :]


def read_verified(
    disk: Disk, volume: VolumeCopy, entries: Ints, *, cached: bool = False
) -> tuple[Ints, list[memoryview]]:
    """The intact entries and their records. Only with `cached` may the page cache give them."""
    records = [volume.read_record(entry) for entry in entries] if cached else volume.reread(entries)
    intact = np.array([record is not None for record in records], bool)
    if not intact.all():
        disk.report_damage(volume, entries[~intact])
    return entries[intact], [record for record in records if record is not None]


def serve_fetch(disk: Disk, call: Fetch) -> Reply[bytes]:
    slices = table_of(call.slices)
    if volume := disk.volume(int(slices[0, VOLUME])):
        entries = volume.look_up(slices)
        entries = entries[entries[:, LENGTH] > 0]
        while len(entries):
            batch = first_batch(entries)
            intact, records = read_verified(disk, volume, batch, cached=True)
            if records:
                return Reply(intact.tobytes(), records)
            entries = entries[len(batch) :]
    return Reply(b"")


def restore(disk: Disk, call: Restore, records: memoryview) -> None:
    entries = table_of(call.entries, ENTRY_WIDTH)
    with disk.restoring:
        if volume := disk.volume(call.volume):
            places = entries[:, [table.AT_COLUMN, table.AT_POSITION]].tolist()
            held = volume.look_up(slices_at([(call.volume, column, at) for column, at in places]))
            other = (held[:, table.DIGEST :] != entries[:, table.DIGEST :]).any(axis=1)
            if (other & (held[:, LENGTH] > 0)).any():
                raise Conflict("different bytes are already saved for a field that was sent again")
        disk.append(call.volume, entries, records)
    disk.damage.get(call.volume, set()).difference_update(address_keys(entries).tolist())
    disk.counters["restored_fields"] += len(entries)


async def fetch_fields(
    peer: Callee,
    origin: Origin,
    wanted: FieldList,
    keep: Callable[[Ints, memoryview], Awaitable[None]],
    turn: asyncio.Lock | None = None,
) -> FieldList:
    """Hands `keep` the entries and records of each batch. Returns what is still wanted."""
    passed, wait = 0, FETCH_WAIT + origin.shard_bytes / LEAST_SHARD_RATE
    with contextlib.suppress(Unavailable):
        while passed < len(wanted):
            asked = gather(wanted[passed : passed + FETCH_FIELDS])
            asked[:, VOLUME], asked[:, POSITION] = origin.volume, asked[:, POSITION] + origin.shift
            async with turn or contextlib.nullcontext():
                reply = await peer.call(Fetch(asked.tobytes(), origin.holders), timeout=wait)
                entries = table_of(reply.value, ENTRY_WIDTH).copy()
                if not len(entries):
                    passed += FETCH_FIELDS
                    continue
                entries[:, table.AT_POSITION] -= origin.shift
                await keep(entries, reply.body)
            wanted = wanted[~np.isin(wanted.address_keys(), address_keys(entries))]
    return wanted


class CopyRepairer:
    def __init__(self, disk: Disk, credentials: Credentials, settings: Settings) -> None:
        self._disk = disk
        self._credentials = credentials
        self._settings = settings
        self._turn = asyncio.Lock()  # One fetch at a time makes the rate the node's.
        self._checking_turn = asyncio.Lock()  # Apart, so that no repair waits behind a check.
        self._filling: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()

    async def fill(self, call: Fill) -> int:
        """One at a time for a volume, or two janitors would have its fields stored twice."""
        async with self._filling.setdefault(call.volume, asyncio.Lock()):
            return await self._fill(call)

    async def _fill(self, call: Fill) -> int:
        self._disk.whole.discard(call.volume)
        if not call.closed:
            self._disk.finished.discard(call.volume)
        reported = set(self._disk.damage.get(call.volume, ()))
        wanted = await asyncio.to_thread(self._lacking, call, reported)
        for origin in [*(Origin(source, call.volume) for source in call.sources), *call.sealed]:
            if len(wanted):
                wanted = await self._fetch_from(origin, call.volume, wanted)
        damage = self._disk.damage.get(call.volume, set())
        damage -= reported.difference((wanted.address_keys()).tolist())  # repaired
        if not (len(wanted) or damage):
            self._disk.damage.pop(call.volume, None)
            if call.closed and await asyncio.to_thread(self._holds_no_others, call):
                self._disk.whole.add(call.volume)
        return len(wanted)

    def _holds_no_others(self, call: Fill) -> bool:
        """Only this disk could tell a new janitor that an abandoned part has yet to be freed."""
        volume, named = self._disk.volume(call.volume), table_of(call.slices)[:, COUNT].sum()
        return volume is not None and bool(len(volume.entries()) == named)

    async def verify(self, call: Verify) -> int:
        """The table is read again too, since a restart would know only what that file says."""
        slices = table_of(call.slices)
        volume = await asyncio.to_thread(self._disk.volume, call.volume)
        if volume is None or not await asyncio.to_thread(volume.is_in_place):
            return int(slices[:, COUNT].sum())
        entries = await asyncio.to_thread(volume.look_up, slices)
        held = entries[entries[:, LENGTH] > 0]
        if call.reread and len(held) == len(entries):
            if not await asyncio.to_thread(volume.table_matches_disk):
                await asyncio.to_thread(volume.write_table_again)
            for batch in batches(held):
                async with self._checking_turn:
                    await asyncio.to_thread(read_verified, self._disk, volume, batch)
                    await asyncio.sleep(table.sizes(batch).sum() / self._settings.repair_rate)
        damaged = np.isin(address_keys(held), list(self._disk.damage.get(call.volume, ())))
        return len(entries) - len(held) + int(damaged.sum())

    async def scrub(self, number: int, rate: Rate) -> None:
        """Only threads hold the volume, since whoever closes a deleted file waits for the disk."""

        def check_table() -> list[Ints]:
            volume = self._disk.volume(number)
            if volume and not volume.table_matches_disk():
                volume.write_table_again()
            return list(batches(volume.entries())) if volume else []

        def check(batch: Ints) -> None:
            if volume := self._disk.volume(number):
                places = batch[:, [table.AT_COLUMN, table.AT_POSITION]].tolist()
                now = volume.look_up(slices_at([(number, column, at) for column, at in places]))
                read_verified(self._disk, volume, batch[(batch == now).all(axis=1)])

        for batch in await asyncio.to_thread(check_table):
            await rate.wait_for(size := int(table.sizes(batch).sum()))
            if not self._disk.holds(number):
                break
            await asyncio.to_thread(check, batch)
            self._disk.counters["scrubbed_bytes"] += size

    def _lacking(self, call: Fill, damaged: set[int]) -> FieldList:
        slices = table_of(call.slices)
        fields = expand(slices)
        if volume := self._disk.volume(call.volume):
            entries = volume.look_up(slices)
            bad = (entries[:, LENGTH] == 0) | np.isin(address_keys(entries), list(damaged))
            fields = fields[bad]
        # Position by position, as they were first written, so that expiry frees whole pages.
        return fields[np.lexsort((fields.column, fields.position))]

    async def _fetch_from(self, origin: Origin, volume: int, wanted: FieldList) -> FieldList:
        async def keep(entries: Ints, records: memoryview) -> None:
            await self._append(volume, entries, records)
            self._disk.counters["repaired_bytes"] += len(records)
            await asyncio.sleep(len(records) / self._settings.repair_rate)

        source = origin.source
        peer = Peer(source.name, source.host, source.port, self._credentials)
        with contextlib.closing(peer):
            return await fetch_fields(peer, origin, wanted, keep, self._turn)

    async def _append(self, volume: int, entries: Ints, records: memoryview) -> None:
        """Even if cancelled, it ends only with its thread, so the next fill sees the fields."""
        writing = asyncio.create_task(
            asyncio.to_thread(self._disk.append, volume, entries, records)
        )
        try:
            await asyncio.shield(writing)
        finally:
            await asyncio.wait([writing])
