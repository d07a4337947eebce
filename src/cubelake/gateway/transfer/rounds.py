"""One round of a copy: some steps of one simulation are read, saved and committed."""

import asyncio
import functools
from collections import deque
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

from cubelake import grib
from cubelake.catalog.log.replica import Replica
from cubelake.flow.tasks import abandon, all_of
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.calls import Place
from cubelake.gateway.transfer import planning
from cubelake.gateway.transfer.calls import Offer
from cubelake.gateway.transfer.link import Link
from cubelake.gateway.transfer.planning import Wanted
from cubelake.gateway.writing.committing.originals import Original
from cubelake.gateway.writing.fields import Terms, UploadedField
from cubelake.gateway.writing.ingest import Ingest
from cubelake.gateway.writing.upload import Named, Upload
from cubelake.model.field import FieldHeader
from cubelake.protocol.api import Copied, CopyPosition
from cubelake.runtime import runtime

ROUND = 60.0  # seconds after which it begins no further commit, so that other copies get a turn
AHEAD_BYTES = 3 * planning.COMMIT_BYTES  # read, and not yet handed to an upload
LEAST_AHEAD = 3  # reads
END_OF_TIME = 2**53


@dataclass
class Batch:
    """The fields of one commit."""

    new: list[Wanted]
    present: list[tuple[Wanted, UploadedField]]  # that this site has already
    reads: list[list[Wanted]]
    begun: asyncio.Queue[asyncio.Task[list[memoryview]]] = field(default_factory=asyncio.Queue)

    @property
    def fields(self) -> list[Wanted]:
        return [*self.new, *(one for one, _ in self.present)]


class Round:
    """Reading runs ahead of saving, and saving ahead of committing. Each keeps the steps' order."""

    def __init__(
        self,
        catalog: Replica,
        reader: FieldReader,
        ingest: Ingest,
        links: dict[str, Link],
        offers: dict[str, Offer],
        terms: Terms,
        done: Copied,
    ) -> None:
        self._catalog, self._reader, self._ingest = catalog, reader, ingest
        self._links, self._offers, self._terms, self._done = links, offers, terms, done
        self._simulation = next(iter(offers.values())).simulation
        self._size = planning.field_bytes(offers)
        ahead = AHEAD_BYTES // max(self._size, planning.READ_BYTES)
        self._room = asyncio.Semaphore(max(LEAST_AHEAD, ahead))
        self._batches: asyncio.Queue[Batch | None] = asyncio.Queue(1)
        self._saving, self._committing = asyncio.Lock(), asyncio.Lock()
        self._reads: set[asyncio.Task[list[memoryview]]] = set()

    async def run(self, *, begins_small: bool) -> None:
        commits = deque(planning.commits_of(self._offers, begins_small=begins_small))
        try:
            await all_of([self._read_ahead(commits), self._save(), self._save()])
        finally:
            abandon(self._reads)
        if not (commits or any(offer.until for offer in self._offers.values())):
            # Otherwise it would follow a running job for ever.
            self._done.after = CopyPosition(self._done.sources, self._simulation, END_OF_TIME, 0)

    async def _read_ahead(self, commits: deque[list[Wanted]]) -> None:
        ends = runtime().monotonic() + ROUND
        while commits and runtime().monotonic() < ends:
            await self._batches.put(batch := await self._batch_of(commits.popleft()))
            for own in batch.reads:
                await self._room.acquire()
                read = asyncio.create_task(self._links[own[0].site].read([f.place for f in own]))
                self._reads.add(read)
                batch.begun.put_nowait(read)
        for _ in range(2):
            await self._batches.put(None)

    async def _batch_of(self, fields: list[Wanted]) -> Batch:
        """A field of which no node here has a sound copy is new, and so is restored."""
        view = await self._catalog.current()
        numbers = ((one, view.numbers.get(one.identity)) for one in fields)
        saved = [
            (one, number, found.address)
            for one, number in numbers
            if number is not None and (found := view.locate(number, one.moment))
        ]
        digests = await self._reader.digests([address for *_, address in saved], verify=True)
        present = [
            (one, UploadedField(number, self._simulation, one.moment, None, 0, digest))
            for (one, number, _), digest in zip(saved, digests, strict=True)
            if digest
        ]
        held = {(one.site, one.place) for one, _ in present}
        new = [one for one in fields if (one.site, one.place) not in held]
        return Batch(new, present, planning.reads_of(new, self._size))

    async def _save(self) -> None:
        """Two of these take turns. A failure ends the round, so it need not free the locks."""
        while await self._saving.acquire() and (batch := await self._batches.get()):
            originals = [Original(one.site, one.place) for one in batch.fields]
            receive = functools.partial(self._receive, batch)
            receipt = await self._ingest.take(receive, self._terms, originals=originals)
            self._note(batch, receipt.bytes)
            self._committing.release()
        self._saving.release()

    async def _receive(self, batch: Batch, upload: Upload) -> list[UploadedField]:
        fields = await upload.receive_named(self._messages(batch))
        await self._committing.acquire()
        self._saving.release()
        return fields + [one for _, one in batch.present]

    async def _messages(self, batch: Batch) -> AsyncIterator[Named]:
        arrived, reads = dict[tuple[str, Place], memoryview](), iter(batch.reads)
        for one in batch.new:
            while (one.site, one.place) not in arrived:
                read = await batch.begun.get()
                arrived.update(
                    zip(((f.site, f.place) for f in next(reads)), await read, strict=True)
                )
                self._reads.remove(read)
                self._room.release()
            message = arrived.pop((one.site, one.place))
            self._done.arrived += 1
            packing = grib.packing_of(message, one.grid.size)
            yield (
                message,
                FieldHeader(one.variable, *one.moment, self._simulation, one.grid, packing),
            )

    def _note(self, batch: Batch, size: int) -> None:
        done = self._done
        done.steps += len({one.moment for one in batch.new})
        done.fields, done.present = done.fields + len(batch.new), done.present + len(batch.present)
        done.bytes, done.left = done.bytes + size, max(0, done.left - len(batch.fields))
        done.arrived -= len(batch.new)
        last = max(one.moment for one in batch.fields)
        done.after = CopyPosition(done.sources, self._simulation, *last)
