"""Makes a stripe's body, from copies of volumes or from other stripes."""

import asyncio
import contextlib
import os
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import IO, Any, TypeVar

import numpy as np

from cubelake import kernel, sealed
from cubelake.config import Settings
from cubelake.errors import Conflict, StorageFull, Unavailable
from cubelake.model.arrays import Ints
from cubelake.model.slices import SLOT_POSITIONS, FieldList, expand, table_of
from cubelake.node import table
from cubelake.node.calls import BuildStripe, Holders, ShardInfo, StripeMember
from cubelake.node.copies.repairing import batches, fetch_fields, read_verified
from cubelake.node.copies.volume import VolumeCopy, address_keys
from cubelake.node.shards import file
from cubelake.node.shards.gathering import Got, Peers, StripeGroup
from cubelake.node.shards.memory import SealingMemory
from cubelake.node.shards.merging import longest_window, merged
from cubelake.node.shards.sending import NewStripe, ShardSender
from cubelake.node.storage.disk import Disk, writing
from cubelake.node.storage.files import write_at
from cubelake.node.table import AT_COLUMN, AT_POSITION, DIGEST, INDEX_LENGTH, LENGTH, OFFSET, SEAL
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import RELIEF, disk_user
from cubelake.transport.admission import Handler

T = TypeVar("T")
SCRATCH_A_BYTE = 1.3
MEMORY_A_BYTE = 1.02  # Cubes seldom take more. The scratch file has the rest.
NOTES_A_BYTE = 1 / 512  # of a merge. The lengths of cubes are the most.
WINDOW_BYTES = 240 << 20  # in which sealing reads its fields ahead, and later cuts its shards
NICENESS = 10  # not the lowest priority, since a starved thread may be holding the GIL


def _yield_to_others() -> None:
    if sys.platform == "linux":  # Only there is this the calling thread's alone.
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, 0, NICENESS)


class Builder:
    def __init__(
        self, disk: Disk, peers: Peers, put_own: Handler, memory: SealingMemory, settings: Settings
    ) -> None:
        """`put_own` is this node's handler of PutShard."""
        self._disk, self._peers, self._put_own = disk, peers, put_own
        self._memory, self._piece_scale = memory, settings.piece_scale
        self.pool = runtime().thread_pool(settings.threads, "seal", _yield_to_others)

    async def build(self, call: BuildStripe) -> ShardInfo:
        """Returns once every shard is synced. Nothing that was on any disk changes."""
        needed = 0 if call.copy_from else int(SCRATCH_A_BYTE * call.bytes)
        spare = await asyncio.to_thread(self._disk.measure_spare, needed)
        if not call.copy_from and needed > spare:
            raise StorageFull("the node has no room to seal in")
        windows, scratch = self._memory_for(call)
        async with self._memory.lease(windows + scratch) as memory:
            job = _Job(
                self._disk, self._peers, call, self.pool, memory[windows:], self._piece_scale
            )
            try:
                sender = ShardSender(self._peers, self._put_own, call, job)
                info = await sender.send(await job.make(memory[:windows]), memory[:windows])
            finally:
                job.end()
        self._disk.counters["merged_bytes" if call.copy_from else "sealed_bytes"] += info.bytes
        return info

    def _memory_for(self, call: BuildStripe) -> tuple[int, int]:
        """For windows, and for scratch. A merge takes long, and so leaves half to sealing."""
        most, whole = self._memory.largest_lease, 2 * call.bytes + call.data_shards * file.BLOCK
        if not call.copy_from:
            return min(WINDOW_BYTES, whole), int(MEMORY_A_BYTE * call.bytes) + file.BLOCK
        notes = min(int(NOTES_A_BYTE * call.bytes) + file.BLOCK, most // 8)
        return min(call.data_shards * longest_window(call), whole, most // 2 - notes), notes


class _Job(Executor):
    """Its scratch files have no names, and are freed once it has ended and no thread uses them.

    So all of its work for threads is submitted to the job itself.
    """

    def __init__(
        self,
        disk: Disk,
        peers: Peers,
        call: BuildStripe,
        pool: Executor,
        memory: memoryview,
        piece_scale: int,
    ) -> None:
        self.abandoned, self._memory, self._piece_scale = False, memory, piece_scale
        self._disk, self._peers, self._call, self._pool = disk, peers, call, pool
        self._work: list[Future[Any]] = []  # that may still be running
        self._scratch: list[IO[bytes]] = []
        self._entries: list[Ints] = []  # at their addresses in the stripe
        self._fds: list[Ints] = []
        self._own: list[tuple[VolumeCopy, Ints]] = []
        self._fetched_file: IO[bytes]  # fields that this disk lacks
        self._body_file: IO[bytes]
        self._fetched_bytes = 0

    async def make(self, spare: memoryview) -> NewStripe:
        """It may use `spare` until it returns."""
        call = self._call
        await self._run(self._open_scratch)
        if call.copy_from:
            scratch = self._body_file.fileno(), self._memory
            return await merged(call, self._peers, self, *scratch, self._go_on, self._piece_scale)
        recoded = call.same_as and await self._recode(*call.same_as)
        built, fields, size = recoded or await self._seal(spare)

        async def read_into(start: int, out: memoryview) -> None:
            with writing():
                await self._run(built.read_into, start, out)

        return NewStripe(built, read_into, fields, size)

    def submit(self, work: Callable[..., T], /, *arguments: Any, **named: Any) -> Future[T]:
        self._go_on()
        self._work = [one for one in self._work if not one.done()]
        self._work.append(future := self._pool.submit(work, *arguments, **named))
        return future

    def end(self) -> None:
        self.abandoned = True
        if running := next((work for work in self._work if not work.done()), None):
            running.add_done_callback(lambda _: self.end())
        else:
            self._pool.submit(self._free_scratch)

    def _free_scratch(self) -> None:
        """A traceback may keep other descriptors open until the next garbage collection."""
        for scratch in self._scratch:
            with scratch:
                scratch.truncate(0)

    def _run(self, work: Callable[..., T], *arguments: Any) -> asyncio.Future[T]:
        return asyncio.wrap_future(self.submit(work, *arguments))

    async def _seal(self, spare: memoryview) -> tuple[sealed.Built, int, int]:
        """With its fields, and their bytes of GRIB."""
        for slot, member in enumerate(self._call.members):
            await self._collect(slot, member)
        built, entries = await self._run(self._build, spare), np.concatenate(self._entries)
        return built, len(entries), int(entries[:, LENGTH].sum())

    async def _recode(self, holders: Holders, mark: int) -> tuple[sealed.Built, int, int] | None:
        """The same from a stripe's shards, in large reads. None if any block of them is lost."""
        info, head = await self._peers.fetch_head(holders, mark)
        group = StripeGroup(self._peers, holders, info, verify=True, upkeep=True)
        scratch = self._body_file.fileno(), self._memory
        body = await self._run(sealed.Recoding, head, *scratch, self._go_on)

        def keep(offset: int, shards: list[Got]) -> None:
            with writing():
                for index, got in enumerate(shards):
                    body.put(index * info.length + offset, got.data)

        for blocks in file.in_batches(np.arange(file.count_blocks(info))):
            shards = await group.data_shards(file.block_ranges(info, blocks))
            if not all(got.sound.all() for got in shards):
                if group.unreached:
                    raise Unavailable(f"too few shards of stripe {info.stripe} answer")
                return None
            await self._run(keep, int(blocks[0]) * file.BLOCK, shards)
        self._disk.counters["recoded_bytes"] += info.bytes
        return body.built(), info.fields, info.bytes

    def _open_scratch(self) -> None:
        with writing():
            for _ in range(2):
                self._scratch.append(tempfile.TemporaryFile(dir=self._disk.root))  # noqa: SIM115
        self._fetched_file, self._body_file = self._scratch

    async def _collect(self, slot: int, member: StripeMember) -> None:
        """From this disk where it can. The rest is fetched into a scratch file."""
        wanted = await self._run(self._take_own, slot, member)

        async def keep(entries: Ints, records: memoryview) -> None:
            await self._run(self._keep, slot, entries, records)

        for origin in member.origins:
            if len(wanted):
                peer = self._peers.to(origin.source, bulk=True)
                wanted = await fetch_fields(peer, origin, wanted, keep)
        if len(wanted):
            raise Unavailable(f"no node gives {len(wanted)} fields of volume {member.volume}")

    def _take_own(self, slot: int, member: StripeMember) -> FieldList:
        slices = table_of(member.slices)
        volume = self._disk.volume(member.volume)
        if volume is None:
            return expand(slices)
        entries, damaged = volume.look_up(slices), self._disk.damage.get(member.volume, ())
        sound = (entries[:, LENGTH] > 0) & ~np.isin(address_keys(entries), list(damaged))
        self._own.append((volume, entries[sound]))
        self._add(slot, entries[sound], volume.fd)
        return expand(slices)[~sound]

    def _keep(self, slot: int, entries: Ints, records: memoryview) -> None:
        with writing():
            write_at(self._fetched_file.fileno(), records, self._fetched_bytes)
        placed, sizes = entries.copy(), table.sizes(entries)
        placed[:, OFFSET] = self._fetched_bytes + sizes.cumsum() - sizes
        self._fetched_bytes += len(records)
        self._add(slot, placed, self._fetched_file.fileno())

    def _add(self, slot: int, entries: Ints, fd: int) -> None:
        self._entries.append(entries := entries.copy())
        entries[:, AT_POSITION] += slot * SLOT_POSITIONS
        self._fds.append(np.full(len(entries), fd))

    def _build(self, spare: memoryview) -> "sealed.Built":
        entries, fds = np.concatenate(self._entries), np.concatenate(self._fds)
        order = address_keys(entries).argsort()
        entries, fds = entries[order], fds[order]
        stored = kernel.StoredFields.of(fds, *entries.T[[OFFSET, LENGTH, INDEX_LENGTH, SEAL]])
        scratch = self._body_file.fileno()
        try:
            with writing():
                return sealed.build(
                    stored,
                    entries[:, [AT_COLUMN, AT_POSITION]],
                    entries[:, DIGEST:],
                    scratch,
                    go_on=self._go_on,
                    piece_scale=self._piece_scale,
                    cubes=self._call.cubes,
                    memory=self._memory,
                    spare=spare,
                )
        except sealed.Unsealable as error:
            if not self._finds_damage():
                raise Conflict(f"{len(error.fields)} fields do not come back as sent") from error
            raise Unavailable("some fields are damaged here, and must be repaired first") from error

    def _finds_damage(self) -> bool:
        sound = sum(
            len(read_verified(self._disk, volume, batch, cached=True)[0])
            for volume, entries in self._own
            for batch in batches(entries)
        )
        return sound < sum(len(entries) for _, entries in self._own)

    def _go_on(self) -> None:
        """Analysts may have begun to follow its volumes since it was ordered."""
        if self.abandoned:
            raise Unavailable("the caller has left")
        call, followed = self._call, self._disk.followed.in_demand
        if followed and any(member.volume in followed for member in call.members):
            call.is_followed = True
        if call.is_followed and (user := disk_user.get()) and user.name != RELIEF:
            disk_user.set(user._replace(name=RELIEF))
