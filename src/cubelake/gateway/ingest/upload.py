"""Takes a stream of GRIB onto nodes: split, describe, index and sync, a few batches at a time."""

import asyncio
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Collection
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake import grib, kernel
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Define
from cubelake.catalog.state import rescued
from cubelake.config import Settings
from cubelake.errors import StorageFull, TooLarge, Unavailable
from cubelake.gateway.ingest.committing.admissible import (
    described_otherwise,
    left_over_otherwise,
    refuse_other_units,
)
from cubelake.gateway.ingest.committing.owners import refuse_an_outsider
from cubelake.gateway.ingest.copying import Copying, MayLeave
from cubelake.gateway.ingest.deposits import Deposited, is_stand_in
from cubelake.gateway.ingest.fields import Recorded, Terms, UploadedField
from cubelake.gateway.ingest.placing.volumes import OpenVolume, Volumes
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.grib.messages.sections import only_field
from cubelake.grib.naming.stated import check_complete
from cubelake.grib.values.packing import has_bad_reference
from cubelake.host.process import Background
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Buffer
from cubelake.model.field import FieldHeader, Identity
from cubelake.model.slices import Address, slices_at, table_of
from cubelake.node import table
from cubelake.node.calls import AppendDeposit, AppendFields, Release
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import abandon, all_of
from cubelake.scheduling.threads import Threads
from cubelake.transport import Bundling

BATCH_BYTES = 2 << 20
GROUP_BYTES = 128 << 10  # of the first batch, so that new variables are named in parallel
# An upload's first fields are indexed on the event loop, up to about 2 ms of work in all.
QUICK_FIELDS, QUICK_BYTES, QUICK_CELLS = 16, 1 << 20, 1 << 19
MANY_PARTS = 128  # One copy of so many small buffers is cheaper than sending each to every node.
BYTES_IN_FLIGHT = 512 << 20  # of all uploads; beyond it, each has one batch at a time
MOST_FIELDS = 200_000
APPEND_WAIT = 20.0  # plus a second for each 5 MB
REPLY_HOLD = 0.05  # for which a node waits to answer appends together. No copy lags so soon.
RESEND_RATE = 200e6  # bytes a second, through a gateway


@dataclass(slots=True)
class Prepared:
    header: FieldHeader
    summary: table.FieldSummary
    record: list[Buffer]  # the message and its index, unless a node has them


Named = tuple[Buffer, FieldHeader]
Append = AppendFields | AppendDeposit
Appends = dict[asyncio.Task[None], tuple[NodeLink, Append]]
Preparing = asyncio.Future[list[Prepared]]


@dataclass(slots=True)
class Received:
    header: FieldHeader
    variable: Identity
    size: int
    digest: bytes
    address: Address | None = None  # None where the key was saved before


class Slot(NamedTuple):
    """A field's place in a volume."""

    prepared: Prepared
    received: Received
    column: int
    position: int


def prepare_one(message: Buffer, header: FieldHeader) -> Prepared:
    index, summary = table.index_field(message, header.packing)
    return Prepared(header, summary, [message, index])


def prepare_stored(message: Buffer, header: FieldHeader) -> Prepared:
    """What the lake has saved once it saves again, even with a reference value that is NaN."""
    if not has_bad_reference(only_field(message)):
        return prepare_one(message, header)
    index = kernel.build_index(message, header.packing)
    return Prepared(header, table.summarize(message, index), [message, index])


def prepare(messages: list[Buffer], overrides: dict[str, str], found: bytes) -> list[Prepared]:
    """`found` has the fields that rescues saved as files."""
    prepared = []
    for one in messages:
        was_stored = found and rescued.are_among(found, [table.digest(one)])[0]
        work = prepare_stored if was_stored else prepare_one
        prepared.append(work(one, grib.describe(one, overrides)))
    return prepared


def prepare_named(fields: list[Named]) -> list[Prepared]:
    return [prepare_stored(message, header) for message, header in fields]


def _time_limit(size: int) -> float:
    return APPEND_WAIT + size / 5e6


def _addresses(call: Append) -> list[Address]:
    places = table_of(call.entries, table.ENTRY_WIDTH)[:, [table.AT_COLUMN, table.AT_POSITION]]
    return [(call.volume, column, position) for column, position in places.tolist()]


class Upload:
    """Nothing that it writes is visible until a commit names it."""

    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        reader: FieldReader,
        settings: Settings,
        upload_threads: Threads,
        background: Background,
        volumes: Volumes,
        terms: Terms,
        uploads: Collection["Upload"],
    ) -> None:
        self.began = runtime().monotonic()
        self.is_from_a_rescue = False  # whether it has the label of a file that a rescue saved
        self._catalog, self._nodes, self._reader = catalog, nodes, reader
        self._settings, self._upload_threads = settings, upload_threads
        self._background, self._volumes, self._terms = background, volumes, terms
        self._uploads = uploads  # all that run at this gateway
        self._received: list[Received] = []
        self._used: set[OpenVolume] = set()
        self._prepared: list[Prepared] = []
        self._unprepared: list[Buffer] = []
        self._preparing: list[Preparing] = []
        self._deposits: list[Deposited] = []
        self._size = 0  # of the fields that have been placed
        self._batch_bytes = 0
        self._batches: deque[tuple[asyncio.Task[None], int]] = deque()
        self._last_placed: asyncio.Event | None = None
        self._appends: Appends = {}
        self._left_behind: Appends = {}  # those of them whose fields went to another volume

    async def receive(self, chunks: AsyncIterator[bytes]) -> list[UploadedField]:
        """Returns once every field is synced on its nodes."""
        splitter = grib.Splitter()
        async for chunk in chunks:
            await self._take(splitter.feed(chunk))
        splitter.finish()
        self.is_from_a_rescue = splitter.has_rescue_label
        return await self._finish_receiving()

    async def receive_named(self, fields: AsyncIterator[Named]) -> list[UploadedField]:
        """As `receive`, for fields that keep the keys which another site gave them."""
        group: list[Named] = []

        def prepare_group() -> None:
            work = prepare_named, group.copy()
            self._preparing.append(self._upload_threads.run(*work))
            group.clear()

        async for message, header in fields:
            group.append((message, header))
            self._batch_bytes += len(message)
            if self._batch_bytes >= BATCH_BYTES:
                prepare_group()
                self._start_batch()
                await self._await_room()
        if group:
            prepare_group()
        return await self._finish_receiving()

    async def _finish_receiving(self) -> list[UploadedField]:
        if self._batch_bytes:
            self._start_batch()
        await asyncio.gather(*[task for task, _ in self._batches])
        return await self._numbered()

    def finish(self, *, committed: bool, named: Recorded) -> None:
        """Frees all but the `named` fields. A record that has failed may yet hold, so its stay."""
        abandon([*self._preparing, *(task for task, _ in self._batches)])
        for deposit in self._deposits:
            deposit.release()
        for volume in self._used:
            volume.retired |= not committed
        is_all_named = committed and all(
            one.address in named.addresses for one in self._received if one.address
        )
        if appends := self._left_behind if is_all_named else self._appends:
            self._background.spawn(self._take_back(appends, named))
        else:
            self._leave_volumes()

    def _leave_volumes(self) -> None:
        for volume in self._used:
            volume.uploads -= 1
            volume.used = runtime().monotonic()

    async def _take_back(self, appends: Appends, named: Recorded) -> None:
        """Frees what it wrote, and no record has named.

        Kept aside, each repeat and each try that is refused would take room for days. The volumes
        stay open until then, so a busy disk is waited for as long as an append may take.
        """

        async def release(node: NodeLink, number: int, own: list[asyncio.Task[None]]) -> None:
            await asyncio.wait([*own, *named.proposals])
            calls = [appends[task][1] for task in own if not (task.cancelled() or task.exception())]
            written = (at for call in calls for at in _addresses(call))
            if unnamed := [at for at in written if at not in named.addresses]:
                slices = slices_at(unnamed).tobytes()
                await node.control.ask(Release(number, slices, False), APPEND_WAIT)

        by_copy = defaultdict[tuple[NodeLink, int], list[asyncio.Task[None]]](list)
        for task, (node, call) in appends.items():
            by_copy[node, call.volume].append(task)
        try:
            releases = [release(*copy, own) for copy, own in by_copy.items()]
            await asyncio.gather(*releases, return_exceptions=True)
        finally:
            self._leave_volumes()

    def bytes_in_flight(self) -> int:
        return sum(size for task, size in self._batches if not task.done())

    def _seconds_to_resend(self) -> float:
        return self._size / RESEND_RATE

    async def _take(self, messages: list[Buffer]) -> None:
        for message in messages:
            if is_stand_in(message):
                parts = self._nodes, self._upload_threads, self._background
                await self._take_deposit(Deposited(*parts, message, self._seconds_to_resend()))
                continue
            self._batch_bytes += len(message)
            if not self._prepare_at_once(message):
                self._unprepared.append(message)
            if self._batch_bytes >= BATCH_BYTES:
                self._start_batch()
                await self._await_room()
            elif not self._last_placed and sum(map(len, self._unprepared)) >= GROUP_BYTES:
                self._start_preparing()

    async def _take_deposit(self, deposit: Deposited) -> None:
        """It is a batch of its own."""

        async def examine() -> list[Prepared]:
            return [Prepared(*await deposit.examine(self._terms.overrides), [])]

        if self._batch_bytes:
            self._start_batch()
        self._deposits.append(deposit)
        self._preparing.append(asyncio.create_task(examine()))
        self._start_batch(deposit)
        await self._await_room()

    def _prepare_at_once(self, message: Buffer) -> bool:
        """For a small step, the hand-over to a thread and back takes longer than the work."""
        follows_others = self._unprepared or self._preparing or self._last_placed
        if follows_others or len(self._prepared) >= QUICK_FIELDS or self._batch_bytes > QUICK_BYTES:
            return False
        header = grib.recognize(message, self._terms.overrides)
        if header is None or header.packing.kind == "other":
            return False
        if header.grid.size + sum(one.header.grid.size for one in self._prepared) > QUICK_CELLS:
            return False
        self._prepared.append(prepare_one(message, header))
        return True

    async def _await_room(self) -> None:
        """Waits only for its own batches, so that no stalled upload holds up another."""
        while self._batches and (
            self._batches[0][0].done()
            or len(self._batches) > 2 * self._settings.threads
            or sum(upload.bytes_in_flight() for upload in self._uploads) > BYTES_IN_FLIGHT
        ):
            await self._batches[0][0]
            self._batches.popleft()

    def _start_preparing(self) -> None:
        if messages := self._unprepared:
            self._unprepared = []
            found = self._catalog.view.found_by_rescues
            self._preparing.append(
                self._upload_threads.run(prepare, messages, self._terms.overrides, found)
            )

    def _start_batch(self, deposit: Deposited | None = None) -> None:
        self._start_preparing()
        turn, self._last_placed = self._last_placed, asyncio.Event()
        saving = self._save(self._prepared, self._preparing, turn, self._last_placed, deposit)
        batch, groups = asyncio.create_task(saving), self._preparing
        batch.add_done_callback(lambda _: abandon(groups))  # It may be cancelled before it begins.
        self._batches.append((batch, self._batch_bytes))
        self._prepared, self._preparing, self._batch_bytes = [], [], 0

    async def _save(
        self,
        prepared: list[Prepared],
        groups: list[Preparing],
        turn: asyncio.Event | None,
        placed: asyncio.Event,
        deposit: Deposited | None,
    ) -> None:
        prepared += [one for part in await asyncio.gather(*groups) for one in part]
        await self._check_names(prepared)
        saved = await self._are_saved(prepared)
        if turn:  # Positions follow the order of arrival, which keeps the catalog's extents long.
            await turn.wait()
        await self._volumes.review()
        new = []
        for one, is_saved in zip(prepared, saved, strict=True):
            header, summary = one.header, one.summary
            received = Received(header, header.variable.identity, summary.size, summary.digest)
            self._received.append(received)
            self._size += received.size
            new += [] if is_saved else [(one, received)]
        if len(self._received) > MOST_FIELDS:
            raise TooLarge(
                f"one upload may hold {MOST_FIELDS:,} fields: send fewer steps at a time"
            )
        places = await self._place(new)
        placed.set()
        await all_of([self._write(volume, own, deposit) for volume, own in places.items()])
        if deposit:
            deposit.release()

    async def _check_names(self, prepared: list[Prepared]) -> None:
        for variable in {id(one.header.variable): one.header.variable for one in prepared}.values():
            if variable.cell_methods is not None:
                check_complete(variable)

    async def _place(self, fields: list[tuple[Prepared, Received]]) -> dict[OpenVolume, list[Slot]]:
        places: defaultdict[OpenVolume, list[Slot]] = defaultdict(list)
        for one, received in fields:
            source = (self._terms.stream or one.header.stream, self._terms.part, self._terms.share)
            volume = await self._volumes.volume_for(source, received.variable, received.size)
            volume.uploads += volume not in self._used
            self._used.add(volume)
            column, position = volume.allot(received.variable, received.size)
            places[volume].append(Slot(one, received, column, position))
        return places

    async def _write(
        self,
        volume: OpenVolume,
        slots: list[Slot],
        deposit: Deposited | None,
        *,
        again: bool = False,
    ) -> None:
        """If a copy lags, and the site has other nodes, the fields go into a new volume, once."""
        await volume.until_open()
        size = sum(slot.received.size for slot in slots)

        def may_leave(late: Collection[NodeLink]) -> bool:
            return not again and self._volumes.can_do_without(late, size)

        if await self._append_slots(volume, slots, deposit, may_leave):
            for slot in slots:
                slot.received.address = volume.number, slot.column, slot.position
            return
        volume.retired = True
        await self._volumes.review()
        places = await self._place([(slot.prepared, slot.received) for slot in slots])
        await all_of([self._write(new, own, deposit, again=True) for new, own in places.items()])

    async def _are_saved(self, prepared: list[Prepared]) -> list[bool]:
        """A key counts only if a node has just read a sound copy. A restart needs every field."""
        view, saved, live = self._catalog.view, [False] * len(prepared), {}
        for at, one in enumerate([] if self._terms.may_replace else prepared):
            number = view.numbers.get(one.header.variable.identity)
            moment = one.header.base, one.header.lead
            if number is not None and (found := view.locate(number, moment)):
                live[at] = found.address
        digests = await self._reader.digests(list(live.values()), verify=True)
        for at, digest in zip(live, digests, strict=True):
            saved[at] = digest is not None
        return saved

    async def _append_slots(
        self, volume: OpenVolume, slots: list[Slot], deposit: Deposited | None, may_leave: MayLeave
    ) -> bool:
        """Returns whether every node of the volume has synced them."""
        entries = [slot.prepared.summary.entry(slot.column, slot.position) for slot in slots]
        rows = np.array(entries, "<i8").tobytes()
        history = self._catalog.view.history
        if not deposit:
            body = [part for slot in slots for part in slot.prepared.record]
            body = [b"".join(body)] if len(body) > MANY_PARTS else body
            fields = AppendFields(volume.number, rows, history)
            return await self._append_copies(volume, fields, body, sum(map(len, body)), may_leave)
        size = slots[0].received.size
        call = AppendDeposit(deposit.ticket, volume.number, rows, history)
        if not await deposit.copy_to(volume.nodes, size, _time_limit(size), may_leave):
            return False
        return await self._append_copies(volume, call, [], size, may_leave)

    async def _append_copies(
        self, volume: OpenVolume, call: Append, body: list[Buffer], size: int, may_leave: MayLeave
    ) -> bool:
        copying = Copying(volume.nodes, lambda node: self._append(node, call, body, size))
        appends = {task: (node, call) for task, node in copying.tasks.items()}
        self._appends |= appends
        if not (is_whole := await copying.is_whole(may_leave)):
            self._left_behind |= appends
        return is_whole

    async def _append(self, node: NodeLink, call: Append, body: list[Buffer], size: int) -> None:
        """A batch's appends to the disks of one node travel together, and each fails alone."""
        bundling = Bundling(self, REPLY_HOLD)
        try:
            await node.writes.call(call, body, _time_limit(size), bundling=bundling)
        except StorageFull as error:
            if node.vitals:
                node.vitals = replace(node.vitals, free=0)
            self._volumes.choose_nodes(size)  # Raises if the whole site is full.
            node.shun()
            raise Unavailable(f"{node.name} is full; send the step again") from error
        except Unavailable:
            if call.volume in self._catalog.view.open_volumes:
                node.shun()
            raise

    async def _numbered(self) -> list[UploadedField]:
        headers = {one.variable: one.header for one in self._received}
        described = {id(one.header.variable): one.header.variable for one in self._received}
        stated = [own for own in described.values() if own.cell_methods is not None]
        view, terms = self._catalog.view, self._terms
        variables = [header.variable for header in headers.values()]
        streams = {terms.stream or one.header.stream for one in self._received}
        refuse_an_outsider(view, variables, streams, terms)
        other = {own.identity for own in described_otherwise(view, stated)}
        if not terms.dry_run:
            other.update(own.identity for own in left_over_otherwise(view, variables))
        new = [
            header
            for identity, header in headers.items()
            if self._catalog.view.needs_defining(identity) or identity in other
        ]
        if new:
            grids = {
                h.grid.name: h.grid for h in new if h.grid.name not in self._catalog.view.grids
            }
            await self._catalog.propose(Define([h.variable for h in new], list(grids.values())))
            refuse_an_outsider(self._catalog.view, variables, streams, terms)
        refuse_other_units(self._catalog.view, stated)
        return [
            UploadedField(
                self._catalog.view.numbers[one.variable],
                self._terms.stream or one.header.stream,
                (one.header.base, one.header.lead),
                one.address,
                one.size,
                one.digest,
            )
            for one in self._received
        ]
